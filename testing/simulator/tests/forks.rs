//! Schedules that have forked the chain. They may halt it.
#![cfg(test)]

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{check::Check, report::Report, scenario::Scenario};

/// The kills fall before, inside and after the time in which only node 0 has the handover.
#[test]
fn wiped_joiners_with_slow_clocks_do_not_become_ready_in_the_old_epoch() {
    let text = include_str!("../../../scenarios/halts/joiners-ready-in-old-epoch.toml");
    (0..5).into_par_iter().for_each(|step| {
        let mut scenario = Scenario::from_toml(text).unwrap();
        scenario.faults[0].at_s = 17.9 + 0.2 * f64::from(step);
        let report = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
        assert_eq!(report.violations, [], "at_s = {}", scenario.faults[0].at_s);
    });
}

fn simulate_faults(node_count: usize, faults: &str) -> Report {
    let text = format!(
        "name = 'forks'\nseed = 1\nduration_s = 80\nload = [{{ tps = 5 }}]\n\
         network = {{ nodes = {node_count}, validators = {node_count}, wallets = 100 }}\nfault = [{faults}]"
    );
    simulate_scenario(&Scenario::from_toml(&text).unwrap(), &Options::default()).unwrap().summary
}

/// Node 3 misses what the replacement of node 0 finalizes with nodes 1 and 2.
#[test]
fn a_replaced_process_or_directory_beside_a_wiped_node_halts_the_chain_until_a_node_returns() {
    ["pause", "kill", "partition"].into_par_iter().for_each(|kind| {
        let faults = format!(
            "{{ at_s = 1, duration_s = 31, target = 'nodes:0', kind = '{kind}' }},\
             {{ at_s = 1, duration_s = 59, target = 'nodes:0', kind = 'duplicate', second_s = 29 }},\
             {{ at_s = 18, duration_s = 14, target = 'nodes:3', kind = 'kill' }},\
             {{ at_s = 30, duration_s = 30, target = 'nodes:1', kind = 'kill' }},\
             {{ at_s = 30, duration_s = 2, target = 'nodes:2', kind = 'wipe' }}"
        );
        let report = simulate_faults(4, &faults);
        assert!(report.passed, "{kind}: {report}");
        assert!(report.finality_latency_ms.max > Some(30_000), "{kind}: {report}");
    });
}

/// Each process of node 0 reaches other peers. With a third of stake, each is then in a quorum.
fn check_partitioned_processes(node_count: usize) {
    let faults = "{ at_s = 9, duration_s = 30, target = 'nodes:0,1', kind = 'partition' },\
                  { at_s = 9, duration_s = 30, target = 'nodes:0', kind = 'duplicate', disk = 'snapshot' }";
    let report = simulate_faults(node_count, faults);
    let has_conflict = report.violations.iter().any(|item| item.check == Check::Signatures);
    assert!(!has_conflict, "two processes have signed conflicting votes: {report}");
    assert!(report.passed, "{report}");
}

#[test]
fn two_processes_with_less_than_a_third_of_stake_sign_no_conflicting_votes() {
    check_partitioned_processes(4);
}

#[test]
#[should_panic(expected = "two processes have signed conflicting votes")]
fn known_issue_two_processes_with_a_third_of_stake_sign_no_conflicting_votes() {
    check_partitioned_processes(3);
}

#[test]
fn a_second_process_supersedes_the_first_which_rejoins_after_mark_restored() {
    ["empty", "copy", "snapshot"].into_par_iter().for_each(|disk| {
        // From 30 s on, the quorum needs the second process.
        let faults = format!(
            "{{ at_s = 9, duration_s = 50, target = 'nodes:0', kind = 'duplicate', disk = '{disk}' }},\
             {{ at_s = 30, duration_s = 24, target = 'nodes:3', kind = 'kill' }}"
        );
        let report = simulate_faults(4, &faults);
        assert!(report.passed, "{disk}: {report}");
        assert!(report.finality_latency_ms.max.is_some_and(|max_ms| max_ms < 8_000), "{disk}: {report}");
    });
}
