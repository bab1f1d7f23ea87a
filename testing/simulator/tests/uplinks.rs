//! Latency, lag and throughput on slow uplinks, in virtual time.
#![cfg(test)]

use std::path::Path;

use slotfin_simulator::{Options, SimulationReport, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

#[track_caller]
fn simulate_passing(scenario: &Scenario) -> SimulationReport {
    let report = simulate_scenario(scenario, &Options::default()).unwrap();
    assert!(report.summary.passed && report.summary.payments.expired == 0, "{report}");
    report
}

#[track_caller]
fn simulate_file(name: &str) -> SimulationReport {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    simulate_passing(&Scenario::from_file(&path).unwrap())
}

/// The p99 is over all offered payments, so a refused one counts as infinite.
#[track_caller]
fn assert_p99_at_most(report: &SimulationReport, max_ms: u64) {
    assert!(report.summary.finality_latency_ms.p99.is_some_and(|p99| p99 <= max_ms), "{report}");
}

#[test]
fn at_50_mbit_s_slots_end_on_merged_proofs() {
    let report = simulate_file("customer-50-mbit");
    assert_p99_at_most(&report, 6_500);
    let slots = &report.summary.slots;
    assert!(10 * slots.justified_on_merged_proofs >= 9 * slots.total, "{report}");
}

#[test]
fn at_30_mbit_s_every_payment_is_finalized() {
    let report = simulate_file("customer-30-mbit");
    assert_p99_at_most(&report, 9_000);
    let payments = &report.summary.payments;
    assert!(
        report.summary.max_lag_slots <= 2 && payments.finalized == payments.offered,
        "{report}"
    );
}

#[test]
fn at_10_mbit_s_the_excess_is_refused_and_finality_continues() {
    let report = simulate_file("customer-10-mbit");
    assert!(
        report.summary.max_lag_slots <= 3 && report.summary.finalized_tps >= 1_500.0,
        "{report}"
    );
}

#[test]
fn a_fleet_at_50_mbit_s_takes_a_partition_a_change_and_a_burst() {
    assert_p99_at_most(&simulate_file("fleet/nodes-64-50-mbit"), 10_000);
}

#[test]
fn five_slow_entry_nodes_do_not_slow_the_network() {
    assert_p99_at_most(&simulate_file("customer-slow-nodes"), 7_000);
}

#[test]
fn the_confirm_round_is_dropped_while_the_uplinks_are_slow_and_returns_with_them() {
    let text = "name = 'shrinking uplinks'
        seed = 1
        duration_s = 100
        load = [{ tps = 1000 }]
        fault = [{ at_s = 11, duration_s = 40, kind = 'bandwidth', target = 'all', mbit_s = 12 }]";
    let report = simulate_passing(&Scenario::from_toml(text).unwrap());
    // 10 of the 25 slots have slow uplinks.
    assert!((12..=16).contains(&report.summary.slots.finalized_in_slot), "{report}");
}

#[test]
fn a_large_host_has_time_to_broadcast_the_votes_that_its_provers_withhold() {
    let text = "name = 'large host'
        seed = 1
        duration_s = 60
        load = [{ tps = 1 }]
        [network]
        nodes = 9
        validators = 2304
        wallets = 256
        stake = 'equal'
        placement = 'zipf:2'
        node_mbit_s = 50
        [[fault]]
        at_s = 10
        duration_s = 40
        kind = 'byzantine'
        behavior = 'withhold'
        target = 'nodes:1,2,3,5,6,7,8'";
    let report = simulate_passing(&Scenario::from_toml(text).unwrap());
    assert!(report.summary.max_lag_slots <= 2, "{report}");
}
