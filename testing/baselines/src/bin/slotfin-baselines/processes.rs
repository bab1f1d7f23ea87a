//! Runs a scenario on node processes of this binary, which read their baseline from a file in the
//! run's output directory.

use std::{fs, path::Path};

use anyhow::Context as _;
use serde::Deserialize;
use slotfin_baselines::BaselineSchedule;
use slotfin_node::NodeConfig;
use slotfin_testkit::{
    analysis::{RunSamples, read_samples},
    load::DEFAULT_CAPACITY_TPS,
    report::Report,
    runner::{RunOptions, run_scenario},
    scenario::Scenario,
};

const SCHEDULE_FILE: &str = "baseline.json";
const LOG_DIRECTORY: &str = "scenario-network/logs";

/// The line that a baseline logs for each aggregate.
#[derive(Deserialize)]
pub struct AggregateEvent {
    pub vote_count: u64,
    pub wait_ms: u64,
    pub job_ms: u64,
}

pub struct Run {
    pub report: Report,
    pub samples: RunSamples,
    pub aggregates: Vec<AggregateEvent>,
}

/// Without a `schedule`, the nodes are those of `slotfin node`.
pub fn run_network(
    scenario: &Scenario,
    schedule: Option<&BaselineSchedule>,
    output_directory: &Path,
) -> anyhow::Result<Run> {
    let schedule_json = serde_json::to_string(&schedule)?;
    fs::create_dir_all(output_directory)
        .and_then(|()| fs::write(output_directory.join(SCHEDULE_FILE), schedule_json))
        .with_context(|| {
            format!("cannot write {SCHEDULE_FILE} in {}", output_directory.display())
        })?;
    let report = run_scenario(&RunOptions {
        scenario: scenario.clone(),
        output_directory: output_directory.into(),
        overrides: Vec::new(),
        capacity_tps: DEFAULT_CAPACITY_TPS,
        keeps_data: false,
    })?;
    Ok(Run {
        report: report.summary,
        samples: read_samples(output_directory)?,
        aggregates: read_aggregates(output_directory).context("cannot read the nodes' logs")?,
    })
}

fn read_aggregates(output_directory: &Path) -> std::io::Result<Vec<AggregateEvent>> {
    let mut events = Vec::new();
    for entry in fs::read_dir(output_directory.join(LOG_DIRECTORY))? {
        let text = fs::read_to_string(entry?.path())?;
        events.extend(text.lines().flat_map(serde_json::from_str::<AggregateEvent>));
    }
    Ok(events)
}

pub fn run_node(config_path: &Path) -> anyhow::Result<()> {
    tracing_subscriber::fmt().json().flatten_event(true).init();
    let schedule_path = config_path.with_file_name("..").join(SCHEDULE_FILE);
    let schedule_json = fs::read(&schedule_path)
        .with_context(|| format!("cannot read {}", schedule_path.display()))?;
    let schedule: Option<BaselineSchedule> = serde_json::from_slice(&schedule_json)?;
    let config = NodeConfig::read_file(config_path)?;
    let fixed_config = config.clone();
    let load_config = Box::new(move || Ok(fixed_config.clone()));
    slotfin_node::run_node(config, load_config, schedule.map(BaselineSchedule::into_factory))
        .map(drop)
}
