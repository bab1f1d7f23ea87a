//! What an acknowledgement promises, through faults of entry nodes, uplinks and other members.
//! Each run must also pass the history checks.
#![cfg(test)]

use std::num::NonZeroU32;

use slotfin_simulator::{Options, SimulationReport, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

const THIN_UPLINKS: &str = "network = { nodes = 4, validators = 256, node_mbit_s = 20 }";
const REGIONS: &str = "network = { nodes = 7, validators = 448, sites = 3, site_rtt_ms = 100 }";

#[track_caller]
fn simulate_tables(duration_s: u32, tables: &[&str]) -> SimulationReport {
    let text =
        format!("name = 'payments'\nseed = 1\nduration_s = {duration_s}\n{}", tables.join("\n"));
    let options = Options { payment_scale: NonZeroU32::new(50), ..Options::default() };
    let report = simulate_scenario(&Scenario::from_toml(&text).unwrap(), &options).unwrap();
    assert!(report.summary.passed && report.summary.payments.overdue == 0, "{report}");
    report
}

#[track_caller]
fn assert_at_most(report: &SimulationReport, latency_ms: Option<u64>, limit_ms: u64) {
    assert!(latency_ms.is_some_and(|latency_ms| latency_ms <= limit_ms), "{report}");
}

#[test]
fn an_acknowledged_payment_outlives_its_entry_node() {
    for kind in ["partition", "pause", "wipe"] {
        let fault = format!(
            "fault = [{{ at_s = 5.3, duration_s = 24, kind = '{kind}', target = 'nodes:0,3' }}]"
        );
        let report = simulate_tables(
            32,
            &[REGIONS, "traffic.entry_skew = 2.0", "load = [{ tps = 9000 }]", &fault],
        );
        assert_at_most(&report, report.summary.finality_latency_ms.p999, 9_000);
    }
}

#[test]
fn saturated_uplinks_cause_refusals_and_no_lag() {
    let report = simulate_tables(24, &[THIN_UPLINKS, "load = [{ tps = 60000 }]"]);
    let summary = &report.summary;
    assert!(summary.payments.refused > 0 && summary.finalized_tps >= 12_000.0, "{report}");
    assert_eq!((summary.max_lag_slots, summary.payments.expired), (1, 0), "{report}");
    assert_at_most(&report, summary.latencies.finality_after_acknowledgement_ms.p99, 12_000);
}

#[test]
fn a_third_of_stake_cannot_delay_honest_payments() {
    for behavior in ["flood", "conflicting_batches", "censor"] {
        let fault = format!(
            "[[fault]]\nat_s = 0.5\nduration_s = 40\nkind = 'byzantine'\n\
             behavior = '{behavior}'\ntarget = 'proposers:0.33'"
        );
        let report = simulate_tables(40, &[REGIONS, "load = [{ tps = 3000 }]", &fault]);
        let honest = report.summary.latencies.honest_entry.as_ref().unwrap();
        assert_eq!(honest.payments.finalized, honest.payments.offered, "{behavior}\n{report}");
        assert_at_most(&report, honest.finality_latency_ms.p99, 7_500);
    }
}
