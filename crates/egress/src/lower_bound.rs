//! The evidence that raises the estimate: bytes that were released after one time and had left by
//! another have crossed the link between the two. Loss, jitter and slow receivers only loosen this
//! bound, so it never exceeds what the link has carried.

use std::ops::Range;

use crate::path::Delivery;

/// An interval counts the permits of one of these durations. Long ones average out delays, and short
/// ones measure a burst, whose distant recipients answer only after later permits.
const PERMIT_DURATIONS_MS: [u64; 4] = [25, 100, 400, 1_600];
const START_SPACING_MS: u64 = 25;
/// An interval waits this long for the acknowledgements of its last permits.
const ACKNOWLEDGEMENT_TIMEOUT_MS: u64 = 2_000;
/// A shorter or a smaller interval measures the error of the departure times.
const MIN_INTERVAL_MS: u64 = 10;
const MIN_INTERVAL_BYTES: u64 = 30_000;
/// Receive times may be false, so a rate is at most this multiple of what the local clock shows.
/// A probe lasts over a round trip, so this still admits the link's whole rate.
const MAX_CLAIMED_SPEEDUP: u64 = 2;

struct Interval {
    permit_times_ms: Range<u64>,
    end_ms: u64,
    byte_count: u64,
}

#[derive(Default)]
pub(crate) struct LowerBound {
    intervals: Vec<Interval>,
    last_permit_ms: u64,
    /// The start of the last interval of each of `PERMIT_DURATIONS_MS`.
    start_times_ms: [u64; PERMIT_DURATIONS_MS.len()],
}

impl LowerBound {
    /// Starts intervals at the beginning of a burst or a probe, and a few within each duration.
    pub fn record_permit(&mut self, now_ms: u64, is_probe: bool) {
        let is_burst =
            std::mem::replace(&mut self.last_permit_ms, now_ms) + START_SPACING_MS <= now_ms;
        for (start_ms, duration_ms) in self.start_times_ms.iter_mut().zip(PERMIT_DURATIONS_MS) {
            if is_probe || is_burst || *start_ms + START_SPACING_MS.max(duration_ms / 2) <= now_ms {
                *start_ms = now_ms;
                self.intervals
                    .retain(|it| it.permit_times_ms.end + ACKNOWLEDGEMENT_TIMEOUT_MS > now_ms);
                let permit_times_ms = now_ms..now_ms + duration_ms;
                self.intervals.push(Interval { permit_times_ms, end_ms: now_ms, byte_count: 0 });
            }
        }
    }

    /// Forgets the intervals that started before `time_ms`, when the link may have been faster.
    pub fn discard_intervals(&mut self, time_ms: u64) {
        self.intervals.retain(|it| it.permit_times_ms.start + 2 * START_SPACING_MS >= time_ms);
    }

    /// Returns the highest rate, in bytes per millisecond, of the intervals that hold `delivery`.
    pub fn add_delivery(&mut self, now_ms: u64, delivery: &Delivery) -> u64 {
        let intervals = (self.intervals.iter_mut())
            .filter(|interval| interval.permit_times_ms.contains(&delivery.marker.permit_time_ms));
        let rates = intervals.filter_map(|interval| {
            interval.byte_count += delivery.marker.fresh_bytes;
            interval.end_ms = interval.end_ms.max(delivery.departure_time_ms + 1);
            let start_ms = interval.permit_times_ms.start;
            let min_duration_ms =
                (now_ms - start_ms).div_ceil(MAX_CLAIMED_SPEEDUP).max(MIN_INTERVAL_MS);
            let duration_ms = (interval.end_ms - start_ms).max(min_duration_ms);
            (interval.byte_count >= MIN_INTERVAL_BYTES).then(|| interval.byte_count / duration_ms)
        });
        rates.max().unwrap_or(0)
    }
}
