//! Collects and prints the measures.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use slotfin_types::{UnixMs, api::StatusResponse};

#[derive(Default)]
pub struct Report {
    /// By name and outcome.
    counts: BTreeMap<(String, String), usize>,
    /// A failure is infinite.
    latencies_ms: BTreeMap<String, Vec<f64>>,
    pub peaks: BTreeMap<String, f64>,
    pub node_cpu_s: f64,
    /// The time from each slot's start to its finality at the node.
    pub finalized_ms: BTreeMap<u32, u64>,
    /// The slot of each payment, and the node's time when its merchant knew.
    pub answer_times: Vec<(u32, UnixMs)>,
    pub wrong_answer_count: u64,
}

fn print_percentiles(name: &str, mut values_ms: Vec<f64>) {
    values_ms.sort_unstable_by(f64::total_cmp);
    let count @ 1.. = values_ms.len() else { return };
    let [p50, p99, p999, max] =
        [500, 990, 999, 1_000].map(|permille| values_ms[(count * permille).div_ceil(1_000) - 1]);
    let failure_count = values_ms.iter().filter(|value| value.is_infinite()).count();
    println!(
        "{name}, ms: p50 {p50:.0}, p99 {p99:.0}, p99.9 {p999:.0}, max {max:.0}; {failure_count} of {count} failed"
    );
}

impl Report {
    pub fn add_count(&mut self, name: &str, outcome: &str, count: usize) {
        *self.counts.entry((name.to_owned(), outcome.to_owned())).or_default() += count;
    }

    pub fn count_result<T>(&mut self, name: &str, result: &anyhow::Result<T>) {
        self.add_count(name, &result.as_ref().map_or_else(ToString::to_string, |_| "ok".into()), 1);
    }

    pub fn add_latency(&mut self, name: &str, latency: Option<Duration>) {
        let latency_ms = latency.map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1e3);
        self.latencies_ms.entry(name.to_owned()).or_default().push(latency_ms);
    }

    pub fn print_finality(&self, phase: &str, slots: Range<u32>) {
        let get_time =
            |slot| self.finalized_ms.get(&slot).map_or(f64::INFINITY, |time| *time as f64);
        print_percentiles(
            &format!("slot start to finality, {phase}"),
            slots.map(get_time).collect(),
        );
    }

    /// Fails if any answer was wrong.
    pub fn print_measures(&self, status: &StatusResponse) -> anyhow::Result<()> {
        self.peaks.iter().for_each(|(name, value)| println!("peak {name}: {value}"));
        self.counts
            .iter()
            .for_each(|((name, outcome), count)| println!("{name}: {count} {outcome}"));
        self.latencies_ms.iter().for_each(|(name, values)| print_percentiles(name, values.clone()));
        let delays_ms = self.answer_times.iter().map(|&(slot, time_ms)| {
            // A slot without its own finality is finalized with a later one.
            self.finalized_ms.range(slot..).next().map_or(f64::INFINITY, |(&slot, offset_ms)| {
                let start_ms = status.genesis_time_ms + u64::from(slot) * status.slot_duration_ms;
                time_ms as f64 - (start_ms + offset_ms) as f64
            })
        });
        print_percentiles("finality at the node to the merchant's answer", delays_ms.collect());
        let count = self.wrong_answer_count;
        anyhow::ensure!(
            count == 0,
            "{count} answers have another id, or a status other than finalized"
        );
        Ok(())
    }
}
