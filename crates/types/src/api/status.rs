//! The status of a node.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Epoch, Hash, Height, NodeIndex, ProtocolVersion, ProverProfile, Slot, text::decimal};

/// The `sync_state` of a node that answers data requests.
pub const READY_SYNC_STATE: &str = "ready";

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
    /// The highest 256 gaps between `first_retained_height` and the finalized height, ascending.
    #[serde(default)]
    #[schema(required)]
    pub missing_heights: Vec<HeightRange>,
}

/// Consecutive heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightRange {
    /// The lowest height.
    pub first: Height,
    /// The highest height.
    pub last: Height,
}

impl SyncProgress {
    /// Bounds the size of a status.
    pub const MAX_MISSING_RANGES: usize = 256;

    /// Whether the node fetches only blocks below its state, which does not delay finality.
    pub fn is_backfill(&self) -> bool {
        self.stage == "backfill"
    }
}

/// Why a node is not ready or not finalizing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    /// `loading`, `clock_skew`, `clock_behind_chain`, `before_genesis`, `version_mismatch`,
    /// `no_quorum_connected`, `history_unavailable`, `catching_up`, `data_loss`, `recovering`,
    /// `no_live_quorum`, `no_upstream` or `awaiting_finality`.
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
    /// Null while the node is ready, is not stale, reaches two thirds of stake and, if it has
    /// validators, signs.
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
    /// Whether it is a follower, which takes no submissions and has no peers.
    #[serde(default)]
    #[schema(required)]
    pub is_follower: bool,
    /// Null unless a change has removed the node.
    pub retirement: Option<Retirement>,
    /// Null while the node signs, otherwise `no_validators`, `recovering`, `data_loss`,
    /// `no_quorum_connected`, `clock_skew`, `watermarks` or `stalled`.
    pub signing_blocker: Option<String>,
    /// Null for an intact disk; otherwise `empty`, `corrupt`, `replaced` or `restored`, until the
    /// node is ready.
    pub data_loss: Option<String>,
    /// The stake of the nodes that this one sees as live, in decimal; 0 at a follower.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub live_stake: u64,
    /// The stake of all validators, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub total_stake: u64,
    /// The node's clock minus the stake-weighted median of its peers' clocks.
    pub clock_offset_ms: i64,
    /// The upload rates, and what aggregation gives up for them.
    #[serde(default)]
    #[schema(required)]
    pub uplink: UplinkStatus,
    /// The versions of the chain, the node and its peers.
    #[serde(default)]
    #[schema(required)]
    pub versions: VersionStatus,
}

/// The versions of a chain and of its nodes. All are 0 or empty in answers of releases up to 353a9c9.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionStatus {
    /// The node's release, with its commit if the build knows it.
    pub program_version: String,
    /// The version of the current epoch.
    pub protocol_version: ProtocolVersion,
    /// The version that the pending change activates, if any.
    pub pending_protocol_version: Option<ProtocolVersion>,
    /// The highest version that the node supports.
    pub max_protocol_version: ProtocolVersion,
    /// The members and observers that supported a lower one in their last handshake.
    pub older_nodes: Vec<NodeIndex>,
    /// Those that supported a higher one.
    pub newer_nodes: Vec<NodeIndex>,
    /// Those that get no session, because they run release 353a9c9 or an earlier one.
    pub incompatible_nodes: Vec<NodeIndex>,
}

/// A node's upload rate and that of its network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UplinkStatus {
    /// The node's measured upload rate; null if its link has limited nothing.
    pub measured_mbit_s: Option<u32>,
    /// The members' median rate by stake, rounded down; null from 500 Mbit/s.
    pub typical_mbit_s: Option<u16>,
    /// Whether the node's rate spares it merges and relays.
    pub is_slow: bool,
    /// What the current slot's plan gives up.
    pub shedding: crate::Shedding,
}

/// The progress of a node that a change has removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retirement {
    /// Whether the node has finalized a block of the new epoch, and has handed over its payments
    /// and blocks.
    pub may_stop: bool,
    /// The pending payments that the new validator set is not yet known to hold.
    pub remaining_payment_count: usize,
}

impl StatusResponse {
    /// Whether the node answers data requests.
    pub fn is_ready(&self) -> bool {
        self.sync_state == READY_SYNC_STATE
    }
}
