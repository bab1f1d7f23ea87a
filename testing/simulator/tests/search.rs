//! The fault search and the shrinking of failures.
#![cfg(test)]

use std::num::NonZeroU32;

use rayon::prelude::*;
use slotfin_simulator::{Options, Overrides, SearchRun, search_seed, simulate_scenario};
use slotfin_testkit::{
    conditions::FaultWindow, fleet::Fleet, scenario::Scenario, timeline::Timeline,
};
use slotfin_types::SlotClock;

fn find_worst_run(seed: u64, run_count: u32) -> SearchRun {
    let overrides = Overrides { nodes: Some(7), validators: Some(7), ..Overrides::default() };
    let run_count = NonZeroU32::new(run_count).unwrap();
    search_seed(seed, run_count, &overrides, &Options::default()).unwrap().worst_run
}

/// The largest share of stake that is exempt from the lag check at one time.
fn find_max_exempt_share(scenario: &Scenario) -> f64 {
    let stakes = Fleet::new(&scenario.network, scenario.seed).node_stakes;
    let windows = scenario.faults.iter().enumerate().map(|(index, fault)| {
        let span = fault.get_span_ms(scenario);
        let nodes = scenario.resolve_target(index, &stakes, |_| unreachable!()).unwrap();
        FaultWindow { start_ms: span.start, end_ms: span.end, nodes, kind: fault.kind }
    });
    let clock = SlotClock { genesis_time_ms: 0, timing: scenario.network.get_timing() };
    let timeline = Timeline::new(clock, 0..scenario.get_duration_ms(), &stakes, windows.collect());
    let exempt_stakes = timeline.run_span.clone().map(|time_ms| {
        let nodes = timeline
            .iter_nodes()
            .filter(|node| !timeline.is_checked_between(*node, time_ms, time_ms));
        nodes.map(|node| stakes[node.to_usize()]).sum::<u64>()
    });
    exempt_stakes.max().unwrap() as f64 / stakes.iter().sum::<u64>() as f64
}

#[test]
fn a_search_raises_the_score_within_the_fault_budget_and_its_file_reproduces_the_run() {
    (0..4).into_par_iter().for_each(|seed| {
        let run = find_worst_run(seed, 16);
        assert!(run.score > find_worst_run(seed, 1).score, "{run:?}");
        assert!(find_max_exempt_share(&run.scenario) < 1.0 / 3.0, "{run:?}");
        let scenario = Scenario::from_toml(&toml::to_string(&run.scenario).unwrap()).unwrap();
        let summary = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
        assert_eq!(summary.finality_latency_ms.p99.unwrap_or(u64::MAX), run.score.p99_ms);
        assert_eq!(summary.lag_checked_share.network, 1.0);
    });
}

#[test]
fn one_seed_gives_one_search() {
    assert_eq!(find_worst_run(9, 4), find_worst_run(9, 4));
}
