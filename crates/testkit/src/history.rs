//! What an outside observer saw of the nodes. Real and simulated runs both produce these values,
//! and the checks read them. Times are on the observer's clock.

use serde::{Deserialize, Serialize};
use slotfin_types::{Hash, Height, NodeIndex, Round, Slot, UnixMs, ValidatorIndex};

/// One answer of `GET /v1/status`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusSample {
    /// The node that answered.
    pub node: NodeIndex,
    /// The arrival of the answer.
    pub time_ms: UnixMs,
    /// Whether `sync_state` was `ready`.
    pub is_ready: bool,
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
        /// Its signer.
        validators: Vec<ValidatorIndex>,
        /// The block's slot.
        slot: Slot,
        /// The block's root.
        root: Hash,
    },
}
