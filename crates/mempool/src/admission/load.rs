//! What admission reads of the rest of the pool.

use slotfin_types::{Height, Slot, UnixMs};

/// The capacity of the backlog. Payments in unfinalized blocks count toward it above as many blocks.
pub(crate) const BACKLOG_BLOCKS: f64 = 1.5;

/// The pool at the moment of one decision. All counts are of payments.
#[derive(Clone, Copy)]
pub(crate) struct PoolLoad {
    pub clock_ms: UnixMs,
    /// The slot of `clock_ms`.
    pub slot: Slot,
    pub finalized_height: Height,
    /// In this node's open batches. The other counts are of stored batches.
    pub open_count: usize,
    /// Without a terminal status, each copy counted.
    pub pending_count: usize,
    /// The part of `pending_count` that no undecided proposal holds.
    pub waiting_count: usize,
    /// The part of `waiting_count` in this node's batches.
    pub own_waiting_count: usize,
    /// The part of `waiting_count` that no honest proposer would take.
    pub unproposable_count: usize,
    /// An upper bound on the ids among `pending_count`.
    pub distinct_pending_count: usize,
    /// An upper bound on the ids among `waiting_count`.
    pub distinct_waiting_count: usize,
    /// The size of the largest undecided proposal.
    pub max_proposal_size: usize,
    /// The block size by which the backlog is measured.
    pub block_size: usize,
    /// The size of the largest block that was recently finalized in time.
    pub recent_block_size: usize,
    /// Whether a confirmation of this node's batches was recently late.
    pub is_congested: bool,
    /// The used fraction of the memory for this node's batches, and the payments that it holds.
    pub memory_fill: f64,
    pub memory_capacity: usize,
}

impl PoolLoad {
    /// The waiting payments, each copy counted, that an honest proposer would take.
    pub fn count_proposable(&self) -> usize {
        self.waiting_count.saturating_sub(self.unproposable_count) + self.open_count
    }

    /// An upper bound on the distinct, proposable payments without a terminal status. A first copy
    /// may be unproposable, so copies and unproposable payments cannot both be subtracted.
    pub(super) fn count_pending_ids(&self) -> usize {
        self.distinct_pending_count.min(self.pending_count.saturating_sub(self.unproposable_count))
            + self.open_count
    }

    /// The distinct payments that wait for a block. A proposal may hold later copies than the
    /// counted ones, so its size is subtracted too.
    pub(super) fn count_backlog(&self) -> f64 {
        let unproposed_count = self.distinct_pending_count.saturating_sub(self.max_proposal_size);
        let distinct_count = self.distinct_waiting_count.min(unproposed_count);
        let waiting_count = (distinct_count + self.open_count).min(self.count_proposable());
        let capacity = BACKLOG_BLOCKS * self.block_size as f64;
        (waiting_count as f64).max(self.count_pending_ids() as f64 - capacity)
    }
}
