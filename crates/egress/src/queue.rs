//! The frames that wait for one connection, and the totals over all connections.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use slotfin_types::NodeIndex;

use crate::{class::Priority, frame::Frame, origins::BacklogCharge};

/// An entry of a queue whose buffer may be half empty.
const ENTRY_MEMORY_BYTES: u64 = 2 * size_of::<Entry>() as u64;

/// One recipient's copy of a frame.
#[derive(Clone)]
pub(crate) struct Entry {
    pub frame: Arc<Frame>,
    /// Counts the queued copies of `frame`, whose memory is charged once.
    pub copies: Arc<Option<BacklogCharge>>,
    /// Ascends in the order of queueing, over all connections.
    pub sequence: u64,
    pub queue_time_ms: u64,
}

/// The levels and counters of all queues of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueueTotals {
    /// The wire bytes of the queued frames.
    pub queued_bytes: u64,
    /// The memory of the queued frames.
    pub memory_bytes: u64,
    /// Copies that met a full queue or no session, or were answers past their deadline.
    pub dropped_count: u64,
    /// Copies that were dropped by age (R13).
    pub stale_count: u64,
    /// Copies that were dropped because an equal one was queued or in flight.
    pub duplicate_count: u64,
}

impl QueueTotals {
    /// Frees the memory of the frame of `entry`, if that is its last copy.
    pub(crate) fn release_entry(&mut self, entry: Entry) {
        if Arc::into_inner(entry.copies).is_some() {
            self.memory_bytes -= entry.frame.get_memory_bytes();
        }
    }
}

/// Ordered by rank and then by sequence, except that a frame which has started stays first.
#[derive(Default)]
pub(crate) struct FrameQueue {
    entries: VecDeque<Entry>,
    /// The released bytes of the first entry.
    offset: u64,
    cost_bytes: u64,
    memory_bytes: u64,
    /// The cost of the frames that have a relay tree, by origin.
    origin_bytes: Counts<NodeIndex>,
    digests: Counts<u64>,
}

/// A multiset.
#[derive(Default)]
struct Counts<K>(BTreeMap<K, u64>);

impl<K: Ord> Counts<K> {
    fn get_count(&self, key: Option<K>) -> u64 {
        key.and_then(|key| self.0.get(&key).copied()).unwrap_or(0)
    }

    fn add_count(&mut self, key: Option<K>, difference: i64) {
        let Some(key) = key else { return };
        let count = self.0.remove(&key).unwrap_or(0).saturating_add_signed(difference);
        if count > 0 {
            self.0.insert(key, count);
        } else if self.0.is_empty() {
            // An emptied map keeps its root node.
            self.0 = BTreeMap::new();
        }
    }
}

fn get_origin(frame: &Frame) -> Option<NodeIndex> {
    frame.packet.relay.as_ref().map(|tree| tree.origin)
}

impl FrameQueue {
    pub fn cost_bytes(&self) -> u64 {
        self.cost_bytes
    }

    /// Counts a shared frame in full.
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn has_digest(&self, digest: u64) -> bool {
        self.digests.get_count(Some(digest)) > 0
    }

    pub fn get_first_frame(&self) -> Option<&Frame> {
        self.entries.front().map(|entry| &*entry.frame)
    }

    /// The first entry, unless its frame has started.
    pub fn get_unstarted_entry(&self) -> Option<&Entry> {
        self.entries.front().filter(|_| self.offset == 0)
    }

    /// The priority and the sequence of the next permit. A frame that has started inherits those of
    /// the entry that it blocks, but is always paced.
    pub fn get_next_turn(&self) -> Option<(Priority, u64)> {
        let get_turn =
            |entry: &Entry| (entry.frame.priority, entry.frame.get_turn_order(entry.sequence));
        let first = self.entries.front().map(get_turn)?;
        let blocked = self.entries.get(1).map(get_turn).filter(|turn| turn.0 > Priority::Control);
        Some(blocked.map_or(first, |blocked| blocked.min(first)))
    }

    /// Whether another origin's `frame` may be forwarded. Such frames get half of the capacity, so
    /// that a peer cannot evict this node's own. An origin must leave as much of that half free as
    /// it occupies, so that it cannot displace other origins.
    pub fn has_relay_capacity(&self, frame: &Frame, capacity_bytes: u64) -> bool {
        let cost_bytes = frame.get_cost_bytes();
        let free_bytes = (capacity_bytes / 2).saturating_sub(self.cost_bytes + cost_bytes);
        self.origin_bytes.get_count(get_origin(frame)) + cost_bytes <= free_bytes
    }

    pub fn push_entry(&mut self, entry: Entry, totals: &mut QueueTotals) {
        self.count_frame(&entry.frame, 1, totals);
        let started = self.entries.pop_front_if(|_| self.offset > 0);
        let rank = entry.frame.get_rank();
        let index = self.entries.partition_point(|other| other.frame.get_rank() <= rank);
        self.entries.insert(index, entry);
        started.into_iter().for_each(|entry| self.entries.push_front(entry));
    }

    /// Drops the next frame that has not started. Returns whether there was one.
    pub fn drop_frame(&mut self, totals: &mut QueueTotals) -> bool {
        let Some(entry) = self.entries.remove(usize::from(self.offset > 0)) else { return false };
        self.count_frame(&entry.frame, -1, totals);
        totals.release_entry(entry);
        true
    }

    /// Takes up to `max_bytes` of the first frame.
    pub fn take_bytes(
        &mut self,
        max_bytes: u64,
        totals: &mut QueueTotals,
    ) -> Option<(Arc<Frame>, Range<u64>)> {
        let frame = self.entries.front()?.frame.clone();
        let range = self.offset..frame.byte_count.min(self.offset + max_bytes);
        self.offset = range.end;
        if range.end == frame.byte_count {
            self.offset = 0;
            self.drop_frame(totals);
        }
        Some((frame, range))
    }

    /// A new connection must start with a whole frame.
    pub fn restart_frame(&mut self) {
        self.offset = 0;
    }

    fn count_frame(&mut self, frame: &Frame, sign: i64, totals: &mut QueueTotals) {
        let cost_bytes = frame.get_cost_bytes();
        for (level, byte_count) in [
            (&mut self.cost_bytes, cost_bytes),
            (&mut totals.queued_bytes, cost_bytes),
            (&mut self.memory_bytes, frame.get_memory_bytes()),
            (&mut totals.memory_bytes, ENTRY_MEMORY_BYTES),
        ] {
            *level = level.saturating_add_signed(sign * byte_count as i64);
        }
        self.origin_bytes.add_count(get_origin(frame), sign * cost_bytes as i64);
        self.digests.add_count(frame.digest, sign);
    }
}
