//! Sessions that lose their data connections while their control connection works.

use slotfin_network::CONNECTIONS_PER_PEER;
use slotfin_types::Topic;

use crate::{
    forwarder::{Forwarder, Mode},
    harness::{TestNode, bind_listener, get_identity, make_packet, make_spec, wait_until},
};

/// Each node dials the other through that one's forwarder. Node 1 is the dialer of the session.
fn start_pair() -> (Vec<TestNode>, [Forwarder; 2]) {
    let (spec, listeners) = (make_spec(2), [bind_listener(), bind_listener()]);
    let forwarders = [(0, Mode::Forwarding), (1, Mode::Closed)]
        .map(|(index, mode)| Forwarder::new(listeners[index].local_addr().unwrap(), mode));
    let start_node = |(index, listener): (usize, _)| {
        let peer = (get_identity(1 - index), forwarders[1 - index].address);
        TestNode::start_on_listener(&spec, index, listener, vec![peer])
    };
    let nodes: Vec<_> = listeners.into_iter().enumerate().map(start_node).collect();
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
    nodes[0].send_packet(1, &make_packet(Topic::Blocks, 0, 8));
    nodes[0].assert_events(&["Disconnected(NodeIndex(1))", "Connected(NodeIndex(1))"]);
    wait_for_delivery(&nodes);
}
