//! The scheduler's state of one connection: its queue, its socket's backlog and its markers.

use std::collections::VecDeque;

use crate::{
    class::Priority,
    frame::Frame,
    path::{Delivery, MARKER_TAG_BITS, Marker, MarkerAcknowledgement, Path},
    queue::FrameQueue,
    stall::StallDetector,
};

/// A connection gets no permit while its socket has not accepted this many released bytes.
const MAX_UNWRITTEN_BYTES: u64 = 16 << 10;
/// The same at a limited rate. The pacer then bounds the backlog, and a connection that lost its
/// turn would leave the link to lower priorities.
const MAX_PACED_UNWRITTEN_BYTES: u64 = 256 << 10;
/// An older frame no longer counts as in flight, because an acknowledgement can be lost.
const MAX_FLIGHT_MS: u64 = 4_000;
/// Beyond this, the oldest marker is forgotten.
const MAX_MARKER_COUNT: usize = 1_024;

#[derive(Default)]
pub(crate) struct Connection {
    pub queue: FrameQueue,
    pub is_open: bool,
    /// Its key among the connections that can take a permit.
    pub turn: Option<(Priority, u64)>,
    /// The sequence at the end of its last turn.
    pub permit_sequence: u64,
    pub unwritten_bytes: u64,
    /// Whether the rate was limited at its last permit.
    pub is_rate_limited: bool,
    pub markers: MarkerLog,
}

impl Connection {
    /// Connections take turns with answers. Other frames leave in the order of queueing, one copy
    /// at a time, so that the first recipients verify and relay while the others still receive.
    pub fn compute_turn(&self) -> Option<(Priority, u64)> {
        let max_bytes =
            if self.is_rate_limited { MAX_PACED_UNWRITTEN_BYTES } else { MAX_UNWRITTEN_BYTES };
        let is_writable = self.is_open && self.unwritten_bytes < max_bytes;
        let (priority, sequence) = self.queue.get_next_turn().filter(|_| is_writable)?;
        // A started certificate blocks its connection's votes, so only one is started.
        let takes_turns = priority == Priority::Answers
            && self.queue.get_first_frame()?.packet.topic != slotfin_types::Topic::Certificates;
        Some((priority, if takes_turns { self.permit_sequence } else { sequence }))
    }

    /// Whether nothing is queued, unwritten or in flight.
    pub fn is_idle(&self, now_ms: u64) -> bool {
        let mut markers = self.markers.iter_pending_since(now_ms.saturating_sub(MAX_FLIGHT_MS));
        self.is_open
            && self.queue.cost_bytes() + self.unwritten_bytes == 0
            && markers.next().is_none()
    }

    /// A connection loses nothing, so a request for a second copy has only crossed the first.
    pub fn is_duplicate(&self, now_ms: u64, frame: &Frame) -> bool {
        frame.digest.filter(|_| frame.packet.relay.is_none()).is_some_and(|digest| {
            self.queue.has_digest(digest)
                || (self.markers.iter_pending_since(now_ms.saturating_sub(MAX_FLIGHT_MS)))
                    .any(|marker| marker.digest == Some(digest))
        })
    }
}

/// Counts the steps by which a connection's excess delay has grown since it last fell by half.
/// Markers that share a network packet arrive together, so a growing delay also has small falls.
#[derive(Default)]
struct DelayGrowth {
    max_delay_ms: u64,
    step_count: u32,
}

impl DelayGrowth {
    /// Returns the number of steps. Each is more than an eighth of the delay.
    fn add_delay(&mut self, delay_ms: u64) -> u32 {
        if delay_ms <= self.max_delay_ms / 2 {
            *self = Self { max_delay_ms: delay_ms, step_count: 0 };
        } else if delay_ms > self.max_delay_ms + self.max_delay_ms / 8 + 2 {
            *self = Self { max_delay_ms: delay_ms, step_count: self.step_count + 1 };
        }
        self.step_count
    }
}

/// The markers in flight, and the bytes since the last one.
#[derive(Default)]
pub(crate) struct MarkerLog {
    pending: VecDeque<Marker>,
    pub last_marker_ms: Option<u64>,
    /// All bytes that were released to this socket.
    pub total_bytes: u64,
    pub unmarked_bytes: u64,
    /// Those of `unmarked_bytes` that were released at `last_permit_ms`.
    pub fresh_bytes: u64,
    last_permit_ms: u64,
    growth: DelayGrowth,
    stalls: StallDetector,
}

impl MarkerLog {
    pub fn record_permit(&mut self, now_ms: u64, byte_count: u64) {
        if std::mem::replace(&mut self.last_permit_ms, now_ms) != now_ms {
            self.fresh_bytes = 0;
        }
        self.fresh_bytes += byte_count;
        self.unmarked_bytes += byte_count;
        self.total_bytes += byte_count;
    }

    pub fn push_marker(&mut self, marker: Marker) {
        if self.pending.len() == MAX_MARKER_COUNT {
            self.pending.pop_front();
        }
        self.pending.push_back(marker);
        (self.last_marker_ms, self.unmarked_bytes, self.fresh_bytes) =
            (Some(marker.permit_time_ms), 0, 0);
    }

    pub fn discard_pending(&mut self) {
        self.pending.clear();
    }

    /// Removes the acknowledged marker and those before it. So does a wrong tag, which prevents a
    /// second guess.
    pub fn take_delivery(
        &mut self,
        now_ms: u64,
        acknowledgement: MarkerAcknowledgement,
        path: &mut Path,
    ) -> Option<Delivery> {
        let MarkerAcknowledgement { marker_id, receive_time_ms } = acknowledgement;
        let index = self
            .pending
            .binary_search_by_key(&(marker_id >> MARKER_TAG_BITS), |marker| {
                marker.id >> MARKER_TAG_BITS
            })
            .ok()?;
        let marker =
            self.pending.drain(..=index).next_back().filter(|marker| marker.id == marker_id)?;
        let mut delivery = path.time_delivery(now_ms, marker, receive_time_ms);
        delivery.growth_count = self.growth.add_delay(delivery.get_excess_delay_ms());
        let stall_ms = self.stalls.add_delivery(&mut delivery);
        if stall_ms.is_some() {
            (self.growth.step_count, delivery.growth_count) = (0, 0);
        }
        delivery.stall_ms = path.recent_stall.update_duration(now_ms, stall_ms);
        Some(delivery)
    }

    pub fn iter_pending_since(&self, time_ms: u64) -> impl Iterator<Item = &Marker> {
        self.pending.iter().rev().take_while(move |marker| marker.permit_time_ms >= time_ms)
    }
}
