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
fn random_transactions_under_random_faults_keep_every_promise() {
    (0..6).into_par_iter().for_each(|seed| {
        let overrides =
            Overrides { has_transactions: true, nodes: Some(5), ..Overrides::default() };
        simulate_checked(&draw_scenario(seed, &overrides).unwrap());
    });
}
