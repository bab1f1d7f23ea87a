//! A payment that node 1 has sent is submitted again at node 0.

use slotfin_mempool::wire::{BatchMessage, BatchStream, ControlMessage};
use slotfin_mempool::{ClientId, PoolInput};
use slotfin_types::{NodeIndex, Outgoing, Packet, Payment, Slot, Topic};

use crate::fixture::{BAD_SIGNATURE, SLOT_MS, create_payment};
use crate::intake::TestIntake;
use crate::network::TestNetwork;

const ORIGIN: NodeIndex = NodeIndex(1);

fn count_sealed_batches(test: &TestIntake) -> u64 {
    test.network.nodes[0].pool.get_stats().counters.sealed_batches
}

fn seal_batch(network: &TestNetwork, stream_number: u32, payments: Vec<Payment>) -> BatchMessage {
    BatchStream::new(network.chain.spec.chain_id, ORIGIN, stream_number)
        .seal_batch(&network.chain.get_keys(ORIGIN.0), payments)
}

/// Delivers `packet` from a faulty origin, whose pool has no part in it.
fn send_packet(network: &TestNetwork, recipients: &[u32], packet: Packet) {
    let recipients = recipients.iter().copied().map(NodeIndex).collect();
    network.deliver_packets(ORIGIN, vec![Outgoing { recipients, packet }]);
}

#[test]
fn a_retry_is_acknowledged_without_a_second_broadcast() {
    for node_count in [4, 40, 150] {
        let mut test = TestIntake::new(node_count, []);
        let payments = Vec::from_iter((0..100).map(|sender| create_payment(sender, 1, 5, 0)));
        test.network.nodes[1].submit_payments(500, payments.clone());
        test.network.advance_clock(1_500);
        test.network.isolated_nodes = [1].into();
        test.network.deliveries.take();
        assert!(test.send_request(payments).0.unwrap().iter().all(Result::is_ok));
        test.network.isolated_nodes = [0, 1].into();
        assert_eq!(test.network.run_slot(2).0.ids.len(), 100);
        let deliveries = test.network.deliveries.take();
        assert!(deliveries.iter().all(|(_, topic)| *topic != Topic::Payments), "{node_count}");
        assert_eq!(count_sealed_batches(&test), 0);
    }
}

#[test]
fn a_retry_needs_the_grants_of_a_quorum_and_a_valid_signature() {
    let (mut test, payment) = (TestIntake::new(7, 4..7), create_payment(0, 1, 5, 0));
    test.network.submit_payment(1, payment);
    test.network.advance_clock(600);
    assert!(test.send_request([payment]).0.is_err(), "four of seven nodes hold the batch");
    test.network.isolated_nodes.clear();
    test.network.advance_clock(3_000);
    let mut forged = payment;
    forged.signature.0[0] = BAD_SIGNATURE;
    assert_eq!([forged, payment].map(|payment| test.is_acknowledged(payment)), [false, true]);
    assert_eq!(count_sealed_batches(&test), 0);
}

#[test]
fn a_retry_is_copied_if_the_first_batch_does_not_spread() {
    let (mut test, payment) = (TestIntake::new(4, []), create_payment(0, 1, 5, 0));
    let mut batch = seal_batch(&test.network, 0, vec![payment]);
    // Peers do not take such a batch from node 0.
    batch.seal.signature[0] ^= 1;
    send_packet(&test.network, &[0], batch.to_packet(Slot(0)));
    test.network.submit_payment(2, create_payment(1, 1, 5, 0));
    test.network.advance_clock(1_500);
    assert!(test.is_acknowledged(payment));
    assert_eq!(count_sealed_batches(&test), 1);
}

/// The origin demotes the adopted batch, and has itself restricted to its share, which it fills.
#[test]
fn a_faulty_origin_cannot_delay_an_adopted_batch_after_the_entry_node_has_failed() {
    let mut test = TestIntake { network: TestNetwork::new(4, 1_000) };
    let payment = create_payment(0, 1, 5, 0);
    let create_flood =
        |reference| Vec::from_iter((0..250).map(|sender| create_payment(sender, 1, 5, reference)));
    let batches = [create_flood(1), create_flood(2), create_flood(3), vec![payment]];
    let batches = Vec::from_iter((0..).zip(batches).map(|(number, payments)| {
        let batch = seal_batch(&test.network, number, payments);
        send_packet(&test.network, &[0, 2, 3], batch.to_packet(Slot(0)));
        batch
    }));
    test.network.advance_clock(1_000);
    assert!(test.is_acknowledged(payment));
    assert_eq!(count_sealed_batches(&test), 0);

    let network = &mut test.network;
    network.isolated_nodes = [0].into();
    let unfunded = seal_batch(network, 9, vec![create_payment(5_000, 1, 5, 0)]);
    send_packet(network, &[2, 3], unfunded.to_packet(Slot(0)));
    let demotion = ControlMessage::Demotion(batches[3].seal.get_name());
    send_packet(network, &[2, 3], demotion.to_packet(Slot(0)));
    network.isolated_nodes = [0, 1].into();
    network.nodes[1] = network.chain.start_node(1, 1);
    assert_eq!(*network.run_slot(1).0.ids, [], "the origin's own block");
    assert!(network.run_slot(2).0.block.payments.contains(&payment));
}

#[test]
fn the_entry_node_seals_a_retried_payment_that_two_blocks_omit() {
    let (mut test, payment) = (TestIntake::new(4, []), create_payment(0, 1, 5, 0));
    let batch = seal_batch(&test.network, 0, vec![payment]);
    send_packet(&test.network, &[0, 2, 3], batch.to_packet(Slot(0)));
    test.network.advance_clock(600);
    assert!(test.is_acknowledged(payment));
    test.network.isolated_nodes = [1].into();
    for expected_count in [0, 1] {
        test.network.run_slot(1);
        test.network.advance_clock(test.network.now + SLOT_MS / 4);
        assert_eq!(count_sealed_batches(&test), expected_count);
    }
    assert_eq!(test.network.run_slot(2).0.block.payments, [payment]);
}

/// Nodes 5 and 6 get another batch at the same position, so they never propose the adopted one.
#[test]
fn a_retried_payment_is_in_time_although_its_origin_equivocates_and_the_entry_node_fails() {
    for proposers in [&[5, 2][..], &[5, 6, 1, 5]] {
        let (mut test, payment) = (TestIntake::new(7, [1]), create_payment(0, 1, 5, 0));
        let adopted = seal_batch(&test.network, 0, vec![payment]);
        let rival = seal_batch(&test.network, 0, vec![create_payment(1, 1, 5, 0)]);
        for (nodes, batch) in [(&[0, 2, 3, 4][..], &adopted), (&[5, 6], &rival)] {
            for node in nodes {
                test.network.nodes[*node].handle_packet(500, ORIGIN, &batch.to_packet(Slot(0)));
            }
        }
        let network = &mut test.network;
        network.advance_clock(520);
        network.nodes[0].pass_input(520, PoolInput::Submit(0, ClientId(0), vec![payment]));
        network.advance_clock(550);
        let confirmation = ControlMessage::Confirmation(vec![adopted.seal.get_name()]);
        network.nodes[0].handle_packet(550, ORIGIN, &confirmation.to_packet(Slot(0)));
        let (_, answer) = network.nodes[0].machine.get_mut().poll_answer().unwrap();
        assert!(answer.unwrap()[0].is_ok() && count_sealed_batches(&test) == 0);

        test.network.isolated_nodes = [0, 1].into();
        let is_included =
            Vec::from_iter(proposers.iter().map(|proposer| {
                test.network.run_slot(*proposer).0.block.payments.contains(&payment)
            }));
        assert_eq!(
            is_included.iter().position(|is_included| *is_included),
            Some(proposers.len() - 1)
        );
    }
}
