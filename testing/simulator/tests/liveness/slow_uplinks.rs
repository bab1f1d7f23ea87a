//! Regression scenarios that failed in only some seeds, so that one seed shows little.

use slotfin_simulator::Options;

use crate::harness::{check_seeds, read_scenario};

#[test]
fn nodes_catch_up_with_raw_certificates_on_slow_uplinks() {
    check_seeds(&read_scenario("regressions/raw-certificates"), &Options::default(), 48);
}

#[test]
fn finality_continues_on_uplinks_of_5_mbit_s() {
    check_seeds(&read_scenario("regressions/uplinks-of-5-mbit"), &Options::default(), 20);
}
