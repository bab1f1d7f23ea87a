//! `slotfin archive`: appends a node's history to an archive, or verifies one.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context as _, bail, ensure};
use serde_json::json;
use slotfin_crypto::EpochKeys;
use slotfin_node::{check_accounts_file, open_archive, select_servable_proof};
use slotfin_storage::{
    Archive, Disk as _, DiskFile, ExportSetup, OpenMode, RealDisk, export_archive,
};
use slotfin_types::{
    CertifiedCheckpoint, ChainSpec, ChangeVerifier as _, Epoch, Hash, Height, Parallelism,
    PaymentId, Receipt, text::decode_text,
};

use super::{
    data_options::{ChainOptions, open_for_reading},
    output::Output,
    trust_options::TrustOptions,
    verify_data::{create_progress_printer, create_proof_verifier, is_valid_proof},
};

/// The arguments of `slotfin archive`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Append the new finalized blocks of a running or stopped node or follower, or of a backup
    Export(ExportArgs),
    /// Check every block, finality proof and handover of an archive
    Verify(VerifyArgs),
}

#[derive(clap::Args)]
struct ExportArgs {
    /// An empty or absent directory, or an archive of this chain from any node
    directory: PathBuf,
    /// Start a new archive at this block, if the lower ones are lost or in another archive [default: 1]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u32).range(1..))]
    from_height: Option<u32>,
    #[command(flatten)]
    data: ChainOptions,
}

#[derive(clap::Args)]
struct VerifyArgs {
    /// The archive's directory or URL
    location: String,
    #[command(flatten)]
    trust: TrustOptions,
}

/// Exports or verifies the archive.
pub fn run(Args { action, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(match action {
        Action::Export(args) => export_blocks(args, output),
        Action::Verify(args) => verify_archive(&args, output),
    })
}

fn open_file(path: &Path) -> anyhow::Result<Box<dyn DiskFile>> {
    Ok(RealDisk::new(path).open_file("", OpenMode::Read)?)
}

fn export_blocks(args: ExportArgs, output: Output) -> anyhow::Result<ExitCode> {
    let (files, spec, sets) = args.data.load_chain()?;
    check_accounts_file(&files.accounts_file, &spec)?;
    let is_proof_valid = create_proof_verifier(sets.clone(), &files.data_dir)?;
    let select_proof = |proof: CertifiedCheckpoint| match is_proof_valid(&proof) {
        true => Ok(select_servable_proof(&sets, proof)),
        false => Err("has an invalid finality proof".into()),
    };
    let setup = ExportSetup {
        source: open_for_reading(&files.data_dir)?,
        destination: Arc::new(RealDisk::new(&args.directory)),
        sets: sets.clone(),
        genesis_files: [&*open_file(&files.genesis_file)?, &*open_file(&files.accounts_file)?],
        first_height: args.from_height.map(|height| Height(height.into())),
        select_proof: &select_proof,
    };
    let report = export_archive(setup, &mut create_progress_printer("exported up"))?;
    let text = format!(
        "added {} blocks with {} payments to {}\n{}",
        report.block_count,
        report.payment_count,
        args.directory.display(),
        describe_extent(report.first_height, report.height, report.root)
    );
    output.print_result(&report, &text)
}

fn describe_extent(first_height: Height, height: Height, root: Hash) -> String {
    match first_height <= height {
        true => {
            format!("the archive has heights {first_height} to {height}, and ends in block {root}")
        }
        false => format!("the archive has no block yet, and will start at height {first_height}"),
    }
}

/// Extends the sets of `keys` by the archive's handovers.
fn verify_handovers(archive: &Archive, keys: &EpochKeys) -> anyhow::Result<()> {
    let sets = keys.get_sets();
    for spec in
        (0..archive.get_index().handover_count).map_while(|at| sets.get_for_epoch(Epoch(at)))
    {
        let (epoch, handover) = (spec.epoch, Arc::new(archive.read_handover(spec.epoch)?));
        let next = (keys.verify_handover(&spec, handover))
            .with_context(|| format!("the handover that ends epoch {epoch} is invalid"))?;
        let trusted = sets.get_for_epoch(epoch + 1);
        ensure!(
            trusted.is_none_or(|trusted| trusted.anchor == next.anchor),
            "the handover that ends epoch {epoch} contradicts --checkpoint"
        );
        sets.append_spec(Arc::new(next));
    }
    Ok(())
}

/// Follows the parent links from the last block down, and returns the number of payments.
fn verify_blocks(archive: &Archive, keys: &EpochKeys) -> anyhow::Result<u64> {
    let (sets, index) = (keys.get_sets(), archive.get_index());
    let (mut root, mut payment_count) = (index.root, 0);
    let mut report_progress = create_progress_printer("verified down");
    for last_height in archive.list_last_heights() {
        let mut file = archive.open_file(last_height)?.with_read_ahead();
        file.verify_last_slot()?;
        for height in file.list_headers().iter().rev().map(|header| header.height) {
            report_progress(height);
            let (block, proof) = file.read_block(height)?;
            file.verify_fingerprints(&block)?;
            let (spec, next_spec) = (sets.get_for_height(height), sets.get_for_height(height + 1));
            let defect = if block.header.compute_root() != root {
                "is not the one that the next file or archive.json names"
            } else if proof.as_ref().is_some_and(|proof| {
                proof.checkpoint.round.to_epoch() != spec.epoch || !is_valid_proof(keys, proof)
            }) {
                "has an invalid finality proof"
            } else if proof.is_none() && height == last_height {
                "ends its file without a finality proof"
            } else if block.change.is_some() != sets.is_terminal_height(height)
                || (block.change.is_some() && next_spec.anchor.root != root)
                || next_spec.epoch.0 > index.handover_count
            {
                "contradicts the handovers"
            } else if block.change.clone().is_some_and(|signed| {
                let verified = keys.verify_change(&spec, signed, Parallelism::AllCores);
                !verified.is_ok_and(|approved| approved.is_accepted)
            }) {
                "has an invalid change"
            } else {
                (root, payment_count) =
                    (block.header.parent_root, payment_count + block.payments.len() as u64);
                continue;
            };
            bail!(file.create_error(format!("block {height} {defect}")));
        }
    }
    let genesis_root = sets.get_latest().genesis_header.compute_root();
    ensure!(
        index.first_height > Height(1) || index.height == Height(0) || root == genesis_root,
        "block 1 has the parent {root}, but genesis has the root {genesis_root}"
    );
    Ok(payment_count)
}

fn verify_archive(args: &VerifyArgs, output: Output) -> anyhow::Result<ExitCode> {
    let keys = args.trust.load_keys()?;
    let spec = keys.get_sets().get_latest();
    let archive = open_archive(&args.location, Some(spec.chain_id))?;
    let copy = ChainSpec::from_json(&decode_text(&archive.read_genesis()?));
    ensure!(
        copy.is_ok_and(|copy| copy.chain_id == spec.chain_id),
        "the archive's genesis.json is corrupt or of another chain"
    );
    archive.verify_accounts(&spec.genesis)?;
    verify_handovers(&archive, &keys)?;
    let payment_count = verify_blocks(&archive, &keys)?;
    let index = archive.get_index();
    let (first_height, height, root) = (index.first_height, index.height, index.root);
    let block_count = height.0 + 1 - first_height.0;
    output.print_result(
        &json!({
            "first_height": first_height, "height": height, "root": root,
            "block_count": block_count, "payment_count": payment_count,
        }),
        &format!(
            "{block_count} blocks with {payment_count} payments are intact\n{}",
            describe_extent(first_height, height, root)
        ),
    )
}

/// The receipt of `id` from the first of the archives at `locations` that has it.
pub fn fetch_archived_receipt(
    locations: &[String],
    chain_id: Option<Hash>,
    id: &PaymentId,
) -> anyhow::Result<Receipt> {
    let read_receipt = |location: &String| {
        let archive = open_archive(location, chain_id)?;
        let index = archive.get_index();
        archive.build_receipt(id)?.with_context(|| {
            format!(
                "it is not among the heights {} to {} of chain {} in the archive",
                index.first_height, index.height, index.chain_id
            )
        })
    };
    let mut causes = Vec::new();
    for location in locations {
        match read_receipt(location) {
            Ok(receipt) => return Ok(receipt),
            Err(error) => causes.push(format!("{error:#}")),
        }
    }
    bail!(
        "found no receipt of {id}, which does not show that the payment failed: {}",
        causes.join("; ")
    )
}
