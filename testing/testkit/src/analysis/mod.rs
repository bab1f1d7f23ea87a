//! `slotfin check`: reads a run's records, applies the six checks, and writes the reports.

mod audit;
mod censorship;
mod changes;
mod chart;
mod clients;
mod followers;
mod html;
mod latency;
mod recovery;
#[cfg(test)]
mod tests;
mod usage;
mod verdict;

use std::{
    collections::BTreeMap,
    fmt,
    path::{Path, PathBuf},
};

use anyhow::Context as _;
use serde::Serialize;

use crate::{
    check::{check_agreement, check_durability, check_inclusion, check_liveness},
    files::{ignore_not_found, replace_file, write_json},
    history::{SlotSample, StatusSample},
    records::{Observations, RECORDS_DIRECTORY, RunDescription, read_records},
    report::{Report, StageTimings, summarize_slots},
    scenario::NetworkSettings,
    timeline::Timeline,
};
pub use audit::AuditLogs;
pub use latency::{PaymentSummary, summarize_payments};

const JSON_REPORT_FILE: &str = "report.json";
const HTML_REPORT_FILE: &str = "report.html";

/// The arguments of [`check_run`].
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The output directory of `slotfin load` or `slotfin scenario run`. It receives the reports.
    pub directory: PathBuf,
    /// The input of check 5.
    pub audit_logs: AuditLogs,
    /// A JSON array of fault windows, which replaces the recorded ones.
    pub fault_windows_file: Option<PathBuf>,
}

/// The contents of `report.json` for real processes. `docs/scenarios.md` describes the main keys.
#[derive(Clone, Debug, Serialize)]
pub struct RunReport {
    /// The verdict and the headline measures.
    #[serde(flatten)]
    pub summary: Report,
    network: NetworkSettings,
    overrides: Vec<String>,
    #[serde(flatten)]
    clients: latency::ClientMeasures,
    generator: clients::GeneratorReport,
    merchants: Option<clients::MerchantReport>,
    followers: Vec<followers::FollowerReport>,
    failed_attempts: BTreeMap<String, u64>,
    slot_stages_ms: StageTimings,
    longest_job_ms: Option<u64>,
    longest_modelled_job_ms: Option<u64>,
    faults: Vec<recovery::FaultReport>,
    changes: Vec<changes::ChangeReport>,
    drift: usage::DriftReport,
    disk_growth: Option<usage::DiskGrowth>,
    checked: CheckedCounts,
}

/// How much evidence the verdict rests on.
#[derive(Clone, Copy, Debug, Serialize)]
struct CheckedCounts {
    status_samples: usize,
    block_reports: usize,
    payment_answers: usize,
    balances: usize,
    /// `None` if check 5 was skipped.
    audit_entries: Option<usize>,
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.checked.audit_entries.is_none() {
            writeln!(formatter, "check 5 (signatures) was skipped")?;
        }
        if self.generator.fell_behind {
            writeln!(formatter, "{}", self.generator)?;
        }
        for change in &self.changes {
            writeln!(
                formatter,
                "epoch {} began at {:.1} s: {} slots without a block, at most {} ms between finalized blocks",
                change.epoch,
                change.handover_s,
                change.slots_without_block,
                change.max_finality_interval_ms
            )?;
        }
        for (index, followers::FollowerReport { block_count, delay_ms }) in
            self.followers.iter().enumerate()
        {
            writeln!(
                formatter,
                "follower {index} reported {block_count} blocks later than its nodes by {delay_ms}"
            )?;
        }
        self.summary.fmt(formatter)
    }
}

/// The records that fit in memory. Payments are streamed from `directory`.
struct History {
    directory: PathBuf,
    run: RunDescription,
    timeline: Timeline,
    statuses: Vec<StatusSample>,
    observations: Observations,
}

impl History {
    fn read_files(options: &CheckOptions) -> anyhow::Result<Self> {
        let directory = options.directory.join(RECORDS_DIRECTORY);
        let mut run = RunDescription::read_file(&directory)?;
        if let Some(path) = &options.fault_windows_file {
            run.read_fault_windows(path)?;
        }
        let statuses = read_records(&directory)?;
        Ok(Self {
            timeline: run.build_timeline().exclude_flagged_stake(&statuses),
            statuses,
            observations: Observations::read_file(&directory)?,
            run,
            directory,
        })
    }
}

/// What the nodes of a recorded run said about their progress.
pub struct RunSamples {
    /// The clock and the faults.
    pub timeline: Timeline,
    /// The statuses of all nodes.
    pub statuses: Vec<StatusSample>,
    /// The slot records of all nodes.
    pub slots: Vec<SlotSample>,
}

/// Reads the samples in a run's `output_directory`, for measures that `report.json` lacks.
pub fn read_samples(output_directory: &Path) -> anyhow::Result<RunSamples> {
    let directory = output_directory.join(RECORDS_DIRECTORY);
    let statuses = read_records(&directory)?;
    Ok(RunSamples {
        timeline: RunDescription::read_file(&directory)?
            .build_timeline()
            .exclude_flagged_stake(&statuses),
        statuses,
        slots: Observations::read_file(&directory)?.slots,
    })
}

/// Removes the reports of an earlier run, so that a run that fails to finish leaves no verdict.
pub(crate) fn remove_reports(directory: &Path) -> anyhow::Result<()> {
    [JSON_REPORT_FILE, HTML_REPORT_FILE].into_iter().try_for_each(|name| {
        anyhow::ensure!(
            directory.join(RECORDS_DIRECTORY).is_dir() || !directory.join(name).exists(),
            "{} contains {name:?} but no records of a run; choose another directory",
            directory.display()
        );
        ignore_not_found(std::fs::remove_file(directory.join(name)))
            .with_context(|| format!("cannot replace {name} in {}", directory.display()))
    })
}

/// Checks a recorded run, and writes `report.json` and `report.html` beside its records.
pub fn check_run(options: &CheckOptions) -> anyhow::Result<RunReport> {
    let history = History::read_files(options)?;
    let (report, periods) = build_report(options, &history)?;
    write_json(&options.directory.join(JSON_REPORT_FILE), &report)?;
    let page = html::render_page(&report, &history, &periods)?;
    replace_file(&options.directory.join(HTML_REPORT_FILE), &page)?;
    Ok(report)
}

/// Returns the report, and the periods that the charts of `report.html` show.
fn build_report(
    options: &CheckOptions,
    history: &History,
) -> anyhow::Result<(RunReport, Vec<latency::Period>)> {
    let History { run, timeline, statuses, observations, .. } = history;
    let (audit_entries, audit_violations) = audit::check_audit_logs(options, timeline)?;
    let payments = verdict::check_payments(history)?;
    let liveness = check_liveness(statuses, timeline);
    let inclusion = check_inclusion(&payments.results, &observations.blocks, timeline);
    let (mut merchants, merchant_times) = clients::read_merchant_waits(history)?.unzip();
    let (blocks, results) = (&observations.blocks, &payments.results);
    if let Some(merchants) = &mut merchants {
        merchants.stream_latency_ms =
            summarize_payments(run, timeline, blocks, results, &inclusion, &liveness).finality;
    }
    let latency =
        latency::measure_payments(history, results, &inclusion, &liveness, merchant_times.as_ref());
    let PaymentSummary { counts, finality, latencies } = latency.summary;
    let [first_slot, last_slot] =
        [run.start_ms, run.get_load_end_ms() - 1].map(|time_ms| timeline.clock.get_slot(time_ms));
    let slots = summarize_slots(&observations.slots, first_slot..last_slot + 1, timeline);
    let checked = CheckedCounts {
        status_samples: statuses.len(),
        block_reports: observations.blocks.len(),
        payment_answers: payments.answer_count,
        balances: payments.balance_count,
        audit_entries,
    };
    let (followers, follower_violations) =
        followers::check_followers(run, blocks, &observations.follower_blocks);
    let violations = [
        verdict::check_completeness(history, &checked, &counts),
        check_agreement(&observations.blocks, statuses),
        check_durability(statuses, timeline),
        payments.violations,
        liveness.violations,
        inclusion.violations,
        audit_violations,
        follower_violations,
    ]
    .concat();
    let report = RunReport {
        summary: Report {
            name: run.scenario.name.clone(),
            passed: violations.is_empty(),
            violations,
            prover_profile: run.scenario.network.profile,
            payments: counts,
            finality_latency_ms: finality,
            latencies,
            finalized_tps: round_measure(counts.finalized as f64 / run.scenario.duration_s),
            max_lag_slots: liveness.max_lag_slots,
            max_clock_lag_slots: liveness.max_clock_lag_slots,
            max_recovery_slots: liveness.max_recovery_slots,
            lag_checked_share: liveness.checked_share,
            slots: slots.counts,
            node: usage::summarize_usage(history),
        },
        network: run.scenario.network.clone(),
        overrides: run.overrides.clone(),
        clients: latency.clients,
        generator: clients::GeneratorReport::new(history, latency.clients.send_delay_ms),
        merchants,
        followers,
        failed_attempts: run.failed_attempts.clone(),
        slot_stages_ms: slots.stages,
        longest_job_ms: observations.jobs.iter().map(|job| job.longest_job_ms).max(),
        longest_modelled_job_ms: observations
            .jobs
            .iter()
            .map(|job| job.longest_modelled_job_ms)
            .max(),
        faults: recovery::measure_faults(history),
        changes: changes::measure_changes(history),
        drift: usage::measure_drift(history, &latency),
        disk_growth: usage::measure_disk_growth(run),
        checked,
    };
    Ok((report, latency.periods))
}

/// Rounds to two decimals.
fn round_measure(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
