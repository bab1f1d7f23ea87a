//! Rolling upgrades and the activation of version 6. Build 0 supports only version 5. A run passes
//! only if the activation takes effect, and every node is ready at its end.
#![cfg(test)]

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{report::Report, scenario::Scenario};

fn format_switch(at_s: f64, nodes: &str, build: usize) -> String {
    format!(
        "{{ at_s = {at_s}, duration_s = 1, kind = 'switch_build', build = {build}, target = 'nodes:{nodes}' }}"
    )
}

fn simulate_upgrade(
    node_count: usize,
    activation_s: u32,
    duration_s: u32,
    faults: &[String],
) -> Report {
    let text = format!(
        "name = 'upgrade'\nseed = 1\nduration_s = {duration_s}\nload = [{{ tps = 20 }}]\n\
         network = {{ nodes = {node_count}, validators = {}, wallets = 200 }}\n\
         build = [{{ max_protocol_version = 5 }}, {{}}]\n\
         change = [{{ at_s = {activation_s}, protocol_version = 6 }}]\nfault = [{}]",
        4 * node_count,
        faults.join(", ")
    );
    simulate_scenario(&Scenario::from_toml(&text).unwrap(), &Options::default()).unwrap().summary
}

#[track_caller]
fn assert_undisturbed(report: &Report) {
    assert!(report.passed && report.max_lag_slots.max(report.max_clock_lag_slots) <= 3, "{report}");
    assert_eq!(report.payments.finalized, report.payments.offered, "{report}");
}

/// Upgrades the first half of `groups`, rolls them back, upgrades all, and activates.
fn simulate_rollout(node_count: usize, groups: &[String]) {
    let half = &groups[..groups.len() / 2];
    let steps = [(half, 1), (half, 0), (groups, 1)];
    let steps =
        steps.iter().flat_map(|(groups, build)| groups.iter().map(move |nodes| (nodes, *build)));
    let faults =
        Vec::from_iter(steps.zip(0..).map(|((nodes, build), index)| {
            format_switch(4.0 + 13.3 * f64::from(index), nodes, build)
        }));
    let activation_s = 8 + 14 * faults.len() as u32;
    assert_undisturbed(&simulate_upgrade(node_count, activation_s, activation_s + 24, &faults));
}

#[test]
fn a_network_is_upgraded_node_by_node_rolled_back_upgraded_again_and_activated() {
    simulate_rollout(4, &Vec::from_iter((0..4).map(|node| node.to_string())));
}

#[test]
fn a_network_with_relays_is_upgraded_in_groups() {
    let format_group = |first: usize| {
        Vec::from_iter((first..40).step_by(4).map(|node| node.to_string())).join(",")
    };
    simulate_rollout(40, &Vec::from_iter((0..4).map(format_group)));
}

/// Node 5 returns with the earlier build, exits, and syncs once it is upgraded.
#[test]
fn activation_proceeds_with_a_sixth_down() {
    let outage = "{ at_s = 18, duration_s = 30, kind = 'kill', target = 'nodes:5' }".into();
    let faults = [format_switch(0.0, "0,1,2,3,4", 1), outage, format_switch(60.0, "5", 1)];
    let report = simulate_upgrade(6, 24, 88, &faults);
    assert!(report.passed, "{report}");
}

#[test]
fn a_live_sixth_without_support_exits_and_the_others_finalize_every_payment() {
    let upgrades = (0..5).map(|node| format_switch(12.0 * f64::from(node), &node.to_string(), 1));
    let faults = Vec::from_iter(upgrades.chain([format_switch(96.0, "5", 1)]));
    assert_undisturbed(&simulate_upgrade(6, 68, 120, &faults));
}

#[test]
fn a_live_quarter_without_support_defers_the_activation_until_it_is_upgraded() {
    let mut faults = Vec::from_iter(
        (0..3).map(|node| format_switch(12.0 * f64::from(node), &node.to_string(), 1)),
    );
    let report = simulate_upgrade(4, 40, 64, &faults);
    let violations =
        Vec::from_iter(report.violations.iter().map(|violation| format!("{violation:?}")));
    assert!(matches!(&violations[..], [only] if only.contains("did not take effect")), "{report}");
    assert_eq!(report.payments.finalized, report.payments.offered, "{report}");
    faults.push(format_switch(64.0, "3", 1));
    assert_undisturbed(&simulate_upgrade(4, 40, 96, &faults));
}

/// Node 3 is rolled back at several times between its acceptance and the terminal block.
#[test]
fn an_activation_survives_the_rollback_of_a_node_that_has_accepted_it() {
    (0..6).into_par_iter().for_each(|step| {
        let rollback = format_switch(24.2 + 0.7 * f64::from(step), "3", 0);
        let faults = [format_switch(0.0, "0,1,2,3", 1), rollback, format_switch(48.0, "3", 1)];
        assert_undisturbed(&simulate_upgrade(4, 24, 80, &faults));
    });
}

#[test]
fn wiped_and_restored_nodes_sync_across_the_activation() {
    ["'wipe'", "'rollback', rollback_s = 30, detected = true"].into_par_iter().for_each(|kind| {
        let loss = format!("{{ at_s = 48, duration_s = 1, target = 'nodes:2', kind = {kind} }}");
        let report = simulate_upgrade(4, 24, 80, &[format_switch(0.0, "0,1,2,3", 1), loss]);
        assert!(report.passed, "{report}");
    });
}

#[test]
fn an_activation_survives_a_kill_of_all_nodes_around_the_rise_of_the_format() {
    (0..12).into_par_iter().for_each(|step| {
        let at_s = 28.0 + 4.0 * f64::from(step / 6) + 0.35 * f64::from(step % 6);
        let kill = format!("{{ at_s = {at_s}, duration_s = 1, target = 'all', kind = 'kill' }}");
        let report = simulate_upgrade(4, 24, 64, &[format_switch(0.0, "0,1,2,3", 1), kill]);
        assert!(report.passed, "kill at {at_s} s: {report}");
    });
}
