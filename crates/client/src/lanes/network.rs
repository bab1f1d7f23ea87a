//! The requests of a [`LaneWriter`](super::LaneWriter). Tests replace them by a model in virtual time.

use std::time::Duration;

use slotfin_types::{
    AccountKey, Hash, Height, LaneId,
    api::{LaneResponse, PaymentResponse},
};

use crate::{Client, ClientError, SubmitError, TransactionWithId};

/// Each method is that of [`Client`] with the same name.
#[allow(async_fn_in_trait, reason = "no other crate can name this trait")]
pub trait LaneNetwork {
    fn get_slot_duration(&self) -> Duration;

    async fn choose_expiry_slot(&self) -> Result<(Hash, u32), ClientError>;

    async fn get_lane(
        &self,
        sender: AccountKey,
        lane: LaneId,
        min_height: Height,
    ) -> Result<LaneResponse, ClientError>;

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
