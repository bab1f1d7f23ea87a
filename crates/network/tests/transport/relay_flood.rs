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
