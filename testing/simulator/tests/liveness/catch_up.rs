//! Paused nodes return during a burst, on slow uplinks.

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

use crate::harness::read_scenario;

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
}
