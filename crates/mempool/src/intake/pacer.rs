//! Limits the rate of submissions while the verification of peers' batches waits for CPU.
//!
//! Several workers share the queue of batches, so it grows only after consensus threads are starved
//! too. Their wait for a core is an earlier signal. See `journal/payment-signatures.md`.

/// The mean number of waiting workers at which the level is constant.
const MAX_WAITING_WORKERS: f64 = 2.0;
/// One longer wait is a pause of the process, not a shortage of CPU.
const MAX_SAMPLE_MS: f64 = 250.0;
/// Up to this level, which a brief stall may cause, the rate has no limit.
const FREE_LEVEL_MS: f64 = 500.0;
/// At `FREE_LEVEL_MS` plus this, the rate is `MIN_PAYMENTS_PER_MS`.
const MAX_EXCESS_MS: f64 = 4_000.0;
const MIN_PAYMENTS_PER_MS: f64 = 2.0;
/// A congested queue of batches pauses submissions until its next group, or for at most this time.
const CONGESTION_PAUSE_MS: u64 = 100;

/// A leaky bucket of the workers' wait times. The time between admissions is proportional to its
/// level, so the rate converges.
#[derive(Default)]
pub(super) struct AdmissionPacer {
    /// When the bucket is empty.
    drain_ms: f64,
    resume_ms: f64,
    congestion_end_ms: u64,
}

impl AdmissionPacer {
    /// For `wait_ms`, a worker had a group of batches but did not run.
    pub fn record_reception(&mut self, uptime_ms: u64, wait_ms: f64, is_congested: bool) {
        self.congestion_end_ms = if is_congested { uptime_ms + CONGESTION_PAUSE_MS } else { 0 };
        let uptime_ms = uptime_ms as f64;
        let drain_ms =
            self.drain_ms.max(uptime_ms) + wait_ms.min(MAX_SAMPLE_MS) / MAX_WAITING_WORKERS;
        self.drain_ms = drain_ms.min(uptime_ms + FREE_LEVEL_MS + MAX_EXCESS_MS);
    }

    /// Pauses for the time that `payment_count` payments take at the present rate.
    pub fn record_submissions(&mut self, uptime_ms: u64, payment_count: usize) {
        let excess_ms = (self.drain_ms - uptime_ms as f64 - FREE_LEVEL_MS).max(0.0);
        let period_ms = excess_ms / MAX_EXCESS_MS / MIN_PAYMENTS_PER_MS;
        self.resume_ms = self.resume_ms.max(uptime_ms as f64) + period_ms * payment_count as f64;
    }

    pub fn is_paused(&self, uptime_ms: u64) -> bool {
        uptime_ms < self.congestion_end_ms.max(self.resume_ms as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100,000 payments a second for 20 s, and returns the count admitted in the last second.
    /// Each admitted payment makes a worker wait for `wait_per_payment_ms`.
    fn simulate_load(wait_per_payment_ms: f64) -> u32 {
        let (mut pacer, mut admitted_count) = (AdmissionPacer::default(), 0);
        for uptime_ms in 0..20_000 {
            if !pacer.is_paused(uptime_ms) {
                pacer.record_submissions(uptime_ms, 100);
                pacer.record_reception(uptime_ms, wait_per_payment_ms * 100.0, false);
                admitted_count += 100 * u32::from(uptime_ms >= 19_000);
            }
        }
        admitted_count
    }

    #[test]
    fn the_rate_converges_to_two_waiting_workers() {
        assert_eq!(simulate_load(0.019), 100_000);
        assert!((9_500..=10_500).contains(&simulate_load(0.2)));
        assert!((1_900..=2_100).contains(&simulate_load(2.0)));
    }

    #[test]
    fn one_long_wait_limits_nothing_and_any_limit_ends() {
        let mut pacer = AdmissionPacer::default();
        for (wait_count, is_pause_expected) in [(1, false), (1_000, true)] {
            (0..wait_count).for_each(|_| pacer.record_reception(0, 60_000.0, false));
            pacer.record_submissions(0, 512);
            assert_eq!(pacer.is_paused(0), is_pause_expected);
        }
        pacer.record_reception(0, 0.0, true);
        let later_ms = (FREE_LEVEL_MS + MAX_EXCESS_MS) as u64;
        pacer.record_submissions(later_ms, 512);
        assert!(!pacer.is_paused(later_ms));
    }
}
