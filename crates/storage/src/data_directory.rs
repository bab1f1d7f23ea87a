//! Guards a data directory: one process, one chain, one format version.
//!
//! The version and the chain id are the *name* of an empty marker file. It is created atomically,
//! and no corruption of file contents can make a directory pass for another chain's or the reverse.

use std::sync::Arc;

use slotfin_types::{BlockHeader, ChainSpec, Hash};

use crate::{Disk, DiskLock, OpenMode, Result, StorageError};

/// The version of every file format in the directory.
const FORMAT_VERSION: u32 = 1;
/// The entries that show that a directory holds a chain's data.
const DATA_NAMES: [&str; 5] = ["blocks", "intake", "snapshots", "tip.0", "watermarks.0"];

/// A locked data directory of one chain. The lock lasts until all clones, and all stores opened
/// from them, are dropped.
#[derive(Clone)]
pub struct DataDirectory {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) chain_id: Hash,
    pub(crate) genesis_header: BlockHeader,
    _lock: Arc<DiskLock>,
}

fn parse_marker_name(name: &str) -> Option<(u32, Hash)> {
    let (version, chain_id) = name.strip_prefix("format-")?.split_once("-chain-")?;
    Some((version.parse().ok()?, chain_id.parse().ok()?))
}

/// Whether `disk` has a marker. Fails if a marker has another version or chain id.
fn check_marker(disk: &dyn Disk, expected: Hash) -> Result<bool> {
    let names = disk.list_directory("")?;
    let markers: Vec<_> = names.iter().filter_map(|name| parse_marker_name(name)).collect();
    let path = disk.resolve_path("");
    if let Some(&(found, _)) = markers.iter().find(|(version, _)| *version != FORMAT_VERSION) {
        return Err(StorageError::UnsupportedVersion { path, found, expected: FORMAT_VERSION });
    }
    if let Some(&(_, found)) = markers.iter().find(|(_, chain_id)| *chain_id != expected) {
        return Err(StorageError::ChainMismatch { path, found, expected });
    }
    Ok(!markers.is_empty())
}

impl DataDirectory {
    /// Locks the directory, and initializes it if it holds no data. A directory that is in use,
    /// or of another chain or format version, is refused and left unchanged.
    pub fn open(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        disk.create_directory("")?;
        let directory = Self::acquire_lock(disk.clone(), spec)?;
        if !check_marker(&*disk, spec.chain_id)? {
            let marker_name = format!("format-{FORMAT_VERSION}-chain-{}", spec.chain_id);
            let is_data = |name: &String| DATA_NAMES.contains(&name.as_str());
            if let Some(name) = disk.list_directory("")?.into_iter().find(is_data) {
                let description = format!(
                    "it contains {name:?} but no marker file, so its chain is unknown; empty the \
                     directory or, if the data is of this chain, create an empty file {marker_name}"
                );
                return Err(StorageError::from_corruption(disk.resolve_path(""), description));
            }
            disk.open_file(&marker_name, OpenMode::Create)?;
        }
        disk.sync_directory("")?;
        Ok(directory)
    }

    /// Like [`DataDirectory::open`], but writes nothing and refuses an uninitialized directory.
    pub fn open_existing(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        let directory = Self::acquire_lock(disk.clone(), spec)?;
        if !check_marker(&*disk, spec.chain_id)? {
            let description = "it is not a slotfin data directory: it has no marker file".into();
            return Err(StorageError::from_corruption(disk.resolve_path(""), description));
        }
        Ok(directory)
    }

    fn acquire_lock(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        let lock = Arc::new(disk.acquire_lock()?);
        Ok(Self { disk, chain_id: spec.chain_id, genesis_header: spec.genesis_header, _lock: lock })
    }
}
