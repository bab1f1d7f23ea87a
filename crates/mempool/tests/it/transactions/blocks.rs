//! Selection, manifests and the omission rule.

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_types::{Change, Name, ParameterUpdate, SignedChange};

use super::*;
use crate::changes::enter_epoch;
use crate::fixture::create_payment;

#[test]
fn prefixes_and_duplicates_give_every_node_the_same_whole_transactions() {
    for seed in 0..8 {
        let (mut network, mut rng) = (create_network(4, 16_384), ChaCha8Rng::seed_from_u64(seed));
        let units =
            Vec::from_iter((0..40).map(|sender| match rng.random_range(0..63) {
                0..20 if rng.random() => vec![create_payment(sender, 1, 5, 0)],
                count => network.encode_entries(&[create_transaction(
                    sender,
                    create_transfers(0..count.max(1)),
                )]),
            }));
        network.submit_entries(0, units[..30].concat());
        network.submit_entries(1, units[20..].concat());
        network.advance_clock(100);
        enter_epoch(&mut network, |set| set.parameters.max_block_payments = 300);
        let mut included = Vec::new();
        for slot in 0..8 {
            let (executed, _) = network.run_slot(slot % 4);
            assert!(executed.ids.len() <= 300);
            included.extend(split_units(&executed.block.payments).map(<[_]>::to_vec));
        }
        assert!(
            included.len() == 40 && units.iter().all(|unit| included.contains(unit)),
            "seed {seed}"
        );
        assert_eq!((network.full_body_count, network.count_pending(3)), (0, 0), "seed {seed}");
    }
}

#[test]
fn a_lane_that_is_reordered_in_transit_applies_in_one_block() {
    let mut network = create_network(4, 1_000);
    for (node, transaction) in
        chain_in_lane(1, [(); 4].map(|()| create_largest(1))).into_iter().enumerate()
    {
        network.submit_transactions(3 - node, &[transaction]);
    }
    assert_eq!(list_outcomes(&network.run_slot(0).0), [Outcome::Paid; 4]);
}

#[test]
fn a_late_block_still_holds_the_largest_transaction() {
    let mut network = create_network(4, 100);
    network.submit_transactions(0, &[create_largest(1)]);
    network.advance_clock(SLOT_MS);
    let (parent_root, node) = (network.nodes[1].get_tip_root(), &mut network.nodes[1]);
    let (executed, _) =
        node.port.build_block(SLOT_MS + 2_000, &mut node.ledger, Slot(1), parent_root).unwrap();
    assert_eq!(executed.ids.len(), 64);
}

#[test]
fn a_block_omits_only_a_transaction_that_fits_half_of_the_voter_s_limit() {
    for (transfer_count, is_expected) in [(48, true), (49, false)] {
        let mut network = create_network(4, 100);
        network
            .submit_transactions(2, &[create_transaction(1, create_transfers(0..transfer_count))]);
        network.advance_clock(SLOT_MS);
        let blocks =
            [network.chain.start_node(0, 1).build_on_tip(1).0, network.nodes[3].build_on_tip(1).0];
        let voter = &mut network.nodes[1];
        let verdicts = blocks.map(|built| {
            let executed = voter.ledger.import_block(built.block).unwrap();
            voter.port.omits_payments(SLOT_MS, &voter.ledger, &executed)
        });
        assert_eq!(verdicts, [is_expected, false]);
    }
}

#[test]
fn a_change_to_smaller_blocks_waits_for_a_granted_transaction_that_they_cannot_hold() {
    let mut network = create_network(4, 64);
    network.submit_transactions(0, &[create_largest(1)]);
    network.advance_clock(SLOT_MS - 1);
    let (spec, mut next_set) = (network.chain.spec.clone(), network.chain.spec.set.clone());
    next_set.parameters.max_block_payments = 50;
    let parameters = vec![ParameterUpdate { name: Name("max_block_payments".into()), value: 50 }];
    let change = Change { expiry_slot: Slot(9), parameters, ..Change::default() };
    let signed = Arc::new(SignedChange { change, approvals: Vec::new(), acceptances: Vec::new() });
    for node in &mut network.nodes {
        node.ledger.set_pending_change(signed.clone(), Slot(1));
        node.port.set_spec(spec.clone(), crate::changes::create_next_set(&next_set));
        node.pass_events();
    }
    let blocks = [1, 2].map(|proposer| network.run_slot(proposer).0.block);
    assert_eq!(
        blocks.map(|block| (block.payments.len(), block.change.is_some())),
        [(64, false), (0, true)]
    );
}

#[test]
fn a_flood_of_payments_does_not_starve_a_granted_transaction_of_over_half_a_block() {
    let mut network = create_network(4, 100);
    let transaction = create_largest(999);
    let id = transaction.compute_id(&network.chain.spec.chain_id);
    assert_eq!(network.submit_transactions(0, &[transaction]), ["admitted"]);
    network.advance_clock(network.now + 500);
    let block_index = (0..10).position(|slot| {
        for origin in 1..4 {
            let senders = (0..200).map(|sender| sender + 200 * origin as u64);
            network
                .submit_entries(origin, senders.map(|sender| create_payment(sender, 1, 5, slot)));
        }
        network.advance_clock(network.now + 100);
        network.run_slot(slot as usize % 4).0.ids.contains(&id)
    });
    assert!(block_index.is_some_and(|index| index <= 2), "{block_index:?}");
}
