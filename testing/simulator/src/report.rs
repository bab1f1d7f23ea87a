//! The result of a simulation: the report of a real run, plus what only a simulator can count.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use slotfin_testkit::report::{Report, StageTimings};
use slotfin_types::{Topic, UnixMs};

/// An amount of sent data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Traffic {
    /// Packets, counted once for each recipient.
    pub messages: u64,
    /// Their size on the wire.
    pub bytes: u64,
}

impl std::iter::Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), |total, amount| Self {
            messages: total.messages + amount.messages,
            bytes: total.bytes + amount.bytes,
        })
    }
}

/// What one node has sent.
#[derive(Clone, Debug, Default)]
pub(crate) struct TrafficCounters {
    pub by_topic: BTreeMap<Topic, Traffic>,
    /// The last second with traffic, and its bytes.
    last_second: (u64, u64),
    peak_bytes_per_second: u64,
}

impl TrafficCounters {
    pub fn record_packets(&mut self, time_ms: UnixMs, topic: Topic, messages: u64, bytes: u64) {
        let traffic = self.by_topic.entry(topic).or_default();
        traffic.messages += messages;
        traffic.bytes += bytes;
        if self.last_second.0 != time_ms / 1_000 {
            self.last_second = (time_ms / 1_000, 0);
        }
        self.last_second.1 += bytes;
        self.peak_bytes_per_second = self.peak_bytes_per_second.max(self.last_second.1);
    }

    pub fn get_peak_mbit_s(&self) -> f64 {
        self.peak_bytes_per_second as f64 * 8.0 / 1e6
    }
}

/// The work and the retained data of one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SlotUsage {
    /// What all nodes sent.
    pub traffic: Traffic,
    /// The proving and verification time of all nodes.
    pub busy_ms: u64,
    /// The proposals that all nodes signed for the slot.
    pub proposal_count: usize,
    /// The most unfinalized blocks that a node held at the slot's end.
    pub max_unfinalized_blocks: u64,
    /// The largest payment pool at the slot's end.
    pub max_pool_bytes: usize,
}

/// The result of one simulation. Equal inputs give equal reports.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SimulationReport {
    /// The keys shared with real runs. `node.max_rss_mib` is not simulated, and `node.mean_cores`
    /// covers all simulated work, messages included.
    #[serde(flatten)]
    pub summary: Report,
    /// The number of scenario payments that each of `summary.payments` stands for.
    pub payment_scale: u32,
    /// The number of finalized transactions that are `paid`, and with each decline code.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub transactions: BTreeMap<String, u64>,
    /// When each stage of a slot ended.
    pub stages_ms: StageTimings,
    /// For each node and topic, what the node sent after time 0.
    pub node_traffic: Vec<BTreeMap<String, Traffic>>,
    /// One entry for each slot after time 0.
    pub slot_usage: Vec<SlotUsage>,
}

impl SimulationReport {
    /// The largest [`SlotUsage::proposal_count`].
    pub fn count_max_proposals(&self) -> usize {
        self.slot_usage.iter().map(|usage| usage.proposal_count).fold(0, usize::max)
    }

    fn write_traffic_row(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        label: &str,
        get_traffic: impl Fn(&BTreeMap<String, Traffic>) -> Traffic,
    ) -> fmt::Result {
        let amounts: Vec<_> = self.node_traffic.iter().map(get_traffic).collect();
        let summarize_values = |get_value: fn(&Traffic) -> f64| {
            let values = amounts.iter().map(|item| get_value(item) / self.slot_usage.len() as f64);
            (values.clone().sum::<f64>() / amounts.len() as f64, values.fold(0.0, f64::max))
        };
        let (mean_count, max_count) = summarize_values(|traffic| traffic.messages as f64);
        let (mean_kib, max_kib) = summarize_values(|traffic| traffic.bytes as f64 / 1_024.0);
        writeln!(
            formatter,
            "  {label:<12} {mean_count:>8.0} ({max_count:>6.0}) messages {mean_kib:>8.0} ({max_kib:>7.0}) KiB"
        )
    }
}

impl fmt::Display for SimulationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stages = &self.stages_ms;
        writeln!(formatter, "time after the slot's start:")?;
        for (name, percentiles) in [
            ("voted", stages.voted),
            ("justified", stages.justified),
            ("finalized", stages.finalized),
            ("root proof", stages.root),
        ] {
            writeln!(formatter, "  {name:<12} {percentiles}")?;
        }
        writeln!(formatter, "most proposals in a slot: {}", self.count_max_proposals())?;
        writeln!(formatter, "sent by a node in a slot, mean (busiest node):")?;
        let topics: std::collections::BTreeSet<_> =
            self.node_traffic.iter().flat_map(BTreeMap::keys).collect();
        for topic in topics {
            self.write_traffic_row(formatter, topic, |node| {
                node.get(topic).copied().unwrap_or_default()
            })?;
        }
        self.write_traffic_row(formatter, "total", |node| node.values().copied().sum())?;
        if !self.transactions.is_empty() {
            writeln!(formatter, "finalized transactions: {:?}", self.transactions)?;
        }
        writeln!(formatter, "one simulated payment stands for {}", self.payment_scale)?;
        self.summary.fmt(formatter)
    }
}
