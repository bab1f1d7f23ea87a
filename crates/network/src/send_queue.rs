//! The packets that wait for one peer's connection of one traffic class. A sender never blocks,
//! so a slow peer delays nobody else.

use std::collections::VecDeque;

use parking_lot::Mutex;
use slotfin_types::Packet;
use tokio::sync::Notify;

/// Charged for each packet, which bounds the number of small ones.
const PACKET_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
struct Contents {
    is_open: bool,
    packets: VecDeque<Packet>,
    byte_count: usize,
}

impl Contents {
    fn pop_packet(&mut self) -> Option<Packet> {
        self.packets.pop_front().inspect(|packet| self.byte_count -= compute_cost(packet))
    }
}

fn compute_cost(packet: &Packet) -> usize {
    packet.get_wire_bytes() + PACKET_OVERHEAD_BYTES
}

/// A FIFO queue that is bounded in wire bytes. It is open while the peer has a session.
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
    pub fn push_packet(&self, packet: &Packet) -> usize {
        let mut contents = self.contents.lock();
        if !contents.is_open {
            return 1;
        }
        let (cost, mut dropped_count) = (compute_cost(packet), 0);
        while contents.byte_count + cost > self.capacity_bytes && contents.pop_packet().is_some() {
            dropped_count += 1;
        }
        contents.byte_count += cost;
        contents.packets.push_back(packet.clone());
        drop(contents);
        self.packet_added.notify_one();
        dropped_count
    }

    /// Whether a relayed `packet` may be pushed. Relayed packets get half of the capacity, so that
    /// a peer cannot evict this node's own packets.
    pub fn has_relay_capacity(&self, packet: &Packet) -> bool {
        self.get_byte_count() + compute_cost(packet) <= self.capacity_bytes / 2
    }

    pub fn pop_packet(&self) -> Option<Packet> {
        self.contents.lock().pop_packet()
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
    use slotfin_types::{Slot, Topic};

    use super::*;

    #[test]
    fn overflow_drops_the_oldest_packets_and_a_closed_queue_drops_all() {
        let make_packet = |slot| Packet::new(Topic::Pieces, Slot(slot), &0u8).pad_to(1_000);
        let queue = SendQueue::new(3 * (1_000 + PACKET_OVERHEAD_BYTES));
        assert_eq!(queue.push_packet(&make_packet(0)), 1);
        queue.reset_contents(true);
        assert!(queue.has_relay_capacity(&make_packet(0)));
        let dropped_count: usize = (1..=5).map(|slot| queue.push_packet(&make_packet(slot))).sum();
        assert_eq!(dropped_count, 2);
        assert!(!queue.has_relay_capacity(&make_packet(0)));
        let slots: Vec<_> =
            std::iter::from_fn(|| queue.pop_packet()).map(|packet| packet.slot.0).collect();
        assert_eq!((slots, queue.get_byte_count()), (vec![3, 4, 5], 0));
    }
}
