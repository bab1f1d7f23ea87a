//! Schedules that have forked the chain. They may halt it.
#![cfg(test)]

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{check::Check, scenario::Scenario};

/// The kills fall before, inside and after the confirm round of the terminal block.
#[test]
fn wiped_joiners_with_slow_clocks_do_not_become_ready_in_the_old_epoch() {
    let text = include_str!("../../../scenarios/halts/joiners-ready-in-old-epoch.toml");
    (0..8).into_par_iter().for_each(|step| {
        let mut scenario = Scenario::from_toml(text).unwrap();
        scenario.faults[0].at_s = 16.6 + 0.2 * f64::from(step);
        let mut report = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
        report.violations.retain(|item| matches!(item.check, Check::Agreement | Check::Signatures));
        assert_eq!(report.violations, [], "at_s = {}", scenario.faults[0].at_s);
    });
}
