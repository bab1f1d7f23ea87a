//! Summarizes the nodes' resource use, and how it and the latency changed over the run.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{
    History,
    latency::{PaymentMeasures, Period},
    round_measure,
};
use crate::{
    records::{RunDescription, UsageSample},
    report::{NodeUsage, Percentiles},
};

pub(super) const BYTES_PER_MIB: f64 = 1_048_576.0;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// A statistic of each quarter of the load.
type QuarterValues = [Option<f64>; 4];

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct DriftReport {
    /// Over all payments of the quarter, so its faults are included.
    finality_latency_ms: [Percentiles; 4],
    /// This and the next are of the quarter's median period.
    latency_p50_ms: QuarterValues,
    latency_p99_ms: QuarterValues,
    rss_mib: QuarterValues,
    max_rss_mib: QuarterValues,
    open_files: QuarterValues,
    max_open_files: QuarterValues,
    /// This and the next are at the quarter's end.
    data_bytes: [Option<u64>; 4],
    max_data_bytes: [Option<u64>; 4],
}

/// The growth of the median node's data directory.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct DiskGrowth {
    mib: f64,
    /// A linear extrapolation. In a short run, bounded files such as snapshots inflate it.
    gib_per_day: f64,
}

pub(super) fn summarize_usage(history: &History) -> NodeUsage {
    let load_span = history.run.start_ms..=history.run.get_load_end_ms();
    let (mut max_rss_bytes, mut max_bytes_per_s) = (0.0f64, 0.0f64);
    let (mut cpu_seconds, mut running_seconds) = (0.0, 0.0f64);
    let mut previous_samples = BTreeMap::new();
    for sample in &history.observations.usage {
        max_rss_bytes = max_rss_bytes.max(sample.rss_bytes);
        let Some(previous) = previous_samples.insert(sample.node, sample) else { continue };
        let was_stopped = history.timeline.iter_node_windows(sample.node).any(|window| {
            window.kind.stops_process()
                && window.start_ms <= sample.time_ms
                && previous.time_ms <= window.end_ms
        });
        if was_stopped || sample.cpu_seconds < previous.cpu_seconds {
            continue;
        }
        let elapsed_s = sample.time_ms.saturating_sub(previous.time_ms) as f64 / 1e3;
        // A delayed answer shortens the next interval, but not the time that its bytes took.
        max_bytes_per_s =
            max_bytes_per_s.max((sample.sent_bytes - previous.sent_bytes) / elapsed_s.max(1.0));
        if load_span.contains(&previous.time_ms) && load_span.contains(&sample.time_ms) {
            cpu_seconds += sample.cpu_seconds - previous.cpu_seconds;
            running_seconds += elapsed_s;
        }
    }
    NodeUsage {
        max_rss_mib: round_measure(max_rss_bytes / BYTES_PER_MIB),
        mean_cores: round_measure(cpu_seconds / running_seconds.max(1.0)),
        max_upload_mbit_s: round_measure(max_bytes_per_s * 8e-6),
    }
}

/// The medians and the maxima of `points`, which are pairs of the seconds after time 0 and a value.
fn summarize_quarters(
    duration_s: f64,
    points: impl Iterator<Item = (f64, f64)>,
) -> (QuarterValues, QuarterValues) {
    let mut quarters: [Vec<f64>; 4] = Default::default();
    for (time_s, value) in points.filter(|point| point.0 >= 0.0) {
        if let Some(values) = quarters.get_mut((4.0 * time_s / duration_s) as usize) {
            values.push(value);
        }
    }
    quarters.iter_mut().for_each(|values| values.sort_by(f64::total_cmp));
    let select_values = |select: fn(&[f64]) -> Option<&f64>| {
        let values = quarters.each_ref().map(|values| select(values).copied());
        values.map(|value| value.filter(|value| value.is_finite()).map(round_measure))
    };
    (select_values(|values| values.get(values.len() / 2)), select_values(<[f64]>::last))
}

pub(super) fn measure_drift(history: &History, payments: &PaymentMeasures) -> DriftReport {
    let duration_s = history.run.scenario.duration_s;
    let summarize_samples = |get_value: fn(&UsageSample) -> f64| {
        let samples = history.observations.usage.iter();
        let points =
            samples.map(|item| (history.timeline.get_elapsed_s(item.time_ms), get_value(item)));
        summarize_quarters(duration_s, points)
    };
    let summarize_latency = |get_value| {
        summarize_quarters(duration_s, Period::iter_latency_points(&payments.periods, get_value)).0
    };
    let (rss_mib, max_rss_mib) = summarize_samples(|sample| sample.rss_bytes / BYTES_PER_MIB);
    let (open_files, max_open_files) = summarize_samples(|sample| sample.open_files);
    let [_, disk_sizes @ ..] = history.run.disk_sizes.each_ref();
    DriftReport {
        finality_latency_ms: payments.quarter_finality,
        latency_p50_ms: summarize_latency(|percentiles| percentiles.p50),
        latency_p99_ms: summarize_latency(|percentiles| percentiles.p99),
        rss_mib,
        max_rss_mib,
        open_files,
        max_open_files,
        data_bytes: disk_sizes.map(|sizes| sizes.get(sizes.len() / 2).copied()),
        max_data_bytes: disk_sizes.map(|sizes| sizes.last().copied()),
    }
}

pub(super) fn measure_disk_growth(run: &RunDescription) -> Option<DiskGrowth> {
    let mib = run.disk_growth_bytes? as f64 / BYTES_PER_MIB;
    let gib_per_day = mib / 1_024.0 * SECONDS_PER_DAY / run.scenario.duration_s;
    Some(DiskGrowth { mib: round_measure(mib), gib_per_day: round_measure(gib_per_day) })
}
