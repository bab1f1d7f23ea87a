//! Changes of the validator set. A run passes only if each change takes effect, and if every node
#![cfg(test)]
//! that returns from a fault is ready in time.

use rayon::prelude::*;
use slotfin_simulator::{Options, Overrides, draw_scenario, simulate_scenario};
use slotfin_testkit::{report::Report, scenario::Scenario};

const REPLACEMENT: &str =
    "{ at_s = 0, add_nodes = 2, remove = 'nodes:0,1', rotate_keys = 'nodes:2' }";

fn assert_passes(scenario: &Scenario) -> Report {
    let report = simulate_scenario(scenario, &Options::default()).unwrap().summary;
    assert!(report.passed, "{scenario:?}: {:?}", report.violations);
    report
}

fn simulate_changes(duration_s: u32, changes: &str, faults: &str) -> Report {
    let text = format!(
        "name = 'changes'\nseed = 1\nduration_s = {duration_s}\nload = [{{ tps = 10 }}]\n\
         network = {{ nodes = 4, validators = 64, wallets = 100 }}\n\
         change = [{changes}]\nfault = [{faults}]"
    );
    assert_passes(&Scenario::from_toml(&text).unwrap())
}

#[test]
fn replacing_every_node_costs_no_slot_and_no_payment() {
    let report = simulate_changes(40, "{ at_s = 4, add_nodes = 7, remove = 'all' }", "");
    assert_eq!(report.payments.finalized, 400);
    assert_eq!(report.slots.finalized_in_slot, 10);
}

/// The joining nodes are cut off for most of the load. Some cuts fall between their acceptance and its block.
#[test]
fn payments_are_acknowledged_while_an_accepted_change_waits_for_its_nodes() {
    let latencies = [6, 8, 10, 12].into_par_iter().map(|at_s| {
        let fault = format!(
            "{{ at_s = {at_s}, duration_s = 40, target = 'nodes:4,5,6', kind = 'partition' }}"
        );
        let change = "{ at_s = 1, add_nodes = 3, remove = 'all' }";
        simulate_changes(60, change, &fault).latencies.acknowledgement_latency_ms
    });
    let latencies: Vec<_> = latencies.collect();
    assert!(latencies.iter().any(|latency| latency.p99 > Some(850)), "no change was deferred");
    assert!(
        latencies.iter().all(|latency| latency.p50.is_some_and(|ms| ms < 100)),
        "{latencies:?}"
    );
}

#[test]
fn a_node_rejoins_unaided_after_three_epochs_that_rotated_every_key() {
    let changes = "{ at_s = 8, add_nodes = 2 }, { at_s = 8, rotate_keys = 'all' }, \
                   { at_s = 8, add_nodes = 1, remove = 'nodes:0,1' }";
    ["'pause'", "'kill'", "'wipe'"].into_par_iter().for_each(|kind| {
        let fault = format!("{{ at_s = 4, duration_s = 76, target = 'nodes:3', kind = {kind} }}");
        simulate_changes(128, changes, &fault);
    });
}

#[test]
fn wiped_founders_do_not_start_a_second_chain() {
    assert_passes(
        &Scenario::from_toml(include_str!("../../../scenarios/founders-wiped.toml")).unwrap(),
    );
}

#[test]
fn a_rollback_into_an_earlier_epoch_is_repaired() {
    let fault =
        "{ at_s = 40, duration_s = 1, target = 'nodes:2', kind = 'rollback', rollback_s = 39 }";
    simulate_changes(88, REPLACEMENT, fault);
}

#[test]
fn a_change_survives_a_kill_of_all_nodes_at_each_step() {
    let times_ms = (0..6).flat_map(|slot| {
        [10, 250, 400, 500, 600, 700, 2_000].map(|offset_ms| slot * 4_000 + offset_ms)
    });
    Vec::from_iter(times_ms).into_par_iter().for_each(|time_ms| {
        let at_s = f64::from(time_ms) / 1e3;
        let fault = format!("{{ at_s = {at_s}, duration_s = 1, target = 'all', kind = 'kill' }}");
        simulate_changes(28, REPLACEMENT, &fault);
    });
}

#[test]
fn random_changes_under_random_faults_keep_every_promise() {
    let overrides = Overrides { has_changes: true, ..Overrides::default() };
    (0..16).into_par_iter().for_each(|seed| {
        assert_passes(&draw_scenario(seed, &overrides).unwrap());
    });
}

#[test]
fn no_guard_lets_replacements_missing_keys_or_checked_stops_cost_a_quorum() {
    let options = Options { has_operators: true, ..Options::default() };
    (0..24).into_par_iter().for_each(|seed| {
        let text = format!(
            "name = 'operators'\nseed = {seed}\nduration_s = 60\nload = [{{ tps = 2 }}]\n\
             network = {{ nodes = 4, validators = 4, wallets = 100 }}\n\
             change = [{{ at_s = 0, rotate_keys = 'nodes:3' }}, {{ at_s = 0, remove = 'nodes:2,3' }}]"
        );
        let report = simulate_scenario(&Scenario::from_toml(&text).unwrap(), &options).unwrap();
        assert!(report.summary.passed, "seed {seed}: {:?}", report.summary.violations);
    });
}

/// A wiped member signs again before it is ready, and has over a third of the next set's stake.
#[test]
fn a_change_waits_until_a_needed_member_has_cleared_its_flag() {
    let scenario = Scenario::from_toml(include_str!("flagged-member-at-handover.toml")).unwrap();
    let options = Options { has_operators: true, ..Options::default() };
    let report = simulate_scenario(&scenario, &options).unwrap().summary;
    assert!(report.passed, "{:?}", report.violations);
}

#[test]
fn a_set_that_cannot_justify_a_slot_is_refused_and_a_later_change_takes_effect() {
    let oversized = "add_nodes = 1, validators_per_node = 32768, expect_refused = true";
    let changes = format!(
        "{{ at_s = 4, {oversized} }}, {{ at_s = 4, add_nodes = 2 }}, {{ at_s = 8, {oversized} }}"
    );
    assert_eq!(simulate_changes(40, &changes, "").payments.finalized, 400);
}

#[test]
#[should_panic(expected = "admitted change[0], expected a refusal")]
fn the_admission_of_a_change_with_expect_refused_fails_the_run() {
    simulate_changes(12, "{ at_s = 4, add_nodes = 1, expect_refused = true }", "");
}

#[test]
fn a_liars_handover_survives_restarts_and_serves_a_wiped_node() {
    let cases = ["poison_proofs", "inflate_proofs"]
        .map(|behavior| (0..4).map(move |liar| (behavior, liar)));
    Vec::from_iter(cases.into_iter().flatten()).into_par_iter().for_each(|(behavior, liar)| {
        let text = format!(
            "name = 'liar'\nseed = 1\nduration_s = 100\nload = [{{ tps = 10 }}]\n\
             network = {{ nodes = 7, validators = 700, wallets = 100 }}\n\
             change = [{{ at_s = 4, add_nodes = 1 }}]\nfault = [\
             {{ at_s = 0, duration_s = 100, target = 'nodes:{liar}', kind = 'byzantine', behavior = '{behavior}' }},\
             {{ at_s = 8, duration_s = 32, target = 'nodes:6', kind = 'kill' }},\
             {{ at_s = 41, duration_s = 1, target = 'nodes:6', kind = 'kill' }},\
             {{ at_s = 70, duration_s = 1, target = 'nodes:5', kind = 'wipe' }}]"
        );
        // Only a proof by the next slot's vote round can have several sources.
        let mut options = Options::default();
        options.protocol.confirm_round = false;
        let report = simulate_scenario(&Scenario::from_toml(&text).unwrap(), &options).unwrap().summary;
        assert!(report.passed, "{text}: {:?}", report.violations);
    });
}
