//! Colluding censors hold a third of stake in a network with relays, while other nodes are down.

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{
    report::{ProposerDelays, Report},
    scenario::Scenario,
};

use crate::harness::{build_scenario, format_fault};

/// The load takes a fifth of each block.
fn build_censor_scenario(behavior: &str, killed_target: &str, tps: u32) -> Scenario {
    let keys = format!("kind = 'byzantine', behavior = '{behavior}'");
    let faults = [
        format_fault(0.0, 100.0, killed_target, "kind = 'kill'"),
        format_fault(0.0, 100.0, "nodes:8,9,10,11", &keys),
    ];
    let mut scenario = build_scenario(12, tps, &faults);
    (scenario.network.forced_size, scenario.network.max_block_payments) = (Some(40), 20 * tps);
    scenario
}

fn measure_delays(scenario: &Scenario, seed: u64) -> (ProposerDelays, Report) {
    let scenario = Scenario { seed, ..scenario.clone() };
    let report = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
    assert!(report.passed, "{report}");
    assert!(report.slots.backup_proposals > 0, "no backup replaced a censor: {report}");
    (report.latencies.honest_entry.unwrap().proposer_delays, report)
}

#[test]
fn a_block_full_of_dust_delays_no_payment() {
    let scenario = build_censor_scenario("dust_censor", "nodes:5,6,7", 20);
    (1..=3).into_par_iter().for_each(|seed| {
        let (delays, report) = measure_delays(&scenario, seed);
        assert_eq!(delays.delayed, 0, "{report}");
    });
}

#[test]
fn censors_that_omit_a_few_entry_nodes_delay_a_payment_by_at_most_one_slot() {
    let scenario = build_censor_scenario("partial_censor", "nodes:5,6,7", 20);
    (1..=3).into_par_iter().for_each(|seed| {
        let (delays, report) = measure_delays(&scenario, seed);
        assert!(delays.max_delay_slots <= 1 && delays.past_honest_proposer == 0, "{report}");
    });
}

/// In these seeds, censors lead several slots in a row, and the dust of their blocks becomes due.
#[test]
fn a_backlog_of_dust_displaces_no_payment_from_an_honest_block() {
    let mut scenario = build_censor_scenario("dust_censor", "nodes:6,7", 40);
    scenario.network.max_block_payments = 1_000;
    for seed in [15, 14, 6] {
        let (delays, report) = measure_delays(&scenario, seed);
        assert_eq!(
            delays.past_honest_proposer, 0,
            "dust has displaced payments from an honest block: {report}"
        );
    }
}
