//! `slotfin scenario run`: runs a scenario file on real processes and checks every promise.

use std::{path::PathBuf, process::ExitCode};

use slotfin_testkit::{
    Override,
    load::DEFAULT_CAPACITY_TPS,
    runner::{RunOptions, run_scenario},
    scenario::Scenario,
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
}

#[derive(clap::Args)]
struct RunArgs {
    /// Scenario file
    file: PathBuf,
    /// Directory for the reports, the records and the nodes' files; replaces an earlier run's
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Set a key in every node's configuration, such as protocol.confirm_round=false; repeatable
    #[arg(long = "set", value_name = "TABLE.KEY=VALUE")]
    overrides: Vec<Override>,
    /// Cost model of proofs, in place of the file's: reference, leanvm or leanmultisig
    #[arg(long, value_name = "NAME")]
    profile: Option<ProverProfile>,
    /// Seed, in place of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// Offered rate above which refusals are reported apart from the latency
    #[arg(long, value_name = "R", default_value_t = DEFAULT_CAPACITY_TPS)]
    capacity_tps: u32,
    /// Keep the nodes' data directories even if the run passes
    #[arg(long)]
    keep_data: bool,
}

/// Runs and checks the scenario.
pub fn run(Args { action: Action::Run(args) }: Args) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::from_file(&args.file)?;
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.network.profile = args.profile.unwrap_or(scenario.network.profile);
    let options = RunOptions {
        scenario,
        output_directory: args.output_directory,
        overrides: args.overrides,
        capacity_tps: args.capacity_tps,
        keeps_data: args.keep_data,
    };
    Ok(print_verdict(&run_scenario(&options)?, &options.output_directory))
}
