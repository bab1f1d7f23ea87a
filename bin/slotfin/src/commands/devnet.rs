//! `slotfin devnet`: runs a local network, or prepares one for separate machines.

use std::{net::IpAddr, path::PathBuf, process::ExitCode};

use slotfin_testkit::{
    Override,
    devnet::{Deployment, DevnetOptions, prepare_devnet, run_devnet},
    fleet::Distribution,
    scenario::{MAX_TPS, Scenario},
};
use slotfin_types::{ProtocolVersion, ProverProfile};

const SEPARATE_MACHINES: &str = "Separate machines";
/// Beside one of these, `clap` does not enforce `requires = "prepare_only"`.
const RUN_FLAGS: [&str; 2] = ["tps", "duration_s"];

/// The arguments of `slotfin devnet`.
#[derive(clap::Args)]
pub struct Args {
    /// Number of node processes [default: 16, or fewer on a small machine]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Number of validators [default: 4096, or fewer on a small machine]
    #[arg(long, value_name = "V")]
    validators: Option<usize>,
    /// Number of funded wallets [default: 2000000, or fewer on a small machine]
    #[arg(long, value_name = "W")]
    wallets: Option<u64>,
    /// Payments per second; 0 sends none [default: 3000, or fewer on a small machine]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_TPS)))]
    tps: Option<u32>,
    /// Directory of all files; a chain that is already there is resumed
    #[arg(long = "dir", value_name = "D", default_value = "devnet")]
    directory: PathBuf,
    /// The API of node i listens on this port plus i; 0 picks free ports, listed in devnet.json
    #[arg(long, value_name = "P", default_value_t = 8100)]
    api_port: u16,
    /// Stop this many seconds after starting the nodes [default: at SIGINT or SIGTERM]
    #[arg(long, value_name = "S")]
    duration_s: Option<f64>,
    /// Stake over validators: equal or zipf:EXPONENT [default: equal]
    #[arg(long, value_name = "DISTRIBUTION")]
    stake: Option<Distribution>,
    /// Validators over nodes: even or zipf:EXPONENT [default: even]
    #[arg(long, value_name = "DISTRIBUTION")]
    placement: Option<Distribution>,
    /// Seed of the stake ranks and of the load [default: 1]
    #[arg(long)]
    seed: Option<u64>,
    /// Cost model of proofs: reference, leanvm or leanmultisig [default: reference]
    #[arg(long, value_name = "NAME")]
    profile: Option<ProverProfile>,
    /// Version of the rules; 6 enables transactions [default: that of `slotfin genesis`]
    #[arg(long, value_name = "N")]
    protocol_version: Option<ProtocolVersion>,
    /// Take the sizes, stake, placement, profile and seed from this scenario file
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Set a key in every node's configuration, such as protocol.confirm_round=false; repeatable
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    overrides: Vec<Override>,
    /// Start of slot 0 in Unix milliseconds [default: now]
    #[arg(long, value_name = "MS")]
    genesis_time_ms: Option<u64>,
    /// Write the files and start nothing; equal flags give an equal genesis on every machine
    #[arg(long, help_heading = SEPARATE_MACHINES, conflicts_with_all = RUN_FLAGS)]
    prepare_only: bool,
    /// Comma-separated hosts; node i runs on host i modulo their number [default: loopback]
    #[arg(long, help_heading = SEPARATE_MACHINES, requires = "prepare_only", conflicts_with_all = RUN_FLAGS, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Node i accepts peers on this port plus i
    #[arg(long, help_heading = SEPARATE_MACHINES, requires = "prepare_only", conflicts_with_all = RUN_FLAGS, default_value_t = 9100)]
    peer_port: u16,
    /// Address that the nodes bind [default: 0.0.0.0 with --hosts, otherwise 127.0.0.1]
    #[arg(long, help_heading = SEPARATE_MACHINES, requires = "prepare_only", conflicts_with_all = RUN_FLAGS)]
    listen_ip: Option<IpAddr>,
    /// Write the key and the configuration of this node only
    #[arg(long, help_heading = SEPARATE_MACHINES, requires_all = ["prepare_only", "genesis_time_ms"], conflicts_with_all = RUN_FLAGS)]
    node_index: Option<usize>,
}

/// Runs or prepares the devnet.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let options = DevnetOptions {
        directory: args.directory,
        scenario: args.scenario.as_deref().map(Scenario::from_file).transpose()?,
        nodes: args.nodes,
        validators: args.validators,
        wallets: args.wallets,
        stake: args.stake,
        placement: args.placement,
        profile: args.profile,
        protocol_version: args.protocol_version,
        seed: args.seed,
        genesis_time_ms: args.genesis_time_ms,
        api_port: args.api_port,
        overrides: args.overrides,
        tps: args.tps,
        duration_s: args.duration_s,
    };
    if args.prepare_only {
        let Args { hosts, peer_port, listen_ip, node_index, .. } = args;
        prepare_devnet(&options, &Deployment { hosts, peer_port, listen_ip, node_index })?;
    } else {
        run_devnet(&options)?;
    }
    Ok(ExitCode::SUCCESS)
}
