//! The LSM tree. A block's entries, its marker and the record of the covered heights are one atomic
//! batch. Damage can lose any batch and keep later ones, so a height is covered only with its marker.

use std::{path::Path, sync::Arc};

use fjall::{
    AbstractTree as _, Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::FilterPolicy,
};
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use slotfin_types::{Block, Hash, Height, statement::Position};

use crate::{
    IndexError,
    entry::{
        MARKER_PREFIX, MARKER_VALUE, decode_marker_key, encode_key, encode_marker_key, encode_value,
    },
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

pub(crate) struct Store {
    pub entries: Keyspace,
    database: Database,
    coverage: Mutex<Coverage>,
    pruning: PruningFilter,
}

impl Store {
    pub(crate) fn open(path: &Path) -> Result<Self, IndexError> {
        let pruning = PruningFilter::default();
        let factory = Arc::new(pruning.clone());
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
        Ok(Self { entries, database, coverage: Mutex::new(coverage), pruning })
    }

    pub(crate) fn get_coverage(&self) -> Coverage {
        self.coverage.lock().clone()
    }

    pub(crate) fn add_block(&self, block: &Block) -> Result<(), IndexError> {
        let (height, mut entries) =
            (block.header.height, Vec::with_capacity(2 * block.payments.len()));
        for ((payment, outcome), index) in block.payments.iter().zip(&block.outcomes).zip(0..) {
            let (position, value) = (Position { height, index }, encode_value(payment, *outcome));
            entries.extend(
                [payment.sender, payment.recipient]
                    .map(|account| (encode_key(&account, position), value)),
            );
        }
        // Sorted inserts have fewer cache misses. A payment to its own sender has one entry.
        entries.sort_unstable();
        entries.dedup();
        let mut batch = self.database.batch();
        entries.into_iter().for_each(|(key, value)| batch.insert(&self.entries, key, value));
        batch.insert(&self.entries, encode_marker_key(height), MARKER_VALUE);
        let mut coverage = self.get_coverage();
        coverage.heights.insert(height..height + 1);
        coverage.highest_block =
            coverage.highest_block.max(Some((height, block.header.compute_root())));
        self.commit_batch(batch, coverage)
    }

    pub(crate) fn prune_below(&self, height: Height) -> Result<(), IndexError> {
        let mut coverage = self.get_coverage();
        if coverage.heights.first().is_some_and(|range| range.start < height) {
            coverage.heights.remove(Height(0)..height);
            // Durable before any entry is dropped.
            self.commit_batch(
                self.database.batch().durability(Some(PersistMode::SyncData)),
                coverage,
            )?;
        }
        self.pruning.set_limit(height);
        Ok(())
    }

    fn commit_batch(
        &self,
        mut batch: fjall::OwnedWriteBatch,
        coverage: Coverage,
    ) -> Result<(), IndexError> {
        batch.insert(&self.entries, COVERAGE_KEY, serde_json::to_vec(&coverage)?);
        batch.commit()?;
        *self.coverage.lock() = coverage;
        // The worker seals nothing while it compacts, and only sealed memtables delay a write.
        if self.entries.tree.active_memtable().size() > MEMTABLE_BYTES {
            self.entries.rotate_memtable()?;
        }
        Ok(())
    }
}
