//! Keeps the index equal to the stored chain: new blocks, backfill, pruning and rebuilds.

use std::{path::PathBuf, sync::Arc, time::Instant};

use parking_lot::{Mutex, RwLock};
use slotfin_storage::{ChainReader, HistoryError};
use slotfin_types::statement::{Page, PageRequest};

use crate::{
    IndexError,
    directory::{discard_database, prepare_database},
    failure_history::FailureHistory,
    file_checks::check_files,
    page::PageReader,
    panic_isolation::PanicMonitor,
    store::Store,
};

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
    failures: Mutex<FailureHistory>,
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
            failures: Mutex::default(),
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
        self.index_next_block_at(Instant::now())
    }

    /// Like [`AccountIndex::index_next_block`], at the time `now`.
    pub fn index_next_block_at(&self, now: Instant) -> Result<bool, IndexError> {
        let read_error = self.read_error.lock().take();
        read_error.map_or_else(|| self.update_store(now), Err).or_else(|error| {
            let store = self.store.write().take();
            drop(store);
            let mut monitors = self.monitors.lock();
            let is_open = monitors.last().is_some_and(|(_, monitor)| monitor.has_panicked());
            monitors.retain(|(_, monitor)| monitor.has_panicked());
            let mut failures = self.failures.lock();
            if is_open && !matches!(error, IndexError::TooManyPanics(..)) {
                failures.record_panic(now);
            }
            if failures.record_error(&error, now) {
                discard_database(&self.directory, is_open)?;
            }
            Err(error)
        })
    }

    fn update_store(&self, now: Instant) -> Result<bool, IndexError> {
        let store = self.store.read().clone();
        let store = store.map_or_else(|| self.open_store(now), Ok)?;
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

    fn open_store(&self, now: Instant) -> Result<Arc<Store>, IndexError> {
        let (directory, mut monitors) = (prepare_database(&self.directory)?, self.monitors.lock());
        if monitors.iter().any(|(open_directory, _)| *open_directory == directory) {
            return Err(IndexError::Panicked);
        }
        self.failures.lock().check_delay(monitors.len(), now)?;
        check_files(&directory)?;
        let monitor = PanicMonitor::new();
        monitors.push((directory.clone(), monitor.clone()));
        let store = Arc::new(Store::open(directory, monitor)?);
        // After a restore, the chain may be shorter than the indexed one, or another one.
        if let Some((height, root)) = store.get_coverage().highest_block {
            match self.reader.read_header(height) {
                Ok(header) if header.compute_root() == root => {}
                Err(HistoryError::Missing) if self.reader.has_read_failure() => {
                    return Err(IndexError::UnreadableBlock(height));
                }
                _ => return Err(IndexError::Mismatch(height)),
            }
        }
        *self.store.write() = Some(store.clone());
        Ok(store)
    }
}
