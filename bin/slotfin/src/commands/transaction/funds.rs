//! Refuses a payroll of which the chain would pay only a part, for lack of money or of new accounts,
//! or for a frozen account.

use std::collections::HashSet;

use anyhow::anyhow;
use slotfin_client::{Client, ClientError, LaneError, LaneProgress, Rejection};
use slotfin_ledger::RECORD_CHARGE;
use slotfin_types::{
    AccountKey, DeclineCode, Height, Operation,
    api::{AllowanceResponse, ErrorCode},
};

use super::{describe_operation, sum_amounts};

/// Why the chain would not pay all rows.
pub struct Shortfall {
    /// [`LaneError::Rejected`] for a frozen account, like a node's refusal of its row.
    pub error: anyhow::Error,
    /// The height as of which that holds.
    pub height: Height,
}

fn create_frozen_error(message: String, operation_index: Option<usize>) -> anyhow::Error {
    let (decline_code, error_code) = (Some(DeclineCode::Frozen), Some(ErrorCode::WouldDecline));
    LaneError::Rejected(Rejection { decline_code, error_code, operation_index, message }).into()
}

/// Compares the `operations` after `progress` with the accounts, and with the allowance of `payer`. `None`
/// also unless all of them are transfers, because other operations change the funds.
pub async fn find_shortfall(
    client: &Client,
    payer: AccountKey,
    operations: &[Operation],
    progress: LaneProgress,
    is_new_lane: bool,
) -> Result<Option<Shortfall>, ClientError> {
    let rows = &operations[progress.applied_count..];
    let recipients = rows.iter().map(|row| match row {
        Operation::Transfer { recipient, .. } => Some(*recipient),
        _ => None,
    });
    let Some(recipients) = recipients.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let account = client.get_account(payer, progress.height).await?;
    if account.is_frozen {
        let error = create_frozen_error("the payer is frozen".into(), None);
        return Ok(Some(Shortfall { error, height: account.height }));
    }
    let (total, balance) = (sum_amounts(rows), account.balance);
    if total > balance.into() {
        let message =
            format!("the unpaid rows total {total}, but the payer's balance is {balance}");
        return Ok(Some(Shortfall { error: anyhow!(message), height: account.height }));
    }
    let AllowanceResponse {
        height,
        new_account_count,
        frozen_recipients,
        available_count,
        available_count_after_total,
        limit,
        limit_value,
    } = client.query_allowance(payer, recipients.iter().copied(), total as u64).await?;
    let frozen_keys = HashSet::<_>::from_iter(frozen_recipients);
    if let Some(index) = recipients.iter().position(|recipient| frozen_keys.contains(recipient)) {
        let index = progress.applied_count + index;
        let message = format!(
            "the recipient is frozen, and the unpaid rows have {} frozen recipients",
            frozen_keys.len()
        );
        let row = format!("row {} ({})", index + 1, describe_operation(&operations[index]));
        let error = create_frozen_error(message, Some(index)).context(row);
        return Ok(Some(Shortfall { error, height }));
    }
    let lane_account_count = if is_new_lane { RECORD_CHARGE.into() } else { 0 };
    if new_account_count.saturating_add(lane_account_count) > available_count {
        let message = format!(
            "{new_account_count} recipients have no account, and the lane of --name counts as \
             {lane_account_count} more, but the payer's balance allows it to create {available_count} under \
             {limit} ({limit_value}). Pay fewer new recipients now, or raise the balance; a used allowance \
             returns over about two days"
        );
        return Ok(Some(Shortfall { error: anyhow!(message), height }));
    }
    if new_account_count > available_count_after_total {
        eprintln!(
            "warning: {new_account_count} recipients have no account, and the payer's allowance falls \
             to {available_count_after_total} as it pays them. Rows that miss the first block may be \
             refused; a higher balance prevents that"
        );
    }
    Ok(None)
}
