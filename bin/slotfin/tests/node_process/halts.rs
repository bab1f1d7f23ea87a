//! The halts that no protocol avoids: their diagnoses, and the procedures of the runbook that end them.

use std::fs;

use serde_json::Value;

use crate::{
    harness::{NodeProcess, TestNetwork},
    support::{assert_output, wait_for_value, wait_until},
};

fn create_network(node_count: u32) -> TestNetwork {
    let mut network = TestNetwork::create_files(node_count);
    network.genesis.slot_duration_ms = 2_000;
    network.write_genesis();
    network
}

fn get_status(node: &NodeProcess) -> Value {
    node.send_request("/v1/status", None)
}

/// Waits until the status and the log of `node` have `expected_code` and `expected_text`.
#[track_caller]
fn wait_for_diagnosis(node: &NodeProcess, expected_code: &str, expected_text: &str) {
    wait_until(|| {
        let diagnosis = get_status(node)["diagnosis"].take();
        diagnosis["code"] == expected_code
            && diagnosis["message"].as_str().unwrap().contains(expected_text)
            && node.read_log().contains(expected_text)
    });
}

#[test]
fn a_wipe_beside_a_lost_node_halts_the_chain_until_the_checkpoint_is_accepted() {
    let network = create_network(4);
    let mut nodes = network.start_ready_nodes(4);
    let payment_id = nodes[0].submit_payment(7);
    nodes[0].wait_until_finalized(&payment_id);
    nodes.truncate(2);
    wait_until(|| get_status(&nodes[0])["is_stale"] == true);
    fs::remove_dir_all(network.get_path("data-2")).unwrap();
    nodes.push(network.start_node(2));
    let expected_text = "of 4, stake 1 (node 2 \"node-2\") has an empty or restored data_dir, and \
                         stake 1 (node 3 \"node-3\") does not answer; start or reconnect";
    nodes.iter().for_each(|node| wait_for_diagnosis(node, "data_loss", expected_text));

    let root = wait_for_value(|| {
        let mut roots =
            Vec::from_iter(nodes.iter().map(|node| get_status(node)["finalized"]["root"].take()));
        roots.dedup();
        roots.pop().filter(|_| roots.is_empty())
    });
    nodes.truncate(2);
    let arguments = format!("accept-checkpoint {} --config 2.toml", root.as_str().unwrap());
    assert_output(&network.get_path(""), &arguments, 0, "accepted checkpoint");
    let node = network.start_node(2);
    node.wait_until_finalized(&payment_id);
    node.wait_until_finalized(&node.submit_payment(8));
}

#[test]
fn a_chain_that_reached_a_future_slot_resumes_with_the_logged_clock_advance() {
    let network = create_network(2);
    (0..2).for_each(|index| {
        network.write_file(&format!("{index}.faults"), r#"{"clock_skew_ms": 86400000}"#)
    });
    let nodes = network.start_ready_nodes(2);
    let payment_id = nodes[0].submit_payment(7);
    nodes[1].wait_until_finalized(&payment_id);
    drop(nodes);
    (0..2).for_each(|index| fs::remove_file(network.get_path(&format!("{index}.faults"))).unwrap());

    let nodes = [0, 1].map(|index| network.start_node(index));
    let advances_ms = nodes.each_ref().map(|node| {
        wait_for_diagnosis(node, "clock_behind_chain", "clock_advance_ms in docs/runbook.md");
        let log = node.read_log();
        let (_, text) = log.split_once("needs clock_advance_ms = ").unwrap();
        text.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    });
    drop(nodes);
    for name in ["0.toml", "1.toml"] {
        let config = fs::read_to_string(network.get_path(name)).unwrap();
        let advance_ms = advances_ms[0].max(advances_ms[1]);
        network.write_file(name, format!("clock_advance_ms = {advance_ms}\n{config}"));
    }
    let nodes = network.start_ready_nodes(2);
    nodes[1].wait_until_finalized(&payment_id);
    nodes[1].wait_until_finalized(&nodes[0].submit_payment(8));
}
