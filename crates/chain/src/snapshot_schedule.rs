//! Decides when a snapshot is due, which bounds the replay after a restart.

use slotfin_types::{BlockHeader, ChainSpec, NodeIndex};

use crate::ChainConfig;

const MIN_DEFAULT_INTERVAL_PAYMENTS: u64 = 1_000_000;

pub(crate) struct SnapshotSchedule {
    interval_blocks: u64,
    interval_payments: u64,
    /// Finalized since the last snapshot.
    block_count: u64,
    payment_count: u64,
    running_count: usize,
}

impl SnapshotSchedule {
    pub fn new(config: &ChainConfig, spec: &ChainSpec) -> Self {
        let default_payments = MIN_DEFAULT_INTERVAL_PAYMENTS.max(spec.genesis.account_count / 2);
        Self {
            interval_blocks: config.snapshot_interval_blocks.get(),
            interval_payments: config
                .snapshot_interval_payments
                .map_or(default_payments, u64::from),
            block_count: 0,
            payment_count: 0,
            running_count: 0,
        }
    }

    /// Shortens the current interval by a fraction that depends on `node`, so that nodes which
    /// start from one state write their snapshots in different slots.
    pub fn stagger_interval(&mut self, node: NodeIndex) {
        // Bit reversal spreads any number of consecutive indexes evenly over 0..1.
        let scale =
            |interval| ((u128::from(interval) * u128::from(node.0.reverse_bits())) >> 32) as u64;
        self.block_count = scale(self.interval_blocks);
        self.payment_count = scale(self.interval_payments);
    }

    pub fn record_block(&mut self, header: &BlockHeader) {
        self.block_count += 1;
        self.payment_count += u64::from(header.payment_count);
    }

    /// Whether a run of blocks of this size is at least one interval long.
    pub fn spans_interval(&self, block_count: u64, payment_count: u64) -> bool {
        block_count >= self.interval_blocks || payment_count >= self.interval_payments
    }

    pub fn is_due(&self) -> bool {
        self.running_count == 0 && self.spans_interval(self.block_count, self.payment_count)
    }

    pub fn record_start(&mut self) {
        (self.block_count, self.payment_count) = (0, 0);
        self.running_count += 1;
    }

    pub fn record_end(&mut self) {
        self.running_count = self.running_count.saturating_sub(1);
    }
}
