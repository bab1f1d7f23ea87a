//! Keeps the index equal to the stored chain: new blocks, backfill, pruning and rebuilds.

use std::{path::PathBuf, sync::Arc};

use parking_lot::{Mutex, RwLock};
use slotfin_storage::{ChainReader, HistoryError};
use slotfin_types::{
    Height,
    statement::{Page, PageRequest},
};

use crate::{
    IndexError, file_checks::check_files, page::PageReader, panic_marker::mark_on_panic,
    store::Store,
};

/// A file in the database's directory, so that a rebuild removes it.
const PANIC_MARKER_NAME: &str = "panicked";

/// The account index of one chain. One thread calls [`AccountIndex::index_next_block`], and any
/// number call [`AccountIndex::read_page`].
pub struct AccountIndex {
    /// The directory of the database. Its siblings belong to the index too.
    directory: PathBuf,
    reader: ChainReader,
    /// Readers hold the lock, so that no handle outlives the closing of the store.
    store: RwLock<Option<Arc<Store>>>,
    /// A failure that a reader met.
    read_error: Mutex<Option<IndexError>>,
}

impl AccountIndex {
    /// The index in `directory` for the chain of `reader`. Opens nothing yet.
    pub fn new(directory: PathBuf, reader: ChainReader) -> Self {
        Self {
            directory: directory.join("database"),
            reader,
            store: RwLock::default(),
            read_error: Mutex::default(),
        }
    }

    /// The first payments of `request`. Fails if the first unsearched block is unavailable, or if
    /// too many are not yet indexed.
    pub fn read_page(&self, request: &PageRequest) -> Result<Page, HistoryError> {
        mark_on_panic(&self.get_marker_path(), || {
            PageReader::new(&self.reader, self.store.read().as_deref(), &self.read_error, request)
                .read_page()
        })
    }

    /// Indexes the highest stored block that is not yet covered, and returns whether there was one.
    /// After an error, the next call opens the index again, or starts to rebuild it.
    pub fn index_next_block(&self) -> Result<bool, IndexError> {
        let read_error = self.read_error.lock().take();
        let update_store = || mark_on_panic(&self.get_marker_path(), || self.update_store());
        read_error.map_or_else(update_store, Err).or_else(|error| {
            let store = self.store.write().take();
            drop(store);
            if error.needs_rebuild() {
                // A partly removed directory must not pass for an index.
                let discarded_directory = self.directory.with_extension("discarded");
                let _ = std::fs::remove_dir_all(&discarded_directory);
                std::fs::rename(&self.directory, &discarded_directory)?;
                std::fs::remove_dir_all(&discarded_directory)?;
            }
            Err(error)
        })
    }

    /// Undetected damage may cause a panic inside the database. That must not repeat at each start.
    fn get_marker_path(&self) -> PathBuf {
        self.directory.join(PANIC_MARKER_NAME)
    }

    fn update_store(&self) -> Result<bool, IndexError> {
        let store = self.store.read().clone();
        let store = store.map_or_else(|| self.open_store(), Ok)?;
        let first_retained_height = self.reader.get_first_retained_height();
        store.prune_below(first_retained_height)?;
        let stored_heights = first_retained_height..self.reader.get_tip().height + 1;
        let mut skipped_heights = store.get_coverage().heights;
        skipped_heights.extend(
            self.reader.get_missing_ranges().iter().map(|range| range.first..range.last + 1),
        );
        let gap = skipped_heights.gaps(&stored_heights).last();
        // The reader has an unreadable block repaired, and a later call finds it again.
        match gap.and_then(|gap| self.reader.read_block(gap.end - 1).ok()) {
            Some(block) => store.add_block(&block).map(|()| true),
            None => Ok(false),
        }
    }

    fn open_store(&self) -> Result<Arc<Store>, IndexError> {
        if self.get_marker_path().exists() {
            return Err(IndexError::Panicked);
        }
        std::fs::create_dir_all(&self.directory)?;
        check_files(&self.directory)?;
        let store = Arc::new(Store::open(&self.directory)?);
        let read_root =
            |height: Height| self.reader.read_header(height).map(|header| header.compute_root());
        // After a restore, the chain may be shorter than the indexed one, or another one.
        if let Some((height, root)) = store.get_coverage().highest_block
            && read_root(height) != Ok(root)
        {
            return Err(IndexError::Mismatch(height));
        }
        *self.store.write() = Some(store.clone());
        Ok(store)
    }
}
