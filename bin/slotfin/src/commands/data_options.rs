//! The options by which the offline commands find a node's files.

use std::path::PathBuf;

use anyhow::Context as _;
use slotfin_crypto::NodeSecrets;
use slotfin_node::{NodeConfig, read_genesis};
use slotfin_types::{ChainSpec, NodeIndex};

/// Overrides work as in `slotfin node`, so that both use the same data directory.
#[derive(clap::Args)]
pub struct DataOptions {
    /// The node's TOML configuration file
    #[arg(long, env = "SLOTFIN_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Overrides genesis_file
    #[arg(long, env = "SLOTFIN_GENESIS_FILE", value_name = "FILE")]
    genesis_file: Option<PathBuf>,
    /// Overrides key_file
    #[arg(long, env = "SLOTFIN_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Overrides data_dir
    #[arg(long, env = "SLOTFIN_DATA_DIR", value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
}

impl DataOptions {
    /// Reads the configuration and its genesis.
    pub fn load_config(self) -> anyhow::Result<(NodeConfig, ChainSpec)> {
        let mut config = NodeConfig::read_file(&self.config)?;
        config.genesis_file = self.genesis_file.unwrap_or(config.genesis_file);
        config.key_file = self.key_file.unwrap_or(config.key_file);
        config.data_dir = self.data_dir.unwrap_or(config.data_dir);
        let spec = read_genesis(&config.genesis_file)?;
        Ok((config, spec))
    }
}

/// The index of the node whose keys are in `key_file`; `None` for an observer.
pub fn find_node_index(config: &NodeConfig, spec: &ChainSpec) -> anyhow::Result<Option<NodeIndex>> {
    let secrets = NodeSecrets::read_file(&config.key_file).context("cannot load key_file")?;
    Ok(spec.set.find_node(&secrets.get_identity()))
}
