//! Starts that must fail, with a message that names the cause.

use std::{fs, process::Command};

use slotfin_crypto::NodeSecrets;

use crate::{
    harness::TestNetwork,
    support::{assert_output, copy_fixture, run_command, wait_until},
};

#[test]
fn a_data_directory_that_is_in_use_or_of_another_chain_is_refused() {
    let mut network = TestNetwork::create_files(1);
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started"));
    network.start_node(0).assert_exit(1, "in use");
    drop(node);
    network.genesis.validators[0].stake += 1;
    network.write_genesis();
    network.start_node(0).assert_exit(1, "cannot open data_dir");
}

#[test]
fn a_peer_with_an_altered_genesis_is_refused() {
    let mut network = TestNetwork::create_files(2);
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started"));
    network.genesis.max_block_payments -= 1;
    network.write_genesis();
    for process in [&network.start_node(1), &node] {
        wait_until(|| process.read_log().contains("the genesis files differ"));
        assert!(!process.read_log().contains("peer connected"));
    }
}

#[test]
fn files_that_do_not_match_genesis_are_refused() {
    let network = TestNetwork::create_files(1);
    NodeSecrets::generate(1).write_file(&network.get_path("other.key")).unwrap();
    network.start_in_shell(0, "export SLOTFIN_KEY_FILE=other.key").assert_exit(1, "not in genesis");
    network.write_file("accounts.bin", [1; 40]);
    network.start_node(0).assert_exit(1, "accounts_hash");
}

#[test]
fn a_node_of_a_real_network_refuses_a_fault_file() {
    let network = TestNetwork::from_secrets(&[1, 0].map(NodeSecrets::generate));
    network.start_node(0).assert_exit(1, "is not a devnet key");
}

#[test]
fn a_low_descriptor_limit_and_a_port_in_use_are_refused() {
    let network = TestNetwork::create_files(1);
    network.start_in_shell(0, "ulimit -n 64").assert_exit(1, "the open-file limit is 64");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let setup = format!("export SLOTFIN_NETWORK_LISTEN={}", listener.local_addr().unwrap());
    network.start_in_shell(0, &setup).assert_exit(1, "cannot bind network.listen");
}

/// A link to itself stands for a file that cannot be read.
#[test]
fn an_unreadable_file_is_not_taken_for_an_absent_one() {
    let network = TestNetwork::create_files(1);
    fs::create_dir_all(network.get_path("data-0")).unwrap();
    for name in ["data-0/addresses.0", "audit.log.1"] {
        let path = network.get_path(name);
        std::os::unix::fs::symlink(&path, &path).unwrap();
        network.start_in_shell(0, "export SLOTFIN_AUDIT_LOG=audit.log").assert_exit(1, name);
        fs::remove_file(path).unwrap();
    }
}

/// The release that wrote the directory can then still open it.
#[test]
fn a_refused_start_leaves_a_directory_of_an_earlier_format_unchanged() {
    let fixture = copy_fixture();
    let directory = fixture.path();
    let list_checksums = || {
        let script = "find data genesis.json north.key.json -type f | sort | xargs cksum";
        run_command(Command::new("sh").args(["-c", script]).current_dir(directory))
    };
    let config = fs::read_to_string(directory.join("north.toml")).unwrap();
    fs::write(directory.join("faults.toml"), format!("fault_file = 'faults'\n{config}")).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (used, free) = (listener.local_addr().unwrap(), "127.0.0.1:0".parse().unwrap());
    let expected_checksums = list_checksums();
    for (flags, [peer_address, api_address], expected_text) in [
        ("north.toml --accounts-file absent.bin", [free, free], "cannot load accounts_file"),
        ("north.toml --accounts-file genesis.json", [free, free], "accounts_hash"),
        ("north.toml --audit-log north.key.json", [free, free], "cannot open audit_log"),
        ("north.toml --audit-log genesis.json", [free, free], "cannot open audit_log"),
        ("north.toml", [used, free], "cannot bind network.listen"),
        ("north.toml", [free, used], "cannot bind api.listen"),
        ("faults.toml", [free, free], "is not a devnet key"),
    ] {
        let addresses = format!("--network-listen {peer_address} --api-listen {api_address}");
        assert_output(directory, &format!("node --config {flags} {addresses}"), 1, expected_text);
        assert_eq!(list_checksums(), expected_checksums, "{flags}");
    }
}

/// Gives the fixture the marker of `format_version`, and fails its start at the last file that it loads.
fn check_format_after_failed_load(format_version: u32) {
    let fixture = copy_fixture();
    let data_directory = fixture.path().join("data/north");
    let find_marker = || {
        let names = fs::read_dir(&data_directory).unwrap().map(|entry| entry.unwrap().file_name());
        names
            .map(|name| name.into_string().unwrap())
            .find(|name| name.starts_with("format-"))
            .unwrap()
    };
    let expected = find_marker().replace("format-1", &format!("format-{format_version}"));
    fs::rename(data_directory.join(find_marker()), data_directory.join(&expected)).unwrap();
    fs::create_dir_all(data_directory.join("intake/000000000099.commits")).unwrap();
    let arguments =
        "node --config north.toml --network-listen 127.0.0.1:0 --api-listen 127.0.0.1:0";
    assert_output(fixture.path(), arguments, 1, "cannot open the intake log");
    assert_eq!(find_marker(), expected, "the failed start raised the format");
}

#[test]
fn a_failure_while_the_chain_loads_leaves_data_format_3() {
    check_format_after_failed_load(3);
}

#[test]
#[should_panic(expected = "the failed start raised the format")]
fn known_issue_a_failure_while_the_chain_loads_leaves_data_format_2() {
    check_format_after_failed_load(2);
}

/// `/dev/shm` is a mount of its own.
#[cfg(target_os = "linux")]
#[test]
fn a_layout_of_data_dir_works_or_is_refused_before_the_node_starts() {
    let network = TestNetwork::create_files(1);
    drop(network.start_ready_nodes(1));
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let run_shell = |script: &str| {
        let script =
            format!("relocate() {{ mv $1 $VOLUME; ln -s $VOLUME/${{1##*/}} $1; }}; {script}");
        let mut command = Command::new("sh");
        command.args(["-ec", &script]).env("VOLUME", volume.path());
        assert!(
            command.current_dir(network.get_path("data-0")).status().unwrap().success(),
            "{script}"
        );
    };
    for (edit, undo) in [
        ("relocate blocks", "rm blocks; mv $VOLUME/blocks ."),
        ("relocate staged", "rm staged; mv $VOLUME/staged ."),
        ("relocate blocks/00000000", "rm blocks/00000000; mv $VOLUME/00000000 blocks"),
        ("ln -s $VOLUME/unmounted epochs", "rm epochs"),
        ("touch epochs", "rm epochs"),
    ] {
        run_shell(edit);
        let node = network.start_node(0);
        wait_until(|| node.read_log().contains("started") || node.read_log().contains("error:"));
        assert!(!node.read_log().contains("started"), "{edit}");
        node.assert_exit(1, "data-0/");
        run_shell(undo);
    }

    run_shell("for name in blocks staged snapshots intake headers; do relocate $name; done");
    let node = network.start_ready_nodes(1).remove(0);
    node.wait_until_finalized(&node.submit_payment(1));
}
