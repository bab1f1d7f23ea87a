//! The one clock that all drivers of a node read, so that injected skew reaches all of them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime},
};

use slotfin_types::UnixMs;

/// The longest sleep of a driver, which bounds how late it notices a clock step.
pub(crate) const MAX_SLEEP_MS: u64 = 100;

/// The system clock plus the injected skew.
#[derive(Clone, Debug, Default)]
pub struct Clock {
    skew_ms: Arc<AtomicI64>,
}

impl Clock {
    /// The current time.
    pub fn read_ms(&self) -> UnixMs {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (since_epoch.as_millis() as u64).saturating_add_signed(self.skew_ms.load(Ordering::Relaxed))
    }

    /// The time until `wakeup`, at most 100 ms.
    pub fn compute_timeout(&self, wakeup: UnixMs) -> Duration {
        Duration::from_millis(wakeup.saturating_sub(self.read_ms()).min(MAX_SLEEP_MS))
    }

    /// Sets the injected skew.
    pub fn set_skew_ms(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }
}
