//! The table of failover cases that the TypeScript client must pass too.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{Json, Router, http::StatusCode, response::IntoResponse as _};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use slotfin_client::{Client, ClientOptions};
use slotfin_types::{
    PaymentId,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{slow_nodes::create_trickling_body, start_node_with_slots};

/// No timer of this duration ends within a test.
const LONG_MS: u64 = 600_000;
const ID: PaymentId = PaymentId([0; 32]);

/// Each client in turn runs rounds of concurrent calls, 10 ms apart. A count is 1 by default, and a
/// duration is [`LONG_MS`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FailoverCase {
    name: String,
    /// The answers that each node repeats: `finalized`, an error code, or `bad_gateway`. After
    /// reaching `silent`, a node answers only `/v1/status`. The body of `trickling` never ends.
    nodes: Vec<Vec<String>>,
    slot_duration_ms: Option<u64>,
    retry_delay_ms: Option<u64>,
    /// Whether a call waits for the status instead of reading it.
    #[serde(default)]
    is_wait: bool,
    client_count: Option<usize>,
    round_count: Option<usize>,
    concurrent_call_count: Option<usize>,
    /// The status or error code of each call. With `None`, the calls stay open, and the counts are
    /// checked one slot after each has reached its minimum.
    expected_result: Option<String>,
    /// The minimum and the maximum number of ids that each node receives.
    #[serde(default)]
    expected_lookup_ranges: Vec<(usize, Option<usize>)>,
    expected_sorted_lookup_counts: Option<Vec<usize>>,
}

fn mock_answers(answers: Vec<String>, lookup_count: Arc<AtomicUsize>) -> Router {
    let answer_count = Arc::new(AtomicUsize::new(0));
    Router::new().fallback(async move |body: String| {
        let ids: Option<Vec<PaymentId>> = serde_json::from_str(&body).ok();
        lookup_count.fetch_add(ids.as_ref().map_or(1, Vec::len), Relaxed);
        let answer = answers[answer_count.load(Relaxed) % answers.len()].as_str();
        answer_count.fetch_add(usize::from(answer != "silent"), Relaxed);
        let item = json!(PaymentResponse::without_block(ID, PaymentStatus::Finalized));
        let (http_status, body) = match answer {
            "silent" => std::future::pending().await,
            "trickling" => return create_trickling_body("").into_response(),
            "bad_gateway" => (502, Value::Null),
            "finalized" => (200, ids.map_or(item.clone(), |ids| vec![item; ids.len()].into())),
            code => (
                ErrorCode::deserialize(json!(code)).unwrap().to_http_status(),
                json!({ "error": { "code": code, "message": "" } }),
            ),
        };
        (StatusCode::from_u16(http_status).unwrap(), Json(body)).into_response()
    })
}

/// A client that knows the slot duration. Until it does, it hedges after 1 s.
async fn connect_client(urls: &[String], retry_delay_ms: u64, http: &reqwest::Client) -> Client {
    let [retry_delay, request_timeout, stall_timeout] =
        [retry_delay_ms, LONG_MS, LONG_MS].map(Duration::from_millis);
    let options =
        ClientOptions { retry_delay, request_timeout, stall_timeout, ..ClientOptions::default() };
    loop {
        let client = Client::with_http_client(urls, options, http.clone()).unwrap();
        let start = Instant::now();
        client.get_node_status().await.unwrap();
        if start.elapsed() < Duration::from_millis(900) {
            return client;
        }
    }
}

async fn send_call(client: Client, is_wait: bool) -> Value {
    let result = match is_wait {
        true => client.wait_for_payment(ID).await,
        false => client.get_payment_status(ID).await,
    };
    result.map_or_else(|error| json!(error.get_code()), |response| json!(response.status))
}

async fn run_case(case: &FailoverCase, http: &reqwest::Client) -> Result<(), String> {
    let slot_duration_ms = case.slot_duration_ms.unwrap_or(LONG_MS);
    let counters = Vec::from_iter(case.nodes.iter().map(|_| Arc::new(AtomicUsize::new(0))));
    let urls = join_all(case.nodes.iter().zip(&counters).map(|(answers, counter)| {
        start_node_with_slots(slot_duration_ms, mock_answers(answers.clone(), counter.clone()))
    }))
    .await;
    let mut calls = JoinSet::new();
    for _ in 0..case.client_count.unwrap_or(1) {
        let client = connect_client(&urls, case.retry_delay_ms.unwrap_or(LONG_MS), http).await;
        for _ in 0..case.round_count.unwrap_or(1) {
            sleep(Duration::from_millis(10)).await;
            for _ in 0..case.concurrent_call_count.unwrap_or(1) {
                calls.spawn(send_call(client.clone(), case.is_wait));
            }
            while let Some(expected) = &case.expected_result
                && let Some(result) = calls.join_next().await.map(Result::unwrap)
            {
                if result != *expected {
                    return Err(format!("the result is {result}, expected {expected}"));
                }
            }
        }
    }
    let get_counts = || Vec::from_iter(counters.iter().map(|counter| counter.load(Relaxed)));
    let iter_ranges = || get_counts().into_iter().zip(&case.expected_lookup_ranges);
    if case.expected_result.is_none() {
        while iter_ranges().any(|(count, (min, _))| count < *min) {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(slot_duration_ms)).await;
    }
    let mut sorted_counts = get_counts();
    sorted_counts.sort_unstable();
    let is_expected = iter_ranges()
        .all(|(count, &(min, max))| (min..=max.unwrap_or(usize::MAX)).contains(&count))
        && case
            .expected_sorted_lookup_counts
            .as_ref()
            .is_none_or(|counts| *counts == sorted_counts);
    is_expected.then_some(()).ok_or_else(|| format!("the look-up counts are {:?}", get_counts()))
}

#[tokio::test]
async fn every_case_of_the_shared_table_passes() {
    let table = include_str!("../../../../clients/failover-cases.json");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let mut failures = Vec::new();
    for case in serde_json::from_str::<Vec<FailoverCase>>(table).unwrap() {
        let result = timeout(Duration::from_secs(60), run_case(&case, &http)).await;
        let error = result.unwrap_or_else(|elapsed| Err(elapsed.to_string())).err();
        failures.extend(error.map(|error| format!("{}: {error}", case.name)));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
