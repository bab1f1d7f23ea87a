//! What an outside observer saw of the nodes. Real and simulated runs both produce these values,
//! and the checks read them. Times are on the observer's clock.

use serde::{Deserialize, Serialize};
use slotfin_types::{
    AccountKey, Epoch, Hash, Height, NodeIndex, Outcome, PaymentId, Reference, Round, Slot,
    Transaction, UnixMs, ValidatorIndex, api::SupplyResponse,
};
use ssz_derive::{Decode, Encode};

/// One answer of `GET /v1/status`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct StatusSample {
    /// The node that answered.
    pub node: NodeIndex,
    /// The arrival of the answer.
    pub time_ms: UnixMs,
    /// Whether `sync_state` was `ready`.
    pub is_ready: bool,
    /// Whether `data_loss` was set, and `sync_state` was `recovering`.
    pub is_recovering_from_loss: bool,
    /// `current_slot`.
    pub current_slot: Slot,
    /// `head.slot`.
    pub head_slot: Slot,
    /// `finalized.checkpoint_slot`.
    pub finalized_checkpoint_slot: Slot,
    /// `finalized.slot`.
    pub finalized_slot: Slot,
    /// `finalized.height`.
    pub finalized_height: Height,
    /// `finalized.root`.
    pub finalized_root: Hash,
}

impl StatusSample {
    /// `head.slot - finalized.slot`.
    pub fn get_lag(&self) -> u64 {
        self.head_slot.0.saturating_sub(self.finalized_slot.0)
    }

    /// `current_slot - finalized.checkpoint_slot`.
    pub fn get_clock_lag(&self) -> u64 {
        self.current_slot.0.saturating_sub(self.finalized_checkpoint_slot.0)
    }
}

/// A block that a node reported as finalized.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSample {
    /// The node that reported it.
    pub node: NodeIndex,
    /// The arrival of the report.
    pub time_ms: UnixMs,
    /// The block's height.
    pub height: Height,
    /// The block's slot.
    pub slot: Slot,
    /// The block's root.
    pub root: Hash,
    /// Its parent's root.
    pub parent_root: Hash,
}

/// An entry of `GET /v1/slots`. Times are milliseconds after the slot's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SlotSample {
    /// The node that reported it.
    pub node: NodeIndex,
    /// The slot.
    pub slot: Slot,
    /// The rank of the block's proposer; `None` without a block.
    pub proposer_rank: Option<usize>,
    /// The proposal arrived.
    pub proposal_ms: Option<u64>,
    /// The block was validated.
    pub validated_ms: Option<u64>,
    /// The node voted.
    pub voted_ms: Option<u64>,
    /// The checkpoint was justified.
    pub justified_ms: Option<u64>,
    /// `raw_votes`, `leaves` or `merged_proofs`.
    pub justified_on: Option<String>,
    /// The node signed its confirm votes.
    pub confirmed_ms: Option<u64>,
    /// The root proof was verified.
    pub root_ms: Option<u64>,
    /// The checkpoint was finalized.
    pub finalized_ms: Option<u64>,
}

/// A line of a node's audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum AuditEntry {
    /// A vote.
    Vote {
        /// Its signers.
        validators: Vec<ValidatorIndex>,
        /// Its slot.
        slot: Slot,
        /// The root of its head.
        head: Hash,
        /// The round of its source.
        source_round: Round,
        /// The root of its source.
        source_root: Hash,
        /// The round of its target.
        target_round: Round,
        /// The root of its target.
        target_root: Hash,
    },
    /// A proposal.
    Proposal {
        /// The epoch whose set numbers the signer.
        #[serde(default)]
        epoch: Epoch,
        /// Its signer.
        validators: Vec<ValidatorIndex>,
        /// The block's slot.
        slot: Slot,
        /// The block's root.
        root: Hash,
    },
}

/// What a client knows a payment to be. The order gives the tags in the records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum PaymentKind {
    /// Funded and correctly signed.
    #[default]
    Valid,
    /// One of two payments that together exceed their sender's balance.
    DoubleSpend,
    /// Its signature does not verify.
    BadSignature,
    /// Its sender has no account.
    Unfunded,
    /// Its expiry slot has passed.
    Expired,
    /// A [`Self::DoubleSpend`] that a node rejected after an attempt without an answer.
    RejectedDoubleSpend,
    /// A transaction, or a payment that transactions may decline. It may get any refusal or outcome.
    Contended,
}

/// How a client's attempts ended, in ascending order of what the network may do with the payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum SubmissionOutcome {
    /// Every attempt was refused, the last one because of the payment itself (400 or 422).
    Rejected,
    /// Every attempt was refused, or found no connection.
    #[default]
    Refused,
    /// No attempt was acknowledged, but one got no answer and may have taken effect.
    Indeterminate,
    /// A node accepted the payment.
    Acknowledged,
}

/// One client's attempts to submit a payment. A payment that is sent to two nodes has two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Submission {
    /// The payment.
    pub id: PaymentId,
    /// What it was meant to be.
    pub kind: PaymentKind,
    /// How the attempts ended.
    pub outcome: SubmissionOutcome,
    /// The node of the last attempt.
    pub entry_node: NodeIndex,
    /// The scheduled send time.
    pub scheduled_ms: UnixMs,
    /// From then to the start of the first attempt.
    pub send_delay_ms: u32,
    /// From then to the end of the last attempt.
    pub answer_delay_ms: u32,
}

/// A payment in the list of a finalized block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ChainPayment {
    /// Its id, which starts with its expiry slot.
    pub id: PaymentId,
    /// The payer.
    pub sender: AccountKey,
    /// The payee.
    pub recipient: AccountKey,
    /// The amount.
    pub amount: u64,
    /// The payer's reference.
    pub reference: Reference,
    /// Whether its status is `finalized`, rather than `declined`.
    pub is_paid: bool,
}

/// A transaction in a finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainTransaction {
    /// What its signers signed.
    pub transaction: Transaction,
    /// Its outcome in that block.
    pub outcome: Outcome,
}

/// One answer of `GET /v1/supply`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupplySample {
    /// The node that answered.
    pub node: NodeIndex,
    /// The answer.
    pub response: SupplyResponse,
}

/// The status of a payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum PaymentState {
    /// `pending` or `unknown`.
    #[default]
    Undecided,
    /// `finalized`.
    Finalized,
    /// `declined`.
    Declined,
    /// `expired`.
    Expired,
}

/// One answer of `GET /v1/payments/{id}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PaymentAnswer {
    /// The payment.
    pub id: PaymentId,
    /// The node that answered.
    pub node: NodeIndex,
    /// A finalized height that the node had reported before the request.
    pub node_height: Height,
    /// `status`.
    pub state: PaymentState,
    /// `height`, or 0.
    pub height: Height,
    /// The first bytes of `block_root`, or zeros.
    pub root_prefix: [u8; 4],
}

/// One answer of `GET /v1/accounts/{key}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct BalanceSample {
    /// The account.
    pub account: AccountKey,
    /// The node that answered.
    pub node: NodeIndex,
    /// `height`.
    pub height: Height,
    /// `balance`.
    pub balance: u64,
}
