//! "Not paid" and "complete" are reported only on the evidence of a node of the right chain.
#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::{
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use axum::{
    Json, Router,
    http::StatusCode,
    routing::{get, post},
};
use serde_json::{Value, json};
use slotfin_client::{
    Client, ClientError, ClientOptions, Cursor, SignedPayment, StatementQuery, SubmitError,
};
use slotfin_types::{
    AccountKey, Hash, Height, Payment, PaymentId,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};
use tokio::net::TcpListener;

const CHAIN_ID: Hash = Hash([0x11; 32]);
const OTHER_CHAIN_ID: Hash = Hash([0x22; 32]);

struct MockNode {
    url: String,
    status: Arc<Mutex<Value>>,
}

fn read_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// The node has finalized the current slot 100. Its last block has height 2 and slot 99.
async fn start_node(router: Router) -> MockNode {
    let block = json!({ "checkpoint_slot": 100, "slot": 99, "height": 2, "root": CHAIN_ID });
    let time_ms = read_time_ms();
    let status = Arc::new(Mutex::new(json!({
        "chain_id": CHAIN_ID, "genesis_time_ms": time_ms - 401_000, "slot_duration_ms": 4000,
        "validator_count": 4, "node_count": 4, "prover_profile": "test", "time_ms": time_ms,
        "current_slot": 100, "sync_state": "ready", "head": block, "justified": block,
        "finalized": block, "live_stake": "4", "total_stake": "4", "clock_offset_ms": 0,
    })));
    let served_status = Arc::clone(&status);
    let router =
        router.route("/v1/status", get(async move || Json(served_status.lock().unwrap().clone())));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, router).into_future());
    MockNode { url, status }
}

fn create_client(urls: &[&str]) -> Client {
    let options = ClientOptions {
        retry_timeout: Duration::ZERO,
        request_timeout: Duration::from_secs(60),
        ..ClientOptions::default()
    };
    Client::new(urls, options).unwrap()
}

fn create_payment(chain_id: Hash, amount: u64) -> SignedPayment {
    SignedPayment::new(&chain_id, Payment { amount, ..Payment::default() })
}

fn create_refusal(code: ErrorCode) -> (StatusCode, Json<Value>) {
    let body = Json(json!({ "error": { "code": code, "message": "" } }));
    (StatusCode::from_u16(code.to_http_status()).unwrap(), body)
}

/// Refuses each submission with `code`, and answers each lookup with `status`.
fn mock_refusal(code: ErrorCode, status: PaymentStatus) -> Router {
    let response = async move |axum::extract::Path(id): axum::extract::Path<PaymentId>| {
        Json(PaymentResponse::without_block(id, status))
    };
    Router::new().fallback(create_refusal(code)).route("/v1/payments/{id}", get(response))
}

#[track_caller]
fn assert_undecided(result: Result<PaymentResponse, SubmitError>) {
    assert!(matches!(result, Err(SubmitError::Undecided(..))), "{result:?}");
}

#[tokio::test]
async fn an_error_of_a_gateway_is_no_refusal() {
    let response = (StatusCode::BAD_GATEWAY, create_refusal(ErrorCode::NotFound).1);
    let node = start_node(Router::new().fallback(response)).await;
    assert_undecided(
        create_client(&[&node.url]).submit_payment(&create_payment(CHAIN_ID, 1)).await,
    );
}

#[tokio::test]
async fn a_url_without_a_status_route_refuses_nothing() {
    let node = start_node(Router::new().fallback(create_refusal(ErrorCode::NotFound))).await;
    let client = create_client(&[&format!("{}/v1", node.url)]);
    assert_undecided(client.settle_payment(&create_payment(CHAIN_ID, 1)).await);
    assert_eq!(client.get_node_status().await.unwrap_err().get_code(), None);
}

#[tokio::test]
async fn a_refusal_without_a_lookup_does_not_hide_a_finalized_payment() {
    let signed = create_payment(CHAIN_ID, 1);
    for code in [ErrorCode::BadSignature, ErrorCode::Malformed, ErrorCode::TooLarge] {
        let node = start_node(mock_refusal(code, PaymentStatus::Finalized)).await;
        let result = create_client(&[&node.url]).settle_payment(&signed).await;
        assert_eq!(result.unwrap().status, PaymentStatus::Finalized);
        let node = start_node(mock_refusal(code, PaymentStatus::Unknown)).await;
        let result = create_client(&[&node.url]).settle_payment(&signed).await;
        assert!(matches!(result, Err(SubmitError::NotAccepted(_))), "{result:?}");
    }
}

#[tokio::test]
async fn a_client_of_another_chain_decides_nothing_about_a_stored_payment() {
    for code in [ErrorCode::BadSignature, ErrorCode::InsufficientFunds, ErrorCode::Expired] {
        let node = start_node(mock_refusal(code, PaymentStatus::Expired)).await;
        let (client, signed) = (create_client(&[&node.url]), create_payment(OTHER_CHAIN_ID, 1));
        assert_undecided(client.settle_payment(&signed).await);
        assert_undecided(client.wait_for_submitted(&signed).await);
    }
}

#[tokio::test]
async fn a_node_of_another_chain_that_takes_over_a_url_decides_nothing() {
    let router = mock_refusal(ErrorCode::InsufficientFunds, PaymentStatus::Expired)
        .route("/v1/accounts/{key}", get(Json(json!({ "balance": "0", "height": 2 }))))
        .merge(mock_statement(2, true));
    let (node, signed) = (start_node(router).await, create_payment(CHAIN_ID, 1));
    let clients = [(); 5].map(|()| create_client(&[&node.url]));
    for client in &clients {
        client.get_node_status().await.unwrap();
    }
    node.status.lock().unwrap()["chain_id"] = json!(OTHER_CHAIN_ID);
    assert_undecided(clients[0].settle_payment(&signed).await);
    let (account, query) = (AccountKey::default(), StatementQuery::default());
    for error in [
        clients[1].get_payment_status(signed.id).await.unwrap_err(),
        clients[2].wait_for_payment(signed.id).await.unwrap_err(),
        clients[3].get_balance(account).await.unwrap_err(),
        clients[4].list_account_payments(account, &query).await.unwrap_err(),
    ] {
        assert!(matches!(error, ClientError::WrongChain { .. }), "{error}");
    }
}

/// The first node to answer chooses the chain, which only a signed payment can show to be the right one.
#[tokio::test]
async fn a_node_of_another_chain_denies_a_failure_unless_the_payment_shows_the_chain() {
    let router = mock_refusal(ErrorCode::Expired, PaymentStatus::Declined);
    let (node, other_node) = (start_node(router).await, start_node(Router::new()).await);
    node.status.lock().unwrap()["slot_duration_ms"] = json!(240_000);
    let client = create_client(&[&node.url, &other_node.url]);
    client.get_node_status().await.unwrap();
    other_node.status.lock().unwrap()["chain_id"] = json!(OTHER_CHAIN_ID);
    let signed = create_payment(CHAIN_ID, 1);
    assert_eq!(client.settle_payment(&signed).await.unwrap().status, PaymentStatus::Declined);
    assert_undecided(client.wait_for_submitted(&create_payment(OTHER_CHAIN_ID, 1)).await);
    let error = client.wait_for_payment(signed.id).await.unwrap_err();
    assert!(error.to_string().contains("denies it"), "{error}");
}

fn mock_statement(height: u64, is_open_ended: bool) -> Router {
    let page = json!({ "payments": [], "next_cursor": null, "height": height, "is_open_ended": is_open_ended });
    Router::new().route("/v1/accounts/{key}/payments", get(Json(page)))
}

#[tokio::test]
async fn a_statement_that_is_open_below_a_passed_bound_is_a_failure_of_its_node() {
    let lagging = start_node(mock_statement(2, true)).await;
    let current = start_node(mock_statement(3, false)).await;
    for (before_height, before_time_ms, has_passed) in [
        (Some(Height(4)), None, true),
        (None, Some(read_time_ms() - 1), true),
        (Some(Height(1_000_000)), Some(read_time_ms() + 86_400_000), false),
    ] {
        let query = StatementQuery { before_height, before_time_ms, ..StatementQuery::default() };
        let read_height = async |urls: &[&str]| {
            let page =
                create_client(urls).list_account_payments(AccountKey::default(), &query).await;
            page.ok().map(|page| page.height.0)
        };
        assert_eq!(read_height(&[&lagging.url]).await, (!has_passed).then_some(2));
        if has_passed {
            assert_eq!(read_height(&[&lagging.url, &current.url]).await, Some(3));
        }
    }
}

#[tokio::test]
async fn the_expiry_slot_follows_the_clock_of_a_healthy_node() {
    for (field, value) in [
        ("sync_state", json!("syncing")),
        ("is_stale", json!(true)),
        ("diagnosis", json!({ "code": "no_quorum", "message": "" })),
    ] {
        let (isolated, healthy) =
            (start_node(Router::new()).await, start_node(Router::new()).await);
        isolated.status.lock().unwrap()["current_slot"] = json!(1_000);
        isolated.status.lock().unwrap()[field] = value;
        // Long slots keep the time that the other nodes get from deciding the test.
        isolated.status.lock().unwrap()["slot_duration_ms"] = json!(240_000);
        let choose_slot =
            async |urls: &[&str]| create_client(urls).choose_expiry_slot().await.unwrap().1;
        assert_eq!(choose_slot(&[&isolated.url, &healthy.url]).await, 115, "{field}");
        assert_eq!(choose_slot(&[&isolated.url]).await, 1_015);
    }
}

#[tokio::test]
async fn each_payment_of_an_undecided_batch_gets_its_own_result() {
    let submit_pair = async |first_result: Value| {
        let body =
            Json(json!({ "status": "undecided", "message": "", "results": [first_result, null] }));
        let router =
            Router::new().route("/v1/payments/batch", post((StatusCode::GATEWAY_TIMEOUT, body)));
        let client = create_client(&[&start_node(router).await.url]);
        client.get_node_status().await.unwrap();
        let payments = [1, 2].map(|amount| create_payment(CHAIN_ID, amount));
        let (first, second) =
            tokio::join!(client.submit_payment(&payments[0]), client.submit_payment(&payments[1]));
        assert_undecided(second);
        first
    };
    let pending =
        PaymentResponse::without_block(create_payment(CHAIN_ID, 1).id, PaymentStatus::Pending);
    assert_eq!(submit_pair(json!(pending)).await, Ok(pending));
    let refused = submit_pair(create_refusal(ErrorCode::InsufficientFunds).1.0).await;
    assert!(matches!(refused, Err(SubmitError::NotAccepted(_))), "{refused:?}");
}

#[tokio::test]
async fn the_refusal_of_a_lagging_node_does_not_deny_a_stored_payment() {
    let node =
        start_node(mock_refusal(ErrorCode::InsufficientFunds, PaymentStatus::Finalized)).await;
    node.status.lock().unwrap()["finalized"]["checkpoint_slot"] = json!(99);
    let result = create_client(&[&node.url]).settle_payment(&create_payment(CHAIN_ID, 1)).await;
    assert_eq!(result.unwrap().status, PaymentStatus::Finalized);
}

#[tokio::test]
async fn a_follower_stops_if_the_chain_has_become_shorter_than_its_cursor() {
    let node = start_node(Router::new().fallback("")).await;
    node.status.lock().unwrap()["finalized"]["slot"] = json!(110);
    let cursor = Cursor { from_height: Height(50), parent_root: Some(CHAIN_ID) };
    let mut follower = create_client(&[&node.url]).resume_payments(AccountKey::default(), cursor);
    let result = tokio::time::timeout(Duration::from_secs(30), follower.receive_block()).await;
    assert!(matches!(result, Ok(Err(ClientError::Fork { height: Height(49), .. }))), "{result:?}");
}

#[tokio::test]
async fn only_a_limit_that_lasts_for_minutes_ends_a_settlement_with_its_cause() {
    for (retry_after_s, is_conclusive) in [(30, false), (900, true)] {
        let error = json!({ "code": "overloaded", "message": "", "retry_after_s": retry_after_s });
        let response = (StatusCode::TOO_MANY_REQUESTS, Json(json!({ "error": error })));
        let node = start_node(Router::new().fallback(response)).await;
        let result = create_client(&[&node.url]).settle_payment(&create_payment(CHAIN_ID, 1)).await;
        match result.unwrap_err() {
            SubmitError::NotAccepted(cause) => {
                assert_eq!((is_conclusive, cause.get_retry_after_s()), (true, Some(900)));
            }
            SubmitError::Undecided(..) => assert!(!is_conclusive),
        }
    }
}
