//! Demotions, on a whole simulated network.
#![cfg(test)]

use std::num::NonZeroU32;

use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

/// The number of slots in the first `duration_s` that are not finalized before their end.
fn count_late_slots(scenario: &Scenario, duration_s: f64) -> u64 {
    let mut scenario = Scenario { duration_s, ..scenario.clone() };
    scenario.faults.retain(|fault| fault.at_s < duration_s);
    // A liar acts only when its node has an effect, so it needs dense traffic to time its lies.
    let options = Options { payment_scale: NonZeroU32::new(1), ..Options::default() };
    let report = simulate_scenario(&scenario, &options).unwrap().summary;
    assert!(report.passed, "{report}");
    report.slots.total - report.slots.finalized_in_slot
}

#[test]
fn each_liar_splits_one_slot_although_every_honest_node_restarts() {
    let mut text = "name = 'restarts-among-liars'
         seed = 1
         duration_s = 280
         network = { nodes = 7, validators = 7, wallets = 64 }
         load = [{ at_s = 0, tps = 60 }]
         [[fault]]
         at_s = 0.5
         duration_s = 279
         kind = 'byzantine'
         behavior = 'false_prevote'
         target = 'nodes:5,6'\n"
        .to_owned();
    for node in 0..5 {
        let at_s = 100 + 16 * node;
        text += &format!(
            "[[fault]]\nat_s = {at_s}\nduration_s = 0.1\nkind = 'kill'\ntarget = 'nodes:{node}'\n"
        );
    }
    let scenario = Scenario::from_toml(&text).unwrap();
    let [at_end, after_restarts, before_restarts] =
        [280.0, 180.0, 96.0].map(|duration_s| count_late_slots(&scenario, duration_s));
    assert_eq!((before_restarts, at_end), (2, after_restarts));
}
