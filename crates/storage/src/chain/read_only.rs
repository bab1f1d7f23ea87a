//! Reads the finalized chain without a write, so its node may be running or the directory a backup.

use std::sync::Arc;

use slotfin_types::{Block, CertifiedCheckpoint, ChainSpec, Hash, Height};

use super::{
    ChainReader, HistoryError, TIP_NAME,
    block_file::{BlockFile, format_staged_path},
    history::{History, check_commit_record},
    linkage::GAP_PARENTS_NAME,
};
use crate::{
    DataDirectory, Disk, OpenMode, Result,
    account_keys::table::{KeyTable, TABLE_PATHS},
    data_directory::read_format_version,
    double_buffer::read_newest_value,
    error::tolerate_data_loss,
};

impl ChainReader {
    /// Like [`ChainReader::open_read_only`], without the lock. The node may later prune blocks.
    pub(crate) fn open_unlocked(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        read_format_version(&*disk, spec.chain_id)?;
        Self::from_commit_record(&DataDirectory::from_lock(disk, spec, Box::new(())))
    }

    /// The finalized chain of `directory`, without any recovery or other write. Fails if its newest
    /// commit record is lost.
    pub fn open_read_only(directory: &DataDirectory) -> Result<Self> {
        let reader = Self::from_commit_record(directory)?;
        check_commit_record(&*directory.disk, Some(&reader.get_view().history))?;
        Ok(reader)
    }

    fn from_commit_record(directory: &DataDirectory) -> Result<Self> {
        let mut directory = directory.to_read_only();
        let disk = directory.disk.clone();
        let history = read_newest_value(&*disk, TIP_NAME)?
            .unwrap_or_else(|| History::new(directory.genesis_header));
        if let Some(table) = KeyTable::open(&*disk, TABLE_PATHS[0])?
            && table.verify_entries(Some(table.count_entries()?)).is_ok()
        {
            directory = directory.with_loaded_keys(&table)?;
        }
        let gap_parents = read_newest_value(&*disk, GAP_PARENTS_NAME)?.unwrap_or_default();
        let mut reader = Self::from_parts(directory, history, gap_parents, Vec::new());
        reader.is_read_only = true;
        Ok(reader)
    }

    /// Opens the file for `height`, whose root `get_root` yields. A node renames a block after its
    /// commit, so a reader that has not recovered the directory may find it under either name.
    pub(super) fn open_named_file(
        &self,
        height: Height,
        mode: OpenMode,
        get_root: impl FnOnce() -> Result<Hash>,
    ) -> Result<BlockFile> {
        let disk = &*self.directory.disk;
        match BlockFile::open_finalized(disk, height, mode) {
            Err(error) if error.is_not_found() && self.is_read_only => {
                match BlockFile::open(disk, &format_staged_path(&get_root()?), mode) {
                    Err(error) if error.is_data_loss() => {
                        BlockFile::open_finalized(disk, height, mode)
                    }
                    result => result,
                }
            }
            result => result,
        }
    }

    pub(crate) fn check_stored(&self, height: Height) -> Result<(), HistoryError> {
        self.get_view().history.check_stored(height)
    }

    /// Unlike [`ChainReader::read_block`], it names the cause of a failure. A proof that the node is
    /// replacing is left out.
    pub(crate) fn read_block_with_proof(
        &self,
        height: Height,
    ) -> Result<(Block, Option<CertifiedCheckpoint>)> {
        let file = self.open_file(height, OpenMode::Read)?;
        let tip_proof = self.get_finality().filter(|_| height == self.get_tip().height);
        let proof = tip_proof.or(tolerate_data_loss(file.read_proof())?.flatten());
        Ok((file.read_block(&self.directory)?, proof))
    }
}
