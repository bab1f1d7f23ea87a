//! The bounds and the cursor of `GET /v1/accounts/{key}/payments`.

use slotfin_types::{AccountKey, Height, Slot, api::ErrorCode, statement::StatementResponse};

use crate::{
    client::{TestServer, assert_error},
    fake_node::{create_account, create_payment},
};

/// The block at height `h` has the time `24_000 * h`, and pays account 0 `10 * h + 1` and `10 * h + 2`.
fn start_server_with_chain() -> TestServer {
    let server = TestServer::start();
    for base in [10, 20, 30, 40, 50] {
        let payments = [(1, 0), (5, 1), (2, 0)]
            .map(|(offset, recipient)| create_payment(base + offset, recipient));
        server.node.finalize_block(payments.into());
    }
    server
}

fn format_path(query: &str) -> String {
    format!("/v1/accounts/{}/payments?{query}", create_account(0))
}

async fn read_amounts(server: &TestServer, query: &str) -> Vec<u64> {
    let (mut amounts, mut cursor) = (Vec::new(), String::new());
    loop {
        let path = format_path(&format!("limit=3&{query}{cursor}"));
        let page: StatementResponse = server.get(&path).await.json().await.unwrap();
        amounts.extend(page.payments.iter().map(|entry| entry.payment.amount));
        let Some(next_cursor) = page.next_cursor else { return amounts };
        cursor = format!("&cursor={next_cursor}");
    }
}

#[tokio::test]
async fn pages_cover_exactly_the_requested_heights_and_times() {
    let server = start_server_with_chain();
    for (query, expected) in [
        ("", &[11, 12, 21, 22, 31, 32, 41, 42, 51, 52][..]),
        ("from_height=2&before_height=4", &[21, 22, 31, 32]),
        ("from_time_ms=48000&before_time_ms=96000&order=desc", &[32, 31, 22, 21]),
        ("from_time_ms=48001&before_time_ms=96001", &[31, 32, 41, 42]),
        ("from_time_ms=0&before_time_ms=24001", &[11, 12]),
        ("from_time_ms=120001", &[]),
        ("from_height=5&before_time_ms=999999", &[51, 52]),
    ] {
        assert_eq!(read_amounts(&server, query).await, expected, "{query}");
    }
    let entry = &server.get_json(&format_path("from_height=2")).await["payments"][0];
    assert_eq!([&entry["direction"], &entry["status"]], ["credit", "declined"]);
    assert_eq!(entry["time_ms"], 48_000);
    let sender_path = format!("/v1/accounts/{}/payments", AccountKey::default());
    assert_eq!(server.get_json(&sender_path).await["payments"][0]["direction"], "debit");
}

#[tokio::test]
async fn a_reference_selects_its_payments_across_empty_pages() {
    let (server, reference) = (start_server_with_chain(), slotfin_types::Reference([7; 16]));
    let payments = [(61, 0), (62, 1), (63, 0)].map(|(amount, recipient_index)| {
        slotfin_types::Payment { reference, ..create_payment(amount, recipient_index) }
    });
    server.node.finalize_block(payments.into());
    assert_eq!(read_amounts(&server, &format!("reference={reference}")).await, [61, 63]);
    let response = server.get(&format_path("reference=42")).await;
    assert_error(response, 400, ErrorCode::Malformed, &["reference"]).await;
}

#[tokio::test]
async fn a_page_that_could_be_wrong_is_refused() {
    let server = start_server_with_chain();
    server
        .node
        .state
        .lock()
        .unavailable_heights
        .extend([1, 2, 3].map(|height| (Height(height), ErrorCode::Pruned)));
    assert_eq!(read_amounts(&server, "from_time_ms=96001").await, [51, 52]);
    server.node.state.lock().time_ms = server.node.spec.clock.get_slot_start(Slot(14));
    assert_eq!(read_amounts(&server, "from_height=5&before_height=6").await, [51, 52]);
    for (query, status, code) in [
        ("from_height=5", 503, ErrorCode::NoFinality),
        ("from_time_ms=72000", 410, ErrorCode::Pruned),
        (&format!("cursor=4-0-{:064}", 0), 404, ErrorCode::NotFound),
        ("cursor=4", 400, ErrorCode::Malformed),
        ("limit=0", 400, ErrorCode::Malformed),
        ("limit=1001", 400, ErrorCode::Malformed),
    ] {
        assert_error(server.get(&format_path(query)).await, status, code, &[]).await;
    }
}

#[tokio::test]
async fn an_upper_bound_that_may_have_passed_waits_for_its_last_block() {
    // The tip has slot 10, and the next block has slot 12 and the time 144,000.
    for query in ["from_height=5&before_time_ms=144001", "from_height=5&before_height=7"] {
        let server = start_server_with_chain();
        server.node.state.lock().time_ms = 144_002;
        let finalize_later = async {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            server.node.finalize_block(vec![create_payment(61, 0)]);
        };
        let (amounts, ()) = tokio::join!(read_amounts(&server, query), finalize_later);
        assert_eq!(amounts, [51, 52, 61], "{query}");
    }
    let server = start_server_with_chain();
    server.node.state.lock().time_ms = 144_002;
    assert_eq!(read_amounts(&server, "from_height=5&before_time_ms=132000").await, [51, 52]);
    let response = server.get(&format_path("before_time_ms=132001")).await;
    assert_error(response, 503, ErrorCode::Syncing, &["before_time_ms"]).await;
}

#[tokio::test]
async fn a_descending_statement_keeps_the_height_of_its_first_page() {
    let server = start_server_with_chain();
    let mut cursor = String::new();
    for _ in 0..3 {
        let page = server.get_json(&format_path(&format!("order=desc&limit=4{cursor}"))).await;
        assert_eq!(page["height"], 5);
        cursor = format!("&cursor={}", page["next_cursor"].as_str().unwrap_or_default());
        server.node.finalize_block(vec![create_payment(61, 0)]);
    }
}

#[tokio::test]
async fn a_reversed_range_is_refused() {
    let server = start_server_with_chain();
    for query in ["from_height=3&before_height=2", "from_time_ms=9&before_time_ms=8"] {
        let response = server.get(&format_path(query)).await;
        assert_error(response, 400, ErrorCode::Malformed, &["from_", "before_"]).await;
    }
    assert!(read_amounts(&server, "from_height=3&before_height=3").await.is_empty());
}

#[tokio::test]
async fn a_lagging_node_never_reports_a_height_below_that_of_an_earlier_page() {
    let current_server = start_server_with_chain();
    let last_block = vec![create_payment(61, 0), create_payment(62, 0)];
    current_server.node.finalize_block(last_block.clone());
    let mut queries = vec!["from_height=7".to_owned()];
    for query in ["order=desc&limit=3", "order=desc&limit=1", "limit=11"] {
        let page = current_server.get_json(&format_path(query)).await;
        queries.push(format!("{query}&cursor={}", page["next_cursor"].as_str().unwrap()));
    }
    let checks = queries.iter().map(async |query| {
        let (lagging_server, path) = (start_server_with_chain(), format_path(query));
        lagging_server.node.state.lock().time_ms = 150_000;
        assert_error(lagging_server.get(&path).await, 503, ErrorCode::Syncing, &["height 6"]).await;
        lagging_server.node.finalize_block(last_block.clone());
        assert_eq!(lagging_server.get_json(&path).await["height"], 6, "{query}");
    });
    futures_util::future::join_all(checks).await;
}

#[tokio::test]
async fn a_node_whose_clock_is_behind_judges_an_upper_bound_by_the_clocks_of_its_peers() {
    let server = start_server_with_chain();
    server.node.state.lock().time_ms = 140_000;
    server.node.status.send_modify(|status| status.clock_offset_ms = -5_000);
    let checks = ["before_time_ms=144001", "before_height=7"].map(async |query| {
        assert_error(server.get(&format_path(query)).await, 503, ErrorCode::Syncing, &[]).await;
    });
    futures_util::future::join_all(checks).await;
}

#[tokio::test]
async fn a_clock_that_has_stepped_back_does_not_make_a_cursor_one_of_another_chain() {
    let server = start_server_with_chain();
    server.node.state.lock().time_ms = server.node.spec.clock.get_slot_start(Slot(9));
    for (height, status, code) in [(6, 503, ErrorCode::Syncing), (14, 404, ErrorCode::NotFound)] {
        let path = format_path(&format!("cursor={height}-0-{:064}", 0));
        assert_error(server.get(&path).await, status, code, &[]).await;
    }
}
