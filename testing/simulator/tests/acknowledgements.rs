//! Acknowledgements and finality over the longest tolerated delay, with and without loss.
#![cfg(test)]

use std::num::NonZeroU32;

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

/// Whether 99% of the payments are acknowledged before their first request times out.
fn are_first_requests_acknowledged(duration_s: u32, extra_fault: &str) -> bool {
    let text = format!(
        "name = 'acknowledgements'\nseed = 1\nduration_s = {duration_s}\nload = [{{ tps = 100 }}]\n\
         network = {{ nodes = 4, validators = 16, profile = 'leanvm' }}\n\
         fault = [{{ at_s = 1, duration_s = {duration_s}, target = 'all', kind = 'delay', delay_ms = 200 }}, \
         {extra_fault}]"
    );
    let options = Options { payment_scale: NonZeroU32::new(1), ..Options::default() };
    let report = simulate_scenario(&Scenario::from_toml(&text).unwrap(), &options).unwrap();
    assert!(report.summary.passed, "{report}");
    report.summary.latencies.acknowledgement_latency_ms.p99.unwrap() <= 850
}

#[test]
fn the_tolerated_delay_leaves_no_request_undecided() {
    assert!(are_first_requests_acknowledged(20, ""));
}

#[test]
fn lasting_delay_and_loss_leave_under_1_percent_of_the_requests_undecided() {
    let loss = "{ at_s = 1, duration_s = 150, target = 'all', kind = 'loss', loss_percent = 5.0 }";
    assert!(are_first_requests_acknowledged(150, loss));
}

/// Paths are coded only after their first retransmission, which takes about 2 s of these 20.
#[test]
#[should_panic(expected = "a connected quorum acknowledges in time")]
fn known_issue_the_onset_of_delay_and_loss_leaves_requests_undecided() {
    let loss = "{ at_s = 1, duration_s = 20, target = 'all', kind = 'loss', loss_percent = 5.0 }";
    assert!(are_first_requests_acknowledged(20, loss), "a connected quorum acknowledges in time");
}

#[test]
fn the_tolerated_delay_and_loss_do_not_throttle_the_customer_s_load() {
    let text = "name = 'throttling'\nseed = 1\nduration_s = 40\nload = [{ tps = 3000 }]\n\
        network = { nodes = 7, validators = 16, profile = 'leanvm' }\n\
        fault = [{ at_s = 1, duration_s = 40, target = 'all', kind = 'delay', delay_ms = 200 }, \
        { at_s = 1, duration_s = 40, target = 'all', kind = 'loss', loss_percent = 5.0 }]";
    let options = Options { payment_scale: NonZeroU32::new(16), ..Options::default() };
    let report = simulate_scenario(&Scenario::from_toml(text).unwrap(), &options).unwrap();
    let latency_ms = report.summary.finality_latency_ms.max.unwrap();
    assert!(report.summary.passed, "{report}");
    assert!(
        latency_ms <= 4 * 4_000,
        "the finality latency is at most 4 slots, but is {latency_ms} ms"
    );
}

#[test]
fn a_loaded_bare_quorum_in_distant_sites_tolerates_delay_loss_and_skew() {
    let text = include_str!("../../../scenarios/regressions/delay-and-loss.toml");
    let mut scenario = Scenario::from_toml(text).unwrap();
    (scenario.network.sites, scenario.network.site_rtt_ms) = (5, 200);
    let options = Options { payment_scale: NonZeroU32::new(500), ..Options::default() };
    (1..=16).into_par_iter().for_each(|seed| {
        let report = simulate_scenario(&Scenario { seed, ..scenario.clone() }, &options).unwrap();
        assert!(report.summary.passed, "seed {seed}: {report}");
    });
}
