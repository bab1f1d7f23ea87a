//! Decides whether chunks to one peer are coded, and at which rate. It does no I/O, so the simulator
//! runs it too.
//!
//! Loss beside a queue is congestion, which repair shards would prolong, so such a path stays on TCP.
//! Loss that the code repairs does not lower the rate. Chunks that miss their timeout do, whether a queue
//! has dropped or delayed them, and below a minimum rate the path is left to TCP's congestion control.

use slotfin_egress::TrafficClass;
use slotfin_types::Uplinks;

/// On a shorter path, a retransmission costs little.
const MIN_ROUND_TRIP_MS: u64 = 50;
/// A path is congested if a queue adds more than this, and more than half, to its round trip. It
/// covers a delayed acknowledgement.
const MAX_QUEUE_MS: u64 = 50;
/// The least round trip rises by 1 ms in this time, so that a longer route does not remain a queue.
const BASE_AGING_INTERVAL_MS: u64 = 1_000;
/// On a slower uplink, loss is often congestion, which repair shards would prolong.
const MIN_UPLINK_MBIT_S: u32 = Uplinks::LIMITED_BELOW_MBIT_S as u32;
/// A loss makes the path lossy for this many packets, up to the maximum, and for at most the lifetime.
const PACKETS_PER_LOSS: u64 = 256;
const MAX_LOSSY_PACKETS: u64 = 8 * PACKETS_PER_LOSS;
const LOSS_LIFETIME_MS: u64 = 16_000;
/// A marker that the rate delays by more says nothing about the uplink.
pub const MAX_MARKER_PACING_MS: u64 = 5;
/// The datagrams of this time share a report.
pub const REPORT_DELAY_MS: u64 = 40;
/// Covers the delays of a report and of its repetition, and the scheduling of both processes.
const TIMEOUT_MARGIN_MS: u64 = 150;
/// A timeout adds this score, and a delivered chunk subtracts 1.
const TIMEOUT_SCORE: u64 = 8;
/// Three timeouts within a few chunks exceed this score, and halve the rate. Without any report
/// they divide it by 8.
const MAX_TIMEOUT_SCORE: u64 = 2 * TIMEOUT_SCORE;
/// The rate is this many bytes in a round trip, so a proof leaves within a quarter of one.
const INITIAL_WINDOW_BYTES: u64 = 1_280 << 10;
const MAX_WINDOW_BYTES: u64 = 2 * INITIAL_WINDOW_BYTES;
const MIN_WINDOW_BYTES: u64 = INITIAL_WINDOW_BYTES / 16;
/// After this time without congestion, a delivered chunk of this size raises the rate by an eighth.
const INCREASE_INTERVAL_MS: u64 = 3_000;
const MIN_INCREASE_CHUNK_BYTES: usize = 8 << 10;
/// The initial probe of the uplink causes loss on a slow one, and measures it only on TCP.
const INITIAL_SUSPENSION_MS: u64 = 5_000;
/// Consecutive suspensions double, up to 8 minutes.
const MIN_SUSPENSION_MS: u64 = 15_000;
const MAX_SUSPENSION_DOUBLINGS: u32 = 5;

/// How a chunk is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Over TCP.
    Stream,
    /// In both ways, because datagrams are not known to arrive.
    Both,
    /// As coded datagrams, and over TCP only after a timeout.
    Datagrams,
}

/// What a sender knows about the path to one peer. Times are on a monotonic clock.
pub struct PathState {
    round_trip_ms: u64,
    /// The part of `round_trip_ms` that is spent in queues.
    queue_ms: u64,
    /// TCP's least round trip, and the time of that sample.
    base_sample: Option<(u64, u64)>,
    /// The packets for which the path still counts as lossy.
    lossy_packet_count: u64,
    last_loss_ms: u64,
    /// The last report of new datagrams; `None` if a timeout has passed without one.
    last_arrival_ms: Option<u64>,
    timeout_score: u64,
    window_bytes: u64,
    next_decrease_ms: u64,
    next_increase_ms: u64,
    suspension_end_ms: u64,
    suspension_count: u32,
}

impl Default for PathState {
    fn default() -> Self {
        Self {
            round_trip_ms: 0,
            queue_ms: 0,
            base_sample: None,
            lossy_packet_count: 0,
            last_loss_ms: 0,
            last_arrival_ms: None,
            timeout_score: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            next_decrease_ms: 0,
            next_increase_ms: 0,
            suspension_end_ms: 0,
            suspension_count: 0,
        }
    }
}

impl PathState {
    /// The state of a session that starts at `now_ms`.
    pub fn for_new_session(now_ms: u64) -> Self {
        Self { suspension_end_ms: now_ms + INITIAL_SUSPENSION_MS, ..Self::default() }
    }

    /// Whether the path is long, and has recent losses that no queue explains.
    pub fn is_lossy(&self, now_ms: u64) -> bool {
        self.lossy_packet_count > 0
            && now_ms < self.last_loss_ms + LOSS_LIFETIME_MS
            && self.is_long_and_uncongested()
    }

    /// Whether the path is long without its queues, and those are short.
    fn is_long_and_uncongested(&self) -> bool {
        let base_ms = self.round_trip_ms - self.queue_ms;
        base_ms >= MIN_ROUND_TRIP_MS && self.queue_ms <= MAX_QUEUE_MS.max(base_ms / 2)
    }

    /// Whether the last datagrams are known to have arrived.
    pub fn is_reachable(&self) -> bool {
        self.last_arrival_ms.is_some()
    }

    /// The route of the next chunk of `class`. Sustained transfers, those of the chain, stay on TCP.
    pub fn select_route(&self, now_ms: u64, class: TrafficClass, uplink_mbit_s: u32) -> Route {
        if class == TrafficClass::Chain
            || uplink_mbit_s < MIN_UPLINK_MBIT_S
            || !self.is_lossy(now_ms)
            || now_ms < self.suspension_end_ms
        {
            Route::Stream
        } else if self.is_reachable() {
            Route::Datagrams
        } else {
            Route::Both
        }
    }

    /// The rate at which one connection sends datagrams.
    pub fn get_bytes_per_ms(&self) -> u64 {
        self.window_bytes.div_ceil(self.round_trip_ms.max(1))
    }

    /// How long a coded chunk waits for its acknowledgement.
    pub fn get_timeout_ms(&self) -> u64 {
        self.round_trip_ms + self.round_trip_ms / 4 + TIMEOUT_MARGIN_MS
    }

    /// Sets the round trip of a path without queues.
    pub fn set_round_trip(&mut self, round_trip_ms: u64) {
        (self.round_trip_ms, self.queue_ms) = (round_trip_ms, 0);
    }

    /// Records TCP's estimate of the round trip, to which fault injection adds `injected_ms`.
    pub fn record_round_trip(&mut self, now_ms: u64, tcp_ms: u64, injected_ms: u64) {
        let get_base_ms = |(least_ms, time_ms): (u64, u64)| {
            least_ms + now_ms.saturating_sub(time_ms) / BASE_AGING_INTERVAL_MS
        };
        let queue_ms = self.base_sample.map_or(0, |base| tcp_ms.saturating_sub(get_base_ms(base)));
        if queue_ms == 0 {
            self.base_sample = Some((tcp_ms, now_ms));
        }
        (self.round_trip_ms, self.queue_ms) = (tcp_ms + injected_ms, queue_ms);
    }

    /// Records further segments or datagrams, and further losses among all that were sent.
    pub fn record_packets(&mut self, now_ms: u64, sent_count: u64, lost_count: u64) {
        let count = self.lossy_packet_count + PACKETS_PER_LOSS * lost_count.min(u32::MAX.into());
        self.lossy_packet_count = count.saturating_sub(sent_count).min(MAX_LOSSY_PACKETS);
        if lost_count > 0 {
            self.last_loss_ms = now_ms;
        }
    }

    /// Records that the peer has reported new datagrams.
    pub fn record_arrival(&mut self, now_ms: u64) {
        self.last_arrival_ms = Some(now_ms);
    }

    /// Records that a coded chunk was acknowledged in time. If no datagram arrived, TCP delivered it.
    pub fn record_delivery(&mut self, now_ms: u64, chunk_bytes: usize) {
        if !self.is_reachable() {
            self.record_timeout(now_ms);
            return;
        }
        self.timeout_score = self.timeout_score.saturating_sub(1);
        if now_ms >= self.next_increase_ms && chunk_bytes >= MIN_INCREASE_CHUNK_BYTES {
            self.next_increase_ms = now_ms + INCREASE_INTERVAL_MS;
            self.window_bytes = (self.window_bytes / 8 * 9).min(MAX_WINDOW_BYTES);
            if self.window_bytes >= INITIAL_WINDOW_BYTES {
                self.suspension_count = 0;
            }
        }
    }

    /// Records that a coded chunk was not acknowledged in time. Returns whether that is an isolated
    /// failure, after which the chunk is coded once more.
    pub fn record_timeout(&mut self, now_ms: u64) -> bool {
        let timeout_ms = self.get_timeout_ms();
        self.last_arrival_ms.take_if(|time_ms| *time_ms + 2 * timeout_ms < now_ms);
        // Earlier chunks were sent at the previous rate.
        if now_ms < self.next_decrease_ms {
            return false;
        }
        self.timeout_score += TIMEOUT_SCORE;
        if self.timeout_score <= MAX_TIMEOUT_SCORE {
            return true;
        }
        self.timeout_score = TIMEOUT_SCORE;
        self.window_bytes /= if self.is_reachable() { 2 } else { 8 };
        self.next_decrease_ms = now_ms + timeout_ms;
        self.next_increase_ms = now_ms + INCREASE_INTERVAL_MS;
        if self.window_bytes < MIN_WINDOW_BYTES {
            let doubling_count = self.suspension_count.min(MAX_SUSPENSION_DOUBLINGS);
            self.suspension_end_ms = now_ms + (MIN_SUSPENSION_MS << doubling_count);
            self.suspension_count += 1;
            (self.window_bytes, self.last_arrival_ms) = (4 * MIN_WINDOW_BYTES, None);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lossy_path(round_trip_ms: u64) -> PathState {
        let mut path = PathState::default();
        path.set_round_trip(round_trip_ms);
        path.record_packets(0, 20, 1);
        path
    }

    fn select_route(path: &PathState, now_ms: u64) -> Route {
        path.select_route(now_ms, TrafficClass::Payments, 1_000)
    }

    #[test]
    fn only_a_long_path_with_recent_loss_is_coded() {
        assert_eq!(select_route(&create_lossy_path(49), 0), Route::Stream);
        let mut path = create_lossy_path(50);
        assert_eq!(select_route(&path, 0), Route::Both);
        path.record_arrival(100);
        assert_eq!(select_route(&path, 15_999), Route::Datagrams);
        assert_eq!(select_route(&path, 16_000), Route::Stream);
        path.record_packets(200, 235, 0);
        assert_eq!(select_route(&path, 200), Route::Datagrams);
        path.record_packets(200, 1, 0);
        assert_eq!(select_route(&path, 200), Route::Stream);
    }

    /// Each lost segment costs a stream a round trip, so a catch-up there outlasts the recovery limit.
    #[test]
    #[should_panic(expected = "a catch-up does not depend on one lossy TCP stream")]
    fn known_issue_catch_up_traffic_is_never_coded() {
        let mut path = create_lossy_path(400);
        path.record_arrival(100);
        assert_eq!(select_route(&path, 100), Route::Datagrams);
        let route = path.select_route(100, TrafficClass::Chain, 1_000);
        assert_ne!(route, Route::Stream, "a catch-up does not depend on one lossy TCP stream");
    }

    #[test]
    fn loss_beside_a_queue_is_not_coded() {
        for (base_ms, injected_ms, queue_ms, expected) in [
            (3, 0, 50, Route::Stream),
            (3, 120, 61, Route::Both),
            (3, 120, 62, Route::Stream),
            (60, 0, 50, Route::Both),
            (60, 0, 51, Route::Stream),
            (400, 0, 200, Route::Both),
            (400, 0, 201, Route::Stream),
        ] {
            let mut path = create_lossy_path(0);
            path.record_round_trip(0, base_ms, injected_ms);
            path.record_round_trip(0, base_ms + queue_ms, injected_ms);
            assert_eq!(select_route(&path, 0), expected, "{base_ms} {injected_ms} {queue_ms}");
        }
    }

    #[test]
    fn a_longer_route_counts_as_a_queue_only_for_minutes() {
        let mut path = PathState::default();
        path.record_round_trip(0, 20, 0);
        let first_coded_ms = (0..600_000).step_by(100).find(|&now_ms| {
            path.record_round_trip(now_ms, 300, 0);
            path.record_packets(now_ms, 20, 1);
            select_route(&path, now_ms) != Route::Stream
        });
        assert_eq!(first_coded_ms, Some(180_000));
    }

    #[test]
    fn a_session_stays_on_tcp_while_the_uplink_is_probed() {
        let mut path = PathState::for_new_session(1_000);
        path.set_round_trip(400);
        path.record_packets(2_000, 20, 1);
        assert_eq!(
            [5_999, 6_000].map(|now_ms| select_route(&path, now_ms)),
            [Route::Stream, Route::Both]
        );
    }

    #[test]
    fn a_slow_uplink_codes_nothing_and_none_codes_the_chain() {
        let path = create_lossy_path(400);
        let list_coded = |mbit_s| {
            TrafficClass::ALL.map(|class| path.select_route(0, class, mbit_s) != Route::Stream)
        };
        assert_eq!(list_coded(191), [false; 4]);
        assert_eq!(list_coded(192), [true, true, true, false]);
    }

    #[test]
    fn isolated_timeouts_keep_the_rate_and_consecutive_ones_halve_it_once_in_a_timeout() {
        let mut path = create_lossy_path(400);
        for now_ms in (0..10_000).step_by(25) {
            path.record_arrival(now_ms);
            path.record_delivery(now_ms, 100);
            assert!(now_ms % 250 > 0 || path.record_timeout(now_ms));
        }
        assert_eq!(path.window_bytes, INITIAL_WINDOW_BYTES);
        let repeat_count = (0..100).filter(|_| path.record_timeout(10_000)).count();
        assert_eq!((repeat_count, path.window_bytes), (2, INITIAL_WINDOW_BYTES / 2));
        (10_000..60_000).step_by(25).for_each(|now_ms| path.record_delivery(now_ms, 8 << 10));
        assert_eq!(path.window_bytes, MAX_WINDOW_BYTES);
    }

    #[test]
    fn a_path_whose_datagrams_never_arrive_is_tried_rarely() {
        for record_chunk in [
            |path: &mut PathState, now_ms| path.record_delivery(now_ms, 100),
            |path: &mut PathState, now_ms| {
                path.record_timeout(now_ms);
            },
        ] {
            let (mut path, mut coded_ms) = (create_lossy_path(400), 0);
            for now_ms in (0..3_600_000).step_by(25) {
                path.record_packets(now_ms, 20, 1);
                if select_route(&path, now_ms) == Route::Both {
                    coded_ms += 25;
                    record_chunk(&mut path, now_ms);
                }
            }
            assert!((1..10_000).contains(&coded_ms), "coded for {coded_ms} ms of an hour");
        }
    }
}
