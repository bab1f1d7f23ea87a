//! Large networks, in which relays broadcast the origins' batches. Node 0 is the entry node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use slotfin_consensus::rank_proposers;
use slotfin_mempool::wire::{BatchPacket, BatchStream, ControlMessage, encode_batches};
use slotfin_mempool::{ClientId, PoolInput};
use slotfin_types::{NodeIndex, Packet, RelayTree, Slot, Topic};

use crate::fixture::{BAD_SIGNATURE, SLOT_MS, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

fn is_for_relay(packet: &Packet) -> bool {
    packet.topic == Topic::Payments && BatchPacket::decode(packet).unwrap().needs_relay
}

/// Sends one payment, and returns the relay that node 0 used.
fn find_relay(test: &mut TestIntake, reference: u64) -> NodeIndex {
    let relay = Rc::new(Cell::new(None));
    let seen_relay = relay.clone();
    test.network.is_delivered = Box::new(move |packet, node| {
        seen_relay.set(seen_relay.get().or(is_for_relay(packet).then_some(node)));
        true
    });
    assert!(test.is_acknowledged(create_payment(9, 1, 5, reference)));
    relay.get().unwrap()
}

#[test]
fn a_node_s_packet_rate_does_not_grow_with_the_node_count() {
    let [small_count, large_count] = [50, 200].map(|node_count| {
        let mut network = TestNetwork::new(node_count as u32, 262_144);
        for index in 0..500 {
            network.advance_clock(500 + index);
            network.submit_payment(index as usize % node_count, create_payment(index, 1, 5, 0));
        }
        network.advance_clock(1_200);
        assert!(network.nodes.iter().all(|node| node.pool.get_stats().pending_payments == 500));
        assert_eq!(network.sum_counter(|counters| counters.rebroadcast_batches), 0);
        network.deliveries.take().len() / node_count
    });
    assert!(large_count <= small_count.min(250), "{small_count} and {large_count} packets");
}

#[test]
fn a_silent_or_selective_relay_costs_one_failover() {
    for served_count in [0, 30] {
        let mut test = TestIntake::new(100, []);
        let relay = find_relay(&mut test, 0);
        test.network.is_delivered = Box::new(move |packet, node| {
            node.0 < served_count || packet.relay.as_ref().is_none_or(|tree| tree.origin != relay)
        });
        let delays_ms = [0, 1, 2].map(|reference| {
            let (answer, delay_ms) = test.send_request([create_payment(0, 1, 5, reference)]);
            assert_eq!(test.network.count_holders(&answer.unwrap()[0].unwrap().id), 100);
            delay_ms
        });
        assert!(delays_ms[0] < 500 && delays_ms[1].max(delays_ms[2]) < 200, "{delays_ms:?}");
        assert_eq!(test.network.sum_counter(|counters| counters.rebroadcast_batches), 1);
    }
}

#[test]
fn relays_that_serve_only_the_nodes_of_earlier_samples_obtain_no_acknowledgement() {
    let (mut test, asked) = (TestIntake::new(200, []), Rc::new(RefCell::new(BTreeSet::new())));
    let seen = asked.clone();
    test.network.is_delivered = Box::new(move |packet, node| {
        let is_query = packet.topic == Topic::PaymentControl
            && matches!(ControlMessage::decode(packet), Some(ControlMessage::Query(_)));
        seen.borrow_mut().extend(is_query.then_some(node));
        true
    });
    assert!(test.is_acknowledged(create_payment(0, 1, 5, 0)));
    assert!((13..30).contains(&asked.borrow().len()));
    for node in &mut test.network.nodes[1..] {
        node.is_disk_stalled = !asked.borrow().contains(&node.index);
    }
    assert!(!test.is_acknowledged(create_payment(0, 1, 5, 1)));
}

#[test]
fn a_flooding_relay_delays_no_payment_that_it_has_relayed() {
    let mut test = TestIntake { network: TestNetwork::new(40, 1_024) };
    let relay = find_relay(&mut test, 0);
    let TestIntake { network } = &mut test;
    network.run_slot(1);
    network.advance_clock(2 * SLOT_MS);
    let mut stream = BatchStream::new(network.chain.spec.chain_id, relay, 0);
    for reference in 0..8 {
        let flood = (0..256).map(|sender| create_payment(sender, 0, 1, reference)).collect();
        let packet = stream.seal_batch(&network.chain.get_keys(relay.0), flood).to_packet(Slot(2));
        for node in network.nodes.iter().filter(|node| node.index != relay) {
            node.handle_packet(network.now, relay, &packet);
        }
    }
    assert_eq!(find_relay(&mut test, 1), relay);
    test.network.isolated_nodes = [0, relay.to_usize()].into();
    let block = test.network.run_slot(relay.to_usize() % 39 + 1).0.block;
    assert!(block.payments.contains(&create_payment(9, 1, 5, 1)));
}

#[test]
fn only_a_few_nodes_relay_and_none_relays_an_invalid_batch() {
    let mut network = TestNetwork::new(100, 1_024);
    for (origin, expected_counts) in [(0, 0..1), (1, 0..1), (2, 8..50)] {
        let mut payment = create_payment(0, 1, 5, origin.into());
        payment.signature.0[0] = if origin == 0 { BAD_SIGNATURE } else { 0 };
        let mut stream = BatchStream::new(network.chain.spec.chain_id, NodeIndex(origin), 0);
        let mut batch = stream.seal_batch(&network.chain.get_keys(origin), vec![payment]);
        batch.seal.signature[0] ^= u8::from(origin == 1);
        for needs_relay in [origin == 2, true] {
            let packet =
                encode_batches(Slot(0), needs_relay, [(&batch.seal, batch.payments.iter())]);
            for node in &network.nodes[3..] {
                node.handle_packet(network.now, NodeIndex(origin), &packet);
            }
        }
        network.advance_clock(network.now + 100);
        let relays =
            network.nodes.iter().filter(|node| node.pool.get_stats().counters.relayed_batches > 0);
        assert!(expected_counts.contains(&relays.count()), "origin {origin}");
    }
}

#[test]
fn a_sample_is_repeated_although_the_send_window_is_full() {
    let mut test = TestIntake::new(40, []);
    let is_cut = Rc::new(Cell::new(true));
    let is_control_lost = is_cut.clone();
    test.network.is_delivered = Box::new(move |packet, _| {
        packet.topic == Topic::Payments
            || !(is_control_lost.get()
                || matches!(ControlMessage::decode(packet), Some(ControlMessage::Report(_))))
    });
    let (network, payments) =
        (&mut test.network, (0..1_000).map(|sender| create_payment(sender, 1, 5, 0)));
    network.nodes[0].pass_input(500, PoolInput::Submit(0, ClientId(0), payments.collect()));
    network.advance_clock(899);
    is_cut.set(false);
    // The timer fires late, so the unconfirmed batch has stalled the window.
    network.now = 950;
    network.advance_clock(1_400);
    assert!(network.nodes[0].machine.get_mut().poll_answer().unwrap().1.is_ok());
}

#[test]
fn one_late_confirmation_does_not_leave_retries_undecided() {
    let mut test = TestIntake::new(40, []);
    let relay = find_relay(&mut test, 0);
    test.network.is_delivered =
        Box::new(move |packet, node| node != relay || !is_for_relay(packet));
    assert!(test.send_request([create_payment(0, 1, 5, 0)]).1 > 200);
    test.network.is_delivered = Box::new(|_, _| true);
    let retried = create_payment(1, 1, 5, 0);
    test.network.submit_payment(1, retried);
    test.network.advance_clock(test.network.now + 200);
    assert!(test.is_acknowledged(retried));
}

#[test]
fn a_quorum_holds_an_acknowledged_payment_behind_relays() {
    for (node_count, holder_count, is_expected) in
        [(60, 39, false), (60, 40, true), (128, 85, false), (128, 86, true)]
    {
        let mut test = TestIntake::new(node_count, []);
        test.network.nodes[holder_count..].iter_mut().for_each(|node| node.is_disk_stalled = true);
        for reference in 0..5 {
            let is_acknowledged = test.is_acknowledged(create_payment(0, 1, 1, reference));
            assert_eq!(is_acknowledged, is_expected, "{holder_count} of {node_count}");
        }
    }
}

#[test]
fn a_bare_quorum_acknowledges_although_the_other_nodes_forward_nothing() {
    let mut test = TestIntake::new(60, 40..60);
    for reference in 0..20 {
        assert!(test.is_acknowledged(create_payment(0, 1, 1, reference)), "payment {reference}");
    }
}

#[test]
fn a_quorum_with_little_spare_stake_waits_for_no_relay_tree() {
    for is_absence_known in [true, false] {
        let mut test = TestIntake::new(60, 40..60);
        if is_absence_known {
            let peers = PoolInput::ReachablePeers((1..45).collect());
            test.network.nodes[0].pass_input(test.network.now, peers);
        } else {
            assert!(test.is_acknowledged(create_payment(1, 1, 1, 0)));
        }
        for reference in 0..5 {
            let (answer, delay_ms) = test.send_request([create_payment(0, 1, 1, reference)]);
            assert!(answer.is_ok() && delay_ms < 150, "{answer:?} after {delay_ms} ms");
        }
    }
}

/// Node 0 broadcasts a batch over trees whose inner nodes forward nothing, too late for a repair.
#[test]
fn the_next_proposers_depend_on_no_inner_node_of_a_tree() {
    let mut network = TestNetwork::new(140, 262_144);
    network.is_delivered = Box::new(|packet, node| {
        packet.relay.as_ref().is_none_or(|tree| tree.get_parent(node) == Some(tree.origin))
    });
    network.advance_clock(SLOT_MS - 150);
    let id = network.submit_payment(0, create_payment(0, 1, 5, 0));
    network.advance_clock(SLOT_MS);
    assert!(network.count_holders(&id) < 20);
    for proposer in &rank_proposers(&network.chain.spec, Slot(1))[..4] {
        assert_eq!(network.nodes[proposer.to_usize()].build_on_tip(1).0.ids.len(), 1);
    }
}

#[test]
fn relays_avoid_the_second_hop_for_some_slots_after_repairs() {
    let mut network = TestNetwork::new(140, 262_144);
    let (is_lossy, forwarded_count) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
    let (has_loss, counter) = (is_lossy.clone(), forwarded_count.clone());
    network.is_delivered = Box::new(move |packet, node| {
        let Some(tree) = &packet.relay else { return true };
        assert!(tree.origin_fanout <= RelayTree::MAX_FANOUT);
        let is_forwarded = tree.get_parent(node) != Some(tree.origin);
        counter.set(counter.get() + usize::from(is_forwarded));
        !(is_forwarded && has_loss.get())
    });
    // The inner nodes forward nothing in the second round.
    for (round, (slot, is_tree_expected)) in
        (0..).zip([(0, true), (1, true), (2, false), (10, true)])
    {
        is_lossy.set(round == 1);
        forwarded_count.set(0);
        let payment = |origin| create_payment(origin as u64, 1, 5, round);
        let ids =
            Vec::from_iter((0..40).map(|origin| network.submit_payment(origin, payment(origin))));
        network.advance_clock(network.now + 100);
        assert_eq!(forwarded_count.get() > 0, is_tree_expected, "slot {slot}");
        assert!(is_lossy.get() || ids.iter().all(|id| network.count_holders(id) == 140));
        network.run_slot(0);
        if round == 2 {
            (3..10).for_each(|_| _ = network.run_slot(0));
        }
    }
}
