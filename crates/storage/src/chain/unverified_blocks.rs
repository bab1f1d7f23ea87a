//! Reads every block of a directory that got the `data_loss` flag. A copy may lack blocks that its
//! commit record lists, and operators discard other copies once the node reports its history as held.

use std::sync::atomic::Ordering;

use slotfin_types::Height;

use super::{ChainReader, TIP_NAME, history::History};
use crate::{
    Disk, Result,
    disk::{open_if_present, open_or_create},
    double_buffer::read_newest_value,
};

/// An empty file that exists until all blocks are verified. It outlasts the flag.
const MARKER_NAME: &str = "unverified-blocks";

pub(crate) fn require_verification(disk: &dyn Disk) -> Result<()> {
    open_or_create(disk, MARKER_NAME)?;
    disk.sync_directory("")
}

impl ChainReader {
    /// Counts all stored blocks as unverified if the directory requires their verification. The
    /// caller must then repeat [`ChainReader::continue_verification`].
    pub fn start_verification(&self) -> Result<()> {
        if open_if_present(&*self.directory.disk, MARKER_NAME)?.is_some() {
            self.first_verified_height.store(self.get_tip().height.0 + 1, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Stored blocks below this height may be damaged.
    pub fn get_first_verified_height(&self) -> Height {
        Height(self.first_verified_height.load(Ordering::SeqCst))
    }

    /// The blocks that are missing, or not yet verified.
    pub fn count_missing_blocks(&self) -> u64 {
        // In this order, a block that is just found to be damaged counts at least once.
        let (end_height, view) = (self.get_first_verified_height(), self.get_view());
        let missing_counts = (view.history.missing_ranges.iter())
            .map(|range| (range.last + 1 - range.first.max(end_height).0).0);
        (end_height - view.history.first_retained_height.0.max(1)).0 + missing_counts.sum::<u64>()
    }

    /// Reads the unverified blocks from the highest down, which records damaged ones as missing. It
    /// stops at a block that cannot be identified or read yet.
    pub fn continue_verification(&self) -> Result<()> {
        let end_height = self.get_first_verified_height();
        if end_height == Height(0) {
            return Ok(());
        }
        for height in (self.get_first_retained_height().0.max(1)..end_height.0).rev() {
            if self.scrub_block(Height(height)).is_err() && self.is_stored(Height(height)) {
                return Ok(());
            }
            self.first_verified_height.store(height, Ordering::SeqCst);
        }
        // The next finalization saves the ranges that were found.
        let disk = &*self.directory.disk;
        let saved_ranges = read_newest_value::<History>(disk, TIP_NAME)?
            .map_or(Vec::new(), |history| history.missing_ranges);
        if self.get_missing_ranges().iter().all(|range| saved_ranges.contains(range)) {
            disk.remove_file(MARKER_NAME)?;
            self.first_verified_height.store(0, Ordering::SeqCst);
        }
        Ok(())
    }
}
