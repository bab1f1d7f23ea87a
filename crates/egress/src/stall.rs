//! Recognizes delays that come from loss or jitter. A late segment holds back its connection, and
//! the bytes behind it then arrive at once. Behind a queue, they arrive at the link's rate.

use crate::path::Delivery;

/// A shorter delay is no stall.
const MIN_STALL_MS: u64 = 25;
/// No link that counts as limited delivers at this rate.
const RELEASE_BYTES_PER_MS: u64 = slotfin_types::Uplinks::LIMITED_BELOW_MBIT_S as u64 * 125;
/// A path's longest stall is remembered for this time.
const STALL_LIFETIME_MS: u64 = 16_000;

/// The last pause in the arrivals of one connection.
#[derive(Default)]
pub(crate) struct StallDetector {
    last_departure_ms: u64,
    pause_ms: u64,
    pause_end_ms: u64,
    /// The bytes that have arrived since.
    released_bytes: u64,
}

impl StallDetector {
    /// Sets the pause of `delivery`. Returns the duration of the stall that held it back, if any.
    pub fn add_delivery(&mut self, delivery: &mut Delivery) -> Option<u64> {
        let departure_ms = delivery.departure_time_ms;
        let previous_ms = std::mem::replace(&mut self.last_departure_ms, departure_ms);
        let pause_ms = delivery.get_excess_delay_ms().min(departure_ms.saturating_sub(previous_ms));
        delivery.pause_ms = pause_ms;
        if pause_ms >= MIN_STALL_MS {
            (self.pause_ms, self.pause_end_ms, self.released_bytes) = (pause_ms, departure_ms, 0);
            return None;
        }
        self.released_bytes += delivery.marker.byte_count;
        let release_ms = departure_ms.saturating_sub(self.pause_end_ms) + 1;
        (delivery.marker.permit_time_ms < self.pause_end_ms
            && self.released_bytes / release_ms >= RELEASE_BYTES_PER_MS)
            .then_some(self.pause_ms)
    }
}

/// The longest recent stall on the path to one peer.
#[derive(Default)]
pub(crate) struct RecentStall {
    duration_ms: u64,
    time_ms: u64,
}

impl RecentStall {
    /// Returns the longest duration. A stall's weight falls to zero over `STALL_LIFETIME_MS`.
    pub fn update_duration(&mut self, now_ms: u64, stall_ms: Option<u64>) -> u64 {
        let remaining_ms = (self.time_ms + STALL_LIFETIME_MS).saturating_sub(now_ms);
        let duration_ms = self.duration_ms * remaining_ms / STALL_LIFETIME_MS;
        let longer_ms = stall_ms.filter(|stall_ms| *stall_ms > duration_ms);
        if let Some(duration_ms) = longer_ms {
            *self = Self { duration_ms, time_ms: now_ms };
        }
        longer_ms.unwrap_or(duration_ms)
    }
}
