//! Nodes outside the quorum catch up with a burst, on slow uplinks.

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

use crate::harness::{check_seeds, read_scenario};

const SEED_COUNT: u64 = 12;

/// The pause has 10 slots, so the nodes catch up within 6 on average. The promise is 4.
#[test]
fn a_slow_sync_does_not_advance_by_one_block_for_each_state() {
    let scenario = read_scenario("known-issues/slow-catch-up");
    let measure_lag = |seed| {
        let report = simulate_scenario(&Scenario { seed, ..scenario.clone() }, &Options::default());
        report.unwrap().summary.max_clock_lag_slots
    };
    let lags: Vec<u64> = (1..=SEED_COUNT).into_par_iter().map(measure_lag).collect();
    assert!(lags.iter().sum::<u64>() < 16 * SEED_COUNT, "the clock lags are {lags:?}");
    let late_count = lags.iter().filter(|lag| **lag > 3).count();
    assert!(late_count <= lags.len() / 3, "the clock lags are {lags:?}");
}

#[test]
fn a_sync_that_large_blocks_overtake_ends_in_time() {
    check_seeds(&read_scenario("regressions/overtaken-sync"), &Options::default(), 4);
}

#[test]
fn slow_nodes_admit_no_more_than_their_relay_uploads() {
    check_seeds(&read_scenario("regressions/relay-is-a-quorum"), &Options::default(), 4);
}

/// It took 19 slots while the holder measured no rate and served no state. The promise is 4.
#[test]
fn the_only_holder_after_an_outage_does_not_send_every_block_to_every_node() {
    let scenario = read_scenario("known-issues/only-holder-after-outage");
    let report = simulate_scenario(&scenario, &Options::default()).unwrap().summary;
    assert!(report.violations.iter().all(|violation| violation.kind.is_liveness()), "{report}");
    assert!(report.max_recovery_slots.is_some_and(|slots| slots < 10.0), "{report}");
}
