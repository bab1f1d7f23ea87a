//! Runs each file of `scenarios/quick` on real node processes. A failed run keeps its files.

mod support;

use std::{path::Path, sync::Mutex};

use slotfin_testkit::{report::PaymentCounts, scenario::Scenario};

use support::{create_command, read_json, run_command};

/// With fewer cores the scenarios run one at a time, because their provers burn real CPU.
const MIN_CORES_FOR_PARALLEL_RUNS: usize = 16;
static SERIAL_RUN: Mutex<()> = Mutex::new(());

fn run_scenario(name: &str) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let _guard = (core_count < MIN_CORES_FOR_PARALLEL_RUNS).then(|| SERIAL_RUN.lock());
    let file =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/quick/{name}.toml"));
    let directory = tempfile::TempDir::with_prefix_in(name, env!("CARGO_TARGET_TMPDIR"))?.keep();
    let (code, text) = run_command(create_command(&directory, "scenario run --out .").arg(&file));
    assert_eq!(code, Some(0), "{text}\nthe files are in {}", directory.display());

    let report = read_json(directory.join("report.json"));
    let faults = Scenario::from_file(&file)?.faults;
    assert_eq!(report["passed"], true, "{text}");
    assert_eq!(report["faults"].as_array().map(Vec::len), Some(faults.len()), "{text}");
    // Every valid payment must be in a finalized block, unless its sole copy was on a lost disk.
    let payments: PaymentCounts = serde_json::from_value(report["payments"].clone())?;
    let lost_count: u64 = serde_json::from_value(report["expired_with_disk"].clone())?;
    let included_count = payments.finalized + payments.declined;
    assert_eq!(included_count + lost_count, payments.offered, "payments were dropped\n{text}");
    let percentile = if lost_count == 0 { "max" } else { "p99" };
    assert!(report["finality_latency_ms"][percentile].is_u64(), "{percentile} is infinite\n{text}");
    Ok(std::fs::remove_dir_all(directory)?)
}

#[test]
fn promises_hold_through_crashes() {
    run_scenario("crash").unwrap();
}

#[test]
fn promises_hold_with_empty_and_old_disks() {
    run_scenario("disks").unwrap();
}

#[test]
fn promises_hold_through_partitions() {
    run_scenario("partition").unwrap();
}

#[test]
fn promises_hold_with_degraded_nodes() {
    run_scenario("degraded").unwrap();
}

#[test]
fn promises_hold_with_a_byzantine_node() {
    run_scenario("byzantine").unwrap();
}
