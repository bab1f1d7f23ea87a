//! The height from which a node with archives prunes nothing, because no archive is known to have it.

use std::sync::atomic::Ordering;

use slotfin_types::Height;

use super::{ChainReader, block_file::list_file_heights};
use crate::{DataDirectory, Result};

impl DataDirectory {
    /// Makes this process keep every block from `height` on. By default there is no limit.
    pub fn set_pruning_limit(&self, height: Height) {
        self.pruning_limit.store(height.0, Ordering::SeqCst);
    }

    pub(crate) fn get_pruning_limit(&self) -> Height {
        Height(self.pruning_limit.load(Ordering::SeqCst))
    }
}

impl ChainReader {
    /// Raises the limit of [`DataDirectory::set_pruning_limit`] to `height`, and returns the limit.
    pub(crate) fn raise_pruning_limit(&self, height: Height) -> Height {
        Height(self.directory.pruning_limit.fetch_max(height.0, Ordering::SeqCst)).max(height)
    }

    /// The first height from `start` on that may have a block file, or `end` if that is lower.
    pub(crate) fn skip_absent_heights(&self, start: Height, end: Height) -> Result<Height> {
        let history = &self.get_view().history;
        let Some(range) = history.find_missing_range(start).filter(|_| start < end) else {
            return Ok(start);
        };
        let last = range.last.min(end - 1);
        let file_heights = list_file_heights(&*self.directory.disk, start..=last)?;
        Ok(file_heights.first().copied().unwrap_or(last + 1))
    }
}
