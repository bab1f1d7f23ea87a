//! Runs the baselines and the proof tree on real node processes, and compares them.

mod certificate_time;
mod compare;
mod plot;
mod processes;

use std::path::PathBuf;

use anyhow::Context as _;
use clap::Parser;

/// The allocator of `slotfin`.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Compares slotfin's aggregation with flat designs, on local node processes.
#[derive(Parser)]
#[command(name = "slotfin-baselines", version)]
enum Command {
    /// Run load failures with and without their baseline; exit 1 unless only the baseline fails
    Compare(compare::Args),
    /// Measure and plot the time to a certificate, for 512 to 8,192 validators on 16 nodes
    CertificateTime(certificate_time::Args),
    /// Run one node of a network that another subcommand started
    #[command(hide = true)]
    Node {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    let command = Command::parse();
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    match command {
        Command::Compare(args) => compare::compare_cases(&args),
        Command::CertificateTime(args) => certificate_time::measure_certificate_times(&args),
        Command::Node { config } => processes::run_node(&config),
    }
}
