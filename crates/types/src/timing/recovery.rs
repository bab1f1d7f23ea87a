//! The times of recovery (R7).

use super::Timing;

impl Timing {
    /// The minimum time between two challenges of a recovering node.
    pub const fn recovery_challenge_interval_ms(self, hop_ms: u64) -> u64 {
        100 + 4 * hop_ms
    }

    /// Up to this age of genesis, nodes that all have empty disks start without an operator.
    pub const fn max_new_network_age_ms(self) -> u64 {
        24 * 3_600_000
    }
}
