//! Detects a stalled connection by its lack of progress. A side that receives data sends
//! something back promptly, so a side that sent data and receives nothing can replace the
//! connection instead of waiting for TCP's exponential back-off. Idle connections are nearly free.
//!
//! In a large network, data requests no answer while its connection is known to work.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    boot_registry::CONTENTION_TIMEOUT,
    class::TrafficClass,
    segment::SegmentKind,
    timeouts::{MAX_QUIET_PERIOD, MAX_STALL_TIMEOUT, Timeouts},
};

/// Lets the reader run first when this process itself was paused.
const STALL_RECHECK_DELAY: Duration = Duration::from_millis(100);
const CONTROL_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(4);
const DATA_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// The keepalive interval of a data connection grows by this multiple of the quiet period.
const DATA_QUIET_FACTOR: u32 = 6;

const _: () = assert!(
    CONTROL_KEEPALIVE_INTERVAL.as_millis()
        + MAX_QUIET_PERIOD.as_millis()
        + MAX_STALL_TIMEOUT.as_millis()
        < CONTENTION_TIMEOUT.as_millis()
);

struct Timestamps {
    /// The first send that needs an answer after the last receive.
    unanswered_since: Option<Instant>,
    /// The first receive that needs an answer after the last send.
    unacknowledged_since: Option<Instant>,
    /// The last send that needs an answer.
    last_request: Instant,
    last_receive: Instant,
}

/// The progress of one connection, shared by its reader and writer.
pub(crate) struct Liveness {
    timestamps: Mutex<Timestamps>,
    acknowledgement_needed: Notify,
    answer_requested: Notify,
    acknowledgement_delay: Duration,
    stall_timeout: Duration,
    keepalive_interval: Duration,
    quiet_period: Duration,
}

impl Liveness {
    pub fn new(class: TrafficClass, timeouts: Timeouts, round_trip: Duration) -> Self {
        let quiet_period = timeouts.get_quiet_period();
        Self {
            timestamps: Mutex::new(Timestamps {
                unanswered_since: None,
                unacknowledged_since: None,
                last_request: Instant::now(),
                last_receive: Instant::now(),
            }),
            acknowledgement_needed: Notify::new(),
            answer_requested: Notify::new(),
            acknowledgement_delay: timeouts.get_acknowledgement_delay(),
            stall_timeout: timeouts.get_stall_timeout(round_trip),
            keepalive_interval: match class {
                TrafficClass::Control => CONTROL_KEEPALIVE_INTERVAL + quiet_period,
                // Connections that opened together must not send their keepalives together.
                _ => (DATA_KEEPALIVE_INTERVAL + DATA_QUIET_FACTOR * quiet_period)
                    .mul_f64(rand::random_range(0.7..1.0)),
            },
            quiet_period,
        }
    }

    /// The kind of the next data segments.
    pub fn select_data_kind(&self) -> SegmentKind {
        match self.timestamps.lock().last_receive.elapsed() < self.quiet_period {
            true => SegmentKind::QuietData,
            false => SegmentKind::Data,
        }
    }

    pub fn record_send(&self, needs_answer: bool) {
        let (mut timestamps, now) = (self.timestamps.lock(), Instant::now());
        timestamps.unacknowledged_since = None;
        if needs_answer {
            timestamps.last_request = now;
            timestamps.unanswered_since.get_or_insert(now);
            self.answer_requested.notify_one();
        }
    }

    pub fn record_receive(&self, needs_answer: bool) {
        let (mut timestamps, now) = (self.timestamps.lock(), Instant::now());
        (timestamps.unanswered_since, timestamps.last_receive) = (None, now);
        if needs_answer && timestamps.unacknowledged_since.is_none() {
            timestamps.unacknowledged_since = Some(now);
            self.acknowledgement_needed.notify_one();
        }
    }

    /// Waits until a writer without packets has to send a signal.
    pub async fn wait_for_signal(&self) -> SegmentKind {
        loop {
            let (deadline, signal) = self.get_next_signal();
            tokio::select! {
                // A receive can have postponed the keepalive.
                () = sleep_until(deadline) => if self.get_next_signal() == (deadline, signal) {
                    return signal;
                },
                () = self.acknowledgement_needed.notified() => {}
            }
        }
    }

    fn get_next_signal(&self) -> (Instant, SegmentKind) {
        let timestamps = self.timestamps.lock();
        match timestamps.unacknowledged_since {
            Some(since) => (since + self.acknowledgement_delay, SegmentKind::Acknowledgement),
            None => {
                let last_activity = timestamps.last_request.max(timestamps.last_receive);
                (last_activity + self.keepalive_interval, SegmentKind::Keepalive)
            }
        }
    }

    /// Waits until a send has had no answer for the stall timeout. Its halves are separate timers, so
    /// a pause of this process, which may have held back the send, uses up only one of them.
    pub async fn wait_for_stall(&self) {
        let get_unanswered_since = || self.timestamps.lock().unanswered_since;
        'sends: loop {
            let Some(since) = get_unanswered_since() else {
                self.answer_requested.notified().await;
                continue;
            };
            sleep_until(since + self.stall_timeout / 2).await;
            for delay in [self.stall_timeout / 2, STALL_RECHECK_DELAY] {
                if Some(since) != get_unanswered_since() {
                    continue 'sends;
                }
                sleep(delay).await;
            }
            if Some(since) == get_unanswered_since() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_liveness(node_count: u32) -> Liveness {
        Liveness::new(TrafficClass::Control, Timeouts { node_count }, Duration::from_millis(120))
    }

    fn deliver_segment(kind: SegmentKind, sender: &Liveness, receiver: &Liveness) {
        sender.record_send(kind.needs_answer());
        receiver.record_receive(kind.needs_answer());
    }

    /// The signals of both sides during ten probes and answers. Probes that wait for a slot's finality
    /// have uneven intervals.
    async fn count_signals(node_count: u32) -> usize {
        let (sides, mut signal_count) = ([node_count; 2].map(create_liveness), 0);
        let [left, right] = &sides;
        for interval_ms in [3_500, 8_500].repeat(5) {
            let probe_time = Instant::now() + Duration::from_millis(interval_ms);
            loop {
                tokio::select! {
                    kind = left.wait_for_signal() => deliver_segment(kind, left, right),
                    kind = right.wait_for_signal() => deliver_segment(kind, right, left),
                    () = left.wait_for_stall() => panic!("the prober has stalled"),
                    () = right.wait_for_stall() => panic!("the responder has stalled"),
                    () = sleep_until(probe_time) => break,
                }
                signal_count += 1;
            }
            deliver_segment(left.select_data_kind(), left, right);
            deliver_segment(right.select_data_kind(), right, left);
        }
        signal_count
    }

    #[tokio::test(start_paused = true)]
    async fn the_probes_of_a_large_network_need_no_signals() {
        assert_eq!(count_signals(1_000).await, 0);
        assert!(count_signals(128).await >= 19);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_this_process_leaves_the_peer_half_of_the_stall_timeout() {
        for (pause_ms, expected_ms) in [(0, 2_340), (2_000, 1_220), (60_000, 1_220)] {
            let liveness = create_liveness(0);
            liveness.record_send(true);
            tokio::time::advance(Duration::from_millis(pause_ms)).await;
            let start = Instant::now();
            liveness.wait_for_stall().await;
            assert_eq!(start.elapsed().as_millis(), expected_ms, "after {pause_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_times_out_within_the_contention_timeout_after_quiet_data() {
        let (liveness, start) = (create_liveness(1_000), Instant::now());
        sleep(MAX_QUIET_PERIOD - Duration::from_millis(1)).await;
        assert_eq!(liveness.select_data_kind(), SegmentKind::QuietData);
        liveness.record_send(false);
        let send_keepalive = async {
            liveness.record_send(liveness.wait_for_signal().await.needs_answer());
        };
        tokio::join!(liveness.wait_for_stall(), send_keepalive);
        assert!(start.elapsed() < CONTENTION_TIMEOUT, "{:?}", start.elapsed());
        assert_eq!(liveness.select_data_kind(), SegmentKind::Data);
    }
}
