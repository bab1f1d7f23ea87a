//! Feeds the recorded payments to check 3, and fails a run whose records prove nothing.

use std::collections::{BTreeMap, HashSet};

use anyhow::ensure;
use rayon::prelude::*;
use slotfin_crypto::{WalletKey, compute_devnet_balance};
use slotfin_types::AccountKey;

use super::{CheckedCounts, History};
use crate::{
    check::{
        Check, MAX_LISTED_VIOLATIONS, PaymentChecker, PaymentResult, Violation, ViolationList,
    },
    history::{ChainPayment, ChainTransaction},
    records::{FilteredEvent, iter_records, read_records},
    report::PaymentCounts,
};

pub(super) struct CheckedPayments {
    pub(super) results: Vec<PaymentResult>,
    pub(super) violations: Vec<Violation>,
    pub(super) answer_count: usize,
    pub(super) balance_count: usize,
}

/// Identifies a wallet in a quarter of the memory of its key.
fn get_key_prefix(account: &AccountKey) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| account.0[index]))
}

pub(super) fn check_payments(history: &History) -> anyhow::Result<CheckedPayments> {
    let History { directory, run, observations, .. } = history;
    let mut wallet_prefixes: Vec<_> = (0..run.scenario.network.wallets)
        .into_par_iter()
        .map(|index| get_key_prefix(&WalletKey::derive_devnet(index).get_account()))
        .collect();
    wallet_prefixes.par_sort_unstable();
    let opening_balance = compute_devnet_balance(run.scenario.network.wallets);
    let get_opening_balance = |account: &AccountKey| {
        wallet_prefixes.binary_search(&get_key_prefix(account)).map_or(0, |_| opening_balance)
    };
    let (submissions, balances) = (read_records(directory)?, read_records(directory)?);
    let balance_count = balances.len();
    let mut checker =
        PaymentChecker::new(run.chain_id, submissions, balances, &get_opening_balance);
    checker.set_supplies(
        opening_balance * run.scenario.network.wallets,
        observations.supplies.clone(),
    );

    let mut events = BTreeMap::<_, Vec<_>>::new();
    for event in &observations.filtered_events {
        events.entry(event.block.height).or_default().push(event);
    }
    let mut event_violations = ViolationList::new(Check::Payments);
    let mut records = iter_records(directory)?;
    for (block, payment_count) in &observations.listed_blocks {
        let payments = records.by_ref().take(*payment_count).collect::<Result<Vec<_>, _>>()?;
        ensure!(
            payments.len() == *payment_count,
            "the records of block {} are truncated",
            block.height
        );
        let transactions =
            observations.transactions.get(&block.height).map_or(&[][..], Vec::as_slice);
        checker.add_block(block, &payments, transactions);
        for event in events.remove(&block.height).unwrap_or_default() {
            check_filtered_event(event, &payments, transactions, &mut event_violations);
        }
    }
    let mut answer_count = 0;
    for answer in iter_records(directory)? {
        checker.check_answer(&answer?);
        answer_count += 1;
    }
    let (results, mut violations) = checker.finish();
    violations.extend(event_violations.into_vec());
    Ok(CheckedPayments { results, violations, answer_count, balance_count })
}

fn check_filtered_event(
    event: &FilteredEvent,
    payments: &[ChainPayment],
    transactions: &[ChainTransaction],
    violations: &mut ViolationList,
) {
    let FilteredEvent { block, recipient, payment_count } = event;
    let listed =
        transactions.iter().filter(|item| item.outcome != slotfin_types::Outcome::Unauthorized);
    let rows = listed.flat_map(|item| &item.transaction.operations).filter(|operation| {
        matches!(operation, slotfin_types::Operation::Transfer { recipient: payee, .. } if payee == recipient)
    });
    let expected =
        payments.iter().filter(|payment| payment.recipient == *recipient).count() + rows.count();
    if *payment_count != expected {
        violations.push(format!(
            "node {} streamed {payment_count} payments to {recipient} at height {}, expected {expected}",
            block.node, block.height
        ));
    }
}

/// Reports exits, answers outside the public interface, and missing evidence.
pub(super) fn check_completeness(
    history: &History,
    checked: &CheckedCounts,
    payments: &PaymentCounts,
) -> Vec<Violation> {
    let History { run, observations, .. } = history;
    let mut violations = ViolationList::new(Check::Run);
    run.exit_messages.iter().for_each(|message| violations.push(message.clone()));
    let has_load = run.scenario.count_scheduled_payments(u64::MAX) > 0
        && run.scenario.traffic.invalid_fraction < 1.0;
    for (name, is_missing) in [
        ("status of a node", checked.status_samples == 0),
        ("finalized block", observations.listed_blocks.is_empty()),
        ("balance", checked.balances == 0),
        ("finalized payment", has_load && payments.finalized == 0),
        (
            "transaction",
            run.scenario.traffic.transaction_jobs_per_s > 0 && observations.transactions.is_empty(),
        ),
        ("status of a payment", has_load && checked.payment_answers == 0),
    ] {
        if is_missing {
            violations.push(format!("the run recorded no {name}"));
        }
    }
    let mut messages = HashSet::new();
    let observed = observations.violations.iter().filter(|item| messages.insert(&item.message));
    violations.into_vec().into_iter().chain(observed.take(MAX_LISTED_VIOLATIONS).cloned()).collect()
}
