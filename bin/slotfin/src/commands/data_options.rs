//! The options by which the offline commands find a node's files.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::Context as _;
use slotfin_crypto::NodeSecrets;
use slotfin_node::{ChainFiles, FollowerConfig, NodeConfig, read_checkpoint, read_genesis};
use slotfin_storage::{
    DataDirectory, Disk, EpochStore, ReadOnlyDisk, RealDisk, view_committed_update,
};
use slotfin_types::{ChainSpec, Epoch, NodeIndex, ValidatorSets};

/// Overrides work as in `slotfin node`, so that both use the same data directory.
#[derive(clap::Args)]
pub struct DataOptions {
    /// The TOML configuration file of the node or follower
    #[arg(long, env = "SLOTFIN_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Overrides genesis_file
    #[arg(long, env = "SLOTFIN_GENESIS_FILE", value_name = "FILE")]
    genesis_file: Option<PathBuf>,
    /// Overrides key_file and key_command
    #[arg(long, env = "SLOTFIN_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Overrides data_dir
    #[arg(long, env = "SLOTFIN_DATA_DIR", value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// Overrides audit_log
    #[arg(long, env = "SLOTFIN_AUDIT_LOG", value_name = "FILE")]
    audit_log: Option<PathBuf>,
}

/// A follower has the files of a node without keys.
fn convert_to_node_config(follower: FollowerConfig) -> NodeConfig {
    NodeConfig {
        genesis_file: follower.genesis_file,
        accounts_file: follower.accounts_file,
        key_file: None,
        key_command: None,
        next_key_file: None,
        next_key_command: None,
        base_directory: PathBuf::new(),
        checkpoint_file: Some(follower.checkpoint_file),
        data_dir: follower.data_dir,
        audit_log: None,
        fault_file: None,
        forced_network_size: None,
        clock_advance_ms: follower.clock_advance_ms,
        network: Default::default(),
        api: follower.api,
        protocol: Default::default(),
        chain: follower.chain,
        memory: follower.memory,
    }
}

impl DataOptions {
    /// Reads the configuration and its genesis.
    pub fn load_config(self) -> anyhow::Result<(NodeConfig, ChainSpec)> {
        let mut config = NodeConfig::read_file(&self.config).or_else(|error| {
            let follower = FollowerConfig::read_file(&self.config).ok();
            let follower = follower.filter(|follower| !follower.upstreams.is_empty());
            follower.map(convert_to_node_config).ok_or(error)
        })?;
        config.genesis_file = self.genesis_file.unwrap_or(config.genesis_file);
        config.override_key_file(self.key_file);
        config.data_dir = self.data_dir.unwrap_or(config.data_dir);
        config.audit_log = self.audit_log.or(config.audit_log);
        let spec = read_genesis(&config.genesis_file)?;
        Ok((config, spec))
    }
}

/// The options of a command that needs no keys, and so also works for a follower.
#[derive(clap::Args)]
pub struct ChainOptions {
    /// The TOML configuration file of a node or a follower
    #[arg(long, env = "SLOTFIN_CONFIG", value_name = "FILE", required_unless_present = "data_dir")]
    config: Option<PathBuf>,
    /// Overrides genesis_file [default: genesis.json]
    #[arg(long, env = "SLOTFIN_GENESIS_FILE", value_name = "FILE")]
    genesis_file: Option<PathBuf>,
    /// Overrides accounts_file [default: accounts.bin]
    #[arg(long, env = "SLOTFIN_ACCOUNTS_FILE", value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    /// Overrides data_dir
    #[arg(long, env = "SLOTFIN_DATA_DIR", value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
}

impl ChainOptions {
    /// The paths, genesis, and the validator sets as [`load_sets`] gives them.
    pub fn load_chain(self) -> anyhow::Result<(ChainFiles, ChainSpec, ValidatorSets)> {
        let mut files =
            self.config.as_deref().map_or(Ok(Default::default()), ChainFiles::read_file)?;
        files.genesis_file = self.genesis_file.unwrap_or(files.genesis_file);
        files.accounts_file = self.accounts_file.unwrap_or(files.accounts_file);
        files.data_dir = self.data_dir.unwrap_or(files.data_dir);
        let spec = read_genesis(&files.genesis_file)?;
        let sets = load_trusted_sets(files.checkpoint_file.as_deref(), &spec, &files.data_dir)?;
        Ok((files, spec, sets))
    }
}

/// The files of the data directory or backup at `path`, which may be on read-only storage.
pub fn open_for_reading(path: &Path) -> anyhow::Result<Arc<dyn Disk>> {
    Ok(Arc::new(ReadOnlyDisk(view_committed_update(Arc::new(RealDisk::new(path)))?)))
}

/// The validator sets that genesis, `checkpoint_file` and the handovers in `data_directory` give.
pub fn load_sets(
    config: &NodeConfig,
    spec: &ChainSpec,
    data_directory: &Path,
) -> anyhow::Result<ValidatorSets> {
    load_trusted_sets(config.checkpoint_file.as_deref(), spec, data_directory)
}

fn load_trusted_sets(
    checkpoint_file: Option<&Path>,
    spec: &ChainSpec,
    data_directory: &Path,
) -> anyhow::Result<ValidatorSets> {
    let spec = Arc::new(spec.clone());
    let sets = match checkpoint_file {
        Some(path) => read_checkpoint(spec, path)
            .with_context(|| format!("cannot load checkpoint_file {}", path.display()))?,
        None => spec.into(),
    };
    EpochStore::from_disk(open_for_reading(data_directory)?).load_handovers(&sets)?;
    Ok(sets)
}

/// The current keys and any next ones. A process has one configuration, and reads them once, because a
/// `key_command` may prompt for a passphrase.
pub fn load_secrets(config: &NodeConfig) -> anyhow::Result<&'static [NodeSecrets]> {
    static SECRETS: OnceLock<Vec<NodeSecrets>> = OnceLock::new();
    match SECRETS.get() {
        Some(secrets) => Ok(secrets),
        None => config.read_secrets().map(|secrets| &SECRETS.get_or_init(|| secrets)[..]),
    }
}

/// Records the configured keys and `node` in `directory`, as the start of a node does.
pub fn bind_directory(
    directory: &DataDirectory,
    config: &NodeConfig,
    sets: &ValidatorSets,
    node: Option<NodeIndex>,
) -> anyhow::Result<()> {
    let identities = load_secrets(config)?.iter().map(NodeSecrets::get_identity).collect();
    directory.bind_to_identities(identities, sets)?;
    Ok(directory.bind_to_node(node)?)
}

/// The index that any of `sets` gives to the current or the next keys; `None` for an observer.
pub fn find_node_index(
    config: &NodeConfig,
    sets: &ValidatorSets,
) -> anyhow::Result<Option<NodeIndex>> {
    let (indexes, held_secrets) = (sets.map_identities(), load_secrets(config)?.iter());
    // A node that has left and joined again has a higher index than before.
    Ok(held_secrets.filter_map(|secrets| indexes.get(&secrets.get_identity()).copied()).max())
}

/// [`find_node_index`], or the owner of `data_directory` for keys that have had that index, and for
/// validator keys that a change after its last handover may have introduced.
/// The node checks that owner once it has learned its index.
pub fn find_directory_owner(
    config: &NodeConfig,
    sets: &ValidatorSets,
    data_directory: &Path,
) -> anyhow::Result<Option<NodeIndex>> {
    let index = find_node_index(config, sets)?;
    let secrets = &load_secrets(config)?[0];
    let owner = DataDirectory::read_owner(&RealDisk::new(data_directory))?;
    let mut specs = (0..).map_while(|epoch| sets.get_for_epoch(Epoch(epoch)));
    let has_had_index =
        specs.any(|spec| owner.is_some() && spec.set.find_node(&secrets.get_identity()) == owner);
    let may_get_index = index.is_none()
        && secrets.check_validators(&sets.get_latest(), NodeIndex::OBSERVER).is_err();
    Ok(if has_had_index || may_get_index { owner } else { index })
}
