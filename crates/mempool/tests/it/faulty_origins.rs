//! Batches that no honest node would send. Node 0 is the faulty origin.

use std::sync::Arc;

use slotfin_ledger::prepare_payments;
use slotfin_mempool::wire::{
    BatchMessage, BatchRange, BatchStream, ControlMessage, OBSERVER_ORIGIN, Report, ReportedRange,
};
use slotfin_types::{Bitfield, NodeIndex, Outgoing, Packet, Payment, RelayTree, Slot};

use crate::blocks::omits_payments;
use crate::fixture::{BAD_SIGNATURE, SLOT_MS, TestChain, TestNode, create_payment};
use crate::network::TestNetwork;

/// The first batch of a stream of `origin`.
fn seal_batch(
    chain: &TestChain,
    origin: u32,
    stream_number: u32,
    payments: impl IntoIterator<Item = Payment>,
) -> BatchMessage {
    let mut stream = BatchStream::new(chain.spec.chain_id, NodeIndex(origin), stream_number);
    stream.seal_batch(&chain.get_keys(origin), Vec::from_iter(payments))
}

fn send_batch(
    network: &TestNetwork,
    recipients: impl IntoIterator<Item = u32>,
    batch: &BatchMessage,
) {
    let recipients = recipients.into_iter().map(NodeIndex).collect();
    let packet = batch.to_packet(Slot(network.now / SLOT_MS));
    network.deliver_packets(NodeIndex(0), vec![Outgoing { recipients, packet }]);
}

fn create_flood(batch_index: u32) -> impl Iterator<Item = Payment> {
    (0..250).map(move |sender| create_payment(sender, 0, 1, batch_index.into()))
}

/// Delivers `packet` of `origin` from `relay`, and returns the answers.
fn relay_packet(node: &TestNode, origin: u32, relay: u32, packet: &Packet) -> Vec<Outgoing> {
    let (origin, members) = (NodeIndex(origin), Bitfield::default());
    let tree = RelayTree {
        origin,
        origin_fanout: 1,
        fanout: 1,
        rotation: 0,
        members,
        spared: Default::default(),
        signature: None,
    };
    let packet = Packet { relay: Some(Arc::new(tree)), ..packet.clone() };
    node.handle_packet(10, NodeIndex(relay), &packet)
}

#[test]
fn a_relayed_request_is_dropped_and_a_repeated_one_is_served_once() {
    let chain = TestChain::new(40, 10, 100);
    let (node, batch) =
        (chain.start_node(5, 0), seal_batch(&chain, 3, 0, [create_payment(0, 1, 5, 0)]));
    let query = ControlMessage::Query(batch.seal.get_name()).to_packet(Slot(0));
    assert_eq!(relay_packet(&node, 3, 3, &query), []);
    let confirmations = relay_packet(&node, 3, 4, &batch.to_packet(Slot(0)));
    assert_eq!(confirmations[0].recipients, [NodeIndex(3)]);
    let request = ControlMessage::Request(vec![batch.seal.header.position]).to_packet(Slot(0));
    let count_answers =
        |origin| (0..500).flat_map(|_| relay_packet(&node, origin, 2, &request)).count();
    assert_eq!([0, 2].map(count_answers), [0, 1]);
    assert_eq!(
        node.handle_packet(SLOT_MS, NodeIndex(2), &request)
            .iter()
            .filter(|answer| answer.packet.topic == slotfin_types::Topic::Payments)
            .count(),
        1
    );
}

#[test]
fn an_invalid_batch_is_dropped_whole_and_bans_its_origin_and_no_relay() {
    let chain = TestChain::new(40, 10, 100);
    let node = chain.start_node(1, 0);
    for relay in 2..40 {
        let mut payments = [0, 1].map(|sender| create_payment(sender, 1, 5, relay.into()));
        payments[1].signature.0[0] = BAD_SIGNATURE;
        let packet = seal_batch(&chain, 0, relay, payments).to_packet(Slot(0));
        assert_eq!(relay_packet(&node, 0, relay, &packet), []);
    }
    assert_eq!(node.pool.get_stats().counters.verified_signatures, 2);
    relay_packet(
        &node,
        2,
        2,
        &seal_batch(&chain, 2, 0, [create_payment(0, 1, 5, 0)]).to_packet(Slot(0)),
    );
    assert_eq!(node.pool.get_stats().pending_payments, 1);
}

#[test]
fn an_origin_cannot_send_a_batch_under_the_name_of_another() {
    let chain = TestChain::new(40, 10, 100);
    let (node, batch) =
        (chain.start_node(1, 0), seal_batch(&chain, 2, 0, [create_payment(0, 1, 5, 0)]));
    let mut stream = BatchStream::new(chain.spec.chain_id, NodeIndex(2), 0);
    let forged = stream.seal_batch(&chain.get_keys(0), vec![create_payment(0, 1, 5, 1)]);
    for (origin, batch, expected_count) in [(0, &forged, 0), (0, &batch, 0), (3, &batch, 1)] {
        relay_packet(&node, origin, 2, &batch.to_packet(Slot(0)));
        assert_eq!(node.pool.get_stats().counters.received_batches, expected_count);
    }
}

#[test]
fn conflicting_batches_cause_no_download_of_a_body_and_leave_no_memory() {
    let mut network = TestNetwork::new(7, 1_000);
    network.advance_clock(SLOT_MS - 500);
    let honest_id = network.submit_payment(3, create_payment(9, 1, 5, 0));
    for peer in 1..7 {
        let mut stream = BatchStream::new(network.chain.spec.chain_id, NodeIndex(0), 0);
        for sender in 0..3 {
            let payment = Payment { expiry_slot: 3, ..create_payment(sender, 1, 5, peer.into()) };
            send_batch(
                &network,
                [peer],
                &stream.seal_batch(&network.chain.get_keys(0), vec![payment]),
            );
        }
    }
    let (first_block, _) = network.run_slot(1);
    assert!(first_block.ids.len() == 4 && first_block.ids.contains(&honest_id));
    assert_eq!(*network.run_slot(2).0.ids, [], "node 2 knows that its versions never spread");
    network.run_slot(3);
    assert_eq!(network.full_body_count, 0);
    assert!(network.nodes.iter().all(|node| node.pool.get_stats().stored_bytes == 0));
}

#[test]
fn a_batch_with_a_false_seal_is_not_repaired_but_its_block_resolves() {
    let mut network = TestNetwork::new(4, 1_000);
    let mut batch = seal_batch(&network.chain, 0, 0, [create_payment(0, 1, 5, 0)]);
    batch.seal.signature[0] ^= 1;
    let id = batch.payments[0].compute_id(&network.chain.spec.chain_id);
    send_batch(&network, [1], &batch);
    network.advance_clock(SLOT_MS - 1);
    assert_eq!(network.count_holders(&id), 1);
    assert_eq!((&**network.run_slot(1).0.ids, network.full_body_count), (&[id][..], 0));
}

#[test]
fn repaired_batches_are_charged_to_their_origin_and_not_to_the_node_that_served_them() {
    let mut network = TestNetwork::new(4, 1_024);
    for index in 0..60 {
        send_batch(&network, [1], &seal_batch(&network.chain, 0, index, create_flood(index)));
    }
    network.isolated_nodes = [0].into();
    network.advance_clock(3 * SLOT_MS);
    let stats = network.nodes[2].pool.get_stats();
    assert!((1_500..3_000).contains(&stats.pending_payments), "{stats:?}");

    let results = network.nodes[1].submit_payments(network.now, create_flood(99).take(100));
    let (block, _) = network.run_slot(2);
    assert!(results.iter().all(|result| block.ids.contains(&result.unwrap().id)));
}

#[test]
fn payments_of_senders_without_an_account_are_neither_repaired_nor_proposed() {
    let mut network = TestNetwork::new(4, 1_000);
    let payment = create_payment(5_000, 1, 5, 0);
    let id = payment.compute_id(&network.chain.spec.chain_id);
    send_batch(&network, [1, 2], &seal_batch(&network.chain, 0, 0, [payment]));
    let funding_id = network.submit_payment(3, create_payment(0, 5_000, 5, 0));
    assert_eq!((&**network.run_slot(1).0.ids, network.count_holders(&id)), (&[funding_id][..], 2));
    assert_eq!(*network.run_slot(3).0.ids, [id], "the origin may have been one block ahead");
}

#[test]
fn an_origin_that_ignores_admission_is_restricted_to_its_share() {
    for (flood_batch_count, is_funded, is_penalty_expected) in
        [(4, true, false), (4, false, true), (12, true, true)]
    {
        let mut network = TestNetwork::new(4, 1_000);
        let mut block_sizes = Vec::new();
        for slot in 0..5 {
            let payment = create_payment(if is_funded { 0 } else { 5_000 }, 1, 5, slot.into());
            send_batch(&network, 1..4, &seal_batch(&network.chain, 0, 1_000 + slot, [payment]));
            for index in (100 * slot..).take(flood_batch_count) {
                send_batch(
                    &network,
                    1..4,
                    &seal_batch(&network.chain, 0, index, create_flood(index)),
                );
            }
            block_sizes.push(network.run_slot(1).0.ids.len());
        }
        let penalized_count = network.nodes[1].pool.get_stats().penalized_origins;
        assert_eq!(penalized_count, usize::from(is_penalty_expected));
        assert_eq!(block_sizes[4] <= 251, is_penalty_expected, "{block_sizes:?}");
    }
}

#[test]
fn a_resubmitted_payment_does_not_wait_in_the_batch_of_a_faulty_origin() {
    for (flood_batch_count, other_sender) in [(10, 1), (0, 5_000)] {
        let (mut network, payment) = (TestNetwork::new(4, 1_024), create_payment(999, 1, 5, 0));
        for index in 0..flood_batch_count {
            send_batch(&network, 1..4, &seal_batch(&network.chain, 0, index, create_flood(index)));
        }
        let batch =
            seal_batch(&network.chain, 0, 99, [payment, create_payment(other_sender, 1, 5, 0)]);
        send_batch(&network, 1..4, &batch);
        let receipt = ControlMessage::Confirmation(vec![batch.seal.get_name()]).to_packet(Slot(0));
        network.deliver_packets(NodeIndex(0), vec![Outgoing::to_node(NodeIndex(1), receipt)]);
        network.advance_clock(1_000);
        let id = network.submit_payment(1, payment);
        assert!(network.run_slot(2).0.ids.contains(&id));
    }
}

#[test]
fn a_resubmitted_payment_of_an_unfunded_sender_enters_no_honest_batch() {
    let (mut network, unfunded) = (TestNetwork::new(4, 1_024), create_payment(5_000, 1, 5, 0));
    send_batch(&network, 1..4, &seal_batch(&network.chain, 0, 0, [unfunded]));
    network.nodes[1].submit_payments(0, [unfunded]);
    let id = network.submit_payment(1, create_payment(0, 1, 5, 0));
    assert_eq!(*network.run_slot(2).0.ids, [id]);
}

#[test]
fn old_batches_that_no_peer_reports_fill_only_a_small_part_of_a_block() {
    let mut network = TestNetwork::new(7, 16_384);
    for index in 0..20 {
        send_batch(&network, [1], &seal_batch(&network.chain, 0, index, create_flood(index)));
    }
    network.isolated_nodes = [1].into();
    assert!((250..=500).contains(&network.run_slot(1).0.ids.len()));
}

#[test]
fn a_replicated_batch_is_not_proposed_after_a_conflicting_one() {
    let mut network = TestNetwork::new(7, 1_000);
    network.advance_clock(SLOT_MS - 500);
    for (nonce, recipients) in [(0, 1..4), (1, 4..7)] {
        let batch = seal_batch(&network.chain, 0, 0, [create_payment(0, 1, 5, nonce)]);
        send_batch(&network, recipients, &batch);
    }
    assert_eq!(network.run_slot(1).0.ids.len(), 1);
    assert_eq!(*network.run_slot(4).0.ids, []);
}

#[test]
fn a_forged_batch_does_not_displace_an_observer_s_confirmed_one_after_a_restart() {
    let mut network = TestNetwork::new(4, 1_000);
    let (chain_id, observer) = (network.chain.spec.chain_id, NodeIndex(4));
    let [forged, authentic] = [0, 1].map(|reference| {
        let mut stream = BatchStream::new(chain_id, OBSERVER_ORIGIN, 7);
        stream.seal_batch(&network.chain.get_keys(0), vec![create_payment(0, 1, 5, reference)])
    });
    let range =
        ReportedRange { range: BatchRange::from_seals([&forged.seal])[0], mean_payment_count: 1 };
    let report = ControlMessage::Report(Report { period_index: 0, ranges: vec![range] });
    let node = &network.nodes[1];
    node.handle_packet(0, NodeIndex(0), &report.to_packet(Slot(0)));
    node.handle_tick(600);
    node.handle_packet(600, NodeIndex(0), &forged.to_packet(Slot(0)));
    node.handle_tick(620);
    assert_eq!(node.pool.get_stats().counters.received_batches, 1);
    let mut answers = node.handle_packet(640, observer, &authentic.to_packet(Slot(0)));
    answers.extend(node.handle_tick(660));
    assert!(answers.iter().any(|answer| answer.recipients == [observer]));
    network.restart_node(1);
    assert_eq!(network.count_holders(&authentic.payments[0].compute_id(&chain_id)), 1);
}

/// Submits 100 payments to `origin`, and waits until they are broadcast.
fn submit_hundred(network: &mut TestNetwork, origin: usize) {
    let now = network.now;
    let payments = (0..100).map(|sender| create_payment(300 + sender, 0, 1, now));
    network.nodes[origin].submit_payments(now, payments);
    network.advance_clock(now + 60);
}

/// Node 2 has a backlog of 300 payments. Node 0 sends expiring batches too late for a grant, and they
/// take the half of the block that otherwise goes to that backlog.
#[test]
fn voters_accept_a_block_whose_backlog_is_displaced_by_expiring_batches() {
    for expiry_slot in [20, 2] {
        let mut network = TestNetwork::new(10, 1_000);
        (0..13).for_each(|_| submit_hundred(&mut network, 2));
        network.run_slot(3);
        (3..10).for_each(|origin| submit_hundred(&mut network, origin));
        network.advance_clock(2 * SLOT_MS - 1_000);
        for index in 0..3 {
            let payments = create_flood(index).map(|payment| Payment { expiry_slot, ..payment });
            send_batch(&network, 1..10, &seal_batch(&network.chain, 0, index, payments));
        }
        network.advance_clock(2 * SLOT_MS);
        let block = network.nodes[3].build_on_tip(2).0;
        let is_rejected = omits_payments(&mut network, &block);
        assert!(!is_rejected || expiry_slot == 2, "a distant expiry displaces the backlog");
        assert!(!is_rejected, "voters accept an honest block");
    }
}

/// Node 0's batches reach six of ten nodes before node 2's backlog does. Their false seals prevent a
/// repair, so they are the proposer's oldest batches, and no voter expects them.
#[test]
fn voters_accept_a_block_whose_backlog_is_displaced_by_older_batches_without_a_quorum() {
    let mut network = TestNetwork::new(10, 1_000);
    for index in 0..3 {
        let payments = create_flood(index).map(|payment| Payment { expiry_slot: 20, ..payment });
        let mut batch = seal_batch(&network.chain, 0, index, payments);
        batch.seal.signature[0] ^= 1;
        send_batch(&network, 4..10, &batch);
    }
    (0..13).for_each(|_| submit_hundred(&mut network, 2));
    network.run_slot(3);
    (3..10).for_each(|origin| submit_hundred(&mut network, origin));
    network.advance_clock(2 * SLOT_MS);
    let proposal = network.nodes[4].build_on_tip(2);
    network.import_proposal(1, &proposal);
    let voter = &network.nodes[1];
    assert!(!voter.port.omits_payments(network.now, &voter.ledger, &proposal.0));
}

/// Node 0 proposes its own expiring batches in slot 2, and omits a payment that has missed slot 1.
#[test]
fn expiring_batches_excuse_no_omission_within_a_share() {
    for is_omitted in [false, true] {
        let (mut network, payment) = (TestNetwork::new(10, 1_000), create_payment(999, 1, 5, 0));
        let mut proposer = network.chain.start_node(0, 1);
        network.submit_payment(2, payment);
        network.advance_clock(SLOT_MS);
        let empty = proposer.build_on_tip(1);
        proposer.finalize_block(&empty.0);
        network.import_proposal(1, &empty);
        network.nodes[1].finalize_block(&empty.0);
        network.advance_clock(2 * SLOT_MS - 1_000);
        let mut payments = Vec::from_iter((!is_omitted).then_some(payment));
        for index in 0..3 {
            let flood = create_flood(index).map(|payment| Payment { expiry_slot: 2, ..payment });
            let batch = seal_batch(&network.chain, 0, index, flood);
            send_batch(&network, 1..10, &batch);
            payments.extend(batch.payments.iter().copied());
        }
        network.advance_clock(2 * SLOT_MS);
        let (state, parent_root) = (proposer.ledger.get_reader(), proposer.get_tip_root());
        let prepared = prepare_payments(&network.chain.spec.chain_id, &state, &payments);
        let (block, _) = (proposer.ledger)
            .build_block(Slot(2), NodeIndex(0), parent_root, 1_000, |_| vec![&prepared])
            .unwrap();
        assert_eq!(block.ids.len(), payments.len());
        assert_eq!(omits_payments(&mut network, &block), is_omitted);
    }
}
