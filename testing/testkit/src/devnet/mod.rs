//! `slotfin devnet`: a local network with derived keys and a steady load.

mod prepare;
mod size;
mod slot_line;

use std::{
    io::{self, Write as _},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context as _, ensure};
use serde_json::json;
use slotfin_types::{ChainSpec, ProtocolVersion, ProverProfile, UnixMs};

use crate::{
    cluster::{ChainSettings, Cluster, Layout, Override, ProcessState, open_genesis},
    files::{ignore_not_found, write_json},
    fleet::Distribution,
    load::{DEFAULT_CAPACITY_TPS, NodeSet, start_traffic},
    records::{Recorder, RunDescription},
    runtime::{create_interval, read_clock_ms, run_until_signal, sleep_until, wait_until},
    scenario::{LoadStep, NetworkSettings, Scenario, convert_to_ms},
};
pub use prepare::{Deployment, prepare_devnet};
use size::Machine;

const MANIFEST_FILE: &str = "devnet.json";
const DEFAULT_SEED: u64 = 1;
/// A slot's line is printed this long before the slot ends.
const LINE_LEAD_MS: u64 = 50;
const EXIT_POLL_INTERVAL_MS: u64 = 100;

/// The arguments of [`run_devnet`]. A value that is `None` comes from the scenario, else from the
/// chain in the directory, else from the default size.
#[derive(Clone, Debug, Default)]
pub struct DevnetOptions {
    /// Holds all files. A chain that is already there is resumed.
    pub directory: PathBuf,
    /// Supplies its `[network]` table and its seed.
    pub scenario: Option<Scenario>,
    /// The number of nodes.
    pub nodes: Option<usize>,
    /// The number of validators.
    pub validators: Option<usize>,
    /// The number of funded wallets.
    pub wallets: Option<u64>,
    /// Stake over validators.
    pub stake: Option<Distribution>,
    /// Validators over nodes.
    pub placement: Option<Distribution>,
    /// The cost model of proofs.
    pub profile: Option<ProverProfile>,
    /// The version of epoch 0.
    pub protocol_version: Option<ProtocolVersion>,
    /// Seeds the stake ranks and the load.
    pub seed: Option<u64>,
    /// The start of slot 0.
    pub genesis_time_ms: Option<UnixMs>,
    /// The API of node `i` is on this port plus `i`. With 0, [`run_devnet`] picks free ports.
    pub api_port: u16,
    /// Settings for every node.
    pub overrides: Vec<Override>,
    /// The offered rate.
    pub tps: Option<u32>,
    /// Stops this long after the nodes are started.
    pub duration_s: Option<f64>,
}

impl DevnetOptions {
    /// A devnet has no observer, so node 0 serves statements.
    fn list_overrides(&self) -> Vec<Override> {
        [&[Override::enable_account_index(0)], &self.overrides[..]].concat()
    }

    fn resolve_settings(
        &self,
        layout: &Layout,
        defaults: NetworkSettings,
    ) -> anyhow::Result<ChainSettings> {
        let (seed, base) = match (&self.scenario, ChainSettings::read_existing(layout)?) {
            (Some(scenario), _) => (scenario.seed, scenario.network.clone()),
            (None, Some(existing)) => (existing.seed, existing.network),
            (None, None) => {
                let protocol_version = ProtocolVersion::NEW_CHAIN_DEFAULT;
                (DEFAULT_SEED, NetworkSettings { protocol_version, ..defaults })
            }
        };
        let nodes =
            self.nodes.unwrap_or(base.nodes.min(self.validators.unwrap_or(usize::MAX).max(1)));
        let network = NetworkSettings {
            nodes,
            validators: self.validators.unwrap_or(base.validators.max(nodes)),
            wallets: self.wallets.unwrap_or(base.wallets),
            stake: self.stake.unwrap_or(base.stake),
            placement: self.placement.unwrap_or(base.placement),
            profile: self.profile.unwrap_or(base.profile),
            protocol_version: self.protocol_version.unwrap_or(base.protocol_version),
            slot_duration_ms: base.slot_duration_ms,
            max_block_payments: base.max_block_payments,
            max_accounts: base.max_accounts,
            max_new_accounts_per_slot: base.max_new_accounts_per_slot,
            max_unexpired_ids: base.max_unexpired_ids,
            ..NetworkSettings::default()
        };
        network.validate()?;
        Ok(ChainSettings { seed: self.seed.unwrap_or(seed), network })
    }
}

/// Runs a devnet until its duration ends, or until SIGINT or SIGTERM. The current executable must
/// be `slotfin`.
pub fn run_devnet(options: &DevnetOptions) -> anyhow::Result<()> {
    if let Some(duration_s) = options.duration_s {
        ensure!(duration_s > 0.0, "--duration-s is {duration_s}, expected a positive number");
    }
    let layout = Layout::open(&options.directory)?;
    let machine = Machine::detect();
    let settings = options.resolve_settings(&layout, machine.choose_size().to_network())?;
    let tps = options.tps.unwrap_or(machine.choose_size().tps);
    if ChainSettings::read_existing(&layout)?.is_some() {
        writeln!(io::stdout(), "resuming the chain in {}", layout.get_root().display())?;
    } else if options.scenario.is_none() && options.nodes.or(options.validators).is_none() {
        writeln!(io::stdout(), "{}", machine.describe_choice())?;
    }
    let NetworkSettings { nodes, validators, wallets, profile, .. } = settings.network;
    writeln!(
        io::stdout(),
        "{nodes} nodes, {validators} validators, {wallets} wallets, {tps} tx/s, profile {profile}"
    )?;
    // The pids of an earlier launch may belong to other processes by now.
    ignore_not_found(std::fs::remove_file(layout.resolve_path(MANIFEST_FILE)))?;
    let spec = open_genesis(&layout, &settings, options.genesis_time_ms, |_| true)?;
    let first_api_port = Some(options.api_port).filter(|&port| port > 0);
    let mut cluster = Cluster::new(
        &layout,
        &spec,
        spec.membership.node_count(),
        first_api_port,
        &options.list_overrides(),
    )?;
    let scenario = Scenario {
        seed: settings.seed,
        duration_s: options.duration_s.unwrap_or(f64::INFINITY),
        network: settings.network,
        load_steps: vec![LoadStep { at_s: 0.0, tps }],
        ..Scenario::default()
    };
    run_until_signal(async {
        cluster.set_states(|_| ProcessState::Running)?;
        write_manifest(&cluster, &spec)?;
        let urls = cluster.list_api_urls();
        writeln!(
            io::stdout(),
            "API and dashboard of node 0: {}/  files: {}",
            urls[0],
            layout.get_root().display()
        )?;
        let nodes = NodeSet::start(&urls, urls.len(), Recorder::default())?;
        tokio::select! {
            result = send_load(&nodes, &spec, scenario) => result,
            result = print_slot_lines(&nodes, &spec) => result,
            result = report_exits(&mut cluster, &nodes) => result,
        }
    })?;
    eprintln!("stopping the nodes; the same --dir resumes this chain");
    Ok(())
}

fn write_manifest(cluster: &Cluster, spec: &ChainSpec) -> anyhow::Result<()> {
    let layout = cluster.layout;
    let nodes = spec.membership.iter_nodes().zip(cluster.list_api_urls()).map(|(node, api_url)| {
        let index = node.to_usize();
        json!({
            "index": index,
            "pid": cluster.get_pid(index),
            "api_url": api_url,
            "data_dir": layout.resolve_path(Layout::get_data_directory(index)).to_string_lossy(),
            "log_file": layout.resolve_path(Layout::get_log_file(index)).to_string_lossy(),
            "stake": spec.membership.get_node_stake(node).to_string(),
            "command": cluster.get_command(index).map(|argument| argument.display().to_string()),
        })
    });
    let manifest = json!({
        "chain_id": spec.chain_id,
        "genesis_file": layout.resolve_path(Layout::GENESIS_FILE).to_string_lossy(),
        "nodes": nodes.collect::<Vec<_>>(),
    });
    write_json(&layout.resolve_path(MANIFEST_FILE), &manifest)
}

/// Returns when the duration of `scenario` has passed.
async fn send_load(
    nodes: &Arc<NodeSet>,
    spec: &ChainSpec,
    scenario: Scenario,
) -> anyhow::Result<()> {
    let end_ms = read_clock_ms().saturating_add(convert_to_ms(scenario.duration_s));
    wait_until(end_ms, || !nodes.list_ready_nodes().is_empty()).await;
    let run = RunDescription::new(scenario, spec, read_clock_ms(), DEFAULT_CAPACITY_TPS);
    start_traffic(nodes.clone(), run)?;
    sleep_until(end_ms).await;
    Ok(())
}

async fn print_slot_lines(nodes: &NodeSet, spec: &ChainSpec) -> anyhow::Result<()> {
    loop {
        let slot = spec.clock.get_slot(read_clock_ms() + 2 * LINE_LEAD_MS);
        sleep_until(spec.clock.get_slot_start(slot + 1) - LINE_LEAD_MS).await;
        let line = slot_line::format_slot_line(nodes, slot).await;
        writeln!(io::stdout(), "{line}").context("cannot write to standard output")?;
    }
}

/// Prints each exit, and restarts nothing. Fails only if every node exits before any has answered.
async fn report_exits(cluster: &mut Cluster<'_>, nodes: &NodeSet) -> anyhow::Result<()> {
    let mut interval = create_interval(EXIT_POLL_INTERVAL_MS);
    let mut has_started = false;
    loop {
        interval.tick().await;
        cluster.take_exit_messages().iter().for_each(|message| eprintln!("{message}"));
        has_started |= nodes.iter_nodes().any(|node| nodes.get_status(node).is_some());
        let has_process = nodes.iter_nodes().any(|node| cluster.get_pid(node.to_usize()).is_some());
        ensure!(has_started || has_process, "every node exited during start-up");
    }
}
