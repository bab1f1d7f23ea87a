//! The pool's one queueing discipline, for clients' requests, peers' packets and batches to relay.

use std::collections::{BTreeMap, BTreeSet};

/// The number of oldest items among which one of a heavy source is searched.
const MAX_SEARCHED_ITEMS: usize = 256;

#[derive(Default)]
struct SourceState {
    latest_finish_time: usize,
    item_count: usize,
    cost: usize,
}

struct Entry<K, T> {
    source: K,
    item: T,
    cost: usize,
    arrival_ms: u64,
    finish_time: usize,
}

/// Self-clocked fair queueing: sources are served at equal cost, so a flood delays only itself.
/// The caller bounds the queue with [`FairQueue::shed_item`].
pub(crate) struct FairQueue<K, T> {
    /// By arrival number.
    entries: BTreeMap<u64, Entry<K, T>>,
    /// The arrival numbers, each after its virtual finish time.
    schedule: BTreeSet<(usize, u64)>,
    /// The sources with queued items.
    sources: BTreeMap<K, SourceState>,
    virtual_time: usize,
    arrival_count: u64,
    total_cost: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (entries, schedule, sources) = Default::default();
        Self { entries, schedule, sources, virtual_time: 0, arrival_count: 0, total_cost: 0 }
    }
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn total_cost(&self) -> usize {
        self.total_cost
    }

    pub fn get_oldest_arrival_ms(&self) -> Option<u64> {
        self.entries.values().next().map(|entry| entry.arrival_ms)
    }

    /// The oldest entry of a heavy source, with its arrival number. A source is heavy if it has at least
    /// an equal share of the total cost.
    fn find_heavy_entry(&self) -> Option<(&u64, &Entry<K, T>)> {
        self.entries.iter().take(MAX_SEARCHED_ITEMS).find(|(_, entry)| {
            self.sources[&entry.source].cost * self.sources.len() >= self.total_cost
        })
    }

    /// The arrival time of the next item for [`Self::shed_heavy_item`].
    pub fn find_heavy_arrival_ms(&self) -> Option<u64> {
        self.find_heavy_entry().map(|(_, entry)| entry.arrival_ms)
    }

    pub fn push_item(&mut self, arrival_ms: u64, source: K, cost: usize, item: T) {
        let state = self.sources.entry(source).or_default();
        let finish_time = self.virtual_time.max(state.latest_finish_time) + cost;
        state.latest_finish_time = finish_time;
        state.item_count += 1;
        state.cost += cost;
        self.arrival_count += 1;
        self.total_cost += cost;
        self.schedule.insert((finish_time, self.arrival_count));
        self.entries
            .insert(self.arrival_count, Entry { source, item, cost, arrival_ms, finish_time });
    }

    /// Removes items until their cost reaches `max_cost`. The last one may exceed it.
    pub fn pop_items(&mut self, max_cost: usize) -> Vec<T> {
        let (mut items, initial_cost) = (Vec::new(), self.total_cost);
        while initial_cost - self.total_cost < max_cost
            && let Some(&(finish_time, number)) = self.schedule.first()
        {
            self.virtual_time = self.virtual_time.max(finish_time);
            items.extend(self.remove_entry(number).map(|entry| entry.item));
        }
        items
    }

    /// Removes an item that has waited `timeout_ms`, or else, while the total cost exceeds
    /// `max_cost`, the one that would be served last.
    pub fn shed_item(&mut self, uptime_ms: u64, timeout_ms: u64, max_cost: usize) -> Option<T> {
        let (&oldest_number, oldest) = self.entries.first_key_value()?;
        let number = match oldest.arrival_ms + timeout_ms <= uptime_ms {
            true => oldest_number,
            false => self.schedule.last().filter(|_| self.total_cost > max_cost)?.1,
        };
        self.shed_entry(number)
    }

    /// Removes an item of a heavy source that has waited `timeout_ms`.
    pub fn shed_heavy_item(&mut self, uptime_ms: u64, timeout_ms: u64) -> Option<T> {
        let (&number, entry) = self.find_heavy_entry()?;
        (entry.arrival_ms + timeout_ms <= uptime_ms).then(|| self.shed_entry(number))?
    }

    fn shed_entry(&mut self, number: u64) -> Option<T> {
        let entry = self.remove_entry(number)?;
        self.sources.entry(entry.source).and_modify(|state| state.latest_finish_time -= entry.cost);
        Some(entry.item)
    }

    /// Removes the oldest item if it arrived before `uptime_ms`.
    pub fn shed_item_before(&mut self, uptime_ms: u64) -> Option<T> {
        self.shed_item(uptime_ms, 1, usize::MAX)
    }

    fn remove_entry(&mut self, number: u64) -> Option<Entry<K, T>> {
        let entry = self.entries.remove(&number)?;
        self.schedule.remove(&(entry.finish_time, number));
        self.total_cost -= entry.cost;
        let state = self.sources.get_mut(&entry.source)?;
        state.item_count -= 1;
        state.cost -= entry.cost;
        if state.item_count == 0 {
            self.sources.remove(&entry.source);
        }
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_served_last_and_shed_first() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|index| queue.push_item(0, 'f', 1_000, index));
        assert_eq!(queue.pop_items(1), [0]);
        (200..203).for_each(|index| queue.push_item(10, 'h', 10, index));
        assert_eq!(queue.shed_item(10, 250, 100_000), None);
        assert_eq!(queue.shed_item(10, 250, 99_000), Some(99));
        assert_eq!(queue.pop_items(500), [200, 201, 202, 1]);
        assert_eq!(queue.shed_item(250, 250, 100_000), Some(2));
    }

    #[test]
    fn sources_above_the_capacity_get_equal_shares_whatever_their_rates() {
        let (mut queue, mut served_counts) = (FairQueue::default(), [0_usize; 2]);
        for uptime_ms in 0..10_000 {
            for source in [0, 0, 1, 1, 1, 1, 1] {
                queue.push_item(uptime_ms, source, 1, source);
            }
            while queue.shed_item(uptime_ms, 20, usize::MAX).is_some() {}
            served_counts[queue.pop_items(1)[0]] += 1;
        }
        assert!(served_counts[0].abs_diff(served_counts[1]) < 200, "{served_counts:?}");
        while queue.shed_item(0, 20, 0).is_some() {}
        assert!(queue.sources.is_empty() && queue.schedule.is_empty());
    }
}
