//! Groups peers' batches, so that they share one signature check and one receipt for each origin.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use slotfin_types::{Membership, NodeIndex, Payment, SlotClock, UnixMs};

use crate::sealer::EFFICIENT_BATCH_PAYMENTS;

/// A group takes no further packet once it has this size.
const MAX_GROUP_BYTES: usize = 512 * Payment::ENCODED_BYTES;
/// Origins seal at the same times, so the batches of one site arrive within about this time.
const GROUP_DELAY_MS: u64 = 3;
/// The shortest time between two groups of small batches.
const MIN_GROUP_PERIOD_MS: u64 = 10;
/// Before and after a slot's start, a block waits for batches, so no packet waits for others.
const URGENT_BEFORE_SLOT_MS: u64 = 100;
const URGENT_AFTER_SLOT_MS: u64 = 400;
/// A longer wait means that the network admits payments faster than this node verifies them.
const MAX_QUEUE_DELAY_MS: u64 = 100;

struct QueuedItem<T> {
    item: T,
    byte_count: usize,
    arrival_time: UnixMs,
}

/// A fair queue of the packets of `Topic::Payments`. The source with the fewest served bytes goes
/// first, so a flood delays only its own receipts. The transport bounds the queued bytes.
pub struct ReceptionQueue<T> {
    clock: SlotClock,
    queues: BTreeMap<NodeIndex, VecDeque<QueuedItem<T>>>,
    /// The sources with queued items, after the virtual time at which their first item is served.
    schedule: BTreeSet<(usize, NodeIndex)>,
    virtual_time: usize,
    queued_bytes: usize,
    due_time: Option<UnixMs>,
    /// When the previous group was taken.
    group_time: UnixMs,
}

impl<T> ReceptionQueue<T> {
    /// An empty queue.
    pub fn new(clock: SlotClock) -> Self {
        let (queues, schedule) = Default::default();
        Self {
            clock,
            queues,
            schedule,
            virtual_time: 0,
            queued_bytes: 0,
            due_time: None,
            group_time: 0,
        }
    }

    /// Queues `item`, which holds a packet of `byte_count` bytes for which `source` is accountable
    /// (see [`slotfin_types::Packet::get_origin`]).
    pub fn push_item(
        &mut self,
        arrival_time: UnixMs,
        source: NodeIndex,
        byte_count: usize,
        item: T,
    ) {
        let queue = self.queues.entry(source).or_default();
        if queue.is_empty() {
            self.schedule.insert((self.virtual_time + byte_count, source));
        }
        queue.push_back(QueuedItem { item, byte_count, arrival_time });
        self.queued_bytes += byte_count;
        let is_efficient = byte_count >= EFFICIENT_BATCH_PAYMENTS * Payment::ENCODED_BYTES
            || self.queued_bytes >= MAX_GROUP_BYTES;
        let due_time =
            arrival_time + if is_efficient { 0 } else { self.get_delay_ms(arrival_time) };
        self.due_time = Some(self.due_time.map_or(due_time, |time| time.min(due_time)));
    }

    fn get_delay_ms(&self, now: UnixMs) -> u64 {
        let (timing, slot) = (self.clock.timing, self.clock.get_slot(now));
        let offset_ms = now.saturating_sub(self.clock.get_slot_start(slot));
        match (URGENT_AFTER_SLOT_MS..timing.slot_ms() - URGENT_BEFORE_SLOT_MS).contains(&offset_ms)
        {
            true => MIN_GROUP_PERIOD_MS
                .saturating_sub(now.abs_diff(self.group_time))
                .max(GROUP_DELAY_MS),
            false => 0,
        }
    }

    /// The time until the next group is due, or `None` if the queue is empty.
    pub fn get_timeout_ms(&self, now: UnixMs) -> Option<u64> {
        let timeout_ms = self.due_time?.saturating_sub(now);
        // A longer timeout means that the clock has stepped back.
        Some(if timeout_ms > MIN_GROUP_PERIOD_MS { 0 } else { timeout_ms })
    }

    /// The next group for [`crate::PaymentPool::handle_batch_packets`], if one is due.
    pub fn poll_group(&mut self, now: UnixMs) -> Option<Vec<T>> {
        self.get_timeout_ms(now).filter(|timeout_ms| *timeout_ms == 0)?;
        let (mut group, mut group_bytes) = (Vec::new(), 0);
        while group_bytes < MAX_GROUP_BYTES
            && let Some((virtual_time, source)) = self.schedule.pop_first()
            && let Some(queue) = self.queues.get_mut(&source)
            && let Some(QueuedItem { item, byte_count, .. }) = queue.pop_front()
        {
            self.virtual_time = virtual_time;
            self.schedule
                .extend(queue.front().map(|next| (virtual_time + next.byte_count, source)));
            group_bytes += byte_count;
            group.push(item);
        }
        self.group_time = now;
        self.queued_bytes -= group_bytes;
        self.due_time.take_if(|_| self.schedule.is_empty());
        Some(group)
    }

    /// Whether the batches of more than a third of stake are waiting too long. Faulty nodes alone
    /// cannot cause this. Submissions then yield to the batches.
    pub fn is_congested(&self, now: UnixMs, membership: &Membership) -> bool {
        let is_late = |item: &QueuedItem<T>| now > item.arrival_time + MAX_QUEUE_DELAY_MS;
        let late_stakes = (self.schedule.iter())
            .filter(|(_, source)| self.queues[source].front().is_some_and(is_late))
            .map(|(_, source)| u128::from(membership.get_node_stake(*source).0));
        3 * late_stakes.sum::<u128>() > u128::from(membership.total_stake().0)
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::{ChainSpec, Genesis};

    use super::*;

    fn create_spec() -> ChainSpec {
        let genesis = Genesis::without_keys(4, (0..4).map(|node| (NodeIndex(node), 1)));
        ChainSpec::new(genesis).unwrap()
    }

    #[test]
    fn small_batches_wait_for_others_except_near_a_slot_start() {
        let mut queue = ReceptionQueue::new(create_spec().clock);
        for (now, expected_ms) in [(1_001, 3), (1_006, 8), (3_951, 0), (4_101, 0)] {
            (1..3).for_each(|source| queue.push_item(now, NodeIndex(source), 300, source));
            assert_eq!(queue.get_timeout_ms(now), Some(expected_ms));
            assert_eq!(queue.poll_group(now + expected_ms), Some(vec![1, 2]));
        }
        assert_eq!(queue.get_timeout_ms(5_000), None);
    }

    #[test]
    fn a_flood_delays_neither_other_sources_nor_submissions() {
        let mut queue = ReceptionQueue::new(create_spec().clock);
        (0..100).for_each(|_| queue.push_item(1_000, NodeIndex(1), 160_000, 1));
        assert_eq!(queue.poll_group(1_000), Some(vec![1]));
        (0..3).for_each(|_| queue.push_item(1_200, NodeIndex(2), 2_000, 2));
        assert_eq!(
            [1_250, 1_350].map(|now| queue.is_congested(now, &create_spec().membership)),
            [false, true]
        );
        assert_eq!(queue.poll_group(1_350), Some(vec![2, 2, 2, 1]));
    }
}
