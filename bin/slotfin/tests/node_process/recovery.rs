//! The guards of a disaster recovery, and directories and keys across changes of the validator set.

use std::{fs, net::TcpListener, process::Command};

use serde_json::{Value, json};

use crate::{
    harness::{NodeProcess, TestNetwork, allocate_address},
    support::{assert_output, run_json_command, wait_for_value, wait_until},
};

/// Node 0 is a quorum by itself.
fn create_network(node_count: u32) -> TestNetwork {
    let mut network = TestNetwork::create_files(node_count);
    network.genesis.slot_duration_ms = 2_000;
    network.genesis.validators[0].stake = 100;
    network.write_genesis();
    for index in std::mem::take(&mut *network.new_nodes.lock().unwrap()) {
        expect_success(&network, &format!("accept-checkpoint genesis --config {index}.toml"));
    }
    network
}

#[track_caller]
fn expect_success(network: &TestNetwork, arguments: &str) {
    assert_output(&network.get_path(""), arguments, 0, "");
}

#[track_caller]
fn expect_failure(network: &TestNetwork, arguments: &str, expected_text: &str) {
    assert_output(&network.get_path(""), arguments, 1, expected_text);
}

pub fn read_config(network: &TestNetwork, index: usize) -> Value {
    let text = fs::read_to_string(network.get_path(&format!("{index}.toml"))).unwrap();
    toml::from_str(&text).unwrap()
}

pub fn edit_config(network: &TestNetwork, index: usize, edit: impl FnOnce(&mut Value)) {
    let mut config = read_config(network, index);
    edit(&mut config);
    config.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    network.write_file(&format!("{index}.toml"), toml::to_string(&config).unwrap());
}

/// Waits until the `data_dir` of node `index` holds `address`.
pub fn wait_for_saved_address(network: &TestNetwork, index: usize, address: &str) {
    let mut config =
        slotfin_node::NodeConfig::read_file(&network.get_path(&format!("{index}.toml"))).unwrap();
    config.network.peers.clear();
    wait_until(|| {
        config.list_probe_targets().unwrap().iter().any(|target| target.address == address)
    });
}

/// Makes node `index` listen at a new address, which it advertises, and returns that address.
pub fn move_node(network: &TestNetwork, index: usize) -> String {
    let address = allocate_address();
    edit_config(network, index, |config| {
        config["network"]["listen"] = json!(address);
        config["network"]["advertise"] = json!([address]);
        config["network"]["private_networks"] = json!(["127.0.0.1"]);
    });
    address
}

fn get_status(node: &NodeProcess) -> Value {
    node.send_request("/v1/status", None)
}

fn wait_for_blocks(node: &NodeProcess, block_count: u64) {
    let get_height = || get_status(node)["finalized"]["height"].as_u64();
    let height = wait_for_value(get_height);
    wait_until(|| get_height() >= Some(height + block_count));
}

/// The command that accepts the finalized block of the stopped node `index`.
fn format_acceptance(network: &TestNetwork, index: usize) -> String {
    let report =
        run_json_command(&network.get_path(""), &format!("verify-data --config {index}.toml"));
    let root = report["finalized_root"].as_str().unwrap();
    format!("accept-checkpoint {root} --config {index}.toml")
}

/// Node 0, which is `node`, approves the change that `flags` describe and makes it pending.
fn submit_change(network: &TestNetwork, node: &NodeProcess, flags: &str) {
    let _ = fs::remove_file(network.get_path("change.json"));
    for command in [
        &format!("propose --genesis genesis.json {flags}"),
        "approve change.json --genesis genesis.json --key 0.key",
        "submit change.json",
    ] {
        expect_success(network, &format!("change {command} --node {}", node.api_address));
    }
}

/// Also writes all handovers to `checkpoint.json`.
fn finalize_change(network: &TestNetwork, node: &NodeProcess, flags: &str) {
    submit_change(network, node, flags);
    for command in
        ["accept change.json --genesis genesis.json --key 0.key", "submit change.json --wait"]
    {
        expect_success(network, &format!("change {command} --node {}", node.api_address));
    }
    network.write_file("checkpoint.json", node.send_request("/v1/handovers", None).to_string());
}

#[test]
fn genesis_is_refused_beside_a_peer_that_accepts_the_connection_and_does_not_answer() {
    let network = create_network(2);
    let address = read_config(&network, 0)["network"]["listen"].take();
    let listener = TcpListener::bind(address.as_str().unwrap()).unwrap();
    std::thread::spawn(move || drop(listener.accept()));
    expect_failure(&network, "accept-checkpoint genesis --config 1.toml", "gave no answer");
}

#[test]
fn an_outdated_checkpoint_is_refused_beside_a_running_peer() {
    let network = create_network(2);
    let mut nodes = network.start_ready_nodes(2);
    nodes.truncate(1);
    wait_for_blocks(&nodes[0], 3);
    expect_failure(&network, &format_acceptance(&network, 1), "is outdated");
}

#[test]
fn an_outdated_checkpoint_is_refused_beside_an_archive() {
    let network = create_network(1);
    let set_archives =
        |urls| edit_config(&network, 0, |config| config["chain"] = json!({ "archive_urls": urls }));
    let node = network.start_ready_nodes(1).remove(0);
    expect_success(&network, "backup backup --config 0.toml");
    wait_for_blocks(&node, 2);
    drop(node);
    expect_success(&network, "archive export archive --config 0.toml");
    set_archives(json!(["absent", "archive"]));
    expect_success(&network, &format_acceptance(&network, 0));

    fs::remove_dir_all(network.get_path("data-0")).unwrap();
    expect_failure(&network, "accept-checkpoint genesis --config 0.toml", "archive_urls[1] has");
    expect_success(&network, "restore backup --config 0.toml");
    let acceptance = format_acceptance(&network, 0);
    expect_failure(&network, &acceptance, "archive_urls[1] has");
    set_archives(json!(["absent"]));
    expect_success(&network, &acceptance);
}

#[test]
fn an_outdated_checkpoint_is_refused_beside_a_peer_that_only_data_dir_names() {
    let network = create_network(2);
    let address = read_config(&network, 0)["network"]["listen"].take();
    // Only node 1 dials.
    edit_config(&network, 0, |config| config["network"]["peers"] = json!([]));
    let mut nodes = network.start_ready_nodes(2);
    wait_for_saved_address(&network, 1, address.as_str().unwrap());
    nodes.truncate(1);
    edit_config(&network, 1, |config| config["network"]["peers"] = json!([]));
    wait_for_blocks(&nodes[0], 3);
    expect_failure(&network, &format_acceptance(&network, 1), "is outdated");
}

#[test]
fn a_recovery_from_before_a_known_handover_needs_its_rejection() {
    let network = create_network(1);
    let node = network.start_ready_nodes(1).remove(0);
    expect_success(&network, "backup backup --config 0.toml");
    finalize_change(&network, &node, "--stake 0=200");
    let height = node.send_request("/v1/handovers", None)[0]["header"]["height"].take();
    let terminal_root = node.send_request(&format!("/v1/blocks/{height}"), None)["root"].take();
    let rejection = format!("reject-handover {}", terminal_root.as_str().unwrap());
    drop(node);
    expect_failure(&network, &format!("{rejection} --config 0.toml"), "it has finalized");

    fs::remove_dir_all(network.get_path("data-0")).unwrap();
    expect_success(&network, "restore backup --config 0.toml");
    let acceptance = format_acceptance(&network, 0);
    edit_config(&network, 0, |config| config["checkpoint_file"] = json!("checkpoint.json"));
    expect_failure(&network, &acceptance, &rejection);
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started"));
    drop(node);
    edit_config(&network, 0, |config| config["checkpoint_file"] = Value::Null);
    expect_failure(&network, &acceptance, &rejection);

    expect_success(&network, &format!("{rejection} --config 0.toml"));
    expect_success(&network, &acceptance);
    assert_eq!(get_status(&network.start_ready_nodes(1)[0])["epoch"], 0);
    edit_config(&network, 0, |config| config["checkpoint_file"] = json!("checkpoint.json"));
    network.start_node(0).assert_exit(1, "contradicts the trusted checkpoint");
}

#[test]
fn a_terminal_block_that_a_running_peer_has_is_not_named_for_rejection() {
    let network = create_network(2);
    let node = network.start_ready_nodes(1).remove(0);
    finalize_change(&network, &node, "--stake 0=200");
    wait_for_blocks(&node, 1);
    expect_success(&network, "backup backup --config 0.toml");
    finalize_change(&network, &node, "--stake 0=300");
    wait_for_blocks(&node, 1);
    let height = node.send_request("/v1/handovers", None)[1]["header"]["height"].take();
    let lost_root = node.send_request(&format!("/v1/blocks/{height}"), None)["root"].take();
    drop(node);

    fs::remove_dir_all(network.get_path("data-0")).unwrap();
    expect_success(&network, "restore backup --config 0.toml");
    let acceptance = format_acceptance(&network, 0).replace("0.toml", "1.toml");
    for index in 0..2 {
        edit_config(&network, index, |config| config["checkpoint_file"] = json!("checkpoint.json"));
    }
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started"));
    expect_failure(
        &network,
        &acceptance,
        &format!("reject-handover {}", lost_root.as_str().unwrap()),
    );
}

#[test]
fn status_fails_for_a_ready_node_that_lacks_a_block() {
    let network = create_network(1);
    edit_config(&network, 0, |config| config["chain"] = json!({ "snapshot_interval_blocks": 1 }));
    wait_for_blocks(&network.start_ready_nodes(1)[0], 3);
    let node = network.start_ready_nodes(1).remove(0);
    fs::remove_file(network.get_path("data-0/blocks/00000000/000000000001.block")).unwrap();
    assert_eq!(node.send_request("/v1/blocks/1", None)["error"]["code"], "syncing");
    expect_failure(&network, &format!("status --node {}", node.api_address), "backfill");
    assert_eq!(node.send_request("/health", None)["error"]["code"], "syncing");
    for route in ["/health/serving", "/health?max_missing_blocks=1"] {
        wait_until(|| node.send_request(route, None)["status"] == "ready");
    }
    expect_success(&network, &format!("status --max-missing-blocks 1 --node {}", node.api_address));
    let progress = node.send_request("/v1/status", None)["sync_progress"].take();
    assert_eq!(progress["missing_heights"], json!([{ "first": 1, "last": 1 }]));
}

#[test]
fn an_observer_takes_the_index_of_a_rotation_only_at_the_handover() {
    let network = create_network(2);
    let address = read_config(&network, 2)["network"]["listen"].take();
    let address = address.as_str().unwrap();
    expect_success(&network, &format!("keygen node next --address {address} --validators 1"));
    let identity =
        crate::support::read_json(network.get_path("next.public.json"))["identity"].take();
    edit_config(&network, 0, |config| config["network"]["observers"] = json!([identity]));
    edit_config(&network, 2, |config| {
        (config["key_file"], config["fault_file"]) = (json!("next.key.json"), Value::Null);
    });
    let (member, observer) = (network.start_ready_nodes(1).remove(0), network.start_node(2));
    observer.wait_until_ready();
    let address = allocate_address();
    expect_success(&network, &format!("keygen node joiner --address {address} --validators 1"));
    submit_change(&network, &member, "--rotate 1=next.public.json --add joiner.public.json=1");
    wait_until(|| observer.send_request("/v1/validators", None)["pending_change"].is_object());
    wait_for_blocks(&member, 2);
    assert_eq!(get_status(&observer).get("node_index"), Some(&Value::Null));

    finalize_change(&network, &member, "--rotate 1=next.public.json");
    wait_until(|| get_status(&observer)["node_index"] == 1);
    observer.wait_until_ready();
}

fn wait_for_statement(node: &NodeProcess) {
    let account = slotfin_crypto::WalletKey::derive_devnet(0).get_account();
    wait_until(|| {
        let statement = node.send_request(&format!("/v1/accounts/{account}/payments"), None);
        assert_ne!(statement["error"]["code"], "not_indexed");
        statement["payments"].is_array()
    });
}

#[test]
fn an_observer_that_a_pending_change_names_answers_statements() {
    let network = create_network(1);
    let member = network.start_ready_nodes(1).remove(0);
    let address = read_config(&network, 1)["network"]["listen"].take();
    let address = address.as_str().unwrap();
    expect_success(&network, &format!("keygen node joiner --address {address} --validators 1"));
    edit_config(&network, 1, |config| {
        (config["key_file"], config["fault_file"]) = (json!("joiner.key.json"), Value::Null);
    });
    submit_change(&network, &member, "--add joiner.public.json=1");
    let joiner = network.start_node(1);
    wait_until(|| {
        joiner.send_request("/v1/validators", None)["pending_change"]["next_node_index"] == 1
    });
    wait_for_statement(&joiner);
}

#[test]
#[should_panic(expected = "the admission has run key_command again")]
fn known_issue_a_joining_node_runs_its_key_command_once() {
    let network = create_network(1);
    let member = network.start_ready_nodes(1).remove(0);
    let address = read_config(&network, 1)["network"]["listen"].take();
    let address = address.as_str().unwrap();
    expect_success(&network, &format!("keygen node joiner --address {address} --validators 1"));
    edit_config(&network, 1, |config| {
        let config = config.as_object_mut().unwrap();
        config.retain(|key, _| key != "key_file" && key != "fault_file");
        let command = json!(["sh", "-c", "echo >> calls; cat joiner.key.json"]);
        config.insert("key_command".into(), command);
    });
    submit_change(&network, &member, "--add joiner.public.json=1");
    let joiner = network.start_node(1);
    wait_until(|| {
        joiner.send_request("/v1/validators", None)["pending_change"]["next_node_index"] == 1
    });
    let call_count = fs::read(network.get_path("calls")).unwrap().len();
    assert_eq!(call_count, 1, "the admission has run key_command again");
}

/// Adds the joiner `peer` to the configuration of node `index`.
fn add_peer(network: &TestNetwork, index: usize, peer: usize) {
    let public = crate::support::read_json(network.get_path(&format!("{peer}.public.json")));
    edit_config(network, index, |config| {
        let entry = json!({ "identity": public["identity"], "address": public["address"] });
        config["network"]["peers"].as_array_mut().unwrap().push(entry);
    });
}

/// Node 0, and a joiner for each of `stakes`. Only the pairs of joiners in `sessions` connect.
fn start_joiners(stakes: &[u64], sessions: &[[usize; 2]]) -> (Vec<NodeProcess>, TestNetwork) {
    let network = create_network(1);
    let mut nodes = network.start_ready_nodes(1);
    let (mut config, mut flags) = (read_config(&network, 1), String::new());
    config.as_object_mut().unwrap().remove("fault_file");
    for (index, stake) in (1..).zip(stakes) {
        let address = allocate_address();
        expect_success(&network, &format!("keygen node {index} --address {address}"));
        config["key_file"] = json!(format!("{index}.key.json"));
        config["data_dir"] = json!(format!("data-{index}"));
        config["network"]["listen"] = json!(address);
        network.write_file(&format!("{index}.toml"), toml::to_string(&config).unwrap());
        flags += &format!(" --add {index}.public.json={stake}");
    }
    sessions.iter().for_each(|[index, peer]| add_peer(&network, *index, *peer));
    submit_change(&network, &nodes[0], &flags);
    nodes.extend((1..=stakes.len()).map(|index| network.start_node(index)));
    for (index, node) in nodes.iter().enumerate() {
        wait_until(|| {
            node.send_request("/v1/validators", None)["pending_change"]["next_node_index"] == index
        });
        node.wait_until_ready();
    }
    (nodes, network)
}

fn format_change_acceptance(file: &str, nodes: &[NodeProcess], index: usize) -> String {
    let key = if index == 0 { "0.key".into() } else { format!("{index}.key.json") };
    let address = &nodes[index].api_address;
    format!("change accept {file} --genesis genesis.json --key {key} --node {address}")
}

#[test]
fn joiners_without_a_session_with_each_other_cannot_accept() {
    let (nodes, network) = start_joiners(&[150, 150], &[]);
    let acceptance = format_change_acceptance("change.json", &nodes, 1);
    expect_failure(&network, &acceptance, "no session with nodes 2 ");
    add_peer(&network, 1, 2);
    nodes[1].send_signal(rustix::process::Signal::HUP);
    expect_success(&network, &acceptance);
}

#[test]
fn the_documented_steps_replace_a_deferred_change() {
    let network = create_network(2);
    let mut nodes = network.start_ready_nodes(2);
    submit_change(&network, &nodes[0], "--stake 1=1000 --expires-in-hours 696");
    for (index, node) in nodes.iter().enumerate() {
        let address = &node.api_address;
        let command = format!("accept change.json --genesis genesis.json --key {index}.key");
        expect_success(&network, &format!("change {command} --node {address}"));
    }
    nodes.truncate(1);
    let get_pending_change =
        || nodes[0].send_request("/v1/validators", None)["pending_change"].take();
    wait_for_blocks(&nodes[0], 2);
    expect_success(&network, &format!("change submit change.json --node {}", nodes[0].api_address));
    wait_for_blocks(&nodes[0], 3);
    assert_eq!(get_pending_change()["is_accepted"], true);

    finalize_change(&network, &nodes[0], "--remove 1");
    assert_eq!(nodes[0].send_request("/v1/validators", None)["current_set"]["total_stake"], "100");
}

#[test]
fn a_node_that_loses_its_data_dir_still_knows_that_the_first_keys_are_retired() {
    let network = create_network(2);
    edit_config(&network, 1, |config| config["audit_log"] = json!("audit.jsonl"));
    let nodes = network.start_ready_nodes(2);
    finalize_change(&network, &nodes[0], "--stake 1=2");
    wait_until(|| network.get_path("audit.checkpoint.json").exists());
    drop(nodes);
    edit_config(&network, 1, |config| config["data_dir"] = json!("new-data"));
    expect_failure(&network, "accept-checkpoint genesis --config 1.toml", "proves epoch 1");
    let node = network.start_node(1);
    assert_eq!(wait_for_value(|| get_status(&node)["epoch"].as_u64()), 1);
}

/// No list names a joiner, or the new address of the one that replaces its keys.
#[test]
fn joining_and_rotated_nodes_connect_by_their_records() {
    let (mut nodes, network) = start_joiners(&[150, 150], &[]);
    let address = read_config(&network, 2)["network"]["listen"].take();
    edit_config(&network, 1, |config| config["network"]["private_networks"] = json!(["127.0.0.1"]));
    edit_config(&network, 2, |config| config["network"]["advertise"] = json!([address]));
    nodes[1..].iter().for_each(|node| node.send_signal(rustix::process::Signal::HUP));
    let get_pending_change =
        || nodes[1].send_request("/v1/validators", None)["pending_change"].take();
    wait_until(|| get_pending_change()["unconnected_nodes"] == json!([]));

    expect_success(&network, "keygen node next --address 127.0.0.1:1 --validators 1");
    finalize_change(&network, &nodes[0], "--add 1.public.json=1 --add 2.public.json=1");
    wait_until(|| nodes.iter().all(|node| get_status(node)["epoch"] == 1));
    nodes.truncate(2);
    finalize_change(&network, &nodes[0], "--rotate 2=next.public.json");
    move_node(&network, 2);
    edit_config(&network, 2, |config| {
        (config["key_file"], config["data_dir"]) = (json!("next.key.json"), json!("data-next"));
        config["network"]["private_networks"] = json!([]);
    });
    let rotated = network.start_node(2);
    wait_until(|| {
        rotated
            .send_request("/v1/peers", None)
            .to_string()
            .matches(r#""is_reachable":true"#)
            .count()
            == 2
    });
}

/// Nodes 1 and 2 each reach a quorum only with node 3, which does not accept.
#[test]
fn a_joiner_cannot_accept_without_a_session_with_a_node_that_has_accepted() {
    let (nodes, network) = start_joiners(&[100; 3], &[[1, 3], [2, 3]]);
    expect_success(&network, &format_change_acceptance("change.json", &nodes, 1));
    let acceptance = format_change_acceptance("change.json", &nodes, 2);
    expect_failure(&network, &acceptance, "no session with node 1, which has accepted");
}

#[test]
fn acceptances_on_separate_copies_are_submitted_only_by_a_connected_quorum() {
    let (nodes, network) = start_joiners(&[100; 3], &[[1, 3], [2, 3]]);
    for index in 0..3 {
        let file = format!("{index}.change");
        fs::copy(network.get_path("change.json"), network.get_path(&file)).unwrap();
        expect_success(&network, &format_change_acceptance(&file, &nodes, index));
    }
    let arguments =
        format!("change submit 0.change 1.change 2.change --node {}", nodes[0].api_address);
    expect_failure(&network, &arguments, "had no session when they accepted: 1 and 2.");
    let get_pending_change =
        || nodes[1].send_request("/v1/validators", None)["pending_change"].take();
    assert_eq!(get_pending_change()["is_accepted"], false);

    add_peer(&network, 1, 2);
    nodes[1].send_signal(rustix::process::Signal::HUP);
    wait_until(|| get_pending_change()["unconnected_nodes"] == json!([]));
    expect_success(&network, &format_change_acceptance("1.change", &nodes, 1));
    expect_success(&network, &format!("{arguments} --wait"));
}

#[test]
fn a_removed_founder_continues_as_an_observer_and_the_members_restart() {
    let network = create_network(2);
    let mut nodes = network.start_ready_nodes(2);
    finalize_change(&network, &nodes[0], "--remove 1");
    wait_until(|| get_status(&nodes[1])["epoch"] == 1);
    wait_for_statement(&nodes[1]);

    nodes.clear();
    for index in 0..2 {
        let observers = json!([network.genesis.nodes[1].identity]);
        edit_config(&network, index, |config| config["network"]["observers"] = observers);
        let node = network.start_node(index);
        wait_until(|| {
            assert!(!node.read_log().contains("error:"));
            node.read_log().contains("started")
        });
        nodes.push(node);
    }
    nodes[0].wait_until_ready();
    nodes[1].wait_until_finalized(&nodes[0].submit_payment(1));
    wait_for_statement(&nodes[1]);
}

#[test]
fn a_node_that_has_joined_again_restores_a_backup_of_its_earlier_index() {
    let network = create_network(2);
    let mut nodes = network.start_ready_nodes(2);
    nodes.truncate(1);
    expect_success(&network, "backup backup --config 1.toml");
    let validator = &network.genesis.validators[1];
    let public_file = json!({
        "format_version": 1, "name": "again", "identity": network.genesis.nodes[1].identity,
        "address": read_config(&network, 1)["network"]["listen"],
        "validators": [{
            "public_key": validator.public_key,
            "proof_of_possession": validator.proof_of_possession,
        }],
    });
    network.write_file("1.public.json", public_file.to_string());
    finalize_change(&network, &nodes[0], "--remove 1");
    finalize_change(&network, &nodes[0], "--add 1.public.json=1");

    fs::remove_dir_all(network.get_path("data-1")).unwrap();
    edit_config(&network, 1, |config| config["checkpoint_file"] = json!("checkpoint.json"));
    expect_success(&network, "restore backup --config 1.toml");
    expect_success(&network, "mark-restored --config 1.toml");
    let node = network.start_node(1);
    node.wait_until_ready();
    assert_eq!(get_status(&node)["node_index"], 2);
}

#[test]
fn genesis_is_refused_a_day_after_its_time_unless_the_start_is_late() {
    let mut network = TestNetwork::create_files(1);
    network.genesis.genesis_time_ms -= 25 * 3_600_000;
    network.write_genesis();
    expect_failure(&network, "accept-checkpoint genesis --config 0.toml", "--late-start");
    expect_success(&network, "accept-checkpoint genesis --late-start --config 0.toml");
}

/// Returns the `paths` of node 0 to an earlier state in place, as a volume snapshot does.
fn roll_back_paths(network: &TestNetwork, paths: &str) {
    let run_shell = |script: &str| {
        let status =
            Command::new("sh").args(["-ec", script]).current_dir(network.get_path("")).status();
        assert!(status.unwrap().success(), "{script}");
    };
    edit_config(network, 0, |config| config["audit_log"] = json!("audit.jsonl"));
    drop(network.start_ready_nodes(1));
    run_shell(&format!("mkdir snapshot; cp -R {paths} snapshot"));
    drop(network.start_ready_nodes(1));
    run_shell("rm -r data-0/blocks; cp -R snapshot/* .");
}

fn start_after_rollback(network: &TestNetwork, paths: &str) -> NodeProcess {
    roll_back_paths(network, paths);
    let node = network.start_node(0);
    wait_until(|| node.read_log().contains("started"));
    node
}

#[test]
fn an_acceptance_covers_the_audit_log_that_an_override_names() {
    let network = create_network(1);
    roll_back_paths(&network, "data-0");
    edit_config(&network, 0, |config| config["audit_log"] = json!("unused.jsonl"));
    expect_success(&network, &(format_acceptance(&network, 0) + " --audit-log audit.jsonl"));
    edit_config(&network, 0, |config| config["audit_log"] = json!("audit.jsonl"));
    let node = network.start_node(0);
    wait_until(|| {
        assert_ne!(get_status(&node)["signing_blocker"], "data_loss");
        get_status(&node)["sync_state"] == "ready"
    });
}

#[test]
fn the_audit_log_reveals_a_rollback_until_a_checkpoint_is_accepted() {
    let network = create_network(1);
    let node = start_after_rollback(&network, "data-0");
    wait_until(|| {
        assert_ne!(get_status(&node)["sync_state"], "ready");
        get_status(&node)["signing_blocker"] == "data_loss"
    });
    assert_eq!(node.send_request("/v1/handovers", None)["error"]["code"], "syncing");
    drop(node);
    expect_success(&network, &format_acceptance(&network, 0));
    network.start_ready_nodes(1);
}

#[test]
fn a_rotated_audit_log_reveals_a_rollback() {
    let network = create_network(1);
    roll_back_paths(&network, "data-0");
    fs::rename(network.get_path("audit.jsonl"), network.get_path("audit.jsonl.1")).unwrap();
    let node = network.start_node(0);
    wait_until(|| {
        assert_ne!(get_status(&node)["sync_state"], "ready");
        get_status(&node)["data_loss"] == "restored"
    });
}

#[test]
#[should_panic(expected = "the rollback is not detected")]
fn known_issue_a_rollback_of_the_audit_log_too_is_detected() {
    let network = create_network(1);
    let node = start_after_rollback(&network, "data-0 audit.jsonl");
    let has_flag = || get_status(&node)["data_loss"] == "restored";
    wait_until(|| has_flag() || get_status(&node)["sync_state"] == "ready");
    assert!(has_flag(), "the rollback is not detected");
}
