//! Refuses a payroll of which the nodes would admit only a part, for lack of new accounts.

use anyhow::{Context as _, ensure};
use slotfin_client::Client;
use slotfin_types::{AccountKey, api::AllowanceResponse};

/// Fails if the rows with `recipients` and the sum `total` exceed the allowance of `payer`.
pub async fn check_allowance(
    client: &Client,
    payer: AccountKey,
    recipients: Vec<AccountKey>,
    total: u64,
) -> anyhow::Result<()> {
    if recipients.is_empty() {
        return Ok(());
    }
    let AllowanceResponse {
        new_account_count,
        available_count,
        available_count_after_total,
        limit,
        limit_value,
        ..
    } = (client.query_allowance(payer, recipients, total).await)
        .context("cannot read the payer's allowance of new accounts")?;
    ensure!(
        new_account_count <= available_count,
        "{new_account_count} recipients have no account, but the payer's balance allows it to create \
         {available_count} more under {limit} ({limit_value}). Pay fewer new recipients now, or raise \
         the balance; a used allowance returns over about two days"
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
