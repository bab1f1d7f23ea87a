//! Limits the settlements whose submission is unanswered to what the client's uplink carries. Beyond
//! that, every batch is late, is sent to the next node as well, and times out.

use std::{
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use slotfin_types::api::MAX_BATCH_PAYMENTS;
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, timeout},
};

use crate::MAX_CONCURRENT_SETTLEMENTS;

/// An uplink of 1 Mbit/s carries this many payments in a second.
const MIN_WINDOW_SIZE: usize = 250;
/// An unanswered submission then leaves the window, so that an outage does not serialize all retries.
const MAX_HELD_HEDGE_DELAYS: u32 = 3;

#[derive(Debug)]
pub(crate) struct SubmissionWindow {
    permits: Semaphore,
    size: AtomicUsize,
    /// The lowest latency since the window last had its smallest size.
    base_latency: Mutex<Duration>,
}

impl SubmissionWindow {
    pub(crate) fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_BATCH_PAYMENTS),
            size: MAX_BATCH_PAYMENTS.into(),
            base_latency: Mutex::new(Duration::MAX),
        }
    }

    /// Runs `submission` once the window has room. Its duration above the base latency is time in a
    /// queue. The window grows by one if that is below half of `hedge_delay`, and shrinks by one if it
    /// is above `hedge_delay`. A notification of `refusal` is an answer too, although retries may follow.
    pub(crate) async fn run_submission<T>(
        &self,
        hedge_delay: Duration,
        refusal: &Notify,
        submission: impl Future<Output = T>,
    ) -> T {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let (start, mut submission) = (Instant::now(), pin!(submission));
        let first_answer = async {
            tokio::select! {
                result = &mut submission => Some(result),
                () = refusal.notified() => None,
            }
        };
        let result = timeout(MAX_HELD_HEDGE_DELAYS * hedge_delay, first_answer).await.ok();
        let queue_time = result.as_ref().map(|_| self.record_latency(start.elapsed()));
        if queue_time.is_some_and(|time| time < hedge_delay / 2) && self.try_resize(1) {
            self.permits.add_permits(1);
        }
        if queue_time.is_some_and(|time| time > hedge_delay) && self.try_resize(-1) {
            permit.forget();
        } else {
            drop(permit);
        }
        match result.flatten() {
            Some(result) => result,
            None => submission.await,
        }
    }

    /// Returns the part of `latency` above the base latency.
    fn record_latency(&self, latency: Duration) -> Duration {
        let mut base_latency = self.base_latency.lock();
        if latency < *base_latency || self.size.load(Relaxed) == MIN_WINDOW_SIZE {
            *base_latency = latency;
        }
        latency - *base_latency
    }

    fn try_resize(&self, change: isize) -> bool {
        let compute_size = |size: usize| {
            size.checked_add_signed(change)
                .filter(|size| (MIN_WINDOW_SIZE..=MAX_CONCURRENT_SETTLEMENTS).contains(size))
        };
        self.size.fetch_update(Relaxed, Relaxed, compute_size).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_at_a_constant_latency_and_shrinks_when_a_queue_forms() {
        let (window, refusal) = (SubmissionWindow::new(), Notify::new());
        for (latency_ms, expected_size) in [(1_100, 2_000), (1_100, 3_000), (2_200, 2_000)] {
            let submit_payment = async || sleep(Duration::from_millis(latency_ms)).await;
            join_all((0..1_000).map(|_| {
                window.run_submission(Duration::from_secs(1), &refusal, submit_payment())
            }))
            .await;
            assert_eq!(window.size.load(Relaxed), expected_size);
        }
    }
}
