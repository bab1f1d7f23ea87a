//! Slot arithmetic. Drivers read the clock; the protocol cores receive its value.

use serde::{Deserialize, Serialize};

use crate::{Slot, Timing};

/// Milliseconds since the Unix epoch on the local clock, which may step in either direction.
pub type UnixMs = u64;

/// Largest offset from the quorum's median clock at which a node still signs (R9).
pub const MAX_CLOCK_SKEW_MS: u64 = 1_000;

/// The five intervals of a slot. Each one's end is a deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interval {
    /// The block is received and validated.
    Propose,
    /// Votes are signed and at their leaf aggregator.
    Vote,
    /// Leaf proofs are at their merger.
    Aggregate,
    /// The checkpoint is justified and the root proof is built.
    Merge,
    /// The successor checkpoint is justified.
    Confirm,
}

/// When a step starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pacing {
    /// As soon as its inputs are ready.
    #[default]
    Eager,
    /// Not before its interval opens.
    Interval,
}

/// Converts between clock values and slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotClock {
    /// Start of slot 0.
    pub genesis_time_ms: UnixMs,
    /// The slot duration and the times that derive from it.
    pub timing: Timing,
}

impl SlotClock {
    /// The slot that contains `time`; slot 0 before genesis.
    pub fn get_slot(&self, time: UnixMs) -> Slot {
        Slot(time.saturating_sub(self.genesis_time_ms) / self.timing.slot_ms())
    }

    /// The start of `slot`.
    pub fn get_slot_start(&self, slot: Slot) -> UnixMs {
        self.genesis_time_ms.saturating_add(slot.0.saturating_mul(self.timing.slot_ms()))
    }

    /// The start of `interval` in `slot`.
    pub fn get_interval_start(&self, slot: Slot, interval: Interval) -> UnixMs {
        self.get_slot_start(slot).saturating_add(interval as u64 * self.timing.interval_ms())
    }

    /// The end of `interval` in `slot`.
    pub fn get_interval_end(&self, slot: Slot, interval: Interval) -> UnixMs {
        self.get_interval_start(slot, interval).saturating_add(self.timing.interval_ms())
    }
}
