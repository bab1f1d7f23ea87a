//! The status of a payment.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ErrorResponse;
use crate::{
    AccountKey, DeclineCode, EntryKind, Hash, Height, Outcome, Payment, PaymentId, Reference, Slot,
    text::decimal,
};

/// The largest number of payments in one batch of submissions or of statuses.
pub const MAX_BATCH_PAYMENTS: usize = 1_000;
/// The largest number of entries in one request of transactions.
pub const MAX_REQUEST_ENTRIES: usize = 4_096;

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

/// The one cause of a decline that the clients of earlier releases know. Use `decline_code`.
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

/// The operation of a row. The sender of a `mint` and the recipient of a `burn` are the zero key, whose
/// balance they do not change. A `seize` moves money from a frozen account to the issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are those of `Operation`")]
pub enum RowKind {
    Transfer,
    Mint,
    Burn,
    Seize,
}

impl std::fmt::Display for RowKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// What a payment, or a row of a transaction, moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentDetails {
    /// The payer.
    pub sender: AccountKey,
    /// The payee.
    pub recipient: AccountKey,
    /// The amount, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub amount: u64,
    /// The payer's label, such as an invoice number.
    pub reference: Reference,
    /// Present for a row of a transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<RowKind>,
    /// The id of that transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<PaymentId>,
}

impl From<&Payment> for PaymentDetails {
    fn from(row: &Payment) -> Self {
        let (Payment { sender, recipient, amount, reference, .. }, info) =
            (*row, row.get_entry_info());
        let kind = info.map(|info| match info.kind {
            EntryKind::Mint => RowKind::Mint,
            EntryKind::Burn => RowKind::Burn,
            EntryKind::Seize => RowKind::Seize,
            _ => RowKind::Transfer,
        });
        let transaction_id = info.map(|info| info.transaction_id);
        Self { sender, recipient, amount, reference, kind, transaction_id }
    }
}

/// The status of a payment, a transaction or a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentResponse {
    /// The payment's id.
    pub id: PaymentId,
    /// The payment's status.
    pub status: PaymentStatus,
    /// The last slot whose block may hold the payment.
    pub expiry_slot: Slot,
    /// Present if `decline_code` is `insufficient_funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<DeclineReason>,
    /// Why it was declined.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decline_code: Option<DeclineCode>,
    /// The index of the operation that caused a transaction's decline, if a single one did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operation_index: Option<u8>,
    /// The slot of the finalized block that holds the payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slot: Option<Slot>,
    /// The height of that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<Height>,
    /// The root of that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_root: Option<Hash>,
    /// Present for a payment or row that a finalized block lists, except in the items of a batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment: Option<PaymentDetails>,
}

impl PaymentResponse {
    /// The status of a payment that is in no finalized block.
    pub fn without_block(id: PaymentId, status: PaymentStatus) -> Self {
        let expiry_slot = id.get_expiry_slot();
        Self {
            id,
            status,
            expiry_slot,
            reason: None,
            decline_code: None,
            operation_index: None,
            slot: None,
            height: None,
            block_root: None,
            payment: None,
        }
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
            decline_code: outcome.get_decline_code(),
            operation_index: outcome.get_operation_index(),
            slot: Some(slot),
            height: Some(height),
            block_root: Some(root),
            ..Self::without_block(id, outcome.to_status())
        }
    }

    /// Adds `payment` if blocks list `entry`, the entry with this id, with its `outcome`.
    pub fn with_entry(self, entry: &Payment, outcome: Outcome) -> Self {
        Self { payment: entry.is_listed(outcome).then(|| entry.into()), ..self }
    }
}

/// The result for one payment of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum BatchItem {
    /// The payment was admitted, or was already known.
    Accepted(PaymentResponse),
    /// The payment was refused, so this item had no effect.
    Refused(ErrorResponse),
}
