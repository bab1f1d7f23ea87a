//! Ranks, allowances and state limits.

use super::*;
use crate::fixture::{OPENING_BALANCE, create_payment, encode_accounts};

fn count_available_accounts(network: &TestNetwork, sender: u64) -> u64 {
    let pool = network.nodes[0].machine.borrow();
    pool.query_allowance(derive_key(sender), &[], 0).unwrap().available_count
}

/// Each of its 1,000 wallets has an allowance of 32 accounts, and they share a reserve of 12.
fn create_small_economy() -> TestNetwork {
    start_network(TestChain::new(2, 1_000, 1_000), |genesis| {
        genesis.max_new_accounts_per_slot = Some(100)
    })
}

fn create_payroll(sender: u64, first_wallet: u64, count: u64) -> Transaction {
    let first_wallet = FIRST_NEW_WALLET + first_wallet;
    create_transaction(sender, create_transfers(first_wallet..first_wallet + count))
}

#[test]
fn all_new_accounts_and_records_of_a_transaction_must_fit_the_allowance() {
    let mut network = create_small_economy();
    let available_count = count_available_accounts(&network, 1);
    assert!((32..=45).contains(&available_count));
    assert_eq!(
        network.submit_transactions(0, &[create_payroll(1, 0, available_count + 1)]),
        ["overloaded"]
    );
    network.apply_transaction(create_rotation(1, &[11], 1));
    assert_eq!(
        count_available_accounts(&network, 1),
        available_count - 4,
        "a lane and a signer set"
    );
    let pipeline = chain_in_lane(1, [0, 1, 2].map(|_| create_payroll(2, 0, 3)));
    assert_eq!(network.submit_transactions(1, &pipeline), ["admitted"; 3]);
    network.run_slot(0);
    assert_eq!(
        count_available_accounts(&network, 2),
        available_count - 5,
        "one lane and three accounts"
    );
    assert_eq!(
        network.submit_transactions(0, &[create_payroll(3, 100, available_count)]),
        ["admitted"]
    );
}

#[test]
fn the_debt_of_an_allowance_follows_rows_and_ends_at_the_issuer() {
    let mut network = create_small_economy();
    network.apply_transaction(create_transaction(ISSUER, [create_mint(1)]));
    let available_count = count_available_accounts(&network, 0);
    for (sender, recipient) in [(1, 2), (3, ISSUER)] {
        network.apply_transaction(create_payroll(sender, 100 * sender, 30));
        network.apply_transaction(create_transaction(
            sender,
            [create_transfer(recipient, OPENING_BALANCE - 30)],
        ));
    }
    network
        .apply_transaction(create_transaction(ISSUER, [create_transfer(4, OPENING_BALANCE - 30)]));
    let gains = [2, 4].map(|wallet| count_available_accounts(&network, wallet) - available_count);
    assert!(gains[0] <= 4 && gains[1] >= 32, "{gains:?}");
}

#[test]
fn the_issuer_has_no_allowance_and_its_balance_dilutes_no_other() {
    let mut network = create_small_economy();
    let available_count = count_available_accounts(&network, 1);
    network.apply_transaction(create_transaction(
        ISSUER,
        [create_mint(u64::MAX - 1_000 * OPENING_BALANCE)],
    ));
    for first_wallet in [0, 100, 200] {
        network.apply_transaction(create_payroll(ISSUER, first_wallet, 62));
    }
    assert_eq!(count_available_accounts(&network, 1), available_count);
    network.apply_transaction(create_transaction(
        ISSUER,
        [create_transfer(0, 1_000 * OPENING_BALANCE)],
    ));
    assert!(count_available_accounts(&network, 1) <= available_count - 16);
}

#[test]
fn a_chain_without_money_starts_with_a_mint() {
    let mut network =
        start_network(TestChain::from_accounts(4, encode_accounts([(0, 0)]), 1_000), |_| {});
    network.apply_transaction(create_transaction(ISSUER, [create_mint(9), create_transfer(1, 9)]));
    assert_eq!(network.submit_entries(1, [create_payment(1, 2, 9, 0)]), ["admitted"]);
    assert_eq!(list_outcomes(&network.run_slot(2).0), [Outcome::Paid]);
}

#[test]
fn a_freeze_and_a_mint_pass_a_flood_that_stops_other_senders() {
    let network = create_network(1, 1_000);
    let results = network
        .submit_entries(0, (0..3_000).map(|index| create_payment(index % 1_000, 0, 1, index)));
    assert_eq!(results[2_999], "overloaded");
    let transactions = [
        create_largest(1),
        create_transaction(COMPLIANCE, [create_freeze(1, true)]),
        create_transaction(ISSUER, [create_mint(5)]),
    ];
    assert_eq!(
        network.submit_transactions(0, &transactions),
        ["overloaded", "admitted", "admitted"]
    );
}

#[test]
fn max_accounts_stops_records_but_no_freeze() {
    let mut network =
        start_network(TestChain::new(4, 16, 1_000), |genesis| genesis.max_accounts = Some(17));
    let [payment] = chain_in_lane(1, [create_transaction(2, [create_transfer(0, 1)])]);
    let results = network.nodes[0].submit_payments(0, network.encode_entries(&[payment]));
    assert_eq!(results, [Err(slotfin_mempool::Overload::ExhaustedAccounts(17).into())]);
    let freezes =
        Vec::from_iter((FIRST_NEW_WALLET..).take(62).map(|wallet| create_freeze(wallet, true)));
    assert_eq!(
        network
            .submit_transactions(0, &chain_in_lane(1, [create_transaction(COMPLIANCE, freezes)])),
        ["admitted"]
    );
    let (built, _) = network.run_slot(1);
    assert_eq!(list_outcomes(&built), [Outcome::Paid]);
    // This voter has not seen the batch.
    let mut voter = network.chain.start_node(2, 1);
    let executed = voter.ledger.import_block(built.block).unwrap();
    assert!(!voter.port.exceeds_state_limits(&voter.ledger, &executed));
}
