//! Entries whose signers do not act for their sender. Node 3 is the faulty origin.

use super::*;
use crate::fixture::create_payment;

fn count_available_accounts(network: &TestNetwork, sender: u64) -> u64 {
    let pool = network.nodes[0].machine.borrow();
    pool.query_allowance(derive_key(sender), &[], 0).unwrap().available_count
}

/// How many payments of wallet 1 to new accounts node 0 admits after a batch from `create_entries`.
fn measure_after_batch(create_entries: impl Fn(&TestNetwork) -> Vec<Payment>) -> (u64, usize) {
    let chain = TestChain::new(4, 1_000, 1_000);
    let mut network =
        start_network(chain, |genesis| genesis.max_new_accounts_per_slot = Some(1_000));
    network.apply_transaction(create_rotation(1, &[11], 1));
    let entries = create_entries(&network);
    network.inject_batch(0, entries.clone());
    assert_eq!(network.count_pending(0), entries.len());
    let available_count = count_available_accounts(&network, 1);
    // Other senders fill the backlog to the levels at which ranks decide.
    network.submit_entries(0, (100..700).map(|sender| create_payment(sender, 0, 1, 0)));
    let transactions = (1..500).map(|amount| Transaction {
        signers: list_keys(&[11]),
        ..create_transaction(1, [create_transfer(0, amount)])
    });
    let results = network.submit_transactions(0, &Vec::from_iter(transactions));
    network.run_slot(0);
    network.run_slot(1);
    assert_eq!((network.count_pending(0), network.count_penalized()), (0, 0));
    (available_count, results.iter().filter(|result| *result == "admitted").count())
}

#[test]
fn replaced_and_foreign_keys_spend_no_rank_or_allowance_and_cause_no_penalty() {
    let sign_transactions = |sender, signer| {
        move |network: &TestNetwork| {
            let transactions = (0..5).map(|index| {
                let first_wallet = FIRST_NEW_WALLET + 58 * index;
                let transaction =
                    create_transaction(sender, create_transfers(first_wallet..first_wallet + 58));
                Transaction { signers: list_keys(&[signer]), ..transaction }
            });
            network.encode_entries(&Vec::from_iter(transactions))
        }
    };
    let create_payments = |_: &TestNetwork| {
        Vec::from_iter(
            (0..300).map(|index| create_payment(1, FIRST_NEW_WALLET + index % 290, 1, index)),
        )
    };
    let of_another = measure_after_batch(sign_transactions(2, 66));
    let authorized = measure_after_batch(sign_transactions(1, 11));
    assert!(
        authorized.0 < of_another.0 && authorized.1 < of_another.1,
        "{authorized:?} {of_another:?}"
    );
    assert_eq!(measure_after_batch(sign_transactions(1, 66)), of_another);
    assert_eq!(measure_after_batch(sign_transactions(1, 1)), of_another);
    assert_eq!(measure_after_batch(create_payments), of_another);
}

#[test]
fn a_restart_charges_no_allowance_for_unauthorized_entries() {
    let mut network = create_network(4, 1_000);
    let available_count = count_available_accounts(&network, 1);
    let transaction =
        create_transaction(1, create_transfers(FIRST_NEW_WALLET..FIRST_NEW_WALLET + 62));
    network.inject_batch(
        0,
        network.encode_entries(&[Transaction { signers: list_keys(&[66]), ..transaction }]),
    );
    network.advance_clock(100);
    network.restart_node(0);
    network.advance_clock(200);
    assert_eq!(network.count_pending(0), 64);
    assert_eq!(count_available_accounts(&network, 1), available_count);
    assert_eq!(list_outcomes(&network.run_slot(0).0), [Outcome::Unauthorized]);
}

#[test]
fn only_the_issuer_and_compliance_may_send_without_an_account() {
    for (sender, operation, expected_count) in [
        (ISSUER, create_mint(5), 1),
        (COMPLIANCE, create_freeze(1, true), 1),
        (FIRST_NEW_WALLET, create_freeze(1, true), 0),
    ] {
        let mut network = create_network(4, 1_000);
        network.inject_batch(0, network.encode_entries(&[create_transaction(sender, [operation])]));
        assert_eq!(list_outcomes(&network.run_slot(0).0).len(), expected_count);
        assert_eq!(network.count_penalized() > 0, expected_count == 0);
    }
}
