//! Reads the stored history slowly and forever. A read that fails its checksum makes the chain
//! fetch the block again, so corruption is repaired while peers still have intact copies.
//! It first links all headers to the tip, which records those that an earlier release did not, and
//! reads all blocks of a copied directory without a pause.

use std::time::Duration;

use slotfin_storage::ChainReader;
use slotfin_types::Height;

use crate::threads::LowPriority;

/// Newer blocks are probably in the page cache, so reading them would not test the disk.
const MIN_DEPTH: u64 = 1_024;
/// About four times the growth of the history at 3,000 payments a second.
const BYTES_PER_MS: u64 = 2_000;
const MIN_READ_INTERVAL_MS: u64 = 1_000;

pub(crate) fn start_scrub(reader: ChainReader) -> slotfin_storage::Result<()> {
    reader.start_verification()?;
    // With a random start, frequent restarts still cover all heights.
    let mut height = Height(rand::random_range(0..=reader.get_tip().height.0));
    LowPriority::Background.spawn_thread("scrub", move || {
        let last_heights =
            reader.list_stored_ranges().into_iter().map(|range| Height(*range.end()));
        let mut linked_headers =
            Vec::from_iter(last_heights.filter_map(|height| reader.read_header(height).ok()));
        loop {
            // It stops above a missing block or at a failed write, and continues from there.
            for linked_header in linked_headers.iter_mut().rev() {
                while let Ok(Some(parent)) = reader.link_parent(linked_header) {
                    *linked_header = parent;
                }
            }
            if let Err(error) = reader.continue_verification() {
                tracing::warn!(%error, "cannot record that all blocks are verified");
            }
            let interval_ms = read_next_block(&reader, &mut height) as u64 / BYTES_PER_MS;
            std::thread::sleep(Duration::from_millis(interval_ms.max(MIN_READ_INTERVAL_MS)));
        }
    });
    Ok(())
}

/// Advances `height` cyclically over the old blocks, reads that block and returns its size.
fn read_next_block(reader: &ChainReader, height: &mut Height) -> usize {
    let heights = reader.get_first_retained_height()..reader.get_tip().height - MIN_DEPTH;
    *height = Some(*height + 1).filter(|next| heights.contains(next)).unwrap_or(heights.start);
    reader.scrub_block(*height).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotfin_storage::{
        CertifiedCheckpoint, ChainStore, DataDirectory, Disk as _, MemoryDisk, OpenMode,
    };
    use slotfin_types::{Block, ChainSpec, Checkpoint, Genesis, NodeIndex, Round};

    use super::*;

    #[test]
    fn one_cycle_from_any_height_finds_a_corrupt_block() {
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
        let (mut header, mut blocks) = (spec.genesis_header, Vec::new());
        for _ in 0..MIN_DEPTH + 8 {
            (header.parent_root, header.height) = (header.compute_root(), header.height + 1);
            blocks.push(Arc::new(Block { header, ..Block::default() }));
        }
        let disk = MemoryDisk::default();
        let directory = DataDirectory::open(Arc::new(disk.clone()), &spec).unwrap();
        let checkpoint = Checkpoint { round: Round(2), root: header.compute_root() };
        let finality = CertifiedCheckpoint { checkpoint, certificate: Arc::default() };
        ChainStore::open(&directory).unwrap().0.finalize(&finality, &blocks).unwrap();
        let file = disk.open_file("blocks/00000000/000000000003.block", OpenMode::Update).unwrap();
        file.write_at(170, &[0xff; 4]).unwrap();

        for mut height in (0..12).map(Height) {
            let reader = ChainStore::open(&directory).unwrap().0.get_reader();
            (0..8).for_each(|_| _ = read_next_block(&reader, &mut height));
            let ranges = reader.get_missing_ranges();
            assert!(ranges.iter().map(|range| (range.first.0, range.last.0)).eq([(3, 3)]));
        }
    }
}
