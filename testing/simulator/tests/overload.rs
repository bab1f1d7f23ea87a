//! More payments than the nodes' CPUs can carry.
#![allow(clippy::unwrap_used, reason = "a failed step must fail the test")]

use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};

use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::scenario::Scenario;

/// The run must keep every promise, and still acknowledge `min_acknowledged_count` simulated payments.
/// Returns the 99th percentile of the time from an acknowledgement to finality.
fn check_overload(text: &str, options: &Options, min_acknowledged_count: u64) -> u64 {
    let report = simulate_scenario(&Scenario::from_toml(text).unwrap(), options).unwrap().summary;
    assert!(report.passed && report.payments.overdue == 0, "{report}");
    assert!(report.payments.acknowledged >= min_acknowledged_count, "{report}");
    report.latencies.admitted_latency_ms.p99.unwrap()
}

#[test]
fn nodes_of_one_core_refuse_an_overload_instead_of_stalling() {
    let text = "name = 'overloaded-nodes'\nseed = 1\nduration_s = 40\nload = [{ tps = 200000 }]";
    check_overload(text, &Options { core_count: NonZeroUsize::MIN, ..Options::default() }, 125);
}

#[test]
fn the_largest_block_limit_leaves_no_payment_overdue() {
    let text = "name = 'large-block-overload'\nseed = 1\nduration_s = 60\n\
        network = { nodes = 7, validators = 64, node_mbit_s = 10000, max_block_payments = 1048576 }\n\
        load = [{ tps = 20000 }, { at_s = 10, tps = 400000 }, { at_s = 46, tps = 20000 }]";
    let options = Options {
        core_count: NonZeroUsize::new(8).unwrap(),
        payment_scale: NonZeroU32::new(500),
        ..Options::default()
    };
    let latency_ms = check_overload(text, &options, 8_000);
    assert!(latency_ms <= 7_000, "acknowledged payments miss the next block: {latency_ms} ms");
}

#[test]
fn a_thousand_nodes_of_two_cores_finalize_through_a_cut_at_peak_load() {
    let options = Options {
        core_count: NonZeroUsize::new(2).unwrap(),
        node_weight: NonZeroU16::new(5).unwrap(),
        ..Options::default()
    };
    // On a busy machine, the shards of each millisecond would wait for a preempted thread.
    let thread_pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let text = include_str!("../../../scenarios/fleet/stall-200-nodes.toml");
    thread_pool.install(|| check_overload(text, &options, 1));
}

#[test]
fn a_crash_that_makes_the_slowest_member_needed_stalls_nothing() {
    let node_core_counts = Vec::from([4, 4, 4, 1].map(|count| NonZeroUsize::new(count).unwrap()));
    let text = "name = 'slow-member'\nseed = 1\nduration_s = 76\n\
        network = { nodes = 4, validators = 64, wallets = 200000, node_mbit_s = 10000, max_block_payments = 1048576 }\n\
        load = [{ tps = 3000 }, { at_s = 8, tps = 120000 }]\n\
        fault = [{ at_s = 44.1, duration_s = 28, kind = 'kill', target = 'nodes:2' }]";
    check_overload(text, &Options { node_core_counts, ..Options::default() }, 15_000);
}
