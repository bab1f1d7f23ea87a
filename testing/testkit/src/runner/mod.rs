//! `slotfin scenario run`: starts real node processes, sends the load, injects the faults and
//! leaves the records for the checker.
//!
//! On separate machines, [`run_host`] does the first and the third, and [`run_client`] the rest.

mod client;
mod disk_loss;
mod duties;
mod generator;
mod host;
mod host_interface;
mod injector;
mod machine;
mod membership;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, anyhow};

use crate::{
    analysis::{AuditLogs, CheckOptions, RunReport, check_run, remove_reports},
    cluster::{ChainSettings, Cluster, FollowerProcesses, Layout, Override, open_genesis},
    files::remove_directory,
    load::{NodeSet, observe_followers, prepare_run, record_run},
    records::{RECORDS_DIRECTORY, Recorder, RunDescription},
    runtime::run_until_signal,
    scenario::Scenario,
};
pub use client::run_client;
pub use generator::{GeneratorOptions, run_generator};
pub use host::{DEFAULT_LINGER_S, HostOptions, MIN_LINGER_S, run_host};
pub use host_interface::{DEFAULT_BASE_PORT, HostGroup};
use injector::{InjectionRecord, Injector, TargetSource};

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
    validate_scenario(scenario)?;
    let layout = create_layout(output_directory)?;
    remove_reports(output_directory)?;
    let settings = ChainSettings { seed: scenario.seed, network: scenario.network.clone() };
    let spec = open_genesis(&layout, &settings, None, |_| true)?;
    let cluster =
        Cluster::new(&layout, &spec, scenario.get_total_node_count(), None, &options.overrides)?;

    let records_directory = output_directory.join(RECORDS_DIRECTORY);
    let run = run_until_signal(async {
        let urls = cluster.list_api_urls();
        eprintln!(
            "starting {} nodes; the dashboard of node 0 is at {}/",
            scenario.network.nodes, urls[0]
        );
        let nodes =
            NodeSet::start(&urls, scenario.network.nodes, Recorder::create(&records_directory)?)?;
        let injector =
            Injector::start(cluster, scenario, &spec, TargetSource::Observed(nodes.clone()))?;
        let mut followers = FollowerProcesses::start(&layout, &scenario.followers, &urls)?;
        execute_run(&injector, &nodes, &mut followers, options).await
    })?;
    let report = check_records(run, output_directory)?;
    if report.summary.passed && !options.keeps_data {
        remove_data_directories(&layout)?;
    }
    Ok(report)
}

fn remove_data_directories(layout: &Layout) -> anyhow::Result<()> {
    eprintln!("removing the nodes' data directories; --keep-data keeps them");
    remove_directory(&layout.resolve_path(Layout::DATA_DIRECTORY))
}

/// [`validate_scenario`] for a run on separate machines.
fn validate_for_hosts(scenario: &Scenario) -> anyhow::Result<()> {
    anyhow::ensure!(
        scenario.followers.is_empty(),
        "a [[follower]] runs only on one machine, without --hosts"
    );
    validate_scenario(scenario)
}

fn validate_scenario(scenario: &Scenario) -> anyhow::Result<()> {
    scenario.validate()?;
    if let Some(index) = (scenario.faults.iter())
        .position(|fault| matches!(fault.kind, crate::scenario::FaultKind::Duplicate { .. }))
    {
        anyhow::bail!("fault[{index}] is a duplicate, which only `slotfin simulate` runs");
    }
    // Whether a target is empty does not depend on the duties, so it is known before the run.
    let epoch_stakes = scenario.list_epoch_stakes();
    for index in 0..scenario.faults.len() {
        let node_stakes = &epoch_stakes[scenario.get_target_epoch(index).0 as usize];
        scenario.resolve_target(index, node_stakes, |_| Vec::new())?;
    }
    Ok(())
}

/// Completes the records with `run`, which is `None` after a signal, and checks them.
fn check_records(
    run: Option<RunDescription>,
    output_directory: &Path,
) -> anyhow::Result<RunReport> {
    let run = run.context("the run was interrupted by a signal")?;
    run.write_file(&output_directory.join(RECORDS_DIRECTORY))?;
    check_run(&CheckOptions {
        directory: output_directory.to_owned(),
        audit_logs: AuditLogs::Default,
        fault_windows_file: None,
    })
}

/// Opens an empty network directory in `parent_directory`. It replaces only one that an earlier
/// run created.
fn create_layout(parent_directory: &Path) -> anyhow::Result<Layout> {
    let directory = &parent_directory.join(NETWORK_DIRECTORY);
    let layout = Layout::open(directory)?;
    // A client's directory has the settings and the audit logs, but no chain.
    if ChainSettings::read_existing(&layout)?.is_none()
        && !layout.resolve_path(Layout::SETTINGS_FILE).exists()
    {
        return Ok(layout);
    }
    eprintln!("replacing the network of an earlier run in {}", directory.display());
    remove_directory(directory)?;
    Layout::open(directory)
}

async fn execute_run(
    injector: &Injector<'_>,
    nodes: &Arc<NodeSet>,
    followers: &mut FollowerProcesses,
    options: &RunOptions,
) -> anyhow::Result<RunDescription> {
    let scenario = &options.scenario;
    let preparation = async {
        observe_followers(nodes, followers).await?;
        let run = prepare_run(nodes, scenario.clone(), options.capacity_tps, None).await?;
        anyhow::Ok(RunDescription { follower_urls: followers.urls.clone(), ..run })
    };
    let run = tokio::select! {
        run = preparation => run?,
        message = injector.wait_for_exit() => return Err(anyhow!(message)),
    };
    let (faults, changes) =
        (injector.inject_faults(run.start_ms), injector.follow_changes(run.start_ms));
    let work = futures_util::future::try_join(record_run(nodes.clone(), run), faults);
    let mut exit_messages = Vec::new();
    let (run, record) = tokio::select! {
        biased;
        never = injector.watch_exits(|message| exit_messages.push(message)) => match never {},
        Err(error) = changes => return Err(error),
        result = work => result?,
    };
    exit_messages.extend(injector.take_exit_messages());
    exit_messages.extend(followers.list_exit_messages());
    let overrides = options.overrides.iter().map(Override::to_string).collect();
    Ok(add_injection_record(RunDescription { overrides, exit_messages, ..run }, record))
}

fn add_injection_record(run: RunDescription, record: InjectionRecord) -> RunDescription {
    let InjectionRecord { mut fault_windows, mut disk_sizes } = record;
    fault_windows.sort_by_key(|window| window.start_ms);
    disk_sizes.iter_mut().for_each(|sizes| sizes.sort_unstable());
    let [first, .., last] = disk_sizes.each_ref().map(|sizes| sizes.get(sizes.len() / 2).copied());
    let disk_growth_bytes = first.zip(last).map(|(first, last)| last.saturating_sub(first));
    RunDescription { fault_windows, disk_growth_bytes, disk_sizes, ..run }
}
