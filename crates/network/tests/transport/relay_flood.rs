//! An origin that floods its relay. The tree is the path 0, 1, 2.

use std::sync::atomic::Ordering;

use slotfin_types::{NodeIndex, Outgoing, Timing, Topic};

use crate::harness::{TestNode, make_packet, start_mesh};

/// Returns once node 1 has received the `index`-th packet of about 1 MiB.
fn send_to_relay(nodes: &[TestNode], topic: Topic, index: usize) {
    let packet = make_packet(topic, 1, (1 << 20) + index);
    nodes[0].network.send(Outgoing::to_members(NodeIndex(0), &(0..3).collect(), 1, 0, packet));
    nodes[1].receive_packet(topic);
}

#[test]
fn a_relay_forwards_a_limited_number_of_an_origin_s_bytes_in_each_slot() {
    let nodes = start_mesh(3);
    for index in 0..8 {
        send_to_relay(&nodes, Topic::Control, index);
        nodes[2].receive_packet(Topic::Control);
    }
    send_to_relay(&nodes, Topic::Control, 8);
    nodes[1].clock_ms.store(Timing::DEFAULT.slot_ms(), Ordering::Relaxed);
    send_to_relay(&nodes, Topic::Control, 9);
    assert_eq!(nodes[2].receive_packet(Topic::Control).body.len(), (1 << 20) + 9);
}

#[test]
fn a_relayed_packet_is_delivered_once_whichever_connections_carry_it() {
    let nodes = start_mesh(2);
    let packet = slotfin_types::Packet { is_redundant: true, ..make_packet(Topic::Control, 1, 8) };
    let outgoing = Outgoing::to_members(NodeIndex(0), &(0..3).collect(), 1, 0, packet);
    nodes[0].network.send(outgoing);
    assert!(nodes[1].receive_packet(Topic::Control).relay.is_some());
    // Two copies, and the forwarded packet for the absent node 2.
    crate::harness::wait_until(|| nodes[1].network.get_statistics().dropped_packets >= 3);
    assert!(nodes[1].inboxes.control.is_empty());
}
