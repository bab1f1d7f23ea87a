//! A relayed packet counts for its origin, never for the relay that delivered it.

use std::sync::Arc;

use slotfin_types::{Bitfield, NodeIndex, Outgoing, Packet, Payment, RelayTree, Slot, Topic};
use ssz::Encode as _;

use crate::fixture::{BAD_SIGNATURE, TestChain, TestNode, create_payment};

const BATCH_SELECTOR: u8 = 0;
const ANNOUNCE_SELECTOR: u8 = 1;
const REQUEST_SELECTOR: u8 = 2;

fn encode_message(selector: u8, payload: &[u8]) -> Packet {
    let body = [&[selector], payload].concat().into();
    Packet { body, ..Packet::new(Topic::Payments, Slot(0), &0u8) }
}

fn encode_batch(origin: u32, sequence: u32, payment: Payment) -> Packet {
    encode_message(BATCH_SELECTOR, &((origin, 0u32, sequence), vec![payment]).as_ssz_bytes())
}

fn encode_range(selector: u8, origin: u32, sequence: u32) -> Packet {
    encode_message(selector, &(origin, 0u32, sequence, 0u16).as_ssz_bytes())
}

/// Delivers `packet` of `origin` from `sender`, and returns the answers.
fn deliver_packet(node: &TestNode, origin: u32, sender: u32, packet: &Packet) -> Vec<Outgoing> {
    let (origin, members) = (NodeIndex(origin), Bitfield::default());
    let tree = RelayTree { origin, fanout: 1, rotation: 0, members, signature: None };
    let packet = Packet { relay: Some(Arc::new(tree)), ..packet.clone() };
    node.pool.handle_packet(0, NodeIndex(sender), &packet)
}

#[test]
fn relayed_announcements_and_requests_are_dropped() {
    let node = TestChain::new(40, 10, 100).start_node(0, 0);
    deliver_packet(&node, 3, 3, &encode_batch(3, 0, create_payment(0, 1, 5, 0)));
    let packets = [encode_range(ANNOUNCE_SELECTOR, 3, 1), encode_range(REQUEST_SELECTOR, 3, 0)];
    for packet in &packets {
        assert_eq!(deliver_packet(&node, 1, 2, packet), []);
        assert_eq!(deliver_packet(&node, 2, 2, packet).len(), 1);
    }
    assert_eq!(node.pool.get_stats().counters.dropped_packets, 2);
}

#[test]
fn an_invalid_batch_blocks_its_origin_on_every_relay_and_no_relay() {
    let node = TestChain::new(40, 10, 100).start_node(0, 0);
    for relay in 2..40 {
        let mut payment = create_payment(0, 1, 5, relay.into());
        payment.signature.0[0] = BAD_SIGNATURE;
        deliver_packet(&node, 1, relay, &encode_batch(1, relay, payment));
    }
    assert_eq!(node.pool.get_stats().counters.verified_signatures, 1);
    deliver_packet(&node, 2, 2, &encode_batch(2, 0, create_payment(0, 1, 5, 0)));
    assert_eq!(node.pool.get_stats().counters.received_batches, 1);
}

#[test]
fn an_origin_cannot_relay_a_batch_under_the_name_of_another() {
    let node = TestChain::new(40, 10, 100).start_node(0, 0);
    for (origin, expected_count) in [(1, 0), (2, 1)] {
        deliver_packet(&node, origin, 2, &encode_batch(2, 0, create_payment(0, 1, 5, 0)));
        assert_eq!(node.pool.get_stats().counters.received_batches, expected_count);
    }
}
