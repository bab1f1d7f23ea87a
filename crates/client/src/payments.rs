//! Signing, submission and waiting. A retry always sends the same signed payment, whose id moves
//! money at most once; nothing here signs a replacement.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use slotfin_crypto::WalletKey;
use slotfin_types::{
    AccountKey, Hash, Payment, PaymentId, Reference, SLOT_MS, Slot,
    api::{PaymentResponse, PaymentStatus},
};
use tokio::time::sleep;

use crate::{Client, ClientError, SubmitError};

/// One minute: the time after which a lost payment is known to be `expired`.
const EXPIRY_SLOT_COUNT: u64 = 15;

/// A payment with its id. Store it before the first submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct SignedPayment {
    /// The payment's id.
    pub id: PaymentId,
    /// The payment.
    pub payment: Payment,
}

impl SignedPayment {
    /// Pairs `payment`, which was signed for `chain_id`, with its id.
    pub fn new(chain_id: &Hash, payment: Payment) -> Self {
        Self { id: payment.compute_id(chain_id), payment }
    }
}

impl Client {
    /// Signs a payment that expires in 15 slots, and does not submit it. A later call with the same
    /// arguments gives another payment, because the expiry slot is part of the id.
    pub async fn sign_payment(
        &self,
        wallet: &WalletKey,
        recipient: AccountKey,
        amount: u64,
        reference: Reference,
    ) -> Result<SignedPayment, ClientError> {
        let status = self.get_node_status().await?;
        // A node with a wrong clock would otherwise give an expiry slot that all others refuse.
        let offset_slots = status.clock_offset_ms / SLOT_MS as i64;
        let slot = Slot(status.current_slot.0.saturating_add_signed(-offset_slots));
        let expiry_slot = (slot + EXPIRY_SLOT_COUNT).0.try_into().unwrap_or(u32::MAX);
        let payment =
            wallet.sign_payment(&status.chain_id, recipient, amount, expiry_slot, reference);
        Ok(SignedPayment::new(&status.chain_id, payment))
    }

    /// Submits `signed` until a node has it on disk, and returns its status. Safe to repeat.
    pub async fn submit_payment(
        &self,
        signed: &SignedPayment,
    ) -> Result<PaymentResponse, SubmitError> {
        let may_have_arrived = &AtomicBool::new(false);
        let submission = self.try_nodes(|node| async move {
            let request = node.http.post(format!("{}/v1/payments", node.url)).json(&signed.payment);
            let result = node.fetch_json(request, self.options.request_timeout).await;
            may_have_arrived
                .fetch_or(matches!(result, Err(ClientError::NoResponse { .. })), Relaxed);
            result
        });
        submission.await.map_err(|error| {
            if may_have_arrived.load(Relaxed) {
                SubmitError::Undecided(signed.id, error)
            } else {
                SubmitError::NotAccepted(error)
            }
        })
    }

    /// Submits `signed` and waits for its terminal status. Submits it again if the node that
    /// accepted it fails before it has passed the payment on. Safe to repeat and to cancel.
    pub async fn settle_payment(
        &self,
        signed: &SignedPayment,
    ) -> Result<PaymentResponse, SubmitError> {
        if let Err(error @ SubmitError::NotAccepted(_)) = self.submit_payment(signed).await {
            return Err(error);
        }
        (self.poll_status(signed.id, Some(signed)).await)
            .map_err(|error| SubmitError::Undecided(signed.id, error))
    }

    /// Waits until the payment is `finalized`, `declined` or `expired`. This lasts as long as
    /// finality is stalled; bound it with [`tokio::time::timeout`].
    pub async fn wait_for_payment(&self, id: PaymentId) -> Result<PaymentResponse, ClientError> {
        self.poll_status(id, None).await
    }

    async fn poll_status(
        &self,
        id: PaymentId,
        signed: Option<&SignedPayment>,
    ) -> Result<PaymentResponse, ClientError> {
        let path = &format!("/v1/payments/{id}?wait_ms={}", self.options.stall_timeout.as_millis());
        let max_duration = self.options.stall_timeout.saturating_add(self.options.request_timeout);
        let mut first_index = self.get_preferred_index();
        loop {
            let min_interval = sleep(self.options.retry_delay);
            let (index, response): (_, PaymentResponse) = self
                .try_nodes_from(first_index, |node| {
                    node.fetch_json(node.build_get(path), max_duration)
                })
                .await?;
            if response.status.is_terminal() {
                return Ok(response);
            }
            if let (PaymentStatus::Unknown, Some(signed)) = (response.status, signed) {
                // A refusal says nothing about the first submission; the status decides.
                let _ = self.submit_payment(signed).await;
            }
            // A node in a minority partition answers `pending` until the partition heals.
            first_index = index + 1;
            min_interval.await;
        }
    }
}
