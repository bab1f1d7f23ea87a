//! A packet in the send queue.

use slotfin_types::{Packet, Slot, Topic};

use crate::class::Priority;

/// The size of a frame without a relay tree, a body and padding.
pub const FRAME_HEADER_BYTES: usize = 25;
/// Charged for each frame, which bounds the number of small ones.
pub(crate) const FRAME_OVERHEAD_BYTES: u64 = 256;
/// A smaller duplicate costs less than its detection.
const MIN_DIGESTED_BYTES: u64 = 2_048;
/// A packet with `is_answer` is dropped unless it starts within this time. By then the requester
/// has asked another peer, or needs something newer.
const ANSWER_TIMEOUT_MS: u64 = 1_000;
/// A batch is dropped unless it starts within this many slots after its own, as a relayed one is.
const MAX_BATCH_AGE_SLOTS: u64 = 2;

/// A packet with its size on the wire. The queues of all its recipients share it.
#[derive(Debug)]
pub struct Frame {
    /// The packet.
    pub packet: Packet,
    /// The size of the header, the relay tree, the body and the padding.
    pub byte_count: u64,
    pub(crate) priority: Priority,
    /// Frames of one priority leave in the order of this level, which `origins` sets.
    pub(crate) backlog_level: u64,
    /// The packet's slot, or the current one if a forwarded packet claims a later one.
    pub(crate) order_slot: Slot,
    /// The frame is dropped unless it starts within this time.
    pub(crate) timeout_ms: Option<u64>,
    /// Equal for duplicates.
    pub(crate) digest: Option<u64>,
}

impl Frame {
    /// Hashes the body, so a driver calls it before it takes a lock. `byte_count` must not be 0.
    pub fn new(packet: Packet, byte_count: u64) -> Self {
        let priority = Priority::from_packet(&packet, byte_count);
        let digest =
            (priority > Priority::Control && byte_count >= MIN_DIGESTED_BYTES).then(|| {
                let contents = (packet.topic, packet.epoch.0, &packet.body[..]);
                ahash::RandomState::with_seeds(1, 2, 3, 4).hash_one(contents)
            });
        let timeout_ms = packet.is_answer.then_some(ANSWER_TIMEOUT_MS);
        Self {
            order_slot: packet.slot,
            timeout_ms,
            packet,
            byte_count,
            priority,
            backlog_level: 0,
            digest,
        }
    }

    /// A frame of `byte_count` bytes that only loads the link.
    pub(crate) fn from_padding(topic: Topic, byte_count: u64, priority: Priority) -> Self {
        let packet = Packet::new(topic, Slot(0), &[0u8; 0]);
        let packet = packet.pad_to(byte_count as usize - FRAME_HEADER_BYTES);
        Self {
            packet,
            byte_count,
            priority,
            backlog_level: 0,
            order_slot: Slot(0),
            timeout_ms: None,
            digest: None,
        }
    }

    /// Whether `packet` only probed its sender's link. A transport does not deliver it.
    pub fn is_padding(packet: &Packet) -> bool {
        matches!(packet.topic, Topic::Sync | Topic::Certificates)
            && packet.body.is_empty()
            && packet.padding_bytes > 0
    }

    /// Whether a queue drops the frame in `current_slot`. The payments of an old batch are in blocks,
    /// which it would delay on the recipient's downlink, or else the recipient requests it.
    pub(crate) fn is_stale(&self, current_slot: Slot) -> bool {
        let is_batch = self.packet.topic == Topic::Payments && !self.packet.is_answer;
        self.packet.is_stale(current_slot)
            || is_batch && self.packet.slot + MAX_BATCH_AGE_SLOTS < current_slot
    }

    /// The order within one connection: current blocks pass history.
    pub(crate) fn get_rank(&self) -> (Priority, bool, u64) {
        (self.priority, self.packet.topic == Topic::Sync, self.get_turn_order(0))
    }

    /// Orders frames by `sequence`, but votes of a later slot come first. A backlog from before the
    /// rate was known then costs its own slot only.
    pub(crate) fn get_turn_order(&self, sequence: u64) -> u64 {
        const SEQUENCES_PER_SLOT: u64 = 1 << 30;
        const SEQUENCES_PER_LEVEL: u64 = 1 << 56;
        let sequence = sequence + self.backlog_level * SEQUENCES_PER_LEVEL;
        match self.priority {
            Priority::Votes => {
                let slot_offset = self.order_slot.0.saturating_mul(SEQUENCES_PER_SLOT);
                (u64::MAX / 2).saturating_sub(slot_offset) + sequence
            }
            _ => sequence,
        }
    }

    /// The share of a queue's capacity.
    pub(crate) fn get_cost_bytes(&self) -> u64 {
        self.byte_count + FRAME_OVERHEAD_BYTES
    }

    /// Padding is never held in memory.
    pub(crate) fn get_memory_bytes(&self) -> u64 {
        self.packet.body.len() as u64 + FRAME_OVERHEAD_BYTES
    }
}
