//! `slotfin node`: runs one node from its configuration file.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use slotfin_node::{LogQueue, NodeConfig, StopReason, get_exit_code, run_node};

/// Tells a supervisor not to restart the node.
const SUPERSEDED_EXIT_CODE: u8 = 3;

/// A flag overrides its environment variable, which overrides the file.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The TOML configuration file
    #[arg(long, env = "SLOTFIN_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Overrides genesis_file
    #[arg(long, env = "SLOTFIN_GENESIS_FILE", value_name = "FILE")]
    genesis_file: Option<PathBuf>,
    /// Overrides accounts_file
    #[arg(long, env = "SLOTFIN_ACCOUNTS_FILE", value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    /// Overrides key_file and key_command
    #[arg(long, env = "SLOTFIN_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Overrides data_dir
    #[arg(long, env = "SLOTFIN_DATA_DIR", value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// Overrides audit_log
    #[arg(long, env = "SLOTFIN_AUDIT_LOG", value_name = "FILE")]
    audit_log: Option<PathBuf>,
    /// Overrides network.listen
    #[arg(long, env = "SLOTFIN_NETWORK_LISTEN", value_name = "IP:PORT")]
    network_listen: Option<SocketAddr>,
    /// Overrides api.listen
    #[arg(long, env = "SLOTFIN_API_LISTEN", value_name = "IP:PORT")]
    api_listen: Option<SocketAddr>,
    /// For tests of upgrades: act as a release that supports no later protocol version
    #[cfg(feature = "test-tools")]
    #[arg(long, env = "SLOTFIN_MAX_PROTOCOL_VERSION", value_name = "N", hide = true)]
    max_protocol_version: Option<slotfin_types::ProtocolVersion>,
}

fn load_config(args: Args) -> anyhow::Result<NodeConfig> {
    let mut config = NodeConfig::read_file(&args.config)?;
    config.genesis_file = args.genesis_file.unwrap_or(config.genesis_file);
    config.accounts_file = args.accounts_file.unwrap_or(config.accounts_file);
    config.override_key_file(args.key_file);
    config.data_dir = args.data_dir.unwrap_or(config.data_dir);
    config.audit_log = args.audit_log.or(config.audit_log);
    config.network.listen = args.network_listen.unwrap_or(config.network.listen);
    config.api.listen = args.api_listen.unwrap_or(config.api.listen);
    #[cfg(feature = "test-tools")]
    if let Some(version) = args.max_protocol_version {
        config.chain.max_protocol_version = version;
    }
    Ok(config)
}

/// Runs the node until SIGTERM or SIGINT.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = load_config(args.clone())?;
    // A node refuses a fault file unless its keys are the public ones of a devnet.
    #[cfg(feature = "test-tools")]
    let adversary = config.fault_file.is_some().then(slotfin_adversary::create_devnet_factory);
    #[cfg(not(feature = "test-tools"))]
    let adversary = None;
    Ok(report_stop(run_node(config, Box::new(move || load_config(args.clone())), adversary)))
}

/// Writes the rest of the log and the error of a node or a follower, and returns its exit code.
pub(super) fn report_stop(result: anyhow::Result<StopReason>) -> ExitCode {
    let is_log_written = LogQueue::get_global().wait_until_written();
    match result {
        Ok(StopReason::Signal) => ExitCode::SUCCESS,
        Ok(StopReason::Superseded) => SUPERSEDED_EXIT_CODE.into(),
        Err(error) => {
            // While standard error is blocked, printing would block the exit.
            if is_log_written {
                eprintln!("error: {error:#}");
            }
            get_exit_code(&error).into()
        }
    }
}
