//! The evidence that lowers the estimate: markers to many peers waited in a queue that grew.
//!
//! A slow or lying receiver delays only its own markers, so a third of the peers prove nothing.
//! A longer route, a retransmission or a paused process delays markers by a step, without growth.

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::NodeIndex;

use crate::{Sessions, class::Priority, pacer::Pacer, path::Delivery, stakes::Stakes};

/// A smaller excess delay is noise.
const MIN_EXCESS_DELAY_MS: u64 = 25;
/// The growth of the excess delay that shows a queue, and the shortest sample of the rate.
const MIN_GROWTH_MS: u64 = 75;
/// A sample needs this size, or half of it and this duration. Delays of less traffic show nothing.
const MIN_SAMPLE_BYTES: u64 = 192 << 10;
const MIN_SMALL_SAMPLE_MS: u64 = 400;
/// A retransmission and its timeout are at most two steps of growth in a row.
const MIN_GROWTH_COUNT: u32 = 3;
/// The recipients of broadcasts count from this time before the first sampled marker.
const RECIPIENT_WINDOW_MS: u64 = 1_000;
/// A sample near the estimate counts once the link has been busy for this time.
const MIN_BUSY_MS: u64 = 1_000;
/// The limit on `noise_delay_ms` after one detection, and after several within its lifetime.
const MAX_NOISE_DELAYS_MS: [u64; 2] = [600, 2_000];
const NOISE_LIFETIME_MS: u64 = 30_000;
const MAX_HISTORY_LENGTH: usize = 1_024;

/// The acknowledgement of a marker.
struct Departure {
    acknowledgement_time_ms: u64,
    departure_time_ms: u64,
    excess_delay_ms: u64,
    priority: Priority,
    byte_count: u64,
}

/// What left the link while one marker was queued.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub bytes_per_ms: u64,
    pub permit_time_ms: u64,
    time_ms: u64,
    excess_delay_ms: u64,
}

/// Whether an eighth of the bytes that left in the second half of the wait of `delivery` had under
/// a third of its delay. A queue delays all busy connections, while jitter and loss spare some.
fn is_overtaken<'a>(delivery: &Delivery, rivals: impl Iterator<Item = &'a Departure>) -> bool {
    let excess_delay_ms = delivery.get_excess_delay_ms();
    let start_ms = delivery.departure_time_ms - excess_delay_ms / 2;
    let (mut total_bytes, mut prompt_bytes) = (0, 0);
    for rival in rivals.filter(|rival| rival.departure_time_ms >= start_ms) {
        total_bytes += rival.byte_count;
        prompt_bytes +=
            if rival.excess_delay_ms < excess_delay_ms / 3 { rival.byte_count } else { 0 };
    }
    prompt_bytes > total_bytes / 8
}

#[derive(Default)]
pub(crate) struct CongestionDetector {
    history: VecDeque<Departure>,
    samples: BTreeMap<NodeIndex, Sample>,
    /// When each peer was last released a large frame that it had not requested.
    broadcast_times_ms: BTreeMap<NodeIndex, u64>,
    /// Earlier markers were paced at an estimate that has been replaced.
    last_detection_ms: u64,
    /// For a while after that, smaller delays do not count: a lower rate would have cured a queue.
    noise_delay_ms: u64,
}

impl CongestionDetector {
    pub fn record_broadcast(&mut self, now_ms: u64, peer: NodeIndex) {
        self.broadcast_times_ms.insert(peer, now_ms);
    }

    /// Ignores the markers that were released before `now_ms`, at an estimate that has been replaced.
    pub fn discard_markers(&mut self, now_ms: u64) {
        self.last_detection_ms = now_ms;
    }

    /// Returns the link's rate if `delivery` completes the evidence that the link is full.
    pub fn add_delivery(
        &mut self,
        now_ms: u64,
        peer: NodeIndex,
        delivery: &Delivery,
        pacer: &Pacer,
        peers: (&Sessions, &Stakes),
    ) -> Option<Sample> {
        self.record_departure(now_ms, delivery);
        let sample = self.sample_rate(now_ms, delivery, pacer);
        let previous = self.samples.insert(peer, sample?);
        // Markers in one queue wait at the same time.
        let is_current = |time_ms: u64| time_ms >= delivery.marker.permit_time_ms;
        if previous.is_some_and(|sample| is_current(sample.time_ms)) {
            return None;
        }
        self.samples.retain(|_, sample| is_current(sample.time_ms));
        let first_permit_ms = self.samples.values().map(|sample| sample.permit_time_ms).min()?;
        if !self.has_enough_peers(first_permit_ms, peers) {
            return None;
        }
        let mut samples = Vec::from_iter(std::mem::take(&mut self.samples).into_values());
        samples.sort_by_key(|sample| sample.bytes_per_ms);
        let is_repeated = self.get_noise_delay_ms(now_ms) > 0;
        let max_delay_ms = samples.iter().map(|sample| sample.excess_delay_ms).max()?;
        self.noise_delay_ms = MAX_NOISE_DELAYS_MS[usize::from(is_repeated)].min(2 * max_delay_ms);
        self.last_detection_ms = now_ms;
        // Samples are noisy. The lower bound soon corrects a low one, but a high one costs a burst.
        samples.get(samples.len() / 2).copied()
    }

    fn get_noise_delay_ms(&self, now_ms: u64) -> u64 {
        if now_ms < self.last_detection_ms + NOISE_LIFETIME_MS { self.noise_delay_ms } else { 0 }
    }

    fn record_departure(&mut self, now_ms: u64, delivery: &Delivery) {
        if self.history.len() == MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(Departure {
            acknowledgement_time_ms: now_ms,
            departure_time_ms: delivery.departure_time_ms,
            excess_delay_ms: delivery.get_excess_delay_ms(),
            byte_count: delivery.marker.byte_count,
            priority: delivery.marker.priority,
        });
    }

    /// The rate from the first late departure during the wait of `delivery` to its own.
    fn sample_rate(&self, now_ms: u64, delivery: &Delivery, pacer: &Pacer) -> Option<Sample> {
        let (excess_delay_ms, permit_time_ms) =
            (delivery.get_excess_delay_ms(), delivery.marker.permit_time_ms);
        // On an idle link, TCP spreads a burst over up to a round trip.
        if excess_delay_ms < MIN_EXCESS_DELAY_MS + MIN_GROWTH_MS.max(delivery.round_trip_ms)
            || delivery.may_be_stalled()
            || delivery.is_in_slow_start
            || permit_time_ms < self.last_detection_ms
            || excess_delay_ms < self.get_noise_delay_ms(now_ms)
        {
            return None;
        }
        // By departure, because a queue on the way back makes acknowledgements arrive in groups.
        let wait_ms = permit_time_ms..=delivery.departure_time_ms;
        let departures = (self.history.iter().rev())
            .take_while(|other| other.acknowledgement_time_ms >= permit_time_ms)
            .filter(|other| wait_ms.contains(&other.departure_time_ms));
        let rivals = departures.clone().filter(|other| other.priority == delivery.marker.priority);
        let departures = departures.filter(|other| other.excess_delay_ms >= MIN_EXCESS_DELAY_MS);
        let first = departures.clone().min_by_key(|other| other.departure_time_ms)?;
        let duration_ms = delivery.departure_time_ms - first.departure_time_ms;
        let byte_count = departures.map(|other| other.byte_count).sum::<u64>() - first.byte_count;
        let min_duration_ms =
            if byte_count < MIN_SAMPLE_BYTES { MIN_SMALL_SAMPLE_MS } else { MIN_GROWTH_MS };
        if duration_ms < min_duration_ms || byte_count < MIN_SAMPLE_BYTES / 2 {
            return None;
        }
        // Equal flows reach their markers together, so `first` alone would start the count too early.
        let bytes_per_ms = (byte_count / duration_ms)
            .min((byte_count + first.byte_count) / (wait_ms.end() - wait_ms.start()));
        let estimate = pacer.bytes_per_ms();
        let is_queued = if bytes_per_ms >= estimate / 4 * 3 {
            // Near the estimate, a queue takes long to form, and does not grow within one wait.
            pacer.get_busy_ms() >= MIN_BUSY_MS
        } else {
            excess_delay_ms >= first.excess_delay_ms + MIN_GROWTH_MS
                && delivery.growth_count >= MIN_GROWTH_COUNT
                && !is_overtaken(delivery, rivals)
        };
        is_queued.then_some(Sample {
            bytes_per_ms,
            permit_time_ms,
            time_ms: now_ms,
            excess_delay_ms,
        })
    }

    fn has_enough_peers(
        &self,
        first_permit_ms: u64,
        (sessions, stakes): (&Sessions, &Stakes),
    ) -> bool {
        let recipients = (self.broadcast_times_ms.iter())
            .filter(|(_, time_ms)| **time_ms + RECIPIENT_WINDOW_MS >= first_permit_ms)
            .map(|(peer, _)| peer);
        stakes.is_representative(&self.samples.keys().copied().collect(), recipients, sessions)
    }
}
