//! Reads the finalized chain of a directory whose node may be running. Nothing here writes.

use std::sync::Arc;

use slotfin_types::{Block, BlockHeader, CertifiedCheckpoint, ChainSpec, Height};

use super::{
    ChainReader, HistoryError, TIP_NAME,
    block_file::{BlockFile, format_staged_path},
    history::History,
    linkage::GAP_PARENTS_NAME,
};
use crate::{
    DataDirectory, Disk, OpenMode, Result,
    account_keys::table::{KeyTable, TABLE_PATHS},
    data_directory::read_format_version,
    double_buffer::read_newest_value,
    error::tolerate_data_loss,
};

/// The highest block up to `tip` that has its final name. A node renames blocks after their commit.
fn find_renamed_tip(directory: &DataDirectory, tip: BlockHeader) -> Option<BlockHeader> {
    let (disk, mut height, mut root) = (&*directory.disk, tip.height, tip.compute_root());
    while let Ok(staged) = BlockFile::open(disk, &format_staged_path(&root), OpenMode::Read) {
        (height, root) = (height - 1, staged.summary.header.parent_root);
    }
    if height == Height(0) {
        return Some(directory.genesis_header);
    }
    let file = BlockFile::open_finalized(disk, height, OpenMode::Read);
    Some(file.and_then(|file| file.check_root(root)).ok()?.summary.header)
}

impl ChainReader {
    /// The chain on `disk` at this instant. The node may later prune its blocks.
    pub(crate) fn open_unlocked(disk: Arc<dyn Disk>, spec: &ChainSpec) -> Result<Self> {
        read_format_version(&*disk, spec.chain_id)?;
        let mut directory = DataDirectory::from_lock(disk.clone(), spec, Box::new(()));
        let mut history = read_newest_value(&*disk, TIP_NAME)?
            .unwrap_or_else(|| History::new(spec.genesis_header));
        if let Some(tip) = find_renamed_tip(&directory, history.tip).filter(|it| *it != history.tip)
        {
            (history.tip, history.finality) = (tip, None);
        }
        if let Some(table) = KeyTable::open(&*disk, TABLE_PATHS[0])?
            && tolerate_data_loss(table.verify_entries(Some(table.count_entries()?)))?.is_some()
        {
            directory = directory.with_loaded_keys(&table)?;
        }
        let gap_parents = read_newest_value(&*disk, GAP_PARENTS_NAME)?.unwrap_or_default();
        Ok(Self::from_parts(directory, history, gap_parents, Vec::new()))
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
