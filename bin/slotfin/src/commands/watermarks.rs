//! `slotfin watermarks`: moves a stopped node's signing watermarks in the EIP-3076 format.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Write as _},
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};

use anyhow::Context as _;
use slotfin_consensus::{Recovery, SigningGuard};
use slotfin_crypto::NodeSecrets;
use slotfin_node::{Clock, NodeConfig};
use slotfin_storage::{ChainStore, DataDirectory, RealDisk, WatermarkFile, interchange};
use slotfin_types::{
    BlsPublicKey, ChainSpec, DataLoss, Height, NodeIndex, Slot, Watermarks, text::decode_text,
};

use super::data_options::{DataOptions, find_node_index};

/// One hour. Watermarks cannot be lowered, so one far ahead of the clock would disable signing.
const MAX_SLOTS_AHEAD: u64 = 900;
const MAX_SEARCHED_BLOCKS: usize = 10_000;

/// The epoch fields of the format hold rounds.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the watermarks of a stopped node
    Export {
        /// The file to write [default: standard output]
        file: Option<PathBuf>,
        #[command(flatten)]
        data: DataOptions,
    },
    /// Raise the watermarks of a stopped node to those in a file; never lowers them
    Import {
        /// The file to read
        file: PathBuf,
        #[command(flatten)]
        data: DataOptions,
    },
}

/// Runs the export or the import.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Watermarks { source_round, target_round, proposal_slot } = match args.action {
        Action::Export { file, data } => export_watermarks(file.as_deref(), data)?,
        Action::Import { file, data } => import_watermarks(&file, data)
            .with_context(|| format!("cannot import {}", file.display()))?,
    };
    eprintln!(
        "stored watermarks: source round {source_round}, target round {target_round}, \
         proposal slot {proposal_slot}"
    );
    Ok(ExitCode::SUCCESS)
}

fn export_watermarks(path: Option<&Path>, data: DataOptions) -> anyhow::Result<Watermarks> {
    let (config, spec) = data.load_config()?;
    let public_keys = find_public_keys(&config, &spec)?;
    let directory = DataDirectory::open_existing(Arc::new(RealDisk::new(&config.data_dir)), &spec)?;
    let node = find_node_index(&config, &spec)?;
    let has_owner = directory.check_node(node)?;
    let watermarks = WatermarkFile::open(&directory)?.get_watermarks();
    let mut guard = SigningGuard::new(watermarks);
    // An otherwise empty directory has watermarks only from an import.
    let may_be_outdated = (directory.get_data_loss())
        .is_some_and(|cause| cause != DataLoss::Empty || watermarks == Watermarks::default());
    if may_be_outdated
        || (!has_owner && find_proposer(&directory, watermarks.proposal_slot)? != node)
    {
        let slot = Recovery::get_last_unsafe_slot(&spec.clock, Clock::default().read_ms());
        guard.skip_through(guard.get_watermarks().target_round.to_epoch(), slot);
        eprintln!(
            "data_dir has lost data or does not record its node, so the export excludes every \
             duty through slot {slot}"
        );
    }
    let text =
        interchange::encode_watermarks(spec.chain_id, &public_keys, guard.get_watermarks())? + "\n";
    match path {
        Some(path) => {
            fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?
        }
        None => io::stdout().write_all(text.as_bytes())?,
    }
    Ok(watermarks)
}

/// The proposer of the finalized block of `slot`, which identifies the owner of an older directory.
fn find_proposer(directory: &DataDirectory, slot: Slot) -> anyhow::Result<Option<NodeIndex>> {
    let reader = ChainStore::open(directory)?.0.get_reader();
    let heights = (1..=reader.get_tip().height.0).rev().take(MAX_SEARCHED_BLOCKS);
    let mut headers = heights.map_while(|height| reader.read_header(Height(height)).ok());
    let header = headers.find(|header| header.slot <= slot).filter(|header| header.slot == slot);
    Ok(header.map(|header| header.proposer))
}

fn import_watermarks(path: &Path, data: DataOptions) -> anyhow::Result<Watermarks> {
    let (config, spec) = data.load_config()?;
    let public_keys = find_public_keys(&config, &spec)?;
    let imported = interchange::decode_watermarks(
        spec.chain_id,
        &public_keys,
        &decode_text(&fs::read(path)?),
    )?;
    let Watermarks { source_round, target_round, proposal_slot } = imported.watermarks;
    let highest_slot = source_round.max(target_round).to_slot().max(proposal_slot);
    let current_slot = spec.clock.get_slot(Clock::default().read_ms());
    anyhow::ensure!(
        highest_slot <= current_slot + MAX_SLOTS_AHEAD,
        "it has a signature of slot {highest_slot}, more than {MAX_SLOTS_AHEAD} slots after the \
         current slot {current_slot}; check the file and this machine's clock"
    );
    if imported.validator_count < public_keys.len() {
        let (found, expected) = (imported.validator_count, public_keys.len());
        eprintln!("warning: the file has records for {found} of this node's {expected} validators");
    }
    let directory = DataDirectory::open(Arc::new(RealDisk::new(&config.data_dir)), &spec)?;
    directory.bind_to_node(find_node_index(&config, &spec)?)?;
    let mut file = WatermarkFile::open(&directory)?;
    file.save(imported.watermarks)?;
    Ok(file.get_watermarks())
}

/// The keys of the validators that genesis assigns to the identity in `key_file`.
fn find_public_keys(
    config: &NodeConfig,
    spec: &ChainSpec,
) -> anyhow::Result<BTreeSet<BlsPublicKey>> {
    let identity = NodeSecrets::read_file(&config.key_file)?.get_identity();
    let Some(index) = spec.genesis.nodes.iter().position(|node| node.identity == identity) else {
        anyhow::bail!("genesis assigns no validators to identity {identity} of key_file");
    };
    let validators = spec.genesis.validators.iter();
    let hosted = validators.filter(|validator| validator.node.to_usize() == index);
    Ok(hosted.map(|validator| validator.public_key).collect())
}
