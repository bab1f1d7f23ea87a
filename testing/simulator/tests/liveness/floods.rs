//! Clients' payments beside members that flood.

use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

use crate::harness::read_scenario;

const SEED_COUNT: u64 = 8;

fn count_refused(scenario: &Scenario) -> u64 {
    let report = simulate_scenario(scenario, &Options::default()).unwrap().summary;
    assert!(report.violations.iter().all(|violation| violation.kind.is_liveness()), "{report}");
    report.payments.refused
}

#[test]
#[should_panic(expected = "a flood of members keeps no valid payment refused until its expiry")]
fn known_issue_valid_payments_are_refused_until_their_expiry_beside_a_flood() {
    let scenario = read_scenario("known-issues/refusals-beside-flood");
    assert_eq!(count_refused(&Scenario { faults: Vec::new(), ..scenario.clone() }), 0);
    for seed in 1..=SEED_COUNT {
        assert_eq!(
            count_refused(&Scenario { seed, ..scenario.clone() }),
            0,
            "a flood of members keeps no valid payment refused until its expiry"
        );
    }
}
