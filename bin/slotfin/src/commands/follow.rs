//! `slotfin follow`: runs a follower.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use slotfin_node::{FollowerConfig, StopReason, run_follower};

use super::node::report_stop;

/// A flag overrides the file.
#[derive(clap::Args)]
pub struct Args {
    /// The nodes or followers to sync from. None is trusted [default: upstreams in --config]
    #[arg(value_name = "URL", value_delimiter = ',', required_unless_present = "config")]
    upstreams: Vec<String>,
    /// A TOML file, for TLS, pruning and limits
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The chain's genesis, from a source that you trust [default: genesis.json]
    #[arg(long, value_name = "FILE")]
    genesis_file: Option<PathBuf>,
    /// The opening balances [default: accounts.bin]
    #[arg(long, value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    /// A copy of /v1/handovers from a node that you trust [default: checkpoint.json]
    #[arg(long, value_name = "FILE")]
    checkpoint_file: Option<PathBuf>,
    /// The directory for the chain [default: follower-data]
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// The address of the API [default: 127.0.0.1:8100]
    #[arg(long, value_name = "IP:PORT")]
    api_listen: Option<SocketAddr>,
    /// For tests of upgrades: act as a release that supports no later protocol version
    #[cfg(feature = "test-tools")]
    #[arg(long, env = "SLOTFIN_MAX_PROTOCOL_VERSION", value_name = "N", hide = true)]
    max_protocol_version: Option<slotfin_types::ProtocolVersion>,
}

/// Runs the follower until SIGTERM or SIGINT.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut config =
        args.config.as_deref().map(FollowerConfig::read_file).transpose()?.unwrap_or_default();
    if !args.upstreams.is_empty() {
        config.upstreams = args.upstreams;
    }
    config.genesis_file = args.genesis_file.unwrap_or(config.genesis_file);
    config.accounts_file = args.accounts_file.unwrap_or(config.accounts_file);
    config.checkpoint_file = args.checkpoint_file.unwrap_or(config.checkpoint_file);
    config.data_dir = args.data_dir.unwrap_or(config.data_dir);
    config.api.listen = args.api_listen.unwrap_or(config.api.listen);
    #[cfg(feature = "test-tools")]
    if let Some(version) = args.max_protocol_version {
        config.chain.max_protocol_version = version;
    }
    Ok(report_stop(run_follower(config).map(|()| StopReason::Signal)))
}
