//! The injected cap on a node's upload. Control goes first, then consensus. The other connections
//! take turns chunk by chunk, as TCP flows share a link.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::class::{PerClass, TrafficClass};

use super::link::SEGMENT_BYTES;

/// The length of a capped link's queue, here and in the simulator.
pub const LINK_QUEUE_MS: u64 = 50;

/// The bytes that a connection adds to the queue of a link of `bytes_per_second` in one turn.
pub fn compute_turn_bytes(bytes_per_second: u64) -> usize {
    SEGMENT_BYTES.max(bytes_per_second as usize / 4_000)
}

/// How far a sender may run ahead of the cap, which absorbs the timer's 1 ms resolution.
const BURST_DURATION: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct UploadCap {
    /// 0 if there is no cap.
    bytes_per_second: AtomicU64,
    /// When the bytes of each class and of all higher classes will have left.
    busy_until: Mutex<PerClass<Option<Instant>>>,
}

impl UploadCap {
    pub fn set_rate(&self, mbit_s: Option<f64>) {
        let bytes_per_second = mbit_s.map_or(0, |mbit_s| (mbit_s * 1e6 / 8.0) as u64);
        self.bytes_per_second.store(bytes_per_second, Ordering::Relaxed);
    }

    /// Waits until `byte_count` bytes of `class` fit under the cap.
    pub async fn pace_bytes(&self, class: TrafficClass, byte_count: usize) {
        let bytes_per_second = self.bytes_per_second.load(Ordering::Relaxed);
        if bytes_per_second == 0 {
            return;
        }
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        let now = Instant::now();
        let end = self.reserve_time(class, duration, now);
        if end > now + BURST_DURATION {
            sleep_until(end - BURST_DURATION).await;
        }
    }

    /// Charges `duration` to `class` and to all classes of equal or lower priority, and returns its end.
    fn reserve_time(&self, class: TrafficClass, duration: Duration, now: Instant) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let priority = (class as usize).min(TrafficClass::Payments as usize);
        for delayed_class in TrafficClass::ALL.into_iter().skip(priority) {
            let start = busy_until[delayed_class].unwrap_or(now).max(now);
            busy_until[delayed_class] = Some(start + duration);
        }
        busy_until[class].unwrap_or(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_never_waits_for_a_lower_priority() {
        let (cap, now, second) = (UploadCap::default(), Instant::now(), Duration::from_secs(1));
        for (class, expected_seconds) in [
            (TrafficClass::Chain, 1),
            (TrafficClass::Control, 1),
            (TrafficClass::Consensus, 2),
            (TrafficClass::Chain, 4),
            (TrafficClass::Payments, 5),
        ] {
            assert_eq!(cap.reserve_time(class, second, now), now + expected_seconds * second);
        }
    }
}
