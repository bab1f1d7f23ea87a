//! The paths that the configurations of a node and of a follower have in common.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{
    FollowerConfig,
    config::{parse_config_text, read_config_file},
};

/// What a command needs to read a chain without keys. The defaults are those of a follower.
#[derive(Serialize, Deserialize)]
#[serde(default)]
pub struct ChainFiles {
    /// The chain's `genesis.json`.
    pub genesis_file: PathBuf,
    /// The opening balances.
    pub accounts_file: PathBuf,
    /// A trusted checkpoint. A directory that has been started also holds its handovers.
    pub checkpoint_file: Option<PathBuf>,
    /// The directory of blocks and snapshots.
    pub data_dir: PathBuf,
}

impl Default for ChainFiles {
    fn default() -> Self {
        let FollowerConfig { genesis_file, accounts_file, data_dir, .. } = Default::default();
        Self { genesis_file, accounts_file, checkpoint_file: None, data_dir }
    }
}

impl ChainFiles {
    /// Reads the configuration of a node or a follower at `path`, and ignores its other keys.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut files: Self = read_config_file(path, parse_config_text)?;
        let required = [&mut files.genesis_file, &mut files.accounts_file, &mut files.data_dir];
        for file in required.into_iter().chain(&mut files.checkpoint_file) {
            *file = path.parent().unwrap_or(Path::new("")).join(&file);
        }
        Ok(files)
    }
}
