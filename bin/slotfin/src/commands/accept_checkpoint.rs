//! `slotfin accept-checkpoint`: clears the `data_loss` flag of a stopped node at a named block.

use std::{
    io::{self, Write as _},
    process::ExitCode,
    sync::Arc,
};

use anyhow::{Context as _, bail};
use slotfin_crypto::NodeSecrets;
use slotfin_node::{NodeConfig, find_peer_with_history};
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_types::{Hash, ValidatorSets};

use super::data_options::{DataOptions, find_directory_owner, load_sets};

/// Printed wherever `accept-checkpoint genesis` is run or advised.
pub const REPETITION_WARNING: &str = "Never repeat `accept-checkpoint genesis` after a disk loss, \
    and never put it in a start script: it could start a second chain.";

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
    let sets = load_sets(&config, &spec, &config.data_dir)?;
    let node = find_directory_owner(&config, &sets, &config.data_dir)?;
    let disk = Arc::new(RealDisk::new(&config.data_dir));
    let genesis_root = spec.genesis_header.compute_root();
    let root = if checkpoint.trim().eq_ignore_ascii_case("genesis") {
        genesis_root
    } else {
        checkpoint.trim().parse::<Hash>().ok().with_context(|| {
            format!("the checkpoint is {checkpoint:?}, expected 64 hex digits or `genesis`")
        })?
    };
    if root != genesis_root {
        // Only genesis may initialize a directory.
        drop(DataDirectory::open_existing(disk.clone(), &spec)?);
    } else if let Some(evidence) = find_history(&config, &sets)? {
        bail!(
            "genesis cannot be accepted, because the network has already started: {evidence}; \
             start the node without this command, and it recovers from its peers"
        );
    }
    let directory = DataDirectory::open(disk, &spec)?;
    directory.bind_to_node(node)?;
    let height = directory.accept_checkpoint(root)?.height;
    writeln!(io::stdout(), "accepted checkpoint {root} at height {height}; start the node")?;
    if root == genesis_root {
        writeln!(io::stdout(), "{REPETITION_WARNING}")?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Describes a sign that the chain has finalized blocks. The absence of one proves nothing.
fn find_history(config: &NodeConfig, sets: &ValidatorSets) -> anyhow::Result<Option<String>> {
    let latest = sets.get_latest();
    if latest.handover.is_some() {
        return Ok(Some(format!("checkpoint_file or data_dir proves epoch {}", latest.epoch)));
    }
    let secrets = NodeSecrets::read_file(&config.key_file)?;
    let addresses = Vec::from_iter(config.network.peers.iter().map(|peer| peer.address.clone()));
    let probe = find_peer_with_history(latest.chain_id, secrets.get_identity_seed(), &addresses);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let answer = runtime.block_on(probe)?;
    Ok(answer
        .map(|(address, height)| format!("the peer at {address} has finalized height {height}")))
}
