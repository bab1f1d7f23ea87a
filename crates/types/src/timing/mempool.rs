//! The times of the payment path.

use super::Timing;

impl Timing {
    /// The time after the sealing of its batch in which a payment must be replicated.
    pub const fn replication_timeout_ms(self) -> u64 {
        800
    }

    /// The longest time for which a batch collects payments. It grows with `node_count`, which
    /// bounds the number of batches that a node receives.
    pub fn batch_period_ms(self, node_count: usize) -> u64 {
        25 * (node_count as u64).div_ceil(16).min(16)
    }

    /// The period of a node's reports of the batches that it holds.
    pub const fn batch_report_period_ms(self) -> u64 {
        250
    }

    /// The time for which a reported batch is assumed to be in transit, before it is requested.
    pub const fn batch_repair_delay_ms(self) -> u64 {
        400
    }

    /// The age at which a batch of a working origin has reached most nodes.
    pub const fn batch_broadcast_timeout_ms(self) -> u64 {
        1_500
    }

    /// A proposer is expected to hold the batches that a quorum reported this long before its slot.
    pub const fn inclusion_margin_ms(self) -> u64 {
        self.batch_repair_delay_ms() + 200
    }
}
