//! Nodes and commands whose keys come from `key_command`.

use std::fs;

use rustix::process::Signal;
use slotfin_crypto::NodeSecrets;
use slotfin_genesis::PublicNode;
use slotfin_types::{NodeIndex, ValidatorIndex};

use crate::{
    harness::{NodeProcess, TestNetwork},
    support::{assert_output, read_json, run_json_command, wait_until},
};

/// Counts its runs, and prints the key file `$1` to both outputs. While `$1.hang` exists, it then waits
/// for a child.
const SCRIPT: &str = r#"echo >> "$1.runs"; cat "$1"; cat "$1" >&2
if [ -e "$1.hang" ]; then sleep 600 & echo $! > "$1.pid"; wait; fi"#;
const TIMEOUT_MESSAGE: &str = "command \"sh\": it did not finish within 30s";

fn edit_config(network: &TestNetwork, index: usize, edit_text: impl FnOnce(String) -> String) {
    let name = format!("{index}.toml");
    network.write_file(&name, edit_text(fs::read_to_string(network.get_path(&name)).unwrap()));
}

/// Node 0, and a node 1 with validator keys that may join it.
fn create_network() -> TestNetwork {
    let secrets =
        [0, 1].map(|index| NodeSecrets::derive_devnet(NodeIndex(index), &[ValidatorIndex(index)]));
    let network = TestNetwork::from_secrets(&secrets);
    let public_node = PublicNode::new("joiner", "127.0.0.1:1", &secrets[1]).unwrap();
    public_node.write_file(&network.get_path("1.public.json")).unwrap();
    network.write_file("print-key", SCRIPT);
    for index in 0..2 {
        let command = format!("key_command = ['sh', 'print-key', '{index}.key']");
        edit_config(&network, index, |text| {
            text.replace(&format!("key_file = '{index}.key'"), &command)
        });
    }
    network
}

/// Without a terminal, as under a service manager.
fn start_node(network: &TestNetwork, index: usize) -> NodeProcess {
    network.start_in_shell(index, "exec </dev/null")
}

fn count_runs(network: &TestNetwork, key_name: &str) -> usize {
    fs::read(network.get_path(&format!("{key_name}.runs"))).unwrap_or_default().len()
}

fn assert_no_key_is_logged(network: &TestNetwork, node: &NodeProcess) {
    for key_file in ["0.key", "1.key"].map(|name| read_json(network.get_path(name))) {
        for secret in [&key_file["identity_seed"], &key_file["validator_keys"][0]] {
            assert!(!node.read_log().contains(secret.as_str().unwrap()));
        }
    }
}

/// Submits an approved change that adds node 1.
fn submit_addition(network: &TestNetwork, member: &NodeProcess) {
    let run_command = |arguments: String| assert_output(&network.get_path(""), &arguments, 0, "");
    let flags = format!("--genesis genesis.json --node {}", member.api_address);
    run_command(format!("change propose --add 1.public.json=1 {flags}"));
    run_command(format!("change approve change.json {flags} --key-command sh print-key 0.key"));
    run_command(format!("change submit change.json --node {}", member.api_address));
}

#[test]
fn a_hung_command_ends_a_start_and_a_reexecution_but_not_a_running_node() {
    let [network, new_network] = [(); 2].map(|()| create_network());
    new_network.write_file("0.key.hang", "");
    let mut starting_node = start_node(&new_network, 0);
    let [member, mut joiner] = [0, 1].map(|index| start_node(&network, index));
    [&member, &joiner].into_iter().for_each(NodeProcess::wait_until_ready);
    network.write_file("1.key.hang", "");
    submit_addition(&network, &member);
    network.write_file("0.key.hang", "");
    member.send_signal(Signal::HUP);

    wait_until(|| member.read_log().contains(TIMEOUT_MESSAGE));
    assert!(member.read_log().contains("reloaded the peers, but kept the loaded keys"));
    for node in [&mut starting_node, &mut joiner] {
        assert_eq!(node.wait_for_exit_code(), Some(1));
        assert!(node.read_log().contains(&format!("cannot load key_command: {TIMEOUT_MESSAGE}")));
    }
    assert_eq!(count_runs(&network, "1.key"), 2);
    member.wait_until_finalized(&member.submit_payment(1));
    for (network, node, index) in
        [(&new_network, &starting_node, 0), (&network, &member, 0), (&network, &joiner, 1)]
    {
        assert_no_key_is_logged(network, node);
        let pid = fs::read_to_string(network.get_path(&format!("{index}.key.pid"))).unwrap();
        let read_state =
            || fs::read_to_string(format!("/proc/{}/stat", pid.trim())).unwrap_or_default();
        wait_until(|| !read_state().contains("(sleep) S"));
    }
}

#[test]
fn a_node_joins_and_reloads_next_keys_through_commands() {
    let network = create_network();
    let [member, joiner] = [0, 1].map(|index| start_node(&network, index));
    [&member, &joiner].into_iter().for_each(NodeProcess::wait_until_ready);
    submit_addition(&network, &member);
    let get_next_index =
        || joiner.send_request("/v1/validators", None)["pending_change"]["next_node_index"].take();
    wait_until(|| count_runs(&network, "1.key") == 2 && get_next_index() == 1);

    NodeSecrets::generate(1).write_file(&network.get_path("next.key")).unwrap();
    edit_config(&network, 0, |text| {
        format!("next_key_command = ['sh', 'print-key', 'next.key']\n{text}")
    });
    member.send_signal(Signal::HUP);
    wait_until(|| member.read_log().contains("reloaded the configuration"));
    assert_eq!(count_runs(&network, "next.key"), 1);
    assert!(!member.read_log().contains("need a restart"));
    [&member, &joiner].into_iter().for_each(|node| assert_no_key_is_logged(&network, node));
}

#[test]
fn each_offline_command_runs_the_command_once_and_reports_its_failure() {
    let network = create_network();
    let (directory, parent) = (&network.get_path(""), &network.get_path("elsewhere"));
    fs::create_dir(parent).unwrap();
    let commands = [
        "accept-checkpoint genesis",
        "watermarks export ../watermarks.json",
        "watermarks import ../watermarks.json",
        "backup ../backup",
        "restore ../backup --data-dir ../restored",
    ];
    for (run_count, command) in (1..).zip(commands) {
        assert_output(parent, &format!("{command} --config ../0.toml"), 0, "");
        assert_eq!(count_runs(&network, "0.key"), run_count, "{command}");
    }
    let identity = network.genesis.nodes[0].identity.to_string();
    assert_output(
        directory,
        "keygen operator north --key-command sh print-key 0.key",
        0,
        &identity,
    );

    network.write_file("print-key", "exit 3");
    for command in commands.into_iter().chain(["node"]) {
        let expected_text =
            "cannot load key_command: command \"sh\": it failed with exit status: 3";
        assert_output(parent, &format!("{command} --config ../0.toml"), 1, expected_text);
    }
    run_json_command(directory, "backup backup --config 0.toml --key-file 0.key");
}
