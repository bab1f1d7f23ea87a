//! Signing, submission and waiting. A retry always sends the same signed payment, whose id moves
//! money at most once; nothing here signs a replacement.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures_util::{StreamExt as _, stream};
use serde::{Deserialize, Serialize};
use slotfin_crypto::{WalletKey, check_account};
use slotfin_types::{
    AccountKey, Hash, Payment, PaymentId, Reference, Slot,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};
use tokio::{sync::Notify, time::sleep};

use crate::{Client, ClientError, SubmitError, submission::Submission};

/// The time after which a lost payment is known to be `expired`.
pub(crate) const EXPIRY_SLOT_COUNT: u64 = 15;
/// The number of payments that a bulk settlement keeps in progress. Their batches fit the request
/// buffer that a node grants one client.
pub const MAX_CONCURRENT_SETTLEMENTS: usize = 32_000;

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
    /// Signs a payment that expires in 15 slots, and does not submit it. Each call on this client or
    /// its clones gives another payment: an equal one expires later. Other clients can sign the same
    /// one, so give each debt its own `reference`. Refuses a `recipient` that is no valid public key.
    pub async fn sign_payment(
        &self,
        wallet: &WalletKey,
        recipient: AccountKey,
        amount: u64,
        reference: Reference,
    ) -> Result<SignedPayment, ClientError> {
        check_account(&recipient).map_err(ClientError::InvalidRecipient)?;
        let (chain_id, expiry_slot) = self.choose_expiry_slot().await?;
        self.signed_ids.sign_new_id(expiry_slot, |expiry_slot| {
            let payment = wallet.sign_payment(&chain_id, recipient, amount, expiry_slot, reference);
            let signed = SignedPayment::new(&chain_id, payment);
            Ok((signed.id, signed))
        })
    }

    /// The chain id, and the slot 15 slots from now, for [`WalletKey::sign_payment`].
    pub async fn choose_expiry_slot(&self) -> Result<(Hash, u32), ClientError> {
        let clock = self.read_clock().await?;
        let expiry_slot = clock.current_slot + EXPIRY_SLOT_COUNT;
        Ok((clock.chain_id, expiry_slot.0.try_into().unwrap_or(u32::MAX)))
    }

    /// Submits `signed` until a node acknowledges it, and returns its status. Safe to repeat.
    /// Concurrent calls share their requests.
    pub async fn submit_payment(
        &self,
        signed: &SignedPayment,
    ) -> Result<PaymentResponse, SubmitError> {
        let response = self.submit_to_nodes(Submission::Payment(signed), None, &|| {}).await?;
        self.cross_check_submission(response, Submission::Payment(signed)).await
    }

    /// With `min_slot`, a node gets the payment only once it has finalized that slot.
    pub(crate) async fn submit_to_nodes(
        &self,
        signed: Submission<'_>,
        min_slot: Option<Slot>,
        report_refusal: &impl Fn(),
    ) -> Result<PaymentResponse, SubmitError> {
        let is_undecided = &AtomicBool::new(false);
        let submission = self.try_nodes(|node| async move {
            if let Some(slot) = min_slot {
                self.check_finalized_slot(node, slot).await?;
            }
            let result = node.send_submission(signed, is_undecided.load(Relaxed)).await;
            if result.as_ref().is_err_and(ClientError::is_conclusive) {
                self.fetch_checked_status(node).await?;
            }
            result.inspect_err(|error| {
                if error.get_code() == Some(ErrorCode::Overloaded) {
                    report_refusal();
                }
                // The request may have had an effect, or a pruned block may hold the payment.
                if matches!(error, ClientError::NoResponse { .. })
                    || error.get_code() == Some(ErrorCode::Pruned)
                {
                    is_undecided.store(true, Relaxed);
                }
            })
        });
        let error = match submission.await {
            Ok(response) => return Ok(response),
            Err(error) => error,
        };
        // The refusal `expired` excludes only future blocks. The status covers all of them.
        if error.get_code() == Some(ErrorCode::Expired) {
            return match self.read_payment_status(signed.get_id()).await {
                Ok(response) if response.status != PaymentStatus::Unknown => {
                    self.check_chain(signed).map(|()| response)
                }
                _ => Err(SubmitError::Undecided(signed.get_id(), error)),
            };
        }
        Err(if is_undecided.load(Relaxed) {
            SubmitError::Undecided(signed.get_id(), error)
        } else {
            SubmitError::NotAccepted(error)
        })
    }

    /// Like [`Client::submit_payment`], for a payment that an earlier call may have submitted. It
    /// fails with `NotAccepted` only if a node of the payment's chain has finalized the current slot,
    /// and has then refused the payment and looked up its id.
    pub async fn resubmit_payment(
        &self,
        signed: &SignedPayment,
    ) -> Result<PaymentResponse, SubmitError> {
        let response = self.resubmit_to_nodes(Submission::Payment(signed), &|| {}).await?;
        self.cross_check_submission(response, Submission::Payment(signed)).await
    }

    async fn resubmit_to_nodes(
        &self,
        signed: Submission<'_>,
        report_refusal: &impl Fn(),
    ) -> Result<PaymentResponse, SubmitError> {
        let mut submission = self.submit_to_nodes(signed, None, report_refusal).await;
        if matches!(&submission, Err(SubmitError::NotAccepted(cause)) if cause.is_conclusive()) {
            // A node that lags by a few blocks refuses a payment that they have funded and finalized.
            let slot = (self.read_current_slot().await)
                .map_err(|error| SubmitError::Undecided(signed.get_id(), error))?;
            submission = self.submit_to_nodes(signed, Some(slot), report_refusal).await;
        }
        let refusal = match submission {
            Err(SubmitError::NotAccepted(cause)) if cause.is_conclusive() => cause,
            result => return result.map_err(|error| error.cover_earlier_calls(signed.get_id())),
        };
        self.check_chain(signed)?;
        if !refusal.follows_lookup() {
            let Ok(response) = self.read_payment_status(signed.get_id()).await else {
                return Err(SubmitError::Undecided(signed.get_id(), refusal));
            };
            if !matches!(response.status, PaymentStatus::Unknown | PaymentStatus::Expired) {
                return Ok(response);
            }
        }
        Err(SubmitError::NotAccepted(refusal))
    }

    /// Submits `signed`, which may be a stored payment, and waits for its terminal status. Submits it
    /// again if the nodes have lost it. Safe to repeat and to cancel. Concurrent calls share their
    /// requests.
    pub async fn settle_payment(
        &self,
        signed: &SignedPayment,
    ) -> Result<PaymentResponse, SubmitError> {
        self.settle_submission(Submission::Payment(signed)).await
    }

    pub(crate) async fn settle_submission(
        &self,
        signed: Submission<'_>,
    ) -> Result<PaymentResponse, SubmitError> {
        let (hedge_delay, refusal) = (self.get_hedge_delay().unwrap_or_default(), Notify::new());
        let report_refusal = || refusal.notify_one();
        let submission = Box::pin(self.resubmit_to_nodes(signed, &report_refusal));
        let result =
            match self.submission_window.run_submission(hedge_delay, &refusal, submission).await {
                Ok(response) => self.cross_check_submission(response, signed).await,
                error => error,
            };
        match result {
            Ok(response) if response.status.is_terminal() => Ok(response),
            Err(error @ SubmitError::NotAccepted(_)) => Err(error),
            _ => self.wait_for_submission(signed).await,
        }
    }

    /// [`Client::settle_payment`] for each of `payments`, in batches. The results are in order.
    pub async fn settle_payments(
        &self,
        payments: &[SignedPayment],
    ) -> Vec<Result<PaymentResponse, SubmitError>> {
        let settlements = stream::iter(0..payments.len())
            .map(|index| async move { (index, self.settle_payment(&payments[index]).await) });
        let mut results: Vec<_> =
            settlements.buffer_unordered(MAX_CONCURRENT_SETTLEMENTS).collect().await;
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// The second half of [`Client::settle_payment`], after a submission that was not refused.
    pub async fn wait_for_submitted(
        &self,
        signed: &SignedPayment,
    ) -> Result<PaymentResponse, SubmitError> {
        self.wait_for_submission(Submission::Payment(signed)).await
    }

    pub(crate) async fn wait_for_submission(
        &self,
        signed: Submission<'_>,
    ) -> Result<PaymentResponse, SubmitError> {
        let response = (self.poll_status(signed.get_id(), Some(signed)).await)
            .map_err(|error| SubmitError::Undecided(signed.get_id(), error))?;
        if response.status == PaymentStatus::Expired {
            self.check_chain(signed)?;
        }
        Ok(response)
    }

    /// Waits until the payment is `finalized`, `declined` or `expired`. This lasts as long as
    /// finality is stalled; bound it with [`tokio::time::timeout`].
    pub async fn wait_for_payment(&self, id: PaymentId) -> Result<PaymentResponse, ClientError> {
        self.poll_status(id, None).await
    }

    async fn poll_status(
        &self,
        id: PaymentId,
        signed: Option<Submission<'_>>,
    ) -> Result<PaymentResponse, ClientError> {
        let polled_index = &AtomicUsize::new(self.get_preferred_index());
        let hedged_polls = async {
            // With the default expiry, this is the first slot after the signature.
            self.wait_until_overdue(id.get_expiry_slot() + 1 - EXPIRY_SLOT_COUNT).await;
            let polls = self.poll_other_nodes(
                || polled_index.load(Relaxed),
                |node, duration| async move {
                    let response = self.fetch_payment_status(node, id, duration).await?;
                    Ok(response.status.is_terminal().then_some(response))
                },
            );
            polls.await
        };
        let response = tokio::select! {
            biased;
            result = self.poll_nodes_in_turn(polled_index, id, signed) => result?,
            (index, response) = hedged_polls => {
                self.set_preferred_index(index);
                response
            }
        };
        self.cross_check_failure(response, signed).await
    }

    async fn poll_nodes_in_turn(
        &self,
        polled_index: &AtomicUsize,
        id: PaymentId,
        signed: Option<Submission<'_>>,
    ) -> Result<PaymentResponse, ClientError> {
        let mut first_index = polled_index.load(Relaxed);
        loop {
            let min_interval = sleep(self.options.retry_delay);
            let poll = self.try_nodes_from(first_index, None, |node| async move {
                polled_index.store(node.index, Relaxed);
                self.fetch_payment_status(node, id, self.get_stall_timeout()).await
            });
            let (index, response) = match poll.await {
                // Every node is stale while finality is stalled.
                Err(error) if error.get_code() == Some(ErrorCode::NoFinality) => {
                    min_interval.await;
                    continue;
                }
                result => result?,
            };
            if response.status.is_terminal() {
                return Ok(response);
            }
            if let (PaymentStatus::Unknown, Some(signed)) = (response.status, signed) {
                // A refusal says nothing about the first submission; the status decides.
                let _ = self.submit_to_nodes(signed, None, &|| {}).await;
            }
            min_interval.await;
            // The next node shows whether the payment has left this one.
            first_index = self.choose_next_index(index);
        }
    }
}
