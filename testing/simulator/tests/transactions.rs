//! Transactions under faults. The history check replays each of them, and the supply.
#![cfg(test)]

use rayon::prelude::*;
use slotfin_simulator::{Options, Overrides, SimulationReport, draw_scenario, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

#[track_caller]
fn simulate_checked(scenario: &Scenario) -> SimulationReport {
    let report = simulate_scenario(scenario, &Options::default()).unwrap();
    assert!(report.summary.passed, "{report}");
    report
}

#[test]
fn an_activation_under_load_applies_transactions_and_declines_the_losers_of_races() {
    let scenario = Scenario::from_toml(include_str!("../../../scenarios/quick/transactions.toml"));
    let report = simulate_checked(&scenario.unwrap());
    for outcome in ["paid", "lane_conflict", "unauthorized"] {
        assert!(report.transactions.contains_key(outcome), "{report}");
    }
}

#[test]
fn acknowledged_transactions_meet_their_deadline_in_full_blocks_of_100() {
    let text = "name = 'small-blocks'\nseed = 1\nduration_s = 60\nload = [{ tps = 40 }]\n\
        traffic.transaction_jobs_per_s = 3\nchange = [{ at_s = 0, set_roles = true }]\n\
        network = { nodes = 4, validators = 4, wallets = 100, max_block_payments = 100, protocol_version = 6 }";
    let report = simulate_checked(&Scenario::from_toml(text).unwrap());
    assert!(report.summary.payments.refused > 0 && report.transactions["paid"] > 0, "{report}");
}

#[test]
fn lanes_apply_each_operation_once_across_a_rollback_and_a_slow_uplink() {
    let text = "name = 'rollback'\nseed = 1\nduration_s = 48\nload = [{ tps = 10 }]\n\
        traffic.transaction_jobs_per_s = 4\n\
        network = { nodes = 4, validators = 4, wallets = 100, protocol_version = 6 }\n\
        fault = [\
        { at_s = 4, duration_s = 40, kind = 'bandwidth', target = 'nodes:0', mbit_s = 2 },\
        { at_s = 26, duration_s = 2, kind = 'rollback', target = 'nodes:1', rollback_s = 16 }]";
    let report = simulate_checked(&Scenario::from_toml(text).unwrap());
    assert!(report.transactions["paid"] > 0, "{report}");
}

#[test]
fn random_transactions_under_random_faults_keep_every_promise() {
    (0..6).into_par_iter().for_each(|seed| {
        let overrides =
            Overrides { has_transactions: true, nodes: Some(5), ..Overrides::default() };
        simulate_checked(&draw_scenario(seed, &overrides).unwrap());
    });
}
