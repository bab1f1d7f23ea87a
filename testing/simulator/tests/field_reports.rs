//! Failures that other networks of this family have had. `journal/field-reports.md` lists them.
//! Runs must also pass the history checks: agreement, durability, payments, lag, signatures.
#![cfg(test)]

use std::num::NonZeroU32;

use rayon::prelude::*;
use slotfin_simulator::{Options, SimulationReport, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

const CUSTOMER_NETWORK: &str = "network = { nodes = 16, validators = 4096 }";
const SMALL_NETWORK: &str = "network = { nodes = 6, validators = 1536 }";

fn format_fault(at_s: f64, duration_s: f64, target: &str, keys: &str) -> String {
    format!("{{ at_s = {at_s}, duration_s = {duration_s}, target = '{target}', {keys} }}")
}

fn run_scenario(tables: &str, duration_s: u32, tps: u32, faults: &[String]) -> SimulationReport {
    let text = format!(
        "name = 'field report'\nseed = 1\nduration_s = {duration_s}\n{tables}\n\
         load = [{{ tps = {tps} }}]\nfault = [{}]",
        faults.join(", ")
    );
    let options = Options { payment_scale: NonZeroU32::new(500), ..Options::default() };
    simulate_scenario(&Scenario::from_toml(&text).unwrap(), &options).unwrap()
}

#[track_caller]
fn simulate_load(tables: &str, duration_s: u32, tps: u32, faults: &[String]) -> SimulationReport {
    let report = run_scenario(tables, duration_s, tps, faults);
    assert!(report.summary.passed && report.summary.payments.finalized > 0, "{faults:?}\n{report}");
    report
}

#[track_caller]
fn simulate_faults(tables: &str, duration_s: u32, faults: &[String]) -> SimulationReport {
    simulate_load(tables, duration_s, 3_000, faults)
}

fn find_peak_bytes(report: &SimulationReport) -> u64 {
    report.slot_usage.iter().map(|usage| usage.traffic.bytes).max().unwrap()
}

#[test]
fn slow_provers_cost_no_proposal_vote_or_finality() {
    for slowdown in [3, 50] {
        let keys = format!("kind = 'slow_prover', slowdown = {slowdown}");
        let report =
            simulate_faults(CUSTOMER_NETWORK, 120, &[format_fault(9.0, 120.0, "all", &keys)]);
        let slots = report.summary.slots;
        assert_eq!((slots.with_block, slots.backup_proposals), (slots.total, 0), "{report}");
        assert!(report.stages_ms.voted.max.unwrap() <= 1_600, "{report}");
    }
}

#[test]
fn twice_the_provers_are_no_slower_and_no_busier() {
    let [few, many] =
        [16, 32].map(|nodes| simulate_faults(&format!("network.nodes = {nodes}"), 20, &[]));
    assert!(
        many.stages_ms.justified.max.unwrap() <= few.stages_ms.justified.max.unwrap(),
        "{few}\n{many}"
    );
    // The proving and verification time of a node and slot.
    let [few_ms, many_ms] = [(few, 16), (many, 32)].map(|(report, node_count)| {
        let busy_ms: u64 = report.slot_usage.iter().map(|usage| usage.busy_ms).sum();
        busy_ms as f64 / (node_count * report.slot_usage.len()) as f64
    });
    assert!(many_ms <= few_ms, "{many_ms} ms with 32 nodes, {few_ms} ms with 16");
}

#[test]
fn every_slot_has_a_block_after_the_next_8_proposers_or_the_aggregators_die() {
    for target in ["proposers:0.3334", "aggregators:0.3334"] {
        let faults = [format_fault(7.9, 48.0, target, "kind = 'kill'")];
        let report = simulate_faults("network = { nodes = 24, validators = 4080 }", 60, &faults);
        assert_eq!(report.summary.slots.with_block, 15, "{report}");
    }
}

#[test]
fn paused_and_replaying_nodes_do_not_delay_the_current_slot() {
    let pause = format_fault(62.0, 60.0, "nodes:0,1", "kind = 'pause'");
    let replay = format_fault(0.0, 140.0, "nodes:2", "kind = 'byzantine', behavior = 'replay'");
    let report = simulate_faults(CUSTOMER_NETWORK, 140, &[pause, replay]);
    assert_eq!(report.summary.slots.finalized_in_slot, 35, "{report}");
}

#[test]
fn the_traffic_of_a_heal_does_not_grow_with_the_outage() {
    let network = "network = { nodes = 8, validators = 4096, node_mbit_s = 200 }";
    let [short, long] = [60, 600].map(|outage_s| {
        let fault = format_fault(10.5, outage_s.into(), "nodes:0,1,2,3", "kind = 'partition'");
        find_peak_bytes(&simulate_faults(network, outage_s + 40, &[fault]))
    });
    assert!(long <= short + short / 4, "{short} bytes, then {long} bytes");
}

/// Some of the onsets fall between a certificate's completion at one node and at the others.
#[test]
fn partitions_at_every_point_of_a_slot_heal() {
    (0..40).into_par_iter().for_each(|step| {
        let keys = format!("kind = 'partition', one_way = {}", step % 2 == 1);
        let faults = [format_fault(8.0 + f64::from(step) * 0.05, 12.0, "nodes:0,1,2", &keys)];
        assert_eq!(simulate_faults(SMALL_NETWORK, 40, &faults).summary.slots.missed_proposals, 0);
    });
}

#[test]
fn finality_only_grows_through_flapping_partitions_with_a_faulty_node() {
    for behavior in ["equivocate", "withhold"] {
        let keys = format!("kind = 'byzantine', behavior = '{behavior}'");
        let mut faults = vec![format_fault(0.0, 120.0, "nodes:0", &keys)];
        faults.extend((1..=10).map(|index| {
            format_fault(9.3 * f64::from(index), 5.0, "stake:0.5", "kind = 'partition'")
        }));
        simulate_faults(SMALL_NETWORK, 130, &faults);
    }
}

#[test]
fn unpublished_blocks_and_a_false_status_stop_nothing() {
    let keys = "kind = 'byzantine', behavior = 'false_status'";
    let mut faults = vec![format_fault(0.0, 300.0, "nodes:0", keys)];
    // The next proposer keeps a private block, and further nodes are cut off as its slot starts.
    faults.extend((1..=10).flat_map(|index| {
        let (at_s, offset_s) = (28.0 * f64::from(index), 0.005 * f64::from(index - 1));
        [
            format_fault(at_s - 0.001, 4.0, "proposers:0.1", "kind = 'partition'"),
            format_fault(at_s + offset_s, 4.0, "stake:0.19", "kind = 'partition'"),
        ]
    }));
    let report = simulate_faults("network = { nodes = 16, validators = 256 }", 300, &faults);
    assert_eq!(report.summary.slots.missed_proposals, 0, "{report}");
}

#[test]
fn a_node_joins_2000_slots_late_under_load() {
    let faults = [format_fault(0.0, 8_000.0, "nodes:3", "kind = 'wipe'")];
    simulate_load("network = { nodes = 4, validators = 4 }", 8_060, 500, &faults);
}

/// With nodes 1 and 2 down, finality needs the votes of node 0 again.
#[test]
fn a_node_votes_again_after_its_clock_steps_away_and_back() {
    for skew_ms in [4 * 3_600_000, -10_000] {
        let keys = format!("kind = 'clock_skew', skew_ms = {skew_ms}");
        let faults = [
            format_fault(9.0, 20.0, "nodes:0", &keys),
            format_fault(30.0, 40.0, "nodes:1,2", "kind = 'kill'"),
        ];
        let report = simulate_faults(SMALL_NETWORK, 72, &faults);
        assert_eq!(report.summary.slots.finalized_in_slot, 18, "{report}");
    }
}

#[test]
fn crashes_and_disk_loss_around_the_vote_cause_no_conflicting_signature() {
    for kind in ["kill", "wipe", "rollback"] {
        let keys = format!("kind = '{kind}'");
        let faults = (1..=24).map(|index| {
            format_fault(
                20.0 * f64::from(index) + 0.003 * f64::from(index * index),
                0.05,
                "nodes:0",
                &keys,
            )
        });
        simulate_faults(SMALL_NETWORK, 500, &Vec::from_iter(faults));
    }
}

#[test]
fn finality_survives_a_crash_of_all_nodes_and_an_isolated_restart() {
    let mut faults = vec![format_fault(21.0, 2.0, "all", "kind = 'kill'")];
    faults.extend(
        (0..6).map(|node| format_fault(21.0, 20.0, &format!("nodes:{node}"), "kind = 'partition'")),
    );
    simulate_faults(SMALL_NETWORK, 70, &faults);
}

#[test]
fn every_acknowledged_payment_gets_one_terminal_status() {
    let tables = format!(
        "{SMALL_NETWORK}\ntraffic = {{ double_spend_fraction = 0.2, duplicate_fraction = 0.2 }}"
    );
    let faults = [
        format_fault(5.0, 5.0, "nodes:0,1", "kind = 'kill'"),
        format_fault(25.0, 5.0, "all", "kind = 'kill'"),
        format_fault(61.0, 80.0, "nodes:0,1,2", "kind = 'partition'"),
    ];
    let counts = simulate_load(&tables, 160, 9_000, &faults).summary.payments;
    assert!(counts.declined > 0 && counts.expired > 0 && counts.unresolved == 0, "{counts:?}");
}

#[test]
fn ten_times_the_capacity_is_refused_without_lag() {
    let report = simulate_load(SMALL_NETWORK, 40, 650_000, &[]);
    assert!(
        report.summary.payments.refused > 0 && report.summary.finalized_tps > 30_000.0,
        "{report}"
    );
}

/// Random scenarios give such clocks to a minority only, because a quorum that signs a future slot
/// halts the chain until that slot. Payments then stay pending, but safety must hold.
#[test]
fn a_step_of_all_clocks_costs_only_liveness() {
    for (skew_ms, duration_s) in
        [(3_600_000, 0.133), (3_600_000, 20.0), (20_000, 9.0), (-10_000, 20.0)]
    {
        let keys = format!("kind = 'clock_skew', skew_ms = {skew_ms}");
        let faults = [
            format_fault(20.0, duration_s, "all", &keys),
            format_fault(45.0, 1.0, "all", "kind = 'kill'"),
        ];
        let report = run_scenario(SMALL_NETWORK, 80, 3_000, &faults);
        for violation in &report.summary.violations {
            assert!(violation.kind.is_liveness(), "{faults:?}\n{report}");
        }
    }
}
