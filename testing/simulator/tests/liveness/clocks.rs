//! Clocks that are skewed or step.

use crate::harness::{
    check_faults, check_seeds, format_fault, format_lasting_fault, read_scenario,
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
fn finality_resumes_after_a_long_forward_step_of_a_quorum() {
    for (target, skew_ms) in [("all", HOUR_MS), ("nodes:0,1,2,3", HOUR_MS + 1_700), ("all", 15_000)]
    {
        check_faults(5, &[format_fault(20.0, 20.0, target, &format_skew(skew_ms))]);
    }
}

#[test]
fn finality_resumes_after_clocks_that_were_ahead_are_corrected_one_by_one() {
    let faults = [0, 1, 2, 3].map(|index| {
        let duration_s = 20.0 + 9.3 * f64::from(index);
        format_fault(10.0, duration_s, &format!("nodes:{index}"), &format_skew(HOUR_MS))
    });
    check_faults(4, &faults);
}

#[test]
fn a_bare_quorum_resumes_after_a_restart_that_corrects_its_clocks() {
    let faults = [
        format_lasting_fault("nodes:3", "kind = 'kill'"),
        format_fault(10.0, 20.0, "all", &format_skew(HOUR_MS)),
        format_fault(29.0, 2.0, "nodes:0,1", "kind = 'kill'"),
        format_fault(29.0, 21.3, "nodes:2", "kind = 'kill'"),
    ];
    check_faults(4, &faults);
}

#[test]
fn nodes_regain_the_advance_after_a_restart_a_wipe_or_a_partition() {
    for (target, kind) in
        [("all", "kill"), ("nodes:0,1", "kill"), ("nodes:0", "wipe"), ("nodes:0,1", "partition")]
    {
        let faults = [
            format_fault(10.0, 20.0, "all", &format_skew(HOUR_MS)),
            format_fault(55.0, 9.0, target, &format!("kind = '{kind}'")),
        ];
        check_faults(4, &faults);
    }
}

#[test]
fn a_node_that_is_wiped_while_all_clocks_are_corrected_signs_no_slot_twice() {
    for end_s in [30.0, 32.3, 33.5] {
        let faults = [
            format_fault(10.0, end_s - 10.0, "all", &format_skew(HOUR_MS)),
            format_fault(end_s, 0.05, "nodes:0", "kind = 'wipe'"),
        ];
        check_faults(4, &faults);
    }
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
fn a_bare_quorum_with_opposite_skews_heals_in_time() {
    check_seeds(&read_scenario("regressions/skewed-healing"), &Default::default(), 60);
}
