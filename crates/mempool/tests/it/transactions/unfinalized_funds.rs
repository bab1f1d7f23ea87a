//! An underfunded transaction is retryable only if an unfinalized block may fund it.

use super::*;
use crate::fixture::{OPENING_BALANCE, create_payment};

#[test]
fn an_unfinalized_credit_makes_a_refusal_retryable_only_if_it_covers_the_transaction() {
    let mut network = create_network(1, 1_000);
    network.submit_payment(0, create_payment(0, 1, 5, 0));
    network.advance_clock(SLOT_MS);
    assert_eq!(list_outcomes(&network.nodes[0].build_on_tip(1).0), [Outcome::Paid]);
    let transactions = [5, 6].map(|amount| {
        create_transaction(1, [create_transfer(2, OPENING_BALANCE), create_transfer(3, amount)])
    });
    let results = network.submit_transactions(0, &transactions);
    let codes = Vec::from_iter(results.iter().map(|result| result.split(' ').next().unwrap()));
    assert_eq!(codes, ["syncing", "would_decline"]);
}

#[test]
fn an_unfinalized_mint_of_the_whole_supply_does_not_overflow_the_check() {
    let mut network = create_network(1, 1_000);
    let amount = u64::MAX - 1_000 * OPENING_BALANCE;
    network.apply_transaction(create_transaction(ISSUER, [create_mint(1)]));
    let mint = create_transaction(ISSUER, [create_mint(amount - 1)]);
    assert_eq!(network.submit_transactions(0, &[mint]), ["admitted"]);
    network.advance_clock(2 * SLOT_MS);
    assert_eq!(list_outcomes(&network.nodes[0].build_on_tip(2).0), [Outcome::Paid]);
    let transaction =
        create_transaction(ISSUER, [create_mint(amount - 1), create_transfer(1, u64::MAX)]);
    assert_eq!(network.submit_transactions(0, &[transaction]), ["syncing"]);
}
