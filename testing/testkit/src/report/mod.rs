//! The keys of `report.json` that real and simulated runs share.

mod latency;
mod slots;

use std::fmt;

use serde::{Deserialize, Serialize};
use slotfin_types::ProverProfile;

use crate::check::Violation;
pub use latency::{Histogram, Percentiles};
pub use slots::{SlotCounts, SlotSummary, StageTimings, summarize_slots};

/// The verdict and the headline measures of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// Whether `violations` is empty.
    pub passed: bool,
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// The cost model of proofs.
    pub prover_profile: ProverProfile,
    /// What became of the payments.
    pub payments: PaymentCounts,
    /// From a payment's scheduled send time until another healthy node reports it terminal.
    pub finality_latency_ms: Percentiles,
    /// Finalized payments for each second of load.
    pub finalized_tps: f64,
    /// The largest checked lag.
    pub max_lag_slots: u64,
    /// The largest checked clock lag.
    pub max_clock_lag_slots: u64,
    /// The longest recovery; `None` if a quorum always existed.
    pub max_recovery_slots: Option<f64>,
    /// What became of the slots.
    pub slots: SlotCounts,
    /// Resource use.
    pub node: NodeUsage,
}

/// Counts of distinct payment ids. Deliberately invalid payments are not among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentCounts {
    /// Scheduled.
    pub offered: u64,
    /// Accepted by a node.
    pub acknowledged: u64,
    /// Accepted by no node, after all retries.
    pub refused: u64,
    /// In a finalized block, with effect.
    pub finalized: u64,
    /// In a finalized block, without effect.
    pub declined: u64,
    /// Acknowledged, and in no block by its expiry slot.
    pub expired: u64,
    /// Acknowledged, and without a terminal status at the end.
    pub unresolved: u64,
}

/// Resource use of the node processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The largest resident set of any node.
    pub max_rss_mib: f64,
    /// CPU time for each second of running, averaged over the nodes.
    pub mean_cores: f64,
    /// The highest upload of any node to its peers, over one second.
    pub max_upload_mbit_s: f64,
}

/// The summary that commands print last.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (payments, slots, node) = (self.payments, self.slots, self.node);
        for violation in &self.violations {
            writeln!(formatter, "violation: {violation}")?;
        }
        writeln!(
            formatter,
            "payments: {} offered, {} acknowledged, {} refused, {} finalized ({:.0} tx/s), \
             {} declined, {} expired, {} unresolved",
            payments.offered,
            payments.acknowledged,
            payments.refused,
            payments.finalized,
            self.finalized_tps,
            payments.declined,
            payments.expired,
            payments.unresolved
        )?;
        writeln!(formatter, "finality latency: {}", self.finality_latency_ms)?;
        writeln!(
            formatter,
            "in slots: lag {}, clock lag {}, recovery {}",
            self.max_lag_slots,
            self.max_clock_lag_slots,
            self.max_recovery_slots.map_or("none".to_owned(), |slots| slots.to_string())
        )?;
        writeln!(
            formatter,
            "slots: {} total, {} with a block, {} finalized in slot, {} on merged proofs, \
             {} with a root by the deadline",
            slots.total,
            slots.with_block,
            slots.finalized_in_slot,
            slots.justified_on_merged_proofs,
            slots.root_by_deadline
        )?;
        writeln!(
            formatter,
            "node: {:.0} MiB, {:.2} cores, {:.0} Mbit/s",
            node.max_rss_mib, node.mean_cores, node.max_upload_mbit_s
        )?;
        let verdict = if self.passed { "PASSED" } else { "FAILED" };
        write!(formatter, "{verdict}: {:?}, profile {}", self.name, self.prover_profile)
    }
}
