//! The inputs and outputs of the aggregator.

use slotfin_types::{
    Bitfield, ChainSpec, NodeIndex, Outgoing, Packet, PartialCertificate, PreparedPartial, Roster,
    Round, Slot, Uplinks, Verified,
};

use crate::{PlanResult, PlanTask};

/// CPU work that the driver runs outside the core. Each task gets exactly one result.
#[derive(Clone, Debug)]
pub enum Task {
    /// Verifies a well-formed partial on the verifier pool.
    Verify {
        /// Returned in the result.
        task_id: u64,
        /// The partial.
        partial: PartialCertificate,
    },
    /// Merges partials of one vote message on the prover lane. At most one lane task is outstanding.
    Prove {
        /// Returned in the result.
        task_id: u64,
        /// Raw votes and child proofs.
        inputs: Vec<Verified<PartialCertificate>>,
    },
    /// Proves votes that are not released yet as a leaf, on the prover lane. Its result is
    /// [`AggregatorInput::PreparedProof`].
    ProvePrepared {
        /// Returned in the result.
        task_id: u64,
        /// The votes.
        votes: PreparedPartial,
    },
    /// Burns the cost of the proof of a block's signature, one raw vote, on the prover lane.
    /// The same job measures the speed of a slow prover that has no other work.
    ProveProposal {
        /// Returned in the result.
        task_id: u64,
    },
}

/// The completion of a [`Task`].
#[derive(Clone, Debug)]
pub struct TaskResult {
    /// The task's id.
    pub task_id: u64,
    /// The new proof, or the verified partial (for raw votes, the valid ones among them). `None` if
    /// nothing in the partial is valid, and for `ProveProposal`.
    pub partial: Option<Verified<PartialCertificate>>,
}

/// An event for the aggregator.
#[derive(Clone, Debug)]
pub enum AggregatorInput {
    /// Time passed.
    Tick,
    /// The validator set changed. The rounds of the previous epoch are dropped.
    EnterEpoch(std::sync::Arc<ChainSpec>),
    /// The roster of a proposal for the slot. The node uses the last one before its own votes, or
    /// the previous slot's if there is none.
    Roster(Slot, Roster),
    /// The [`PlanTask`] ended.
    Planned(PlanResult),
    /// The set of live nodes changed. It contains this node while it is able to do its duties.
    LiveNodes(Bitfield),
    /// The upload rates that the nodes report changed.
    Uplinks(Uplinks),
    /// This node expects to propose at the start of this slot, so the lane is reserved (R12).
    ReserveProposal(Slot),
    /// This node proposed in this slot, which costs one small job.
    Proposed(Slot),
    /// The votes that this node's validators will probably release (R5).
    PreparedVotes(PreparedPartial),
    /// The [`Task::ProvePrepared`] with this id ended.
    PreparedProof(u64, Option<PreparedPartial>),
    /// The released votes of all of this node's validators for one round.
    OwnVotes(Verified<PartialCertificate>),
    /// A packet of topic `Partials` or `PartialControl` from the authenticated peer.
    Packet(NodeIndex, Packet),
    /// A task ended.
    TaskDone(TaskResult),
    /// This node holds a certificate for this round, from counted partials or from a pull.
    RoundCertified(Round),
}

/// An action of the aggregator.
#[derive(Clone, Debug)]
pub enum AggregatorOutput {
    /// Sends a packet.
    Send(Outgoing),
    /// Runs a task.
    Run(Task),
    /// Searches plans on a thread of their own. At most one search is outstanding.
    Plan(PlanTask),
    /// A partial that counts toward certificates and fork choice: a top partial or a fallback partial.
    Counted(Verified<PartialCertificate>),
    /// The root proof of a vote round.
    Root(Verified<PartialCertificate>),
    /// The peer itself sent something invalid, or withheld the output of its position.
    PeerFault(NodeIndex),
}
