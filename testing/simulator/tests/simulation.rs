//! The promises, checked on whole simulated networks.
#![cfg(test)]

use std::{
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use slotfin_simulator::{
    Options, Overrides, SimulationReport, SlotUsage, draw_scenario, simulate_scenario,
    simulate_seed,
};
use slotfin_testkit::{report::Report, scenario::Scenario};

fn assert_passed(report: &SimulationReport) {
    assert!(report.summary.passed && report.summary.payments.finalized > 0, "{report}");
}

/// Half of the stake has a fault of `kind` for `outage_slots`.
fn simulate_outage(kind: &str, outage_slots: u64) -> SimulationReport {
    let (outage_s, duration_s) = (4 * outage_slots, 4 * outage_slots + 40);
    let text = format!(
        "name = 'outage'
         seed = 1
         duration_s = {duration_s}
         network = {{ nodes = 6, validators = 1536 }}
         load = [{{ at_s = 0, tps = 2 }}]
         fault = [{{ at_s = 10.5, duration_s = {outage_s}, kind = '{kind}', target = 'nodes:0,1,2' }}]"
    );
    let report = simulate_scenario(&Scenario::from_toml(&text).unwrap(), &Options::default());
    report.inspect(assert_passed).unwrap()
}

#[test]
fn one_seed_gives_one_report() {
    let large_fleet = Overrides {
        nodes: Some(80),
        validators: Some(80),
        duration_s: Some(8.0),
        ..Overrides::default()
    };
    let cases = (0..6).map(|seed| (seed, Overrides::default())).chain([(6, large_fleet)]);
    let reports: Vec<_> = Vec::from_iter(cases)
        .into_par_iter()
        .map(|(seed, overrides)| {
            let scenario = draw_scenario(seed, &overrides).unwrap();
            [(); 2].map(|()| simulate_scenario(&scenario, &Options::default()).unwrap())
        })
        .collect();
    assert!(reports.iter().all(|[first, second]| first == second));
    assert_ne!(reports[0][0].slot_usage, reports[1][0].slot_usage);
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let failures: Vec<_> = (0..64u64)
        .into_par_iter()
        .map(|seed| (seed, simulate_seed(seed, &Overrides::default(), &Options::default())))
        .filter(|(_, outcome)| outcome.verdict.is_failure())
        .collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The scenarios with limits beyond the promises: the lag in slots, and the p99 in milliseconds.
const SCENARIO_LIMITS: [(&str, u64, u64); 7] = [
    ("byzantine-equivocate", 2, 6_500),
    ("byzantine-false-prevote", 3, 10_000),
    ("equivocators-64", 2, 6_500),
    ("equivocators-lossy", 2, 9_500),
    ("equivocators-regions", 2, 6_500),
    ("proposer-cuts", 2, 6_500),
    ("proposer-cuts-masked", 2, 6_500),
];

fn exceeds_limits(summary: &Report) -> bool {
    let lag_slots = summary.max_lag_slots.max(summary.max_clock_lag_slots);
    let p99_ms = summary.finality_latency_ms.p99.unwrap_or(u64::MAX);
    SCENARIO_LIMITS.into_iter().any(|(name, max_lag_slots, max_p99_ms)| {
        summary.name == name && (lag_slots > max_lag_slots || p99_ms > max_p99_ms)
    })
}

/// Simulates each scenario file in `directory`, which is relative to the repository.
fn assert_scenario_files_pass(directory: &str, options: &Options) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(directory);
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    assert!(!paths.is_empty());
    let simulate_file = |path: PathBuf| simulate_scenario(&Scenario::from_file(&path)?, options);
    let failures: Vec<_> = (paths.into_par_iter())
        .map(|path| simulate_file(path).unwrap().summary)
        .filter(|summary| {
            !summary.passed || summary.payments.finalized == 0 || exceeds_limits(summary)
        })
        .map(|summary| summary.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn the_scenario_files_keep_every_promise() {
    let options = Options { payment_scale: NonZeroU32::new(500), ..Options::default() };
    assert_scenario_files_pass("scenarios", &options);
}

#[test]
fn the_regression_scenarios_keep_every_promise() {
    assert_scenario_files_pass("scenarios/regressions", &Options::default());
}

#[test]
fn finality_resumes_within_2_slots_after_15_slots_without_a_quorum() {
    for kind in ["partition", "pause"] {
        let report = simulate_outage(kind, 15);
        assert!(report.summary.max_recovery_slots.unwrap() <= 2.0, "{kind}: {report}");
    }
}

#[test]
fn work_and_memory_stay_flat_over_1000_slots_without_a_quorum() {
    let report = simulate_outage("partition", 1_000);
    assert!(report.summary.max_recovery_slots.unwrap() <= 2.0, "{report}");
    let measures: [fn(&SlotUsage) -> u64; 5] = [
        |usage| usage.traffic.messages,
        |usage| usage.traffic.bytes,
        |usage| usage.busy_ms,
        |usage| usage.max_unfinalized_blocks,
        |usage| usage.max_pool_bytes as u64,
    ];
    for (index, get_value) in measures.into_iter().enumerate() {
        let [early_max, late_max] = [10..50, 50..1_000]
            .map(|slots| report.slot_usage[slots].iter().map(get_value).fold(0, u64::max));
        assert!(
            late_max <= early_max + early_max / 4,
            "measure {index}: {early_max}, then {late_max}"
        );
    }
}

#[test]
fn a_signer_that_needs_longer_than_a_slot_continues_at_the_current_slot() {
    let text = "name = 'slow-signer'\nseed = 1\nduration_s = 120\nload = [{ tps = 1 }]
                network = { nodes = 1, validators = 12000, wallets = 100, profile = 'test' }";
    let options = Options { core_count: 1.try_into().unwrap(), ..Options::default() };
    let report = simulate_scenario(&Scenario::from_toml(text).unwrap(), &options).unwrap();
    assert_eq!(report.summary.payments.finalized, 120, "{report}");
}
