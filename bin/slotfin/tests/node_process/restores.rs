//! Backups, restores of most nodes, conflicting finality, and the owner of a data directory.

use std::{fs, process::Command};

use serde_json::Value;
use slotfin_storage::{ChainStore, DataDirectory, RealDisk};

use crate::{
    harness::{NodeProcess, TestNetwork},
    support::{assert_output, read_json, wait_until},
};

/// Runs a command with the configuration of node `index`.
#[track_caller]
fn assert_command(network: &TestNetwork, index: usize, arguments: &str, code: i32, text: &str) {
    assert_output(&network.get_path(""), &format!("{arguments} --config {index}.toml"), code, text);
}

fn run_shell(network: &TestNetwork, script: &str) {
    let status =
        Command::new("sh").args(["-ec", script]).current_dir(network.get_path("")).status();
    assert!(status.unwrap().success(), "{script}");
}

fn get_status(node: &NodeProcess) -> Value {
    node.send_request("/v1/status", None)
}

#[track_caller]
fn wait_until_blocked(node: &NodeProcess, expected_flag: Option<&str>) {
    wait_until(|| {
        let status = get_status(node);
        assert_ne!(status["sync_state"], "ready");
        status["signing_blocker"] == "data_loss"
    });
    assert_eq!(get_status(node)["data_loss"].as_str(), expected_flag);
}

#[test]
fn a_restore_of_five_of_six_nodes_does_not_reverse_a_finalized_payment() {
    let network = TestNetwork::create_files(6);
    let nodes = network.start_ready_nodes(6);
    for index in 0..5 {
        assert_command(&network, index, &format!("backup backup-{index}"), 0, "wrote and verified");
    }
    drop(nodes);
    run_shell(&network, "for index in 0 1 2; do cp -a data-$index copy-$index; done");
    let nodes = network.start_ready_nodes(6);
    let payment_id = nodes[5].submit_payment(7);
    nodes[5].wait_until_finalized(&payment_id);
    drop(nodes);

    assert_command(&network, 3, "restore backup-3", 1, "never overwrites");
    run_shell(
        &network,
        "rm -r data-[0-4]; for index in 0 1 2; do mv copy-$index data-$index; done",
    );
    assert_command(&network, 3, "restore backup-4", 1, "it belongs to node 4");
    assert_command(&network, 3, "restore backup-3", 0, "wrote and verified");
    run_shell(&network, "mv backup-4 data-4");
    let mut nodes = Vec::new();
    // The second start shows that a restart does not clear the flag.
    for _ in 0..2 {
        nodes.clear();
        nodes.extend((0..5).map(|index| network.start_node(index)));
        nodes[..3].iter().for_each(|node| wait_until_blocked(node, Some("replaced")));
        nodes[3..].iter().for_each(|node| wait_until_blocked(node, Some("restored")));
    }

    // The intact node has too little stake to end the halt, but the others fetch its chain.
    let intact_node = network.start_node(5);
    wait_until_blocked(&intact_node, None);
    let root = get_status(&intact_node)["finalized"]["root"].take();
    wait_until(|| nodes.iter().all(|node| get_status(node)["finalized"]["root"] == root));
    nodes.truncate(2);
    for index in [2, 3, 4] {
        assert_command(&network, index, "accept-checkpoint genesis", 1, "has already started");
        let other_root = format!("accept-checkpoint {:064}", 1);
        assert_command(&network, index, &other_root, 1, "its finalized block is");
        let arguments = format!("accept-checkpoint {}", root.as_str().unwrap());
        assert_command(&network, index, &arguments, 0, "accepted checkpoint");
        nodes.push(network.start_node(index));
    }
    for node in &nodes {
        node.wait_until_finalized(&payment_id);
        assert_eq!(get_status(node)["data_loss"], Value::Null);
    }
}

/// The replaced directory of node 0 has no flag, and node 3 has missed the payment.
#[test]
fn a_replaced_directory_beside_a_wiped_node_does_not_reverse_a_finalized_payment() {
    let network = TestNetwork::create_files(4);
    let mut nodes = network.start_ready_nodes(4);
    drop(nodes.remove(0));
    run_shell(&network, "mv data-0 replaced-0");
    nodes.insert(0, network.start_node(0));
    nodes[0].wait_until_ready();
    nodes.truncate(3);
    let payment_id = nodes[1].submit_payment(7);
    nodes[1].wait_until_finalized(&payment_id);
    drop(nodes);

    run_shell(&network, "rm -r data-0 data-2; mv replaced-0 data-0");
    let mut nodes = Vec::from([0, 2, 3].map(|index| network.start_node(index)));
    for (node, expected_flag) in nodes.iter().zip([None, Some("empty"), None]) {
        wait_until_blocked(node, expected_flag);
    }
    nodes.push(network.start_node(1));
    for node in &nodes {
        node.wait_until_finalized(&payment_id);
    }
}

/// Node 0 is a quorum by itself, and its operator restarts the chain from genesis.
#[test]
fn a_node_that_sees_conflicting_finality_saves_both_proofs_and_stays_stopped() {
    let mut network = TestNetwork::create_files(2);
    network.genesis.validators[0].stake = 3;
    network.write_genesis();
    drop(network.start_ready_nodes(2));
    fs::remove_dir_all(network.get_path("data-0")).unwrap();
    wait_until_blocked(&network.start_node(0), Some("empty"));
    assert_command(&network, 0, "accept-checkpoint genesis", 0, "at height 0");
    let _forked_node = network.start_ready_nodes(1);

    for _ in 0..2 {
        let mut node = network.start_node(1);
        assert_eq!(node.wait_for_exit_code(), Some(4));
        let log = node.read_log();
        let last_line = log.lines().next_back().unwrap();
        assert!(last_line.contains("conflicting finality") && last_line.contains("conflict.json"));
    }
    let conflict = read_json(network.get_path("data-1/conflict.json"));
    let spec = slotfin_types::ChainSpec::new(network.genesis.clone()).unwrap();
    let keys = slotfin_crypto::ValidatorKeys::from_trusted_genesis(&spec).unwrap();
    let [local_root, conflicting_root] = ["local", "conflicting"].map(|side| {
        let proof = serde_json::from_value(conflict[side]["finality_proof"].clone()).unwrap();
        assert!(keys.verify_certificate_signatures(&proof));
        proof.get_finalized(&spec.membership).unwrap().root
    });
    assert_ne!(local_root, conflicting_root);
    assert_command(&network, 1, "verify-data --json", 0, &local_root.to_string());
    let unit = include_str!("../../../../deploy/slotfin.service");
    let codes = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus="));
    assert!(codes.unwrap().split(' ').any(|code| code == "4"));
}

#[test]
fn genesis_is_refused_beside_a_peer_with_history() {
    let network = TestNetwork::create_files(3);
    network.new_nodes.lock().unwrap().remove(&1);
    let peer = network.start_node(0);
    wait_until(|| peer.read_log().contains("started"));
    assert_command(&network, 1, "accept-checkpoint genesis", 0, "Never repeat");
    let node = network.start_node(1);
    peer.wait_until_ready();
    drop(node);
    fs::remove_dir_all(network.get_path("data-1")).unwrap();
    let root = slotfin_types::ChainSpec::new(network.genesis.clone()).unwrap().anchor.root;
    for checkpoint in ["genesis", &root.to_string()] {
        let arguments = format!("accept-checkpoint {checkpoint}");
        assert_command(&network, 1, &arguments, 1, "has finalized height");
    }
    assert!(!network.get_path("data-1").exists());
    let _second_peer = network.start_node(2);
    network.start_node(1).wait_until_ready();
}

#[test]
fn genesis_is_refused_with_a_trusted_checkpoint_of_a_later_epoch() {
    let network = TestNetwork::create_files(1);
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
    let config = fs::read_to_string(network.get_path("0.toml")).unwrap();
    let setting = format!("checkpoint_file = '{fixtures}/epochs/checkpoint.json'");
    network.write_file("0.toml", format!("{setting}\n{config}"));
    fs::copy(format!("{fixtures}/version-1/genesis.json"), network.get_path("genesis.json"))
        .unwrap();
    assert_command(&network, 0, "accept-checkpoint genesis", 1, "proves epoch 1");
}

#[test]
fn a_new_network_and_a_marked_directory_each_need_an_accepted_checkpoint() {
    let network = TestNetwork::create_files(1);
    network.new_nodes.lock().unwrap().clear();
    wait_until_blocked(&network.start_node(0), Some("empty"));
    assert_command(&network, 0, "accept-checkpoint genesis", 0, "accepted checkpoint");
    drop(network.start_ready_nodes(1));
    assert_command(&network, 0, "mark-restored", 0, "set the data_loss flag");
    wait_until_blocked(&network.start_node(0), Some("restored"));
}

#[test]
fn the_data_directory_of_another_node_is_refused() {
    let network = TestNetwork::create_files(2);
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started"));
    drop(node);
    let message = "it belongs to node 0, but key_file is that of node 1";
    for arguments in ["watermarks export", "backup copy", "accept-checkpoint genesis"] {
        assert_command(&network, 1, &format!("{arguments} --data-dir data-0"), 1, message);
    }
    network.start_in_shell(1, "export SLOTFIN_DATA_DIR=data-0").assert_exit(1, message);
}

#[test]
fn a_backup_names_the_blocks_that_its_node_lacks() {
    let network = TestNetwork::create_files(1);
    let node = network.start_ready_nodes(1).remove(0);
    let get_height = || get_status(&node)["finalized"]["height"].as_u64().unwrap();
    wait_until(|| get_height() >= 2);
    fs::remove_file(network.get_path("data-0/blocks/00000000/000000000001.block")).unwrap();
    drop(node);
    // The start finds the loss, and the next finalization records it.
    let spec = slotfin_types::ChainSpec::new(network.genesis.clone()).unwrap();
    let disk = std::sync::Arc::new(RealDisk::new(network.get_path("data-0")));
    let directory = DataDirectory::open(disk, &spec).unwrap();
    let (mut store, stored) = ChainStore::open(&directory).unwrap();
    store.finalize(&stored.finality.unwrap(), &[]).unwrap();
    let cause = "lacks block 1 and has no snapshot";
    assert_command(&network, 0, "backup copy", 1, cause);
    assert_command(&network, 0, "restore data-0 --data-dir restored", 0, cause);
    assert_command(&network, 0, "verify-data --data-dir restored", 0, cause);
    let snapshots = slotfin_storage::SnapshotStore::open(&directory).unwrap();
    snapshots.create_snapshot(stored.finalized_header.height).unwrap().commit(&[]).unwrap();
    assert_command(&network, 0, "backup copy", 0, "the copy lacks blocks 1 to 1");
}

#[test]
fn a_node_on_a_damaged_copy_holds_its_history_once_it_shows_no_sync() {
    let network = TestNetwork::create_files(4);
    let config = fs::read_to_string(network.get_path("0.toml")).unwrap();
    network.write_file("0.toml", format!("{config}\n[chain]\nsnapshot_interval_blocks = 2\n"));
    let mut nodes = network.start_ready_nodes(4);
    // A start reads no block body below its snapshot.
    wait_until(|| {
        let mut entries = fs::read_dir(network.get_path("data-0/snapshots")).unwrap();
        entries.any(|entry| {
            let name = entry.unwrap().file_name().into_string().unwrap();
            name.strip_suffix(".snapshot").is_some_and(|height| height.parse::<u64>().unwrap() > 2)
        })
    });
    drop(nodes.remove(0));
    assert_command(&network, 0, "backup backup", 0, "wrote and verified");
    run_shell(
        &network,
        "rm -r data-0; mv backup data-0; truncate -s 170 data-0/blocks/*/000000000001.block",
    );
    let node = network.start_node(0);
    node.wait_until_ready();
    wait_until(|| get_status(&node)["sync_progress"].is_null());
    let block_path = network.get_path("data-0/blocks/00000000/000000000001.block");
    assert!(fs::metadata(block_path).unwrap().len() > 170, "the block is still truncated");
}

#[test]
fn a_second_backup_adds_to_the_first_and_restores_the_later_payment() {
    let network = TestNetwork::create_files(1);
    let node = network.start_ready_nodes(1).remove(0);
    let finalize_payment = |amount| {
        let payment_id = node.submit_payment(amount);
        node.wait_until_finalized(&payment_id);
    };
    finalize_payment(7);
    wait_until(|| get_status(&node)["finalized"]["height"].as_u64() > Some(3));
    assert_command(&network, 0, "backup backup", 0, "with 1 payments");
    finalize_payment(8);
    assert_command(&network, 0, "backup backup", 0, "blocks of the earlier backup");
    drop(node);
    run_shell(&network, "test ! -e backup/backup-update; mv data-0 used");
    assert_command(&network, 0, "restore backup", 0, "with 2 payments");
    assert_command(&network, 0, "backup used", 1, "a node has run on it");
}

/// The original was killed before it could learn of its replacement, so it has no marker.
#[test]
#[should_panic(expected = "the directory of a replaced process is not flagged")]
fn known_issue_a_directory_that_returns_after_its_replacement_is_flagged() {
    let mut network = TestNetwork::create_files(2);
    crate::history::write_history(&mut network, 1, |_, _| Vec::new());
    let mut nodes = network.start_ready_nodes(2);
    nodes.truncate(1);
    run_shell(&network, "mv data-1 original");
    network.start_node(1).wait_until_ready();
    run_shell(&network, "rm -r data-1; mv original data-1");
    let node = network.start_node(1);
    let has_flag = || get_status(&node)["data_loss"] == "replaced";
    wait_until(|| has_flag() || get_status(&node)["sync_state"] == "ready");
    assert!(has_flag(), "the directory of a replaced process is not flagged");
}
