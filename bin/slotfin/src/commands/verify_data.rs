//! `slotfin verify-data`: checks a stopped node's data directory without changing it.

use std::{
    io::{self, Write as _},
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use slotfin_crypto::ValidatorKeys;
use slotfin_storage::{
    CertifiedCheckpoint, DataDirectory, RealDisk, VerificationReport, verify_directory,
};
use slotfin_types::{ChainSpec, Height};

use super::data_options::DataOptions;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Exits with 1 if it finds a defect.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    data: DataOptions,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// Verifies the directory and prints the report.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (config, spec) = args.data.load_config()?;
    let directory = DataDirectory::open_existing(Arc::new(RealDisk::new(config.data_dir)), &spec)?;
    let is_proof_valid = create_proof_verifier(&spec)?;
    let report =
        verify_directory(&directory, &is_proof_valid, &mut create_progress_printer("verified"))?;
    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        print_report(&report)?;
    }
    Ok(if report.defect_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns a function that checks the quorum and the signatures of a stored finality proof.
pub fn create_proof_verifier(
    spec: &ChainSpec,
) -> anyhow::Result<impl Fn(&CertifiedCheckpoint) -> bool> {
    let keys = ValidatorKeys::from_trusted_genesis(spec)?;
    Ok(move |proof: &CertifiedCheckpoint| {
        proof.certificate.get_finalized(&spec.membership) == Some(proof.checkpoint)
            && keys.verify_certificate_signatures(&proof.certificate)
    })
}

/// Returns a function that prints `verb` and a height, at most once in `PROGRESS_INTERVAL`.
pub fn create_progress_printer(verb: &str) -> impl FnMut(Height) {
    let mut printed_at = Instant::now();
    move |height| {
        if printed_at.elapsed() >= PROGRESS_INTERVAL {
            printed_at = Instant::now();
            eprintln!("{verb} down to height {height}");
        }
    }
}

fn print_report(report: &VerificationReport) -> io::Result<()> {
    writeln!(
        io::stdout(),
        "finalized height {}: {} blocks, {} payments, {} finality proofs and {} snapshots are intact",
        report.finalized_height,
        report.block_count,
        report.payment_count,
        report.proof_count,
        report.snapshot_heights.len()
    )?;
    if report.first_retained_height.0 > 0 {
        writeln!(io::stdout(), "blocks below height {} are pruned", report.first_retained_height)?;
    }
    for range in &report.missing_ranges {
        writeln!(
            io::stdout(),
            "heights {} to {} await backfill from peers",
            range.first,
            range.last
        )?;
    }
    for defect in &report.defects {
        writeln!(io::stdout(), "defect: {defect}")?;
    }
    writeln!(io::stdout(), "defects found: {}", report.defect_count)
}
