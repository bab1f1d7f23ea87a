//! `slotfin scenario`: runs a scenario file on real processes and checks every promise.

use std::{net::IpAddr, path::PathBuf, process::ExitCode};

use anyhow::{Context as _, ensure};
use slotfin_testkit::{
    Override,
    load::{DEFAULT_CAPACITY_TPS, LoadShare},
    runner::{
        DEFAULT_BASE_PORT, DEFAULT_LINGER_S, GeneratorOptions, HostGroup, HostOptions,
        MIN_LINGER_S, RunOptions, run_client, run_generator, run_host, run_scenario,
    },
    scenario::{ClientKind, Scenario},
};
use slotfin_types::ProverProfile;

use super::check::print_verdict;

/// The arguments of `slotfin scenario`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start nodes, send load, inject faults and check the history; exit 1 if a promise is broken
    Run(RunArgs),
    /// Run one machine's share of the nodes and faults, for `scenario run --hosts`
    Host(HostArgs),
    /// Send one machine's share of the payments, for `scenario run --generators`
    Generator(GeneratorArgs),
}

#[derive(clap::Args)]
struct ScenarioArgs {
    /// Scenario file
    file: PathBuf,
    /// Set a key in every node's configuration, such as protocol.confirm_round=false; repeatable
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    overrides: Vec<Override>,
    /// Cost model of proofs, in place of the file's: reference, leanvm or leanmultisig
    #[arg(long, value_name = "NAME")]
    profile: Option<ProverProfile>,
    /// Seed, in place of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// Clients, in place of the file's: batches, or wallets with a connection and a merchant each
    #[arg(long, value_name = "KIND")]
    clients: Option<ClientKind>,
}

impl ScenarioArgs {
    fn read_scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario = Scenario::from_file(&self.file)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.network.profile = self.profile.unwrap_or(scenario.network.profile);
        scenario.traffic.clients = self.clients.unwrap_or(scenario.traffic.clients);
        Ok(scenario)
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Separate machines (equal on all of them)")]
struct GroupArgs {
    /// Comma-separated machines that run `scenario host`; node i is on host i modulo their number
    #[arg(long, value_delimiter = ',', requires = "start_time_ms")]
    hosts: Vec<String>,
    /// Time 0 in Unix milliseconds; every node must be ready by then
    #[arg(long, value_name = "MS", requires = "hosts")]
    start_time_ms: Option<u64>,
    /// First of the consecutive ports: one for each host, two for each node, one for each generator
    #[arg(long, value_name = "P", requires = "hosts", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
}

impl GroupArgs {
    fn into_group(self) -> Option<HostGroup> {
        let Self { hosts, start_time_ms, base_port } = self;
        Some(HostGroup { hosts, base_port, start_time_ms: start_time_ms? })
    }
}

#[derive(clap::Args)]
struct RunArgs {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Directory for the reports, the records and the nodes' files; replaces an earlier run's
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Offered rate above which refusals are reported apart from the latency
    #[arg(long, value_name = "R", default_value_t = DEFAULT_CAPACITY_TPS)]
    capacity_tps: u32,
    /// Keep the nodes' data directories even if the run passes
    #[arg(long, conflicts_with = "hosts")]
    keep_data: bool,
    /// Comma-separated machines that run `scenario generator`, and send the payments in place of this one
    #[arg(long, value_delimiter = ',', requires = "hosts")]
    generators: Vec<String>,
    #[command(flatten)]
    group: GroupArgs,
}

#[derive(clap::Args)]
struct GeneratorArgs {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Comma-separated machines that run this command, as for `scenario run`
    #[arg(long, value_delimiter = ',', requires = "hosts", required = true)]
    generators: Vec<String>,
    /// Index of this machine in --generators, from 0
    #[arg(long, value_name = "I")]
    generator_index: usize,
    /// Directory for the records; replaces an earlier run's
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Address that the read-only records bind
    #[arg(long, value_name = "IP", default_value = "0.0.0.0")]
    listen_ip: IpAddr,
    /// As for `scenario run`
    #[arg(long, value_name = "R", default_value_t = DEFAULT_CAPACITY_TPS)]
    capacity_tps: u32,
    #[command(flatten)]
    group: GroupArgs,
}

#[derive(clap::Args)]
struct HostArgs {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Index of this machine in --hosts, from 0
    #[arg(long, value_name = "I", requires = "hosts")]
    host_index: usize,
    /// Directory for the nodes' files; replaces an earlier run's
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Address that the nodes and the read-only results bind
    #[arg(long, value_name = "IP", default_value = "0.0.0.0")]
    listen_ip: IpAddr,
    /// Stop this many seconds after the load; the run fails if the client needs longer
    #[arg(long, value_name = "S", default_value_t = DEFAULT_LINGER_S)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(MIN_LINGER_S)..))]
    linger_s: u32,
    /// Keep the nodes' data directories
    #[arg(long)]
    keep_data: bool,
    #[command(flatten)]
    group: GroupArgs,
}

/// Runs the scenario, or one machine of it.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::Run(args) => execute_run(args),
        Action::Host(args) => execute_host(args),
        Action::Generator(args) => execute_generator(args),
    }
}

fn execute_run(args: RunArgs) -> anyhow::Result<ExitCode> {
    let options = RunOptions {
        scenario: args.scenario.read_scenario()?,
        output_directory: args.output_directory,
        overrides: args.scenario.overrides,
        capacity_tps: args.capacity_tps,
        keeps_data: args.keep_data,
    };
    let report = match args.group.into_group() {
        Some(group) => {
            ensure!(
                options.overrides.is_empty(),
                "with --hosts, pass --set to each `scenario host`"
            );
            run_client(&options, &group, &args.generators)?
        }
        None => run_scenario(&options)?,
    };
    print_verdict(&report, &options.output_directory)
}

fn execute_host(args: HostArgs) -> anyhow::Result<ExitCode> {
    run_host(&HostOptions {
        scenario: args.scenario.read_scenario()?,
        group: args.group.into_group().context("--hosts and --start-time-ms are required")?,
        host_index: args.host_index,
        listen_ip: args.listen_ip,
        directory: args.directory,
        overrides: args.scenario.overrides,
        linger_s: args.linger_s,
        keeps_data: args.keep_data,
    })?;
    Ok(ExitCode::SUCCESS)
}

fn execute_generator(args: GeneratorArgs) -> anyhow::Result<ExitCode> {
    run_generator(&GeneratorOptions {
        scenario: args.scenario.read_scenario()?,
        group: args.group.into_group().context("--hosts and --start-time-ms are required")?,
        share: LoadShare { index: args.generator_index, count: args.generators.len() },
        listen_ip: args.listen_ip,
        directory: args.directory,
        capacity_tps: args.capacity_tps,
    })?;
    Ok(ExitCode::SUCCESS)
}
