//! The times of changes and handovers.

use super::Timing;
use crate::RetryPolicy;

impl Timing {
    /// From a peer's announcement of a handover or a change to its fetch. A node with stake usually
    /// finalizes the terminal block itself in that time, and any node hears more announcers.
    pub fn epoch_fetch_delay_ms(self, has_stake: bool) -> u64 {
        self.interval_ms() / if has_stake { 4 } else { 16 }
    }

    /// The retries of that fetch.
    pub fn epoch_fetch_policy(self) -> RetryPolicy {
        RetryPolicy {
            initial_timeout_ms: self.interval_ms(),
            max_timeout_ms: self.slot_ms(),
            initial_fanout: 1,
            max_fanout: 2,
        }
    }

    /// The longest query of a stop check that may end with its permission.
    pub fn stop_query_ms(self) -> u64 {
        self.slot_ms() / 4
    }

    /// For how long after its query a peer may be about to stop. That leaves it half a slot.
    pub fn stop_notice_ms(self) -> u64 {
        self.stop_query_ms() + self.slot_ms() / 2
    }

    /// How long before its slot a proposer must hold an accepted change, so that voters hold it too.
    pub fn change_inclusion_delay_ms(self) -> u64 {
        self.interval_ms()
    }
}
