//! Detects a heavy load of payments, under which the pool collects them for longer.
//!
//! Each batch, group of batches and write has a fixed cost, and a signature takes a third less time in
//! a check of 2,048 than in one of 256. See `journal/heavy-load-groups.md`.

/// A load is heavy from this fraction of a default block in a period: 16,384 payments a second.
const HEAVY_BLOCK_DIVISOR: usize = 16;
const PERIOD_MS: u64 = 1_000;
/// Under a heavy load, a group of peers' batches takes this many times the usual payments.
const HEAVY_GROUP_FACTOR: usize = 4;
/// The shortest time between two such groups, unless one is full.
const HEAVY_GROUP_PERIOD_MS: u64 = 20;

pub(crate) struct LoadMonitor {
    heavy_count: usize,
    period_index: u64,
    /// The payments of that period.
    payment_count: usize,
    heavy_end_ms: u64,
}

impl LoadMonitor {
    pub fn new(default_block_size: usize) -> Self {
        let heavy_count = default_block_size.div_ceil(HEAVY_BLOCK_DIVISOR);
        Self { heavy_count, period_index: 0, payment_count: 0, heavy_end_ms: 0 }
    }

    /// Counts the payments of a verified batch.
    pub fn record_payments(&mut self, uptime_ms: u64, payment_count: usize) {
        let period_index = uptime_ms / PERIOD_MS;
        if std::mem::replace(&mut self.period_index, period_index) != period_index {
            self.payment_count = 0;
        }
        self.payment_count += payment_count;
        if self.payment_count >= self.heavy_count {
            self.heavy_end_ms = (period_index + 2) * PERIOD_MS;
        }
    }

    /// Whether the load of this period or of the previous one is heavy.
    pub fn is_heavy(&self, uptime_ms: u64) -> bool {
        uptime_ms < self.heavy_end_ms
    }

    /// The capacity of a group of peers' batches, which is `capacity` under a light load.
    pub fn scale_group_capacity(&self, uptime_ms: u64, capacity: usize) -> usize {
        if self.is_heavy(uptime_ms) { HEAVY_GROUP_FACTOR * capacity } else { capacity }
    }

    /// The shortest time between two groups, which is `period_ms` under a light load.
    pub fn raise_group_period_ms(&self, uptime_ms: u64, period_ms: u64) -> u64 {
        if self.is_heavy(uptime_ms) { period_ms.max(HEAVY_GROUP_PERIOD_MS) } else { period_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_is_heavy_from_16_384_payments_a_second_until_it_falls() {
        let mut monitor = LoadMonitor::new(262_144);
        for (start_s, count_per_ms, expected) in [(0, 16, false), (5, 17, true), (10, 9, false)] {
            for elapsed_ms in 0..5_000 {
                let uptime_ms = 1_000 * start_s + elapsed_ms;
                monitor.record_payments(uptime_ms, count_per_ms);
                assert!(elapsed_ms < 1_000 || monitor.is_heavy(uptime_ms) == expected);
            }
        }
    }
}
