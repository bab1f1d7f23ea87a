//! Reduces a failing scenario to a smaller one that fails in the same way.

use slotfin_testkit::{
    check::ViolationKind,
    scenario::{Fault, FaultKind, Scenario, Target},
};

use crate::{Options, simulate_scenario};

/// The most severe kind among the violations of `scenario`.
fn find_violation(scenario: &Scenario, options: &Options) -> Option<ViolationKind> {
    let report = simulate_scenario(scenario, options).ok()?;
    report.summary.violations.iter().map(|violation| violation.kind).min()
}

/// Simpler forms of `fault`: one node fewer, a milder kind, or rounder times.
fn list_simpler_faults(fault: &Fault) -> Vec<Fault> {
    let mut faults = Vec::new();
    if let Target::Nodes(nodes) = &fault.target {
        faults.extend((0..nodes.len()).filter(|_| nodes.len() > 1).map(|index| Fault {
            target: Target::Nodes([&nodes[..index], &nodes[index + 1..]].concat()),
            ..fault.clone()
        }));
    }
    if fault.kind.is_disk_loss() {
        faults.push(Fault { kind: FaultKind::Kill {}, ..fault.clone() });
    }
    let round_seconds = |seconds: f64| (seconds * 10.0).round() / 10.0;
    faults.push(Fault { at_s: round_seconds(fault.at_s), ..fault.clone() });
    faults.push(Fault { duration_s: round_seconds(fault.duration_s).max(0.1), ..fault.clone() });
    faults.retain(|simpler| simpler != fault);
    faults
}

/// The scenarios that are one step smaller than `scenario`, the largest steps first.
fn list_reductions(scenario: &Scenario) -> Vec<Scenario> {
    let replace_fault = |index: usize, replacement: Option<Fault>| {
        let mut reduced = scenario.clone();
        reduced.faults.splice(index..=index, replacement);
        reduced
    };
    let mut reductions: Vec<_> =
        (0..scenario.faults.len()).map(|index| replace_fault(index, None)).collect();
    if let Some((_, earlier)) = scenario.changes.split_last() {
        reductions.push(Scenario { changes: earlier.to_vec(), ..scenario.clone() });
    }
    let slot_s = scenario.network.slot_duration_ms as f64 / 1e3;
    reductions.push(Scenario { duration_s: scenario.duration_s - slot_s, ..scenario.clone() });
    for (index, fault) in scenario.faults.iter().enumerate() {
        let faults = list_simpler_faults(fault).into_iter();
        reductions.extend(faults.map(|simpler| replace_fault(index, Some(simpler))));
    }
    reductions
}

/// Applies reductions while the most severe violation keeps its kind, until no single one does.
/// Returns `None` if `scenario` has no violation.
pub fn shrink_scenario(scenario: &Scenario, options: &Options) -> Option<Scenario> {
    let kind = find_violation(scenario, options)?;
    Some(apply_reductions(scenario.clone(), |reduced| {
        find_violation(reduced, options) == Some(kind)
    }))
}

fn apply_reductions(mut smallest: Scenario, is_failing: impl Fn(&Scenario) -> bool) -> Scenario {
    let mut reductions = list_reductions(&smallest);
    let (mut index, mut rejected_count) = (0, 0);
    while rejected_count < reductions.len() {
        index %= reductions.len();
        if is_failing(&reductions[index]) {
            smallest = reductions.swap_remove(index);
            (reductions, rejected_count) = (list_reductions(&smallest), 0);
        } else {
            (index, rejected_count) = (index + 1, rejected_count + 1);
        }
    }
    smallest
}

#[cfg(test)]
mod tests {
    use slotfin_types::NodeIndex;

    use super::*;

    fn parse_scenario(duration_s: u32, faults: &str) -> Scenario {
        let network = "network = { nodes = 4, validators = 4 }";
        let text = format!(
            "name = ''\nseed = 1\nduration_s = {duration_s}\n{network}\nfault = [{faults}]"
        );
        Scenario::from_toml(&text).unwrap()
    }

    #[test]
    fn only_what_the_failure_needs_remains() {
        let scenario = parse_scenario(
            40,
            "{ at_s = 1, duration_s = 1, kind = 'pause', target = 'nodes:2' },
             { at_s = 9.321, duration_s = 2.049, kind = 'wipe', target = 'nodes:0,2,3' },
             { at_s = 30, duration_s = 1, kind = 'kill', target = 'nodes:1' }",
        );
        let restarts_node_2 = |reduced: &Scenario| {
            reduced.validate().is_ok()
                && reduced.faults.iter().any(|fault| {
                    fault.kind.is_restart()
                        && matches!(&fault.target, Target::Nodes(nodes) if nodes.contains(&NodeIndex(2)))
                })
        };
        let expected = "{ at_s = 9.3, duration_s = 2, kind = 'kill', target = 'nodes:2' }";
        assert_eq!(apply_reductions(scenario, restarts_node_2), parse_scenario(12, expected));
    }

    #[test]
    fn a_scenario_that_passes_is_not_shrunk() {
        assert_eq!(shrink_scenario(&parse_scenario(4, ""), &Options::default()), None);
    }
}
