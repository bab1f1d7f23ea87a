//! Markers, and the delay of the path to one peer.
//!
//! A sender puts markers between the bytes of a connection, and the receiver acknowledges each with
//! the time at which it read it. The clocks need not agree: only the excess over the smallest
//! difference counts. So a queue on the way back does not look like one on the way out.

use crate::{class::Priority, stall::RecentStall};

/// How long a receiver may hold an acknowledgement, so that it shares a write with other frames.
pub const MARKER_ACKNOWLEDGEMENT_DELAY_MS: u64 = 10;
/// A minimum covers one to two such periods, so that it follows a new route and a drifting clock.
const MINIMUM_PERIOD_MS: u64 = 16_000;

/// A receiver's answer to a marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarkerAcknowledgement {
    /// From [`crate::WritePermit::marker_id`].
    pub marker_id: u64,
    /// When the marker was read, on the receiver's monotonic clock.
    pub receive_time_ms: u64,
}

/// The low bits of a marker's id, which are a keyed hash of the others.
pub(crate) const MARKER_TAG_BITS: u32 = 20;

/// Generates ascending ids.
#[derive(Default)]
pub(crate) struct MarkerIds {
    pub key: [u64; 4],
    marker_count: u64,
}

impl MarkerIds {
    pub fn generate_id(&mut self) -> u64 {
        self.marker_count += 1;
        let [first, second, third, fourth] = self.key;
        let hash = ahash::RandomState::with_seeds(first, second, third, fourth)
            .hash_one(self.marker_count);
        self.marker_count << MARKER_TAG_BITS | hash >> (u64::BITS - MARKER_TAG_BITS)
    }
}

/// A marker that awaits its acknowledgement.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Marker {
    pub id: u64,
    pub priority: Priority,
    /// Whether it follows a small packet on an idle connection, which only the link can delay.
    pub is_queue_probe: bool,
    /// Whether its connection has carried so little that TCP may be in slow start.
    pub is_early: bool,
    pub permit_time_ms: u64,
    /// The time that the link needs for everything up to the marker, at the estimated rate.
    pub expected_delay_ms: u64,
    /// The connection's bytes since its previous marker.
    pub byte_count: u64,
    /// Those of `byte_count` that were released at `permit_time_ms`.
    pub fresh_bytes: u64,
    /// The digest of the frame that ends at the marker.
    pub digest: Option<u64>,
}

#[derive(Default)]
struct WindowedMinimum {
    period_index: u64,
    /// Of the previous period with a value, and of the current one.
    values: Option<[i64; 2]>,
}

impl WindowedMinimum {
    /// Returns the new minimum.
    fn add_value(&mut self, now_ms: u64, value: i64) -> i64 {
        let [previous, current] = self.values.get_or_insert([value; 2]);
        let period_index = now_ms / MINIMUM_PERIOD_MS;
        if std::mem::replace(&mut self.period_index, period_index) != period_index {
            *previous = std::mem::replace(current, value);
        }
        *current = value.min(*current);
        *current.min(previous)
    }
}

/// The delays to one peer without queueing.
#[derive(Default)]
pub(crate) struct Path {
    clock_difference_ms: WindowedMinimum,
    round_trip_ms: WindowedMinimum,
    /// The part of `clock_difference_ms` that every marker spent on this node's own link.
    link_delay_ms: WindowedMinimum,
    pub recent_stall: RecentStall,
}

/// What an acknowledgement shows.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub marker: Marker,
    /// When the marker left this node's link, if nothing else delayed it.
    pub departure_time_ms: u64,
    pub round_trip_ms: u64,
    /// The steps by which the excess delay of its connection has grown.
    pub growth_count: u32,
    /// The part of the excess delay in which no marker of its connection arrived.
    pub pause_ms: u64,
    /// The longest recent stall on its path.
    pub stall_ms: u64,
    /// Whether slow start explains its delay, which then grows as it would in a queue.
    pub is_in_slow_start: bool,
}

impl Delivery {
    /// Whether its path has stalls, and one could explain half of the excess delay.
    pub fn may_be_stalled(&self) -> bool {
        self.stall_ms > 0 && self.get_excess_delay_ms() < 2 * self.stall_ms.max(self.pause_ms)
    }

    /// The delay that the estimated rate does not explain.
    pub fn get_excess_delay_ms(&self) -> u64 {
        let Marker { permit_time_ms, expected_delay_ms, .. } = self.marker;
        self.departure_time_ms.saturating_sub(permit_time_ms + expected_delay_ms)
    }
}

impl Path {
    /// Whatever `receive_time_ms` is, the departure lies between the permit and `now_ms`.
    pub fn time_delivery(&mut self, now_ms: u64, marker: Marker, receive_time_ms: u64) -> Delivery {
        let elapsed_ms = now_ms - marker.permit_time_ms;
        let round_trip_ms = self.round_trip_ms.add_value(now_ms, elapsed_ms as i64) as u64;
        let difference_ms = receive_time_ms.wrapping_sub(marker.permit_time_ms) as i64;
        let base_ms = self.clock_difference_ms.add_value(now_ms, difference_ms);
        let link_delay_ms = self.link_delay_ms.add_value(now_ms, marker.expected_delay_ms as i64);
        let delay_ms =
            difference_ms.abs_diff(base_ms).saturating_add(link_delay_ms as u64).min(elapsed_ms);
        Delivery {
            marker,
            departure_time_ms: marker.permit_time_ms + delay_ms,
            round_trip_ms,
            growth_count: 0,
            pause_ms: 0,
            stall_ms: 0,
            is_in_slow_start: false,
        }
    }
}
