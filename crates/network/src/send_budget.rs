//! Bounds the memory of all send queues together, whatever the number of peers.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use slotfin_types::Packet;

use crate::send_queue::{PACKET_OVERHEAD_BYTES, SendQueue};

/// A pointer in a queue that may be half empty.
const QUEUE_ENTRY_BYTES: usize = 2 * size_of::<usize>();

/// A packet that the queues of its recipients share. It is charged once, until the last drops it.
pub(crate) struct QueuedPacket {
    pub packet: Packet,
    pub memory_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl Drop for QueuedPacket {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.memory_bytes, Ordering::Relaxed);
    }
}

pub(crate) struct SendBudget {
    capacity_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl SendBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, used_bytes: Arc::default() }
    }

    /// Padding is never held in memory, so it is not charged.
    pub fn charge_packet(&self, packet: Packet, recipient_count: usize) -> Arc<QueuedPacket> {
        let memory_bytes =
            packet.body.len() + PACKET_OVERHEAD_BYTES + recipient_count * QUEUE_ENTRY_BYTES;
        self.used_bytes.fetch_add(memory_bytes, Ordering::Relaxed);
        Arc::new(QueuedPacket { packet, memory_bytes, used_bytes: self.used_bytes.clone() })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// While the budget is exceeded, drops the oldest quarter of the longest `queues`, so that a
    /// peer which reads loses nothing to one which does not. Returns the number of dropped packets.
    pub fn trim_queues<'a>(&self, queues: impl Iterator<Item = &'a SendQueue> + Clone) -> usize {
        let mut dropped_count = 0;
        while self.get_used_bytes() > self.capacity_bytes
            && let Some(longest_bytes @ 1..) = queues.clone().map(SendQueue::get_memory_bytes).max()
        {
            let counts = queues.clone().map(|queue| queue.trim_packets(longest_bytes / 4 * 3));
            dropped_count += counts.sum::<usize>();
        }
        dropped_count
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Slot, Topic};

    use super::*;

    #[test]
    fn stalled_peers_stay_within_the_budget_and_a_reading_peer_loses_nothing() {
        let budget = SendBudget::new(16 << 20);
        let queues = Vec::from_iter((0..1_000).map(|_| SendQueue::new(32 << 20)));
        queues.iter().for_each(|queue| queue.reset_contents(true));
        let packet = Packet::new(Topic::Payments, Slot(0), &vec![0u8; 100_000]);
        for index in 1..queues.len() {
            for recipients in [&queues[index..=index], &queues[..]] {
                let queued = budget.charge_packet(packet.clone(), recipients.len());
                recipients.iter().for_each(|queue| _ = queue.push_packet(&queued));
                budget.trim_queues(queues.iter());
                assert!(budget.get_used_bytes() <= 16 << 20);
            }
            assert!(queues[0].pop_packet().is_some());
        }
        queues.iter().for_each(|queue| queue.reset_contents(false));
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
