//! Delay, loss and slow disks, which make a round end after its slot.

use std::num::NonZeroU32;

use rayon::prelude::*;
use slotfin_simulator::Options;
use slotfin_testkit::scenario::Scenario;
use slotfin_types::ProverProfile;

use crate::harness::{
    build_scenario, check_seed, check_seeds, create_options, format_lasting_fault, read_scenario,
};

/// The nodes `down_target` are down, and every link has the highest tolerated delay and loss.
fn list_lossy_faults(down_target: &str) -> Vec<String> {
    vec![
        format_lasting_fault(down_target, "kind = 'kill'"),
        format_lasting_fault("all", "kind = 'delay', delay_ms = 200"),
        format_lasting_fault("all", "kind = 'loss', loss_percent = 5.0"),
    ]
}

fn build_fleet(validator_count: usize, tps: u32, faults: &[String]) -> Scenario {
    let mut scenario = build_scenario(16, tps, faults);
    scenario.network.validators = validator_count;
    scenario.network.profile = ProverProfile::Reference;
    scenario
}

fn create_scaled_options(payment_scale: u32) -> Options {
    Options { payment_scale: NonZeroU32::new(payment_scale), ..Options::default() }
}

/// There is no load, because an acknowledgement needs an fsync within 850 ms.
fn check_slow_fsyncs(faults: &[String], fsync_delays_ms: &[u64]) {
    let options = Options { fsync_delays_ms: fsync_delays_ms.to_vec(), ..create_options() };
    check_seeds(&build_scenario(4, 0, faults), &options, 4);
}

#[test]
fn a_bare_quorum_finalizes_with_the_tolerated_delay_and_loss() {
    check_seeds(&build_scenario(7, 300, &list_lossy_faults("nodes:5,6")), &create_options(), 8);
}

#[test]
fn a_bare_quorum_of_4096_validators_finalizes_with_the_tolerated_delay_and_loss() {
    let faults = list_lossy_faults("nodes:11,12,13,14,15");
    check_seeds(&build_fleet(4_096, 0, &faults), &create_options(), 2);
}

#[test]
fn a_loaded_bare_quorum_of_4096_validators_tolerates_delay_loss_and_skew() {
    check_seeds(&read_scenario("regressions/delay-and-loss"), &create_scaled_options(500), 2);
}

#[test]
fn slow_fsyncs_do_not_stall_finality() {
    check_slow_fsyncs(&[], &[850; 4]);
    check_slow_fsyncs(&[], &[1_000; 4]);
    check_slow_fsyncs(&[format_lasting_fault("nodes:3", "kind = 'kill'")], &[1_300]);
}

#[test]
fn fsyncs_of_2_s_do_not_stall_finality() {
    check_slow_fsyncs(&[format_lasting_fault("nodes:3", "kind = 'kill'")], &[2_000]);
    check_slow_fsyncs(&[], &[2_000]);
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_fsyncs_of_3_s_do_not_stall_finality() {
    check_slow_fsyncs(&[format_lasting_fault("nodes:3", "kind = 'kill'")], &[3_000]);
}

/// Fsyncs take 2 s for `slow_ms` in each `period_ms`, from each eighth of a slot on: on all nodes, or
/// on two of a bare quorum.
fn check_fsync_onsets(slow_ms: u64, period_ms: usize) {
    let kill = [format_lasting_fault("nodes:3", "kind = 'kill'")];
    for (slow_node_count, faults) in [(4, &[][..]), (2, &kill)] {
        (0..8).into_par_iter().for_each(|index| {
            let start_times_ms = (40_000 + 500 * index..200_000).step_by(period_ms);
            let options = Options {
                fsync_delays_ms: vec![2_000; slow_node_count],
                fsync_delay_spans_ms: Some(start_times_ms.map(|ms| ms..ms + slow_ms).collect()),
                ..create_options()
            };
            check_seed(&build_scenario(4, 0, faults), &options, index + 1);
        });
    }
}

#[test]
fn fsyncs_that_slow_down_to_2_s_at_any_instant_do_not_stall_finality() {
    check_fsync_onsets(200_000, 200_000);
}

#[test]
fn fsyncs_that_take_2_s_at_intervals_do_not_stall_finality() {
    check_fsync_onsets(13_000, 23_000);
    check_fsync_onsets(1_500, 2_700);
}

/// An unconditional wait for the previous round fails here.
#[test]
fn distant_nodes_do_not_wait_for_a_round_that_liars_have_split() {
    let faults = [
        format_lasting_fault("all", "kind = 'delay', delay_ms = 200"),
        format_lasting_fault("proposers:0.33", "kind = 'byzantine', behavior = 'false_prevote'"),
    ];
    check_seeds(&build_fleet(256, 20, &faults), &create_scaled_options(1), 4);
}
