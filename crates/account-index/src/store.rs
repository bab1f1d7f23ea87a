//! The LSM tree. A block's entries, its marker and the record of the covered heights are one atomic
//! batch. Damage can lose any batch and keep later ones, so a height is covered only with its marker.

use std::{
    ops::Bound,
    path::{Path, PathBuf},
    sync::Arc,
};

use fjall::{
    AbstractTree as _, Database, Keyspace, KeyspaceCreateOptions, KvPair, PersistMode, UserKey,
    config::FilterPolicy,
};
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use slotfin_types::{
    Block, Hash, Height,
    statement::{Order, Position},
};

use crate::{
    IndexError,
    entry::{
        MARKER_PREFIX, MARKER_VALUE, decode_marker_key, encode_key, encode_marker_key, encode_value,
    },
    page::iterate_in_order,
    panic_isolation::PanicMonitor,
    pruning::PruningFilter,
};

const COVERAGE_KEY: &str = "coverage";
const MAX_OPEN_TABLE_FILES: usize = 32;
const MEMTABLE_BYTES: u64 = 32 << 20;
const MAX_JOURNAL_BYTES: u64 = 128 << 20;

/// Which blocks have all their entries in the store.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub heights: RangeSet<Height>,
    /// The highest block that was ever added, with its root. It identifies the chain below it.
    pub highest_block: Option<(Height, Hash)>,
}

/// Used only inside [`PanicMonitor::run_call`].
struct Tree {
    entries: Keyspace,
    database: Database,
}

pub(crate) struct Store {
    /// `None` only while the store is dropped.
    tree: Option<Arc<Tree>>,
    monitor: Arc<PanicMonitor>,
    coverage: Mutex<Coverage>,
    pruning: PruningFilter,
}

impl Tree {
    fn open(path: &Path, pruning: PruningFilter) -> Result<(Self, Coverage), IndexError> {
        let factory = Arc::new(pruning);
        let database = Database::builder(path)
            // A second worker would requeue a compaction request in a loop while the first compacts.
            .worker_threads(1)
            .max_cached_files(Some(MAX_OPEN_TABLE_FILES))
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .with_compaction_filter_factories(Arc::new(move |_| Some(factory.clone())))
            .open()?;
        // Every read is a range scan, which uses no filter.
        let options = KeyspaceCreateOptions::default().filter_policy(FilterPolicy::disabled());
        let entries =
            database.keyspace("entries-v1", || options.max_memtable_size(MEMTABLE_BYTES))?;
        let coverage = entries.get(COVERAGE_KEY)?.map(|value| serde_json::from_slice(&value));
        let mut coverage: Coverage = coverage.transpose()?.unwrap_or_default();
        let mut marked_heights = RangeSet::new();
        for marker in entries.prefix(MARKER_PREFIX) {
            marked_heights
                .extend(decode_marker_key(&marker.key()?).map(|height| height..height + 1));
        }
        coverage.heights = coverage.heights.intersection(&marked_heights).collect();
        Ok((Self { entries, database }, coverage))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        // Closing waits for the worker and for locks, so after a panic the database stays open.
        let tree = Arc::new(Mutex::new(self.tree.take()));
        let shared_tree = tree.clone();
        let _ = self.monitor.run_call(move || {
            *shared_tree.lock() = None;
            Ok(())
        });
        if self.monitor.has_panicked() {
            std::mem::forget(tree);
        }
    }
}

impl Store {
    pub(crate) fn open(path: PathBuf, monitor: Arc<PanicMonitor>) -> Result<Self, IndexError> {
        let pruning = PruningFilter::default();
        let filter = pruning.clone();
        let (tree, coverage) = monitor.run_call(move || Tree::open(&path, filter))?;
        Ok(Self { tree: Some(Arc::new(tree)), monitor, coverage: Mutex::new(coverage), pruning })
    }

    fn call_tree<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Tree) -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, IndexError> {
        let tree = self.tree.clone().expect("the store is not being dropped");
        self.monitor.run_call(move || call(&tree))
    }

    /// The first `max_count` entries within `keys`, in `order`.
    pub(crate) fn read_entries(
        &self,
        keys: (Bound<UserKey>, Bound<UserKey>),
        order: Order,
        max_count: usize,
    ) -> Result<Vec<KvPair>, IndexError> {
        self.call_tree(move |tree| {
            let entries = iterate_in_order(tree.entries.range(keys), order).take(max_count);
            entries.map(|entry| Ok(entry.into_inner()?)).collect()
        })
    }

    pub(crate) fn get_coverage(&self) -> Coverage {
        self.coverage.lock().clone()
    }

    pub(crate) fn add_block(&self, block: &Block) -> Result<(), IndexError> {
        let (height, mut entries) =
            (block.header.height, Vec::with_capacity(2 * block.payments.len()));
        for ((payment, outcome), index) in block.payments.iter().zip(&block.outcomes).zip(0..) {
            let (position, value) = (Position { height, index }, encode_value(payment, *outcome));
            let parties = payment.list_parties(*outcome).into_iter().flatten();
            entries.extend(parties.map(|account| (encode_key(account, position), value)));
        }
        // Sorted inserts have fewer cache misses. A payment to its own sender has one entry.
        entries.sort_unstable();
        entries.dedup();
        let mut coverage = self.get_coverage();
        coverage.heights.insert(height..height + 1);
        coverage.highest_block =
            coverage.highest_block.max(Some((height, block.header.compute_root())));
        self.commit_batch(coverage, move |tree| {
            let mut batch = tree.database.batch();
            entries.into_iter().for_each(|(key, value)| batch.insert(&tree.entries, key, value));
            batch.insert(&tree.entries, encode_marker_key(height), MARKER_VALUE);
            batch
        })
    }

    pub(crate) fn prune_below(&self, height: Height) -> Result<(), IndexError> {
        let mut coverage = self.get_coverage();
        if coverage.heights.first().is_some_and(|range| range.start < height) {
            coverage.heights.remove(Height(0)..height);
            // Durable before any entry is dropped.
            self.commit_batch(coverage, |tree| {
                tree.database.batch().durability(Some(PersistMode::SyncData))
            })?;
        }
        self.pruning.set_limit(height);
        Ok(())
    }

    fn commit_batch(
        &self,
        coverage: Coverage,
        create_batch: impl FnOnce(&Tree) -> fjall::OwnedWriteBatch + Send + 'static,
    ) -> Result<(), IndexError> {
        let record = serde_json::to_vec(&coverage)?;
        self.call_tree(move |tree| {
            let mut batch = create_batch(tree);
            batch.insert(&tree.entries, COVERAGE_KEY, record);
            batch.commit()?;
            // The worker seals nothing while it compacts, and only sealed memtables delay a write.
            if tree.entries.tree.active_memtable().size() > MEMTABLE_BYTES {
                tree.entries.rotate_memtable()?;
            }
            Ok(())
        })?;
        *self.coverage.lock() = coverage;
        Ok(())
    }
}
