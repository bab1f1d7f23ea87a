//! Shrunk random scenarios that exceed the lag limit, and restarts that cost more than they must.

use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::{FaultKind, Scenario};

use crate::harness::{NETWORK, NODE, build_scenario, format_fault};
use crate::known_issues::{check_file, remove_byzantine_faults, remove_uplink_limits};

#[test]
#[should_panic(expected = "a node exceeds the lag limit only with the trigger")]
fn known_issue_raw_certificates_delay_finality_after_a_heal_on_slow_uplinks() {
    check_file("raw-certificates-after-heal", NODE, &Options::default(), remove_uplink_limits);
}

#[test]
#[should_panic(expected = "the network exceeds the lag limit only with the trigger")]
fn known_issue_the_slot_after_a_restart_of_needed_nodes_has_no_block() {
    check_file("no-block-after-restart", NETWORK, &Options::default(), |scenario, _| {
        assert_eq!(scenario.faults.remove(0).kind, FaultKind::Kill {});
    });
}

#[test]
#[should_panic(expected = "a node exceeds the lag limit only with the trigger")]
fn known_issue_a_liar_keeps_a_node_out_of_the_next_epoch() {
    check_file("liar-delays-handover", NODE, &Options::default(), remove_byzantine_faults);
}

/// The slots that are not finalized before their end, if a needed node is killed at `at_s`.
fn count_late_slots(at_s: f64) -> u64 {
    let faults = [format_fault(at_s, 0.1, "nodes:0", "kind = 'kill'")];
    let scenario = Scenario { duration_s: 24.0, ..build_scenario(2, 0, &faults) };
    let report = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
    assert!(report.passed, "{report}");
    report.slots.total - report.slots.finalized_in_slot
}

/// Both restarts end before the slot that starts at 12 s.
#[test]
#[should_panic(expected = "a restart in the last 800 ms of a slot costs no further slot")]
fn known_issue_a_restart_late_in_a_slot_costs_a_further_slot() {
    let [control_count, late_count] = [10.9, 11.3].map(count_late_slots);
    assert!(
        late_count <= control_count,
        "a restart in the last 800 ms of a slot costs no further slot"
    );
}
