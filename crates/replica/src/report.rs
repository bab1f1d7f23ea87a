//! What the replica shows to the status route, the metrics and the dashboard.

use serde::Serialize;
use slotfin_types::{
    BlockHeader, Checkpoint, DataLoss, NodeIndex, PartialCertificate, Round, SignedProposal, Slot,
    Stake, api::UplinkStatus,
};
use utoipa::ToSchema;

/// Whether the node answers data requests, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SyncState {
    /// It waits for fresh statuses from a quorum (L4).
    Recovering,
    /// It has not yet finalized a checkpoint from a slot after its start (R8).
    Syncing,
    /// It answers.
    Ready,
}

/// Why the node signs nothing at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SigningBlocker {
    /// It hosts no validators.
    NoValidators,
    /// Its recovery is incomplete, or completed in this slot (L4).
    Recovering,
    /// A quorum answers, but only with nodes that have the `data_loss` flag and have not recovered (L4).
    DataLoss,
    /// Less than a quorum answers its probes (R9).
    NoQuorumConnected,
    /// Its clock is too far from those of its peers (R9).
    ClockSkew,
    /// Its watermarks forbid the coming votes from its lock (R5).
    Watermarks,
    /// A signature has been pending for 2 slots, or it has neither voted nor saved a lock for 3
    /// slots.
    Stalled,
}

/// The replica's current state. Cheap to produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ReplicaStatus {
    /// Readiness.
    pub sync_state: SyncState,
    /// `None` while the node signs.
    pub signing_blocker: Option<SigningBlocker>,
    /// The flag of the disk (L4).
    pub data_loss: Option<DataLoss>,
    /// The fork choice.
    pub head: BlockHeader,
    /// The lock.
    pub justified: Checkpoint,
    /// The highest durable finalized checkpoint.
    pub finalized: Checkpoint,
    /// The header of its block.
    pub finalized_header: BlockHeader,
    /// The stake of the live nodes, this one included.
    pub live_stake: Stake,
    /// Whether this node and the peers that answer it are a quorum. If not, it refuses payments.
    pub is_quorum_reachable: bool,
    /// The local clock minus the stake-weighted median.
    pub clock_offset_ms: i64,
    /// The upload rates, and what the current plan gives up for them.
    pub uplink: UplinkStatus,
}

/// The least merged kind of partial in a certificate: its fallback level (R11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CertificateLevel {
    /// It needs raw votes.
    RawVotes,
    /// It needs leaf proofs.
    Leaves,
    /// It consists of merged proofs.
    MergedProofs,
}

/// What this node saw of one slot. Times are milliseconds after the slot's start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct SlotRecord {
    /// The slot.
    pub slot: Slot,
    /// The proposer of the best-ranked valid block.
    pub proposer: Option<NodeIndex>,
    /// That proposer's rank; 0 is the first.
    pub proposer_rank: Option<usize>,
    /// The number of payments in that block.
    pub payment_count: u32,
    /// The first proposal arrived or was signed.
    pub proposal_ms: Option<u64>,
    /// That block was validated.
    pub validated_ms: Option<u64>,
    /// The node's votes were signed.
    pub voted_ms: Option<u64>,
    /// A certificate for the slot existed.
    pub justified_ms: Option<u64>,
    /// What that certificate consisted of.
    pub justified_on: Option<CertificateLevel>,
    /// The node's confirm votes were signed.
    pub confirmed_ms: Option<u64>,
    /// The root proof was verified.
    pub root_ms: Option<u64>,
    /// The slot's checkpoint was durably finalized.
    pub finalized_ms: Option<u64>,
}

/// What this node knows of a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct PeerReport {
    /// The peer.
    pub node: NodeIndex,
    /// It answers probes.
    pub is_reachable: bool,
    /// It is also able to do its duties, and has not misbehaved recently.
    pub is_live: bool,
    /// The slots since this node's start in which a quorum's pre-votes arrived, but not the peer's.
    pub missed_vote_count: u64,
    /// The smoothed round-trip time.
    pub round_trip_ms: u64,
    /// Its clock minus the local clock.
    pub clock_offset_ms: i64,
    /// The lock round that it claims.
    pub lock_round: Round,
    /// The finalized round that it claims.
    pub finalized_round: Round,
    /// The `data_loss` flag that it claims.
    pub data_loss: Option<DataLoss>,
    /// Its job time as a percentage of the modelled time.
    pub job_time_percent: u16,
    /// The upload rate that it claims; `None` if its link has limited nothing.
    pub upload_mbit_s: Option<u16>,
    /// Whether that rate spares it merges and relays.
    pub has_slow_uplink: bool,
}

/// Two verified messages that no honest signer signs both of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Equivocation {
    /// Two proposals of one node for one slot.
    Proposals(Box<[SignedProposal; 2]>),
    /// A double vote or a surround vote by the validators in both partials.
    Votes(Box<[PartialCertificate; 2]>),
}
