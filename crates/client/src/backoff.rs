//! What all calls of a client know of a node's failures.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A backoff grows from the retry delay to this multiple of it.
const MAX_BACKOFF_FACTOR: u32 = 4;

#[derive(Clone, Copy)]
struct Failures {
    first_time: Instant,
    last_time: Instant,
}

/// While it is active, calls ask the node only after all others.
pub(crate) struct Backoff {
    min_delay: Duration,
    /// Those since the node's last answer.
    failures: Mutex<Option<Failures>>,
}

impl Backoff {
    pub(crate) fn new(min_delay: Duration) -> Self {
        Self { min_delay, failures: Mutex::default() }
    }

    /// Whether the node has failed since its last answer.
    pub(crate) fn has_failed(&self) -> bool {
        self.failures.lock().is_some()
    }

    /// The delay is the age of the first failure, so it doubles however many calls fail.
    pub(crate) fn is_active(&self) -> bool {
        let max_delay = self.min_delay.saturating_mul(MAX_BACKOFF_FACTOR);
        self.failures.lock().is_some_and(|Failures { first_time, last_time }| {
            last_time.elapsed() < (last_time - first_time).clamp(self.min_delay, max_delay)
        })
    }

    /// The first request after a backoff starts the next, so that it alone probes the node.
    pub(crate) fn record_request(&self) {
        if let Some(failures) = &mut *self.failures.lock() {
            failures.last_time = Instant::now();
        }
    }

    pub(crate) fn record_failure(&self) {
        let (mut failures, now) = (self.failures.lock(), Instant::now());
        failures.get_or_insert(Failures { first_time: now, last_time: now }).last_time = now;
    }

    pub(crate) fn record_answer(&self) {
        *self.failures.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_delay_doubles_up_to_its_limit_and_ends_with_an_answer() {
        let backoff = Backoff::new(Duration::from_secs(1));
        backoff.record_failure();
        for expected_delay_s in [1, 1, 2, 4, 4] {
            let start = Instant::now();
            while backoff.is_active() {
                tokio::time::advance(Duration::from_millis(100)).await;
            }
            assert_eq!(start.elapsed(), Duration::from_secs(expected_delay_s));
            backoff.record_request();
        }
        backoff.record_answer();
        backoff.record_request();
        assert!(!backoff.is_active() && !backoff.has_failed());
    }
}
