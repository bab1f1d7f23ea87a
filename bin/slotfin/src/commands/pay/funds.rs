//! Refuses a payroll of which the chain would pay only a part, for lack of money or of new accounts.

use anyhow::{Context as _, ensure};
use slotfin_client::Client;
use slotfin_ledger::RECORD_CHARGE;
use slotfin_types::{AccountKey, Operation, api::AllowanceResponse};

use crate::commands::transaction::{LaneRun, sum_amounts};

/// Fails if the remaining rows of `run` exceed the balance or the allowance of `payer`.
pub async fn check_funds(
    client: &Client,
    payer: AccountKey,
    run: &LaneRun<'_>,
) -> anyhow::Result<()> {
    while !run.get_remaining().is_empty() {
        let (rows, account) = (run.get_remaining(), client.get_balance(payer).await?);
        let (total, balance) = (sum_amounts(rows), account.balance);
        if total <= balance.into() {
            let lane_account_count =
                if run.get_position().count == 0 { RECORD_CHARGE.into() } else { 0 };
            return check_allowance(client, payer, rows, total as u64, lane_account_count).await;
        }
        // An earlier command's rows may have left the balance since the lane was read.
        run.read_lane(account.height).await?;
        ensure!(
            run.get_remaining().len() < rows.len(),
            "the unpaid rows total {total}, but the payer's balance is {balance}"
        );
    }
    Ok(())
}

async fn check_allowance(
    client: &Client,
    payer: AccountKey,
    rows: &[Operation],
    total: u64,
    lane_account_count: u64,
) -> anyhow::Result<()> {
    let recipients = rows.iter().filter_map(|row| match row {
        Operation::Transfer { recipient, .. } => Some(*recipient),
        _ => None,
    });
    let AllowanceResponse {
        new_account_count,
        available_count,
        available_count_after_total,
        limit,
        limit_value,
        ..
    } = (client.query_allowance(payer, recipients, total).await)
        .context("cannot read the payer's allowance of new accounts")?;
    let needed_count = new_account_count + lane_account_count;
    ensure!(
        needed_count <= available_count,
        "{new_account_count} recipients have no account, and the lane of --name counts as \
         {lane_account_count} more, but the payer's balance allows it to create {available_count} under \
         {limit} ({limit_value}). Pay fewer new recipients now, or raise the balance; a used allowance \
         returns over about two days"
    );
    if new_account_count > available_count_after_total {
        eprintln!(
            "warning: {new_account_count} recipients have no account, and the payer's allowance falls \
             to {available_count_after_total} as it pays them. Rows that miss the first block may be \
             refused; a higher balance prevents that"
        );
    }
    Ok(())
}
