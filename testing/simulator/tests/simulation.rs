//! The promises, checked on whole simulated networks.
#![cfg(test)]

use rayon::prelude::*;
use slotfin_simulator::{
    Options, Overrides, SimulationReport, SlotUsage, draw_scenario, simulate_scenario,
    simulate_seed,
};
use slotfin_testkit::scenario::Scenario;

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
