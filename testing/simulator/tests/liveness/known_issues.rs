//! The scenarios of `scenarios/known-issues`, which exceed a promised limit.

use std::num::NonZeroUsize;

use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::{FaultKind, Scenario};

use crate::harness::{NETWORK, NODE, NODE_OR_PAYMENT, check_trigger, read_scenario};

pub fn check_file(
    name: &str,
    subject: &str,
    options: &Options,
    remove_trigger: fn(&mut Scenario, &mut Options),
) {
    check_trigger(
        &read_scenario(&format!("known-issues/{name}")),
        subject,
        options,
        remove_trigger,
    );
}

fn create_one_core_options() -> Options {
    Options { core_count: NonZeroUsize::MIN, ..Options::default() }
}

pub fn remove_uplink_limits(scenario: &mut Scenario, _: &mut Options) {
    scenario.network.node_mbit_s = 1_000;
    scenario.faults.retain(|fault| !matches!(fault.kind, FaultKind::Bandwidth { .. }));
}

pub fn remove_byzantine_faults(scenario: &mut Scenario, _: &mut Options) {
    scenario.faults.retain(|fault| !matches!(fault.kind, FaultKind::Byzantine { .. }));
}

#[test]
#[should_panic(expected = "a node exceeds the lag limit only with the trigger")]
fn known_issue_a_node_catches_up_with_a_burst_on_slow_uplinks() {
    check_file("slow-catch-up", NODE, &Options::default(), remove_uplink_limits);
}

/// Most other seeds of the file pass, so it runs with its own.
#[test]
#[should_panic(expected = "the recovery exceeds its limit")]
fn known_issue_the_chain_resumes_in_time_from_one_slow_holder() {
    let scenario = read_scenario("known-issues/only-holder-after-outage");
    let report = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
    assert!(report.violations.iter().all(|violation| violation.kind.is_liveness()), "{report}");
    assert!(report.max_recovery_slots <= Some(4.0), "the recovery exceeds its limit: {report}");
}

#[test]
#[should_panic(expected = "a node or a payment exceeds the lag limit only with the trigger")]
fn known_issue_a_bare_quorum_finalizes_under_a_flood() {
    check_file("proposal-overload", NODE_OR_PAYMENT, &Options::default(), remove_byzantine_faults);
}

#[test]
#[should_panic(expected = "the network exceeds the lag limit only with the trigger")]
fn known_issue_finality_continues_while_the_quorum_needs_slow_nodes() {
    check_file("slow-needed-nodes", NETWORK, &Options::default(), remove_uplink_limits);
}

#[test]
#[should_panic(expected = "a node exceeds the lag limit only with the trigger")]
fn known_issue_finality_continues_beside_conflicting_batches_on_slow_uplinks() {
    check_file("conflicting-batches", NODE, &Options::default(), remove_uplink_limits);
}

#[test]
#[should_panic(expected = "the network exceeds the lag limit only with the trigger")]
fn known_issue_finality_continues_beside_false_pre_votes_and_skew() {
    check_file("false-pre-votes-and-skew", NETWORK, &Options::default(), remove_byzantine_faults);
}

#[test]
#[should_panic(expected = "a root proof missed the merge interval")]
fn known_issue_busy_nodes_build_the_root_proof_within_the_merge_interval() {
    let text = "name = 'busy-nodes'\nseed = 1\nduration_s = 16\nload = [{ tps = 3000 }]";
    let report = simulate_scenario(&Scenario::from_toml(text).unwrap(), &create_one_core_options());
    let slots = report.unwrap().summary.slots;
    assert_eq!(slots.root_by_deadline, slots.total, "a root proof missed the merge interval");
}

#[test]
#[should_panic(expected = "a node or a payment exceeds the lag limit only with the trigger")]
fn known_issue_a_large_network_finalizes_a_burst_on_slow_uplinks_beside_a_faulty_relay() {
    let options = Options::default();
    check_file("burst-beside-faulty-relay", NODE_OR_PAYMENT, &options, remove_uplink_limits);
}

#[test]
#[should_panic(expected = "a node exceeds the lag limit only with the trigger")]
fn known_issue_finality_continues_after_restores_leave_a_slow_quorum() {
    check_file("restores-leave-slow-quorum", NODE, &Options::default(), remove_uplink_limits);
}
