//! Asks the other nodes about one node's answer, for a caller that has no genesis to verify it with.

use std::time::Duration;

use futures_util::{StreamExt as _, stream};
use slotfin_types::{
    AccountKey, Height,
    api::{PaymentResponse, PaymentStatus},
};
use tokio::time::{sleep, timeout};

use crate::{
    Client, ClientError, LanePosition, SubmitError, client::ClockSample, submission::Submission,
};

/// The node that has answered, and another one.
const MIN_CONFIRMATION_COUNT: usize = 2;
const MAX_CONCURRENT_NODES: usize = 8;
/// A ready node finalizes the current slot well within this time, and any other one becomes stale.
const MAX_NODE_DURATION: Duration = Duration::from_secs(30);
const POLLS_PER_SLOT: u32 = 8;
const DISPUTE_SUFFIX: &str = "but this one denies it";

/// What the nodes say about a result.
#[derive(PartialEq, Eq)]
enum Verdict {
    Confirmed,
    /// Fewer than two nodes confirm it, and none denies it.
    Unconfirmed,
    /// Fewer than two nodes confirm it, and `denial_count` deny it, among them the one at `index`.
    Denied {
        index: usize,
        denial_count: usize,
    },
}

impl ClientError {
    /// Whether this is the error of a disputed status.
    pub(crate) fn is_dispute(&self) -> bool {
        matches!(self, Self::NoResponse { cause, .. } if cause.ends_with(DISPUTE_SUFFIX))
    }
}

impl Client {
    /// `response`, unless its status is terminal and [disputed](Client::is_result_disputed). Every call
    /// applies this to `declined` and `expired`, after which a caller may sign a replacement.
    pub async fn cross_check_status(
        &self,
        response: PaymentResponse,
    ) -> Result<PaymentResponse, ClientError> {
        self.cross_check_response(response, None).await
    }

    async fn cross_check_response(
        &self,
        response: PaymentResponse,
        signed: Option<Submission<'_>>,
    ) -> Result<PaymentResponse, ClientError> {
        let PaymentResponse { id, status, .. } = response;
        let has_status =
            |node: Self| async move { Ok(node.read_payment_status(id).await?.status == status) };
        if status.is_terminal()
            && let Verdict::Denied { index, denial_count } =
                self.collect_verdict(has_status, signed).await
        {
            // A single denial may be false, and would let its node answer the next calls.
            if denial_count >= MIN_CONFIRMATION_COUNT {
                self.set_preferred_index(index);
            }
            let cause = format!("another node reports {status}, {DISPUTE_SUFFIX}");
            return Err(self.nodes[index].endpoint.create_error(cause));
        }
        Ok(response)
    }

    /// [`Client::cross_check_status`], except that `finalized` costs no request.
    pub(crate) async fn cross_check_failure(
        &self,
        response: PaymentResponse,
        signed: Option<Submission<'_>>,
    ) -> Result<PaymentResponse, ClientError> {
        match response.status {
            PaymentStatus::Declined | PaymentStatus::Expired => {
                Box::pin(self.cross_check_response(response, signed)).await
            }
            _ => Ok(response),
        }
    }

    /// [`Client::cross_check_failure`] for the answer to a submission.
    pub(crate) async fn cross_check_submission(
        &self,
        response: PaymentResponse,
        signed: Submission<'_>,
    ) -> Result<PaymentResponse, SubmitError> {
        (self.cross_check_failure(response, Some(signed)).await)
            .map_err(|error| SubmitError::Undecided(response.id, error))
    }

    /// Whether it is [disputed](Client::is_result_disputed) that the lane of `sender` ends at `position`.
    pub async fn is_lane_end_disputed(&self, sender: AccountKey, position: LanePosition) -> bool {
        self.is_result_disputed(|node| async move {
            Ok(node.get_lane(sender, position.lane, Height(0)).await?.count <= position.count)
        })
        .await
    }

    /// Whether fewer than two nodes confirm a finalized result, and one denies it. `has_result` asks a
    /// client of one node. A node that fails or lags denies nothing, so one healthy node suffices. One
    /// of another chain denies every result, unless the options have a `chain_id`.
    pub async fn is_result_disputed<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        has_result: impl Fn(Self) -> F,
    ) -> bool {
        matches!(self.collect_verdict(has_result, None).await, Verdict::Denied { .. })
    }

    /// Whether two nodes confirm a finalized result; see [`Client::is_result_disputed`].
    pub async fn is_result_confirmed<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        has_result: impl Fn(Self) -> F,
    ) -> bool {
        self.collect_verdict(has_result, None).await == Verdict::Confirmed
    }

    /// `signed` is the payment whose failure is the result. It can move money only on its own chain.
    async fn collect_verdict<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        has_result: impl Fn(Self) -> F,
        signed: Option<Submission<'_>>,
    ) -> Verdict {
        if self.nodes.len() < MIN_CONFIRMATION_COUNT {
            return Verdict::Unconfirmed;
        }
        let nodes = self.node_clients.get_or_init(|| self.disable_retries().split_by_node());
        let has_result = &has_result;
        let is_chain_certain = self.options.chain_id.is_some()
            || signed.is_some_and(|signed| self.check_chain(signed).is_ok());
        let mut answers = stream::iter(0..nodes.len())
            .map(|position| async move {
                let index = self.failover_order[position];
                (
                    index,
                    timeout(
                        MAX_NODE_DURATION,
                        nodes[index].poll_result(has_result, is_chain_certain),
                    )
                    .await,
                )
            })
            .buffer_unordered(MAX_CONCURRENT_NODES);
        let (mut confirmation_count, mut denying_indexes) = (0, Vec::new());
        while let Some((index, answer)) = answers.next().await {
            match answer.ok().flatten() {
                Some(true) => confirmation_count += 1,
                Some(false) => denying_indexes.push(index),
                None => {}
            }
            if confirmation_count == MIN_CONFIRMATION_COUNT {
                return Verdict::Confirmed;
            }
        }
        match denying_indexes.first() {
            Some(&index) => Verdict::Denied { index, denial_count: denying_indexes.len() },
            None => Verdict::Unconfirmed,
        }
    }

    /// On this chain, `false` only once this client's node has finalized the slot in which the question began.
    async fn poll_result<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        has_result: &impl Fn(Self) -> F,
        is_chain_certain: bool,
    ) -> Option<bool> {
        let mut first_slot = None;
        loop {
            let status = match self.get_node_status().await {
                // Only the first node to answer has chosen the chain, so it could silence all others.
                Err(ClientError::WrongChain { .. }) if !is_chain_certain => {
                    return Some(false);
                }
                result => result.ok()?,
            };
            if has_result(self.clone()).await.ok()? {
                return Some(true);
            } else if !status.is_ready() || status.is_stale {
                return None;
            } else if status.finalized.checkpoint_slot
                >= *first_slot.get_or_insert(ClockSample::new(&status).current_slot)
            {
                return Some(false);
            }
            sleep(self.get_slot_duration() / POLLS_PER_SLOT).await;
        }
    }
}
