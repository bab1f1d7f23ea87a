//! `slotfin follow` as a process. The chain's tests cover faulty upstreams.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use axum::{
    Router,
    body::Bytes,
    http::{Method, StatusCode, Uri},
};
use rustix::process::Signal;
use serde_json::{Value, json};
use slotfin_crypto::WalletKey;

use crate::{
    harness::{NodeProcess, TestNetwork, allocate_address},
    support::{assert_output, run_json_command, wait_for_value, wait_until},
};

pub fn start_follower(network: &TestNetwork, name: &str, upstreams: &[&str]) -> NodeProcess {
    network.start_command(name, "true", &[&["follow", "--data-dir", name], upstreams].concat())
}

#[test]
fn merchants_use_a_chain_of_two_followers_which_take_no_payments() {
    let mut network = TestNetwork::create_files(1);
    network.genesis.slot_duration_ms = 2_000;
    network.write_genesis();
    network.write_file("checkpoint.json", "[]");
    let (node, directory) = (network.start_node(0), network.get_path(""));
    let mut first = start_follower(&network, "first", &[&allocate_address(), &node.api_address]);
    let second = start_follower(&network, "second", &[&first.api_address]);
    second.wait_until_ready();

    let payment = second.sign_payments([1])[0].take();
    wait_until(|| {
        let error = second.send_request("/v1/payments", Some(payment.clone()))["error"].take();
        assert_eq!(error["code"], "no_finality");
        error["message"].as_str().unwrap().contains("this is a follower")
    });
    let recipient = WalletKey::derive_devnet(1).get_account();
    let nodes = format!("--node {} --retry-timeout-s 120", second.api_address);
    let pay = format!(
        "pay --devnet-wallet 0 --to {recipient} --amount 7 {nodes} --node {}",
        node.api_address
    );
    let id = run_json_command(&directory, &pay)["id"].as_str().unwrap().to_owned();
    assert_output(&directory, &format!("status {id} --wait {nodes}"), 0, "finalized");
    run_json_command(&directory, &format!("receipt fetch {id} --out receipt.json {nodes}"));
    run_json_command(&directory, "receipt verify receipt.json --genesis genesis.json");
    assert_eq!(
        run_json_command(&directory, &format!("balance {recipient} {nodes}"))["balance"],
        "7"
    );
    assert_output(&directory, &format!("statement {recipient} {nodes}"), 0, &id);
    wait_until(|| second.send_request("/health", None) == json!({"status": "ready"}));

    first.send_signal(Signal::TERM);
    assert_eq!(first.wait_for_exit_code(), Some(0));
    let status = wait_for_value(|| {
        Some(second.send_request("/v1/status", None)).filter(|status| {
            status["is_stale"] == true && status["diagnosis"]["code"] == "no_upstream"
        })
    });
    assert_eq!(status["is_follower"], true);
    assert_eq!(second.send_request(&format!("/v1/payments/{id}"), None)["status"], "finalized");
    assert_eq!(
        second.send_request(&format!("/v1/accounts/{recipient}"), None)["error"]["code"],
        "no_finality"
    );
    network.write_file("first.toml", "upstreams = ['unused:1']\ndata_dir = 'first'");
    for command in ["verify-data", "archive export archive", "export-balances --out balances"] {
        run_json_command(&directory, &format!("{command} --config first.toml"));
    }
    let restarted = start_follower(&network, "first", &[&node.api_address]);
    restarted.wait_until_finalized(&id);
}

#[test]
fn a_follower_needs_a_checkpoint_file_and_refuses_the_directory_of_a_member() {
    let (network, upstream) = (TestNetwork::create_files(1), allocate_address());
    start_follower(&network, "data", &[&upstream])
        .assert_exit(1, "checkpoint_file checkpoint.json does not exist");
    assert!(!network.get_path("data").exists());
    network.write_file("checkpoint.json", "[]");
    network.start_ready_nodes(1);
    start_follower(&network, "data-0", &[&upstream]).assert_exit(1, "node 0");
}

#[test]
fn a_follower_is_not_ready_below_a_height_that_was_reported_before_its_start() {
    const SLOT_MS: u64 = 2_000;
    // The network's clocks are ahead of the system's, so that a follower's can be behind them.
    const ADVANCE_MS: u64 = 600_000;
    let mut network = TestNetwork::create_files(1);
    network.genesis.slot_duration_ms = SLOT_MS;
    network.genesis.genesis_time_ms += ADVANCE_MS;
    network.write_genesis();
    network.write_file("checkpoint.json", "[]");
    let read_finalized = |process: &NodeProcess, field| {
        wait_for_value(|| process.send_request("/v1/status", None)["finalized"][field].as_u64())
    };
    let start_with_advance = |name: &str, upstream: &str, advance_ms: u64| {
        let file = format!("{name}.toml");
        let config = format!("upstreams = ['{upstream}']\nclock_advance_ms = {advance_ms}");
        network.write_file(&file, config);
        start_follower(&network, name, &["--config", &file])
    };
    let config = std::fs::read_to_string(network.get_path("0.toml")).unwrap();
    network.write_file("0.toml", format!("clock_advance_ms = {ADVANCE_MS}\n{config}"));
    let node = network.start_node(0);
    wait_until(|| read_finalized(&node, "height") > 1);
    let mut lagging = start_with_advance("lagging", &node.api_address, ADVANCE_MS);
    lagging.wait_until_ready();
    lagging.send_signal(Signal::TERM);
    assert_eq!(lagging.wait_for_exit_code(), Some(0));
    let lagging = start_with_advance("lagging", &allocate_address(), ADVANCE_MS);
    let [height, slot] = ["height", "checkpoint_slot"].map(|field| read_finalized(&lagging, field));
    wait_until(|| read_finalized(&node, "height") > height);

    for name in ["exact-clock", "slow-clock"] {
        // By the slow clock, the checkpoint of `lagging` is 2 slots after the start.
        let slow_time_ms = network.genesis.genesis_time_ms + (slot - 2) * SLOT_MS;
        let advance_ms = match name {
            "exact-clock" => ADVANCE_MS,
            _ => slow_time_ms - slotfin_node::Clock::default().read_ms(),
        };
        let follower = start_with_advance(name, &lagging.api_address, advance_ms);
        wait_until(|| {
            follower.read_log().contains("finalized")
                && read_finalized(&follower, "height") == height
        });
        assert_eq!(follower.send_request("/v1/status", None)["sync_state"], "syncing", "{name}");
    }
}

/// Like 0.2.0, the proxy has its time only in `/v1/status`, where it is `advance_ms` ahead of the node's.
/// With `refusal`, that route gives only this status.
async fn start_earlier_upstream(
    node_address: String,
    advance_ms: Arc<AtomicU64>,
    refusal: Option<StatusCode>,
) -> String {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let forward_request = async move |method: Method, uri: Uri, body: Bytes| {
        let request = client.request(method, format!("http://{node_address}{uri}")).body(body);
        let response = request.send().await.unwrap();
        let (status, body) = (response.status(), response.bytes().await.unwrap());
        if uri.path() != "/v1/status" {
            return (status, body);
        }
        let mut body: Value = serde_json::from_slice(&body).unwrap();
        body["time_ms"] = json!(body["time_ms"].as_u64().unwrap() + advance_ms.load(Relaxed));
        (refusal.unwrap_or(status), body.to_string().into())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
    address
}

/// To the follower, an upstream whose clock is an hour ahead equals one that lags by an hour, while the
/// follower's clock is as slow.
#[test]
fn a_follower_reads_the_clock_of_an_earlier_release_from_its_status() {
    let mut network = TestNetwork::create_files(1);
    network.genesis.slot_duration_ms = 2_000;
    network.write_genesis();
    network.write_file("checkpoint.json", "[]");
    let (node, runtime) = (network.start_node(0), tokio::runtime::Runtime::new().unwrap());
    node.wait_until_ready();
    let advance_ms = Arc::new(AtomicU64::new(3_600_000));
    let [slow, overloaded, hidden] = [
        ("slow", None),
        ("overloaded", Some(StatusCode::TOO_MANY_REQUESTS)),
        ("hidden", Some(StatusCode::NOT_FOUND)),
    ]
    .map(|(name, refusal)| {
        let proxy = start_earlier_upstream(node.api_address.clone(), advance_ms.clone(), refusal);
        start_follower(&network, name, &[&runtime.block_on(proxy)])
    });
    hidden.wait_until_ready();
    let read_height = |process: &NodeProcess| {
        wait_for_value(|| process.send_request("/v1/status", None)["finalized"]["height"].as_u64())
    };
    let height = read_height(&node) + 2;
    for follower in [&slow, &overloaded] {
        wait_until(|| read_height(follower) >= height);
        assert_eq!(follower.send_request("/v1/status", None)["sync_state"], "syncing");
    }
    advance_ms.store(0, Relaxed);
    slow.wait_until_ready();
}

#[test]
fn a_follower_probes_an_upstream_that_falls_silent_and_follows_it_again() {
    let mut network = TestNetwork::create_files(1);
    network.genesis.slot_duration_ms = 2_000;
    network.write_genesis();
    network.write_file("checkpoint.json", "[]");
    let node = network.start_node(0);
    let follower = start_follower(&network, "follower", &[&node.api_address]);
    follower.wait_until_ready();
    wait_until(|| follower.send_request("/health", None) == json!({"status": "ready"}));
    node.send_signal(Signal::STOP);
    let message = wait_for_value(|| {
        let diagnosis = follower.send_request("/v1/status", None)["diagnosis"].take();
        (diagnosis["code"] == "no_upstream").then(|| diagnosis["message"].to_string())
    });
    assert!(message.contains("no response to a probe"), "{message}");
    node.send_signal(Signal::CONT);
    wait_until(|| follower.send_request("/health", None) == json!({"status": "ready"}));
}
