//! `slotfin verify-data`: checks a stopped node's data directory without changing it.

use std::{
    io::{self, Write as _},
    path::Path,
    process::ExitCode,
    time::{Duration, Instant},
};

use slotfin_crypto::{EpochKeys, ValidatorKeys};
use slotfin_storage::{
    CertifiedCheckpoint, DataDirectory, EpochStore, VerificationReport, verify_directory,
};
use slotfin_types::{ChangeVerifier as _, Height, ValidatorSets};

use super::data_options::{DataOptions, load_sets, open_for_reading};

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
    let directory = DataDirectory::open_existing(open_for_reading(&config.data_dir)?, &spec)?;
    let sets = load_sets(&config, &spec, &config.data_dir)?;
    let is_proof_valid = create_proof_verifier(sets, &config.data_dir)?;
    let report = verify_directory(
        &directory,
        &is_proof_valid,
        &mut create_progress_printer("verified down"),
    )?;
    warn_of_replay_gap(&report);
    if args.json {
        writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        print_report(&report)?;
    }
    Ok(if report.defect_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns a function that checks a finality proof in `data_directory` against the set of its epoch.
pub fn create_proof_verifier(
    sets: ValidatorSets,
    data_directory: &Path,
) -> anyhow::Result<impl Fn(&CertifiedCheckpoint) -> bool> {
    let keys =
        EpochKeys::new(sets.clone(), ValidatorKeys::from_trusted_genesis(&sets.get_latest())?);
    let store = EpochStore::from_disk(open_for_reading(data_directory)?);
    Ok(move |proof: &CertifiedCheckpoint| {
        // A running node may have entered an epoch since `sets` were loaded.
        (sets.get_for_round(proof.checkpoint.round).is_some()
            || store.load_handovers(&sets).is_ok())
            && is_valid_proof(&keys, proof)
    })
}

/// Whether the validators of its epoch have finalized the checkpoint of `proof`. An oversized proof is
/// no defect: a node shrinks it before serving it.
pub fn is_valid_proof(keys: &EpochKeys, proof: &CertifiedCheckpoint) -> bool {
    (keys.get_sets().get_for_round(proof.checkpoint.round))
        .and_then(|spec| proof.certificate.minimize(&spec.membership).ok()?.get_finality())
        .is_some_and(|finality| finality.checkpoint == proof.checkpoint)
        && keys.verify_certificate(&proof.certificate)
}

/// Returns a function that prints `verb` and a height, at most once in `PROGRESS_INTERVAL`.
pub fn create_progress_printer(verb: &str) -> impl FnMut(Height) {
    let mut printed_at = Instant::now();
    move |height| {
        if printed_at.elapsed() >= PROGRESS_INTERVAL {
            printed_at = Instant::now();
            eprintln!("{verb} to height {height}");
        }
    }
}

/// Prints a warning if no chain can restart from the directory of `report`.
pub fn warn_of_replay_gap(report: &VerificationReport) {
    if let Some(height) = report.replay_gap_height {
        eprintln!(
            "warning: data_dir lacks block {height} and has no snapshot from that height on, so only \
             peers have the state, and accept-checkpoint refuses it"
        );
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
