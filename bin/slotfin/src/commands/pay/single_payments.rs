//! Keeps a payroll from repeating a recorded payment of `pay --to` that the debits do not show.

use std::collections::{HashMap, HashSet};

use slotfin_client::Client;
use slotfin_types::{MAX_EXPIRY_SLOTS, Payment, PaymentId, api::PaymentStatus};

use super::{
    chain_debits::ChainDebits,
    payment_identity::EXPIRY_INTERVAL_SLOTS,
    payroll_file::Transfer,
    row_matching::{RowAction, RowMatcher},
};
use crate::commands::state_directory::StateDirectory;

/// A row that equals a single payment which may move money, or may have moved it.
#[derive(Debug)]
pub struct UndecidedRow {
    pub row: usize,
    id: PaymentId,
}

impl std::fmt::Display for UndecidedRow {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { row, id } = self;
        write!(
            formatter,
            "row {row} equals a payment of `pay --to` that may still be \
             finalized, or already is. Run `slotfin status {id} --wait`, and remove the row if it is \
             paid. If the row is another debt, pay it from a file of its own with a new --repeat NAME"
        )
    }
}

/// The rows that [`check_single_payments`] must check again, for the records from `offset` on.
pub fn read_unchecked_rows(
    matcher: &RowMatcher<'_>,
    directory: &StateDirectory,
    offset: u64,
) -> HashSet<Transfer> {
    (directory.read_single_payments_from(offset).into_iter().map(|signed| signed.payment))
        .filter(|payment| payment.sender == matcher.payer && matcher.run.repeat_name.is_none())
        .map(|Payment { recipient, amount, reference, .. }| Transfer {
            recipient,
            amount,
            reference: Some(reference),
        })
        .collect()
}

/// Fails with [`UndecidedRow`] if `actions` sends a row that equals a single payment in `directory`,
/// whose outcome `chain` does not show.
pub async fn check_single_payments(
    client: &Client,
    matcher: &RowMatcher<'_>,
    chain: &ChainDebits,
    actions: &[RowAction],
    directory: &StateDirectory,
) -> anyhow::Result<()> {
    // Only the payments of that name count, and a single payment has none.
    if matcher.run.repeat_name.is_some() {
        return Ok(());
    }
    let unpaid_rows: HashMap<_, _> = (matcher.transfers.iter().zip(1..).zip(actions))
        .filter_map(|(row, action)| (!matches!(action, RowAction::Skip(_))).then_some(row))
        .collect();
    // No node has accepted a later one, because `chain` lags by less than one interval.
    let max_expiry_slot = chain.slot + EXPIRY_INTERVAL_SLOTS + MAX_EXPIRY_SLOTS;
    for signed in &directory.read_single_payments() {
        let (id, Payment { sender, recipient, amount, reference, .. }) =
            (signed.id, signed.payment);
        if let Some(&row) =
            unpaid_rows.get(&Transfer { recipient, amount, reference: Some(reference) })
            && sender == matcher.payer
            && actions[row - 1].get_id() != Some(id)
            && client.check_payment_chain(signed).is_ok()
            && id.get_expiry_slot() <= max_expiry_slot
            && !chain.shows_outcome(id)
        {
            let status = client.get_payment_status(id).await.map(|response| response.status);
            if !matches!(status, Ok(PaymentStatus::Expired | PaymentStatus::Declined)) {
                return Err(anyhow::Error::msg(UndecidedRow { row, id }));
            }
        }
    }
    Ok(())
}
