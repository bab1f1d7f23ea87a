//! A node whose finality lags serves facts of the finalized chain, and nothing else.

use serde_json::{Value, json};
use slotfin_types::{PaymentId, Slot, api::ErrorCode};

use crate::{
    client::{TestServer, assert_error, wait_until},
    fake_node::{create_account, create_payment},
};

fn set_clock(server: &TestServer, slot: u64) {
    server.node.state.lock().time_ms = server.node.spec.clock.get_slot_start(Slot(slot));
}

#[tokio::test]
async fn a_stale_node_refuses_exactly_the_answers_that_may_be_out_of_date() {
    let server = TestServer::start();
    let payments @ [finalized, pending, unknown] =
        [1, 2, 3].map(|amount| create_payment(amount, 0));
    let ids @ [finalized_id, pending_id, unknown_id] =
        payments.map(|payment| server.node.compute_id(&payment));
    server.node.finalize_block(vec![finalized]);
    set_clock(&server, 5);
    assert_eq!(server.post("/v1/payments", json!(pending).to_string()).await.status(), 202);
    assert_eq!(server.get_json("/v1/status").await["is_stale"], false);

    set_clock(&server, 6);
    let status = server.get_json("/v1/status").await;
    assert_eq!([&status["sync_state"], &status["is_stale"]], [&json!("ready"), &json!(true)]);
    for path in [
        "/health",
        "/health/serving",
        "/v1/blocks/2",
        "/v1/blocks/2?payments=false",
        &format!("/v1/accounts/{}", create_account(0)),
        &format!("/v1/payments/{pending_id}"),
        &format!("/v1/payments/{unknown_id}"),
        &format!("/v1/payments/{unknown_id}/receipt"),
    ] {
        assert_error(server.get(path).await, 503, ErrorCode::NoFinality, &["4 slots"]).await;
    }
    for path in [
        "/health/live",
        "/v1/blocks/1",
        "/v1/events?from_height=1",
        &format!("/v1/payments/{finalized_id}"),
        &format!("/v1/payments/{finalized_id}/receipt"),
    ] {
        assert_eq!(server.get(path).await.status(), 200, "{path}");
    }
    // This refusal would come from an old balance.
    server.node.state.lock().refusal = Some(ErrorCode::InsufficientFunds);
    for (path, body) in [
        ("/v1/payments/batch", json!([finalized, create_payment(4, 0), unknown])),
        ("/v1/payments/statuses", json!(ids)),
    ] {
        let items: Vec<Value> = server.post(path, body.to_string()).await.json().await.unwrap();
        assert_eq!(items[0]["status"], "finalized");
        assert_eq!([&items[1]["error"]["code"], &items[2]["error"]["code"]], ["no_finality"; 2]);
    }

    server.node.finalize_block(Vec::new());
    assert_eq!(server.get("/health").await.status(), 200);
}

#[tokio::test]
async fn a_wait_ends_when_the_node_becomes_stale() {
    let server = TestServer::start();
    let path = format!("/v1/payments/{}?wait_ms=120000", PaymentId::default());
    let (response, ()) = tokio::join!(server.get(&path), async {
        wait_until(async || server.node.state.lock().payment_read_count > 0).await;
        set_clock(&server, 4);
    });
    assert_error(response, 503, ErrorCode::NoFinality, &["stale"]).await;
}

#[tokio::test]
async fn a_stale_node_leaves_the_retry_of_an_acknowledged_payment_undecided() {
    let (server, payment) = (TestServer::start(), create_payment(1, 0));
    assert_eq!(server.post("/v1/payments", json!(payment).to_string()).await.status(), 202);
    set_clock(&server, 6);
    assert_eq!(server.post("/v1/payments", json!(payment).to_string()).await.status(), 504);
    let body = json!([payment, create_payment(2, 0)]).to_string();
    let response = server.post("/v1/payments/batch", body).await;
    assert_eq!(response.status(), 504);
    let results = &response.json::<Value>().await.unwrap()["results"];
    assert_eq!((&results[0], &results[1]["error"]["code"]), (&Value::Null, &json!("no_finality")));
}
