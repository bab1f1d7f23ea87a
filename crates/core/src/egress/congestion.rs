//! The evidence that lowers the estimate: markers to many peers waited in a queue that grew.
//!
//! A slow or lying receiver delays only its own markers, so a third of the peers prove nothing.
//! A longer route, a retransmission or a paused process delays markers by a step, without growth.

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::NodeIndex;

use super::path::Delivery;

/// A smaller excess delay is noise.
const MIN_EXCESS_DELAY_MS: u64 = 25;
/// The growth of the excess delay that shows a queue, and the shortest sample of the rate.
const MIN_GROWTH_MS: u64 = 75;
/// A sample needs this size or this duration, which a busy CPU's delays of light traffic lack.
const MIN_SAMPLE_BYTES: u64 = 192 << 10;
const MIN_SMALL_SAMPLE_MS: u64 = 400;
/// A retransmission and its timeout are at most two steps of growth in a row.
const MIN_GROWTH_COUNT: u32 = 3;
/// The recipients of broadcasts count from this time before the first sampled marker.
const RECIPIENT_WINDOW_MS: u64 = 1_000;
/// Where broadcasts go to few of many peers, a majority of those suffices if it has this size.
const MIN_RECIPIENT_MAJORITY: usize = 6;
const MAX_HISTORY_LENGTH: usize = 1_024;

/// The acknowledgement of a marker with an excess delay.
struct LateDelivery {
    acknowledgement_time_ms: u64,
    departure_time_ms: u64,
    excess_delay_ms: u64,
    byte_count: u64,
}

/// What left the link while one marker was queued.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub bytes_per_ms: u64,
    pub grant_time_ms: u64,
    time_ms: u64,
}

#[derive(Default)]
pub(super) struct CongestionDetector {
    history: VecDeque<LateDelivery>,
    samples: BTreeMap<NodeIndex, Sample>,
    /// When each peer was last granted a large frame that it had not requested.
    broadcast_times_ms: BTreeMap<NodeIndex, u64>,
    /// Earlier markers were paced at an estimate that has been replaced.
    last_detection_ms: u64,
}

impl CongestionDetector {
    pub fn record_broadcast(&mut self, now_ms: u64, peer: NodeIndex) {
        self.broadcast_times_ms.insert(peer, now_ms);
    }

    /// Returns the link's rate if `delivery` completes the evidence that the link is full.
    /// `bytes_per_ms` is the current estimate, and `peer_count` the number of sessions.
    pub fn add_delivery(
        &mut self,
        now_ms: u64,
        peer: NodeIndex,
        delivery: &Delivery,
        bytes_per_ms: u64,
        peer_count: usize,
    ) -> Option<Sample> {
        if delivery.get_excess_delay_ms() < MIN_EXCESS_DELAY_MS {
            return None;
        }
        self.record_late_delivery(now_ms, delivery);
        let sample = self.sample_rate(now_ms, delivery, bytes_per_ms);
        let previous = self.samples.insert(peer, sample?);
        // Markers in one queue wait at the same time.
        let is_current = |time_ms: u64| time_ms >= delivery.marker.grant_time_ms;
        if previous.is_some_and(|sample| is_current(sample.time_ms)) {
            return None;
        }
        self.samples.retain(|_, sample| is_current(sample.time_ms));
        let first_grant_ms = self.samples.values().map(|sample| sample.grant_time_ms).min()?;
        if !self.has_enough_peers(first_grant_ms, peer_count) {
            return None;
        }
        let mut samples = Vec::from_iter(std::mem::take(&mut self.samples).into_values());
        samples.sort_by_key(|sample| sample.bytes_per_ms);
        self.last_detection_ms = now_ms;
        // Samples are noisy. The lower bound soon corrects a low one, but a high one costs a burst.
        samples.get(samples.len() / 2).copied()
    }

    fn record_late_delivery(&mut self, now_ms: u64, delivery: &Delivery) {
        if self.history.len() == MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(LateDelivery {
            acknowledgement_time_ms: now_ms,
            departure_time_ms: delivery.departure_time_ms,
            excess_delay_ms: delivery.get_excess_delay_ms(),
            byte_count: delivery.marker.byte_count,
        });
    }

    /// The rate from the first late departure during the wait of `delivery` to its own.
    fn sample_rate(&self, now_ms: u64, delivery: &Delivery, estimate: u64) -> Option<Sample> {
        let (excess_delay_ms, grant_time_ms) =
            (delivery.get_excess_delay_ms(), delivery.marker.grant_time_ms);
        // On an idle link, TCP spreads a burst over up to a round trip.
        if excess_delay_ms < MIN_EXCESS_DELAY_MS + MIN_GROWTH_MS.max(delivery.round_trip_ms)
            || grant_time_ms < self.last_detection_ms
        {
            return None;
        }
        // By departure, because a queue on the way back makes acknowledgements arrive in groups.
        let wait_ms = grant_time_ms..=delivery.departure_time_ms;
        let departures = (self.history.iter().rev())
            .take_while(|late| late.acknowledgement_time_ms >= grant_time_ms)
            .filter(|late| wait_ms.contains(&late.departure_time_ms));
        let first = departures.clone().min_by_key(|late| late.departure_time_ms)?;
        let duration_ms = delivery.departure_time_ms - first.departure_time_ms;
        let byte_count = departures.map(|late| late.byte_count).sum::<u64>() - first.byte_count;
        let min_duration_ms =
            if byte_count < MIN_SAMPLE_BYTES { MIN_SMALL_SAMPLE_MS } else { MIN_GROWTH_MS };
        if duration_ms < min_duration_ms {
            return None;
        }
        // Equal flows reach their markers together, so `first` alone would start the count too early.
        let bytes_per_ms = (byte_count / duration_ms)
            .min((byte_count + first.byte_count) / (wait_ms.end() - wait_ms.start()));
        // Near the estimate, a queue grows too slowly to show within one wait.
        let is_queued = excess_delay_ms >= first.excess_delay_ms + MIN_GROWTH_MS
            && delivery.growth_count >= MIN_GROWTH_COUNT
            || bytes_per_ms >= estimate / 2;
        is_queued.then_some(Sample { bytes_per_ms, grant_time_ms, time_ms: now_ms })
    }

    fn has_enough_peers(&self, first_grant_ms: u64, peer_count: usize) -> bool {
        if self.samples.len() >= (peer_count / 3 + 1).max(peer_count.min(2)) {
            return true;
        }
        let is_recent = |time_ms: &&u64| **time_ms + RECIPIENT_WINDOW_MS >= first_grant_ms;
        let late_times_ms =
            self.samples.keys().filter_map(|peer| self.broadcast_times_ms.get(peer));
        let late_count = late_times_ms.filter(is_recent).count();
        late_count >= MIN_RECIPIENT_MAJORITY
            && 3 * late_count >= 2 * self.broadcast_times_ms.values().filter(is_recent).count()
    }
}
