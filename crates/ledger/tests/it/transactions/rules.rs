//! The outcome of single transactions.

use slotfin_types::*;

use super::network::*;
use crate::fixture::{create_payment, derive_key};
use crate::snapshots::reload_snapshot;

fn finalize_payment(network: &mut Network, sender: u64, recipient: u64) -> Outcome {
    let payment = create_payment(sender, recipient, 1, network.slot.0);
    network.finalize_entries(&[Payment { expiry_slot: 100, ..payment }]).outcomes[0]
}

#[test]
fn a_declined_split_changes_nothing_and_creates_no_account() {
    let mut network = Network::new([100]);
    let split = create_transaction(0, &[create_transfer(7, 98), create_transfer(8, 3)]);
    let outcome = network.finalize_transaction(move_to_lane(split, 1, LaneRecord::default()));
    assert_eq!(outcome, Outcome::OperationUnderfunded(1));
    let size = network.read_state(|state| state.compute_size());
    assert_eq!((network.get_balances([0]), size.account_count, size.record_bytes), ([100], 1, 0));
}

#[test]
fn a_lane_applies_each_operation_once_however_they_are_grouped() {
    let mut network = Network::new([100]);
    let rows = [1, 2, 3].map(|recipient| create_transfer(recipient, recipient));
    let create_part =
        |operations, record| move_to_lane(create_transaction(0, operations), 1, record);
    let first = create_part(&rows[..2], LaneRecord::default());
    let second = create_part(&rows[2..], first.compute_next_lane(PaymentId::default()));
    let whole = create_part(&rows, LaneRecord::default());
    let edited = create_part(&rows[2..], LaneRecord { count: 2, ..LaneRecord::default() });

    assert_eq!(network.finalize_transaction(second.clone()), Outcome::LaneConflict);
    assert_eq!(network.finalize_transaction(first.clone()), Outcome::Paid);
    for transaction in [first, whole.clone(), edited] {
        assert_eq!(network.finalize_transaction(transaction), Outcome::LaneConflict);
    }
    assert_eq!(network.finalize_transaction(second), Outcome::Paid);
    assert_eq!(network.get_balances([0, 1, 2, 3]), [94, 1, 2, 3]);
    let last_id =
        network.blocks.last().unwrap().payments[0].compute_id(&network.chain.spec.chain_id);
    assert_eq!(network.get_lane(0, 1), whole.compute_next_lane(last_id));
}

#[test]
fn two_subsets_of_a_signer_set_pay_once_and_a_replaced_key_pays_nothing() {
    let mut network = Network::new([100]);
    let sign_by = |wallets: &[u64], operation: &Operation, lane_number| {
        let transaction = create_transaction(0, std::slice::from_ref(operation));
        let transaction = Transaction { signers: list_keys(wallets), ..transaction };
        move_to_lane(transaction, lane_number, LaneRecord::default())
    };
    let (rotation, transfer) = (create_signer_change(&[1, 2, 3], 2), create_transfer(9, 10));
    for (wallets, operation, lane_number, expected) in [
        (&[0, 1][..], &rotation, 1, Err(AuthorizationError::TooFewNewSigners(1, 2))),
        (&[1, 2], &rotation, 1, Err(AuthorizationError::TooFewSigners(0, 1))),
        (&[0, 1, 2], &rotation, 1, Ok(Outcome::Paid)),
        (&[0], &transfer, 2, Err(AuthorizationError::ForeignSigner(derive_key(0)))),
        (&[1], &transfer, 2, Err(AuthorizationError::TooFewSigners(1, 2))),
        (&[1, 2], &transfer, 0, Err(AuthorizationError::MissingLane)),
        (&[1, 2], &transfer, 2, Ok(Outcome::Paid)),
        (&[2, 3], &transfer, 2, Ok(Outcome::LaneConflict)),
    ] {
        let transaction = sign_by(wallets, operation, lane_number);
        let parameters = network.sets.get_latest().set.parameters;
        let result =
            network.read_state(|state| state.check_authorization(&transaction, &parameters));
        assert_eq!(result.err(), expected.err());
        let outcome = network.finalize_transaction(transaction);
        assert_eq!(outcome, expected.unwrap_or(Outcome::Unauthorized));
    }
    assert_eq!(finalize_payment(&mut network, 0, 9), Outcome::Unauthorized);
    assert_eq!(network.get_balances([0, 9]), [90, 10]);

    let restoration = sign_by(&[0, 2, 3], &create_signer_change(&[0], 1), 3);
    assert_eq!(network.finalize_transaction(restoration), Outcome::Paid);
    assert_eq!(finalize_payment(&mut network, 0, 9), Outcome::Paid);
}

#[test]
fn a_freeze_binds_payments_from_the_next_block_and_only_on_its_own_fork() {
    let mut network = Network::new([100, 100]);
    let (tip_root, payment) = (network.get_tip_root(), create_payment(0, 1, 1, 0));
    let mut entries =
        network.encode_entries(&create_transaction(COMPLIANCE, &[create_freeze(1, true)]));
    entries.push(payment);
    let (parent, _) = network.build_block(tip_root, &[&entries], 10);
    assert_eq!(
        (parent.block.payments[0], &parent.block.outcomes),
        (payment, &vec![Outcome::Paid; 4])
    );
    let unfinalized = network.ledger.get_reader().get_unfinalized_blocks();
    assert_eq!(
        [0, 1].map(|wallet| unfinalized.changes_controls(&derive_key(wallet))),
        [false, true]
    );

    let payments = [create_payment(0, 1, 1, 1), create_payment(1, 0, 1, 1)];
    let (child, _) = network.build_block(parent.root, &[&payments], 10);
    assert_eq!(child.block.outcomes, [Outcome::Frozen; 2]);
    assert_eq!(network.finalize_entries(&payments).outcomes, [Outcome::Paid; 2]);
    assert_eq!(finalize_payment(&mut network, 1, 0), Outcome::Paid);
}

#[test]
fn a_stolen_wallet_is_frozen_and_recovered_and_no_freeze_locks_out_compliance() {
    let mut network = Network::new([100, 100]);
    let recovery = [create_seizure(0, 60), create_seizure(0, 40), create_transfer(5, 100)];
    for (sender, operations, expected) in [
        (ISSUER, &recovery[..], Outcome::Unauthorized),
        (ISSUER, &[create_freeze(0, true)], Outcome::Unauthorized),
        (COMPLIANCE, &[create_freeze(0, true), create_freeze(COMPLIANCE, true)], Outcome::Paid),
        (0, &[create_signer_change(&[0], 1)], Outcome::Frozen),
        (1, &[create_transfer(2, 1), create_transfer(0, 1)], Outcome::OperationFrozen(1)),
        (1, &recovery, Outcome::Unauthorized),
        (ISSUER, &[create_seizure(0, 60), create_seizure(0, 41)], Outcome::OperationUnderfunded(1)),
        (ISSUER, &recovery, Outcome::Paid),
        (COMPLIANCE, &[create_freeze(ISSUER, true)], Outcome::Paid),
        (ISSUER, &[create_mint(1)], Outcome::Frozen),
        (COMPLIANCE, &[create_freeze(ISSUER, false)], Outcome::Paid),
        (ISSUER, &[create_mint(1)], Outcome::Paid),
    ] {
        assert_eq!(network.finalize_operations(sender, operations), expected, "{operations:?}");
    }
    assert_eq!(network.get_balances([0, 5, ISSUER]), [0, 100, 1]);
}

#[test]
fn the_supply_spans_zero_to_the_largest_amount_and_never_touches_the_zero_key() {
    let mut network = Network::new([0]);
    let (zero_key, reference) = (AccountKey::default(), Reference::default());
    let fund_zero_key = Operation::Transfer { recipient: zero_key, amount: 7, reference };
    for (operations, expected, supply) in [
        (&[create_burn(1)][..], Outcome::OperationUnderfunded(0), 0),
        (&[create_mint(u64::MAX), create_mint(1)], Outcome::SupplyOverflow(1), 0),
        (&[create_mint(u64::MAX), create_burn(u64::MAX)], Outcome::Paid, 0),
        (&[create_mint(u64::MAX), fund_zero_key], Outcome::Paid, u64::MAX),
        (&[create_mint(1)], Outcome::SupplyOverflow(0), u64::MAX),
        (&[create_burn(u64::MAX - 7), create_mint(2)], Outcome::Paid, 9),
    ] {
        assert_eq!(network.finalize_operations(ISSUER, operations), expected);
        let mut replayed = network.create_ledger();
        network.replay_blocks(&mut replayed);
        assert_eq!(network.read_state(|state| state.get_supply()), supply);
        assert_eq!(replayed.get_reader().lock_state().get_supply(), supply);
        assert_eq!(reload_snapshot(&replayed.take_snapshot()).get_supply(), supply);
    }
    assert_eq!(network.read_state(|state| state.get_balance(&zero_key)), 7);
}

#[test]
fn a_key_without_an_account_creates_no_record() {
    let mut network = Network::new([1]);
    let outcome = network.finalize_operations(5, &[create_signer_change(&[5], 1)]);
    assert_eq!(outcome, Outcome::InsufficientFunds);
    assert!(!network.read_state(|state| state.has_signer_record(&derive_key(5))));
}

#[test]
fn a_change_replaces_or_removes_the_issuer_from_the_next_block() {
    let mut network = Network::new([1]);
    let entries = network.encode_entries(&create_transaction(ISSUER, &[create_mint(1)]));
    let updates = AccountRole::Issuer.list_updates(Some(derive_key(0)));
    assert_eq!(network.change_parameters(updates, &entries).outcomes, [Outcome::Paid; 3]);
    assert_eq!(network.finalize_operations(ISSUER, &[create_mint(1)]), Outcome::Unauthorized);
    assert_eq!(network.finalize_operations(0, &[create_mint(1)]), Outcome::Paid);
    network.change_parameters(AccountRole::Issuer.list_updates(None), &[]);
    assert_eq!(network.finalize_operations(0, &[create_mint(1)]), Outcome::Unauthorized);
}

#[test]
fn the_finalized_state_admits_only_lane_positions_that_can_still_apply() {
    let mut network = Network::new([100]);
    let transaction = create_transaction(0, &[create_transfer(1, 1)]);
    network.finalize_transaction(move_to_lane(transaction.clone(), 1, LaneRecord::default()));
    let (record, parameters) = (network.get_lane(0, 1), network.sets.get_latest().set.parameters);
    for (record, expected) in [
        (LaneRecord::default(), Err(Outcome::LaneConflict)),
        (LaneRecord { digest: Hash::default(), ..record }, Err(Outcome::LaneConflict)),
        (record, Ok(())),
        (LaneRecord { count: u64::MAX, ..record }, Ok(())),
    ] {
        let positioned = move_to_lane(transaction.clone(), 1, record);
        assert_eq!(
            network.read_state(|state| state.check_transaction(&positioned, &parameters)),
            expected
        );
    }
}
