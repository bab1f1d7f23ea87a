//! Recent use of a resource by each sender and each origin. All values halve at each slot.

use std::collections::BTreeMap;

use crate::memory::Owner;

const COUNTERS_PER_ROW: usize = 1_024;

/// The keyed hash of a sender's key.
#[derive(Clone, Copy)]
pub(super) struct SenderHash(pub u64);

impl SenderHash {
    fn to_counter_indexes(self) -> [usize; 2] {
        [0, 1]
            .map(|row| row * COUNTERS_PER_ROW + (self.0 >> (32 * row)) as usize % COUNTERS_PER_ROW)
    }
}

pub(super) struct RecentUsage {
    /// A count-min sketch with two rows, so that its size does not depend on the number of senders.
    sender_counters: Vec<u64>,
    origins: BTreeMap<Owner, u64>,
}

impl RecentUsage {
    pub fn new() -> Self {
        Self { sender_counters: vec![0; 2 * COUNTERS_PER_ROW], origins: BTreeMap::new() }
    }

    pub fn get_sender_usage(&self, sender: SenderHash) -> u64 {
        let [first, second] = sender.to_counter_indexes().map(|index| self.sender_counters[index]);
        first.min(second)
    }

    pub fn get_origin_usage(&self, origin: Owner) -> u64 {
        self.origins.get(&origin).copied().unwrap_or(0)
    }

    pub fn add_usage(&mut self, origin: Owner, sender: SenderHash, amount: u64) {
        for index in sender.to_counter_indexes() {
            self.sender_counters[index] += amount;
        }
        *self.origins.entry(origin).or_default() += amount;
    }

    pub fn decay_usage(&mut self, slot_count: u64) {
        for usage in self.sender_counters.iter_mut().chain(self.origins.values_mut()) {
            *usage >>= slot_count.min(63);
        }
    }
}
