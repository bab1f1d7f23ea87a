//! Measures how many payments the network finalizes in a slot while more are waiting.
//!
//! This node's block limit says nothing about slower proposers or about blocks that lose their slot,
//! so admission also bounds the backlog by this rate.

use slotfin_types::Slot;

/// The rate is at least this fraction of `max_block_payments`. A smaller remainder is no backlog.
const MIN_RATE_DIVISOR: usize = 16;

#[derive(Default)]
pub(crate) struct DrainRate {
    /// `None` while blocks take everything.
    payments_per_slot: Option<usize>,
    finalized_slot: Slot,
}

impl DrainRate {
    pub fn limit_block_size(&self, block_limit: usize) -> usize {
        self.payments_per_slot.map_or(block_limit, |rate| rate.min(block_limit))
    }

    /// Records a finalized block, and the `remaining_count` payments that it could have held too.
    pub fn record_block(
        &mut self,
        slot: Slot,
        payment_count: usize,
        remaining_count: usize,
        max_block_payments: usize,
    ) {
        let slot_count =
            slot.0.saturating_sub(std::mem::replace(&mut self.finalized_slot, slot).0).max(1);
        let (rate, min_rate) = (
            self.limit_block_size(max_block_payments),
            max_block_payments.div_ceil(MIN_RATE_DIVISOR),
        );
        let rate = match remaining_count > min_rate {
            true => rate.midpoint(payment_count / slot_count as usize).max(min_rate),
            false => rate + rate.div_ceil(2),
        };
        self.payments_per_slot = (rate < max_block_payments).then_some(rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_follows_blocks_only_while_payments_remain() {
        let mut rate = DrainRate::default();
        (1..9).for_each(|slot| rate.record_block(Slot(slot), 0, 60, 1_000));
        assert_eq!(rate.limit_block_size(1_000), 1_000);
        (5..15).for_each(|index| rate.record_block(Slot(2 * index), 400, 900, 1_000));
        assert_eq!(rate.limit_block_size(1_000), 200);
        (29..33).for_each(|slot| rate.record_block(Slot(slot), 300, 0, 1_000));
        assert_eq!(rate.limit_block_size(1_000), 1_000);
    }
}
