//! `compare`: runs each load failure with and without its baseline, and prints one table.

use std::{
    collections::BTreeSet,
    ops::Range,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context as _, anyhow, ensure};
use clap::ValueEnum as _;
use slotfin_baselines::Case;
use slotfin_testkit::{
    analysis::RunSamples, check::Check, history::StatusSample, report::summarize_slots,
};
use slotfin_types::Slot;

use crate::processes::{AggregateEvent, Run, run_network};

/// The number of slots that are measured after a pause.
const RECOVERY_SLOT_COUNT: u64 = 10;
const TABLE_HEADER: &str = "\
| Case        | Design   | Blocks | Justified | Voting stake | Finalized | Max lag | Largest aggregate | Lane wait | Checks |
|-------------|----------|-------:|----------:|-------------:|----------:|--------:|------------------:|----------:|--------|";

#[derive(clap::Args)]
pub struct Args {
    /// The failures to run, one after another
    #[arg(value_enum, ignore_case = true, default_values_t = Case::value_variants().to_vec())]
    cases: Vec<Case>,
    /// Directory for each run's report, records and logs; replaces those of an earlier run
    #[arg(long = "out", value_name = "DIR", default_value = "target/baselines")]
    output_directory: PathBuf,
}

pub fn compare_cases(args: &Args) -> anyhow::Result<()> {
    let (mut rows, mut errors) = (Vec::new(), Vec::new());
    for case in &args.cases {
        let value = case.to_possible_value().context("the case has no name")?;
        let name = value.get_name();
        let (before, after) = run_case(*case, &args.output_directory.join(name))?;
        for (design, run) in [("baseline", &before), ("slotfin", &after)] {
            rows.push(format!("| {name:<11} | {design:<8} | {} |", format_measures(*case, run)?));
        }
        if !before.report.violations.iter().any(|violation| violation.check == Check::Liveness) {
            errors.push(format!("{name}: the baseline passed the liveness check"));
        }
        errors.extend(
            after.report.violations.iter().map(|violation| format!("{name}: slotfin: {violation}")),
        );
    }
    println!("{TABLE_HEADER}\n{}", rows.join("\n"));
    ensure!(errors.is_empty(), "unexpected results:\n{}", errors.join("\n"));
    Ok(())
}

/// Runs both networks at once, so that other load on the machine affects them alike.
fn run_case(case: Case, directory: &Path) -> anyhow::Result<(Run, Run)> {
    let (scenario, schedule) = (case.build_scenario()?, case.get_schedule());
    thread::scope(|scope| {
        let before =
            scope.spawn(|| run_network(&scenario, Some(&schedule), &directory.join("baseline")));
        let after = run_network(&scenario, None, &directory.join("slotfin"))?;
        Ok((before.join().map_err(|_| anyhow!("the baseline's runner panicked"))??, after))
    })
}

/// The slots after the fault, or without one, the baseline's slots.
fn get_measured_slots(case: Case, samples: &RunSamples) -> Range<Slot> {
    samples.timeline.windows.first().map_or(case.get_schedule().slots, |fault| {
        let first_slot = samples.timeline.clock.get_slot(fault.end_ms) + 1;
        first_slot..first_slot + RECOVERY_SLOT_COUNT
    })
}

fn format_measures(case: Case, run: &Run) -> anyhow::Result<String> {
    let RunSamples { timeline, statuses, slots: records } = &run.samples;
    let slots = get_measured_slots(case, &run.samples);
    let counts = summarize_slots(records, slots.clone(), timeline).counts;
    let justified_count = (slots.start.0..slots.end.0)
        .map(|slot| summarize_slots(records, Slot(slot)..Slot(slot + 1), timeline).stages)
        .filter(|stages| {
            stages.justified.p50.is_some_and(|time_ms| time_ms <= timeline.clock.timing.slot_ms())
        })
        .count();

    // The nodes have equal stake.
    let node_count = case.build_scenario()?.network.nodes;
    let [first_percent, last_percent] = [slots.start, slots.end - 1].map(|slot| {
        let votes =
            records.iter().filter(|record| record.slot == slot && record.voted_ms.is_some());
        100 * votes.map(|record| record.node).collect::<BTreeSet<_>>().len() / node_count
    });

    let statuses = statuses.iter().filter(|status| slots.contains(&status.current_slot));
    let max_lag = statuses.clone().map(StatusSample::get_clock_lag).max();
    let max_lag = max_lag.with_context(|| format!("no status was sampled in slots {slots:?}"))?;
    let finalized_count = statuses
        .map(|status| (status.finalized_checkpoint_slot.0 + 1).saturating_sub(slots.start.0))
        .fold(0, u64::max);

    let format_max = |get_key: fn(&&AggregateEvent) -> u64,
                      format: fn(&AggregateEvent) -> String| {
        run.aggregates.iter().max_by_key(get_key).map_or(String::new(), format)
    };
    Ok(format!(
        "{:>6} | {:>9} | {:>12} | {:>9} | {max_lag:>7} | {:>17} | {:>9} | {}",
        format!("{}/{}", counts.with_block, counts.total),
        format!("{justified_count}/{}", counts.total),
        format!("{first_percent}% to {last_percent}%"),
        format!("{finalized_count}/{}", counts.total),
        format_max(
            |event| event.vote_count,
            |event| format!("{} in {}", event.vote_count, format_seconds(event.job_ms))
        ),
        format_max(|event| event.wait_ms, |event| format_seconds(event.wait_ms)),
        if run.report.passed { "passed" } else { "FAILED" },
    ))
}

fn format_seconds(duration_ms: u64) -> String {
    format!("{:.1} s", duration_ms as f64 / 1e3)
}
