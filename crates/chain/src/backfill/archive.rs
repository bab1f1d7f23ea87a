//! Reads missing blocks from an archive. A driver runs this on a thread of its own, so that nothing
//! waits for an archive, and passes the results to the chain, which writes them.
//!
//! An archive is untrusted. A block counts only if headers link it to the top of its missing range.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
};

use slotfin_storage::{Archive, ArchiveFile, MissingRange, StorageError};
use slotfin_types::{BlockHeader, Hash, Height};

use super::{MAX_SPLIT_RANGE_COUNT, WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT};
use crate::{ChainInput, ChainView, finality::is_possible_round, job::FetchedBlock};

/// Verified blocks from an archive, descending: the argument of `ChainInput::ArchivedBlocks`.
#[derive(Debug)]
pub struct ArchivedBlocks {
    pub(crate) blocks: VecDeque<FetchedBlock>,
    /// The chain drops it once it has written the blocks.
    _completion: mpsc::Sender<()>,
}

struct PassState<'a> {
    view: &'a ChainView,
    archive: &'a Archive,
    send_input: &'a dyn Fn(ChainInput),
    blocks: VecDeque<FetchedBlock>,
    /// Disconnects when the previous blocks are written.
    pending_write: Option<mpsc::Receiver<()>>,
    block_count: u64,
    first_error: Option<StorageError>,
}

impl ChainView {
    /// Passes the missing blocks that `archive` has to `send_input`, newest first. Once the chain has
    /// written them, it returns their number and the first failure. It continues below a block or file
    /// that fails, and ends at an outage of the whole archive.
    pub fn read_missing_blocks(
        &self,
        archive: &Archive,
        send_input: &dyn Fn(ChainInput),
    ) -> (u64, Option<StorageError>) {
        let (blocks, block_count, pending_write, first_error) = Default::default();
        let mut pass = PassState {
            view: self,
            archive,
            send_input,
            blocks,
            block_count,
            pending_write,
            first_error,
        };
        let mut ranges = self.get_reader().get_missing_ranges().into_iter().rev();
        let last_error = ranges.try_for_each(|range| pass.read_range(range)).err();
        pass.flush_blocks();
        pass.wait_for_write();
        (pass.block_count, last_error.or(pass.first_error))
    }
}

impl<'a> PassState<'a> {
    fn wait_for_write(&mut self) {
        self.pending_write.take().map(|receiver| receiver.recv());
    }

    fn flush_blocks(&mut self) {
        if !self.blocks.is_empty() {
            self.wait_for_write();
            let ((sender, receiver), blocks) = (mpsc::channel(), std::mem::take(&mut self.blocks));
            self.block_count += blocks.len() as u64;
            self.pending_write = Some(receiver);
            (self.send_input)(ChainInput::ArchivedBlocks(ArchivedBlocks {
                blocks,
                _completion: sender,
            }));
        }
    }

    /// Records damage to the archive and maps it to `None`.
    fn skip_damage<T>(
        &mut self,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        match result {
            Err(error) if self.archive.is_file_failure(&error) => {
                self.first_error.get_or_insert(error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn read_range(&mut self, range: MissingRange) -> Result<(), StorageError> {
        let (index, reader) = (self.archive.get_index(), self.view.get_reader());
        let first_height = range.first.max(index.first_height);
        if first_height > index.height {
            return Ok(());
        }
        let mut root = range.last_root;
        // `None` for a damaged file, with the file's first height.
        let mut file: Option<(Height, Option<ArchiveFile<'a>>)> = None;
        let mut is_child_skipped = false;
        for height in (first_height.0..=range.last.0).rev().map(Height) {
            // A peer may have supplied it meanwhile.
            let is_needed = height <= index.height && reader.is_missing(height);
            if is_needed && file.as_ref().is_none_or(|(first, _)| height < *first) {
                let opened = self.skip_damage(self.archive.open_file(height))?;
                let first = self.archive.find_first_height(height);
                file = Some((first, opened.map(ArchiveFile::with_read_ahead)));
            }
            let opened = file.as_mut().and_then(|(_, file)| file.as_mut()).filter(|_| is_needed);
            let result = opened.map(|file| read_block(self.view, file, height, root)).transpose();
            // Each further block of the file could cost a timeout.
            if let Some((_, file)) = &mut file
                && result.as_ref().is_err_and(|error| !error.is_unreadable())
            {
                *file = None;
            }
            let block = self.skip_damage(result)?.flatten();
            // The backfill from peers records the headers of the blocks that it skips.
            let header = block.as_ref().map(|fetched| fetched.block.header);
            let Some(BlockHeader { parent_root, .. }) =
                header.or_else(|| reader.find_header(height, root))
            else {
                break;
            };
            let is_split = std::mem::replace(&mut is_child_skipped, block.is_none());
            if let Some(block) = block {
                if is_split && reader.get_missing_ranges().len() >= MAX_SPLIT_RANGE_COUNT {
                    break;
                }
                self.add_block(block);
            }
            root = parent_root;
        }
        Ok(())
    }

    fn add_block(&mut self, block: FetchedBlock) {
        self.blocks.push_back(block);
        let payment_counts = self.blocks.iter().map(|fetched| fetched.block.header.payment_count);
        if self.blocks.len() >= WINDOW_BLOCK_COUNT
            || payment_counts.sum::<u32>() >= WINDOW_PAYMENT_COUNT
        {
            self.flush_blocks();
        }
    }
}

/// The block with `root` at `height` of `file`, after the checks of a block from a peer.
fn read_block(
    view: &ChainView,
    file: &mut ArchiveFile,
    height: Height,
    root: Hash,
) -> Result<FetchedBlock, StorageError> {
    let (epochs, header) = (view.get_epochs(), file.get_header(height));
    if header.compute_root() != root {
        return Err(file.create_error(format!("its block {height} is not in this node's chain")));
    }
    let (block, proof) = file.read_block(height)?;
    let create_error = |part| file.create_error(format!("the {part} of block {height} is invalid"));
    if block.change.as_ref().is_some_and(|signed| !epochs.is_valid_change(signed, true)) {
        return Err(create_error("change"));
    }
    let proof = proof
        .filter(|proof| is_possible_round(epochs.get_sets(), &header, proof.checkpoint.round))
        .map(|proof| epochs.verify_finality_proof(&proof).ok_or_else(|| create_error("proof")));
    let (block, proof) = (Arc::new(block), proof.transpose()?);
    Ok(FetchedBlock { block, proof, prepared_payments: Arc::default() })
}
