//! Which transactions a block may hold, and in which order.

use std::sync::Arc;

use slotfin_ledger::{BlockError, prepare_payments};
use slotfin_types::*;

use super::network::*;
use crate::fixture::create_payment;

/// Imports a child of the tip whose entries all have the outcome `Paid`.
fn import_entries(network: &mut Network, payments: Vec<Payment>) -> Result<(), BlockError> {
    let (empty, _) = network.build_block(network.get_tip_root(), &[], 0);
    let outcomes = vec![Outcome::Paid; payments.len()];
    let mut block = Block { payments, outcomes, ..Block::clone(&empty.block) };
    block.header.payment_count = block.payments.len() as u32;
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    network.ledger.import_block(Arc::new(block)).map(drop)
}

#[test]
fn blocks_hold_transactions_only_after_the_activating_block() {
    let mut network = Network::from_genesis([100]);
    let entries = network.encode_entries(&create_transaction(0, &[create_transfer(1, 1)]));
    let error = import_entries(&mut network, entries.clone()).unwrap_err();
    assert!(error.to_string().contains("protocol_version"), "{error}");
    let (empty, _) = network.build_block(network.get_tip_root(), &[&entries], 10);
    let prepared =
        prepare_payments(&network.chain.spec.chain_id, &network.ledger.get_reader(), &entries);
    assert!(empty.block.payments.is_empty());
    let inclusions = network.ledger.inspect_inclusions(&empty.root, |get_inclusion| {
        Vec::from_iter(prepared.iter().map(get_inclusion))
    });
    assert_eq!(inclusions, Some(vec![slotfin_ledger::Inclusion::Impossible; prepared.len()]));

    assert_eq!(network.activate_transactions(&entries).payments, []);
    assert_eq!(network.finalize_entries(&entries).payments, entries);
    let summary = network.ledger.take_snapshot().encode_chunk(0).unwrap();
    assert_eq!(summary[0], 2, "a state without records keeps its summary's format");
}

#[test]
fn a_block_lists_payments_and_then_transactions_by_lane_count() {
    let mut network = Network::new([100]);
    let transaction = create_transaction(0, &[create_transfer(1, 1)]);
    let first = move_to_lane(transaction.clone(), 1, LaneRecord::default());
    let second = move_to_lane(transaction, 1, first.compute_next_lane(PaymentId::default()));
    let [first, second] = [first, second].map(|transaction| network.encode_entries(&transaction));
    let payment = vec![create_payment(0, 1, 1, 0)];
    let mut foreign_row = first.clone();
    foreign_row[1].amount = 50;
    for units in [
        [&second[..], &first].concat(),
        [&first[..], &payment].concat(),
        [&first[..], &first].concat(),
        first[..2].to_vec(),
        first[1..].to_vec(),
        first[1..2].to_vec(),
        foreign_row,
    ] {
        assert!(matches!(import_entries(&mut network, units), Err(BlockError::Invalid(_))));
    }
    let block = network.finalize_entries(&[&second[..], &first, &second, &payment].concat());
    assert_eq!(block.payments, [payment, first.clone(), second].concat());
    assert_eq!(block.outcomes, [Outcome::Paid; 7]);
    assert_eq!(network.finalize_entries(&first).payments, []);
}

#[test]
fn selection_skips_a_cut_transaction_and_stops_at_one_that_does_not_fit() {
    let mut network = Network::new([1_000]);
    let [first, second] = [1, 2].map(|amount| {
        network.encode_entries(&create_transaction(0, &vec![create_transfer(1, amount); 62]))
    });
    let groups = [&second[..30], &second[30..], &first, &second, &[create_payment(0, 1, 1, 0)]];
    let (built, used_groups) = network.build_block(network.get_tip_root(), &groups, 100);
    assert_eq!(built.block.payments, first);
    assert_eq!(used_groups, [false, false, true, false, false]);
}
