//! The estimate of the uplink's rate: [`LowerBound`] raises it, an [`UpperBound`] from blocked
//! sockets or the [`CongestionDetector`] lowers it, and the [`Pacer`] applies it.

use std::num::NonZeroU32;

use slotfin_types::NodeIndex;

use crate::{
    Sessions,
    back_pressure::UpperBound,
    class::Priority,
    congestion::CongestionDetector,
    lower_bound::LowerBound,
    pacer::{Backlog, Pacer},
    path::Delivery,
    stakes::Stakes,
};

const BYTES_PER_MS_PER_MBIT_S: u64 = 125;
/// The estimate before any evidence. Probes raise it within a few round trips.
const INITIAL_BYTES_PER_MS: u64 = 1_000 * BYTES_PER_MS_PER_MBIT_S;
/// From this rate on, the link changes no plan, so it is neither reported nor probed while idle.
const UNLIMITED_BYTES_PER_MS: u64 = INITIAL_BYTES_PER_MS / 2;
const MIN_BYTES_PER_MS: u64 = BYTES_PER_MS_PER_MBIT_S;
/// Bounds the pause after a detection, because unacknowledged bytes may already have left.
const MAX_DRAIN_MS: u64 = 1_000;
/// Bounds the size of probes, whatever delay a peer feigns.
const MAX_ROUND_TRIP_MS: u64 = 300;
/// A detection has few acknowledgements, and the lower bound refines its rate within this time.
const SETTLING_MS: u64 = 500;
/// A bound from blocked sockets includes their buffers, and so exceeds the rate by up to a quarter.
const UPPER_BOUND_PERCENT: u64 = 80;
/// The sockets of a slow link empty, and each peer is then sent a marker, within this time.
const BASELINE_DRAIN_MS: u64 = 600;
const MIN_REPORT_INTERVAL_MS: u64 = 1_000;

pub(crate) struct Link {
    pub pacer: Pacer,
    lower_bound: LowerBound,
    detector: CongestionDetector,
    max_bytes_per_ms: u64,
    /// A moving average over the acknowledged markers, times 16.
    scaled_round_trip_ms: u64,
    reported_mbit_s: Option<NonZeroU32>,
    next_report_ms: u64,
}

impl Link {
    pub fn new(max_mbit_s: Option<NonZeroU32>) -> Self {
        let max_bytes_per_ms =
            u64::from(max_mbit_s.unwrap_or(NonZeroU32::MAX).get()) * BYTES_PER_MS_PER_MBIT_S;
        Self {
            pacer: Pacer::new(INITIAL_BYTES_PER_MS.min(max_bytes_per_ms)),
            lower_bound: LowerBound::default(),
            detector: CongestionDetector::default(),
            max_bytes_per_ms,
            scaled_round_trip_ms: 0,
            reported_mbit_s: None,
            next_report_ms: 0,
        }
    }

    pub fn get_mbit_s(&self) -> u32 {
        ((self.pacer.bytes_per_ms() + BYTES_PER_MS_PER_MBIT_S / 2) / BYTES_PER_MS_PER_MBIT_S) as u32
    }

    /// Lowers the rate to below `bound`, from where the lower bound raises it to the link's own.
    ///
    /// A rate that stays a tenth too high lets the copies of a broadcast share the link, and blocks too
    /// few sockets to be corrected. See `journal/back-pressure.md`.
    pub fn apply_upper_bound(&mut self, now_ms: u64, bound: UpperBound) {
        let estimate = self.pacer.bytes_per_ms();
        let bytes_per_ms = (bound.bytes_per_ms * UPPER_BOUND_PERCENT / 100).max(MIN_BYTES_PER_MS);
        if bytes_per_ms >= estimate {
            return;
        }
        self.pacer.advance_time(now_ms);
        self.lower_bound.discard_intervals(bound.start_ms);
        if bound.bytes_per_ms < estimate / 8 * 7 {
            self.pacer.reset_rate(bytes_per_ms, Backlog::default());
            self.detector.discard_markers(now_ms);
        } else {
            self.pacer.trim_rate(bytes_per_ms);
        }
        tracing::debug!(mbit_s = self.get_mbit_s(), "the sockets are blocked");
    }

    /// Holds back answers and batches for a moment, unless pacing already keeps the link's queue short.
    pub fn drain_if_unmeasured(&mut self, now_ms: u64) {
        let bytes_per_ms = self.pacer.bytes_per_ms();
        if bytes_per_ms >= UNLIMITED_BYTES_PER_MS {
            self.pacer.advance_time(now_ms);
            let backlog = Backlog { total_bytes: BASELINE_DRAIN_MS * bytes_per_ms, vote_bytes: 0 };
            self.pacer.reset_rate(bytes_per_ms, backlog);
            tracing::debug!("draining the uplink to measure the delays without a queue");
        }
    }

    /// See [`crate::Egress::poll_rate_change`].
    pub fn poll_rate_change(&mut self, now_ms: u64) -> Option<Option<NonZeroU32>> {
        let is_limiting = self.pacer.bytes_per_ms() < UNLIMITED_BYTES_PER_MS;
        let mbit_s = NonZeroU32::new(self.get_mbit_s()).filter(|_| is_limiting);
        let has_changed = match (self.reported_mbit_s, mbit_s) {
            (Some(old), Some(new)) => old.get().abs_diff(new.get()) > old.get() / 8,
            (old, new) => old != new,
        };
        (has_changed && now_ms >= self.next_report_ms).then(|| {
            (self.reported_mbit_s, self.next_report_ms) = (mbit_s, now_ms + MIN_REPORT_INTERVAL_MS);
            mbit_s
        })
    }

    /// Whether a frame of `priority` may be released at `now_ms`.
    pub fn admit_permit(&mut self, now_ms: u64, priority: Priority) -> bool {
        self.pacer.advance_time(now_ms);
        if self.pacer.get_delay_ms(priority) == 0 {
            return true;
        }
        let is_probing = self.pacer.bytes_per_ms() < self.max_bytes_per_ms
            && self.pacer.record_wait(self.scaled_round_trip_ms / 16);
        if is_probing {
            self.lower_bound.record_permit(now_ms, true);
        }
        is_probing
    }

    /// Returns the bytes of padding to send now. A node with a low rate is given little to send, so
    /// its traffic alone would never show that the link has recovered.
    pub fn start_idle_probe(&mut self, now_ms: u64) -> Option<u64> {
        if self.pacer.bytes_per_ms() >= UNLIMITED_BYTES_PER_MS.min(self.max_bytes_per_ms) {
            return None;
        }
        let byte_count = self.pacer.start_idle_probe(self.scaled_round_trip_ms / 16)?;
        self.lower_bound.record_permit(now_ms, true);
        Some(byte_count)
    }

    /// Records a marker that follows enough bytes to load the link.
    pub fn record_bulk_marker(&mut self, now_ms: u64, peer: NodeIndex, is_broadcast: bool) {
        self.lower_bound.record_permit(now_ms, false);
        if is_broadcast {
            self.detector.record_broadcast(now_ms, peer);
        }
    }

    /// `count_unacknowledged_bytes` counts the bytes in flight that were released since a time.
    pub fn record_delivery(
        &mut self,
        now_ms: u64,
        peer: NodeIndex,
        delivery: &Delivery,
        peers: (&Sessions, &Stakes),
        count_unacknowledged_bytes: impl FnOnce(u64) -> Backlog,
    ) {
        self.pacer.advance_time(now_ms);
        self.scaled_round_trip_ms -= self.scaled_round_trip_ms / 16;
        self.scaled_round_trip_ms += delivery.round_trip_ms.min(MAX_ROUND_TRIP_MS);
        let estimate = self.pacer.bytes_per_ms();
        tracing::trace!(now_ms, %peer, estimate, ?delivery);
        if let Some(sample) = self.detector.add_delivery(now_ms, peer, delivery, &self.pacer, peers)
        {
            let bytes_per_ms = sample.bytes_per_ms.clamp(MIN_BYTES_PER_MS, estimate);
            let path_bytes = bytes_per_ms * self.scaled_round_trip_ms / 16;
            let backlog = count_unacknowledged_bytes(sample.permit_time_ms).map_bytes(|count| {
                count.saturating_sub(path_bytes).min(bytes_per_ms * MAX_DRAIN_MS)
            });
            self.pacer.reset_rate(bytes_per_ms, backlog);
            if self.next_report_ms + SETTLING_MS <= now_ms {
                self.next_report_ms = now_ms + SETTLING_MS;
            }
            self.lower_bound.discard_intervals(sample.permit_time_ms);
            tracing::debug!(mbit_s = self.get_mbit_s(), ?backlog, "the uplink is full");
        }
        let bound = self.lower_bound.add_delivery(now_ms, delivery).min(self.max_bytes_per_ms);
        if bound > self.pacer.bytes_per_ms() {
            self.pacer.raise_rate(bound);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::Marker;

    /// The time that a probe's bytes take at a lowered estimate, on paths with `round_trip_ms`.
    fn measure_probe_ms(round_trip_ms: u64) -> u64 {
        let sessions = Sessions::with_hasher(ahash::RandomState::with_seeds(0, 0, 0, 0));
        let (mut link, stakes) = (Link::new(None), Stakes::default());
        link.apply_upper_bound(0, UpperBound { bytes_per_ms: 1_000, start_ms: 0 });
        for id in 0..200 {
            let marker = Marker {
                id,
                priority: Priority::Control,
                is_queue_probe: false,
                is_early: false,
                permit_time_ms: id,
                expected_delay_ms: 0,
                byte_count: 100,
                fresh_bytes: 100,
                digest: None,
            };
            let delivery = Delivery {
                marker,
                departure_time_ms: id,
                round_trip_ms,
                growth_count: 0,
                pause_ms: 0,
                stall_ms: 0,
                is_in_slow_start: false,
            };
            let (now_ms, peers) = (id + round_trip_ms, (&sessions, &stakes));
            link.record_delivery(now_ms, NodeIndex(1), &delivery, peers, |_| Backlog::default());
        }
        link.pacer.advance_time(10_000);
        link.start_idle_probe(10_000).unwrap() / link.pacer.bytes_per_ms()
    }

    /// TCP spreads a burst over up to a round trip, so a smaller probe shows no higher rate.
    #[test]
    #[should_panic(expected = "a probe outlasts the tolerated round trip of 400 ms")]
    fn known_issue_a_probe_cannot_raise_the_estimate_on_the_longest_round_trip() {
        assert!(measure_probe_ms(200) > 200);
        assert!(measure_probe_ms(400) > 400, "a probe outlasts the tolerated round trip of 400 ms");
    }
}
