//! Failures that real nodes cannot produce on demand, from mock nodes on loopback.
#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json, Router,
    body::Body,
    extract::Query,
    http::{Method, StatusCode},
    routing::get,
};
use futures_util::{StreamExt as _, stream};
use serde_json::{Value, json};
use slotfin_client::{Client, ClientError, ClientOptions, SignedPayment, SubmitError, WalletKey};
use slotfin_types::{
    AccountKey, Hash, Height, Payment, PaymentId, Reference,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};
use tokio::{net::TcpListener, time::timeout};

const CHAIN_ID: Hash = Hash([0x11; 32]);

/// The clock is one hour ahead of slot 1027, at which the test vector is signed.
fn create_status(chain_id: Hash) -> Value {
    let block = json!({ "checkpoint_slot": 0, "slot": 0, "height": 0, "root": chain_id });
    json!({
        "chain_id": chain_id, "genesis_time_ms": 0, "slot_duration_ms": 4000, "validator_count": 4,
        "node_count": 4, "prover_profile": "test", "time_ms": 0, "current_slot": 1927,
        "sync_state": "ready", "head": block, "justified": block, "finalized": block,
        "live_stake": "4", "total_stake": "4", "clock_offset_ms": 3_600_000,
    })
}

async fn start_node(chain_id: Hash, router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = router.route("/v1/status", get(Json(create_status(chain_id))));
    tokio::spawn(axum::serve(listener, router).into_future());
    address
}

fn create_client(urls: &[String]) -> Client {
    let options = ClientOptions {
        chain_id: Some(CHAIN_ID),
        retry_delay: Duration::from_millis(1),
        stall_timeout: Duration::from_millis(300),
        ..ClientOptions::default()
    };
    Client::new(urls, options).unwrap()
}

async fn start_nodes(routers: impl IntoIterator<Item = Router>) -> Client {
    let urls = stream::iter(routers).then(|router| start_node(CHAIN_ID, router));
    create_client(&urls.collect::<Vec<_>>().await)
}

async fn sign_vector(client: &Client) -> SignedPayment {
    let (wallet, recipient) =
        (WalletKey::derive_devnet(0), WalletKey::derive_devnet(1).get_account());
    client.sign_payment(&wallet, recipient, 1250, Reference([0x22; 16])).await.unwrap()
}

fn create_response(status: PaymentStatus) -> Json<PaymentResponse> {
    Json(PaymentResponse::without_block(PaymentId::default(), status))
}

fn mock_status(status: PaymentStatus) -> Router {
    Router::new().fallback(create_response(status))
}

fn mock_refusal(code: ErrorCode) -> Router {
    let body = Json(json!({ "error": { "code": code, "message": "" } }));
    Router::new().fallback((StatusCode::from_u16(code.to_http_status()).unwrap(), body))
}

/// Answers `unknown` until it has received a payment, and `finalized` afterwards.
fn mock_healthy_node(received: Arc<Mutex<Vec<Payment>>>) -> Router {
    Router::new().fallback(move |method: Method, body: String| async move {
        let mut received = received.lock().unwrap();
        if method == Method::POST {
            received.push(serde_json::from_str(&body).unwrap());
        }
        create_response(if received.is_empty() {
            PaymentStatus::Unknown
        } else {
            PaymentStatus::Finalized
        })
    })
}

#[tokio::test]
async fn a_retry_sends_the_same_payment_past_silent_and_overloaded_nodes() {
    let received = Arc::default();
    let silent = Router::new().fallback(std::future::pending::<()>);
    let client = start_nodes([
        silent,
        mock_refusal(ErrorCode::Overloaded),
        mock_healthy_node(Arc::clone(&received)),
    ])
    .await;
    let signed = sign_vector(&client).await;
    assert_eq!(
        signed.id.to_string(),
        "00000412628c538877cda9058eab430ab993c68027d377865ad243cfaf4c31c0"
    );
    client.submit_payment(&signed).await.unwrap();
    assert_eq!(*received.lock().unwrap(), [signed.payment]);
}

#[tokio::test]
async fn a_refusal_after_a_lost_response_leaves_the_payment_undecided() {
    let refusal = mock_refusal(ErrorCode::InsufficientFunds);
    let client = start_nodes([refusal.clone()]).await;
    let signed = sign_vector(&client).await;
    assert!(matches!(client.settle_payment(&signed).await, Err(SubmitError::NotAccepted(_))));
    let client = start_nodes([Router::new().fallback(StatusCode::GATEWAY_TIMEOUT), refusal]).await;
    assert!(matches!(client.submit_payment(&signed).await, Err(SubmitError::Undecided(..))));
}

#[tokio::test]
async fn settling_leaves_a_partitioned_node_and_submits_again() {
    let client =
        start_nodes([mock_status(PaymentStatus::Pending), mock_healthy_node(Arc::default())]).await;
    let signed = sign_vector(&client).await;
    let task = tokio::spawn(async move { client.settle_payment(&signed).await });
    let response = task.await.unwrap().unwrap();
    assert_eq!(response.status, PaymentStatus::Finalized);
}

#[tokio::test]
async fn a_node_of_another_chain_and_a_pruned_node_decide_nothing() {
    let urls = [
        start_node(Hash::default(), mock_status(PaymentStatus::Expired)).await,
        start_node(CHAIN_ID, mock_refusal(ErrorCode::Pruned)).await,
        start_node(CHAIN_ID, mock_status(PaymentStatus::Finalized)).await,
    ];
    let wait_at = async |urls| create_client(urls).wait_for_payment(PaymentId::default()).await;
    assert!(matches!(wait_at(&urls[..1]).await, Err(ClientError::WrongChain { .. })));
    assert_eq!(wait_at(&urls[..2]).await.unwrap_err().get_code(), Some(ErrorCode::Pruned));
    assert_eq!(wait_at(&urls).await.unwrap().status, PaymentStatus::Finalized);
}

fn format_event(height: u64) -> String {
    let block = json!({
        "height": height, "slot": height, "root": CHAIN_ID, "parent_root": CHAIN_ID, "proposer": 0,
        "payment_count": 0, "payments": [],
    });
    format!("event: finalized_block\nid: {height}\ndata: {block}\n\n")
}

/// Sends the requested block, the text of `format_fault`, and `keep_alive_count` comments.
fn mock_stream(format_fault: fn(u64) -> String, keep_alive_count: usize) -> Router {
    Router::new().fallback(move |Query(query): Query<HashMap<String, String>>| async move {
        let height = query["from_height"].parse().unwrap();
        let comments = stream::iter(0..keep_alive_count).then(|_| async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            ": keep-alive\n\n".to_owned()
        });
        let chunks = stream::iter([format_event(height) + &format_fault(height)]).chain(comments);
        Body::from_stream(chunks.map(Ok::<_, Infallible>))
    })
}

#[tokio::test]
async fn following_survives_truncation_stalls_gaps_duplicates_and_cancellation() {
    let client = start_nodes([
        mock_stream(|height| format_event(height + 1)[..60].into(), 0),
        mock_stream(|_| String::new(), usize::MAX),
        mock_refusal(ErrorCode::Syncing),
        mock_stream(|height| format_event(height + 2), usize::MAX),
        mock_stream(format_event, usize::MAX),
    ])
    .await;
    let mut follower = client.follow_payments(AccountKey::default(), Height(3));
    // Spawned, to show that the futures are `Send`.
    let task = tokio::spawn(async move {
        let mut heights = Vec::new();
        while heights.len() < 6 {
            if let Ok(block) = timeout(Duration::from_millis(200), follower.receive_block()).await {
                heights.push(block.unwrap().height.0);
            }
        }
        heights
    });
    assert_eq!(task.await.unwrap(), [3, 4, 5, 6, 7, 8]);
}

#[test]
fn invalid_urls_are_refused() {
    for urls in [&[][..], &[""], &["ftp://127.0.0.1"], &["127.0.0.1:99999"]] {
        let result = Client::new(urls, ClientOptions::default());
        assert!(matches!(result, Err(ClientError::InvalidConfiguration(_))), "{urls:?}");
    }
}
