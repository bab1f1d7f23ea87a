//! The networks on which the load failures appear. Real runs and virtual-time tests share them.

use slotfin_testkit::scenario::{Scenario, ScenarioError};
use slotfin_types::Slot;

use crate::{Baseline, BaselineSchedule};

/// Every node is ready before this slot.
const FIRST_BASELINE_SLOT: Slot = Slot(6);
const PAUSE_FAULT: &str = r#"{ at_s = 24.3, duration_s = 60, kind = "pause", target = "nodes:0" }"#;

/// A load failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// Partial aggregates at 2,000 votes
    #[value(name = "flat-2000")]
    Flat2000,
    /// Partial aggregates at 4,096 votes
    #[value(name = "flat-4096")]
    Flat4096,
    /// Proposers that wait for the prover, and a stale-view guard
    SharedLane,
    /// Old votes after a 60 s pause
    Backlog,
}

impl Case {
    /// The scenario, which is the same with and without the baseline.
    pub fn build_scenario(self) -> Result<Scenario, ScenarioError> {
        match self {
            Self::Flat2000 => build_scenario(4, 2_000, 76, ""),
            Self::Flat4096 | Self::SharedLane => build_scenario(4, 4_096, 76, ""),
            Self::Backlog => build_scenario(4, 1_536, 132, PAUSE_FAULT),
        }
    }

    /// The baseline that fails in the scenario.
    pub fn get_schedule(self) -> BaselineSchedule {
        let (baseline, slot_count) = match self {
            Self::Flat2000 | Self::Flat4096 => (Baseline::Deadline, 15),
            Self::SharedLane => (Baseline::SharedLane, 15),
            Self::Backlog => (Baseline::Backlog, 40),
        };
        BaselineSchedule { baseline, slots: FIRST_BASELINE_SLOT..FIRST_BASELINE_SLOT + slot_count }
    }
}

/// A scenario with few wallets and a light load. `fault_tables` is a list of TOML inline tables.
pub fn build_scenario(
    node_count: usize,
    validator_count: usize,
    duration_s: u64,
    fault_tables: &str,
) -> Result<Scenario, ScenarioError> {
    Scenario::from_toml(&format!(
        r#"name = "baselines"
        seed = 1
        duration_s = {duration_s}
        network = {{ nodes = {node_count}, validators = {validator_count}, wallets = 10000 }}
        load = [{{ at_s = 0, tps = 50 }}]
        fault = [{fault_tables}]"#
    ))
}
