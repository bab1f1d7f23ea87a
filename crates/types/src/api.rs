//! The JSON bodies of the HTTP API, shared by the server and by Rust clients. Their doc comments
//! are the descriptions in `/openapi.json`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    AccountKey, Epoch, Hash, Height, NodeIndex, Outcome, PaymentId, ProverProfile, Reference, Slot,
    text::decimal,
};

/// The largest number of payments in one batch of submissions or of statuses.
pub const MAX_BATCH_PAYMENTS: usize = 1_000;
/// The `sync_state` of a node that answers data requests.
pub const READY_SYNC_STATE: &str = "ready";
/// The name of the server-sent event that carries a [`BlockResponse`].
pub const FINALIZED_BLOCK_EVENT: &str = "finalized_block";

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
            Self::InsufficientFunds => PaymentStatus::Declined,
        }
    }

    /// The `reason` that accompanies that status.
    pub fn to_decline_reason(self) -> Option<DeclineReason> {
        match self {
            Self::Paid => None,
            Self::InsufficientFunds => Some(DeclineReason::InsufficientFunds),
        }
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

/// The machine-readable cause of an error.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the body, a path segment, a query parameter or a header is invalid.
    Malformed,
    /// 400: the signature does not verify, or the sender key has small order.
    BadSignature,
    /// 404: there is no such route, finalized block or receipt.
    NotFound,
    /// 404: the node keeps no account index.
    NotIndexed,
    /// 405: the route does not support the method.
    MethodNotAllowed,
    /// 408: the request body did not arrive in time.
    RequestTimeout,
    /// 410: the node has pruned the history that the answer needs.
    Pruned,
    /// 413: the body or the batch exceeds its limit.
    TooLarge,
    /// 422: the sender's balance does not cover the amount.
    InsufficientFunds,
    /// 422: no future block may hold the payment.
    Expired,
    /// 422: `expiry_slot` is more than 150 slots ahead.
    ExpiryTooFar,
    /// 422: a change of the validator set is invalid, outdated, or outranked by the pending one.
    InvalidChange,
    /// 429: a queue, connection, stream or rate limit is reached.
    Overloaded,
    /// 503: the node is not ready, or has not yet fetched the history that the answer needs.
    Syncing,
    /// 503: the node sees no finality, so it admits no payments, and its answer may be out of date.
    NoFinality,
}

impl ErrorCode {
    /// The HTTP status of a response with this code.
    pub fn to_http_status(self) -> u16 {
        match self {
            Self::Malformed | Self::BadSignature => 400,
            Self::NotFound | Self::NotIndexed => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::Pruned => 410,
            Self::TooLarge => 413,
            Self::InsufficientFunds | Self::Expired | Self::ExpiryTooFar | Self::InvalidChange => {
                422
            }
            Self::Overloaded => 429,
            Self::Syncing | Self::NoFinality => 503,
        }
    }

    /// Whether the cause is the node's present state, so that the same request may succeed later
    /// or at another node. Such responses have a `Retry-After` header.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Overloaded | Self::Syncing | Self::NoFinality)
    }
}

impl std::fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// An error's code and explanation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ErrorDetail {
    /// The cause.
    pub code: ErrorCode,
    /// Names the offending field and value.
    pub message: String,
}

/// The body of a 504. It has no `error` key, because an `error` means that a request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndecidedResponse {
    /// Always `undecided`.
    pub status: String,
    /// What happened, and what to do.
    pub message: String,
}

/// The body of every response with a 4xx or 5xx status, except 504.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    /// The error.
    pub error: ErrorDetail,
}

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

/// The fork choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeadStatus {
    /// The block's slot.
    pub slot: Slot,
    /// The block's height.
    pub height: Height,
    /// The block's root.
    pub root: Hash,
}

/// The highest justified checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JustifiedStatus {
    /// The slot whose votes justified it.
    pub checkpoint_slot: Slot,
    /// The root of its block.
    pub root: Hash,
}

/// The highest finalized checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalizedStatus {
    /// The epoch whose validators finalized it.
    #[serde(default)]
    #[schema(required)]
    pub epoch: Epoch,
    /// The slot whose votes justified it.
    pub checkpoint_slot: Slot,
    /// The slot of its block, which may be earlier.
    pub slot: Slot,
    /// The height of its block.
    pub height: Height,
    /// The root of its block.
    pub root: Hash,
}

/// What a node is fetching from its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncProgress {
    /// `headers`, `blocks`, `snapshot` or `backfill`.
    pub stage: String,
    /// The headers, blocks or snapshot chunks that the node has.
    pub completed_count: u64,
    /// The headers, blocks or snapshot chunks that the node has at the end of the stage.
    pub total_count: u64,
}

impl SyncProgress {
    /// Whether the node fetches only blocks below its state, which does not delay finality.
    pub fn is_backfill(&self) -> bool {
        self.stage == "backfill"
    }
}

/// Why a node is not ready or not finalizing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    /// `loading`, `clock_skew`, `clock_behind_chain`, `before_genesis`, `no_quorum_connected`,
    /// `history_unavailable`, `catching_up`, `data_loss`, `recovering`, `no_live_quorum` or
    /// `awaiting_finality`.
    pub code: String,
    /// The cause with its values, for an operator.
    pub message: String,
}

/// The state of a node and of its chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatusResponse {
    /// The hash of genesis, which is part of every signed message.
    pub chain_id: Hash,
    /// The start of slot 0, in Unix milliseconds.
    pub genesis_time_ms: u64,
    /// The duration of a slot.
    pub slot_duration_ms: u64,
    /// The current epoch: the number of changes of the validator set.
    #[serde(default)]
    #[schema(required)]
    pub epoch: Epoch,
    /// The number of validators in that epoch.
    pub validator_count: usize,
    /// The number of nodes in that epoch.
    pub node_count: usize,
    /// The cost model of proofs.
    #[schema(value_type = String)]
    pub prover_profile: ProverProfile,
    /// The node's clock, in Unix milliseconds.
    pub time_ms: u64,
    /// The slot on that clock.
    pub current_slot: Slot,
    /// `ready`, or why not: `recovering` or `syncing`.
    pub sync_state: String,
    /// Whether the node's clock lag exceeds 3 slots, or it has finalized nothing for 4 slots. It
    /// then refuses the requests whose answer may be out of date.
    #[serde(default)]
    #[schema(required)]
    pub is_stale: bool,
    /// Null exactly while the node is ready, is not stale, and reaches two thirds of stake.
    pub diagnosis: Option<Diagnosis>,
    /// The height below which the node has pruned blocks; 0 if it has pruned none.
    #[serde(default)]
    #[schema(required)]
    pub first_retained_height: Height,
    /// Null unless the node is fetching blocks or a snapshot.
    pub sync_progress: Option<SyncProgress>,
    /// The fork choice.
    pub head: HeadStatus,
    /// The highest justified checkpoint.
    pub justified: JustifiedStatus,
    /// The highest finalized checkpoint.
    pub finalized: FinalizedStatus,
    /// The node's index; null unless it is a member in the current epoch.
    pub node_index: Option<NodeIndex>,
    /// Null while the node signs, otherwise `no_validators`, `recovering`, `data_loss`,
    /// `no_quorum_connected` or `clock_skew`.
    pub signing_blocker: Option<String>,
    /// Null for an intact disk; otherwise `empty`, `corrupt`, `replaced` or `restored`, until the
    /// node is ready.
    pub data_loss: Option<String>,
    /// The stake of the nodes that this one sees as live, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub live_stake: u64,
    /// The stake of all validators, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub total_stake: u64,
    /// The node's clock minus the stake-weighted median of its peers' clocks.
    pub clock_offset_ms: i64,
}

impl StatusResponse {
    /// Whether the node answers data requests.
    pub fn is_ready(&self) -> bool {
        self.sync_state == READY_SYNC_STATE
    }
}
