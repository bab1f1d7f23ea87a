//! Every protocol time, derived from the slot duration in genesis.
//!
//! This file divides the slot. Each submodule adds the times of one state machine as methods of
//! [`Timing`]. A position inside the slot scales with the slot; a timeout that depends on the
//! network does not.

mod aggregation;
mod epochs;
mod mempool;
mod replica;
mod sync;

mod recovery;

use std::ops::RangeInclusive;

/// The protocol's times for one slot duration, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    slot_ms: u64,
    /// The nodes that each node stands for in the times that grow with the network.
    node_weight: usize,
}

impl Timing {
    /// The times for 4-second slots.
    pub const DEFAULT: Self = Self { slot_ms: 4_000, node_weight: 1 };
    /// The valid values of `slot_duration_ms`.
    pub const SLOT_MS_RANGE: RangeInclusive<u64> = 2_000..=12_000;

    /// The times for slots of `slot_duration_ms`.
    pub fn new(slot_duration_ms: u64) -> Result<Self, String> {
        if !Self::SLOT_MS_RANGE.contains(&slot_duration_ms) {
            let (min_ms, max_ms) = Self::SLOT_MS_RANGE.into_inner();
            return Err(format!(
                "slot_duration_ms is {slot_duration_ms}, expected {min_ms} to {max_ms}"
            ));
        }
        Ok(Self { slot_ms: slot_duration_ms, ..Self::DEFAULT })
    }

    /// The times of a network with `node_weight` times as many nodes. Only the simulator sets it.
    pub const fn with_node_weight(self, node_weight: usize) -> Self {
        Self { node_weight, ..self }
    }

    /// Converts `default_ms`, a time in a 4-second slot, to the same fraction of this slot.
    pub const fn scale_to_slot(self, default_ms: u64) -> u64 {
        default_ms * self.slot_ms / Self::DEFAULT.slot_ms
    }

    /// The duration of a slot.
    pub const fn slot_ms(self) -> u64 {
        self.slot_ms
    }

    /// The duration of each of a slot's five intervals.
    pub const fn interval_ms(self) -> u64 {
        self.slot_ms / 5
    }

    /// The end of the merge interval, after the slot's start.
    pub const fn merge_deadline_ms(self) -> u64 {
        4 * self.interval_ms()
    }
}
