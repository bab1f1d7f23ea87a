//! A hash index of a list that only grows, without a pause to rebuild it whole.
//!
//! The shards fill at the same rate, but each has its own series of capacities. Their rebuilds are
//! thus spread evenly over the growth, and each takes 1/256 of the time of a whole one.

use std::ops::Range;

use rayon::prelude::*;

use crate::flat_index::{FlatIndex, PREFETCH_COUNT};
use crate::key_hash::KeyHash;
use crate::threads::{self, SplitIntoTasks as _};

const SHARD_COUNT: usize = 256;
const POSITIONS_PER_TASK: usize = 8_192;
/// Bounds the memory for hashes while a large list is indexed.
const POSITIONS_PER_ROUND: usize = 128 * POSITIONS_PER_TASK;

/// The lowest capacity in the series of a shard that has room for `entry_count` entries. Each
/// capacity is 3/2 of the previous one, and the first ones of all shards span that ratio.
fn select_capacity(shard_index: usize, entry_count: usize) -> usize {
    const FRACTION_BITS: u32 = 7;
    let mut capacity = 2 * SHARD_COUNT + shard_index;
    while capacity >> FRACTION_BITS < entry_count {
        capacity += capacity / 2;
    }
    capacity >> FRACTION_BITS
}

/// A shard chooses the cell by the high bits.
fn get_shard_index(hash: KeyHash) -> usize {
    hash.0 as usize % SHARD_COUNT
}

pub(crate) struct ShardedIndex {
    shards: Box<[FlatIndex; SHARD_COUNT]>,
    entry_counts: Vec<usize>,
}

impl Default for ShardedIndex {
    fn default() -> Self {
        let shards = Box::new(std::array::from_fn(|_| FlatIndex::default()));
        Self { shards, entry_counts: vec![0; SHARD_COUNT] }
    }
}

impl ShardedIndex {
    fn get_shard(&self, hash: KeyHash) -> &FlatIndex {
        &self.shards[get_shard_index(hash)]
    }

    /// Loads the first cell of each of `hashes` into the cache.
    pub fn prefetch_cells(&self, hashes: &[KeyHash]) {
        let entries = hashes.iter().map(|hash| self.get_shard(*hash).load_first_cell(*hash));
        std::hint::black_box(entries.fold(0, u64::wrapping_add));
    }

    /// The first position of `hash` for which `is_match` holds.
    #[inline]
    pub fn find_position(&self, hash: KeyHash, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.get_shard(hash).find_position(hash, is_match)
    }

    /// Adds `positions`, which follow the present ones. Returns false if it omitted one because
    /// `are_equal` holds for it and another position.
    pub fn append_positions(
        &mut self,
        positions: Range<usize>,
        hash_key: impl Fn(u32) -> KeyHash + Sync,
        are_equal: impl Fn(u32, u32) -> bool + Sync,
    ) -> bool {
        let mut is_complete = true;
        for start in positions.clone().step_by(POSITIONS_PER_ROUND) {
            let round = start as u32..positions.end.min(start + POSITIONS_PER_ROUND) as u32;
            let hashes: Vec<_> = threads::run_work(round.len(), || {
                round.into_par_iter().split_into_tasks(POSITIONS_PER_TASK).map(&hash_key).collect()
            });
            hashes.iter().for_each(|hash| self.entry_counts[get_shard_index(*hash)] += 1);
            self.grow_shards((positions.end - start - hashes.len()) / SHARD_COUNT);
            let insert_task = |(task, hashes): (usize, &[KeyHash])| {
                self.insert_run((start + task * POSITIONS_PER_TASK) as u32, hashes, &are_equal)
            };
            is_complete &= threads::run_work(hashes.len(), || {
                let tasks = hashes.par_chunks(POSITIONS_PER_TASK).enumerate().split_into_tasks(1);
                tasks.map(insert_task).reduce(|| true, |left, right| left && right)
            });
        }
        is_complete
    }

    /// Rebuilds each shard that its entries exceed, with room for `later_count` more.
    fn grow_shards(&mut self, later_count: usize) {
        let shards = self.shards.iter_mut().zip(&self.entry_counts).enumerate();
        let full_shards = Vec::from_iter(
            shards.filter(|(_, (shard, entry_count))| !shard.has_room_for(**entry_count)),
        );
        let work = full_shards.iter().map(|(_, (_, count))| **count + later_count).sum();
        threads::run_work(work, || {
            full_shards.into_par_iter().split_into_tasks(1).for_each(|(index, (shard, count))| {
                shard.set_capacity(select_capacity(index, count + later_count));
            });
        });
    }

    fn insert_run(
        &self,
        first_position: u32,
        hashes: &[KeyHash],
        are_equal: impl Fn(u32, u32) -> bool,
    ) -> bool {
        let (mut positions, mut is_complete) = (first_position.., true);
        for chunk in hashes.chunks(PREFETCH_COUNT) {
            self.prefetch_cells(chunk);
            for (&hash, position) in chunk.iter().zip(&mut positions) {
                let is_match = |other| are_equal(other, position);
                is_complete &= self.get_shard(hash).insert_shared(hash, position, is_match);
            }
        }
        is_complete
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key_hash::create_hasher;

    #[test]
    fn growth_by_a_hundredth_rebuilds_few_shards_and_loses_no_position() {
        let hasher = create_hasher(&[1; 32]);
        let hash_key = |position: u32| KeyHash::new(&hasher, &position.to_le_bytes());
        let (mut index, mut count) = (ShardedIndex::default(), POSITIONS_PER_ROUND + 100_000);
        assert!(index.append_positions(0..count, hash_key, |_, _| false));
        let mut total_rebuilt_count = 0;
        for _ in 0..45 {
            let list_sizes =
                |index: &ShardedIndex| index.shards.each_ref().map(FlatIndex::count_cells);
            let (old_sizes, start) = (list_sizes(&index), count);
            count += count / 100;
            assert!(index.append_positions(start..count, hash_key, |_, _| false));
            let sizes = list_sizes(&index);
            let rebuilt_count =
                old_sizes.iter().zip(sizes).filter(|(old, new)| *old != new).count();
            assert!(rebuilt_count <= SHARD_COUNT / 12, "{rebuilt_count} shards at {count} entries");
            assert!(sizes.iter().sum::<usize>() < count * 7 / 4);
            total_rebuilt_count += rebuilt_count;
        }
        assert!(total_rebuilt_count >= SHARD_COUNT);
        for position in 0..count as u32 {
            let found = index.find_position(hash_key(position), |other| other == position);
            assert_eq!(found, Some(position));
        }
    }
}
