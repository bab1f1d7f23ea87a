//! The scenarios of `scenarios/known-issues`, which exceed a promised limit.

use std::num::{NonZeroU32, NonZeroUsize};

use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

use crate::harness::{check_seed, read_scenario};

/// A change of timing moves the failures between seeds. Each test ends at its first one.
const SEED_COUNT: u64 = 200;

fn check_file_with_options(name: &str, options: &Options) {
    let scenario = read_scenario(&format!("known-issues/{name}"));
    (1..=SEED_COUNT).for_each(|seed| check_seed(&scenario, options, seed));
}

fn check_file(name: &str) {
    check_file_with_options(name, &Options::default());
}

fn create_one_core_options() -> Options {
    Options { core_count: NonZeroUsize::MIN, ..Options::default() }
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_continues_while_a_different_third_restarts_in_each_slot() {
    check_file("restart-wait");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_a_node_catches_up_with_a_burst_on_slow_uplinks() {
    check_file("slow-catch-up");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_continues_while_the_provers_of_a_large_host_withhold() {
    check_file("withheld-leaves");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_nodes_catch_up_with_raw_certificates_on_slow_uplinks() {
    check_file("raw-certificates");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_a_bare_quorum_finalizes_under_a_flood() {
    check_file("proposal-overload");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_continues_on_uplinks_of_5_mbit_s() {
    check_file("uplinks-of-5-mbit");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_continues_while_the_quorum_needs_slow_nodes() {
    check_file("slow-needed-nodes");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_continues_beside_conflicting_batches_on_slow_uplinks() {
    check_file("conflicting-batches");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_continues_beside_false_pre_votes_and_skew() {
    check_file("false-pre-votes-and-skew");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_resumes_with_a_wiped_voter_behind_several_handovers() {
    check_file("wiped-voter-behind-handovers");
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_nodes_of_one_core_refuse_an_overload_instead_of_stalling() {
    check_file_with_options("overloaded-nodes", &create_one_core_options());
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_a_loaded_bare_quorum_of_4096_validators_tolerates_delay_loss_and_skew() {
    let options = Options { payment_scale: NonZeroU32::new(500), ..Options::default() };
    check_file_with_options("delay-and-loss", &options);
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_a_burst_at_a_handover_on_slow_uplinks_is_finalized_in_time() {
    check_file("burst-at-handover");
}

#[test]
#[should_panic(expected = "a root proof missed the merge interval")]
fn known_issue_busy_nodes_build_the_root_proof_within_the_merge_interval() {
    let text = "name = 'busy-nodes'\nseed = 1\nduration_s = 16\nload = [{ tps = 3000 }]";
    let report = simulate_scenario(&Scenario::from_toml(text).unwrap(), &create_one_core_options());
    let slots = report.unwrap().summary.slots;
    assert_eq!(slots.root_by_deadline, slots.total, "a root proof missed the merge interval");
}
