//! Builds small scenarios, and runs each with several seeds.

use std::{num::NonZeroU32, path::Path};

use rayon::prelude::*;
use slotfin_simulator::{Options, simulate_scenario};
use slotfin_testkit::{
    check::{Violation, ViolationKind},
    scenario::{FaultKind, Scenario},
};

const DURATION_S: f64 = 100.0;
/// A change of timing moves the failures of a known issue between seeds, so up to this many are searched.
/// An issue that shows in one seed of 20 is then missed by two changes in a million.
const KNOWN_ISSUE_SEED_COUNT: u64 = 255;
/// Who exceeds the lag limit: every honest node, or at least one.
pub const NETWORK: &str = "the network";
pub const NODE: &str = "a node";
/// For a scenario whose rare failures differ: an overdue payment counts too.
pub const NODE_OR_PAYMENT: &str = "a node or a payment";

pub fn format_fault(at_s: f64, duration_s: f64, target: &str, keys: &str) -> String {
    format!("{{ at_s = {at_s}, duration_s = {duration_s}, target = '{target}', {keys} }}")
}

pub fn format_lasting_fault(target: &str, keys: &str) -> String {
    format_fault(4.0, DURATION_S, target, keys)
}

/// Each node has four validators. A `tps` of 0 gives no load.
pub fn build_scenario(node_count: usize, tps: u32, faults: &[String]) -> Scenario {
    let load = if tps > 0 { format!("{{ tps = {tps} }}") } else { String::new() };
    let text = format!(
        "name = 'liveness'\nseed = 1\nduration_s = {DURATION_S}\nload = [{load}]\n\
         network = {{ nodes = {node_count}, validators = {}, profile = 'leanvm' }}\n\
         fault = [{}]",
        4 * node_count,
        faults.join(", ")
    );
    Scenario::from_toml(&text).unwrap()
}

/// Reads `scenarios/{name}.toml`.
pub fn read_scenario(name: &str) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Scenario::from_file(&path).unwrap()
}

pub fn create_options() -> Options {
    Options { payment_scale: NonZeroU32::new(50), ..Options::default() }
}

/// The run with `seed` must pass all history checks.
pub fn check_seed(scenario: &Scenario, options: &Options, seed: u64) {
    let scenario = Scenario { seed, ..scenario.clone() };
    let report = simulate_scenario(&scenario, options).unwrap().summary;
    let is_safe = report.violations.iter().all(|violation| violation.kind.is_liveness());
    assert!(is_safe, "safety is violated: {report}\n{scenario:?}");
    assert!(report.passed, "liveness is violated: {report}\n{scenario:?}");
}

pub fn check_seeds(scenario: &Scenario, options: &Options, seed_count: u64) {
    (1..=seed_count).into_par_iter().for_each(|seed| check_seed(scenario, options, seed));
}

pub fn check_faults(node_count: usize, faults: &[String]) {
    check_seeds(&build_scenario(node_count, 300, faults), &create_options(), 4);
}

/// Panics at the first seed in which `subject` exceeds the lag limit, and which passes all checks
/// after `remove_trigger`. Any other failure is not the known issue.
pub fn check_trigger(
    scenario: &Scenario,
    subject: &str,
    options: &Options,
    remove_trigger: fn(&mut Scenario, &mut Options),
) {
    let find_failure = |seed: &u64| {
        let mut scenario = Scenario { seed: *seed, ..scenario.clone() };
        let report = simulate_scenario(&scenario, options).unwrap().summary;
        if !report.violations.iter().all(|violation| violation.kind.is_liveness()) {
            return Some(format!("safety is violated: {report}\n{scenario:?}"));
        }
        let is_network_lagging = (report.violations.iter())
            .filter(|violation| violation.kind == ViolationKind::Lag)
            .map(|violation| violation.message.starts_with(NETWORK))
            .max();
        let is_overdue = |violation: &Violation| violation.kind == ViolationKind::OverduePayment;
        let has_overdue_payment =
            subject == NODE_OR_PAYMENT && report.violations.iter().any(is_overdue);
        if is_network_lagging < Some(subject == NETWORK) && !has_overdue_payment {
            return None;
        }
        let mut options = options.clone();
        remove_trigger(&mut scenario, &mut options);
        let control = simulate_scenario(&scenario, &options).unwrap().summary;
        (control.passed)
            .then(|| format!("{subject} exceeds the lag limit only with the trigger: {report}"))
    };
    // Most issues show in the first seeds. Parallel batches of doubling size at most double the work.
    let seeds = Vec::from_iter(1..=KNOWN_ISSUE_SEED_COUNT);
    let mut batches = seeds.chunk_by(|first, second| first.ilog2() == second.ilog2());
    if let Some(message) = batches.find_map(|batch| batch.par_iter().find_map_first(find_failure)) {
        panic!("{message}");
    }
}

/// The chain must resume after a forward step of all clocks. The finalized checkpoint is then ahead of
/// the true time and shows no lag, so a halt shows as payments that no block holds. A violation of
/// safety, or a failure without the step, has another message.
pub fn check_resumption_after_clock_step(mut scenario: Scenario, options: &Options) {
    let report = simulate_scenario(&scenario, options).unwrap().summary;
    let is_safe = report.violations.iter().all(|violation| violation.kind.is_liveness());
    assert!(is_safe, "safety is violated: {report}\n{scenario:?}");
    scenario.faults.retain(|fault| !matches!(fault.kind, FaultKind::ClockSkew { .. }));
    check_seed(&scenario, options, scenario.seed);
    let has_halted = (report.violations.iter())
        .any(|violation| violation.message.contains("is in no finalized block"));
    assert!(!has_halted, "the clock step has halted the chain: {report}");
    assert!(report.passed, "liveness is violated: {report}");
}
