//! The accepting side's requests to replace a data connection. They travel on the control
//! connection, because the close of a silent connection does not reach its dialer.

use std::sync::atomic::{AtomicU8, Ordering};

use tokio::sync::Notify;

use crate::class::{PerClass, TrafficClass};

/// The requests to and from one peer. A class mask has one bit for each [`TrafficClass`].
#[derive(Default)]
pub(crate) struct RedialRequests {
    unsent_class_mask: AtomicU8,
    request_queued: Notify,
    request_received: PerClass<Notify>,
}

impl RedialRequests {
    pub fn queue_request(&self, class: TrafficClass) {
        self.unsent_class_mask.fetch_or(1 << class as u8, Ordering::Relaxed);
        self.request_queued.notify_one();
    }

    /// Waits for queued requests, and returns their class mask. It is cancellation safe.
    pub async fn take_unsent_requests(&self) -> u8 {
        self.request_queued.notified().await;
        self.unsent_class_mask.swap(0, Ordering::Relaxed)
    }

    pub fn deliver_requests(&self, class_mask: u8) {
        for class in TrafficClass::ALL {
            if class_mask & (1 << class as u8) != 0 {
                self.request_received[class].notify_waiters();
            }
        }
    }

    /// Waits for the peer's next request for `class`. Earlier ones do not count.
    pub async fn wait_for_request(&self, class: TrafficClass) {
        self.request_received[class].notified().await;
    }
}
