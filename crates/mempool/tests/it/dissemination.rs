use slotfin_mempool::{PoolTime, Resolution};
use slotfin_types::{NodeIndex, Outcome, Payment, Topic};

use crate::fixture::{OPENING_BALANCE, SLOT_MS, create_payment, create_resolver};
use crate::network::TestNetwork;

#[test]
fn duplicates_are_verified_and_included_once_and_a_double_spend_is_declined() {
    let mut network = TestNetwork::new(12, 1_000);
    for node in 0..12 {
        network.submit_payment(node, create_payment(0, 1, 5, 0));
    }
    network.submit_payment(0, create_payment(2, 3, OPENING_BALANCE, 0));
    network.submit_payment(1, create_payment(2, 4, OPENING_BALANCE, 0));
    let (built, _) = network.run_slot(5);
    assert_eq!(built.block.outcomes, [Outcome::Paid, Outcome::Paid, Outcome::InsufficientFunds]);
    assert_eq!(network.full_body_count, 0);
    for stats in network.nodes.iter().map(|node| node.pool.get_stats()) {
        assert_eq!((stats.counters.verified_signatures, stats.stored_bytes), (3, 0));
    }
}

#[test]
fn a_manifest_has_one_range_for_each_origin() {
    let mut network = TestNetwork::new(80, 1_000);
    for step in 0..4 {
        for node in 0..80 {
            network.submit_payment(node, create_payment(node as u64, 1, 5, step));
        }
        network.advance_clock(network.now + 500);
    }
    let (built, manifest) = network.run_slot(7);
    assert_eq!((built.ids.len(), manifest.len(), network.full_body_count), (320, 8 + 80 * 30, 0));
    assert_eq!(network.sum_counter(|counters| counters.requested_batches), 0);
}

#[test]
fn a_payment_just_before_the_slot_boundary_is_in_the_next_block() {
    let mut network = TestNetwork::new(2, 10_000);
    for time in SLOT_MS - 100..SLOT_MS {
        network.advance_clock(time);
        network.submit_payment(0, create_payment(0, 1, 5, time));
    }
    assert_eq!(network.run_slot(1).0.ids.len(), 100);
    assert!(network.nodes[0].pool.get_stats().counters.sealed_batches < 16);
}

#[test]
fn a_batch_that_reached_one_peer_reaches_all_without_its_origin() {
    let mut network = TestNetwork::new(8, 1_000);
    network.isolated_nodes = (2..8).collect();
    let id = network.submit_payment(0, create_payment(0, 1, 5, 0));
    network.advance_clock(100);
    assert_eq!(network.count_holders(&id), 2);
    network.isolated_nodes = [0].into();
    network.advance_clock(2 * SLOT_MS);
    assert_eq!(network.count_holders(&id), 8);
}

#[test]
fn missing_batches_of_a_manifest_come_from_the_proposer() {
    let mut network = TestNetwork::new(3, 1_000);
    network.isolated_nodes = [2].into();
    let id = network.submit_payment(0, create_payment(0, 1, 5, 0));
    network.advance_clock(SLOT_MS);
    network.isolated_nodes = [0].into();
    assert_eq!(network.count_holders(&id), 2);
    assert_eq!(*network.run_slot(1).0.ids, [id]);
    assert_eq!(network.full_body_count, 0);
}

#[test]
fn a_large_network_fetches_a_proposal_s_batches_without_a_timeout_and_mostly_from_distributors() {
    let mut network = TestNetwork::new(200, 1_000);
    // Only the origin and the proposer, node 1, hold the batch.
    network.is_delivered = Box::new(|packet, node| packet.topic == Topic::Payments && node.0 < 2);
    network.advance_clock(SLOT_MS - 100);
    let payments = [create_payment(0, 1, 5, 0)];
    let id = network.nodes[0].submit_payments(network.now, payments)[0].unwrap().id;
    network.nodes[0].handle_tick(SLOT_MS - 50);
    let write = network.nodes[0].log.take().pop().unwrap();
    let time = PoolTime::from_clock(network.now);
    network.nodes[1].machine.borrow_mut().restore_record(time, 0, &payments, &write.encode_seals());
    network.isolated_nodes = (0..200).collect();
    network.advance_clock(SLOT_MS);
    let proposal @ (built, _) = &network.nodes[1].build_on_tip(1);
    assert_eq!((&built.ids[..], network.count_holders(&id)), (&[id][..], 2));

    network.isolated_nodes.clear();
    network.is_delivered = Box::new(|_, _| true);
    for index in 2..200 {
        let (header, node) = (&built.block.header, &mut network.nodes[index]);
        let resolver = &mut create_resolver(proposal);
        if let Resolution::Missing { .. } = node.port.resolve_manifest(SLOT_MS, header, resolver) {
            node.port.request_batches(SLOT_MS, header, resolver);
            node.pass_events();
        }
        network.deliver_packets(NodeIndex(index as u32), network.nodes[index].take_packets());
    }
    assert_eq!(network.count_holders(&id), 200);
    let deliveries = network.deliveries.take();
    let served_count = deliveries.iter().filter(|sent| **sent == (NodeIndex(1), Topic::Payments));
    assert!((62..=64).contains(&served_count.count()));
}

#[test]
fn restored_payments_without_seals_are_broadcast_unless_they_were_finalized() {
    let mut network = TestNetwork::new(2, 1_000);
    let payments = [0, 1].map(|reference| create_payment(0, 1, 5, reference));
    network.submit_payment(0, payments[0]);
    let (finalized, _) = network.run_slot(1);
    let unsent_id = network.submit_payment(0, payments[1]);

    let mut restarted = network.chain.start_node(0, 1);
    restarted.machine.borrow_mut().restore_record(
        PoolTime::from_clock(network.now),
        0,
        &payments,
        &[],
    );
    assert!(restarted.pool.contains_payment(&unsent_id));
    restarted.ledger.import_block(finalized.block.clone()).unwrap();
    restarted.finalize_block(&finalized);
    network.nodes[0] = restarted;
    assert_eq!(*network.run_slot(1).0.ids, [unsent_id]);
    assert_eq!((network.full_body_count, network.nodes[0].pool.get_stats().stored_bytes), (0, 0));
}

#[test]
fn an_orphaned_block_returns_its_payments_although_their_origin_is_gone() {
    let mut network = TestNetwork::new(3, 1_000);
    network.isolated_nodes = [2].into();
    let id = network.submit_payment(0, create_payment(0, 1, 5, 0));
    network.advance_clock(SLOT_MS);
    let orphan = network.nodes[0].build_on_tip(1);
    assert_eq!(*network.nodes[1].import_manifest(&orphan).unwrap().ids, [id]);
    (network.isolated_nodes, network.now) = ([0].into(), SLOT_MS - 1);
    assert_eq!(*network.run_slot(2).0.ids, []);
    assert_eq!(*network.run_slot(2).0.ids, [id]);
}

#[test]
fn the_batch_of_an_observer_spreads_without_the_observer() {
    let mut network = TestNetwork::new(4, 1_000);
    network.nodes.push(network.chain.start_node(4, 0));
    network.isolated_nodes = [2, 3].into();
    let id = network.submit_payment(4, create_payment(0, 1, 5, 0));
    network.advance_clock(100);
    network.isolated_nodes = [4].into();
    assert_eq!(*network.run_slot(3).0.ids, [id]);
}

#[test]
fn a_payment_stays_pending_until_a_block_of_its_expiry_slot_is_finalized() {
    let mut network = TestNetwork::new(3, 1_000);
    network.isolated_nodes = [0].into();
    let id = network.submit_payment(0, Payment { expiry_slot: 2, ..create_payment(0, 1, 5, 0) });
    network.run_slot(1);
    network.advance_clock(10 * SLOT_MS);
    assert_eq!(network.count_holders(&id), 1);
    assert_eq!(*network.run_slot(0).0.ids, []);
    assert_eq!(network.count_holders(&id), 0);
}
