//! Observers, moved nodes and cloned nodes in a running network.

use rustix::process::Signal;

use crate::harness::{TestNetwork, allocate_address};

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

/// With two nodes, finality needs the votes of the new process.
#[test]
fn a_clone_at_a_new_address_with_an_empty_disk_replaces_the_original() {
    let network = TestNetwork::create_files(2);
    let mut nodes = network.start_ready_nodes(2);
    let setup =
        format!("export SLOTFIN_DATA_DIR=clone SLOTFIN_NETWORK_LISTEN={}", allocate_address());
    let clone = network.start_in_shell(0, &setup);
    nodes.remove(0).assert_exit(3, "superseded");
    clone.wait_until_ready();
    nodes[0].wait_until_finalized(&clone.submit_payment(1));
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
