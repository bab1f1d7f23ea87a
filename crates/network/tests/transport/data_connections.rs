//! Sessions that lose their data connections while their control connection works.

use std::time::{Duration, Instant};

use slotfin_network::{CONNECTIONS_PER_PEER, ControlEvent};
use slotfin_types::Topic;

use crate::{
    forwarder::{Forwarder, Mode},
    harness::{TestNode, bind_listener, get_identity, make_packet, make_spec, wait_until},
};

/// No timeout of the transport ends a session sooner.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Each node dials the other through that one's forwarder. Node 1 is the dialer of the session.
fn start_nodes(mode: Mode) -> (Vec<TestNode>, [Forwarder; 2]) {
    let (spec, listeners) = (make_spec(2), [bind_listener(), bind_listener()]);
    let forwarders = [(0, mode), (1, Mode::Closed)]
        .map(|(index, mode)| Forwarder::new(listeners[index].local_addr().unwrap(), mode));
    let start_node = |(index, listener): (usize, _)| {
        let peer = (get_identity(1 - index), forwarders[1 - index].address);
        TestNode::start_on_listener(&spec, index, listener, vec![peer])
    };
    (listeners.into_iter().enumerate().map(start_node).collect(), forwarders)
}

fn start_pair() -> (Vec<TestNode>, [Forwarder; 2]) {
    let (nodes, forwarders) = start_nodes(Mode::Forwarding);
    for node in &nodes {
        wait_until(|| {
            node.network.get_statistics().connections_opened >= CONNECTIONS_PER_PEER as u64
        });
    }
    nodes[0].assert_events(&["Connected(NodeIndex(1))"]);
    (nodes, forwarders)
}

fn wait_for_delivery(nodes: &[TestNode]) {
    wait_until(|| {
        nodes[0].send_packet(1, &make_packet(Topic::Sync, 0, 8));
        !nodes[1].inboxes.sync.is_empty()
    });
}

#[test]
fn the_other_side_dials_if_the_dialer_cannot_restore_its_data_connections() {
    let (nodes, forwarders) = start_pair();
    *forwarders[0].initial_mode.lock() = Mode::Closed;
    *forwarders[1].initial_mode.lock() = Mode::Forwarding;
    forwarders[0].set_mode(1, Mode::Closed);
    wait_until(|| forwarders[0].count_connections() <= 1);
    wait_for_delivery(&nodes);
}

#[test]
fn the_accepting_side_replaces_a_silent_data_connection_before_the_dialer_s_keepalive() {
    let (nodes, forwarders) = start_pair();
    forwarders[0].set_mode(1, Mode::Silent);
    let start = Instant::now();
    wait_for_delivery(&nodes);
    // The dialer's first keepalive is due after at least 21 s.
    assert!(start.elapsed() < Duration::from_secs(20));
    nodes.iter().for_each(assert_no_disconnection);
}

fn has_disconnected(node: &TestNode) -> bool {
    node.inboxes.control.try_iter().any(|event| matches!(event, ControlEvent::Disconnected(_)))
}

#[track_caller]
fn assert_no_disconnection(node: &TestNode) {
    assert!(!has_disconnected(node));
}

#[test]
fn one_lost_handshake_of_a_data_connection_does_not_end_the_session() {
    let (nodes, forwarders) = start_pair();
    *forwarders[0].initial_mode.lock() = Mode::Silent;
    forwarders[0].set_mode(1, Mode::Closed);
    wait_until(|| forwarders[0].count_silent_connections() >= CONNECTIONS_PER_PEER - 1);
    *forwarders[0].initial_mode.lock() = Mode::Forwarding;
    wait_for_delivery(&nodes);
    nodes.iter().for_each(assert_no_disconnection);
}

#[test]
fn a_crossed_dial_does_not_end_the_preferred_dialer_s_session_however_late_it_starts() {
    // A disconnection is correct only if pauses of the host have used up `MIN_STALL_TIMEOUT`.
    wait_until(|| {
        let start = Instant::now();
        let (nodes, forwarders) = start_nodes(Mode::VerdictWithheld);
        nodes[1].assert_events(&["Connected(NodeIndex(0))"]);
        std::thread::sleep(Duration::from_millis(600));
        forwarders.iter().for_each(|forwarder| *forwarder.initial_mode.lock() = Mode::Forwarding);
        nodes[0].assert_events(&["Connected(NodeIndex(1))"]);
        forwarders[0].set_mode(0, Mode::Forwarding);
        wait_for_delivery(&nodes);
        let is_connected = !has_disconnected(&nodes[1]);
        assert!(is_connected || start.elapsed() >= MIN_STALL_TIMEOUT);
        is_connected
    });
}
