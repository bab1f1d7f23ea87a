//! How a running node stops, and what it still has after a restart.

use std::net::TcpStream;

use rustix::process::Signal;

use crate::{harness::TestNetwork, support::wait_until};

#[test]
fn sigterm_stops_a_single_node_network_and_loses_no_acknowledged_payment() {
    let network = TestNetwork::create_files(1);
    let node = network.start_ready_nodes(1).remove(0);
    let finalized_id = node.submit_payment(1);
    node.wait_until_finalized(&finalized_id);
    let pending_id = node.submit_payment(2);
    node.send_signal(Signal::TERM);
    node.assert_exit(0, "stopped");
    let node = network.start_node(0);
    node.wait_until_finalized(&finalized_id);
    node.wait_until_finalized(&pending_id);
}

/// The file size limit fails writes as a full disk does, and needs no root.
#[test]
fn a_failed_write_stops_the_node_and_a_restart_recovers() {
    let network = TestNetwork::create_files(1);
    let node = network.start_in_shell(0, "ulimit -f 16");
    node.wait_until_ready();
    let acknowledged_id = node.submit_payment(1);
    let answer = node.send_request("/v1/payments/batch", Some(node.sign_payments(2..200)));
    assert!(
        !answer.to_string().contains("pending"),
        "unsaved payments were acknowledged: {answer}"
    );
    node.assert_exit(1, "File too large");
    network.start_node(0).wait_until_finalized(&acknowledged_id);
}

#[test]
fn idle_api_connections_cannot_exhaust_the_descriptors_of_storage() {
    rlimit::increase_nofile_limit(4_096).unwrap();
    let network = TestNetwork::create_files(1);
    let node = network.start_in_shell(0, "ulimit -n 600");
    node.wait_until_ready();
    let payment_id = node.submit_payment(1);
    let sockets: Vec<_> =
        (0..700).map(|_| TcpStream::connect(&node.api_address).unwrap()).collect();
    let count_checkpoints = || node.read_log().matches("finalized checkpoint_slot").count();
    let checkpoint_count = count_checkpoints();
    wait_until(|| count_checkpoints() >= checkpoint_count + 2);
    drop(sockets);
    node.wait_until_finalized(&payment_id);
}

#[test]
fn evidence_of_equivocation_survives_a_restart() {
    let network = TestNetwork::create_files(4);
    network.write_file("3.faults", r#"{"misbehavior": "equivocate"}"#);
    let mut nodes: Vec<_> = (0..4).map(|index| network.start_node(index)).collect();
    wait_until(|| {
        network.get_path("data-0/evidence.0").metadata().is_ok_and(|file| file.len() > 0)
    });
    let node = nodes.remove(0);
    drop(nodes);
    node.send_signal(Signal::TERM);
    node.assert_exit(0, "stopped");
    let node = network.start_node(0);
    wait_until(|| node.send_request("/v1/evidence", None)["evidence"][0].is_object());
}
