//! Starts and restores with a directory or an accounts file that is not the node's.

use std::{fs, process::Command};

use slotfin_crypto::NodeSecrets;
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_types::{ChainSpec, DataLoss, NodeIndex, ValidatorIndex};

use crate::{
    harness::TestNetwork,
    support::{assert_output, run_command, wait_until},
};

fn start_and_kill(network: &TestNetwork, index: usize, shell_setup: &str) {
    let node = network.start_in_shell(index, shell_setup);
    wait_until(|| node.read_log().contains("started"));
}

#[test]
fn a_refused_start_or_command_leaves_the_backup_of_another_node_unchanged() {
    let network = TestNetwork::create_files(2);
    let directory = network.get_path("");
    start_and_kill(&network, 0, "true");
    start_and_kill(&network, 1, "true");
    assert_output(&directory, "backup copy --config 0.toml", 0, "wrote and verified");
    assert_output(&directory, "watermarks export marks.json --config 1.toml", 0, "");
    let list_checksums = || {
        let script = "find copy -type f | sort | xargs cksum";
        run_command(Command::new("sh").args(["-c", script]).current_dir(&directory))
    };
    let (expected, message) = (list_checksums(), "it belongs to node 0");
    network.start_in_shell(1, "export SLOTFIN_DATA_DIR=copy").assert_exit(1, message);
    assert_eq!(list_checksums(), expected);
    for command in ["accept-checkpoint genesis", "watermarks import marks.json"] {
        assert_output(
            &directory,
            &format!("{command} --config 1.toml --data-dir copy"),
            1,
            message,
        );
        assert_eq!(list_checksums(), expected, "{command}");
    }
}

#[test]
fn other_keys_on_the_directory_of_an_observer_set_the_flag() {
    let network = TestNetwork::create_files(1);
    let spec = ChainSpec::new(network.genesis.clone()).unwrap();
    let open_directory = || {
        DataDirectory::open(std::sync::Arc::new(RealDisk::new(network.get_path("data-1"))), &spec)
            .unwrap()
    };
    start_and_kill(&network, 1, "true");
    open_directory().set_data_loss(None).unwrap();
    start_and_kill(&network, 1, "true");
    assert_eq!(open_directory().get_data_loss(), None);
    let joiner = NodeSecrets::derive_devnet(NodeIndex(7), &[ValidatorIndex(7)]);
    joiner.write_file(&network.get_path("joiner.key")).unwrap();
    start_and_kill(&network, 1, "export SLOTFIN_KEY_FILE=joiner.key");
    assert_eq!(open_directory().get_data_loss(), Some(DataLoss::Replaced));
}

/// Before the change that introduces them, a joiner's keys look like the rotated keys of node 0.
#[test]
fn a_backup_that_is_restored_with_unknown_keys_serves_whichever_node_they_belong_to() {
    let network = TestNetwork::create_files(2);
    let directory = network.get_path("");
    start_and_kill(&network, 0, "true");
    assert_output(&directory, "backup copy --config 0.toml", 0, "wrote and verified");
    NodeSecrets::generate(1).write_file(&network.get_path("new.key")).unwrap();
    assert_output(&directory, "restore copy --config 1.toml --key-file new.key", 0, "verified");
    network.new_nodes.lock().unwrap().clear();
    let node = network.start_node(1);
    wait_until(|| {
        assert!(!node.read_log().contains("it belongs to"));
        node.send_request("/v1/status", None)["data_loss"] == "restored"
    });
}

#[test]
fn a_wrong_accounts_file_is_refused_beside_a_snapshot() {
    let network = TestNetwork::create_files(1);
    let config = fs::read_to_string(network.get_path("0.toml")).unwrap();
    network.write_file("0.toml", config + "[chain]\nsnapshot_interval_blocks = 1\n");
    let node = network.start_node(0);
    wait_until(|| {
        let mut entries =
            fs::read_dir(network.get_path("data-0/snapshots")).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().ends_with(".snapshot"))
    });
    drop(node);
    network.write_file("accounts.bin", [1; 40]);
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started") || node.read_log().contains("accounts_file"));
    assert!(!node.read_log().contains("started"));
    node.assert_exit(1, "accounts_hash");
}
