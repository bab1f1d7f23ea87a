//! The keys of `report.json` that real and simulated runs share.

mod latency;
mod slots;

use std::fmt;

use serde::{Deserialize, Serialize};
use slotfin_types::ProverProfile;

use crate::check::{CheckedShare, Violation};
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
    /// The other latencies.
    #[serde(flatten)]
    pub latencies: Latencies,
    /// Finalized payments for each second of load.
    pub finalized_tps: f64,
    /// The largest checked lag.
    pub max_lag_slots: u64,
    /// The largest checked clock lag.
    pub max_clock_lag_slots: u64,
    /// The longest recovery; `None` if a quorum always existed.
    pub max_recovery_slots: Option<f64>,
    /// How much of the run the lag limits applied to.
    pub lag_checked_share: CheckedShare,
    /// What became of the slots.
    pub slots: SlotCounts,
    /// Resource use.
    pub node: NodeUsage,
}

/// The latencies besides the headline one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// The finality latency of acknowledged payments.
    pub admitted_latency_ms: Percentiles,
    /// From the scheduled send time to the acknowledgement.
    pub acknowledgement_latency_ms: Percentiles,
    /// From the acknowledgement to finality.
    pub finality_after_acknowledgement_ms: Percentiles,
    /// The finality latency of the payments that were scheduled at least two slots before the
    /// first fault; `None` without a fault or without such payments.
    pub pre_fault_latency_ms: Option<Percentiles>,
    /// `None` without a Byzantine node.
    pub honest_entry: Option<HonestEntryMeasures>,
}

/// The measures over all payments except those that only Byzantine nodes acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HonestEntryMeasures {
    /// What became of them.
    pub payments: PaymentCounts,
    /// Their finality latency.
    pub finality_latency_ms: Percentiles,
    /// Which of them missed a block.
    #[serde(default)]
    pub proposer_delays: ProposerDelays,
}

/// The acknowledged payments that missed the block of a slot in which they were *due*: one that
/// started over an interval after the acknowledgement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposerDelays {
    /// The payments that missed any such slot.
    pub delayed: u64,
    /// Those that missed a slot in whose ranking a fault-free node preceded all Byzantine ones.
    pub past_honest_proposer: u64,
    /// The most slots that a payment missed.
    pub max_delay_slots: u64,
    /// The longest time from an acknowledgement to the start of a missed slot.
    pub max_omitted_age_ms: u64,
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(latency) = self.pre_fault_latency_ms {
            writeln!(formatter, "  before the first fault: {latency}")?;
        }
        if let Some(HonestEntryMeasures { payments, finality_latency_ms, proposer_delays }) =
            self.honest_entry
        {
            writeln!(
                formatter,
                "  at honest entry nodes: {finality_latency_ms}; {} refused, {} expired",
                payments.refused, payments.expired
            )?;
            let ProposerDelays {
                delayed,
                past_honest_proposer,
                max_delay_slots,
                max_omitted_age_ms,
            } = proposer_delays;
            writeln!(
                formatter,
                "  delayed by proposers: {delayed}, by up to {max_delay_slots} slots and at an age of up \
                 to {max_omitted_age_ms} ms; {past_honest_proposer} past an honest proposer"
            )?;
        }
        writeln!(
            formatter,
            "  from the acknowledgement: {}",
            self.finality_after_acknowledgement_ms
        )?;
        writeln!(formatter, "acknowledgement latency: {}", self.acknowledgement_latency_ms)
    }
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
    /// Acknowledged by an honest node, and not finalized within the limit of check 6.
    pub overdue: u64,
    /// Expired, and not overdue: for example, its expiry came first or its entry node was Byzantine.
    pub other_expired: u64,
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
             {} declined, {} expired ({} not overdue), {} overdue, {} unresolved",
            payments.offered,
            payments.acknowledged,
            payments.refused,
            payments.finalized,
            self.finalized_tps,
            payments.declined,
            payments.expired,
            payments.other_expired,
            payments.overdue,
            payments.unresolved
        )?;
        writeln!(formatter, "finality latency: {}", self.finality_latency_ms)?;
        self.latencies.fmt(formatter)?;
        writeln!(
            formatter,
            "in slots: lag {}, clock lag {}, recovery {}; checked for {:.1}% of the time, \
             {:.1}% on the mean node",
            self.max_lag_slots,
            self.max_clock_lag_slots,
            self.max_recovery_slots.map_or("none".to_owned(), |slots| slots.to_string()),
            100.0 * self.lag_checked_share.network,
            100.0 * self.lag_checked_share.nodes
        )?;
        writeln!(
            formatter,
            "slots: {} total, {} with a block, {} finalized in slot, {} by their confirm round \
             ({:.0}% of blocks), {} on merged proofs, {} with a root by the deadline",
            slots.total,
            slots.with_block,
            slots.finalized_in_slot,
            slots.finalized_by_confirm,
            100.0 * slots.finalized_by_confirm as f64 / slots.with_block.max(1) as f64,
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
