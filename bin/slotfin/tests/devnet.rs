//! `slotfin devnet`, `slotfin load` and `slotfin check`, as outside programs use them.
#![allow(clippy::unwrap_used)]

mod support;

use std::{
    ffi::OsStr,
    path::Path,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use slotfin_testkit::{ReservedPort, reserve_ports};

use support::{
    ChildGuard, assert_output, create_command, fetch_json, read_json, wait_for_value, wait_until,
};

const NODE_COUNT: u16 = 4;
const SIZE_FLAGS: &str = "--nodes 4 --validators 8 --wallets 500 --profile test";

fn spawn_without_output(command: &mut Command) -> ChildGuard {
    ChildGuard::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()))
}

/// Consecutive free ports, which the devnet reserves itself. The reservation of the port before them
/// stops other tests before they probe these.
fn reserve_api_ports() -> (u16, ReservedPort) {
    let count = usize::from(NODE_COUNT) + 1;
    let reserve_range =
        |port| Some((port + 1, reserve_ports(Some(port), count).ok()?.into_iter().next()?));
    // No other launcher selects ports in this range.
    (10_000..10_240).step_by(count).find_map(reserve_range).unwrap()
}

fn get_json(port: u16, path: &str) -> Option<Value> {
    fetch_json(&format!("http://127.0.0.1:{port}{path}"), None)
}

#[track_caller]
fn wait_until_ready(port: u16) -> Value {
    wait_for_value(|| get_json(port, "/v1/status").filter(|status| status["sync_state"] == "ready"))
}

#[test]
fn a_node_restarts_by_its_command_and_the_devnet_resumes_its_chain() {
    let (directory, (port, _reservation)) = (tempfile::tempdir().unwrap(), reserve_api_ports());
    let start_devnet = |flags: &str| {
        spawn_without_output(&mut create_command(
            directory.path(),
            &format!("devnet --tps 20 --api-port {port} {flags}"),
        ))
    };
    let mut devnet = start_devnet(SIZE_FLAGS);
    let finalized = wait_until_ready(port + 1)["finalized"].take();
    assert_output(directory.path(), &format!("devnet --api-port {port}"), 1, "another launcher");

    let node = read_json(directory.path().join("devnet/devnet.json"))["nodes"][1].take();
    assert_eq!(node["api_url"], format!("http://127.0.0.1:{}", port + 1));
    assert!(node["stake"].is_string() && Path::new(node["data_dir"].as_str().unwrap()).is_dir());
    let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    wait_until(|| rustix::process::test_kill_process(pid).is_err());
    let mut argv =
        node["command"].as_array().unwrap().iter().map(|item| OsStr::new(item.as_str().unwrap()));
    let restarted_node = spawn_without_output(Command::new(argv.next().unwrap()).args(argv));
    wait_until_ready(port + 1);
    drop(restarted_node);

    devnet.send_signal(Signal::TERM);
    assert!(devnet.0.wait().unwrap().success());
    assert_eq!(get_json(port, "/v1/status"), None);

    assert_output(directory.path(), &format!("devnet --nodes 3 --api-port {port}"), 1, "--nodes 4");
    let devnet = start_devnet("");
    wait_until_ready(port);
    let block = get_json(port, &format!("/v1/blocks/{}", finalized["height"])).unwrap();
    assert_eq!(block["root"], finalized["root"]);

    // On Linux not even SIGKILL of the launcher leaves a node running.
    let signal = if cfg!(target_os = "linux") { Signal::KILL } else { Signal::TERM };
    devnet.send_signal(signal);
    wait_until(|| (port..port + NODE_COUNT).all(|port| get_json(port, "/v1/status").is_none()));
}

#[test]
fn load_and_check_run_apart_and_a_conflicting_vote_fails_the_check() {
    let (directory, (port, _reservation)) = (tempfile::tempdir().unwrap(), reserve_api_ports());
    let directory = directory.path();
    let scenario = "name = 'apart'\nseed = 1\nduration_s = 4\nload = [{ tps = 50 }]\n\
        network = { nodes = 4, validators = 8, wallets = 500 }";
    std::fs::write(directory.join("apart.toml"), scenario).unwrap();
    // The devnet's own payments are foreign to the records, but part of the replay.
    let arguments = format!("devnet --tps 20 --api-port {port} {SIZE_FLAGS}");
    let mut devnet = spawn_without_output(&mut create_command(directory, &arguments));
    let urls: Vec<_> = (port..port + NODE_COUNT).map(|port| format!("127.0.0.1:{port}")).collect();
    assert_output(
        directory,
        &format!("load apart.toml --out out --nodes {}", urls.join(",")),
        0,
        "recorded",
    );
    devnet.send_signal(Signal::INT);
    assert!(devnet.0.wait().unwrap().success());

    assert_output(directory, "check out", 1, "--audit-dir");
    assert_output(directory, "check out --audit-dir devnet/audit", 0, "PASSED");
    assert_eq!(read_json(directory.join("out/report.json"))["payments"]["finalized"], 200);

    let audit_path = directory.join("devnet/audit/node-2.jsonl");
    let log = std::fs::read_to_string(&audit_path).unwrap();
    let mut entries = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut vote = entries.find(|entry| entry["kind"] == "vote").unwrap();
    vote["target_root"] = "ab".repeat(32).into();
    std::fs::write(audit_path, format!("{log}{vote}\n")).unwrap();
    assert_output(directory, "check out --audit-dir devnet/audit", 1, "double vote");
}

#[test]
fn separate_machines_prepare_one_genesis_and_their_own_node() {
    let directory = tempfile::tempdir().unwrap();
    for index in 0..2 {
        let arguments = format!(
            "devnet --prepare-only --hosts 127.0.0.2,127.0.0.3 --genesis-time-ms 1000 \
             --stake zipf:1 --dir {index} --node-index {index} {SIZE_FLAGS}"
        );
        assert_output(directory.path(), &arguments, 0, "chain id");
    }
    let [first, second] = ["0", "1"].map(|name| directory.path().join(name));
    assert_eq!(read_json(first.join("genesis.json")), read_json(second.join("genesis.json")));
    assert!(!second.join("keys/node-0.key.json").exists());
    let config = std::fs::read_to_string(second.join("node-1.toml")).unwrap();
    assert!(config.contains("0.0.0.0:9101") && config.contains("127.0.0.2:9102"), "{config}");
}

#[test]
fn a_flag_for_separate_machines_is_refused_without_prepare_only() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        format!("devnet --peer-port 9 --api-port 0 --duration-s 1 --dir 0 {SIZE_FLAGS}");
    assert_output(directory.path(), &arguments, 2, "--peer-port");
}
