//! What the aggregator shows to the metrics and the dashboard.

use serde::Serialize;
use slotfin_types::{JobShape, NodeIndex, Round, Slot};
use utoipa::ToSchema;

/// The priority of a job on the prover lane, highest first (R12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobClass {
    /// The proof of this node's block signature.
    Proposal,
    /// A position of a vote round's certificate.
    VoteRound,
    /// A position of a confirm round's certificate.
    ConfirmRound,
    /// A merge of top partials toward the root proof.
    RootMerge,
    /// A measurement of the prover's speed.
    Background,
}

impl JobClass {
    /// The class of the positions of `round`.
    pub(crate) fn from_round(round: Round) -> Self {
        if round.is_confirm() { Self::ConfirmRound } else { Self::VoteRound }
    }
}

/// One position of a plan. Times are milliseconds after the round's votes are signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct PositionReport {
    /// The planned prover.
    pub node: NodeIndex,
    /// The index of the position that consumes this one's proof.
    pub parent: Option<usize>,
    /// Whether the proof is a partial of the certificate.
    pub is_top: bool,
    /// The job's inputs and depth.
    pub shape: JobShape,
    /// The planned start of the job.
    pub start_ms: u64,
    /// The planned end of the job.
    pub end_ms: u64,
}

/// The proof tree of one round. Times are milliseconds after the round's votes are signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct PlanReport {
    /// Children precede their parents. Empty if the certificate consists of raw votes.
    pub positions: Vec<PositionReport>,
    /// The time at which a node has verified a quorum.
    pub predicted_certificate_ms: u64,
    /// The time at which a node has verified the root proof, if the plan has one.
    pub predicted_root_ms: Option<u64>,
}

/// A completed job of this node. Times are milliseconds after the start of `slot`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct JobReport {
    /// The slot that the job belongs to.
    pub slot: Slot,
    /// The job's priority.
    pub class: JobClass,
    /// The job's inputs and depth.
    pub shape: JobShape,
    /// The job's CPU time under the profile.
    pub modelled_ms: u64,
    /// The measured start.
    pub start_ms: u64,
    /// The measured end.
    pub end_ms: u64,
}

/// Numbers of partials by fallback level (R11).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct LevelCounts {
    /// Root proofs.
    pub roots: u64,
    /// Other proofs that have children.
    pub merged_proofs: u64,
    /// Leaf proofs.
    pub leaves: u64,
    /// Batches of raw votes.
    pub raw_votes: u64,
}

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct AggregationCounters {
    /// Partials that this node counted.
    pub counted: LevelCounts,
    /// Partials that this node broadcast because a round had no quorum at its cut-off time.
    pub fallback_broadcasts: LevelCounts,
    /// Inputs that this node forwarded without merging them.
    pub forwarded_unmerged: LevelCounts,
    /// Completed lane jobs.
    pub job_count: u64,
    /// The measured time of those jobs.
    pub job_time_ms: u64,
    /// The longest measured job.
    pub longest_job_ms: u64,
    /// The largest modelled CPU time of a job.
    pub longest_modelled_job_ms: u64,
    /// Jobs that were not started because they could not end by their deadline (R12).
    pub shed_job_count: u64,
    /// Jobs that were still running at their deadline.
    pub overrun_job_count: u64,
    /// Leaves that were proved early for a vote that was not released (R5).
    pub discarded_job_count: u64,
    /// Partials that were sent again because their aggregator failed.
    pub failover_count: u64,
    /// Partials that were handed to the verifier pool.
    pub verification_count: u64,
    /// Requests for missing partials that this node sent.
    pub pull_count: u64,
    /// Packets that were dropped by age (R13).
    pub stale_packet_count: u64,
    /// Packets that were dropped because they were malformed or exceeded a peer's quota.
    pub refused_packet_count: u64,
}

/// A snapshot of the aggregator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct AggregationReport {
    /// The current slot.
    pub slot: Slot,
    /// The tree of the latest vote round.
    pub vote_plan: PlanReport,
    /// The tree of the latest confirm round.
    pub confirm_plan: PlanReport,
    /// This node's last 64 jobs, oldest first.
    pub recent_jobs: Vec<JobReport>,
    /// This node's job time as a percentage of the modelled time.
    pub job_time_percent: u16,
    /// Totals since the start of the process.
    pub counters: AggregationCounters,
}
