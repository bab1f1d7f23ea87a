//! Builds `report.html`: one page without scripts or outside assets.

use std::collections::BTreeMap;

use html_escape::encode_text;
use slotfin_types::UnixMs;

use super::{
    History, RunReport,
    chart::{Bar, Charts, Series},
    latency::Period,
    usage::BYTES_PER_MIB,
};
use crate::{
    history::StatusSample,
    scenario::{FaultKind, Target},
    timeline::MAX_LAG_SLOTS,
};

const STYLE: &str = include_str!("report.css");
/// Sampled measures are reduced to their maximum in each of this many buckets.
const MAX_POINTS: u64 = 900;
const LAG_BUCKET_MS: u64 = 200;

/// The largest value in each bucket of at least `min_bucket_ms`; NaN for an empty bucket.
fn reduce_to_maxima(
    history: &History,
    min_bucket_ms: u64,
    samples: impl Iterator<Item = (UnixMs, f64)>,
) -> Vec<(f64, f64)> {
    let span = &history.timeline.run_span;
    let bucket_ms = (span.end.saturating_sub(span.start) / MAX_POINTS).max(min_bucket_ms);
    let mut maxima = BTreeMap::new();
    for (time_ms, value) in samples.filter(|sample| span.contains(&sample.0)) {
        let maximum = maxima.entry((time_ms - span.start) / bucket_ms).or_insert(value);
        *maximum = value.max(*maximum);
    }
    let indexes = 0..=maxima.last_key_value().map_or(0, |(&index, _)| index);
    let get_maximum = |index| maxima.get(&index).copied().unwrap_or(f64::NAN);
    indexes.map(|index| ((index * bucket_ms) as f64 / 1e3, get_maximum(index))).collect()
}

/// The true slot minus the latest checkpoint slot that an honest node had reported as finalized. It
/// has a value at every time, also while no node answers.
fn list_network_lags(History { timeline, statuses, .. }: &History) -> Vec<(f64, f64)> {
    let honest = statuses.iter().filter(|status| timeline.is_honest(status.node));
    let mut reports: Vec<_> =
        honest.map(|item| (item.time_ms, item.finalized_checkpoint_slot)).collect();
    reports.sort_unstable_by(|left, right| right.cmp(left));
    let span = timeline.run_span.clone();
    let step_ms = (span.end.saturating_sub(span.start) / MAX_POINTS).max(LAG_BUCKET_MS);
    let mut finalized_slot = None;
    let points = span.step_by(step_ms as usize).filter_map(|time_ms| {
        while let Some((_, slot)) = reports.pop_if(|report| report.0 <= time_ms) {
            finalized_slot = finalized_slot.max(Some(slot));
        }
        let lag = timeline.clock.get_slot(time_ms).0.saturating_sub(finalized_slot?.0);
        Some((timeline.get_elapsed_s(time_ms), lag as f64))
    });
    points.collect()
}

pub(super) fn list_lag_series(history: &History) -> [Series; 4] {
    let History { timeline, statuses, .. } = history;
    let build_series = |label, is_selected: &dyn Fn(&StatusSample) -> bool| {
        let samples = (statuses.iter().filter(|status| is_selected(status)))
            .map(|status| (status.time_ms, status.get_lag().max(status.get_clock_lag()) as f64));
        Series { label, points: reduce_to_maxima(history, LAG_BUCKET_MS, samples) }
    };
    let limit = [0.0, f64::MAX].map(|time_s| (time_s, MAX_LAG_SLOTS as f64));
    [
        Series { label: "network", points: list_network_lags(history) },
        build_series("slowest checked node", &|item| {
            item.is_ready && timeline.is_checked_between(item.node, item.time_ms, item.time_ms)
        }),
        Series { label: "limit", points: limit.to_vec() },
        build_series("slowest exempt node", &|item| {
            item.is_ready && !timeline.is_checked_between(item.node, item.time_ms, item.time_ms)
        }),
    ]
}

fn list_bars(history: &History) -> Vec<Bar> {
    let mut bars = Vec::new();
    let mut add_bar = |label, lane, span_ms: [UnixMs; 2]| {
        let span_s = span_ms.map(|time_ms| history.timeline.get_elapsed_s(time_ms)).into();
        bars.push(Bar { lane, span_s, label });
    };
    /// A longer time between two ready statuses of a node is drawn.
    const MAX_READY_GAP_MS: u64 = 1_000;
    let span = &history.timeline.run_span;
    let mut ready_times = BTreeMap::new();
    let ready =
        history.statuses.iter().filter(|item| item.is_ready && span.contains(&item.time_ms));
    let ends = history.timeline.iter_nodes().map(|node| (node, span.end));
    for (node, time_ms) in ready.map(|status| (status.node, status.time_ms)).chain(ends) {
        let previous_ms = ready_times.insert(node, time_ms).unwrap_or(span.start);
        let membership = history.timeline.get_membership_span(node);
        let gap_ms = [previous_ms.max(membership.start), time_ms.min(membership.end)];
        if gap_ms[1].saturating_sub(gap_ms[0]) > MAX_READY_GAP_MS {
            add_bar("not_ready", node.to_usize(), gap_ms);
        }
    }
    for node in history.timeline.iter_nodes() {
        let membership = history.timeline.get_membership_span(node);
        let join_ms = if membership.is_empty() { span.end } else { membership.start };
        if span.start < join_ms {
            add_bar("not_yet_a_member", node.to_usize(), [span.start, join_ms]);
        }
        if join_ms < membership.end && membership.end < span.end {
            add_bar("retired", node.to_usize(), [membership.end, span.end]);
        }
    }
    for window in &history.timeline.windows {
        for node in &window.nodes {
            add_bar(window.kind.get_name(), node.to_usize(), [window.start_ms, window.end_ms]);
        }
    }
    bars
}

fn render_charts(history: &History, periods: &[Period]) -> String {
    let build_latency = |label, get_value| Series {
        label,
        points: Period::iter_latency_points(periods, get_value).collect(),
    };
    let build_rate = |label, get_value: fn(&Period) -> f64| Series {
        label,
        points: periods.iter().map(|period| (period.time_s, get_value(period))).collect(),
    };
    let latencies = [
        build_latency("p50", |item| item.p50),
        build_latency("p99", |item| item.p99),
        build_latency("p99.9", |item| item.p999),
    ];
    let rates = [
        build_rate("offered, by scheduled send time", |period| period.offered_tps),
        build_rate("finalized, by finalization time", |period| period.finalized_tps),
        build_rate("failed attempts", |period| period.failed_attempts_per_s),
    ];
    let usage = history.observations.usage.iter();
    let memory = usage.map(|sample| (sample.time_ms, sample.rss_bytes / BYTES_PER_MIB));
    let memory = Series { label: "largest node", points: reduce_to_maxima(history, 2_000, memory) };
    let charts = Charts::new(&history.timeline, &history.run.changes);
    [
        charts.render_lines("Finality latency by scheduled send time (ms)", &latencies),
        charts.render_lines("Finality lag (slots)", &list_lag_series(history)),
        charts.render_lanes("Faults and readiness by node", &list_bars(history)),
        charts.render_lines("Payments (per second)", &rates),
        charts.render_lines("Resident memory (MiB)", &[memory]),
    ]
    .concat()
}

fn format_seconds(duration_ms: Option<u64>, absent_text: &str) -> String {
    duration_ms.map_or(absent_text.to_owned(), |value_ms| format!("{:.2} s", value_ms as f64 / 1e3))
}

fn render_measures(report: &RunReport, history: &History) -> String {
    let outages = history.timeline.get_outages().iter();
    let summary = &report.summary;
    let (payments, slots) = (summary.payments, summary.slots);
    let absent_text = if payments.offered > 0 { "infinite" } else { "none" };
    let recovery =
        summary.max_recovery_slots.map_or("none".into(), |slots| format!("{slots} slots"));
    let measures = [
        ("p50 latency", format_seconds(summary.finality_latency_ms.p50, absent_text)),
        ("p99 latency", format_seconds(summary.finality_latency_ms.p99, absent_text)),
        ("p99.9 latency", format_seconds(summary.finality_latency_ms.p999, absent_text)),
        ("finalized", format!("{:.0} tx/s", summary.finalized_tps)),
        (
            "failed attempts",
            report
                .failed_attempts
                .values()
                .fold(0, |sum, count| count.saturating_add(sum))
                .to_string(),
        ),
        ("never accepted", payments.refused.to_string()),
        ("expired / overdue", format!("{} / {}", payments.expired, payments.overdue)),
        (
            "without a quorum",
            format_seconds(Some(outages.map(|span| span.end - span.start).sum()), ""),
        ),
        ("time checked", format!("{:.1}%", 100.0 * summary.lag_checked_share.network)),
        (
            "checked lag / clock lag",
            format!("{} / {}", summary.max_lag_slots, summary.max_clock_lag_slots),
        ),
        ("recovery", recovery),
        ("finalized in slot", format!("{} of {}", slots.finalized_in_slot, slots.total)),
    ];
    measures.map(|(name, value)| format!("<div><dt>{name}</dt><dd>{value}</dd></div>")).concat()
}

fn render_attempt_table(report: &RunReport) -> String {
    if report.failed_attempts.is_empty() {
        return String::new();
    }
    let rows = report
        .failed_attempts
        .iter()
        .map(|(code, count)| format!("<tr><td>{}<td>{count}", encode_text(code)));
    format!(
        "<table><tr><th>Result of a failed attempt<th>Attempts{}</table>",
        rows.collect::<String>()
    )
}

/// The extra keys of `kind`, as in a scenario file.
fn format_parameters(kind: FaultKind) -> String {
    let mut table = toml::Table::try_from(kind).unwrap_or_default();
    table.remove("kind");
    table.to_string().trim().replace('\n', ", ")
}

fn render_fault_table(report: &RunReport) -> String {
    if report.faults.is_empty() {
        return String::new();
    }
    let rows = report.faults.iter().map(|fault| {
        let durations = [fault.ready_after_ms, fault.first_vote_after_ms, fault.finalized_after_ms];
        format!(
            "<tr><td>{}<td>{}<td>{}<td>{} s<td>{} s<td>{}",
            fault.kind.get_name(),
            encode_text(&format_parameters(fault.kind)),
            Target::Nodes(fault.nodes.clone()),
            fault.start_s,
            fault.end_s,
            durations.map(|duration_ms| format_seconds(duration_ms, "never")).join("<td>")
        )
    });
    format!(
        "<table><tr><th>Fault<th>Parameters<th>Target<th>Start<th>End<th>Ready after\
         <th>First vote after<th>Finalized after{}</table>",
        rows.collect::<String>()
    )
}

fn render_change_table(report: &RunReport) -> String {
    if report.changes.is_empty() {
        return String::new();
    }
    let rows = report.changes.iter().map(|change| {
        let times_s =
            [change.approved_s, change.accepted_s, change.handover_s, change.first_finality_s];
        format!(
            "<tr><td>{}<td>{}<td>{}<td>{}",
            change.epoch,
            times_s.map(|time_s| format!("{time_s:.1} s")).join("<td>"),
            change.slots_without_block,
            format_seconds(Some(change.max_finality_interval_ms), "")
        )
    });
    format!(
        "<table><tr><th>Change to epoch<th>Approved<th>Accepted<th>In effect<th>First finality\
         <th>Slots without a block<th>Longest finality gap{}</table>",
        rows.collect::<String>()
    )
}

pub(super) fn render_page(
    report: &RunReport,
    history: &History,
    periods: &[Period],
) -> serde_json::Result<String> {
    let (name, network) = (encode_text(&report.summary.name), &report.network);
    let verdict = if report.summary.passed { "passed" } else { "failed" };
    let violations = report
        .summary
        .violations
        .iter()
        .map(ToString::to_string)
        .chain(report.generator.fell_behind.then(|| report.generator.to_string()));
    let violations: String =
        violations.map(|item| format!("<li>{}</li>", encode_text(&item))).collect();
    Ok(format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name}: {verdict}</title>
<style>{STYLE}</style>
<h1>{name} <span class="{verdict}">{verdict}</span></h1>
<p>{} nodes, {} validators, {} wallets, prover profile {}. Grey shading marks a fault, red
shading a window without a quorum, and green shading a handover to a new validator set.</p>
<ul class="failed">{violations}</ul>
<dl>{}</dl>
{}
{}
{}
{}
<details><summary>report.json</summary><pre>{}</pre></details>
</html>
"#,
        network.nodes,
        network.validators,
        network.wallets,
        network.profile,
        render_measures(report, history),
        render_charts(history, periods),
        render_change_table(report),
        render_fault_table(report),
        render_attempt_table(report),
        encode_text(&serde_json::to_string_pretty(report)?)
    ))
}
