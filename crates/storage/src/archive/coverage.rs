//! Finds out which of a node's blocks its archives can serve, and lets the node prune only those.
//!
//! An index proves nothing. The table of a file shows that the file is complete and of the node's
//! chain, and the records of its blocks are read once, when the node is about to prune them.

use slotfin_types::{BlockHeader, Height};

use super::Archive;
use crate::{ChainReader, Result, StorageError};

/// What one process has found in its archives.
#[derive(Default)]
pub struct ArchiveCoverage {
    /// Each lower block that the node holds is in the table of an archived file.
    listed_end: Height,
}

/// The result of [`ArchiveCoverage::check_archives`].
pub struct CoverageReport {
    /// The archives have the files of all blocks that the node holds up to this height.
    pub archived_height: Height,
    /// The number of heights that are due for pruning, and stay because no archive has served them.
    pub delayed_block_count: u64,
    /// The failure of each archive that lists a block and cannot serve it.
    pub errors: Vec<Option<StorageError>>,
}

struct CoveragePass<'a> {
    reader: &'a ChainReader,
    archives: &'a [Option<&'a Archive>],
    should_continue: &'a dyn Fn() -> bool,
    errors: Vec<Option<StorageError>>,
}

impl ArchiveCoverage {
    /// Raises the [pruning limit](crate::DataDirectory::set_pruning_limit) of `reader` towards
    /// `pruning_height`, the lowest height that the node would keep without archives. An archive that
    /// could not be opened is `None`. It calls `should_continue` before each file.
    pub fn check_archives(
        &mut self,
        reader: &ChainReader,
        archives: &[Option<&Archive>],
        pruning_height: Height,
        should_continue: &dyn Fn() -> bool,
    ) -> CoverageReport {
        let errors = archives.iter().map(|_| None).collect();
        let mut pass = CoveragePass { reader, archives, should_continue, errors };
        let start = reader.raise_pruning_limit(reader.get_first_retained_height().max(Height(1)));
        let limit = pass.find_covered_end(start, pruning_height, pruning_height, true);
        reader.raise_pruning_limit(limit);
        // A gap below an archive hides none of its blocks.
        let first_heights = archives.iter().flatten().map(|it| it.get_index().first_height);
        let skipped_end = first_heights.fold(pruning_height, Height::max);
        let (start, end) = (self.listed_end.max(limit), reader.get_tip().height + 1);
        self.listed_end = pass.find_covered_end(start, end, skipped_end, false);
        CoverageReport {
            archived_height: self.listed_end - 1,
            delayed_block_count: pruning_height.0.saturating_sub(limit.0),
            errors: pass.errors,
        }
    }
}

impl CoveragePass<'_> {
    /// The first height from `start` on that no archive serves, or one from `end` on. Below
    /// `skipped_end`, a height for which the node has no file needs no archive.
    fn find_covered_end(
        &mut self,
        mut start: Height,
        end: Height,
        skipped_end: Height,
        reads_blocks: bool,
    ) -> Height {
        loop {
            start = self.reader.skip_absent_heights(start, skipped_end).unwrap_or(start);
            if start >= end || !(self.should_continue)() {
                return start;
            }
            let next_start =
                self.archives.iter().zip(&mut self.errors).find_map(|(archive, error)| {
                    let archive = archive.filter(|it| error.is_none() && it.lists_height(start))?;
                    let result = archive.find_served_end(self.reader, start, end, reads_blocks);
                    result.map_err(|cause| *error = Some(cause)).ok()
                });
            let Some(next_start) = next_start else { return start };
            start = next_start;
        }
    }
}

impl Archive {
    fn lists_height(&self, height: Height) -> bool {
        (self.get_index().first_height..=self.get_index().height).contains(&height)
    }

    /// The end of the run of the node's blocks that the file of `start` serves from there. Fails if it
    /// does not serve `start`. A block whose header the node lacks counts only below `end`.
    fn find_served_end(
        &self,
        reader: &ChainReader,
        start: Height,
        end: Height,
        reads_blocks: bool,
    ) -> Result<Height> {
        let mut file = self.open_file(start)?;
        let mut headers = file.list_headers();
        headers.retain(|header| header.height >= start);
        let compare_header = |header: &BlockHeader| {
            reader.read_retained_header(header.height).map(|own_header| own_header == *header)
        };
        // The table links the other headers to its last one.
        let header_count = match headers.last().and_then(compare_header) {
            Some(true) => headers.len(),
            _ => (headers.iter())
                .take_while(|header| compare_header(header).unwrap_or(header.height < end))
                .count(),
        };
        if header_count == 0 {
            return Err(file.create_error(format!("its block {start} is not in this node's chain")));
        }
        let mut served_end = start + header_count as u64;
        if reads_blocks {
            // A damaged first block fails each repetition before the whole file is read.
            file.verify_checksums(start)?;
            let mut file = file.with_read_ahead();
            for height in (start.0 + 1..served_end.0).rev().map(Height) {
                match file.verify_checksums(height) {
                    Err(error) if error.is_unreadable() => served_end = height,
                    result => result?,
                }
            }
        }
        Ok(served_end)
    }
}
