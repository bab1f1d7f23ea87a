//! The injected cap on a node's upload. It knows no priorities: the connections that have data take
//! equal turns to fill a bounded FIFO queue, as TCP flows share a bottleneck.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::link::SEGMENT_BYTES;

/// The length of a capped link's queue, here and in the simulator.
pub const LINK_QUEUE_MS: u64 = 50;
/// A shorter wait in that queue is skipped, because a timer would double it.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// The bytes that a connection adds to the queue of a link of `bytes_per_second` in one turn.
pub fn compute_turn_bytes(bytes_per_second: u64) -> usize {
    SEGMENT_BYTES.max(bytes_per_second as usize / 4_000)
}

#[derive(Default)]
pub(crate) struct UploadCap {
    /// 0 if there is no cap.
    bytes_per_second: AtomicU64,
    /// When all turns so far will have left.
    idle_time: Mutex<Option<Instant>>,
}

impl UploadCap {
    pub fn set_rate(&self, mbit_s: Option<f64>) {
        let bytes_per_second = mbit_s.map_or(0, |mbit_s| (mbit_s * 1e6 / 8.0) as u64);
        self.bytes_per_second.store(bytes_per_second, Ordering::Relaxed);
    }

    /// Takes turns until `byte_count` bytes are in the link's queue. Returns when the last of them
    /// leaves it; `None` if that is now.
    pub async fn queue_bytes(&self, mut byte_count: usize) -> Option<Instant> {
        let queue_duration = Duration::from_millis(LINK_QUEUE_MS);
        loop {
            let rate @ 1.. = self.bytes_per_second.load(Ordering::Relaxed) else { return None };
            let (now, turn_bytes) = (Instant::now(), byte_count.min(compute_turn_bytes(rate)));
            let departure_time =
                self.reserve_time(now, Duration::from_secs_f64(turn_bytes as f64 / rate as f64));
            if departure_time > now + queue_duration {
                sleep_until(departure_time - queue_duration).await;
            }
            byte_count -= turn_bytes;
            if byte_count == 0 {
                return Some(departure_time).filter(|time| *time > now + TIMER_RESOLUTION);
            }
        }
    }

    /// Adds `byte_count` bytes to the link's queue without waiting for a turn, so later bytes wait for
    /// them. Returns when the last of them leaves it; `None` if that is now.
    pub fn charge_bytes(&self, byte_count: usize) -> Option<Instant> {
        let rate @ 1.. = self.bytes_per_second.load(Ordering::Relaxed) else { return None };
        let (now, duration) =
            (Instant::now(), Duration::from_secs_f64(byte_count as f64 / rate as f64));
        Some(self.reserve_time(now, duration)).filter(|time| *time > now + TIMER_RESOLUTION)
    }

    fn reserve_time(&self, now: Instant, duration: Duration) -> Instant {
        let mut idle_time = self.idle_time.lock();
        let start = idle_time.unwrap_or(now).max(now);
        *idle_time.insert(start + duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_cap_equally_behind_its_queue() {
        let (cap, start) = (UploadCap::default(), Instant::now());
        cap.set_rate(Some(8.0));
        let departures: [_; 3] =
            tokio::join!(cap.queue_bytes(900_000), cap.queue_bytes(200_000), cap.queue_bytes(100))
                .into();
        let delays_ms = departures.map(|time| (time.unwrap() - start).as_millis() / 10 * 10);
        assert_eq!(delays_ms, [1_100, 450, 50]);
    }
}
