//! Runs `scenario host` and `scenario run --hosts` as separate processes on loopback.
#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod support;

use std::time::SystemTime;

use serde_json::{Value, json};
use slotfin_testkit::{ReservedPort, reserve_ports};

use support::{
    ChildGuard, assert_output, create_command, fetch_json, read_json, wait_for_value, wait_until,
};

const NETWORK: &str = r#"
name = "separate-hosts"
seed = 5
network = { nodes = 4, validators = 16, wallets = 2000, sites = 2, site_rtt_ms = 20 }
load = [{ tps = 50 }]
"#;
const FAULTS: &str = r#"
duration_s = 20
fault = [
    { at_s = 1, duration_s = 2, kind = "partition", target = "proposers:0.25" },
    { at_s = 5, duration_s = 1, kind = "pause", target = "aggregators:0.25" },
    { at_s = 10, duration_s = 1, kind = "rollback", rollback_s = 6, target = "nodes:3" },
]
"#;
/// Three hosts, and five nodes or four nodes and two generators.
const PORT_COUNT: usize = 3 + 2 * 5;
/// Nodes need up to four slots to become ready.
const START_DELAY_MS: u128 = 30_000;

struct Run {
    directory: tempfile::TempDir,
    ports: Vec<ReservedPort>,
    shared_arguments: String,
    /// For the client and the generators.
    load_flags: &'static str,
}

impl Run {
    fn new(scenario_keys: &str, start_delay_ms: u128) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        std::fs::write(directory.path().join("run.toml"), [NETWORK, scenario_keys].concat())
            .unwrap();
        let ports = wait_for_value(|| {
            let first_port = reserve_ports(None, 1).unwrap()[0].port - PORT_COUNT as u16;
            reserve_ports(Some(first_port), PORT_COUNT).ok()
        });
        let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + start_delay_ms;
        let shared_arguments = format!(
            "run.toml --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --base-port {} --start-time-ms {start_ms}",
            ports[0].port
        );
        Self { directory, ports, shared_arguments, load_flags: "" }
    }

    fn start_host(&self, index: usize, flags: &str) -> ChildGuard {
        let arguments = format!(
            "scenario host {} --host-index {index} --dir host-{index} --listen-ip 127.0.0.1 {flags}",
            self.shared_arguments
        );
        ChildGuard::spawn(&mut create_command(self.directory.path(), &arguments))
    }

    fn start_generator(&self, index: usize) -> ChildGuard {
        let arguments = format!(
            "scenario generator {} {} --generator-index {index} --dir generator-{index} --listen-ip 127.0.0.1",
            self.shared_arguments, self.load_flags
        );
        ChildGuard::spawn(&mut create_command(self.directory.path(), &arguments))
    }

    fn fetch_resource(&self, host_index: usize, path: &str) -> Value {
        let url = format!("http://127.0.0.1:{}{path}", self.ports[host_index].port);
        wait_for_value(|| fetch_json(&url, None))
    }

    #[track_caller]
    fn assert_client_output(&self, expected_code: i32, expected_text: &str) {
        let arguments =
            format!("scenario run {} {} --out out", self.shared_arguments, self.load_flags);
        assert_output(self.directory.path(), &arguments, expected_code, expected_text);
    }

    fn read_report(&self) -> Value {
        read_json(self.directory.path().join("out/report.json"))
    }
}

#[test]
fn hosts_inject_the_faults_and_the_client_applies_every_check() {
    let run = Run::new(FAULTS, START_DELAY_MS);
    let hosts = [0, 1, 2].map(|index| run.start_host(index, "--linger-s 30"));
    run.assert_client_output(0, "wrote report.json");

    let report = run.read_report();
    assert_eq!(report["faults"].as_array().unwrap().len(), 3);
    assert_eq!(report["faults"][2]["nodes"], json!([3]));
    for pointer in ["/checked/audit_entries", "/payments/finalized", "/disk_growth/mib"] {
        assert!(report.pointer(pointer).unwrap().as_f64().unwrap() > 0.0, "{pointer}");
    }
    for mut host in hosts {
        assert!(host.0.wait().unwrap().success());
    }
    // Host 0 has nodes 0 and 3, and restarts only the second.
    let start_counts = [0, 1, 3].map(|node| {
        let path =
            run.directory.path().join(format!("host-0/scenario-network/logs/node-{node}.log"));
        std::fs::read_to_string(path).unwrap_or_default().matches("node is ready").count()
    });
    assert_eq!(start_counts, [1, 0, 2]);
    assert_output(run.directory.path(), "check out", 0, "wrote report.json");
}

#[test]
fn generators_share_the_wallets_and_every_merchant_learns_of_finality() {
    let fault = "{ at_s = 1, duration_s = 6, kind = 'pause', target = 'nodes:3' }";
    let mut run = Run::new(&format!("duration_s = 8\nfault = [{fault}]"), START_DELAY_MS);
    run.load_flags = "--generators 127.0.0.1,127.0.0.1 --clients wallets";
    let _hosts = [0, 1, 2].map(|index| run.start_host(index, ""));
    let _generators = [0, 1].map(|index| run.start_generator(index));
    run.assert_client_output(0, "wrote report.json");
    let report = run.read_report();
    for pointer in ["/payments/offered", "/payments/finalized", "/merchants/wait_count"] {
        assert_eq!(report.pointer(pointer).unwrap(), 400, "{pointer}");
    }
    assert!(report["finality_latency_ms"]["max"].is_u64());
    assert!(report["failed_attempts"]["no_answer"].is_u64());
}

#[test]
fn a_generator_without_records_fails_the_run() {
    let mut run = Run::new("duration_s = 1", START_DELAY_MS);
    run.load_flags = "--generators 127.0.0.1,127.0.0.1";
    let _hosts = [0, 1, 2].map(|index| run.start_host(index, "--linger-s 20"));
    let [_first, second] = [0, 1].map(|index| run.start_generator(index));
    std::thread::scope(|scope| {
        scope.spawn(|| run.assert_client_output(1, "generator 1 "));
        run.fetch_resource(PORT_COUNT - 1, "/v1/results");
        std::thread::sleep(std::time::Duration::from_secs(1));
        drop(second);
    });
}

#[test]
fn hosts_start_rotate_and_stop_the_nodes_of_a_change() {
    let change = "{ at_s = 0, add_nodes = 1, remove = 'nodes:0', rotate_keys = 'nodes:2' }";
    let run = Run::new(&format!("duration_s = 20\nchange = [{change}]"), START_DELAY_MS);
    let _hosts = [0, 1, 2].map(|index| run.start_host(index, ""));
    run.assert_client_output(0, "epoch 1 began");
    let path = run.directory.path().join("out/scenario-network/audit/node-4.jsonl");
    assert!(std::fs::read_to_string(path).unwrap().contains("vote"));
    let url = format!("http://127.0.0.1:{}/v1/status", run.ports[3].port);
    wait_until(|| fetch_json(&url, None).is_none());
    assert_eq!(run.fetch_resource(0, "/v1/results")["exit_messages"], json!([]));
}

#[test]
fn a_host_without_results_fails_the_run() {
    let run = Run::new("duration_s = 1", START_DELAY_MS);
    let mut hosts = [0, 1, 2].map(|index| run.start_host(index, "--linger-s 20"));
    std::thread::scope(|scope| {
        scope.spawn(|| run.assert_client_output(1, "host 2 delivered no complete results"));
        wait_until(|| !run.fetch_resource(2, "/v1/results")["injection"].is_null());
        hosts[2].send_signal(rustix::process::Signal::TERM);
        assert!(!hosts[2].0.wait().unwrap().success());
    });
    assert_eq!(run.read_report()["passed"], false);
    assert_output(run.directory.path(), "check out", 1, "the drain phase had not ended");
}

#[test]
fn a_node_that_is_not_ready_at_time_0_is_an_error() {
    let run = Run::new("duration_s = 1", 3_900);
    let _hosts = [0, 1, 2].map(|index| run.start_host(index, ""));
    run.assert_client_output(1, "ready at time 0");
}

#[test]
fn one_node_that_is_not_ready_fails_the_run_and_the_others_are_measured() {
    use rustix::process::{Pid, Signal, kill_process};

    let run = Run::new("duration_s = 1", 2 * START_DELAY_MS);
    let hosts = [0, 1, 2].map(|index| run.start_host(index, "--linger-s 40"));
    let log_path = run.directory.path().join("host-2/scenario-network/logs/node-2.log");
    wait_until(|| {
        std::fs::read_to_string(&log_path).is_ok_and(|log| log.contains("node is ready"))
    });
    let threads = std::fs::read_dir(format!("/proc/{}/task", hosts[2].0.id())).unwrap();
    let children = String::from_iter(threads.filter_map(|thread| {
        std::fs::read_to_string(thread.unwrap().path().join("children")).ok()
    }));
    let node_pid = Pid::from_raw(children.trim().parse().unwrap()).unwrap();
    kill_process(node_pid, Signal::STOP).unwrap();
    run.assert_client_output(1, "not every node was ready at time 0");
    assert!(run.read_report()["payments"]["finalized"].as_u64().unwrap() > 0);
}

#[test]
fn hosts_with_different_arguments_are_refused() {
    for (flags, expected_text) in [
        ("--seed 6", "host 1 differs from the client"),
        ("--linger-s 21", "host 1 differs from host 0 in --linger-s"),
        ("--set protocol.confirm_round=false", "host 1 differs from host 0 in --set"),
    ] {
        let run = Run::new("duration_s = 1", START_DELAY_MS);
        let _hosts = [run.start_host(0, ""), run.start_host(1, flags), run.start_host(2, "")];
        run.assert_client_output(1, expected_text);
    }
}

#[test]
fn an_invalid_argument_is_named() {
    let run = Run::new("duration_s = 1", 3_600_000);
    let base_port = format!("--base-port {}", run.ports[0].port);
    for (original, replacement, expected_text) in [
        ("--host-index 0", "--host-index 3", "--host-index is 3, expected less than 3"),
        (&base_port, "--base-port 16374", "--base-port is 16374, expected 1 to 16373"),
        ("--start-time-ms ", "--start-time-ms 9", "--start-time-ms is 9"),
        ("--hosts 127.0.0.1", "--hosts 127.0.0.1:80", "--hosts contains \"127.0.0.1:80\""),
    ] {
        let arguments = format!(
            "scenario host {} --host-index 0 --dir host --listen-ip 127.0.0.1",
            run.shared_arguments
        );
        let arguments = arguments.replace(original, replacement);
        assert_output(run.directory.path(), &arguments, 1, expected_text);
    }
}
