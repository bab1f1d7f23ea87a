//! The times of the transport that grow with the node count.

use std::time::Duration;

pub(crate) const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(6);
pub(crate) const MAX_QUIET_PERIOD: Duration = Duration::from_millis(4_800);
/// Up to this size, all data requests an acknowledgement.
const MAX_ACKNOWLEDGED_NODE_COUNT: u32 = 128;

/// The timeouts of a network of `node_count` nodes.
#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    pub node_count: u32,
}

impl Timeouts {
    /// Covers TLS and the exchange of hellos and verdicts, also while all peers connect at once.
    pub fn get_handshake_timeout(self) -> Duration {
        Duration::from_secs(5) + self.node_count * Duration::from_millis(10)
    }

    /// How long an acknowledgement waits for a packet that makes it unnecessary. The more nodes
    /// there are, the less often one connection carries such a packet.
    pub fn get_acknowledgement_delay(self) -> Duration {
        Duration::from_millis(400) + self.get_extra_delay()
    }

    /// For how long received bytes show that a connection works, so that data requests no
    /// acknowledgement. In a large network, most packets would have one of their own.
    pub fn get_quiet_period(self) -> Duration {
        let excess_count = self.node_count.saturating_sub(MAX_ACKNOWLEDGED_NODE_COUNT);
        (excess_count * Duration::from_millis(10)).min(MAX_QUIET_PERIOD)
    }

    /// How long a sender waits for an answer. `round_trip` is that of the handshake.
    pub fn get_stall_timeout(self, round_trip: Duration) -> Duration {
        (MIN_STALL_TIMEOUT + 2 * (self.get_extra_delay() + round_trip)).min(MAX_STALL_TIMEOUT)
    }

    /// How long a session lasts without one of its data connections.
    pub fn get_replacement_timeout(self) -> Duration {
        2 * self.get_handshake_timeout()
    }

    fn get_extra_delay(self) -> Duration {
        self.node_count.min(1_000) * Duration::from_millis(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes in different epochs can disagree on `node_count`.
    #[test]
    fn the_longest_acknowledgement_delay_is_within_the_shortest_stall_timeout() {
        let delay = Timeouts { node_count: u32::MAX }.get_acknowledgement_delay();
        let timeout = Timeouts { node_count: 1 }.get_stall_timeout(Duration::ZERO);
        assert!(delay + Duration::from_millis(500) < timeout);
    }
}
