//! Batches hold whole transactions, on every path.

use slotfin_mempool::PoolInput;
use slotfin_mempool::wire::BatchPacket;
use slotfin_types::{Regions, Topic, Uplinks};

use super::*;
use crate::changes::enter_epoch;
use crate::fixture::{BAD_SIGNATURE, create_payment};
use crate::intake::TestIntake;

#[test]
fn the_largest_transaction_is_acknowledged_and_finalized_in_blocks_of_100() {
    for (path, node_count) in [("direct", 4), ("relay", 40), ("slow uplink", 4), ("observer", 4)] {
        let mut test = TestIntake { network: create_network(node_count, 100) };
        let network = &mut test.network;
        network.is_delivered = Box::new(|packet, _| {
            let batches = BatchPacket::decode(packet).filter(|_| packet.topic == Topic::Payments);
            assert!(
                batches
                    .iter()
                    .flat_map(|packet| &packet.batches)
                    .all(|batch| [1, 64].contains(&batch.payment_count()))
            );
            true
        });
        network.advance_clock(500);
        if path == "slow uplink" {
            let uplinks = Uplinks::new(&network.chain.spec.membership, &[2, 1_000, 1_000, 1_000]);
            assert!(uplinks.is_slow(NodeIndex(0)));
            for node in &network.nodes {
                node.pass_input(
                    500,
                    PoolInput::Topology { regions: Regions::default(), uplinks: uplinks.clone() },
                );
            }
        } else if path == "observer" {
            enter_epoch(network, |set| {
                set.nodes[0] = None;
                set.validators.retain(|validator| validator.node.0 > 0);
            });
        }
        // The grant window has 25 entries, of which the payment takes one.
        let entries =
            [vec![create_payment(0, 1, 5, 0)], network.encode_entries(&[create_largest(1)])]
                .concat();
        assert!(
            matches!(test.send_request(entries.clone()).0.as_deref(), Ok([Ok(_), Ok(_)])),
            "{path}"
        );
        test.network.isolated_nodes = [0].into();
        assert_eq!(test.network.run_slot(1).0.block.payments, entries, "{path}");
    }
}

#[test]
fn a_request_above_the_grant_window_is_admitted_in_the_order_of_its_lane() {
    let mut test = TestIntake { network: create_network(4, 1_000) };
    test.network.advance_clock(500);
    let transactions = chain_in_lane(1, [(); 12].map(|()| create_largest(1)));
    let answer = test.send_request(test.network.encode_entries(&transactions)).0.unwrap();
    assert!(answer.len() == 12 && answer.iter().all(Result::is_ok), "{answer:?}");
    assert_eq!(list_outcomes(&test.network.run_slot(1).0), [Outcome::Paid; 12]);
}

#[test]
fn a_batch_with_a_cut_or_altered_transaction_is_invalid_even_beside_its_stored_copy() {
    let (transaction, reference_network) =
        (create_transaction(1, create_transfers(0..2)), create_network(4, 1_000));
    let entries = reference_network.sign_entries(&transaction, 0);
    let mut altered = entries.clone();
    altered[1].amount += 1;
    let forged = reference_network.sign_entries(&transaction, BAD_SIGNATURE);
    for invalid in
        [entries[..3].to_vec(), entries[1..].to_vec(), entries[1..2].to_vec(), altered, forged]
    {
        let mut network = create_network(4, 1_000);
        network.submit_entries(0, entries.clone());
        network.advance_clock(100);
        network.inject_batch(0, invalid);
        network.inject_batch(1, vec![create_payment(0, 1, 5, 0)]);
        assert_eq!(network.count_pending(1), entries.len(), "the origin is ignored");
    }
}

#[test]
fn two_batches_of_one_packet_do_not_make_a_transaction_whole() {
    let network = create_network(4, 1_000);
    let entries = network.encode_entries(&[create_largest(1)]);
    let mut stream = BatchStream::new(network.chain.spec.chain_id, NodeIndex(3), 0);
    let batches = [&entries[..9], &entries[9..]]
        .map(|part| stream.seal_batch(&network.chain.get_keys(3), part.to_vec()));
    let parts = batches.iter().map(|batch| (&batch.seal, batch.payments.iter()));
    let packet = slotfin_mempool::wire::encode_batches(Slot(0), false, parts);
    network.nodes[0].handle_packet(0, NodeIndex(3), &packet);
    assert_eq!(network.sum_counter(|counters| counters.discarded_payments), 64);
}

#[test]
fn a_batch_before_the_activation_is_dropped_without_a_penalty_and_repaired_after_it() {
    let mut network = TestNetwork::new(4, 1_000);
    let mut spec = ChainSpec::clone(&network.chain.spec);
    spec.set.parameters.protocol_version = ProtocolVersion::TRANSACTIONS;
    let activate = |network: &mut TestNetwork, node: usize| {
        network.nodes[node].port.set_spec(Arc::new(spec.clone()), None);
        network.nodes[node].pass_events();
    };
    activate(&mut network, 0);
    assert_eq!(network.submit_transactions(0, &[create_largest(1)]), ["admitted"]);
    network.advance_clock(100);
    network.submit_payment(0, create_payment(0, 1, 5, 0));
    network.advance_clock(200);
    assert_eq!(network.count_pending(1), 1);
    activate(&mut network, 1);
    network.advance_clock(SLOT_MS - 1);
    assert_eq!([1, 2].map(|node| network.count_pending(node)), [65, 1]);
}

#[test]
fn a_retry_at_another_node_adopts_the_batch_or_copies_the_whole_transaction() {
    for has_spread in [true, false] {
        let mut test = TestIntake { network: create_network(4, 1_000) };
        let (network, transaction) = (&mut test.network, create_largest(1));
        network.advance_clock(500);
        let entries = network.sign_entries(&transaction, 0);
        let mut batch = BatchStream::new(network.chain.spec.chain_id, NodeIndex(1), 0)
            .seal_batch(&network.chain.get_keys(1), entries);
        // Peers do not take a batch with an invalid seal from node 0.
        batch.seal.signature[0] ^= u8::from(!has_spread);
        let (recipients, packet) = (vec![NodeIndex(0)], batch.to_packet(Slot(0)));
        network.submit_payment(2, create_payment(0, 1, 5, 0));
        network.deliver_packets(NodeIndex(1), vec![Outgoing { recipients, packet }]);
        network.advance_clock(2_000);
        network.isolated_nodes = [1].into();
        let entries = network.sign_entries(&transaction, 7);
        assert!(matches!(test.send_request(entries).0.as_deref(), Ok([Ok(_)])), "{has_spread}");
        assert_eq!(
            test.network.nodes[0].pool.get_stats().counters.sealed_batches,
            u64::from(!has_spread)
        );
        test.network.isolated_nodes.insert(0);
        let (executed, _) = test.network.run_slot(2);
        assert_eq!((executed.ids.len(), list_outcomes(&executed)), (65, vec![Outcome::Paid; 2]));
    }
}

#[test]
fn the_intake_log_restores_transactions_and_their_rows() {
    let mut network = create_network(4, 1_000);
    let transactions = chain_in_lane(1, [create_largest(1), create_largest(1)]);
    network.submit_transactions(0, &transactions);
    network.advance_clock(100);
    (0..4).for_each(|node| network.restart_node(node));
    let id = transactions[1].compute_id(&network.chain.spec.chain_id);
    assert_eq!(network.count_holders(&transactions[1].compute_row_id(&id, 61)), 4);
    assert_eq!(list_outcomes(&network.run_slot(2).0), [Outcome::Paid; 2]);
    assert_eq!((network.full_body_count, network.count_pending(0)), (0, 0));
}
