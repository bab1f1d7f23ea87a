//! The operator's choices about pacing and the shape of proof trees.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use slotfin_types::Pacing;

/// When the backup of a merge position receives the position's inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupPolicy {
    /// As `Redundant` on at least 128 nodes that verify on four cores, if the votes and proofs then take
    /// at most a twentieth of the typical link. Otherwise as `OnSuspicion`.
    #[default]
    Automatic,
    /// Once the sender considers the planned prover dead.
    OnSuspicion,
    /// Always, so that both run the job. This gains about 40 ms in a healthy slot and about 600 ms
    /// in the slot where a merger falls silent. It is off because it sends 30 to 100% more proof
    /// bytes; turn it on for a few unreliable nodes with fast links. See
    /// `journal/aggregation-alternatives.md`.
    Parallel,
    /// Always, and for leaves too, if each job finds a prover without one; otherwise on suspicion.
    /// The backup of a top job broadcasts only what the planned prover has not. On 1,000 nodes of four cores, this
    /// finalizes the slots of a cut up to 800 ms sooner. It can double the proof bytes, so it is off on
    /// smaller networks, machines and links; turn it on there if a cut matters more than a healthy
    /// slot. See `journal/redundant-jobs.md`.
    Redundant,
}

/// Which votes a tree proves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TreeShape {
    /// Votes with little stake stay in reserve while the others exceed a quorum by a margin.
    #[default]
    StakeAware,
    /// All live votes. This gains a larger margin: with skewed stake, the slot in which many nodes
    /// fail needs no raw votes. It is off because every other slot is slower; turn it on if links
    /// cannot carry a slot of raw votes. See `journal/aggregation-alternatives.md`.
    Uniform,
}

/// Settings of the aggregator. All nodes of a network should use the same: nodes with different
/// settings derive different plans, and their partials are broadcast unmerged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AggregationConfig {
    /// When a step starts. `interval` gives the literal five-interval schedule and costs about 2 s
    /// of latency; use it for comparisons only. See `journal/aggregation-alternatives.md`.
    pub pacing: Pacing,
    /// The largest planned number of partials in a vote round's certificate; 0 selects raw votes.
    /// The planner exceeds it if no such tree ends in time.
    pub vote_piece_limit: usize,
    /// The same limit for a confirm round, whose certificate is not merged into a root.
    pub confirm_piece_limit: usize,
    /// When backup provers start.
    pub backups: BackupPolicy,
    /// Which votes a tree proves.
    pub tree_shape: TreeShape,
    /// A ceiling on this node's upload rate, which is otherwise measured.
    pub link_mbit_s: Option<NonZeroU32>,
    /// The number of proofs that this node verifies at once, if it has that many cores. Plans use
    /// the number that a quorum reports, so this setting may differ between nodes. 12 finalizes
    /// about 0.1 s sooner at 4,096 validators. It is not the default because nodes that share a
    /// machine gain nothing; use it on 16 dedicated cores. See `journal/slot-critical-path.md`.
    pub verifier_core_count: NonZeroU32,
}

impl Default for AggregationConfig {
    fn default() -> Self {
        Self {
            pacing: Pacing::default(),
            vote_piece_limit: 128,
            confirm_piece_limit: 128,
            backups: BackupPolicy::default(),
            tree_shape: TreeShape::default(),
            link_mbit_s: None,
            verifier_core_count: const { NonZeroU32::new(4).unwrap() },
        }
    }
}
