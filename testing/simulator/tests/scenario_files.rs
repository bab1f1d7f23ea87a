//! One test for each file in `scenarios` and `scenarios/regressions`: it must keep every promise.

use std::{num::NonZeroU32, path::Path, process::ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{report::Report, scenario::Scenario};

/// The scenarios with limits beyond the promises: the lag in slots, and the p99 in milliseconds.
const SCENARIO_LIMITS: [(&str, u64, u64); 9] = [
    ("byzantine-equivocate", 2, 6_500),
    ("byzantine-false-prevote", 3, 10_000),
    ("equivocators-64", 2, 6_500),
    ("equivocators-lossy", 2, 9_500),
    ("equivocators-regions", 2, 6_500),
    ("proposer-cuts", 2, 6_500),
    ("proposer-cuts-masked", 2, 6_500),
    ("restart-wait", 2, 10_000),
    ("rolling-upgrade", 3, 10_000),
];

fn exceeds_limits(summary: &Report) -> bool {
    let lag_slots = summary.max_lag_slots.max(summary.max_clock_lag_slots);
    let p99_ms = summary.finality_latency_ms.p99.unwrap_or(u64::MAX);
    SCENARIO_LIMITS.into_iter().any(|(name, max_lag_slots, max_p99_ms)| {
        summary.name == name && (lag_slots > max_lag_slots || p99_ms > max_p99_ms)
    })
}

fn check_file(path: &Path, options: &Options) -> Result<(), Failed> {
    let summary = simulate_scenario(&Scenario::from_file(path)?, options)?.summary;
    if !summary.passed || summary.payments.finalized == 0 || exceeds_limits(&summary) {
        return Err(summary.into());
    }
    Ok(())
}

/// A test for each scenario file in `directory`, named by its path from the repository root.
fn list_trials(directory: &str, options: &Options) -> anyhow::Result<Vec<Trial>> {
    let mut trials = Vec::new();
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(directory).read_dir()? {
        let entry = entry?;
        let name = format!("{directory}/{}", entry.file_name().display());
        if name.ends_with(".toml") {
            let options = options.clone();
            trials.push(Trial::test(name, move || check_file(&entry.path(), &options)));
        }
    }
    anyhow::ensure!(!trials.is_empty(), "{directory} contains no scenario file");
    Ok(trials)
}

fn main() -> anyhow::Result<ExitCode> {
    let scaled_options = Options { payment_scale: NonZeroU32::new(500), ..Options::default() };
    let mut trials = list_trials("scenarios", &scaled_options)?;
    trials.extend(list_trials("scenarios/regressions", &Options::default())?);
    Ok(libtest_mimic::run(&Arguments::from_args(), trials).exit_code())
}
