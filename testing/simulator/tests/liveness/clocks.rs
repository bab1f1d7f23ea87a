//! Clocks that are skewed or step.

use rayon::prelude::*;
use slotfin_simulator::Options;
use slotfin_testkit::scenario::Scenario;

use crate::harness::{
    build_scenario, check_faults, check_resumption_after_clock_step, check_seed, check_seeds,
    create_options, format_fault, format_lasting_fault,
};

const HOUR_MS: i64 = 3_600_000;

fn format_skew(skew_ms: i64) -> String {
    format!("kind = 'clock_skew', skew_ms = {skew_ms}")
}

#[test]
fn finality_resumes_after_a_long_forward_step_of_less_than_a_quorum() {
    check_faults(5, &[format_fault(20.0, 20.0, "nodes:0,1,2", &format_skew(HOUR_MS))]);
}

#[test]
fn finality_resumes_after_a_brief_or_backward_step_of_any_share_of_stake() {
    for target in ["nodes:0,1,2", "nodes:0,1,2,3", "all"] {
        for (skew_ms, duration_s) in [(HOUR_MS, 0.133), (HOUR_MS, 7.0), (-HOUR_MS, 20.0)] {
            check_faults(5, &[format_fault(20.0, duration_s, target, &format_skew(skew_ms))]);
        }
    }
}

#[test]
fn an_earlier_step_back_does_not_excuse_a_forward_step() {
    let mut faults = vec![format_fault(80.0, 5.0, "nodes:0,1,2", &format_skew(HOUR_MS))];
    // Each of these nodes starts with a clock that is ahead, and is corrected.
    for (at_s, target) in [(4.0, "nodes:0"), (28.0, "nodes:1"), (52.0, "nodes:2")] {
        faults.push(format_fault(at_s, 1.0, target, "kind = 'kill'"));
        faults.push(format_fault(at_s + 0.5, 4.0, target, &format_skew(HOUR_MS)));
    }
    check_faults(4, &faults);
}

#[test]
#[should_panic(expected = "the clock step has halted the chain")]
fn known_issue_finality_resumes_after_a_long_forward_step_of_a_quorum() {
    let scenario =
        build_scenario(5, 300, &[format_fault(20.0, 20.0, "all", &format_skew(HOUR_MS))]);
    check_resumption_after_clock_step(scenario, &create_options());
}

/// No third of stake can confirm the correction, because node 3 is down.
#[test]
fn finality_resumes_after_the_correction_of_clocks_that_were_behind_since_the_start() {
    let faults = [
        format_lasting_fault("nodes:3", "kind = 'kill'"),
        format_fault(20.0, 1.0, "nodes:0,1", "kind = 'kill'"),
        format_fault(20.5, 20.0, "nodes:0,1", &format_skew(-HOUR_MS)),
    ];
    check_faults(4, &faults);
}

#[test]
fn a_majority_that_restarts_with_fast_clocks_signs_no_future_slot() {
    let faults = [
        format_fault(20.0, 1.0, "nodes:0,1,2", "kind = 'kill'"),
        format_fault(20.5, 20.0, "nodes:0,1,2", &format_skew(HOUR_MS)),
    ];
    check_faults(5, &faults);
}

/// The nodes `target` restart at 21 s, with clocks that are an hour ahead until `correction_s`.
fn check_start_with_fast_clocks(target: &str, correction_s: f64) {
    let faults = [
        format_fault(20.0, 1.0, target, "kind = 'kill'"),
        format_fault(20.5, correction_s - 20.5, target, &format_skew(HOUR_MS)),
    ];
    check_faults(4, &faults);
}

#[test]
fn a_quorum_that_starts_with_fast_clocks_saves_no_future_slot_before_a_prompt_correction() {
    for (target, correction_s) in [("all", 22.5), ("all", 24.8), ("nodes:0,1,2", 24.8)] {
        check_start_with_fast_clocks(target, correction_s);
    }
}

#[test]
#[should_panic(expected = "liveness is violated")]
fn known_issue_finality_resumes_if_fast_clocks_are_corrected_over_a_slot_after_the_start() {
    check_start_with_fast_clocks("all", 28.0);
}

/// Their start cannot be told from one with fast clocks.
#[test]
fn finality_resumes_in_time_after_a_quorum_was_down_for_over_150_slots() {
    for target in ["all", "nodes:0,1,2", "nodes:0,1"] {
        for duration_s in [620.0, 621.0, 622.0, 623.0, 623.7] {
            let faults = [format_fault(20.0, duration_s, target, "kind = 'kill'")];
            let scenario = Scenario { duration_s: 680.0, ..build_scenario(4, 0, &[]) };
            let faults = build_scenario(4, 0, &faults).faults;
            check_seeds(&Scenario { faults, ..scenario }, &create_options(), 2);
        }
    }
}

/// The outage ends in each eighth of a slot, and every link has the highest tolerated delay and loss.
#[test]
fn a_bare_quorum_on_lossy_links_resumes_in_time_after_it_was_down_for_over_150_slots() {
    (0..8_u32).into_par_iter().for_each(|index| {
        let faults = [
            format_fault(20.0, 612.0 + 0.5 * f64::from(index), "nodes:0,1,2", "kind = 'kill'"),
            format_fault(20.0, 1_000.0, "nodes:3", "kind = 'kill'"),
            format_fault(4.0, 1_000.0, "all", "kind = 'delay', delay_ms = 200"),
            format_fault(4.0, 1_000.0, "all", "kind = 'loss', loss_percent = 5.0"),
        ];
        let scenario = Scenario { duration_s: 680.0, ..build_scenario(4, 0, &faults) };
        check_seed(&scenario, &create_options(), u64::from(index) + 1);
    });
}

#[test]
fn clocks_on_opposite_sides_of_the_true_time_form_a_quorum() {
    for faulty_node_keys in ["kind = 'kill'", "kind = 'byzantine', behavior = 'withhold'"] {
        let faults = [
            format_lasting_fault("nodes:0", &format_skew(999)),
            format_lasting_fault("nodes:1,2,3", &format_skew(-999)),
            format_lasting_fault("nodes:3", faulty_node_keys),
        ];
        check_faults(4, &faults);
    }
}

#[test]
fn a_node_with_a_fast_clock_abstains_while_no_slot_fails() {
    let mut scenario =
        build_scenario(4, 50, &[format_lasting_fault("nodes:3", &format_skew(1_900))]);
    scenario.network.slot_duration_ms = 2_000;
    let report = slotfin_simulator::simulate_scenario(&scenario, &Default::default()).unwrap();
    assert!(report.summary.passed, "{}", report.summary);
    let count_partials = |node: usize| report.node_traffic[node]["Partials"].messages;
    assert!(2 * count_partials(3) < count_partials(2), "{:?}", report.node_traffic);
}

#[test]
fn a_needed_node_with_a_fast_clock_votes_beside_a_withholder() {
    for skew_ms in [900, 1_300, 1_700, 1_900] {
        let faults = [
            format_lasting_fault("nodes:0", &format_skew(skew_ms)),
            format_lasting_fault("nodes:3", "kind = 'byzantine', behavior = 'withhold'"),
        ];
        let mut scenario = build_scenario(4, 20, &faults);
        scenario.network.slot_duration_ms = 2_000;
        let report = slotfin_simulator::simulate_scenario(&scenario, &Default::default()).unwrap();
        let report = report.summary;
        assert!(report.passed, "{report}");
        // A payment that is never finalized has no latency.
        assert_eq!(report.payments.finalized, report.payments.offered, "{report}");
        // The checks of lag and the counts of slots leave out the time with a skew above 1 s.
        assert!(
            report.finality_latency_ms.max.is_some_and(|latency_ms| latency_ms <= 5 * 2_000),
            "the needed node with a skew of {skew_ms} ms has halted the chain: {report}"
        );
    }
}

/// The two nodes pre-vote different blocks, each of which may have had a quorum with the absent third.
/// One lacks the other's block, and must fetch it although only a third of stake names it.
#[test]
fn a_bare_quorum_with_opposite_skews_heals_in_time() {
    let text = "\
        name = 'skewed-healing'
        seed = 2
        duration_s = 60
        fault = [
            { at_s = 4, duration_s = 100, target = 'nodes:2', kind = 'kill' },
            { at_s = 4, duration_s = 100, target = 'nodes:0', kind = 'clock_skew', skew_ms = 900 },
            { at_s = 4, duration_s = 100, target = 'nodes:1', kind = 'clock_skew', skew_ms = -900 },
            { at_s = 22, duration_s = 12.4, target = 'nodes:0', kind = 'partition' },
            { at_s = 24, duration_s = 1, target = 'nodes:1', kind = 'kill' },
        ]

        [network]
        nodes = 3
        validators = 12
        wallets = 256
        stake = 'equal'
        placement = 'equal'
        profile = 'leanvm'
        sites = 3
        site_rtt_ms = 400";
    check_seeds(&Scenario::from_toml(text).unwrap(), &Options::default(), 32);
}
