//! The packets that wait for one peer's connection of one traffic class. A sender never blocks,
//! so a slow peer delays nobody else.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use slotfin_types::{NodeIndex, Packet, Topic};
use tokio::sync::Notify;

use crate::send_budget::QueuedPacket;

/// Charged for each packet, which bounds the number of small ones.
pub(crate) const PACKET_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
struct Contents {
    is_open: bool,
    packets: VecDeque<Arc<QueuedPacket>>,
    byte_count: usize,
    memory_bytes: usize,
    /// The bytes of the packets that have a relay tree, by origin. No entry is zero.
    origin_byte_counts: BTreeMap<NodeIndex, usize>,
}

impl Contents {
    fn pop_packet(&mut self) -> Option<Arc<QueuedPacket>> {
        let queued = self.packets.pop_front()?;
        let cost = compute_cost(&queued.packet);
        self.memory_bytes -= queued.memory_bytes;
        self.byte_count -= cost;
        if let Some(tree) = &queued.packet.relay
            && let Some(origin_bytes) = self.origin_byte_counts.remove(&tree.origin)
            && origin_bytes > cost
        {
            self.origin_byte_counts.insert(tree.origin, origin_bytes - cost);
        }
        Some(queued)
    }
}

fn compute_cost(packet: &Packet) -> usize {
    packet.get_wire_bytes() + PACKET_OVERHEAD_BYTES
}

/// A queue that is bounded in wire bytes. It is open while the peer has a session. The order is
/// FIFO, except that `Topic::Blocks` passes `Topic::Sync`.
pub(crate) struct SendQueue {
    capacity_bytes: usize,
    contents: Mutex<Contents>,
    packet_added: Notify,
}

impl SendQueue {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, contents: Mutex::default(), packet_added: Notify::new() }
    }

    /// Empties the queue, and opens or closes it.
    pub fn reset_contents(&self, is_open: bool) {
        *self.contents.lock() = Contents { is_open, ..Contents::default() };
    }

    /// Appends `packet`, evicting the oldest packets as needed. A packet above the capacity is
    /// queued alone. Returns the number of dropped packets.
    pub fn push_packet(&self, queued: &Arc<QueuedPacket>) -> usize {
        let (mut contents, packet) = (self.contents.lock(), &queued.packet);
        if !contents.is_open {
            return 1;
        }
        let (cost, mut dropped_count) = (compute_cost(packet), 0);
        while contents.byte_count + cost > self.capacity_bytes && contents.pop_packet().is_some() {
            dropped_count += 1;
        }
        contents.byte_count += cost;
        contents.memory_bytes += queued.memory_bytes;
        if let Some(tree) = &packet.relay {
            *contents.origin_byte_counts.entry(tree.origin).or_default() += cost;
        }
        let index = match packet.topic {
            Topic::Blocks => {
                contents.packets.partition_point(|other| other.packet.topic == Topic::Blocks)
            }
            _ => contents.packets.len(),
        };
        contents.packets.insert(index, queued.clone());
        drop(contents);
        self.packet_added.notify_one();
        dropped_count
    }

    /// Whether a relayed `packet` may be pushed. Relayed packets get half of the capacity, so that
    /// a peer cannot evict this node's own packets. An origin must leave as much of that half free
    /// as it occupies, so that it cannot displace other origins.
    pub fn has_relay_capacity(&self, packet: &Packet) -> bool {
        let (contents, cost) = (self.contents.lock(), compute_cost(packet));
        let origin_bytes =
            packet.relay.as_ref().and_then(|tree| contents.origin_byte_counts.get(&tree.origin));
        let free_bytes = (self.capacity_bytes / 2).saturating_sub(contents.byte_count + cost);
        origin_bytes.unwrap_or(&0) + cost <= free_bytes
    }

    pub fn pop_packet(&self) -> Option<Packet> {
        self.contents.lock().pop_packet().map(|queued| queued.packet.clone())
    }

    /// Drops the oldest packets until the rest take at most `max_memory_bytes`. Returns their number.
    pub fn trim_packets(&self, max_memory_bytes: usize) -> usize {
        let (mut contents, mut dropped_count) = (self.contents.lock(), 0);
        while contents.memory_bytes > max_memory_bytes && contents.pop_packet().is_some() {
            dropped_count += 1;
        }
        dropped_count
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.contents.lock().memory_bytes
    }

    /// Returns after the next push, or at once if there was one since the last call.
    pub async fn wait_for_packet(&self) {
        self.packet_added.notified().await;
    }

    pub fn get_byte_count(&self) -> usize {
        self.contents.lock().byte_count
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Outgoing, Slot};

    use super::*;
    use crate::send_budget::SendBudget;

    fn charge_packet(packet: Packet) -> Arc<QueuedPacket> {
        SendBudget::new(usize::MAX).charge_packet(packet, 1)
    }

    #[test]
    fn an_origin_leaves_relay_capacity_for_other_origins() {
        let queue = SendQueue::new(32 * (1_000 + PACKET_OVERHEAD_BYTES));
        queue.reset_contents(true);
        let fill_queue = |origin| {
            let packet = Packet::new(Topic::Partials, Slot(0), &0u8).pad_to(1_000);
            let packet =
                Outgoing::to_members(NodeIndex(origin), &(0..9).collect(), 2, 0, packet).packet;
            let push_packet = || {
                queue
                    .has_relay_capacity(&packet)
                    .then(|| queue.push_packet(&charge_packet(packet.clone())))
            };
            std::iter::from_fn(push_packet).count()
        };
        for _ in 0..2 {
            assert_eq!([0, 0, 1, 2].map(fill_queue), [8, 0, 4, 2]);
            assert_eq!(std::iter::from_fn(|| queue.pop_packet()).count(), 14);
        }
    }

    #[test]
    fn current_blocks_pass_history() {
        let queue = SendQueue::new(1 << 20);
        queue.reset_contents(true);
        for (topic, slot) in
            [Topic::Sync, Topic::Blocks, Topic::Sync, Topic::Blocks].iter().zip(0..)
        {
            queue.push_packet(&charge_packet(Packet::new(*topic, Slot(slot), &0u8)));
        }
        let slots = std::iter::from_fn(|| queue.pop_packet()).map(|packet| packet.slot.0);
        assert_eq!(slots.collect::<Vec<_>>(), [1, 3, 0, 2]);
    }

    #[test]
    fn overflow_drops_the_oldest_packets_and_a_closed_queue_drops_all() {
        let make_packet =
            |slot| charge_packet(Packet::new(Topic::Partials, Slot(slot), &0u8).pad_to(1_000));
        let queue = SendQueue::new(3 * (1_000 + PACKET_OVERHEAD_BYTES));
        assert_eq!(queue.push_packet(&make_packet(0)), 1);
        queue.reset_contents(true);
        let dropped_count: usize = (1..=5).map(|slot| queue.push_packet(&make_packet(slot))).sum();
        assert_eq!(dropped_count, 2);
        assert!(!queue.has_relay_capacity(&make_packet(0).packet));
        let slots: Vec<_> =
            std::iter::from_fn(|| queue.pop_packet()).map(|packet| packet.slot.0).collect();
        assert_eq!((slots, queue.get_byte_count()), (vec![3, 4, 5], 0));
    }
}
