//! Runs each file of `scenarios/quick` on real node processes. A failed run keeps its files.

mod support;

use std::path::Path;

use serde_json::Value;
use slotfin_testkit::{report::PaymentCounts, scenario::Scenario};

use support::{create_command, read_json, run_command};

/// `check_report` receives `report.json` of a run that passed, and the command's output.
fn run_scenario(
    name: &str,
    check_report: fn(&Value, &str) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let file =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/quick/{name}.toml"));
    let directory = tempfile::TempDir::with_prefix_in(name, env!("CARGO_TARGET_TMPDIR"))?.keep();
    let (code, text) = run_command(create_command(&directory, "scenario run --out .").arg(&file));
    assert_eq!(code, Some(0), "{text}\nthe files are in {}", directory.display());

    let report = read_json(directory.join("report.json"));
    let faults = Scenario::from_file(&file)?.faults;
    assert_eq!(report["passed"], true, "{text}");
    assert_eq!(report["faults"].as_array().map(Vec::len), Some(faults.len()), "{text}");
    check_report(&report, &text)?;
    Ok(std::fs::remove_dir_all(directory)?)
}

/// Every valid payment must be in a finalized block.
fn check_inclusion(report: &Value, text: &str) -> anyhow::Result<()> {
    let payments: PaymentCounts = serde_json::from_value(report["payments"].clone())?;
    let included_count = payments.finalized + payments.declined;
    assert_eq!(included_count, payments.offered, "payments were dropped\n{text}");
    assert!(report["finality_latency_ms"]["max"].is_u64(), "a latency is infinite\n{text}");
    Ok(())
}

#[test]
fn promises_hold_through_crashes() {
    run_scenario("crash", check_inclusion).unwrap();
}

#[test]
fn promises_hold_with_empty_and_old_disks() {
    run_scenario("disks", check_inclusion).unwrap();
}

#[test]
fn promises_hold_through_partitions() {
    run_scenario("partition", check_inclusion).unwrap();
}

#[test]
fn promises_hold_with_degraded_nodes() {
    run_scenario("degraded", check_inclusion).unwrap();
}

#[test]
fn promises_hold_with_a_byzantine_node() {
    run_scenario("byzantine", check_inclusion).unwrap();
}

#[test]
fn promises_hold_through_changes_of_the_validator_set() {
    let check_report = |report: &Value, text: &str| {
        assert_eq!(report["changes"].as_array().map(Vec::len), Some(2), "{text}");
        check_inclusion(report, text)
    };
    run_scenario("changes", check_report).unwrap();
}

#[test]
fn promises_hold_for_transactions_from_their_activation_on() {
    run_scenario("transactions", check_inclusion).unwrap();
}

#[test]
fn promises_hold_through_moves_an_upgrade_its_rollback_and_an_activation() {
    let check_report = |report: &Value, text: &str| {
        assert_eq!(report["changes"].as_array().map(Vec::len), Some(1), "{text}");
        check_inclusion(report, text)
    };
    run_scenario("upgrade", check_report).unwrap();
}

/// A payment may be refused until its expiry, but each acknowledged one must be included.
#[cfg(target_os = "linux")]
#[test]
fn promises_hold_under_overload_on_two_cores() {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let (allowed_cores, mut cores) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let indexes = (0..CpuSet::MAX_CPU).filter(|&index| allowed_cores.is_set(index));
    indexes.take(2).for_each(|index| cores.set(index));
    // Child processes inherit the affinity of this thread.
    sched_setaffinity(None, &cores).unwrap();
    let check_report = |report: &Value, text: &str| {
        let payments: PaymentCounts = serde_json::from_value(report["payments"].clone())?;
        assert_eq!(payments.expired + payments.unresolved, 0, "payments were dropped\n{text}");
        Ok(())
    };
    run_scenario("overload", check_report).unwrap();
}
