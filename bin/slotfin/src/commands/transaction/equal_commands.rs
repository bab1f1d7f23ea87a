//! Equal commands in one slot can sign one id, although each of them must pay. Each signs with a unique
//! signature, and the finalized one shows which of them must sign another id.

use anyhow::bail;
use serde::Serialize;
use slotfin_client::{Client, ClientError, SubmitError};
use slotfin_types::{
    Hash, PaymentId,
    api::{PaymentResponse, PaymentStatus},
};

use crate::commands::{
    client_options::{cross_check_result, report_undecided},
    state_directory::StateDirectory,
};

/// The ids that one command signs at most.
const MAX_ATTEMPT_COUNT: u32 = 6;
/// An expiry slot is less than this many slots after the default one, which nodes still accept.
const MAX_EXPIRY_OFFSET: u32 = 128;
/// A later attempt starts at a random offset below this one.
const MAX_RANDOM_EXPIRY_OFFSET: u32 = 64;

/// The attempts of one command.
#[derive(Default)]
pub struct SigningAttempts {
    /// The ids that are finalized with the signature of an equal command.
    preempted_count: u32,
}

impl SigningAttempts {
    /// Calls `sign_id` with the chain id and rising expiry slots until its id is new, and records the
    /// result in `directory`.
    pub async fn sign_new_id<T: Serialize>(
        &self,
        client: &Client,
        directory: &StateDirectory,
        sign_id: impl Fn(&Hash, u32) -> anyhow::Result<(PaymentId, T)>,
    ) -> anyhow::Result<T> {
        let (chain_id, default_slot) = client.choose_expiry_slot().await?;
        // A node could show two commands each other's signature at every id that they share. So it
        // has no influence on a later attempt's id.
        let is_first = self.preempted_count == 0;
        let first_offset =
            if is_first { 0 } else { rand::random_range(0..MAX_RANDOM_EXPIRY_OFFSET) };
        for offset in first_offset..MAX_EXPIRY_OFFSET {
            let (id, signed) = sign_id(&chain_id, default_slot.saturating_add(offset))?;
            if (!is_first || is_unused_id(client, id).await?)
                && directory.record_submission(id, &signed, true)
            {
                return Ok(signed);
            }
        }
        bail!("equal commands have used the ids of the next {MAX_EXPIRY_OFFSET} expiry slots")
    }

    /// `result` after a cross-check, in which `finalized` counts only with this command's signature.
    /// `None` if the command must sign another id.
    pub async fn confirm_signature(
        &mut self,
        client: &Client,
        result: Result<PaymentResponse, SubmitError>,
        is_signature_finalized: impl AsyncFn(&Client) -> Result<bool, ClientError>,
    ) -> Option<Result<PaymentResponse, SubmitError>> {
        let Ok(PaymentResponse { id, status: PaymentStatus::Finalized, .. }) = result else {
            return Some(cross_check_result(client, result).await);
        };
        // A node without the id fails to give a receipt, so only its status denies the signature.
        let has_signature = async |node: Client, is_own: bool| {
            Ok(node.get_payment_status(id).await?.status == PaymentStatus::Finalized
                && is_signature_finalized(&node).await? == is_own)
        };
        let mut is_own = is_signature_finalized(client).await;
        // A node that holds both commands' signatures could show each the other's, and both would pay again.
        if is_own == Ok(false)
            && !client.is_result_confirmed(|node| has_signature(node, false)).await
        {
            let proving =
                async { is_signature_finalized(&client.require_proven_signatures().await?).await };
            is_own = match proving.await {
                Err(cause) => {
                    return Some(Ok(report_undecided(
                        id,
                        format!(
                            "one node reports the signature of an equal command, but no second \
                             node confirms it and no receipt proves it: {cause}"
                        ),
                    )));
                }
                proven => proven,
            };
        }
        match is_own {
            Ok(is_own) if client.is_result_disputed(|node| has_signature(node, is_own)).await => {
                let cause =
                    "one node reports a finalized signature, but another denies it; check --node";
                Some(Ok(report_undecided(id, cause)))
            }
            Ok(true) => Some(result),
            Ok(false) if self.preempted_count + 1 < MAX_ATTEMPT_COUNT => {
                self.preempted_count += 1;
                eprintln!("payment {id} is that of an equal command, so this one signs another");
                None
            }
            Ok(false) => Some(Ok(report_undecided(
                id,
                format!("equal commands have signed all {MAX_ATTEMPT_COUNT} ids of this one"),
            ))),
            Err(cause) => Some(Err(SubmitError::Undecided(id, cause))),
        }
    }
}

/// Whether no node holds `id`, and no block does.
async fn is_unused_id(client: &Client, id: PaymentId) -> Result<bool, SubmitError> {
    let response = client.get_payment_status(id).await.map_err(SubmitError::NotAccepted)?;
    Ok(matches!(response.status, PaymentStatus::Unknown | PaymentStatus::Expired))
}
