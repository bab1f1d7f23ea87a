//! Late, cut-off and lying proposers, in virtual time.
#![cfg(test)]

use std::{num::NonZeroU32, path::Path};

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{report::Report, scenario::Scenario};

fn simulate_at_scale(scenario: &Scenario, payment_scale: u32) -> Report {
    let options = Options { payment_scale: NonZeroU32::new(payment_scale), ..Options::default() };
    let report = simulate_scenario(scenario, &options).unwrap().summary;
    assert!(report.passed, "{report}");
    report
}

#[test]
fn lag_and_latency_stay_within_their_limits() {
    let cases = [
        ("byzantine-false-prevote", 3, 10_000),
        ("equivocators-64", 2, 6_500),
        ("equivocators-regions", 2, 6_500),
        ("equivocators-lossy", 2, 9_500),
        ("byzantine-equivocate", 2, 6_500),
        ("proposer-cuts", 2, 6_500),
        ("proposer-cuts-masked", 2, 6_500),
    ];
    cases.into_par_iter().for_each(|(name, max_lag_slots, max_p99_ms)| {
        let path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
        let report = simulate_at_scale(&Scenario::from_file(&path).unwrap(), 300);
        assert!(report.max_lag_slots.max(report.max_clock_lag_slots) <= max_lag_slots, "{report}");
        assert!(report.finality_latency_ms.p99.is_some_and(|p99| p99 <= max_p99_ms), "{report}");
    });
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
    let mut scenario = Scenario::from_toml(&text).unwrap();
    let [at_end, after_restarts, before_restarts] = [280.0, 180.0, 96.0].map(|duration_s| {
        scenario.duration_s = duration_s;
        scenario.faults.retain(|fault| fault.at_s < duration_s);
        let slots = simulate_at_scale(&scenario, 1).slots;
        slots.total - slots.finalized_in_slot
    });
    assert_eq!((before_restarts, at_end), (2, after_restarts));
}
