//! Decides from earlier failures when the index is rebuilt, and when it is opened again.

use std::time::{Duration, Instant};

use crate::IndexError;

/// This many device errors within `DEVICE_ERROR_WINDOW` count as a bad sector.
const MAX_DEVICE_ERRORS: usize = 3;
const DEVICE_ERROR_WINDOW: Duration = Duration::from_secs(24 * 3_600);
/// Each panic leaks the memory, descriptors and threads of one open database. From this many on, the
/// next opening waits, four times as long after each, so a year has at most 13.
const MAX_UNDELAYED_PANICS: usize = 3;
const FIRST_PANIC_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct FailureHistory {
    /// Since the last rebuild.
    device_error_times: Vec<Instant>,
    last_panic_time: Option<Instant>,
}

impl FailureHistory {
    /// Records `error`, and returns whether the index must be rebuilt.
    pub(crate) fn record_error(&mut self, error: &IndexError, now: Instant) -> bool {
        if error.is_device_error() {
            self.device_error_times.retain(|time| now - *time < DEVICE_ERROR_WINDOW);
            self.device_error_times.push(now);
            if self.device_error_times.len() < MAX_DEVICE_ERRORS {
                return false;
            }
        }
        if error.needs_rebuild() {
            self.device_error_times.clear();
        }
        error.needs_rebuild()
    }

    pub(crate) fn record_panic(&mut self, now: Instant) {
        self.last_panic_time = Some(now);
    }

    /// Fails if no database may be opened yet after `panic_count` panics.
    pub(crate) fn check_delay(&self, panic_count: usize, now: Instant) -> Result<(), IndexError> {
        let Some((exponent, panic_time)) =
            panic_count.checked_sub(MAX_UNDELAYED_PANICS).zip(self.last_panic_time)
        else {
            return Ok(());
        };
        let delay = FIRST_PANIC_DELAY.saturating_mul(4u32.saturating_pow(exponent as u32));
        match delay.saturating_sub(now - panic_time) {
            Duration::ZERO => Ok(()),
            remaining => Err(IndexError::TooManyPanics(panic_count, remaining.as_secs())),
        }
    }
}
