//! The shards that one connection has received and not yet read.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use super::{
    block::BlockShape,
    datagram::{MAX_REPORT_RANGES, Shard},
};

/// Further shards are dropped, so their chunks arrive over TCP, which waits for the reader.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// Once all connections together hold this much, each is limited to an equal share of it.
const MAX_TOTAL_BYTES: usize = 64 << 20;
/// Charged for each shard, which bounds the number of small ones.
const SHARD_COST_BYTES: usize = 1 << 10;

/// The shards of one chunk, by their indexes.
pub(super) struct Block {
    pub shape: BlockShape,
    pub shards: BTreeMap<usize, Vec<u8>>,
}

impl Block {
    fn is_complete(&self) -> bool {
        self.shards.len() == self.shape.source_count
    }

    fn get_cost_bytes(&self) -> usize {
        self.shards.len() * self.shape.shard_bytes.max(SHARD_COST_BYTES)
    }
}

/// The buffered bytes of a node. Each connection holds one reference.
pub(super) type TotalBytes = Arc<AtomicUsize>;

#[derive(Default)]
pub(super) struct Reassembly {
    /// The reader has all bytes before this offset.
    read_offset: u64,
    /// By offset.
    blocks: BTreeMap<u64, Block>,
    buffered_bytes: usize,
    total_bytes: TotalBytes,
}

impl Drop for Reassembly {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.buffered_bytes, Ordering::Relaxed);
    }
}

impl Reassembly {
    pub fn new(total_bytes: TotalBytes) -> Self {
        Self { read_offset: 0, blocks: BTreeMap::new(), buffered_bytes: 0, total_bytes }
    }

    fn is_full(&self) -> bool {
        self.buffered_bytes >= MAX_BUFFERED_BYTES
            || (self.total_bytes.load(Ordering::Relaxed) >= MAX_TOTAL_BYTES
                && self.buffered_bytes >= MAX_TOTAL_BYTES / Arc::strong_count(&self.total_bytes))
    }

    /// Returns whether `shard` completes its block. A repeated shard has no effect.
    pub fn add_shard(&mut self, Shard { offset, shape, index, bytes }: Shard) -> bool {
        if offset + shape.chunk_bytes as u64 <= self.read_offset || self.is_full() {
            return false;
        }
        let block = self.blocks.entry(offset).or_insert(Block { shape, shards: BTreeMap::new() });
        if block.shape != shape || block.is_complete() {
            return false;
        }
        let previous_bytes = block.get_cost_bytes();
        block.shards.entry(index).or_insert_with(|| bytes.to_vec());
        let added_bytes = block.get_cost_bytes() - previous_bytes;
        self.buffered_bytes += added_bytes;
        self.total_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        block.is_complete()
    }

    /// Discards what lies before `read_offset`. Removes and returns a complete block that holds the byte
    /// at `read_offset`, with its own offset.
    pub fn take_block(&mut self, read_offset: u64) -> Option<(u64, Block)> {
        self.read_offset = read_offset;
        while let Some(entry) = self.blocks.first_entry() {
            let end_offset = entry.key() + entry.get().shape.chunk_bytes as u64;
            if end_offset > read_offset
                && (*entry.key() > read_offset || !entry.get().is_complete())
            {
                break;
            }
            let (offset, block) = entry.remove_entry();
            self.buffered_bytes -= block.get_cost_bytes();
            self.total_bytes.fetch_sub(block.get_cost_bytes(), Ordering::Relaxed);
            if end_offset > read_offset {
                self.read_offset = end_offset;
                return Some((offset, block));
            }
        }
        None
    }

    /// The first ranges of offsets that need no further copy.
    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        let (mut ranges, mut last) = (Vec::new(), 0..self.read_offset);
        for (offset, block) in self.blocks.iter().filter(|(_, block)| block.is_complete()) {
            if *offset > last.end {
                ranges.push(std::mem::replace(&mut last, *offset..*offset));
            }
            last.end = last.end.max(offset + block.shape.chunk_bytes as u64);
        }
        ranges.push(last);
        ranges.truncate(MAX_REPORT_RANGES);
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_shard(
        reassembly: &mut Reassembly,
        offset: u64,
        chunk_bytes: usize,
        index: usize,
    ) -> bool {
        let shape = BlockShape::new(chunk_bytes);
        reassembly.add_shard(Shard { offset, shape, index, bytes: &vec![0; shape.shard_bytes] })
    }

    #[test]
    fn only_distinct_shards_of_one_shape_complete_a_block() {
        let mut reassembly = Reassembly::default();
        let results = [(2_000, 3), (2_000, 3), (2_002, 1), (2_000, 0), (2_000, 1)]
            .map(|(chunk_bytes, index)| add_shard(&mut reassembly, 0, chunk_bytes, index));
        assert_eq!(results, [false, false, false, true, false]);
    }

    #[test]
    fn blocks_behind_a_gap_are_reported_and_wait_for_it() {
        let mut reassembly = Reassembly::default();
        for (offset, chunk_bytes) in [(0, 2_000), (2_000, 10), (2_010, 10), (2_030, 10)] {
            add_shard(&mut reassembly, offset, chunk_bytes, 0);
        }
        assert!(reassembly.take_block(1_000).is_none());
        assert_eq!(reassembly.list_ranges(), [0..1_000, 2_000..2_020, 2_030..2_040]);
        assert_eq!(reassembly.take_block(2_015).map(|(offset, _)| offset), Some(2_010));
        assert_eq!(reassembly.list_ranges(), [0..2_020, 2_030..2_040]);
        assert!(!add_shard(&mut reassembly, 2_010, 10, 0), "a replay is ignored");
        assert!(reassembly.take_block(2_040).is_none());
        assert_eq!(reassembly.buffered_bytes, 0);
    }

    #[test]
    fn the_shards_behind_a_gap_take_bounded_memory() {
        let mut reassembly = Reassembly::default();
        let block_count = (1..10_000).filter(|offset| add_shard(&mut reassembly, *offset, 1, 0));
        assert_eq!(block_count.count(), MAX_BUFFERED_BYTES / SHARD_COST_BYTES);
    }

    #[test]
    fn many_connections_take_bounded_memory_and_each_keeps_a_share() {
        let total_bytes = TotalBytes::default();
        let mut connections = Vec::from_iter((0..63).map(|_| Reassembly::new(total_bytes.clone())));
        for reassembly in &mut connections {
            (1..).find(|offset| !add_shard(reassembly, *offset, 1, 0));
            assert!(reassembly.buffered_bytes >= MAX_TOTAL_BYTES / 64);
        }
        assert!(total_bytes.load(Ordering::Relaxed) <= 2 * MAX_TOTAL_BYTES);
        connections[0].take_block(u64::MAX);
        drop(connections);
        assert_eq!(total_bytes.load(Ordering::Relaxed), 0);
    }
}
