//! What an entry node answers.

use slotfin_types::ProtocolVersion;

use super::*;
use crate::fixture::{BAD_SIGNATURE, OPENING_BALANCE, create_payment};

#[test]
fn what_the_finalized_state_would_decline_is_refused_with_its_cause() {
    let mut network = create_network(1, 1_000);
    let [first, second, third] = chain_in_lane(
        1,
        [1, 2, 3].map(|amount| create_transaction(3, [create_transfer(0, amount)])),
    );
    for transaction in [
        create_rotation(1, &[11, 12, 13], 2),
        create_transaction(COMPLIANCE, [create_freeze(2, true)]),
        first.clone(),
    ] {
        network.apply_transaction(transaction);
    }
    let pay = |sender| create_transaction(sender, [create_transfer(0, 1)]);
    let sign_as = |signers: &[u64], lane| Transaction {
        signers: list_keys(signers),
        lane: LaneId([lane; 16]),
        ..pay(1)
    };
    let (account, reference) = (derive_key(4), Reference::default());
    for (transaction, expected) in [
        (sign_as(&[11, 12], 1), "admitted"),
        (sign_as(&[11, 12], 0), "would_decline unauthorized"),
        (sign_as(&[11], 2), "would_decline unauthorized"),
        (sign_as(&[1, 11, 12], 2), "would_decline unauthorized"),
        (create_transaction(0, [create_mint(1)]), "would_decline unauthorized"),
        (
            create_transaction(ISSUER, [Operation::Seize { account, amount: 1, reference }]),
            "would_decline unauthorized",
        ),
        (pay(2), "would_decline frozen"),
        (create_transaction(0, create_transfers(0..3)), "would_decline frozen 2"),
        (
            create_transaction(
                0,
                [create_transfer(1, OPENING_BALANCE), create_transfer(1, OPENING_BALANCE)],
            ),
            "would_decline insufficient_funds 1",
        ),
        (create_rotation(FIRST_NEW_WALLET, &[11], 1), "would_decline insufficient_funds"),
        (
            create_transaction(ISSUER, [create_mint(1), create_mint(u64::MAX - 1)]),
            "would_decline supply_overflow 1",
        ),
        (create_transaction(ISSUER, [create_mint(9), create_transfer(0, 9)]), "admitted"),
        (Transaction { expiry_slot: 21, ..first.clone() }, "would_decline lane_conflict"),
        (Transaction { lane_digest: Default::default(), ..second }, "would_decline lane_conflict"),
        (third, "admitted"),
        (first, "admitted"),
    ] {
        assert_eq!(
            network.submit_transactions(0, std::slice::from_ref(&transaction)),
            [expected],
            "{transaction:?}"
        );
    }
    // The clients of earlier releases know only this code.
    let payments = [(1, 0), (2, 0), (0, 2), (0, 1)]
        .map(|(sender, recipient)| create_payment(sender, recipient, 1, 0));
    assert_eq!(
        network.submit_entries(0, payments),
        [
            "insufficient_funds unauthorized",
            "insufficient_funds frozen",
            "insufficient_funds frozen",
            "admitted"
        ]
    );
}

#[test]
fn a_refusal_is_retryable_while_an_unfinalized_block_may_remove_its_cause() {
    let mut network = create_network(1, 1_000);
    network.apply_transaction(create_transaction(
        COMPLIANCE,
        [create_freeze(2, true), create_freeze(3, true)],
    ));
    let removals = [
        create_rotation(1, &[11], 1),
        create_transaction(COMPLIANCE, [create_freeze(2, false)]),
        create_transaction(0, [create_transfer(4, 1), create_transfer(FIRST_NEW_WALLET, 1)]),
    ];
    let transactions = [
        Transaction { signers: list_keys(&[11]), ..create_transaction(1, [create_transfer(0, 1)]) },
        create_transaction(5, [create_transfer(2, 1)]),
        create_transaction(4, [create_transfer(0, OPENING_BALANCE + 1)]),
        create_transaction(FIRST_NEW_WALLET, [create_transfer(0, 1)]),
        create_transaction(5, [create_transfer(3, 1)]),
    ];
    let submit_all = |network: &TestNetwork| {
        let entries =
            network.encode_entries(&transactions).into_iter().chain([create_payment(2, 0, 1, 0)]);
        let results = network.submit_entries(0, entries);
        Vec::from_iter(results.iter().map(|result| result.split(' ').next().unwrap())).join(" ")
    };
    let refusals =
        "would_decline would_decline would_decline would_decline would_decline insufficient_funds";
    assert_eq!(submit_all(&network), refusals);
    // No refusal is final without a block of the current slot.
    network.nodes[0].build_on_tip(2);
    network.submit_transactions(0, &removals);
    network.advance_clock(2 * SLOT_MS);
    let (orphan, _) = network.nodes[0].build_on_tip(2);
    let retries = "syncing syncing syncing syncing would_decline syncing";
    assert_eq!(submit_all(&network), retries);
    network.nodes[0].ledger.remove_block(&orphan.root);
    assert_eq!(submit_all(&network), refusals);
    network.run_slot(0);
    assert_eq!(submit_all(&network), "admitted admitted admitted admitted would_decline admitted");
}

#[test]
fn a_known_id_is_not_refused_for_what_it_has_caused() {
    let mut network = create_network(4, 1_000);
    let rotation = create_rotation(1, &[11], 1);
    network.apply_transaction(rotation.clone());
    let results =
        network.nodes[1].submit_payments(network.now, network.encode_entries(&[rotation]));
    assert!(matches!(results[..], [Ok(Admission { is_included: true, .. })]));
}

#[test]
fn two_subsets_of_signers_are_both_admitted_and_pay_once() {
    let mut network = create_network(4, 1_000);
    network.apply_transaction(create_rotation(1, &[11, 12, 13], 2));
    let [payment] = chain_in_lane(1, [create_transaction(1, [create_transfer(0, 5)])]);
    for (node, signers) in [(0, [11, 12]), (1, [12, 13])] {
        let transaction = Transaction { signers: list_keys(&signers), ..payment.clone() };
        assert_eq!(network.submit_transactions(node, &[transaction]), ["admitted"]);
    }
    assert_eq!(list_outcomes(&network.run_slot(2).0), [Outcome::Paid, Outcome::LaneConflict]);
}

#[test]
fn a_refusal_leaves_no_gap_in_the_lanes_of_its_request() {
    let mut network = create_network(1, 1_000);
    let create_lane = |number, amounts: [u64; 3]| {
        chain_in_lane(
            number,
            amounts.map(|amount| create_transaction(1, [create_transfer(0, amount)])),
        )
    };
    let ([a0, a1, a2], [b0, b1, b2]) =
        (create_lane(1, [1, u64::MAX, 1]), create_lane(2, [1, 2, 3]));
    assert_eq!(
        network.submit_transactions(0, &[a0, b0.clone(), a1, b1.clone(), a2]),
        [
            "admitted",
            "admitted",
            "would_decline insufficient_funds 0",
            "admitted",
            "would_decline lane_conflict"
        ]
    );
    assert_eq!(list_outcomes(&network.run_slot(0).0), [Outcome::Paid; 3]);
    let replacements =
        [b0, b1, b2].map(|transaction| Transaction { expiry_slot: 21, ..transaction });
    assert_eq!(
        network.submit_transactions(0, &replacements),
        ["would_decline lane_conflict", "would_decline lane_conflict", "admitted"]
    );
    let [c0, c1, _] = create_lane(3, [1, 2, 3]);
    let too_late = Transaction { expiry_slot: 2, ..c0 };
    network.advance_clock(2 * SLOT_MS - 1);
    assert_eq!(network.submit_transactions(0, &[too_late, c1]), ["overloaded", "overloaded"]);
}

#[test]
fn a_bad_signature_or_a_cut_transaction_is_refused_even_if_its_id_is_known() {
    let mut network = create_network(1, 1_000);
    let transaction = create_transaction(1, create_transfers(0..2));
    let entries = network.sign_entries(&transaction, 0);
    network.submit_entries(0, entries.clone());
    network.advance_clock(100);
    for invalid in [
        network.sign_entries(&transaction, BAD_SIGNATURE),
        entries[..3].to_vec(),
        entries[1..].to_vec(),
    ] {
        assert!(!network.nodes[0].pool.has_valid_signatures(&invalid));
        assert_eq!(network.submit_entries(0, invalid), ["bad_signature"]);
    }
    let verified_count = network.sum_counter(|counters| counters.verified_signatures);
    assert!(network.nodes[0].pool.has_valid_signatures(&entries));
    assert_eq!(network.sum_counter(|counters| counters.verified_signatures), verified_count);
    assert_eq!(network.run_slot(0).0.block.payments, entries);
}

#[test]
fn a_transaction_that_no_block_or_peer_would_take_is_too_large() {
    let chain = TestChain::new(1, 1_000, 40);
    let network = start_network(chain, |genesis| genesis.max_new_accounts_per_slot = Some(6));
    let new_wallets = FIRST_NEW_WALLET..FIRST_NEW_WALLET + 7;
    let transactions = [0..39, new_wallets, 0..38]
        .map(|recipients| create_transaction(1, create_transfers(recipients)));
    assert_eq!(
        network.submit_transactions(0, &transactions),
        ["too_large", "too_large", "admitted"]
    );
}

#[test]
fn transactions_are_refused_until_their_version_is_active() {
    let mut network = TestNetwork::new(1, 1_000);
    let (spec, transaction) = (network.chain.spec.clone(), [create_largest(1)]);
    assert_eq!(network.submit_transactions(0, &transaction), ["not_activated"]);
    let mut next_set = spec.set.clone();
    next_set.parameters.protocol_version = ProtocolVersion::TRANSACTIONS;
    network.nodes[0].port.set_spec(spec, crate::changes::create_next_set(&next_set));
    network.nodes[0].pass_events();
    assert_eq!(network.submit_transactions(0, &transaction), ["syncing"]);
}

#[test]
fn a_freeze_in_an_orphaned_block_binds_nothing_and_is_proposed_again() {
    let mut network = create_network(1, 1_000);
    let freeze = create_transaction(COMPLIANCE, [create_freeze(2, true)]);
    assert_eq!(network.submit_transactions(0, &[freeze]), ["admitted"]);
    network.advance_clock(SLOT_MS);
    let (orphan, _) = network.nodes[0].build_on_tip(1);
    assert_eq!(list_outcomes(&orphan), [Outcome::Paid]);
    assert_eq!(network.submit_entries(0, [create_payment(2, 0, 1, 0)]), ["admitted"]);
    let (sibling, _) = network.run_slot(0);
    assert_eq!(sibling.block.header.parent_root, orphan.block.header.parent_root);
    assert_eq!(list_outcomes(&sibling), [Outcome::Paid; 2]);
    let results = network.submit_entries(0, [create_payment(2, 0, 1, 1)]);
    assert_eq!(results, ["insufficient_funds frozen"]);
}
