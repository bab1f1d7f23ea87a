//! The times of recovery (L4).

use super::Timing;

impl Timing {
    /// The minimum time between two challenges of a recovering node.
    pub const fn recovery_challenge_interval_ms(self, hop_ms: u64) -> u64 {
        100 + 4 * hop_ms
    }
}
