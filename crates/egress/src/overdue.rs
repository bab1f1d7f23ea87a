//! Holds paced frames while a link that counts as fast has not delivered the earlier ones.
//!
//! Sockets accept megabytes that cannot be reordered or dropped, and a detection takes seconds on a
//! slow link. Frames that stay in the queue keep their priorities and expire by R13.

use slotfin_types::Uplinks;

use crate::{Sessions, class::Priority, stakes::Stakes};

/// A marker is overdue this long after its expected delay and its path's round trip.
const OVERDUE_MARGIN_MS: u64 = 250;
/// A peer counts as late if this many bytes to it are overdue.
const MIN_OVERDUE_BYTES: u64 = 48 << 10;
/// A peer without an acknowledgement for this time is unreachable, and counts for neither side.
const SILENCE_TIMEOUT_MS: u64 = 1_000;
/// The period of the scan, which is linear in the number of peers.
const SCAN_PERIOD_MS: u64 = 20;
/// The gate closes only within this time of the start of a period, so that peers which feign a delay
/// cost at most one slot in each.
const MAX_HOLD_MS: u64 = 4_000;
const HOLD_PERIOD_MS: u64 = 32_000;

#[derive(Default)]
pub(crate) struct OverdueGate {
    is_closed: bool,
    next_scan_ms: u64,
    /// When the gate first closed in the current period.
    period_start_ms: Option<u64>,
}

/// Whether bytes to over a third of the responsive peers are overdue. Like the congestion detector,
/// it ignores fewer slow or lying receivers.
fn is_link_overdue(now_ms: u64, sessions: &Sessions, stakes: &Stakes) -> bool {
    let (mut peers, mut late_peers) = (Vec::new(), Vec::new());
    for (peer, session) in sessions {
        let Some((time_ms, round_trip_ms)) = session.last_delivery else { continue };
        if time_ms + SILENCE_TIMEOUT_MS < now_ms {
            continue;
        }
        // A later acknowledgement shows that the peer was reading after the deadline.
        let deadline_ms = time_ms.saturating_sub(round_trip_ms + OVERDUE_MARGIN_MS);
        let overdue_bytes: u64 = (session.connections.iter())
            .flat_map(|connection| connection.markers.iter_in_flight(now_ms))
            // The send window of the pool bounds batches.
            .filter(|marker| marker.priority != Priority::Batches)
            .filter(|marker| marker.permit_time_ms + marker.expected_delay_ms < deadline_ms)
            .map(|marker| marker.byte_count)
            .sum();
        peers.push(peer);
        late_peers.extend((overdue_bytes >= MIN_OVERDUE_BYTES).then_some(peer));
    }
    late_peers.len() >= (peers.len() / 3 + 1).max(2) && stakes.exceeds_thirds(late_peers, 1, peers)
}

impl OverdueGate {
    /// Whether to hold paced frames. With a limited estimate `mbit_s`, the pacer bounds the backlog.
    pub fn poll_closed(
        &mut self,
        now_ms: u64,
        sessions: &Sessions,
        stakes: &Stakes,
        mbit_s: u32,
    ) -> bool {
        if now_ms >= self.next_scan_ms {
            self.period_start_ms.take_if(|start_ms| now_ms >= *start_ms + HOLD_PERIOD_MS);
            self.is_closed = mbit_s >= Uplinks::LIMITED_BELOW_MBIT_S.into()
                && self.period_start_ms.is_none_or(|start_ms| now_ms < start_ms + MAX_HOLD_MS)
                && is_link_overdue(now_ms, sessions, stakes);
            self.period_start_ms = self.period_start_ms.or(self.is_closed.then_some(now_ms));
            self.next_scan_ms = now_ms + SCAN_PERIOD_MS;
        }
        self.is_closed
    }

    /// The time of the next scan, if the gate is closed.
    pub fn get_next_wakeup(&self) -> Option<u64> {
        self.is_closed.then_some(self.next_scan_ms)
    }
}
