//! Limits the rate of submissions while the verification of peers' batches waits for CPU.
//!
//! Several workers share the queue of batches, so it grows only after consensus threads are starved
//! too. Their wait for a core is an earlier signal. See `journal/payment-signatures.md`.

use std::time::{Duration, Instant};

/// The mean number of waiting workers at which the level is constant.
const MAX_WAITING_WORKERS: u32 = 2;
/// One longer wait is a pause of the process, not a shortage of CPU.
const MAX_SAMPLE: Duration = Duration::from_millis(250);
/// Up to this level, which a brief stall may cause, the rate has no limit.
const FREE_LEVEL: Duration = Duration::from_millis(500);
/// At `FREE_LEVEL` plus this, the rate is `MIN_PAYMENTS_PER_S`.
const MAX_EXCESS: Duration = Duration::from_secs(4);
const MIN_PAYMENTS_PER_S: f64 = 2_000.0;

/// A leaky bucket of the workers' wait times. The time between admissions is proportional to its
/// level, so the rate converges.
pub(super) struct AdmissionPacer {
    /// When the bucket is empty.
    drain_time: Instant,
    resume_time: Instant,
}

impl AdmissionPacer {
    pub fn new(now: Instant) -> Self {
        Self { drain_time: now, resume_time: now }
    }

    /// For `wait_time`, a worker had a group of batches but did not run.
    pub fn record_wait(&mut self, now: Instant, wait_time: Duration) {
        let drain_time = self.drain_time.max(now) + wait_time.min(MAX_SAMPLE) / MAX_WAITING_WORKERS;
        self.drain_time = drain_time.min(now + FREE_LEVEL + MAX_EXCESS);
    }

    /// Pauses for the time that `payment_count` payments take at the present rate.
    pub fn record_submissions(&mut self, now: Instant, payment_count: usize) {
        let excess = self.drain_time.saturating_duration_since(now + FREE_LEVEL);
        let period_s = excess.div_duration_f64(MAX_EXCESS) / MIN_PAYMENTS_PER_S;
        self.resume_time = now + Duration::from_secs_f64(period_s * payment_count as f64);
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        now < self.resume_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100,000 payments a second for 20 s, and returns the count admitted in the last second.
    /// Each admitted payment makes a worker wait for `wait_per_payment`.
    fn simulate_load(wait_per_payment: Duration) -> u32 {
        let start = Instant::now();
        let (mut pacer, mut admitted_count) = (AdmissionPacer::new(start), 0);
        for elapsed_ms in 0..20_000 {
            let now = start + Duration::from_millis(elapsed_ms);
            if !pacer.is_paused(now) {
                pacer.record_submissions(now, 100);
                pacer.record_wait(now, wait_per_payment * 100);
                admitted_count += 100 * u32::from(elapsed_ms >= 19_000);
            }
        }
        admitted_count
    }

    #[test]
    fn the_rate_converges_to_two_waiting_workers() {
        assert_eq!(simulate_load(Duration::from_micros(19)), 100_000);
        assert!((9_500..=10_500).contains(&simulate_load(Duration::from_micros(200))));
        assert!((1_900..=2_100).contains(&simulate_load(Duration::from_millis(2))));
    }

    #[test]
    fn one_long_wait_limits_nothing_and_any_limit_ends() {
        let now = Instant::now();
        let mut pacer = AdmissionPacer::new(now);
        for (wait_count, is_pause_expected) in [(1, false), (1_000, true)] {
            (0..wait_count).for_each(|_| pacer.record_wait(now, Duration::from_secs(60)));
            pacer.record_submissions(now, 512);
            assert_eq!(pacer.is_paused(now), is_pause_expected);
        }
        let later = now + FREE_LEVEL + MAX_EXCESS;
        pacer.record_submissions(later, 512);
        assert!(!pacer.is_paused(later));
    }
}
