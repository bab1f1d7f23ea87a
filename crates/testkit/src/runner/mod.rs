//! `slotfin scenario run`: starts real node processes, sends the load, injects the faults and
//! leaves the records for the checker.

mod duties;
mod injector;

use std::path::{Path, PathBuf};

use anyhow::{Context as _, anyhow};

use crate::{
    analysis::{AuditLogs, CheckOptions, RunReport, check_run, remove_reports},
    cluster::{ChainSettings, Cluster, Layout, Override, open_genesis},
    files::{measure_directory_bytes, remove_directory},
    fleet::Fleet,
    load::{NodeSet, prepare_run, record_run},
    records::{RECORDS_DIRECTORY, Recorder, RunDescription},
    runtime::run_until_signal,
    scenario::Scenario,
};
use injector::Injector;

/// The subdirectory of an output directory that holds the nodes' files.
pub(crate) const NETWORK_DIRECTORY: &str = "scenario-network";

/// The arguments of [`run_scenario`].
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// What to run.
    pub scenario: Scenario,
    /// Receives the nodes' files, the records and the reports.
    pub output_directory: PathBuf,
    /// Settings for every node.
    pub overrides: Vec<Override>,
    /// See [`crate::load::DEFAULT_CAPACITY_TPS`].
    pub capacity_tps: u32,
    /// Keeps the data directories of a run that passed. Those of a failed run are always kept.
    pub keeps_data: bool,
}

/// Runs and checks a scenario. The current executable must be `slotfin`.
pub fn run_scenario(options: &RunOptions) -> anyhow::Result<RunReport> {
    let RunOptions { scenario, output_directory, .. } = options;
    scenario.validate()?;
    // Whether a target is empty does not depend on the duties, so it is known before the run.
    let node_stakes = Fleet::new(&scenario.network, scenario.seed).node_stakes;
    for index in 0..scenario.faults.len() {
        scenario.resolve_target(index, &node_stakes, |_| Vec::new())?;
    }
    let layout = create_layout(&output_directory.join(NETWORK_DIRECTORY))?;
    remove_reports(output_directory)?;
    let settings = ChainSettings { seed: scenario.seed, network: scenario.network.clone() };
    let spec = open_genesis(&layout, &settings, None)?;
    let cluster = Cluster::new(&layout, &spec, None, &options.overrides)?;

    let records_directory = output_directory.join(RECORDS_DIRECTORY);
    let run = run_until_signal(async {
        let urls = cluster.list_api_urls();
        eprintln!("starting {} nodes; the dashboard of node 0 is at {}/", urls.len(), urls[0]);
        let nodes = NodeSet::start(&urls, Recorder::create(&records_directory)?)?;
        let injector = Injector::start(cluster, scenario, &spec, nodes)?;
        execute_run(&injector, &layout, options).await
    })?;
    run.context("the run was interrupted by a signal")?.write_file(&records_directory)?;

    let report = check_run(&CheckOptions {
        directory: output_directory.clone(),
        audit_logs: AuditLogs::Default,
        fault_windows_file: None,
    })?;
    if report.summary.passed && !options.keeps_data {
        eprintln!("removing the nodes' data directories; --keep-data keeps them");
        remove_directory(&layout.resolve_path(Layout::DATA_DIRECTORY))?;
    }
    Ok(report)
}

/// Opens an empty network directory. It replaces only one that an earlier run created.
fn create_layout(directory: &Path) -> anyhow::Result<Layout> {
    let layout = Layout::open(directory)?;
    if ChainSettings::read_existing(&layout)?.is_none() {
        return Ok(layout);
    }
    eprintln!("replacing the network of an earlier run in {}", directory.display());
    remove_directory(directory)?;
    Layout::open(directory)
}

async fn execute_run(
    injector: &Injector<'_>,
    layout: &Layout,
    options: &RunOptions,
) -> anyhow::Result<RunDescription> {
    let (nodes, scenario) = (&injector.nodes, &options.scenario);
    let run = tokio::select! {
        run = prepare_run(nodes, scenario.clone(), options.capacity_tps, None) => run?,
        message = injector.wait_for_exit() => return Err(anyhow!(message)),
    };
    let measure_median_bytes = || {
        let paths = (0..scenario.network.nodes).map(Layout::get_data_directory);
        let mut sizes: Vec<_> =
            paths.map(|path| measure_directory_bytes(&layout.resolve_path(path))).collect();
        *sizes.select_nth_unstable(scenario.network.nodes / 2).1
    };
    let initial_bytes = measure_median_bytes();
    let faults = injector.inject_faults(run.start_ms);
    let mut work =
        std::pin::pin!(futures_util::future::try_join(record_run(nodes.clone(), run), faults));
    let mut exit_messages = Vec::new();
    let (run, fault_windows) = loop {
        tokio::select! {
            biased;
            message = injector.wait_for_exit() => {
                eprintln!("{message}");
                exit_messages.push(message);
            }
            result = &mut work => break result?,
        }
    };
    exit_messages.extend(injector.take_exit_messages());
    Ok(RunDescription {
        overrides: options.overrides.iter().map(Override::to_string).collect(),
        fault_windows,
        exit_messages,
        disk_growth_bytes: Some(measure_median_bytes().saturating_sub(initial_bytes)),
        ..run
    })
}
