//! `certificate-time`: the time from signed votes to a certificate, for the proof tree and for one
//! flat job over a quorum. Each network runs first the tree and then the flat job.

use std::{ops::Range, path::PathBuf, sync::Arc};

use anyhow::{Context as _, ensure};
use slotfin_aggregation::{AggregationConfig, Planner};
use slotfin_baselines::{Baseline, BaselineSchedule, build_scenario};
use slotfin_testkit::{
    analysis::RunSamples, fleet::Fleet, report::summarize_slots, scenario::Scenario,
};
use slotfin_types::{ChainSpec, Genesis, Roster, Slot};

use crate::{plot::render_plot, processes::run_network};

pub const NODE_COUNT: usize = 16;
const VALIDATOR_COUNTS: [usize; 5] = [512, 1_024, 2_048, 4_096, 8_192];
const TREE_SLOTS: Range<Slot> = Slot(3)..Slot(9);
const FLAT_SLOTS: Range<Slot> = Slot(9)..Slot(12);
/// With the drain phase, this covers the last flat job.
const DURATION_S: u64 = 40;
const MIN_SAMPLE_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The SVG file to write
    #[arg(long = "plot", value_name = "FILE", default_value = "docs/certificate-time.svg")]
    plot_file: PathBuf,
    /// Directory for each run's report, records and logs; replaces those of an earlier run
    #[arg(long = "out", value_name = "DIR", default_value = "target/baselines")]
    output_directory: PathBuf,
}

/// The times of the measured slots.
pub struct Timing {
    pub median_ms: u64,
    min_ms: u64,
    max_ms: u64,
}

impl std::fmt::Display for Timing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&format!("{} ({} to {})", self.median_ms, self.min_ms, self.max_ms))
    }
}

pub struct Measurement {
    pub validator_count: usize,
    pub flat: Timing,
    pub tree: Timing,
    pub predicted_ms: u64,
}

pub fn measure_certificate_times(args: &Args) -> anyhow::Result<()> {
    let measurements = VALIDATOR_COUNTS.into_iter().map(|count| measure_network(args, count));
    let measurements = measurements.collect::<anyhow::Result<Vec<_>>>()?;
    println!("| Validators |            Flat, ms |            Tree, ms | Predicted, ms | Error |");
    println!("|-----------:|--------------------:|--------------------:|--------------:|------:|");
    for Measurement { validator_count, flat, tree, predicted_ms } in &measurements {
        let error_percent = 100.0 * (*predicted_ms as f64 / tree.median_ms as f64 - 1.0);
        println!(
            "| {validator_count:>10} | {flat:>19} | {tree:>19} | {predicted_ms:>13} | {error_percent:>+4.0}% |"
        );
    }
    std::fs::write(&args.plot_file, render_plot(&measurements))
        .with_context(|| format!("cannot write --plot {}", args.plot_file.display()))
}

fn measure_network(args: &Args, validator_count: usize) -> anyhow::Result<Measurement> {
    let scenario = build_scenario(NODE_COUNT, validator_count, DURATION_S, "")?;
    let schedule = BaselineSchedule { baseline: Baseline::Quorum, slots: FLAT_SLOTS };
    let directory = args.output_directory.join(format!("certificate-time-{validator_count}"));
    let samples = run_network(&scenario, Some(&schedule), &directory)?.samples;
    Ok(Measurement {
        validator_count,
        flat: measure_slots(&samples, FLAT_SLOTS)?,
        tree: measure_slots(&samples, TREE_SLOTS)?,
        predicted_ms: predict_certificate_ms(&scenario)?,
    })
}

/// A slot's time is its `justified` stage minus its `voted` stage, as in `report.json`.
fn measure_slots(samples: &RunSamples, slots: Range<Slot>) -> anyhow::Result<Timing> {
    let mut times_ms: Vec<_> = (slots.start.0..slots.end.0)
        .map(|slot| summarize_slots(&samples.slots, Slot(slot)..Slot(slot + 1), &samples.timeline))
        .filter_map(|summary| summary.stages.justified.p50?.checked_sub(summary.stages.voted.p50?))
        .collect();
    let count = times_ms.len();
    ensure!(
        count >= MIN_SAMPLE_COUNT,
        "{count} of the slots {slots:?} have a certificate, expected at least {MIN_SAMPLE_COUNT}"
    );
    times_ms.sort_unstable();
    Ok(Timing {
        median_ms: times_ms[(count - 1) / 2].midpoint(times_ms[count / 2]),
        min_ms: times_ms[0],
        max_ms: times_ms[count - 1],
    })
}

/// The `predicted_certificate_ms` of `slotfin plan`.
fn predict_certificate_ms(scenario: &Scenario) -> anyhow::Result<u64> {
    let validators = Fleet::new(&scenario.network, scenario.seed).validators;
    let spec = ChainSpec::new(Genesis {
        prover_profile: scenario.network.profile,
        ..Genesis::without_keys(NODE_COUNT, validators)
    })?;
    let mut planner = Planner::new(Arc::new(spec), AggregationConfig::default());
    Ok(planner.get_plans(&Roster::default()).vote.to_report().predicted_certificate_ms)
}
