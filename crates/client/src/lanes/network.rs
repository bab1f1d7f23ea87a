//! The requests of a [`LaneWriter`](super::LaneWriter). Tests replace them by a model in virtual time.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use slotfin_types::{
    AccountKey, Hash, Height, LaneId,
    api::{LaneResponse, PaymentResponse},
};

use crate::{Client, ClientError, LanePosition, SubmitError, TransactionWithId};

/// An undocumented method is that of [`Client`] with the same name.
#[allow(async_fn_in_trait, reason = "no other crate can name this trait")]
pub trait LaneNetwork {
    fn get_slot_duration(&self) -> Duration;

    /// At least the height of the state from which a node has conclusively refused a submission.
    fn get_max_refusal_height(&self) -> Height;

    async fn choose_expiry_slot(&self) -> Result<(Hash, u32), ClientError>;

    async fn get_lane(
        &self,
        sender: AccountKey,
        lane: LaneId,
        min_height: Height,
    ) -> Result<LaneResponse, ClientError>;

    async fn is_lane_end_disputed(&self, sender: AccountKey, position: LanePosition) -> bool;

    async fn submit_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError>;

    async fn wait_for_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError>;
}

impl LaneNetwork for Client {
    fn get_slot_duration(&self) -> Duration {
        self.get_slot_duration()
    }

    /// The client fetches a node's status after each such refusal.
    fn get_max_refusal_height(&self) -> Height {
        Height(self.nodes.iter().map(|node| node.finalized_height.load(Relaxed)).max().unwrap_or(0))
    }

    async fn choose_expiry_slot(&self) -> Result<(Hash, u32), ClientError> {
        self.choose_expiry_slot().await
    }

    async fn get_lane(
        &self,
        sender: AccountKey,
        lane: LaneId,
        min_height: Height,
    ) -> Result<LaneResponse, ClientError> {
        self.get_lane(sender, lane, min_height).await
    }

    async fn is_lane_end_disputed(&self, sender: AccountKey, position: LanePosition) -> bool {
        self.is_lane_end_disputed(sender, position).await
    }

    async fn submit_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        self.submit_transaction(transaction).await
    }

    async fn wait_for_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        self.wait_for_transaction(transaction).await
    }
}
