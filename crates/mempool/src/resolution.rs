//! Looks up the batches of a manifest. The chain repeats this at each of its inputs until all have
//! arrived, so an attempt continues where the previous one stopped.

use std::sync::Arc;

use slotfin_types::UnixMs;

use crate::store::SealedBatch;
use crate::view::PoolSnapshot;
use crate::wire::{BatchRange, Manifest};

/// A pass over a proposal's missing batches is repeated after 1 ms for each this many of them, so
/// that the passes take about 1% of a core.
const MISSING_BATCHES_PER_MS: usize = 20;
/// Half of the first timeout of a request.
const MAX_PASS_PERIOD_MS: u64 = 100;

/// A proposal's manifest, and the parts of it that the pool lacked at the last lookup.
pub struct ManifestResolver {
    pub(crate) manifest: Manifest,
    /// Ascending ranges, each of which ended with a missing batch.
    remainders: Vec<BatchRange>,
    /// [`PoolSnapshot::removal_count`] at the last lookup of the whole manifest.
    removal_count: u64,
    lookup_count: usize,
    /// The time of the last pass over the missing ranges, and the shortest time until the next.
    pass_ms: UnixMs,
    pass_period_ms: u64,
}

impl ManifestResolver {
    /// Returns `None` if `manifest` cannot describe a body of `payment_count` payments.
    pub fn decode(manifest: &[u8], payment_count: u32) -> Option<Self> {
        let manifest = Manifest::decode(manifest, payment_count)?;
        Some(Self {
            manifest,
            remainders: Vec::new(),
            removal_count: 0,
            lookup_count: 0,
            pass_ms: 0,
            pass_period_ms: 0,
        })
    }

    /// The number of ranges that were looked up so far, each repetition counted.
    pub fn get_lookup_count(&self) -> usize {
        self.lookup_count
    }

    /// All batches in ascending order, or `None` if `snapshot` lacks one. One remainder that is
    /// still missing decides that, so the whole manifest is read only when none is left.
    pub(crate) fn find_batches<'a>(
        &mut self,
        snapshot: &'a PoolSnapshot,
    ) -> Option<Vec<&'a Arc<SealedBatch>>> {
        while let Some(range) = self.remainders.pop() {
            self.lookup_count += 1;
            if let (_, Some(remainder)) = resolve_range(snapshot, range) {
                self.remainders.push(remainder);
                return None;
            }
        }
        let batches = self.resolve_all_ranges(snapshot);
        self.remainders.is_empty().then_some(batches)
    }

    /// The parts of the manifest that end with a batch that `snapshot` lacks, or `None` if no pass
    /// over them is due at `now`.
    pub(crate) fn poll_missing_ranges(
        &mut self,
        now: UnixMs,
        snapshot: &PoolSnapshot,
    ) -> Option<Vec<BatchRange>> {
        if now.abs_diff(self.pass_ms) < self.pass_period_ms {
            return None;
        }
        if self.removal_count == snapshot.removal_count {
            self.lookup_count += self.remainders.len();
            let remainders = self.remainders.iter().map(|range| resolve_range(snapshot, *range).1);
            self.remainders = remainders.flatten().collect();
        } else {
            // A batch that an earlier lookup found may have left the pool.
            self.resolve_all_ranges(snapshot);
        }
        let batch_count: usize = self.remainders.iter().map(BatchRange::batch_count).sum();
        self.pass_period_ms = MAX_PASS_PERIOD_MS.min((batch_count / MISSING_BATCHES_PER_MS) as u64);
        self.pass_ms = now;
        Some(self.remainders.clone())
    }

    fn resolve_all_ranges<'a>(&mut self, snapshot: &'a PoolSnapshot) -> Vec<&'a Arc<SealedBatch>> {
        self.lookup_count += self.manifest.ranges.len();
        self.removal_count = snapshot.removal_count;
        self.remainders.clear();
        let mut batches = Vec::new();
        for range in &self.manifest.ranges {
            let (held, remainder) = resolve_range(snapshot, *range);
            batches.extend(held.into_iter().rev());
            self.remainders.extend(remainder);
        }
        batches
    }
}

/// See [`BatchRange::resolve`].
fn resolve_range(
    snapshot: &PoolSnapshot,
    range: BatchRange,
) -> (Vec<&Arc<SealedBatch>>, Option<BatchRange>) {
    let batches = snapshot.catalog.iter_range(range.to_names()).map(|entry| &entry.contents);
    range.resolve(batches, |batch| (batch.seal.get_name(), batch.seal.header.previous_id))
}
