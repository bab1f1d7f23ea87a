//! Detects a stalled connection by its lack of progress. A side that receives data sends
//! something back promptly, so a side that sent data and receives nothing can replace the
//! connection instead of waiting for TCP's exponential back-off. Idle connections are nearly free.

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
    timeouts::{MAX_STALL_TIMEOUT, Timeouts},
};

/// Lets the reader run first when this process itself was paused.
const STALL_RECHECK_DELAY: Duration = Duration::from_millis(100);
const CONTROL_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(4);
const DATA_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

const _: () = assert!(
    CONTROL_KEEPALIVE_INTERVAL.as_secs() + MAX_STALL_TIMEOUT.as_secs()
        < CONTENTION_TIMEOUT.as_secs()
);

struct Timestamps {
    /// The first send that needs an answer after the last receive.
    unanswered_since: Option<Instant>,
    /// The first receive that needs an answer after the last send.
    unacknowledged_since: Option<Instant>,
    last_send: Instant,
}

/// The progress of one connection, shared by its reader and writer.
pub(crate) struct Liveness {
    timestamps: Mutex<Timestamps>,
    acknowledgement_needed: Notify,
    acknowledgement_delay: Duration,
    stall_timeout: Duration,
    keepalive_interval: Duration,
}

impl Liveness {
    pub fn new(class: TrafficClass, timeouts: Timeouts, round_trip: Duration) -> Self {
        Self {
            timestamps: Mutex::new(Timestamps {
                unanswered_since: None,
                unacknowledged_since: None,
                last_send: Instant::now(),
            }),
            acknowledgement_needed: Notify::new(),
            acknowledgement_delay: timeouts.get_acknowledgement_delay(),
            stall_timeout: timeouts.get_stall_timeout(round_trip),
            keepalive_interval: match class {
                TrafficClass::Control => CONTROL_KEEPALIVE_INTERVAL,
                // Connections that opened together must not send their keepalives together.
                _ => DATA_KEEPALIVE_INTERVAL.mul_f64(rand::random_range(0.7..1.0)),
            },
        }
    }

    pub fn record_send(&self, needs_answer: bool) {
        let (mut timestamps, now) = (self.timestamps.lock(), Instant::now());
        timestamps.last_send = now;
        timestamps.unacknowledged_since = None;
        if needs_answer {
            timestamps.unanswered_since.get_or_insert(now);
        }
    }

    pub fn record_receive(&self, needs_answer: bool) {
        let mut timestamps = self.timestamps.lock();
        timestamps.unanswered_since = None;
        if needs_answer && timestamps.unacknowledged_since.is_none() {
            timestamps.unacknowledged_since = Some(Instant::now());
            self.acknowledgement_needed.notify_one();
        }
    }

    /// Waits until a writer without packets has to send a signal.
    pub async fn wait_for_signal(&self) -> SegmentKind {
        loop {
            let (deadline, signal) = self.get_next_signal();
            tokio::select! {
                () = sleep_until(deadline) => return signal,
                () = self.acknowledgement_needed.notified() => {}
            }
        }
    }

    fn get_next_signal(&self) -> (Instant, SegmentKind) {
        let timestamps = self.timestamps.lock();
        match timestamps.unacknowledged_since {
            Some(since) => (since + self.acknowledgement_delay, SegmentKind::Acknowledgement),
            None => (timestamps.last_send + self.keepalive_interval, SegmentKind::Keepalive),
        }
    }

    /// Waits until a send has had no answer for the stall timeout.
    pub async fn wait_for_stall(&self) {
        let get_unanswered_since = || self.timestamps.lock().unanswered_since;
        loop {
            let since = get_unanswered_since();
            sleep_until(since.unwrap_or_else(Instant::now) + self.stall_timeout).await;
            if since.is_some() && since == get_unanswered_since() {
                sleep(STALL_RECHECK_DELAY).await;
                if since == get_unanswered_since() {
                    return;
                }
            }
        }
    }
}
