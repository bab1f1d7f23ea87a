//! Follows the runbook's rolling upgrade. The simulator's tests of it assert the lag.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{NodeProcess, TestNetwork},
    support::{assert_output, run_json_command, wait_until},
};

const OBSERVER: usize = 4;

fn start_release(network: &TestNetwork, index: usize, max_version: u32) -> NodeProcess {
    network.start_in_shell(index, &format!("export SLOTFIN_MAX_PROTOCOL_VERSION={max_version}"))
}

fn stop_node(node: &mut NodeProcess) {
    node.send_signal(Signal::TERM);
    assert_eq!(node.wait_for_exit_code(), Some(0));
}

/// Submits a payment of `amount` until it is finalized, and returns its id.
fn finalize_payment(node: &NodeProcess, amount: u64) -> String {
    node.wait_until_ready();
    let (payment, mut id) = (node.sign_payments([amount])[0].take(), String::new());
    wait_until(|| {
        let answer = node.send_request("/v1/payments", Some(payment.clone()));
        answer["id"].as_str().map(|found| id = found.into()).is_some()
    });
    node.wait_until_finalized(&id);
    id
}

fn get_versions(node: &NodeProcess) -> Value {
    node.send_request("/v1/status", None)["versions"].take()
}

fn has_format(network: &TestNetwork, index: usize, format_version: u32) -> bool {
    let mut entries = network.get_path(&format!("data-{index}")).read_dir().unwrap();
    let prefix = format!("format-{format_version}-");
    entries.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with(&prefix))
}

#[test]
fn a_network_is_upgraded_rolled_back_upgraded_again_and_activated() {
    let mut network = TestNetwork::create_files(4);
    network.genesis.slot_duration_ms = 2_000;
    network.write_genesis();
    let (network, directory) = (&network, network.get_path(""));
    let mut nodes = Vec::from_iter((0..=OBSERVER).map(|index| start_release(network, index, 5)));
    nodes.iter().for_each(NodeProcess::wait_until_ready);
    let mut payment_ids = Vec::new();
    let mut switch_release = |nodes: &mut [NodeProcess], index: usize, max_version| {
        stop_node(&mut nodes[index]);
        nodes[index] = start_release(network, index, max_version);
        payment_ids.push(finalize_payment(&nodes[index], payment_ids.len() as u64 + 1));
    };
    for (index, max_version) in [(0, 6), (1, 6), (1, 5), (1, 6), (2, 6)] {
        switch_release(&mut nodes, index, max_version);
    }
    wait_until(|| get_versions(&nodes[0])["older_nodes"] == json!([3, OBSERVER]));
    wait_until(|| get_versions(&nodes[3])["newer_nodes"] == json!([0, 1, 2]));

    let format_command = |command: &str, node: &NodeProcess| {
        format!("{command} --node {} --retry-timeout-s 120", node.api_address)
    };
    let format_signing = |verb: &str, index: usize, nodes: &[NodeProcess]| {
        let command = format!("change {verb} change.json --genesis genesis.json --key {index}.key");
        format_command(&command, &nodes[index])
    };
    let propose = "change propose --genesis genesis.json --set protocol_version=6";
    run_json_command(&directory, &format_command(propose, &nodes[0]));
    for index in 0..3 {
        run_json_command(&directory, &format_signing("approve", index, &nodes));
    }
    run_json_command(&directory, &format_command("change submit change.json", &nodes[0]));
    wait_until(|| nodes.iter().all(|node| get_versions(node)["pending_protocol_version"] == 6));
    assert_output(&directory, &format_signing("accept", 3, &nodes), 1, "upgrade it first");
    switch_release(&mut nodes, 3, 6);
    assert!((0..=OBSERVER).all(|index| has_format(network, index, 4)));
    for index in 0..3 {
        let arguments = format_signing("accept", index, &nodes);
        wait_until(|| {
            crate::support::create_command(&directory, &arguments)
                .output()
                .unwrap()
                .status
                .success()
        });
    }
    run_json_command(&directory, &format_command("change submit change.json --wait", &nodes[0]));

    nodes
        .remove(OBSERVER)
        .assert_exit(5, "protocol_version 6, but this release supports at most 5");
    assert!(has_format(network, OBSERVER, 4) && has_format(network, 0, 5));
    let observer = start_release(network, OBSERVER, 6);
    let last_id = finalize_payment(&nodes[0], 100);
    payment_ids.iter().chain([&last_id]).for_each(|id| observer.wait_until_finalized(id));
    assert_eq!(get_versions(&observer)["protocol_version"], 6);
    let fetch = format!("receipt fetch {last_id} --out receipt.json");
    run_json_command(&directory, &format_command(&fetch, &observer));
    run_json_command(&directory, "receipt verify receipt.json --genesis genesis.json");

    stop_node(&mut nodes[0]);
    start_release(network, 0, 5).assert_exit(5, "install a later release");
}
