//! A follower's TOML configuration. `docs/followers.md` describes each key.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_chain::ChainConfig;
use slotfin_client::{normalize_url, redact_url};

use crate::{
    ApiConfig,
    archives::{check_locations, resolve_locations},
    config::{check_clock_advance, parse_config_text, read_config_file, resolve_config_paths},
    memory_budget::MemoryConfig,
};

const MAX_UPSTREAMS: usize = 16;

/// The configuration of one follower.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FollowerConfig {
    /// The URLs of the nodes and followers from which it syncs.
    pub upstreams: Vec<String>,
    /// The chain's `genesis.json`.
    pub genesis_file: PathBuf,
    /// The opening balances that genesis commits to.
    pub accounts_file: PathBuf,
    /// A trusted checkpoint. The file must exist, because retired keys can forge a history.
    pub checkpoint_file: PathBuf,
    /// The directory of blocks, snapshots and the account index.
    pub data_dir: PathBuf,
    /// Added to the system clock. It must equal that of the network's nodes.
    pub clock_advance_ms: u64,
    /// The HTTP server.
    pub api: ApiConfig,
    /// Snapshots and pruning.
    pub chain: ChainConfig,
    /// The memory for buffers.
    pub memory: MemoryConfig,
}

impl Default for FollowerConfig {
    fn default() -> Self {
        Self {
            upstreams: Vec::new(),
            genesis_file: "genesis.json".into(),
            accounts_file: "accounts.bin".into(),
            checkpoint_file: "checkpoint.json".into(),
            data_dir: "follower-data".into(),
            clock_advance_ms: 0,
            api: ApiConfig::default(),
            chain: ChainConfig::default(),
            memory: MemoryConfig::default(),
        }
    }
}

impl FollowerConfig {
    /// Reads the file at `path`. Relative paths, the defaults included, are relative to its directory.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut config = read_config_file(path, |text| {
            let config: Self = parse_config_text(text)?;
            check_clock_advance(config.clock_advance_ms)?;
            check_locations(&config.chain).map(|()| config)
        })?;
        let Self { genesis_file, accounts_file, checkpoint_file, data_dir, api, .. } = &mut config;
        let paths = [genesis_file, accounts_file, checkpoint_file, data_dir];
        let base_directory = path.parent().unwrap_or(Path::new(""));
        resolve_config_paths(base_directory, paths, api);
        resolve_locations(base_directory, &mut config.chain);
        Ok(config)
    }

    /// The base URLs of `upstreams`, which may hold passwords.
    pub(super) fn normalize_upstreams(&self) -> anyhow::Result<Vec<String>> {
        ensure!(
            (1..=MAX_UPSTREAMS).contains(&self.upstreams.len()),
            "upstreams has {} URLs, expected 1 to {MAX_UPSTREAMS}",
            self.upstreams.len()
        );
        let mut locations = HashSet::new();
        let normalize = |(index, text): (usize, &String)| {
            let url = normalize_url(text).with_context(|| format!("invalid upstreams[{index}]"))?;
            let location = redact_url(&url);
            ensure!(
                locations.insert(location.clone()),
                "upstreams[{index}] {location} repeats an earlier URL"
            );
            Ok(url)
        };
        self.upstreams.iter().enumerate().map(normalize).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_upstream_and_never_its_password() {
        for (urls, expected) in [
            (vec![], "upstreams has 0 URLs"),
            (vec!["a:1"; 17], "upstreams has 17 URLs"),
            (vec!["a:1", "ftp://user:secret@b"], "invalid upstreams[1]"),
            (vec!["a:1", "http://user:secret@A:1/"], "upstreams[1] http://a:1 repeats"),
        ] {
            let upstreams = urls.into_iter().map(String::from).collect();
            let config = FollowerConfig { upstreams, ..FollowerConfig::default() };
            let error = format!("{:#}", config.normalize_upstreams().unwrap_err());
            assert!(error.contains(expected) && !error.contains("secret"), "{error}");
        }
    }
}
