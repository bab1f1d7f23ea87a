//! `slotfin load`: sends a scenario's traffic to running nodes and records their answers.

use std::{
    io::{self, Write as _},
    path::PathBuf,
    process::ExitCode,
};

use slotfin_testkit::{
    load::{DEFAULT_CAPACITY_TPS, LoadOptions, run_load},
    scenario::Scenario,
};

/// The arguments of `slotfin load`.
#[derive(clap::Args)]
pub struct Args {
    /// Scenario file that describes the network and the traffic; its faults are not injected
    file: PathBuf,
    /// Comma-separated API URLs of all nodes, in genesis order
    #[arg(long = "nodes", value_name = "URL", value_delimiter = ',', required = true)]
    node_urls: Vec<String>,
    /// Directory for the records
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Time 0 in Unix milliseconds [default: the first slot after every node is ready]
    #[arg(long, value_name = "MS")]
    start_time_ms: Option<u64>,
    /// JSON array of the faults that something else injects; read after the run
    #[arg(long = "fault-windows", value_name = "FILE")]
    fault_windows_file: Option<PathBuf>,
    /// Offered rate above which refusals are reported apart from the latency
    #[arg(long, value_name = "R", default_value_t = DEFAULT_CAPACITY_TPS)]
    capacity_tps: u32,
}

/// Sends and records the load.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    run_load(LoadOptions {
        scenario: Scenario::from_file(&args.file)?,
        node_urls: args.node_urls,
        output_directory: args.output_directory.clone(),
        start_time_ms: args.start_time_ms,
        fault_windows_file: args.fault_windows_file,
        capacity_tps: args.capacity_tps,
    })?;
    writeln!(
        io::stdout(),
        "recorded; next: slotfin check {} --audit-dir DIR",
        args.output_directory.display()
    )?;
    Ok(ExitCode::SUCCESS)
}
