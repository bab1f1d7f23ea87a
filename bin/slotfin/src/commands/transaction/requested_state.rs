//! A lane shows that a freeze or a signer change has applied once. A later transaction may have undone it.

use std::collections::BTreeSet;

use anyhow::ensure;
use slotfin_client::{Client, LaneError};
use slotfin_types::{AccountKey, Height, Operation, SignerSet};

use super::describe_operation;

/// Fails unless the accounts have the freezes and the signers that `operations` of `sender` set. The
/// operations have applied in this command by `height`, or with `None` before it.
pub async fn check_requested_state(
    client: &Client,
    sender: AccountKey,
    operations: &[Operation],
    mut height: Option<Height>,
) -> anyhow::Result<()> {
    // Only the last operation of a kind on an account counts.
    let mut checked_states = BTreeSet::new();
    for operation in operations.iter().rev() {
        let key = match operation {
            Operation::SetFrozen { account, .. } => *account,
            Operation::SetSigners(_) => sender,
            _ => continue,
        };
        if !checked_states.insert((key, operation.get_kind() as u8)) {
            continue;
        }
        let reading = async {
            // A node that lags may show the state before the transaction that has undone it.
            let min_height = match height {
                Some(height) => height,
                None => *height.insert(client.wait_for_current_height().await?),
            };
            client.get_account(key, min_height).await
        };
        let account = reading.await.map_err(|error| {
            LaneError::Undecided(format!(
                "the operation has applied, but no node shows the account's present state: {error}"
            ))
        })?;
        let signers = account.signers.unwrap_or_else(|| SignerSet::from_account(key));
        ensure!(
            *operation == Operation::SetFrozen { account: key, is_frozen: account.is_frozen }
                || *operation == Operation::SetSigners(signers),
            "\"{}\" has applied once, but a later transaction has undone it as of height {}. If it is \
             due again, send it with a new --name",
            describe_operation(operation),
            account.height
        );
    }
    Ok(())
}
