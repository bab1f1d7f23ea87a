//! Limits the settlements whose submission is unanswered to what the client's uplink carries. Beyond
//! that, every batch is late, is sent to the next node as well, and times out.

use std::{
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use slotfin_types::api::MAX_BATCH_PAYMENTS;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::MAX_CONCURRENT_SETTLEMENTS;

/// An uplink of 1 Mbit/s carries this many payments in a second.
const MIN_WINDOW_SIZE: usize = 250;

#[derive(Debug)]
pub(crate) struct SubmissionWindow {
    permits: Semaphore,
    size: AtomicUsize,
}

impl SubmissionWindow {
    pub(crate) fn new() -> Self {
        Self { permits: Semaphore::new(MAX_BATCH_PAYMENTS), size: MAX_BATCH_PAYMENTS.into() }
    }

    /// Runs `submission` once the window has room. The window grows by one if it takes less than half
    /// of `hedge_delay`, and shrinks by one if it takes longer than `hedge_delay`. After twice that
    /// time the submission leaves the window, so that an outage does not serialize all retries.
    pub(crate) async fn run_submission<T>(
        &self,
        hedge_delay: Duration,
        submission: impl Future<Output = T>,
    ) -> T {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let (start, mut submission) = (Instant::now(), pin!(submission));
        let result = timeout(2 * hedge_delay, &mut submission).await.ok();
        let duration = start.elapsed();
        if duration < hedge_delay / 2 && self.try_resize(1) {
            self.permits.add_permits(1);
        }
        if duration > hedge_delay && self.try_resize(-1) {
            permit.forget();
        } else {
            drop(permit);
        }
        match result {
            Some(result) => result,
            None => submission.await,
        }
    }

    fn try_resize(&self, change: isize) -> bool {
        let compute_size = |size: usize| {
            size.checked_add_signed(change)
                .filter(|size| (MIN_WINDOW_SIZE..=MAX_CONCURRENT_SETTLEMENTS).contains(size))
        };
        self.size.fetch_update(Relaxed, Relaxed, compute_size).is_ok()
    }
}
