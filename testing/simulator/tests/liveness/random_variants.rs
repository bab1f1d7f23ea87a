//! Random scenarios with faults that the generator draws seldom, or only for a minority.

use rayon::prelude::*;
use slotfin_simulator::{Options, draw_scenario};
use slotfin_testkit::scenario::{Fault, FaultKind, Scenario};

use crate::harness::{check_resumption_after_clock_step, check_seed};

const MAX_NODE_COUNT: usize = 10;

/// The first small scenarios in which `change_fault` returns true for a fault.
fn iter_variants(change_fault: fn(&mut Fault) -> bool) -> impl Iterator<Item = Scenario> {
    (0..)
        .map(|seed| draw_scenario(seed, &Default::default()).unwrap())
        .filter(|scenario| scenario.network.nodes <= MAX_NODE_COUNT)
        .filter_map(move |mut scenario| {
            let has_changed = scenario.faults.iter_mut().map(change_fault).max() == Some(true);
            has_changed.then_some(scenario)
        })
}

fn step_all_clocks(fault: &mut Fault, skews_ms: &[i64]) -> bool {
    let is_step =
        matches!(fault.kind, FaultKind::ClockSkew { skew_ms } if skews_ms.contains(&skew_ms));
    if is_step {
        fault.target = "all".parse().unwrap();
    }
    is_step
}

fn check_variants(change_fault: fn(&mut Fault) -> bool) {
    let scenarios = Vec::from_iter(iter_variants(change_fault).take(12));
    scenarios
        .par_iter()
        .for_each(|scenario| check_seed(scenario, &Options::default(), scenario.seed));
}

#[test]
fn random_scenarios_keep_every_promise_if_each_rollback_is_a_wipe() {
    check_variants(|fault| {
        let is_rollback = matches!(fault.kind, FaultKind::Rollback { .. });
        if is_rollback {
            fault.kind = FaultKind::Wipe {};
        }
        is_rollback
    });
}

#[test]
fn random_scenarios_keep_every_promise_if_all_clocks_step_back_or_by_5_s() {
    check_variants(|fault| step_all_clocks(fault, &[-3_600_000, -5_000, 5_000]));
}

#[test]
#[should_panic(expected = "the clock step has halted the chain")]
fn known_issue_a_random_scenario_resumes_after_all_clocks_step_forward_by_an_hour() {
    let mut scenarios = iter_variants(|fault| {
        fault.duration_s > 8.0
            && fault.at_s + fault.duration_s < 70.0
            && step_all_clocks(fault, &[3_600_000])
    });
    check_resumption_after_clock_step(scenarios.next().unwrap(), &Options::default());
}
