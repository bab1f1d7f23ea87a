//! Accounts and blocks of the finalized chain.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DeclineReason, PaymentDetails, PaymentStatus, RowKind};
use crate::{
    AccountKey, DeclineCode, Hash, Height, NodeIndex, Outcome, Payment, PaymentId, Reference,
    SignerSet, Slot, text::decimal,
};

/// The name of the server-sent event that carries a [`BlockResponse`].
pub const FINALIZED_BLOCK_EVENT: &str = "finalized_block";

/// An account at the finalized tip.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountResponse {
    /// The balance, in decimal; 0 for a key that has never been paid.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub balance: u64,
    /// The height of the finalized tip.
    pub height: Height,
    /// Whether the account can neither send nor receive.
    #[serde(default)]
    #[schema(required)]
    pub is_frozen: bool,
    /// Null while the account's own key signs for it.
    pub signers: Option<SignerSet>,
}

/// A lane at the finalized tip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneResponse {
    /// The number of operations that the lane has applied.
    pub count: u64,
    /// The hash chain of those operations; all zeros for an unused lane.
    pub digest: Hash,
    /// The last transaction that it has applied; null for an unused lane.
    pub last_transaction_id: Option<PaymentId>,
    /// The height of the finalized tip.
    pub height: Height,
}

/// All money at the finalized tip, and who controls it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SupplyResponse {
    /// The sum of all balances, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub supply: u64,
    /// The account that may mint, burn and seize; null if there is none.
    pub issuer: Option<AccountKey>,
    /// The account that may freeze others; null if there is none.
    pub compliance: Option<AccountKey>,
    /// The height of the finalized tip.
    pub height: Height,
}

/// A payment, or a row of a transaction, in a finalized block.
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
    /// Present if `decline_code` is `insufficient_funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<DeclineReason>,
    /// Why it was declined.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decline_code: Option<DeclineCode>,
    /// The index of the operation that caused a transaction's decline, if a single one did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operation_index: Option<u8>,
    /// Present for a row of a transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<RowKind>,
    /// The id of that transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<PaymentId>,
}

impl BlockPayment {
    /// The payment or row `row`, which has `id` and `outcome`.
    pub fn new(id: PaymentId, row: &Payment, outcome: Outcome) -> Self {
        let PaymentDetails { sender, recipient, amount, reference, kind, transaction_id } =
            row.into();
        Self {
            id,
            sender,
            recipient,
            amount,
            expiry_slot: row.expiry_slot,
            reference,
            status: outcome.to_status(),
            reason: outcome.to_decline_reason(),
            decline_code: outcome.get_decline_code(),
            operation_index: outcome.get_operation_index(),
            kind,
            transaction_id,
        }
    }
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
    /// The number of payments and entries of transactions in the whole block, whatever the filter.
    pub payment_count: u32,
    /// The payments and rows in execution order. Absent with `payments=false`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payments: Option<Vec<BlockPayment>>,
}
