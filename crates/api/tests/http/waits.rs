//! What a wait costs, and what ends it.

use serde_json::{Value, json};
use slotfin_types::{Payment, PaymentId, api::ErrorCode};
use tokio::io::AsyncWriteExt as _;

use crate::{
    client::{TestServer, assert_error},
    fake_node::create_payment,
    limits::{read_until_closed, send_bytes},
};

pub fn format_wait_path(id: PaymentId) -> String {
    format!("/v1/payments/{id}?wait_ms=120000")
}

#[tokio::test]
async fn blocks_cause_no_look_up_until_they_include_or_expire_an_awaited_id() {
    let server = TestServer::start();
    let payments = [create_payment(7, 0), Payment { expiry_slot: 7, ..create_payment(1, 0) }];
    let [included_id, expiring_id] = payments.map(|payment| server.node.compute_id(&payment));
    let (path, body) =
        (format_wait_path(included_id), json!([expiring_id, expiring_id]).to_string());
    let batch = server.post("/v1/payments/statuses?wait_ms=120000", body);
    let (included, expired, ()) = tokio::join!(server.get_json(&path), batch, async {
        for block in [vec![create_payment(2, 0)], Vec::new(), vec![payments[0]]] {
            server.wait_for_metric("slotfin_http_waits", 2).await;
            server.node.finalize_block(block);
        }
        server.wait_for_metric("slotfin_http_waits", 1).await;
        assert_eq!(server.node.state.lock().payment_read_count, 3);
        server.node.finalize_block(Vec::new());
    });
    assert_eq!(included, server.get_json(&format!("/v1/payments/{included_id}")).await);
    assert_eq!([&included["status"], &included["height"]], [&json!("declined"), &json!(3)]);
    assert_eq!(expired.json::<Value>().await.unwrap()[1]["status"], "expired");
    server.wait_for_metric("slotfin_http_request_bytes", 0).await;
}

#[tokio::test]
async fn a_wait_is_answered_when_its_block_is_not_in_memory() {
    let (server, payment) = (TestServer::start(), create_payment(1, 0));
    let path = format_wait_path(server.node.compute_id(&payment));
    let (status, ()) = tokio::join!(server.get_json(&path), async {
        server.wait_for_metric("slotfin_http_waits", 1).await;
        server.node.state.lock().has_no_recent_blocks = true;
        server.node.finalize_block(vec![payment]);
    });
    assert_eq!(status["status"], "finalized");
}

#[tokio::test]
async fn an_abandoned_wait_is_dropped_and_a_half_closed_one_is_answered() {
    let (server, payment) = (TestServer::start(), create_payment(1, 0));
    let request =
        format!("GET {} HTTP/1.1\r\n\r\n", format_wait_path(server.node.compute_id(&payment)));
    let abandoned = send_bytes(&server, request.as_bytes()).await;
    let mut half_closed = send_bytes(&server, request.repeat(2).as_bytes()).await;
    server.wait_for_metric("slotfin_http_waits", 2).await;
    half_closed.shutdown().await.unwrap();
    drop(abandoned);
    server.wait_for_metric("slotfin_http_waits", 1).await;
    server.wait_for_metric("slotfin_http_connections", 2).await;
    server.node.finalize_block(vec![payment]);
    let responses = read_until_closed(half_closed).await;
    assert!(
        responses.starts_with("HTTP/1.1 200") && responses.contains("}HTTP/1.1 200"),
        "{responses}"
    );
    assert_eq!(responses.matches("finalized").count(), 2);
}

#[tokio::test]
async fn a_slot_without_a_quorum_ends_only_undecided_waits() {
    let (server, payment) = (TestServer::start(), create_payment(1, 0));
    server.node.finalize_block(vec![payment]);
    server.node.status.send_modify(|status| status.is_quorum_reachable = false);
    let response = server.get(&format_wait_path(PaymentId::default())).await;
    assert_error(response, 503, ErrorCode::NoFinality, &["no quorum for a slot"]).await;
    let status = server.get_json(&format_wait_path(server.node.compute_id(&payment))).await;
    assert_eq!(status["status"], "finalized");
    assert_eq!(server.get("/v1/events?from_height=1").await.status(), 200);
}
