//! What a node reports in its status, its log and its metrics.

use std::fs;

use crate::{
    followers::start_follower,
    harness::{NodeProcess, TestNetwork},
    support::wait_until,
};

fn create_network(node_count: u32) -> TestNetwork {
    let mut network = TestNetwork::create_files(node_count);
    network.genesis.slot_duration_ms = 2_000;
    network.write_genesis();
    network
}

fn wait_for_diagnosis(node: &NodeProcess, code: &str) {
    wait_until(|| node.send_request("/v1/status", None)["diagnosis"]["code"] == code);
    wait_until(|| node.read_log().contains(code));
}

#[test]
fn a_node_reports_that_genesis_is_in_the_future() {
    let mut network = TestNetwork::create_files(1);
    network.genesis.genesis_time_ms += 3_600_000;
    network.write_genesis();
    wait_for_diagnosis(&network.start_node(0), "before_genesis");
}

#[test]
fn a_node_reports_that_all_clocks_stepped_back() {
    let network = create_network(1);
    let node = network.start_ready_nodes(1).remove(0);
    network.write_file("0.faults", r#"{"clock_skew_ms": -3600000}"#);
    wait_for_diagnosis(&node, "clock_behind_chain");
    fs::remove_file(network.get_path("0.faults")).unwrap();
    wait_until(|| node.send_request("/health", None)["status"] == "ready");
}

#[test]
fn a_node_reports_that_no_peer_has_its_missing_blocks() {
    let network = create_network(1);
    let node = network.start_ready_nodes(1).remove(0);
    let get_height = || node.send_request("/v1/status", None)["finalized"]["height"].as_u64();
    wait_until(|| get_height() >= Some(4));
    drop(node);
    fs::remove_file(network.get_path("data-0/blocks/00000000/000000000002.block")).unwrap();
    wait_for_diagnosis(&network.start_node(0), "history_unavailable");
}

#[test]
fn metrics_cover_the_disk_the_peers_and_every_alert() {
    let network = TestNetwork::create_files(2);
    let nodes = network.start_ready_nodes(2);
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let fetch_metrics = |process: &NodeProcess| {
        client
            .get(format!("http://{}/metrics", process.api_address))
            .send()
            .unwrap()
            .text()
            .unwrap()
    };
    let text = fetch_metrics(&nodes[0]);
    let get_value = |series: &str| -> f64 {
        let value = text.lines().find_map(|line| line.strip_prefix(series));
        value.unwrap_or_else(|| panic!("{series} is missing")).trim().parse().unwrap()
    };
    let available_bytes = get_value("slotfin_disk_available_bytes");
    assert!((1.0..=get_value("slotfin_disk_size_bytes")).contains(&available_bytes));
    let version = env!("CARGO_PKG_VERSION");
    assert_eq!(get_value(&format!(r#"slotfin_peer_info{{peer="1",version="{version}"}}"#)), 1.0);
    assert!(get_value(r#"slotfin_peer_connections_total{peer="1"}"#) >= 1.0);
    assert!(get_value(r#"slotfin_peer_round_trip_seconds{peer="1"}"#) >= 0.0);
    assert_eq!(get_value("slotfin_first_retained_height"), 0.0);

    network.write_file("checkpoint.json", "[]");
    let follower = start_follower(&network, "follower", &[&nodes[0].api_address]);
    follower.wait_until_ready();
    let follower_text = fetch_metrics(&follower);
    let rules = include_str!("../../../../deploy/alerts.yml");
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("slotfin_")) {
        let text = if name.starts_with("slotfin_upstream_") { &follower_text } else { &text };
        assert!(text.contains(&format!("\n{name}")), "an alert uses the unknown metric {name}");
    }
}

#[test]
fn a_node_that_refuses_payments_for_its_slow_clock_is_unhealthy() {
    let network = create_network(4);
    let nodes = network.start_ready_nodes(4);
    network.write_file("0.faults", r#"{"clock_skew_ms": -20000}"#);
    wait_until(|| nodes[0].send_request("/health", None)["error"]["code"] == "no_finality");
    wait_for_diagnosis(&nodes[0], "clock_skew");
    fs::remove_file(network.get_path("0.faults")).unwrap();
    wait_until(|| nodes[0].send_request("/health", None)["status"] == "ready");
}

#[test]
fn a_node_whose_upload_is_too_slow_for_a_submission_is_unhealthy_without_any() {
    let network = create_network(4);
    let nodes = network.start_ready_nodes(4);
    let links = [1, 2, 3].map(|peer| serde_json::json!({"peer": peer, "delay_ms": 950}));
    network.write_file("0.faults", serde_json::json!({"links": links}).to_string());
    wait_for_diagnosis(&nodes[0], "admission_closed");
    assert_eq!(nodes[0].send_request("/health", None)["error"]["code"], "no_finality");
    fs::remove_file(network.get_path("0.faults")).unwrap();
    wait_until(|| nodes[0].send_request("/health", None)["status"] == "ready");
}

#[test]
fn the_stop_check_sees_peers_without_a_session_and_a_peer_that_has_just_stopped() {
    let network = create_network(4);
    let nodes = network.start_ready_nodes(4);
    let check_stop = |index: usize| nodes[index].send_request("/health/stop", None);
    let has_cause = |answer: serde_json::Value, cause: &str| {
        answer["error"]["message"].as_str().is_some_and(|message| message.contains(cause))
    };
    wait_until(|| check_stop(3)["status"] == "may_stop");

    let links = serde_json::json!({"links": [{"peer": 1, "blocked": true}]});
    network.write_file("0.faults", links.to_string());
    wait_until(|| has_cause(check_stop(3), "with each other: 0 and 1"));
    fs::remove_file(network.get_path("0.faults")).unwrap();
    wait_until(|| check_stop(3)["status"] == "may_stop");

    // No timeout has shown the pause yet, and the last answer is less than a slot old.
    nodes[2].send_signal(rustix::process::Signal::STOP);
    assert_eq!(check_stop(3)["error"]["code"], "no_finality");
}

#[test]
fn a_question_about_a_node_does_not_fail_over_to_a_healthy_one() {
    let network = create_network(1);
    let member = network.start_ready_nodes(1).remove(0);
    network.write_file("1.faults", r#"{"links": [{"peer": 0, "blocked": true}]}"#);
    let isolated = network.start_node(1);
    wait_until(|| isolated.read_log().contains("started"));
    wait_until(|| member.send_request("/health", None)["status"] == "ready");
    let (healthy, unhealthy) = (&member.api_address, &isolated.api_address);
    let stopped = crate::harness::allocate_address();
    for (command, urls, expected_text) in [
        ("status", [unhealthy, healthy], "observer"),
        ("status", [healthy, unhealthy], "observer"),
        ("status --retry-timeout-s 1", [&stopped, healthy], &stopped),
        (
            "change accept change.json --genesis genesis.json --key 0.key",
            [healthy, unhealthy],
            "names 2 nodes",
        ),
    ] {
        let arguments = format!("{command} --node {},{}", urls[0], urls[1]);
        crate::support::assert_output(&network.get_path(""), &arguments, 1, expected_text);
    }
}
