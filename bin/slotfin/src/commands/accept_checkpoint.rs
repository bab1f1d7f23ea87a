//! `slotfin accept-checkpoint`: clears the `data_loss` flag of a stopped node at a named block.

use std::{
    io::{self, Write as _},
    process::ExitCode,
    sync::Arc,
};

use anyhow::Context as _;
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_types::Hash;

use super::data_options::{DataOptions, find_directory_owner, load_sets};

/// The arguments of `slotfin accept-checkpoint`.
#[derive(clap::Args)]
pub struct Args {
    /// The root of the node's finalized block, as `slotfin status` shows it, or `genesis`
    checkpoint: String,
    #[command(flatten)]
    data: DataOptions,
}

/// Clears the flag if the checkpoint is the directory's finalized block.
pub fn run(Args { checkpoint, data }: Args) -> anyhow::Result<ExitCode> {
    let (config, spec) = data.load_config()?;
    let node = find_directory_owner(
        &config,
        &load_sets(&config, &spec, &config.data_dir)?,
        &config.data_dir,
    )?;
    let disk = Arc::new(RealDisk::new(&config.data_dir));
    let root = if checkpoint.trim().eq_ignore_ascii_case("genesis") {
        spec.genesis_header.compute_root()
    } else {
        let root = checkpoint.trim().parse::<Hash>().ok().with_context(|| {
            format!("the checkpoint is {checkpoint:?}, expected 64 hex digits or `genesis`")
        })?;
        // Only genesis may initialize a directory.
        drop(DataDirectory::open_existing(disk.clone(), &spec)?);
        root
    };
    let directory = DataDirectory::open(disk, &spec)?;
    directory.bind_to_node(node)?;
    let height = directory.accept_checkpoint(root)?.height;
    writeln!(io::stdout(), "accepted checkpoint {root} at height {height}; start the node")?;
    Ok(ExitCode::SUCCESS)
}
