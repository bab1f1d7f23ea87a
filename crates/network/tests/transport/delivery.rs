//! What arrives, in which order, and what is dropped.

use std::sync::atomic::Ordering;

use slotfin_network::{ControlEvent, LinkFault, NetworkFaults};
use slotfin_types::{NodeIndex, Outgoing, PROOF_BYTES, Packet, Timing, Topic};

use crate::harness::{TestNode, make_packet, make_spec, receive_item, start_mesh, wait_until};

#[test]
fn each_topic_arrives_intact_in_both_directions() {
    let nodes = start_mesh(2);
    let topics = [
        Topic::Control,
        Topic::PartialControl,
        Topic::Partials,
        Topic::Certificates,
        Topic::Payments,
        Topic::PaymentControl,
        Topic::Blocks,
        Topic::Sync,
    ];
    let packets = topics
        .into_iter()
        .flat_map(|topic| [0, 1, 100_000].map(|size| make_packet(topic, 7, size)));
    for packet in packets.chain([make_packet(Topic::Sync, 0, Packet::MAX_BODY_BYTES)]) {
        for (sender, recipient) in [(0, 1), (1, 0)] {
            nodes[sender].send_packet(recipient, &packet);
            assert_eq!(nodes[recipient as usize].receive_packet(packet.topic), packet);
        }
    }
}

/// The answer follows a received packet, so it requests no acknowledgement.
#[test]
fn an_answer_arrives_intact_in_a_large_network() {
    let spec = make_spec(1_000);
    let first = TestNode::start_node(&spec, 0, []);
    let second = TestNode::start_node(&spec, 1, [&first]);
    for node in [&first, &second] {
        assert!(matches!(node.receive_event(), ControlEvent::Connected(..)));
    }
    let packet = make_packet(Topic::Control, 0, 100_000);
    for (sender, recipient, index) in [(&first, &second, 1), (&second, &first, 0)] {
        sender.send_packet(index, &packet);
        assert_eq!(recipient.receive_packet(Topic::Control), packet);
    }
}

#[test]
fn padding_crosses_the_socket() {
    let nodes = start_mesh(2);
    let packet = make_packet(Topic::Partials, 0, 100).pad_to(PROOF_BYTES);
    nodes[0].send_packet(1, &packet);
    assert_eq!(nodes[1].receive_packet(Topic::Partials), packet);
    assert!(nodes[0].network.get_statistics().sent_bytes > PROOF_BYTES as u64);
    assert!(nodes[1].network.get_statistics().received_bytes > PROOF_BYTES as u64);
}

#[test]
fn sender_and_receiver_each_drop_stale_partials() {
    for advanced_node in 0..2 {
        let nodes = start_mesh(2);
        nodes[advanced_node].clock_ms.store(10 * Timing::DEFAULT.slot_ms(), Ordering::Relaxed);
        for slot in [8, 9] {
            nodes[0]
                .send_packet(1, &make_packet(Topic::Partials, slot, 50_000).pad_to(PROOF_BYTES));
        }
        assert_eq!(nodes[1].receive_packet(Topic::Partials).slot.0, 9);
        assert_eq!(nodes[advanced_node].network.get_statistics().stale_packets, 1);
    }
}

#[test]
fn an_oversized_packet_is_dropped_without_ending_the_session() {
    let nodes = start_mesh(2);
    nodes[0].send_packet(1, &make_packet(Topic::Control, 1, 3 << 20));
    nodes[0].send_packet(1, &make_packet(Topic::Control, 2, 10));
    assert_eq!(nodes[1].receive_packet(Topic::Control).slot.0, 2);
    assert_eq!(nodes[0].network.get_statistics().dropped_packets, 1);
}

#[test]
fn a_relayed_packet_reaches_each_member_from_its_parent_unless_that_withholds() {
    let nodes = start_mesh(7);
    let broadcast_packet = |slot| {
        let packet = make_packet(Topic::Partials, slot, 100).pad_to(PROOF_BYTES);
        nodes[0].network.send(Outgoing::to_members(NodeIndex(0), &(0..7).collect(), 2, 0, packet));
    };
    broadcast_packet(1);
    for (node, expected_parent) in nodes[1..].iter().zip([0, 0, 1, 1, 2, 2]) {
        assert_eq!(receive_item(&node.inboxes.consensus).sender, NodeIndex(expected_parent));
    }
    assert!(nodes[0].network.get_statistics().sent_bytes < 3 * PROOF_BYTES as u64);

    nodes[1]
        .network
        .set_faults(&NetworkFaults { is_relay_disabled: true, ..NetworkFaults::default() });
    broadcast_packet(2);
    for receiver in [1, 2, 5, 6] {
        assert_eq!(nodes[receiver].receive_packet(Topic::Partials).slot.0, 2);
    }
    nodes[1].send_packet(3, &make_packet(Topic::Partials, 3, 1));
    assert_eq!(nodes[3].receive_packet(Topic::Partials).slot.0, 3);
}

#[test]
fn a_forged_origin_ends_the_session_of_its_sender_and_is_not_delivered() {
    let nodes = start_mesh(4);
    let packet = make_packet(Topic::Control, 1, 100);
    // The tree is the path 0, 1, 2, 3. Node 1 signs with its own key.
    let forged = Outgoing::to_members(NodeIndex(0), &(0..4).collect(), 1, 0, packet).packet;
    nodes[1].send_packet(2, &forged);
    nodes[2].assert_events(&[&format!("Disconnected({:?})", NodeIndex(1))]);
    nodes[2].send_packet(3, &make_packet(Topic::Control, 2, 1));
    assert_eq!(nodes[3].receive_packet(Topic::Control).slot.0, 2);
}

#[test]
fn a_duplicate_of_a_relayed_packet_is_neither_delivered_nor_forwarded() {
    let nodes = start_mesh(3);
    for slot in [1, 1, 1, 2] {
        let packet = make_packet(Topic::Partials, slot, 100);
        nodes[0].network.send(Outgoing::to_members(NodeIndex(0), &(0..3).collect(), 1, 0, packet));
    }
    for (node, expected_drop_count) in nodes[1..].iter().zip([2, 0]) {
        assert_eq!([(); 2].map(|()| node.receive_packet(Topic::Partials).slot.0), [1, 2]);
        assert_eq!(node.network.get_statistics().dropped_packets, expected_drop_count);
    }
}

#[test]
fn a_peer_that_never_consumes_costs_bounded_memory_and_delays_nothing_else() {
    let nodes = start_mesh(3);
    let control_packet = make_packet(Topic::Control, 0, 8);
    for slot in 2..102 {
        let large_packet = make_packet(Topic::Sync, slot, 1 << 20);
        nodes[0].send_packet(1, &large_packet);
        nodes[0].send_packet(1, &control_packet);
        nodes[0].send_packet(2, &large_packet);
        assert_eq!(nodes[1].receive_packet(Topic::Control), control_packet);
        assert_eq!(nodes[2].receive_packet(Topic::Sync), large_packet);
    }
    let statistics = nodes[0].network.get_statistics();
    assert!(
        statistics.dropped_packets > 0 && statistics.queued_bytes <= 32 << 20,
        "{statistics:?}"
    );
    assert!(nodes[1].inboxes.sync.len() <= 16);

    // The unread connection is replaced.
    let initial_count = 2 * slotfin_network::CONNECTIONS_PER_PEER as u64;
    wait_until(|| nodes[1].network.get_statistics().connections_opened > initial_count);
    assert!(nodes[1].inboxes.sync.len() <= 16);

    // Delivery resumes with the consumer.
    wait_until(|| {
        nodes[0].send_packet(1, &make_packet(Topic::Sync, 1, 1));
        nodes[1].inboxes.sync.try_iter().any(|delivery| delivery.packet.slot.0 == 1)
    });
}

#[test]
fn delay_jitter_loss_and_a_cap_neither_lose_nor_reorder_packets() {
    let nodes = start_mesh(2);
    let link = LinkFault {
        peer: NodeIndex(1),
        blocked: false,
        delay_ms: 30,
        jitter_ms: 30,
        loss_percent: 1.0,
    };
    nodes[0].network.set_faults(&NetworkFaults {
        links: vec![link],
        upload_mbit_s: Some(40.0),
        is_relay_disabled: false,
    });
    let packets: Vec<_> = (0..100).map(|slot| make_packet(Topic::Payments, slot, 20_000)).collect();
    packets.iter().for_each(|packet| nodes[0].send_packet(1, packet));
    for (index, packet) in packets.iter().enumerate() {
        assert_eq!(nodes[1].receive_packet(Topic::Payments), *packet);
        if index == 50 {
            nodes[0].network.set_faults(&NetworkFaults::default());
        }
    }
}

#[test]
fn a_burst_measures_a_capped_link_and_padding_finds_that_it_has_recovered() {
    let nodes = start_mesh(4);
    let broadcast_packet = |packet| (1..4).for_each(|peer| nodes[0].send_packet(peer, &packet));
    let wait_for_rate = |expected_mbit_s: std::ops::Range<u32>| {
        wait_until(|| {
            broadcast_packet(make_packet(Topic::PaymentControl, 0, 1));
            nodes.iter().for_each(|node| node.inboxes.payment_control.try_iter().for_each(drop));
            nodes[0].inboxes.control.try_iter().any(|event| {
                matches!(event, ControlEvent::UploadRate(mbit_s)
                    if expected_mbit_s.contains(&mbit_s.map_or(1_000, u32::from)))
            })
        });
    };
    broadcast_packet(make_packet(Topic::Control, 0, 1));
    nodes[1..].iter().for_each(|node| drop(node.receive_packet(Topic::Control)));
    nodes[0]
        .network
        .set_faults(&NetworkFaults { upload_mbit_s: Some(4.0), ..NetworkFaults::default() });
    broadcast_packet(make_packet(Topic::Partials, 0, 100).pad_to(2 * PROOF_BYTES));
    wait_for_rate(1..9);
    nodes[0].network.set_faults(&NetworkFaults::default());
    wait_for_rate(20..u32::MAX);
    assert!(nodes.iter().all(|node| node.inboxes.sync.is_empty()), "padding was delivered");
}

#[test]
fn the_padding_of_the_initial_probe_is_accepted_and_not_delivered() {
    let nodes = start_mesh(2);
    let get_statistics = || nodes[0].network.get_statistics();
    let connection_count = get_statistics().connections_opened;
    // The acknowledgements of these packets start the probe.
    wait_until(|| {
        nodes[0].send_packet(1, &make_packet(Topic::Control, 0, 1));
        get_statistics().sent_bytes > 256 << 10
    });
    let packet = make_packet(Topic::Certificates, 0, 100);
    nodes[0].send_packet(1, &packet);
    assert_eq!(nodes[1].receive_packet(packet.topic), packet);
    assert_eq!(get_statistics().connections_opened, connection_count);
}
