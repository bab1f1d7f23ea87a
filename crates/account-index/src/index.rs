//! Keeps the index equal to the stored chain: new blocks, backfill, pruning and rebuilds.

use std::{path::PathBuf, sync::Arc};

use parking_lot::{Mutex, RwLock};
use slotfin_storage::{ChainReader, HistoryError};
use slotfin_types::{
    Height,
    statement::{Page, PageRequest},
};

use crate::{
    IndexError,
    directory::{discard_database, prepare_database},
    file_checks::check_files,
    page::PageReader,
    panic_isolation::PanicMonitor,
    store::Store,
};

/// Each panic leaks the memory, descriptors and threads of one open database.
const MAX_PANICS: usize = 3;

/// The account index of one chain. One thread calls [`AccountIndex::index_next_block`], and any
/// number call [`AccountIndex::read_page`].
pub struct AccountIndex {
    directory: PathBuf,
    reader: ChainReader,
    /// Readers hold the lock, so that no handle outlives the closing of the store.
    store: RwLock<Option<Arc<Store>>>,
    /// A failure that a reader met.
    read_error: Mutex<Option<IndexError>>,
    /// The directory of each database that is open, or that a panic has left open.
    monitors: Mutex<Vec<(PathBuf, Arc<PanicMonitor>)>>,
}

impl AccountIndex {
    /// The index in `directory` for the chain of `reader`. Opens nothing yet.
    pub fn new(directory: PathBuf, reader: ChainReader) -> Self {
        Self {
            directory,
            reader,
            store: RwLock::default(),
            read_error: Mutex::default(),
            monitors: Mutex::default(),
        }
    }

    /// The first payments of `request`. Fails if the first unsearched block is unavailable, or if
    /// too many are not yet indexed.
    pub fn read_page(&self, request: &PageRequest) -> Result<Page, HistoryError> {
        PageReader::new(&self.reader, self.store.read().as_deref(), &self.read_error, request)
            .read_page()
    }

    /// Indexes the highest stored block that is not yet covered, and returns whether there was one.
    /// After an error, the next call opens the index again, or starts to rebuild it.
    pub fn index_next_block(&self) -> Result<bool, IndexError> {
        let read_error = self.read_error.lock().take();
        read_error.map_or_else(|| self.update_store(), Err).or_else(|error| {
            let store = self.store.write().take();
            drop(store);
            let mut monitors = self.monitors.lock();
            let is_open = monitors.last().is_some_and(|(_, monitor)| monitor.has_panicked());
            monitors.retain(|(_, monitor)| monitor.has_panicked());
            if error.needs_rebuild() {
                discard_database(&self.directory, is_open)?;
            }
            Err(error)
        })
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
        let (directory, mut monitors) = (prepare_database(&self.directory)?, self.monitors.lock());
        if monitors.iter().any(|(open_directory, _)| *open_directory == directory) {
            return Err(IndexError::Panicked);
        }
        if monitors.len() >= MAX_PANICS {
            return Err(IndexError::TooManyPanics(monitors.len()));
        }
        check_files(&directory)?;
        let monitor = PanicMonitor::new();
        monitors.push((directory.clone(), monitor.clone()));
        let store = Arc::new(Store::open(directory, monitor)?);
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
