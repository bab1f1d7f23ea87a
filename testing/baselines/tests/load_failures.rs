//! Each load failure in virtual time: the baseline fails, the same baseline works without the
//! load, and the proof tree works with it.

use std::num::NonZeroU32;

use slotfin_baselines::{Baseline, BaselineSchedule, Case, build_scenario};
use slotfin_replica::ProtocolConfig;
use slotfin_simulator::{Options, SimulationReport, simulate_scenario};
use slotfin_testkit::{
    check::{Check, ViolationKind},
    scenario::Scenario,
};
use slotfin_types::{JobShape, ProverProfile, Slot};

fn simulate_network(scenario: &Scenario, schedule: Option<BaselineSchedule>) -> SimulationReport {
    let options = Options {
        payment_scale: NonZeroU32::new(50),
        interceptor_factory: schedule.map(BaselineSchedule::into_factory),
        ..Options::default()
    };
    simulate_scenario(scenario, &options).expect("the network becomes ready")
}

/// Checks both controls, and returns the run in which the baseline fails.
fn reproduce_failure(case: Case, remove_load: fn(&mut Scenario)) -> SimulationReport {
    let mut scenario = case.build_scenario().expect("the scenario is valid");
    let tree = simulate_network(&scenario, None).summary;
    assert!(tree.passed && tree.slots.missed_proposals == 0, "{tree}");

    let failure = simulate_network(&scenario, Some(case.get_schedule()));
    assert!(!failure.summary.passed, "{failure}");
    let violations = &failure.summary.violations;
    assert!(violations.iter().any(|violation| violation.check == Check::Liveness), "{failure}");
    // A stall of over 5 slots makes each payment that was acknowledged at its start overdue.
    let expected_kinds = [ViolationKind::Lag, ViolationKind::OverduePayment];
    assert!(
        violations.iter().all(|violation| expected_kinds.contains(&violation.kind)),
        "{failure}"
    );

    remove_load(&mut scenario);
    let control = simulate_network(&scenario, Some(case.get_schedule())).summary;
    assert!(control.passed && control.slots.missed_proposals == 0, "{control}");
    failure
}

#[test]
fn partial_aggregates_freeze_finality_while_the_head_advances() {
    for case in [Case::Flat2000, Case::Flat4096] {
        let report = reproduce_failure(case, |scenario| scenario.network.validators = 512).summary;
        assert_eq!(report.slots.missed_proposals, 0, "{report}");
        assert!(report.max_lag_slots >= 15, "{report}");
    }
}

#[test]
fn a_shared_lane_causes_missed_proposals_and_then_suppresses_votes() {
    let report = reproduce_failure(Case::SharedLane, |scenario| scenario.network.validators = 512);
    assert!(report.summary.slots.missed_proposals >= 10, "{report}");
    // A slot without proving or verification time has no votes.
    assert!(report.slot_usage.iter().filter(|usage| usage.busy_ms == 0).count() >= 5, "{report}");
}

#[test]
fn a_backlog_of_old_votes_starves_the_current_slot() {
    let report = reproduce_failure(Case::Backlog, |scenario| scenario.faults[0].duration_s = 4.0);
    assert_eq!(report.summary.slots.missed_proposals, 0, "{report}");
    // A lag of 15 would mean that finality stopped during the pause instead of after it.
    assert!((5..15).contains(&report.summary.max_lag_slots), "{report}");
}

#[test]
fn the_quorum_baseline_takes_one_job_over_two_thirds_of_the_votes() {
    let schedule = BaselineSchedule { baseline: Baseline::Quorum, slots: Slot(0)..Slot(100) };
    let scenario = build_scenario(4, 1_536, 24, "").unwrap();
    let stages = simulate_network(&scenario, Some(schedule)).stages_ms;
    let elapsed_ms = (stages.justified.p50.unwrap() - stages.voted.p50.unwrap()) as f64;
    let shape = JobShape { raw_votes: 1_024, ..JobShape::default() };
    let job_ms = ProverProfile::Reference.estimate_job_ms(shape);
    assert!((job_ms..1.1 * job_ms).contains(&elapsed_ms), "{elapsed_ms} ms, job of {job_ms} ms");
}

#[test]
fn a_configuration_cannot_select_a_baseline() {
    let result = serde_json::from_str::<ProtocolConfig>(r#"{"aggregator_factory": "backlog"}"#);
    assert!(result.unwrap_err().to_string().contains("unknown field `aggregator_factory`"));
}
