//! Batches of nodes outside the validator set, whose signatures no member can verify.

use slotfin_mempool::wire::{BatchStream, ControlMessage, OBSERVER_ORIGIN};
use slotfin_mempool::{Overload, Refusal};
use slotfin_types::{NodeIndex, Payment, Slot, Topic};

use crate::changes::enter_epoch;
use crate::fixture::create_payment;
use crate::network::TestNetwork;

#[test]
fn an_observer_cannot_replace_the_confirmed_batch_of_another() {
    let mut network = TestNetwork::new(4, 1_000);
    network.is_delivered = Box::new(|packet, _| {
        assert!(packet.topic == Topic::Payments || ControlMessage::decode(packet).is_some());
        true
    });
    let payments = [0, 1].map(|reference| create_payment(0, 1, 5, reference));
    for (observer, payment) in [4, 5].into_iter().zip(payments) {
        let batch = BatchStream::new(network.chain.spec.chain_id, OBSERVER_ORIGIN, 7)
            .seal_batch(&network.chain.get_keys(observer), vec![payment]);
        for index in 0..4 {
            let (node, packet) = (&network.nodes[index], batch.to_packet(Slot(0)));
            node.handle_packet(0, NodeIndex(observer), &packet);
            // The log does not say which observer sent a batch.
            let log = node.log.take();
            let restarted = network.chain.start_node(index as u32, observer as u8);
            for write in &log {
                let (payments, seals) = (write.to_payments(), write.encode_seals());
                restarted.machine.borrow_mut().restore_record(
                    Default::default(),
                    0,
                    &payments,
                    &seals,
                );
            }
            restarted.log.replace(log);
            network.nodes[index] = restarted;
        }
    }
    let blocks = [1, 2].map(|proposer| network.run_slot(proposer).0.block);
    assert!(blocks.iter().any(|block| block.payments.contains(&payments[0])));
    assert_eq!(network.full_body_count, 0);
}

#[test]
fn a_removed_node_gets_confirmations_under_an_observer_s_index() {
    let mut network = TestNetwork::new(4, 1_000);
    enter_epoch(&mut network, |set| {
        set.nodes[3] = None;
        set.validators.retain(|validator| validator.node.0 < 3);
    });
    for (time, session_index) in [(100, NodeIndex(3)), (200, NodeIndex(4))] {
        network.nodes[3].submit_payments(time - 50, [create_payment(0, 1, 5, time)]);
        let packets = network.nodes[3].handle_tick(time);
        let batch =
            packets.iter().find(|outgoing| outgoing.packet.topic == Topic::Payments).unwrap();
        let answers = network.nodes[0].handle_packet(time, session_index, &batch.packet);
        assert!(
            answers.iter().any(|answer| answer.recipients == [session_index]),
            "{session_index}"
        );
    }
}

#[test]
fn an_observer_refuses_a_short_expiry_only_after_large_blocks() {
    let mut network = TestNetwork::new(4, 1_000);
    network.nodes.push(network.chain.start_node(4, 0));
    let payment = Payment { expiry_slot: 3, ..create_payment(0, 1, 5, 1) };
    network.submit_payment(4, payment);
    network.nodes[0].submit_payments(0, (0..600).map(|sender| create_payment(sender, 1, 5, 0)));
    network.run_slot(0);
    let results = network.nodes[4].submit_payments(network.now, [Payment { amount: 6, ..payment }]);
    assert!(matches!(results[0], Err(Refusal::Overloaded(Overload::Expiry { .. }))));
}
