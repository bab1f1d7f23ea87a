//! `slotfin scenario host`: runs one machine's share of a scenario's nodes and faults.
//!
//! Its arguments and its clock determine all that it does. No request changes its state.

use std::{
    net::{IpAddr, SocketAddr, TcpListener},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context as _, bail, ensure};
use axum::{Json, Router, http::StatusCode, routing::get};
use parking_lot::Mutex;
use slotfin_types::{NodeIndex, Slot};

use super::{
    create_layout,
    duties::plan_fault_windows,
    host_interface::{
        DESCRIPTION_PATH, HostDescription, HostGroup, HostResults, RESULTS_PATH, RunPlan,
        get_audit_path,
    },
    injector::{Injector, TargetSource},
    remove_data_directories, validate_for_hosts,
};
use crate::{
    cluster::{ChainSettings, Cluster, Layout, Override, open_genesis},
    load::{NodeSet, Sampling, start_diagnostics},
    records::{RECORDS_DIRECTORY, Recorder, create_record_routes},
    runtime::{read_clock_ms, run_until_signal, sleep_until},
    scenario::Scenario,
};

/// The default of [`HostOptions::linger_s`]. It covers the longest drain phase and the final reads.
pub const DEFAULT_LINGER_S: u32 = 120;
/// The smallest [`HostOptions::linger_s`] that covers the shortest drain phase and the final reads.
pub const MIN_LINGER_S: u32 = 20;
/// Slot 0 starts this long before time 0, rounded up to whole slots.
const GENESIS_LEAD_MS: u64 = 600_000;

/// The arguments of [`run_host`].
#[derive(Clone, Debug)]
pub struct HostOptions {
    /// What to run.
    pub scenario: Scenario,
    /// The machines and time 0.
    pub group: HostGroup,
    /// The index of this machine in `group.hosts`.
    pub host_index: usize,
    /// The address that the nodes and the results bind.
    pub listen_ip: IpAddr,
    /// Receives the nodes' files.
    pub directory: PathBuf,
    /// Settings for every node.
    pub overrides: Vec<Override>,
    /// How long the nodes and the results stay available after the load.
    pub linger_s: u32,
    /// Keeps the data directories. They are always kept if a node exited by itself.
    pub keeps_data: bool,
}

/// Runs this machine's nodes until `linger_s` after the load. The current executable must be
/// `slotfin`.
pub fn run_host(options: &HostOptions) -> anyhow::Result<()> {
    let &HostOptions { ref scenario, ref group, ref overrides, host_index, listen_ip, .. } =
        options;
    let (node_count, host_count) = (scenario.get_total_node_count(), group.hosts.len());
    validate_for_hosts(scenario)?;
    group.validate(node_count)?;
    ensure!(
        host_index < host_count,
        "--host-index is {host_index}, expected less than {host_count}"
    );
    if host_index >= node_count {
        eprintln!("host {host_index} is unused, because the scenario has {node_count} nodes");
        return Ok(());
    }
    // It stays bound until the nodes have stopped, which excludes a second run on these ports.
    let address = SocketAddr::new(listen_ip, group.get_results_port(host_index));
    let listener = TcpListener::bind(address).with_context(|| {
        format!("cannot listen on {address}; wait for the earlier run, or change --base-port")
    })?;
    listener.set_nonblocking(true)?;

    let layout = create_layout(&options.directory)?;
    let settings = ChainSettings { seed: scenario.seed, network: scenario.network.clone() };
    let lead_ms = GENESIS_LEAD_MS.next_multiple_of(scenario.network.slot_duration_ms);
    let genesis_time_ms = group.start_time_ms.saturating_sub(lead_ms);
    let is_local = |index| index % group.hosts.len() == host_index;
    let spec = Arc::new(open_genesis(&layout, &settings, Some(genesis_time_ms), is_local)?);
    let load_end_ms = group.start_time_ms + scenario.get_duration_ms();
    let plan = RunPlan {
        group: group.clone(),
        scenario: scenario.clone(),
        overrides: overrides.iter().map(Override::to_string).collect(),
        stop_time_ms: load_end_ms + u64::from(options.linger_s) * 1_000,
        chain_id: spec.chain_id,
        fault_windows: plan_fault_windows(scenario, &spec, overrides, group.start_time_ms)?,
    };
    let addresses = group.list_addresses(node_count, Some(listen_ip))?;
    let node_indexes = group.iter_node_indexes(host_index, node_count);
    let cluster = Cluster::with_addresses(&layout, &spec, addresses, node_indexes, overrides)?;

    let results = Arc::<Mutex<HostResults>>::default();
    let recorder = Arc::new(Recorder::create(&layout.resolve_path(RECORDS_DIRECTORY))?);
    let router = create_router(&plan, host_index, &layout, results.clone())
        .merge(create_record_routes(&recorder));
    let outcome = run_until_signal(async {
        let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
        tokio::spawn(axum::serve(listener, router).into_future());
        sleep_until(genesis_time_ms).await;
        tokio::spawn(sample_nodes(plan.clone(), host_index, recorder));
        let targets = TargetSource::Planned(&plan.fault_windows);
        execute_plan(&Injector::start(cluster, scenario, &spec, targets)?, &plan, &results).await
    })?;
    outcome.context("the host was interrupted by a signal")?;
    ensure!(results.lock().exit_messages.is_empty(), "a node exited without a fault");
    if !options.keeps_data {
        remove_data_directories(&layout)?;
    }
    Ok(())
}

/// Records the statuses, metrics and slots of this host's nodes, from one slot before time 0. The
/// client's cost would otherwise grow with the number of nodes.
async fn sample_nodes(
    plan: RunPlan,
    host_index: usize,
    recorder: Arc<Recorder>,
) -> anyhow::Result<()> {
    let RunPlan { group, scenario, .. } = plan;
    let (node_count, slot_ms) =
        (scenario.get_total_node_count(), scenario.network.slot_duration_ms);
    sleep_until(group.start_time_ms.saturating_sub(slot_ms)).await;
    let indexes = group.iter_node_indexes(host_index, node_count);
    let local_nodes = Vec::from_iter(indexes.map(|index| NodeIndex(index as u32)));
    let (urls, sampling) = (group.list_api_urls(node_count)?, Sampling::Local(local_nodes.clone()));
    let nodes = NodeSet::with_sampling(&urls, scenario.network.nodes, recorder, sampling)?;
    let first_slot = Slot(GENESIS_LEAD_MS.div_ceil(slot_ms));
    local_nodes.into_iter().for_each(|node| start_diagnostics(&nodes, node, first_slot));
    Ok(())
}

async fn execute_plan(
    injector: &Injector<'_>,
    plan: &RunPlan,
    results: &Mutex<HostResults>,
) -> anyhow::Result<()> {
    let (start_ms, now_ms) = (plan.group.start_time_ms, read_clock_ms());
    let distance_s = start_ms.abs_diff(now_ms) as f64 / 1e3;
    ensure!(
        now_ms < start_ms,
        "the nodes started {distance_s:.1} s after time 0; choose a later --start-time-ms"
    );
    eprintln!("started the nodes {distance_s:.1} s before time 0");
    tokio::select! {
        () = sleep_until(start_ms) => {}
        message = injector.wait_for_exit() => bail!(message),
    }
    let work = async {
        let record = injector.inject_faults(start_ms).await?;
        results.lock().injection = Some(record);
        sleep_until(plan.stop_time_ms).await;
        Ok(())
    };
    let exits = injector.watch_exits(|message| results.lock().exit_messages.push(message));
    tokio::select! {
        never = exits => match never {},
        Err(error) = injector.follow_changes(start_ms) => Err(error),
        result = work => result,
    }
}

/// Each route is fixed, and reads nothing from its request.
fn create_router(
    plan: &RunPlan,
    host_index: usize,
    layout: &Layout,
    results: Arc<Mutex<HostResults>>,
) -> Router {
    let mut router = Router::new();
    for index in plan.group.iter_node_indexes(host_index, plan.scenario.get_total_node_count()) {
        let path = layout.resolve_path(Layout::get_audit_file(index));
        let read_log = async move || {
            tokio::fs::read(path).await.map_err(|error| (StatusCode::NOT_FOUND, error.to_string()))
        };
        router = router.route(&get_audit_path(index), get(read_log));
    }
    let plan = plan.clone();
    let describe_host = async move || Json(HostDescription { time_ms: read_clock_ms(), plan });
    router
        .route(DESCRIPTION_PATH, get(describe_host))
        .route(RESULTS_PATH, get(move || std::future::ready(Json(results.lock().clone()))))
}
