//! Failures that real nodes cannot produce on demand, from mock nodes on loopback.
#![allow(clippy::unwrap_used, reason = "test helpers")]

mod cross_checks;
mod shared_cases;
mod slow_nodes;

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    body::Body,
    extract::Query,
    http::{HeaderMap, Method, StatusCode, Uri},
    routing::get,
    serve::ListenerExt as _,
};
use futures_util::{StreamExt as _, stream};
use serde_json::{Value, json};
use slotfin_client::{
    Client, ClientError, ClientOptions, Cursor, SignedPayment, SubmitError, WalletKey,
};
use slotfin_types::{
    AccountKey, Hash, Height, MAX_EXPIRY_SLOTS, Operation, Payment, PaymentId, Reference,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};
use tokio::{net::TcpListener, time::timeout};

const CHAIN_ID: Hash = Hash([0x11; 32]);

/// The clock is one hour ahead of slot 1027, at which the test vector is signed.
fn create_status(chain_id: Hash) -> Value {
    let block = json!({ "checkpoint_slot": 1027, "slot": 0, "height": 2, "root": chain_id });
    json!({
        "chain_id": chain_id, "genesis_time_ms": 0, "slot_duration_ms": 4000, "validator_count": 4,
        "node_count": 4, "prover_profile": "test", "time_ms": 0, "current_slot": 1927,
        "sync_state": "ready", "head": block, "justified": block, "finalized": block,
        "live_stake": "4", "total_stake": "4", "clock_offset_ms": 3_600_000,
    })
}

async fn start_node(chain_id: Hash, router: Router) -> String {
    start_node_with_status(create_status(chain_id), router).await
}

async fn start_node_with_status(status: Value, router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = router.route("/v1/status", get(Json(status)));
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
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

/// The answer to a request that submits one payment, or asks about one.
fn create_response(uri: &Uri, body: &str, status: PaymentStatus) -> Json<PaymentResponse> {
    let id = match serde_json::from_str::<Payment>(body) {
        Ok(payment) => payment.compute_id(&CHAIN_ID),
        Err(_) => uri.path().trim_start_matches("/v1/payments/").parse().unwrap(),
    };
    Json(PaymentResponse::without_block(id, status))
}

fn mock_status(status: PaymentStatus) -> Router {
    Router::new().fallback(async move |uri: Uri, body: String| create_response(&uri, &body, status))
}

fn mock_refusal(code: ErrorCode) -> Router {
    let body = Json(json!({ "error": { "code": code, "message": "" } }));
    Router::new().fallback((StatusCode::from_u16(code.to_http_status()).unwrap(), body))
}

/// Answers `unknown` until it has received a payment, and `finalized` afterwards.
fn mock_healthy_node(received: Arc<Mutex<Vec<Payment>>>) -> Router {
    Router::new().fallback(move |method: Method, uri: Uri, body: String| async move {
        let mut received = received.lock().unwrap();
        if method == Method::POST {
            received.push(serde_json::from_str(&body).unwrap());
        }
        create_response(
            &uri,
            &body,
            if received.is_empty() { PaymentStatus::Unknown } else { PaymentStatus::Finalized },
        )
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

/// Refuses submissions with `code`, and answers the n-th status request with `statuses[n]`.
fn mock_refusal_with_statuses(code: ErrorCode, statuses: Vec<PaymentStatus>) -> Router {
    let statuses = Arc::new(Mutex::new(statuses.into_iter()));
    let get_status =
        async move |uri: Uri| create_response(&uri, "", statuses.lock().unwrap().next().unwrap());
    mock_refusal(code).route("/v1/payments/{id}", get(get_status))
}

#[tokio::test]
async fn a_stored_payment_that_is_refused_as_expired_gets_its_terminal_status() {
    use PaymentStatus::{Expired, Finalized, Unknown};
    for statuses in [vec![Expired], vec![Unknown, Expired], vec![Unknown, Finalized]] {
        let expected = *statuses.last().unwrap();
        let client = start_nodes([mock_refusal_with_statuses(ErrorCode::Expired, statuses)]).await;
        let response = client.settle_payment(&sign_vector(&client).await).await;
        assert_eq!(response.unwrap().status, expected);
    }
}

#[tokio::test]
async fn a_stored_payment_that_no_node_can_look_up_is_undecided() {
    for code in [ErrorCode::Pruned, ErrorCode::Syncing, ErrorCode::NoFinality] {
        let options = ClientOptions { retry_timeout: Duration::ZERO, ..ClientOptions::default() };
        let client =
            Client::new([start_node(CHAIN_ID, mock_refusal(code)).await], options).unwrap();
        let signed = sign_vector(&client).await;
        match timeout(Duration::from_secs(5), client.settle_payment(&signed)).await {
            // The wait outlasts `retry_timeout` while finality is stalled.
            result if code == ErrorCode::NoFinality => assert!(result.is_err(), "{result:?}"),
            result => assert!(matches!(result, Ok(Err(SubmitError::Undecided(..)))), "{result:?}"),
        }
    }
}

#[tokio::test]
async fn a_payment_that_one_node_could_not_replicate_goes_to_the_next() {
    let body = Json(json!({ "status": "undecided", "message": "not replicated" }));
    let unreplicated = Router::new().fallback((StatusCode::GATEWAY_TIMEOUT, body));
    let received = Arc::default();
    let client = start_nodes([unreplicated, mock_healthy_node(Arc::clone(&received))]).await;
    let signed = sign_vector(&client).await;
    assert_eq!(client.settle_payment(&signed).await.unwrap().status, PaymentStatus::Finalized);
    assert_eq!(*received.lock().unwrap(), [signed.payment]);
}

#[tokio::test]
async fn a_follower_without_a_filter_names_no_recipient() {
    let router = Router::new().fallback(async |uri: Uri| match uri.query() {
        Some("from_height=3") => Ok(format_event(3)),
        _ => Err(StatusCode::BAD_REQUEST),
    });
    let cursor = Cursor { from_height: Height(3), parent_root: None };
    let mut follower = start_nodes([router]).await.follow_blocks(cursor);
    assert_eq!(follower.receive_block().await.unwrap().height, Height(3));
}

#[tokio::test]
async fn a_follower_stops_at_a_fork_also_after_a_restart() {
    let format_forked_event = |height| format_event(height + 1).replace("1111", "2222");
    let client = start_nodes([mock_stream(format_forked_event, 0)]).await;
    let mut follower = client.follow_payments(AccountKey::default(), Height(3));
    follower.receive_block().await.unwrap();
    let cursor = follower.get_cursor();
    let error = follower.receive_block().await.unwrap_err();
    assert!(matches!(error, ClientError::Fork { height: Height(3), expected: CHAIN_ID, .. }));
    assert_eq!(follower.get_cursor(), cursor);

    let resume =
        async |cursor| client.resume_payments(AccountKey::default(), cursor).receive_block().await;
    assert_eq!(resume(cursor).await.unwrap().height, Height(4));
    let forked_cursor = Cursor { parent_root: Some(Hash::default()), ..cursor };
    assert!(matches!(resume(forked_cursor).await, Err(ClientError::Fork { .. })));
}

#[tokio::test]
async fn an_event_may_take_longer_than_the_stall_timeout_while_its_bytes_arrive() {
    let slow_stream = Router::new().fallback(async || {
        let text = format!(": keep-alive\n\n{}", format_event(1)).replace('\n', "\r\n");
        Body::from_stream(stream::iter(text.into_bytes()).then(async |byte| {
            tokio::time::sleep(Duration::from_millis(2)).await;
            Ok::<_, Infallible>(vec![byte])
        }))
    });
    let client = start_nodes([slow_stream]).await;
    let mut follower = client.follow_payments(AccountKey::default(), Height(1));
    let block = timeout(Duration::from_secs(60), follower.receive_block()).await;
    assert_eq!(block.unwrap().unwrap().height, Height(1));
}

#[tokio::test]
async fn a_password_is_sent_and_never_printed() {
    let headers = Arc::new(Mutex::new(HeaderMap::new()));
    let received_headers = headers.clone();
    let router = Router::new().fallback(async move |request_headers: HeaderMap| {
        *received_headers.lock().unwrap() = request_headers;
        StatusCode::UNAUTHORIZED
    });
    let url = format!("http://user:s%40secret@{}", start_node(CHAIN_ID, router).await);
    let options = ClientOptions { retry_timeout: Duration::ZERO, ..ClientOptions::default() };
    let client = Client::new([url], options).unwrap();
    let error = client.get_balance(AccountKey::default()).await.unwrap_err();
    assert_eq!(headers.lock().unwrap()["authorization"], "Basic dXNlcjpzQHNlY3JldA==");
    assert!(!format!("{client:?} {error} {error:?}").contains("secret"));
    for url in ["ftp://user:secret@host", "user:secret", "user:1/secret@host", "user:1#secret@host"]
    {
        assert!(!Client::new([url], options).unwrap_err().to_string().contains("secret"), "{url}");
    }
}

#[test]
fn credentials_need_an_explicit_scheme() {
    for url in ["http://u%ff:secret@127.0.0.1:1", "http://user:secret%ff@127.0.0.1:1"] {
        let message = Client::new([url], ClientOptions::default()).unwrap_err().to_string();
        assert!(message.contains("not UTF-8") && !message.contains("secret"), "{message}");
    }
    for url in ["user:secret@127.0.0.1:1", " secret@127.0.0.1:1"] {
        let message = Client::new([url], ClientOptions::default()).unwrap_err().to_string();
        assert!(message.contains("without a scheme") && !message.contains("secret"), "{message}");
    }
}

#[tokio::test]
async fn a_recipient_that_no_wallet_has_is_refused() {
    let (client, wallet) = (start_nodes([Router::new()]).await, WalletKey::derive_devnet(0));
    let result = client.sign_payment(&wallet, AccountKey([2; 32]), 1, Reference::default()).await;
    assert!(matches!(result, Err(ClientError::InvalidRecipient(_))));
}

#[tokio::test]
async fn equal_transfers_of_separate_calls_are_separate_payments() {
    let (client, wallet) = (start_nodes([Router::new()]).await, WalletKey::derive_devnet(0));
    let (recipient, amount, reference) = (wallet.get_account(), 1, Reference::default());
    let (signer, mut ids) = (wallet.clone().into(), HashSet::new());
    let operations = [Operation::Transfer { recipient, amount, reference }];
    for _ in 0..128 {
        let payment = client.clone().sign_payment(&wallet, recipient, amount, reference).await;
        let transaction = client.sign_transaction(&signer, &operations).await;
        ids.extend([payment.unwrap().id, transaction.unwrap().id]);
    }
    assert_eq!(ids.len(), 256);
    assert!(ids.iter().all(|id| id.get_expiry_slot().0 < 1_027 + MAX_EXPIRY_SLOTS));
    let result = client.sign_payment(&wallet, recipient, amount, reference).await;
    assert!(result.is_err_and(|error| error.to_string().contains("the next 128 expiry slots")));
}

#[tokio::test]
#[should_panic(expected = "two clients have signed one payment")]
async fn known_issue_equal_transfers_of_two_clients_are_one_payment() {
    let first = sign_vector(&start_nodes([Router::new()]).await).await;
    let second = sign_vector(&start_nodes([Router::new()]).await).await;
    assert_ne!(first.id, second.id, "two clients have signed one payment");
}

#[tokio::test]
async fn the_status_of_another_payment_is_not_taken_for_this_one() {
    let signed = sign_vector(&start_nodes([Router::new()]).await).await;
    let answers =
        [(PaymentId::default(), PaymentStatus::Finalized), (signed.id, PaymentStatus::Declined)];
    let routers = answers.map(|(id, status)| {
        Router::new().fallback(Json(PaymentResponse::without_block(id, status)))
    });
    let submission = start_nodes(routers.clone()).await.submit_payment(&signed).await;
    assert_eq!(submission.unwrap().status, PaymentStatus::Declined);
    let lookup = start_nodes(routers).await.get_payment_status(signed.id).await;
    assert_eq!(lookup.unwrap().status, PaymentStatus::Declined);
}

/// Refuses the amount 7, and finalizes half of the awaited payments with each answer.
fn mock_batch_node(request_count: Arc<AtomicUsize>) -> Router {
    let describe = |id, status| json!(PaymentResponse::without_block(id, status));
    let admit = move |payment: Payment| match payment.amount {
        7 => json!({ "error": { "code": "insufficient_funds", "message": "" } }),
        _ => describe(payment.compute_id(&CHAIN_ID), PaymentStatus::Pending),
    };
    Router::new().fallback(async move |uri: Uri, body: String| {
        request_count.fetch_add(1, Relaxed);
        let answer = match uri.path().trim_start_matches("/v1/payments") {
            "" => admit(serde_json::from_str(&body).unwrap()),
            "/batch" => {
                serde_json::from_str::<Vec<_>>(&body).unwrap().into_iter().map(admit).collect()
            }
            "/statuses" => (serde_json::from_str::<Vec<_>>(&body).unwrap().into_iter())
                .zip([PaymentStatus::Finalized, PaymentStatus::Pending].into_iter().cycle())
                .map(|(id, status)| describe(id, status))
                .collect(),
            path => describe(path[1..].parse().unwrap(), PaymentStatus::Finalized),
        };
        let status =
            answer.get("error").map_or(StatusCode::OK, |_| StatusCode::UNPROCESSABLE_ENTITY);
        (status, Json(answer))
    })
}

#[tokio::test]
async fn many_payments_share_few_requests_and_keep_their_own_results() {
    let request_count = Arc::default();
    let unreplicated = Router::new().fallback(async |_: String| StatusCode::GATEWAY_TIMEOUT);
    for routers in [vec![], vec![unreplicated]] {
        let has_failover = !routers.is_empty();
        let batch_node = mock_batch_node(Arc::clone(&request_count));
        let client = start_nodes(routers.into_iter().chain([batch_node])).await;
        let payments: Vec<_> = (0..2_500)
            .map(|amount| SignedPayment::new(&CHAIN_ID, Payment { amount, ..Payment::default() }))
            .collect();
        let expected_ids: Vec<_> = payments.iter().map(|signed| signed.id).collect();
        // Spawned, to show that the future is `Send`.
        let task = tokio::spawn(async move { client.settle_payments(&payments).await });
        for (index, result) in task.await.unwrap().into_iter().enumerate() {
            if index == 7 && !has_failover {
                assert!(matches!(result, Err(SubmitError::NotAccepted(_))), "{result:?}");
            } else {
                let expected =
                    PaymentResponse::without_block(expected_ids[index], PaymentStatus::Finalized);
                assert_eq!(result, Ok(expected));
            }
        }
        assert!(request_count.swap(0, Relaxed) < 100);
    }
}

/// No timeout ends within the test, so only a hedged request reaches the last of `routers`.
async fn start_nodes_without_timeouts(routers: [Router; 3]) -> Client {
    let urls = stream::iter(routers).then(|router| start_node(CHAIN_ID, router));
    let (request_timeout, stall_timeout) = (Duration::from_secs(100), Duration::from_secs(100));
    let options = ClientOptions { request_timeout, stall_timeout, ..ClientOptions::default() };
    Client::new(urls.collect::<Vec<_>>().await, options).unwrap()
}

#[tokio::test]
async fn an_overdue_answer_or_block_is_requested_from_other_nodes() {
    let silent = Router::new().fallback(std::future::pending::<()>);
    let routers = [silent.clone(), silent.clone(), mock_status(PaymentStatus::Finalized)];
    let (client, id) = (start_nodes_without_timeouts(routers).await, PaymentId([0xff; 32]));
    let stalled = mock_stream(|_| String::new(), usize::MAX);
    let mut follower = (start_nodes_without_timeouts([stalled.clone(), silent, stalled]).await)
        .follow_payments(AccountKey::default(), Height(1));
    let requests = async {
        assert!(client.detach(0).get_payment_status(id).await.unwrap().status.is_terminal());
        assert!(client.wait_for_payment(id).await.unwrap().status.is_terminal());
        assert_eq!(client.get_preferred_index(), 2);
        for height in [1, 2] {
            assert_eq!(follower.receive_block().await.unwrap().height, Height(height));
        }
    };
    timeout(Duration::from_secs(60), requests).await.unwrap();
}

#[tokio::test]
async fn a_wait_stays_at_one_node_until_its_block_is_due() {
    let silent = Router::new().fallback(std::future::pending::<()>);
    let routers = [silent.clone(), mock_status(PaymentStatus::Finalized), silent];
    let (client, start) = (start_nodes_without_timeouts(routers).await, std::time::Instant::now());
    client.wait_for_payment(PaymentId([0xff; 32])).await.unwrap();
    // The mock's clock is at the start of a slot, so the next block is due in 6.5 s.
    assert!(start.elapsed() >= Duration::from_millis(6_500));
}

#[tokio::test]
async fn undecided_and_new_payments_never_share_a_request() {
    // For each request, whether each of its payments is new.
    let (requests, amounts) =
        (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(std::collections::BTreeSet::new())));
    let recorded_requests = Arc::clone(&requests);
    let router = Router::new().fallback(move |body: String| async move {
        let payments: Vec<Payment> = serde_json::from_str(&body)
            .unwrap_or_else(|_| vec![serde_json::from_str(&body).unwrap()]);
        let are_new = Vec::from_iter(
            payments.iter().map(|payment| amounts.lock().unwrap().insert(payment.amount)),
        );
        recorded_requests.lock().unwrap().push(are_new);
        StatusCode::GATEWAY_TIMEOUT
    });
    let client = &start_nodes([router]).await;
    let payment = sign_vector(client).await.payment;
    let submit_payment = async |amount| {
        tokio::time::sleep(Duration::from_millis(2 * amount)).await;
        let signed = SignedPayment::new(&CHAIN_ID, Payment { amount, ..payment });
        client.submit_payment(&signed).await.unwrap_err();
    };
    stream::iter(1..=40).for_each_concurrent(None, submit_payment).await;
    let requests = requests.lock().unwrap();
    assert!(requests.iter().any(|are_new| are_new.contains(&false)));
    assert!(requests.iter().all(|are_new| !are_new.contains(&!are_new[0])), "{requests:?}");
}

async fn start_node_with_slots(slot_duration_ms: u64, router: Router) -> String {
    let mut status = create_status(CHAIN_ID);
    status["slot_duration_ms"] = slot_duration_ms.into();
    start_node_with_status(status, router).await
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_neither_given_up_nor_requested_again_while_its_bytes_arrive() {
    // While a blocking task runs, only `advance` moves the clock.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    tokio::spawn(async {
        loop {
            // The mocks and the client run in these turns, so a stalled process causes no timeout.
            for _ in 0..1_000 {
                tokio::task::yield_now().await;
            }
            tokio::time::advance(Duration::from_millis(10)).await;
        }
    });
    // The body takes 6 s of virtual time, against a request timeout of 5 s and a hedge delay of 4 s.
    let slow = Router::new().fallback(async || {
        let text = format!("{:<60}", json!({ "balance": "1", "height": 2 }).to_string());
        Body::from_stream(stream::iter(text.into_bytes()).then(async |byte| {
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok::<_, Infallible>(vec![byte])
        }))
    });
    let fast = Router::new().fallback(Json(json!({ "balance": "2", "height": 2 })));
    let urls =
        [start_node_with_slots(16_000, slow).await, start_node_with_slots(16_000, fast).await];
    let client = create_client(&urls);
    client.get_node_status().await.unwrap();
    assert_eq!(client.detach(0).get_balance(AccountKey::default()).await.unwrap().balance, 1);
}

#[tokio::test]
async fn a_bulk_settlement_sends_one_batch_until_the_first_answer() {
    let received_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&received_count);
    let silent = Router::new().fallback(async move |body: String| {
        counter.fetch_add(body.matches("signature").count(), Relaxed);
        std::future::pending::<()>().await
    });
    let options =
        ClientOptions { request_timeout: Duration::from_secs(600), ..ClientOptions::default() };
    let client = Client::new([start_node_with_slots(600_000, silent).await], options).unwrap();
    client.get_node_status().await.unwrap();
    let payments = [SignedPayment::new(&CHAIN_ID, Payment::default()); 1].repeat(3_000);
    tokio::spawn(async move { client.settle_payments(&payments).await });
    while received_count.load(Relaxed) < 1_000 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(received_count.load(Relaxed), 1_000);
}

#[tokio::test]
async fn a_refused_settlement_leaves_the_submission_window() {
    let (counter, mut received_count) = tokio::sync::watch::channel(0);
    let overloaded = Router::new().fallback(async move |body: String| {
        counter.send_modify(|count| *count += body.matches("signature").count());
        let refusal = json!({ "error": { "code": ErrorCode::Overloaded, "message": "" } });
        (StatusCode::TOO_MANY_REQUESTS, Json(refusal))
    });
    // No retry or timeout happens within the test.
    let [retry_delay, retry_timeout, request_timeout] = [Duration::from_secs(600); 3];
    let options =
        ClientOptions { retry_delay, retry_timeout, request_timeout, ..ClientOptions::default() };
    let client = Client::new([start_node_with_slots(600_000, overloaded).await], options).unwrap();
    client.get_node_status().await.unwrap();
    let payments = [SignedPayment::new(&CHAIN_ID, Payment::default()); 1].repeat(3_000);
    tokio::spawn(async move { client.settle_payments(&payments).await });
    let result =
        timeout(Duration::from_secs(60), received_count.wait_for(|count| *count == 3_000)).await;
    assert!(result.is_ok(), "refused payments block the others");
}

#[tokio::test]
async fn a_clock_offset_of_less_than_a_slot_still_corrects_the_slot() {
    for (offset_ms, expected_slot) in [(-3_500, 11), (-2_500, 10), (1_500, 9)] {
        let mut status = create_status(CHAIN_ID);
        (status["time_ms"], status["current_slot"]) = (41_000.into(), 10.into());
        status["clock_offset_ms"] = offset_ms.into();
        let client = create_client(&[start_node_with_status(status, Router::new()).await]);
        assert_eq!(client.read_current_slot().await.unwrap().0, expected_slot);
    }
}

#[tokio::test]
async fn a_follower_that_is_often_cancelled_passes_a_silent_node() {
    let silent = Router::new().fallback(std::future::pending::<()>);
    let client = start_nodes([silent, mock_stream(|_| String::new(), usize::MAX)]).await;
    let mut follower = client.follow_payments(AccountKey::default(), Height(1));
    let reception = async {
        loop {
            if let Ok(block) = timeout(Duration::from_millis(100), follower.receive_block()).await {
                return block.unwrap().height;
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(60), reception).await, Ok(Height(1)));
}

#[tokio::test]
async fn a_wait_that_has_moved_to_a_silent_node_asks_the_first_node_again() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&request_count);
    let silent = Router::new().fallback(async move || {
        counter.fetch_add(1, Relaxed);
        std::future::pending::<()>().await
    });
    let healthy = Router::new().fallback(async move |uri: Uri| match request_count.load(Relaxed) {
        0 => create_response(&uri, "", PaymentStatus::Pending),
        _ => create_response(&uri, "", PaymentStatus::Finalized),
    });
    let urls = [start_node(CHAIN_ID, healthy).await, start_node(CHAIN_ID, silent).await];
    let (request_timeout, stall_timeout) = (Duration::from_secs(600), Duration::from_millis(300));
    let options = ClientOptions { request_timeout, stall_timeout, ..ClientOptions::default() };
    let client = Client::new(urls, options).unwrap();
    let response =
        timeout(Duration::from_secs(60), client.wait_for_payment(PaymentId([0xff; 32]))).await;
    assert_eq!(response.unwrap().unwrap().status, PaymentStatus::Finalized);
}

#[tokio::test]
async fn a_follower_awaits_a_block_that_every_node_is_slow_to_start() {
    let router = Router::new().fallback(async || {
        let block = stream::once(async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            format_event(1)
        });
        let chunks = stream::iter([": keep-alive\n\n".to_owned()]).chain(block);
        Body::from_stream(chunks.map(Ok::<_, Infallible>))
    });
    let mut status = create_status(CHAIN_ID);
    status["slot_duration_ms"] = 160.into();
    let urls = [
        start_node_with_status(status.clone(), router.clone()).await,
        start_node_with_status(status, router).await,
    ];
    let options =
        ClientOptions { stall_timeout: Duration::from_secs(600), ..ClientOptions::default() };
    let mut follower =
        Client::new(urls, options).unwrap().follow_payments(AccountKey::default(), Height(1));
    let block = timeout(Duration::from_secs(60), follower.receive_block()).await;
    assert_eq!(block.unwrap().unwrap().height, Height(1));
}
