//! The paths inside a network's directory, and the lock that gives it to one launcher.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::Context as _;
use slotfin_types::directories::create_directories;

/// A locked network directory. The paths of a node are relative, as its configuration has them.
#[derive(Debug)]
pub(crate) struct Layout {
    root: PathBuf,
    _lock: File,
}

impl Layout {
    pub(crate) const SETTINGS_FILE: &str = "settings.json";
    pub(crate) const GENESIS_FILE: &str = "genesis.json";
    pub(crate) const ACCOUNTS_FILE: &str = "accounts.bin";
    pub(crate) const DATA_DIRECTORY: &str = "data";
    pub(crate) const AUDIT_DIRECTORY: &str = "audit";
    pub(crate) const SUBDIRECTORIES: [&str; 5] =
        [Self::DATA_DIRECTORY, Self::AUDIT_DIRECTORY, "keys", "faults", "logs"];

    /// Creates `directory` if needed, and locks it.
    pub(crate) fn open(directory: &Path) -> anyhow::Result<Self> {
        create_directories(directory)
            .with_context(|| format!("cannot create directory {}", directory.display()))?;
        let root = std::path::absolute(directory)?;
        let lock = File::open(&root).with_context(|| format!("cannot open {}", root.display()))?;
        lock.try_lock().with_context(|| format!("another launcher is using {}", root.display()))?;
        Ok(Self { root, _lock: lock })
    }

    pub(crate) fn get_root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn resolve_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.root.join(relative_path)
    }

    pub(crate) fn get_config_file(index: usize) -> String {
        format!("node-{index}.toml")
    }

    pub(crate) fn get_key_file(index: usize) -> String {
        format!("keys/node-{index}.key.json")
    }

    pub(crate) fn get_next_key_file(index: usize) -> String {
        format!("keys/node-{index}.next.key.json")
    }

    pub(crate) fn get_data_directory(index: usize) -> String {
        format!("{}/node-{index}", Self::DATA_DIRECTORY)
    }

    pub(crate) fn get_audit_file_name(index: usize) -> String {
        format!("node-{index}.jsonl")
    }

    pub(crate) fn get_audit_file(index: usize) -> String {
        format!("{}/{}", Self::AUDIT_DIRECTORY, Self::get_audit_file_name(index))
    }

    pub(crate) fn get_fault_file(index: usize) -> String {
        format!("faults/node-{index}.json")
    }

    pub(crate) fn get_log_file(index: usize) -> String {
        format!("logs/node-{index}.log")
    }
}
