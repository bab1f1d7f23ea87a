//! The status of a payment.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ErrorResponse;
use crate::{DeclineCode, Hash, Height, Outcome, PaymentId, Slot};

/// The largest number of payments in one batch of submissions or of statuses.
pub const MAX_BATCH_PAYMENTS: usize = 1_000;

/// The state of a payment. `finalized`, `declined` and `expired` never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// Held by this node, or in an unfinalized block.
    Pending,
    /// Not held by this node, and not yet expired.
    Unknown,
    /// The money moved.
    Finalized,
    /// Finalized without effect.
    Declined,
    /// Not included, and never can be.
    Expired,
}

impl PaymentStatus {
    /// Whether the status is a fact of the finalized chain (R14).
    pub fn is_terminal(self) -> bool {
        !matches!(self, Self::Pending | Self::Unknown)
    }
}

impl std::fmt::Display for PaymentStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Why a payment was declined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeclineReason {
    /// The sender's balance was below the amount.
    InsufficientFunds,
}

impl Outcome {
    /// The status of a payment that has this outcome in a finalized block.
    pub fn to_status(self) -> PaymentStatus {
        match self {
            Self::Paid => PaymentStatus::Finalized,
            _ => PaymentStatus::Declined,
        }
    }

    /// The `reason` that accompanies that status.
    pub fn to_decline_reason(self) -> Option<DeclineReason> {
        (self.get_decline_code() == Some(DeclineCode::InsufficientFunds))
            .then_some(DeclineReason::InsufficientFunds)
    }
}

/// The status of one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentResponse {
    /// The payment's id.
    pub id: PaymentId,
    /// The payment's status.
    pub status: PaymentStatus,
    /// The last slot whose block may hold the payment.
    pub expiry_slot: Slot,
    /// Present if the status is `declined`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<DeclineReason>,
    /// The slot of the finalized block that holds the payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slot: Option<Slot>,
    /// The height of that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<Height>,
    /// The root of that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_root: Option<Hash>,
}

impl PaymentResponse {
    /// The status of a payment that is in no finalized block.
    pub fn without_block(id: PaymentId, status: PaymentStatus) -> Self {
        let expiry_slot = id.get_expiry_slot();
        Self { id, status, expiry_slot, reason: None, slot: None, height: None, block_root: None }
    }

    /// The status of a payment in the finalized block with `slot`, `height` and `root`.
    pub fn with_block(
        id: PaymentId,
        outcome: Outcome,
        slot: Slot,
        height: Height,
        root: Hash,
    ) -> Self {
        Self {
            reason: outcome.to_decline_reason(),
            slot: Some(slot),
            height: Some(height),
            block_root: Some(root),
            ..Self::without_block(id, outcome.to_status())
        }
    }
}

/// The result for one payment of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum BatchItem {
    /// The payment was admitted, or was already known.
    Accepted(PaymentResponse),
    /// The payment was refused, so this item had no effect.
    Refused(ErrorResponse),
}
