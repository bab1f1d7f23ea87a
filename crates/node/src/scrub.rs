//! Reads the stored history slowly and forever. A read that fails its checksum makes the chain
//! fetch the block again, so corruption is repaired while peers still have intact copies.
//! It first links all headers to the tip, which records those that an earlier release did not, and
//! reads all blocks of a copied directory without a pause.

use std::{ops::Range, time::Duration};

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
    let mut remaining = list_old_heights(&reader);
    remaining.start = Height(rand::random_range(0..=reader.get_tip().height.0));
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
            let interval_ms = read_next_block(&reader, &mut remaining) as u64 / BYTES_PER_MS;
            std::thread::sleep(Duration::from_millis(interval_ms.max(MIN_READ_INTERVAL_MS)));
        }
    });
    Ok(())
}

fn list_old_heights(reader: &ChainReader) -> Range<Height> {
    reader.get_first_retained_height()..reader.get_tip().height - MIN_DEPTH
}

/// Reads the first block of `remaining`, the rest of a pass, and returns its size. The end of a pass
/// is fixed at its start, because the chain may grow faster than it is read.
fn read_next_block(reader: &ChainReader, remaining: &mut Range<Height>) -> usize {
    remaining.start = remaining.start.max(reader.get_first_retained_height());
    if remaining.is_empty() {
        *remaining = list_old_heights(reader);
    }
    let height = remaining.start;
    remaining.start = height + 1;
    reader.scrub_block(height).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotfin_storage::{
        CertifiedCheckpoint, ChainStore, DataDirectory, Disk as _, MemoryDisk, OpenMode,
    };
    use slotfin_types::{Block, ChainSpec, Checkpoint, Genesis, NodeIndex, Round};

    use super::*;

    fn finalize_blocks(store: &mut ChainStore, block_count: u64) {
        let (mut header, mut blocks) = (store.get_reader().get_tip(), Vec::new());
        for _ in 0..block_count {
            (header.parent_root, header.height) = (header.compute_root(), header.height + 1);
            blocks.push(Arc::new(Block { header, ..Block::default() }));
        }
        let checkpoint = Checkpoint { round: Round(2), root: header.compute_root() };
        let finality = CertifiedCheckpoint { checkpoint, certificate: Arc::default() };
        store.finalize(&finality, &blocks).unwrap();
    }

    #[test]
    fn one_cycle_from_any_height_finds_a_corrupt_block_however_fast_the_chain_grows() {
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
        let open_store = |disk: MemoryDisk| {
            ChainStore::open(&DataDirectory::open(Arc::new(disk), &spec).unwrap()).unwrap().0
        };
        let disk = MemoryDisk::default();
        finalize_blocks(&mut open_store(disk.clone()), MIN_DEPTH + 8);
        let file = disk.open_file("blocks/00000000/000000000003.block", OpenMode::Update).unwrap();
        file.write_at(170, &[0xff; 4]).unwrap();

        for (height, new_block_count) in (0..12).flat_map(|height| [(height, 0), (height, 2)]) {
            let mut store = open_store(disk.copy_deep());
            let reader = store.get_reader();
            let mut remaining = Height(height)..list_old_heights(&reader).end;
            for _ in 0..8 {
                read_next_block(&reader, &mut remaining);
                finalize_blocks(&mut store, new_block_count);
            }
            let ranges = reader.get_missing_ranges();
            assert!(ranges.iter().map(|range| (range.first.0, range.last.0)).eq([(3, 3)]));
        }
    }
}
