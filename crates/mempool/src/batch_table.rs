//! Finds the stored batches by name, and summarizes them as *runs* for the periodic passes.
//!
//! A batch is *settled* once neither a report nor the time changes anything about it. Consecutive
//! settled batches of an origin that every pass treats alike form one run, and any other batch is a
//! run by itself. A pass over the runs therefore does not grow with the backlog.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use slab::Slab;
use slotfin_types::NodeIndex;

use crate::node_map::NodeMap;
use crate::store::Batch;
use crate::wire::{BatchId, BatchName, BatchRange};

/// Sums over the batches of a run.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunCounts {
    pub payment_count: usize,
    pub pending_count: usize,
    /// See [`Batch::count_distinct`].
    pub distinct_count: usize,
}

impl RunCounts {
    fn from_batch(batch: &Batch) -> Self {
        let Batch { payment_count, pending_count, .. } = *batch;
        Self { payment_count, pending_count, distinct_count: batch.count_distinct() }
    }
}

impl std::ops::AddAssign for RunCounts {
    fn add_assign(&mut self, other: Self) {
        self.payment_count += other.payment_count;
        self.pending_count += other.pending_count;
        self.distinct_count += other.distinct_count;
    }
}

struct Run {
    range: BatchRange,
    /// The `previous_id` of the first batch.
    previous_id: BatchId,
    /// The last batch in [`BatchTable::entries`].
    last_index: usize,
    /// `None` unless the run is settled.
    settled_counts: Option<RunCounts>,
}

impl Run {
    fn from_batch(batch: &Batch, last_index: usize) -> Self {
        let (BatchName { position, id }, previous_id) = batch.get_link();
        let range = BatchRange { last: position, last_id: id, extra_count: 0 };
        Self { range, previous_id, last_index, settled_counts: None }
    }
}

/// A run, as a pass reads it.
#[derive(Clone, Copy)]
pub(crate) struct BatchRun<'a> {
    run: &'a Run,
    /// All batches of the run have its owner, its `proposed_slot`, and its grant's height and block size.
    pub last: &'a Batch,
}

impl BatchRun<'_> {
    pub fn is_settled(&self) -> bool {
        self.run.settled_counts.is_some()
    }

    pub fn get_range(&self) -> BatchRange {
        self.run.range
    }

    /// The `previous_id` of the first batch.
    pub fn get_previous_id(&self) -> BatchId {
        self.run.previous_id
    }

    pub fn get_counts(&self) -> RunCounts {
        self.run.settled_counts.unwrap_or_else(|| RunCounts::from_batch(self.last))
    }
}

/// The range of `earlier` and `later`, if the latter, whose first batch has `previous_id`, continues it.
pub(crate) fn join_ranges(
    earlier: BatchRange,
    previous_id: BatchId,
    later: BatchRange,
) -> Option<BatchRange> {
    let extra_count = earlier.extra_count.checked_add(later.extra_count)?.checked_add(1)?;
    ((earlier.last.add_offset(1), earlier.last_id) == (later.get_first(), previous_id))
        .then_some(BatchRange { extra_count, ..later })
}

/// A batch's name within its origin.
pub(crate) type LocalName = (u64, BatchId);

pub(crate) fn to_local_name(name: BatchName) -> LocalName {
    (name.position.sequence, name.id)
}

pub(crate) fn to_local_names(names: RangeInclusive<BatchName>) -> RangeInclusive<LocalName> {
    to_local_name(*names.start())..=to_local_name(*names.end())
}

#[derive(Default)]
struct OriginBatches {
    /// Each batch in [`BatchTable::entries`].
    indexes: BTreeMap<LocalName, usize>,
    /// Ascending. Empty while `is_outdated`.
    runs: Vec<Run>,
    is_outdated: bool,
}

struct Entry {
    batch: Batch,
    /// Whether the batch may be in a settled run.
    was_settled: bool,
}

#[derive(Default)]
pub(crate) struct BatchTable {
    entries: Slab<Box<Entry>>,
    origins: NodeMap<NodeIndex, OriginBatches>,
    /// Those with `is_outdated`.
    outdated_origins: Vec<NodeIndex>,
}

impl BatchTable {
    pub fn batch_count(&self) -> usize {
        self.entries.len()
    }

    fn find_index(&self, name: BatchName) -> Option<usize> {
        self.origins.get(name.position.origin)?.indexes.get(&to_local_name(name)).copied()
    }

    pub fn get_batch(&self, name: BatchName) -> Option<&Batch> {
        Some(&self.entries[self.find_index(name)?].batch)
    }

    /// For a change that neither unsettles the batch nor affects its run.
    pub fn get_batch_mut(&mut self, name: BatchName) -> Option<&mut Batch> {
        let index = self.find_index(name)?;
        Some(&mut self.entries[index].batch)
    }

    /// For any change.
    pub fn unsettle_batch(&mut self, name: BatchName) -> Option<&mut Batch> {
        let index = self.find_index(name)?;
        if std::mem::take(&mut self.entries[index].was_settled) {
            self.discard_runs(name.position.origin);
        }
        Some(&mut self.entries[index].batch)
    }

    /// For a change of what counts as settled.
    pub fn unsettle_all_batches(&mut self) {
        for origin in Vec::from_iter(self.origins.iter().map(|(origin, _)| origin)) {
            self.discard_runs(origin);
        }
    }

    fn discard_runs(&mut self, origin: NodeIndex) {
        let batches = self.origins.get_or_insert_default(origin);
        batches.runs.clear();
        if !std::mem::replace(&mut batches.is_outdated, true) {
            self.outdated_origins.push(origin);
        }
    }

    /// The table must not have the name of `batch`.
    pub fn insert_batch(&mut self, batch: Batch) -> &Batch {
        let name = batch.get_name();
        let run = Run::from_batch(&batch, self.entries.vacant_key());
        let index = self.entries.insert(Box::new(Entry { batch, was_settled: false }));
        let batches = self.origins.get_or_insert_default(name.position.origin);
        batches.indexes.insert(to_local_name(name), index);
        match batches.is_outdated
            || batches.runs.last().is_some_and(|last| last.range.last >= name.position)
        {
            true => self.discard_runs(name.position.origin),
            false => batches.runs.push(run),
        }
        &self.entries[index].batch
    }

    pub fn remove_batch(&mut self, name: BatchName) -> Option<Batch> {
        let index =
            self.origins.get_mut(name.position.origin)?.indexes.remove(&to_local_name(name))?;
        self.discard_runs(name.position.origin);
        Some(self.entries.remove(index).batch)
    }

    /// All batches, by ascending name.
    pub fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        let indexes = self.origins.values().flat_map(|batches| batches.indexes.values());
        indexes.map(|index| &self.entries[*index].batch)
    }

    /// The batches with `names`, which have one origin, in ascending order.
    pub fn iter_range(
        &self,
        names: RangeInclusive<BatchName>,
    ) -> impl DoubleEndedIterator<Item = &Batch> {
        let batches = self.origins.get(names.start().position.origin);
        let indexes = batches.map(|batches| batches.indexes.range(to_local_names(names)));
        indexes.unwrap_or_default().map(|(_, index)| &self.entries[*index].batch)
    }

    /// Must follow insertions, removals and [`Self::unsettle_batch`], before the runs are read.
    pub fn update_runs(&mut self) {
        for origin in self.outdated_origins.drain(..) {
            let batches = self.origins.get_or_insert_default(origin);
            let indexes = batches.indexes.values();
            batches.runs.shrink_to(2 * indexes.len().max(8));
            batches
                .runs
                .extend(indexes.map(|index| Run::from_batch(&self.entries[*index].batch, *index)));
            batches.is_outdated = false;
        }
    }

    fn iter_all_runs(&self) -> impl Iterator<Item = &Run> {
        debug_assert!(self.outdated_origins.is_empty(), "`update_runs` must precede a pass");
        self.origins.values().flat_map(|batches| &batches.runs)
    }

    /// All batches, by ascending name.
    pub fn iter_runs(&self) -> impl Iterator<Item = BatchRun<'_>> {
        self.iter_all_runs().map(|run| BatchRun { run, last: &self.entries[run.last_index].batch })
    }

    /// The batches outside the settled runs, by ascending name.
    pub fn iter_unsettled(&self) -> impl Iterator<Item = &Batch> {
        let runs = self.iter_all_runs().filter(|run| run.settled_counts.is_none());
        runs.map(|run| &self.entries[run.last_index].batch)
    }

    /// Settles those of the ascending `names` for which `is_settled` holds, unless they share their position.
    pub fn settle_batches(&mut self, names: &[BatchName], is_settled: impl Fn(&Batch) -> bool) {
        self.update_runs();
        for names in names.chunk_by(|left, right| left.position.origin == right.position.origin) {
            let runs = &mut self.origins.get_or_insert_default(names[0].position.origin).runs;
            for name in names {
                let index = runs.partition_point(|run| run.range.last < name.position);
                let is_at_position = |index: usize| {
                    runs.get(index).is_some_and(|run| run.range.last == name.position)
                };
                if !is_at_position(index) || is_at_position(index + 1) {
                    continue;
                }
                let entry = &mut self.entries[runs[index].last_index];
                if is_settled(&entry.batch) {
                    runs[index].settled_counts.get_or_insert(RunCounts::from_batch(&entry.batch));
                    entry.was_settled = true;
                }
            }
            runs.dedup_by(|later, earlier| join_runs(&self.entries, earlier, later).is_some());
        }
    }

    /// Like [`BatchRange::resolve`], but returns only the part that ends with a missing batch, and
    /// passes the unsettled batches of `range` to `visit_batch`, last first, as [`Self::get_batch_mut`] does.
    pub fn resolve_unsettled(
        &mut self,
        mut range: BatchRange,
        mut visit_batch: impl FnMut(&mut Batch),
    ) -> Option<BatchRange> {
        self.update_runs();
        let Some(batches) = self.origins.get(range.last.origin) else { return Some(range) };
        let end = batches.runs.partition_point(|run| run.range.get_first() <= range.last);
        for run in batches.runs[..end].iter().rev() {
            let first = run.range.get_first();
            let has_last = match run.range.last.cmp(&range.last) {
                std::cmp::Ordering::Less => break,
                std::cmp::Ordering::Equal => run.range.last_id == range.last_id,
                std::cmp::Ordering::Greater => {
                    first <= range.last
                        && batches.indexes.contains_key(&(range.last.sequence, range.last_id))
                }
            };
            if has_last {
                if run.settled_counts.is_none() {
                    visit_batch(&mut self.entries[run.last_index].batch);
                }
                let held_count = range.last.sequence - first.sequence + 1;
                let extra_count = u64::from(range.extra_count).checked_sub(held_count)? as u16;
                range = BatchRange {
                    last: first.add_offset(-1),
                    last_id: run.previous_id,
                    extra_count,
                };
            }
        }
        Some(range)
    }
}

/// Extends `earlier` by `later`, if both are settled and every pass treats them alike.
fn join_runs(entries: &Slab<Box<Entry>>, earlier: &mut Run, later: &Run) -> Option<()> {
    let (counts, later_counts) = (earlier.settled_counts.as_mut()?, later.settled_counts?);
    let get_class = |index: usize| {
        let Batch { owner, proposed_slot, grant, .. } = &entries[index].batch;
        (*owner, *proposed_slot, grant.map(|grant| (grant.height, grant.block_size)))
    };
    earlier.range = join_ranges(earlier.range, later.previous_id, later.range)
        .filter(|_| get_class(earlier.last_index) == get_class(later.last_index))?;
    earlier.last_index = later.last_index;
    *counts += later_counts;
    Some(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::RwLock;
    use rand::{Rng as _, SeedableRng as _};
    use rand_chacha::ChaCha8Rng;
    use slotfin_ledger::create_hasher;
    use slotfin_types::Slot;

    use super::*;
    use crate::memory::{MemoryQuota, Owner};
    use crate::payment_index::PaymentIndex;
    use crate::store::{BatchStatus, BatchStore, SealedBatch};
    use crate::wire::{BatchHeader, BatchSeal, Position};

    fn create_store() -> BatchStore {
        let hasher = create_hasher(&[0; 32]);
        let index = Arc::new(RwLock::new(PaymentIndex::new(hasher.clone())));
        BatchStore::new(NodeIndex(0), index, MemoryQuota::new(None, 1_024), hasher)
    }

    /// The batches of one `version` and one origin form a chain.
    fn create_name(origin: u32, sequence: u64, version: u8) -> BatchName {
        let id = BatchId((u128::from(sequence) << 8 | u128::from(version)).to_le_bytes());
        BatchName { position: Position { origin: NodeIndex(origin), sequence }, id }
    }

    fn insert_batch(store: &mut BatchStore, name @ BatchName { position, id }: BatchName) {
        let previous_id = create_name(0, position.sequence - 1, name.id.0[0]).id;
        let header = BatchHeader { position, previous_id, nonce: 0 };
        let seal = BatchSeal { header, id, signature: [0; 64] };
        let contents = Arc::new(SealedBatch { seal, payments: Vec::new() });
        store.insert_batch(contents, Owner::Node(position.origin), 1, BatchStatus::default());
    }

    fn list_names<'a>(batches: impl IntoIterator<Item = &'a Batch>) -> Vec<BatchName> {
        batches.into_iter().map(Batch::get_name).collect()
    }

    #[test]
    fn a_settled_backlog_is_one_run_for_each_origin_and_proposed_slot() {
        let mut store = create_store();
        for (origin, sequence) in (1..=500).flat_map(|sequence| [(1, sequence), (2, sequence)]) {
            insert_batch(&mut store, create_name(origin, sequence, 0));
        }
        (1..=100).for_each(|sequence| store.mark_proposed(create_name(2, sequence, 0), Slot(1)));
        store.settle_batches(&list_names(store.iter_batches()), |_| true);
        let counts = store.iter_runs().map(|run| run.get_counts().pending_count);
        assert_eq!(Vec::from_iter(counts), [500, 100, 400]);
        assert_eq!(store.iter_unsettled().count(), 0);
    }

    #[test]
    fn runs_agree_with_the_single_batches_after_random_changes() {
        let (mut store, mut rng) = (create_store(), ChaCha8Rng::seed_from_u64(1));
        for _ in 0..10_000 {
            let mut draw_name = || {
                let version = u8::from(rng.random_ratio(1, 8));
                create_name(rng.random_range(1..3), rng.random_range(1..16), version)
            };
            let (name, last) = (draw_name(), draw_name());
            match rng.random_range(0..12) {
                0..3 => insert_batch(&mut store, name),
                3 => store.remove_batch(name),
                4..7 => store.remove_batch(create_name(
                    name.position.origin.0,
                    name.position.sequence,
                    1,
                )),
                7 => store.mark_proposed(name, Slot(1)),
                8 => store.set_scan_result(name, rng.random_range(1..4), false),
                _ => store.settle_batches(&list_names(store.iter_batches()), |batch| {
                    batch.get_name() != name
                }),
            }
            store.update_runs();
            let mut names = Vec::new();
            for run in store.iter_runs() {
                let (batches, remainder) = store.resolve_range(run.get_range());
                let pending_count: usize = batches.iter().map(|batch| batch.pending_count).sum();
                assert_eq!((pending_count, remainder), (run.get_counts().pending_count, None));
                assert!(batches.iter().all(|batch| batch.proposed_slot == run.last.proposed_slot));
                names.extend(list_names(batches.into_iter().rev()));
            }
            assert_eq!(names, list_names(store.iter_batches()));

            let extra_count = rng.random_range(0..16);
            let range = BatchRange { last: last.position, last_id: last.id, extra_count };
            let (batches, expected_remainder) = store.resolve_range(range);
            let (mut expected_names, mut names) = (list_names(batches), Vec::new());
            expected_names
                .retain(|name| store.iter_unsettled().any(|batch| batch.get_name() == *name));
            let remainder = store.resolve_unsettled(range, |batch| names.push(batch.get_name()));
            assert_eq!((names, remainder), (expected_names, expected_remainder));
        }
    }
}
