//! `slotfin backup` and `slotfin restore`: the same verified copy, in opposite directions.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use slotfin_node::NodeConfig;
use slotfin_storage::{
    DataDirectory, RealDisk, copy_directory, create_backup, has_marker, update_backup,
};
use slotfin_types::ChainSpec;

use super::{
    data_options::{
        DataOptions, find_directory_owner, find_node_index, load_sets, open_for_reading,
    },
    output::Output,
    verify_data::{create_progress_printer, create_proof_verifier, warn_of_replay_gap},
};

/// The arguments of `slotfin backup`.
#[derive(clap::Args)]
pub struct BackupArgs {
    /// An empty or absent directory, or an earlier backup of this node, to which only what is new is added
    directory: PathBuf,
    #[command(flatten)]
    data: DataOptions,
    #[command(flatten)]
    output: Output,
}

/// The arguments of `slotfin restore`.
#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup of this node, or a copy of its data directory
    directory: PathBuf,
    #[command(flatten)]
    data: DataOptions,
    #[command(flatten)]
    output: Output,
}

/// Copies `data_dir` to the backup directory.
pub fn run_backup(BackupArgs { directory, data, output }: BackupArgs) -> anyhow::Result<ExitCode> {
    output.report_error(data.load_config().and_then(|(config, spec)| {
        copy_and_report(&config.data_dir, &directory, &config, &spec, &output)
    }))
}

/// Copies the backup directory to `data_dir`.
pub fn run_restore(
    RestoreArgs { directory, data, output }: RestoreArgs,
) -> anyhow::Result<ExitCode> {
    output.report_error(data.load_config().and_then(|(config, spec)| {
        copy_and_report(&directory, &config.data_dir, &config, &spec, &output)
    }))
}

fn copy_and_report(
    source: &Path,
    destination: &Path,
    config: &NodeConfig,
    spec: &ChainSpec,
    output: &Output,
) -> anyhow::Result<ExitCode> {
    let sets = load_sets(config, spec, source)?;
    let mut owner = find_directory_owner(config, &sets, source)?;
    // Keys that a later change introduces may be those of the backup's node, or of any other.
    if destination == config.data_dir && find_node_index(config, &sets)?.is_none() {
        owner = owner.and(Some(DataDirectory::UNKNOWN_OWNER));
    }
    let destination_disk = Arc::new(RealDisk::new(destination));
    let is_update = destination != config.data_dir && has_marker(&*destination_disk)?;
    // A restored node fetches a state that its copy lacks from its peers.
    let write_first_copy =
        if destination == config.data_dir { copy_directory } else { create_backup };
    let write_copy = if is_update { update_backup } else { write_first_copy };
    let report = write_copy(
        &*open_for_reading(source)?,
        destination_disk,
        spec,
        owner,
        &create_proof_verifier(sets, source)?,
        &mut create_progress_printer("read down"),
    )?;
    for description in &report.omitted_records {
        eprintln!("warning: the copy omits a torn or corrupt record: {description}");
    }
    for description in &report.earlier_block_defects {
        eprintln!("warning: the earlier backup was damaged: {description}");
    }
    let pruned_cause = if is_update { ", or has pruned since the earlier backup" } else { "" };
    for range in &report.missing_ranges {
        let (first, last) = (range.first, range.last);
        eprintln!(
            "warning: the copy lacks blocks {first} to {last}, which its node had not yet fetched{pruned_cause}"
        );
    }
    warn_of_replay_gap(&report);
    let kept_blocks = match report.kept_block_count {
        0 => String::new(),
        count => format!(", beside {count} blocks of the earlier backup"),
    };
    let text = format!(
        "wrote and verified {}: {} blocks with {} payments{kept_blocks}\ncheckpoint {} at height {}",
        destination.display(),
        report.block_count,
        report.payment_count,
        report.finalized_root,
        report.finalized_height
    );
    output.print_result(&report, &text)
}
