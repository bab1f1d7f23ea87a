//! The adaptive block size of R15. `max_block_payments` is a validity rule; this limit is the number
//! of payments that this node has been measured to process in time. It bounds the node's own
//! blocks, and through the backlog thresholds its admission.

use std::collections::BTreeMap;

use slotfin_types::Slot;

/// The limit's floor, which holds several batches of any size.
const MIN_BLOCK_PAYMENTS: usize = 4_096;
/// The time in which a node must execute a block and make it durable. Most of it is the write, which
/// overlaps the aggregation of votes.
const PROCESSING_BUDGET_MS: u64 = 1_600;
/// A block is halved for each such delay after the start of its slot, at most `MAX_HALVINGS` times.
const HALVING_DELAY_MS: u64 = 300;
const MAX_HALVINGS: u64 = 3;
/// A lost block below this fraction of `max_block_payments` was probably not lost for its size.
const LARGE_BLOCK_DIVISOR: usize = 4;
/// The ceiling regains this fraction with each finalized block.
const CEILING_GROWTH_DIVISOR: usize = 32;

pub(crate) struct BlockLimit {
    payment_count: usize,
    max_payment_count: usize,
    /// The last slot in which the finality lag lowered the limit.
    lag_slot: Slot,
    /// Keeps the limit below the size of a block that was recently validated too late to win.
    ceiling: usize,
    /// The size of the largest proposal of each undecided slot.
    proposal_sizes: BTreeMap<Slot, usize>,
}

impl BlockLimit {
    /// Starts at the maximum: until the first measurement, the rate of signature verification
    /// bounds what a slow node admits.
    pub fn new(max_payment_count: usize) -> Self {
        Self {
            payment_count: max_payment_count,
            max_payment_count,
            lag_slot: Slot(0),
            ceiling: max_payment_count,
            proposal_sizes: BTreeMap::new(),
        }
    }

    pub fn get_payment_count(&self) -> usize {
        self.payment_count
    }

    /// The limit for a block that is built `delay_ms` into its slot. Such a block has less time
    /// left, and validators may be executing the blocks of better-ranked proposers.
    pub fn get_delayed_payment_count(&self, delay_ms: u64) -> usize {
        self.clamp_count(self.payment_count >> (delay_ms / HALVING_DELAY_MS).min(MAX_HALVINGS))
    }

    /// Over the budget, the limit falls toward the size that would have met it. One measurement
    /// may be a pause or a slow fsync, so it removes at most three quarters of the limit, and at
    /// most four times its own `payment_count`. Under half the budget, the limit grows by a quarter.
    pub fn record_processing(&mut self, payment_count: usize, duration_ms: u64) {
        let limit = self.payment_count;
        if duration_ms > PROCESSING_BUDGET_MS {
            let estimate = (payment_count as u64 * PROCESSING_BUDGET_MS / duration_ms) as usize;
            let floor = (limit / 4).max(limit.saturating_sub(4 * payment_count));
            self.payment_count = self.clamp_count(estimate.clamp(floor, limit));
        } else if duration_ms <= PROCESSING_BUDGET_MS / 2 {
            self.payment_count = self.clamp_count(limit + limit / 4);
        }
    }

    /// Finality is late in `slot`. Halves the limit if `proposed_count`, the payments of unfinalized
    /// blocks, is large enough to be the cause: other nodes may be slower than this one.
    pub fn record_lag(&mut self, slot: Slot, proposed_count: usize) {
        if 4 * proposed_count >= 3 * self.payment_count
            && std::mem::replace(&mut self.lag_slot, slot) != slot
        {
            self.payment_count = self.clamp_count(self.payment_count / 2);
        }
    }

    pub fn record_proposal(&mut self, slot: Slot, payment_count: usize) {
        if payment_count >= self.max_payment_count / LARGE_BLOCK_DIVISOR {
            let size = self.proposal_sizes.entry(slot).or_default();
            *size = payment_count.max(*size);
        }
    }

    /// If a large proposal lost `slot` to a much smaller block, limits blocks to three quarters of it.
    pub fn record_finalized(&mut self, slot: Slot, payment_count: usize) {
        let reduced_count = self.proposal_sizes.get(&slot).map(|size| size / 4 * 3);
        self.proposal_sizes = self.proposal_sizes.split_off(&(slot + 1));
        self.ceiling = match reduced_count.filter(|count| payment_count < *count) {
            Some(count) => count.min(self.ceiling),
            None => (self.ceiling + self.ceiling.div_ceil(CEILING_GROWTH_DIVISOR))
                .min(self.max_payment_count),
        };
        self.payment_count = self.clamp_count(self.payment_count);
    }

    fn clamp_count(&self, payment_count: usize) -> usize {
        payment_count.min(self.ceiling).max(MIN_BLOCK_PAYMENTS).min(self.max_payment_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_COUNT: usize = 262_144;

    #[test]
    fn one_outlier_leaves_capacity_for_three_slots_of_the_measured_load() {
        let mut limit = BlockLimit::new(MAX_COUNT);
        limit.record_processing(0, 60_000);
        assert_eq!(limit.get_payment_count(), MAX_COUNT);
        limit.record_processing(36_000, 60_000);
        assert!((3 * 36_000..MAX_COUNT).contains(&limit.get_payment_count()));
    }

    #[test]
    fn a_large_block_that_loses_its_slot_lowers_the_limit_for_several_slots() {
        let mut limit = BlockLimit::new(MAX_COUNT);
        for (slot, proposed_count, finalized_count, expected_count) in [
            (1, 36_000, 0, MAX_COUNT),
            (2, 200_000, 200_000, MAX_COUNT),
            (3, 200_000, 60_000, 150_000),
            (4, 150_000, 150_000, 154_688),
        ] {
            limit.record_proposal(Slot(slot), proposed_count);
            limit.record_finalized(Slot(slot), finalized_count);
            limit.record_processing(finalized_count, 0);
            assert_eq!(limit.get_payment_count(), expected_count);
        }
    }

    #[test]
    fn lag_halves_the_limit_once_per_slot_and_only_under_load() {
        let mut limit = BlockLimit::new(MAX_COUNT);
        limit.record_lag(Slot(5), 3 * 36_000);
        assert_eq!(limit.get_payment_count(), MAX_COUNT);
        for slot in [5, 5, 6] {
            limit.record_lag(Slot(slot), MAX_COUNT);
        }
        assert_eq!(limit.get_payment_count(), MAX_COUNT / 4);
    }

    #[test]
    fn the_limit_stays_between_its_floor_and_max_block_payments() {
        for (max_count, expected_floor) in [(100, 100), (MAX_COUNT, MIN_BLOCK_PAYMENTS)] {
            let mut limit = BlockLimit::new(max_count);
            (0..30).for_each(|_| limit.record_processing(max_count, u64::MAX));
            assert_eq!(limit.get_delayed_payment_count(u64::MAX), expected_floor);
            (0..30).for_each(|_| limit.record_processing(0, 0));
            assert_eq!(limit.get_payment_count(), max_count);
        }
    }
}
