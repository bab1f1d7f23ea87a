//! Accounts and blocks of the finalized chain.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DeclineReason, PaymentStatus};
use crate::{AccountKey, Hash, Height, NodeIndex, PaymentId, Reference, Slot, text::decimal};

/// The name of the server-sent event that carries a [`BlockResponse`].
pub const FINALIZED_BLOCK_EVENT: &str = "finalized_block";

/// An account at the finalized tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountResponse {
    /// The balance, in decimal; 0 for a key that has never been paid.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub balance: u64,
    /// The height of the finalized tip.
    pub height: Height,
}

/// A payment in a finalized block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockPayment {
    /// The payment's id.
    pub id: PaymentId,
    /// The payer.
    pub sender: AccountKey,
    /// The payee.
    pub recipient: AccountKey,
    /// The amount, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub amount: u64,
    /// The last slot whose block could hold the payment.
    #[schema(format = Int64)]
    pub expiry_slot: u32,
    /// The payer's label, such as an invoice number.
    pub reference: Reference,
    /// `finalized` or `declined`.
    pub status: PaymentStatus,
    /// Present if the status is `declined`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<DeclineReason>,
}

/// A finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockResponse {
    /// The block's height; 0 for genesis.
    pub height: Height,
    /// The block's slot.
    pub slot: Slot,
    /// The block's root.
    pub root: Hash,
    /// The parent's root; the chain id for genesis.
    pub parent_root: Hash,
    /// The node that built the block.
    pub proposer: NodeIndex,
    /// The number of payments in the whole block, whatever the filter.
    pub payment_count: u32,
    /// The payments in execution order. Absent with `payments=false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payments: Option<Vec<BlockPayment>>,
}
