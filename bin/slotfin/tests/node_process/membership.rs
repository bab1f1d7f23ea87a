//! Observers, moved nodes and cloned nodes in a running network.

use rustix::process::Signal;

use crate::{
    harness::{TestNetwork, allocate_address},
    recovery::{edit_config, move_node, wait_for_saved_address},
    support::{assert_output, run_json_command},
};

/// Node 0 is the only seed, and moves with node 1. Finality then needs the session between those two.
#[test]
fn a_network_starts_from_one_seed_and_half_of_it_moves_without_an_edited_list() {
    let network = TestNetwork::create_files(4);
    let addresses = [0, 1, 2, 3].map(|index| move_node(&network, index));
    for index in 0..4 {
        let seed = serde_json::json!({ "identity": network.genesis.nodes[0].identity, "address": addresses[0] });
        edit_config(&network, index, |config| config["network"]["peers"] = vec![seed].into());
    }
    let mut nodes = network.start_ready_nodes(4);
    for index in 0..2 {
        wait_for_saved_address(&network, index, &addresses[2]);
    }
    nodes.drain(..2);
    nodes.truncate(1);
    for index in 0..2 {
        move_node(&network, index);
        nodes.push(network.start_node(index));
    }
    nodes[1..].iter().for_each(crate::harness::NodeProcess::wait_until_ready);
}

#[test]
fn an_observer_syncs_follows_and_submits() {
    let network = TestNetwork::create_files(2);
    let nodes = network.start_ready_nodes(2);
    let earlier_id = nodes[0].submit_payment(1);
    nodes[1].wait_until_finalized(&earlier_id);
    let observer = network.start_node(2);
    observer.wait_until_finalized(&earlier_id);
    let payment_id = observer.submit_payment(2);
    nodes[0].wait_until_finalized(&payment_id);
    observer.wait_until_finalized(&payment_id);
}

/// Once node 2 has stopped, finality needs the votes of the new process.
#[test]
fn a_clone_at_a_new_address_with_an_empty_disk_replaces_the_original() {
    let network = TestNetwork::create_files(3);
    let mut nodes = network.start_ready_nodes(3);
    let setup =
        format!("export SLOTFIN_DATA_DIR=clone SLOTFIN_NETWORK_LISTEN={}", allocate_address());
    let clone = network.start_in_shell(0, &setup);
    nodes.remove(0).assert_exit(3, "superseded");
    clone.wait_until_ready();

    // A supervisor's restart does not displace the clone.
    let mut restarted = network.start_node(0);
    assert_eq!(restarted.wait_for_exit_code(), Some(3));
    assert!(restarted.read_log().contains("mark-restored"));
    assert!(!restarted.read_log().contains("peer connected"));
    nodes.truncate(1);
    nodes[0].wait_until_finalized(&clone.submit_payment(1));

    let directory = network.get_path("");
    let report = run_json_command(&directory, "verify-data --config 0.toml");
    assert_eq!(report["data_loss"], "replaced");
    let root = report["finalized_root"].as_str().unwrap();
    drop((clone, nodes));
    assert_output(
        &directory,
        &format!("accept-checkpoint {root} --config 0.toml"),
        1,
        "superseded",
    );
    assert_output(&directory, "mark-restored --config 0.toml", 0, "set the data_loss flag");
    let node = network.start_node(0);
    crate::support::wait_until(|| node.send_request("/v1/status", None)["data_loss"] == "restored");
}

#[test]
fn a_restored_copy_at_a_new_address_replaces_its_node_only_once_that_has_stopped() {
    let network = TestNetwork::create_files(3);
    let (mut nodes, directory) = (network.start_ready_nodes(3), network.get_path(""));
    assert_output(&directory, "backup backup --config 0.toml", 0, "wrote");
    assert_output(&directory, "restore backup --config 0.toml --data-dir copy", 0, "wrote");
    let setup =
        format!("export SLOTFIN_DATA_DIR=copy SLOTFIN_NETWORK_LISTEN={}", allocate_address());
    network.start_in_shell(0, &setup).assert_exit(3, "superseded");
    nodes[1].wait_until_finalized(&nodes[0].submit_payment(1));

    drop(nodes.remove(0));
    assert_output(&directory, "mark-restored --config 0.toml --data-dir copy", 0, "");
    let copy = network.start_in_shell(0, &setup);
    copy.wait_until_ready();
    nodes[0].wait_until_finalized(&copy.submit_payment(2));
}

#[test]
fn a_paused_original_exits_when_it_resumes_after_its_clone_started() {
    let network = TestNetwork::create_files(4);
    let mut nodes = network.start_ready_nodes(4);
    let original = nodes.remove(3);
    original.send_signal(Signal::STOP);
    let setup =
        format!("export SLOTFIN_DATA_DIR=clone SLOTFIN_NETWORK_LISTEN={}", allocate_address());
    let clone = network.start_in_shell(3, &setup);
    clone.wait_until_ready();
    original.send_signal(Signal::CONT);
    original.assert_exit(3, "superseded");
    nodes[0].wait_until_finalized(&clone.submit_payment(1));
}

#[test]
fn an_original_that_resumes_does_not_displace_its_restored_replacement() {
    let network = TestNetwork::create_files(4);
    let (mut nodes, directory) = (network.start_ready_nodes(4), network.get_path(""));
    assert_output(&directory, "backup backup --config 3.toml", 0, "wrote");
    assert_output(&directory, "restore backup --config 3.toml --data-dir copy", 0, "wrote");
    let original = nodes.remove(3);
    original.send_signal(Signal::STOP);
    // No peer remembers the original.
    nodes.clear();
    let nodes: Vec<_> = (0..3).map(|index| network.start_node(index)).collect();
    let setup =
        format!("export SLOTFIN_DATA_DIR=copy SLOTFIN_NETWORK_LISTEN={}", allocate_address());
    let replacement = network.start_in_shell(3, &setup);
    replacement.wait_until_ready();
    nodes[0].wait_until_finalized(&replacement.submit_payment(1));
    original.send_signal(Signal::CONT);
    original.assert_exit(3, "superseded");
    nodes[0].wait_until_finalized(&replacement.submit_payment(2));
}

#[test]
#[should_panic(expected = "the reload reports success, and keeps the old identity")]
fn known_issue_a_reload_does_not_ignore_the_replaced_identity_of_an_observer() {
    let network = TestNetwork::create_files(1);
    let _member = network.start_ready_nodes(1);
    let observer = network.start_node(1);
    observer.wait_until_ready();
    let secrets = slotfin_crypto::NodeSecrets::generate(0);
    secrets.write_file(&network.get_path("replaced.key.json")).unwrap();
    edit_config(&network, 1, |config| config["key_file"] = "replaced.key.json".into());
    let log_offset = observer.read_log().len();
    observer.send_signal(Signal::HUP);
    crate::support::wait_until(|| observer.read_log().contains("reloaded the"));
    let messages = observer.read_log().split_off(log_offset);
    assert!(
        messages.contains(&secrets.get_identity().to_string()) || messages.contains("a restart"),
        "the reload reports success, and keeps the old identity"
    );
}
