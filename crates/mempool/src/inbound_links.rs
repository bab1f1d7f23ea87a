//! Recognizes missing batches that are only queued on a congested link.
//!
//! A link delivers its origin's batches in order, and answers to requests queue behind them. Asking
//! a congested peer for a queued batch therefore gains nothing, and lengthens the queue.

use std::collections::BTreeMap;

use slotfin_types::{NodeIndex, UnixMs};

use crate::wire::Position;

/// A link that has delivered nothing for this long may have lost its queue.
const IDLE_TIMEOUT_MS: u64 = 1_000;
/// A larger distance between two sequence numbers means that the origin has restarted.
const MAX_QUEUED_BATCHES: u64 = 1 << 16;

struct Link {
    last_sequence: u64,
    delivery_time: UnixMs,
    /// The last of the peer's own batches that it reported before that batch arrived.
    overtaken: Option<Position>,
}

/// The links on which origins send their own batches to this node.
#[derive(Default)]
pub(crate) struct InboundLinks(BTreeMap<NodeIndex, Link>);

impl InboundLinks {
    /// Records a batch that `sender` sent directly.
    pub fn record_batch(&mut self, now: UnixMs, sender: NodeIndex, position: Position) {
        if position.origin == sender {
            let link =
                Link { last_sequence: position.sequence, delivery_time: now, overtaken: None };
            let link = self.0.entry(sender).or_insert(link);
            // An earlier batch of the same stream is an answer to a request.
            if link.last_sequence.wrapping_sub(position.sequence) >= MAX_QUEUED_BATCHES {
                link.last_sequence = position.sequence;
            }
        }
        self.0.entry(sender).and_modify(|link| link.delivery_time = now);
    }

    /// Records that the origin of `position` has reported it.
    pub fn record_report(&mut self, now: UnixMs, position: Position) {
        if self.is_queued(now, position) {
            self.0.entry(position.origin).and_modify(|link| link.overtaken = Some(position));
        }
    }

    /// Whether the origin's link is delivering the predecessors of `position`.
    fn is_queued(&self, now: UnixMs, position: Position) -> bool {
        self.0.get(&position.origin).is_some_and(|link| {
            now.abs_diff(link.delivery_time) < IDLE_TIMEOUT_MS
                && (1..MAX_QUEUED_BATCHES)
                    .contains(&position.sequence.wrapping_sub(link.last_sequence))
        })
    }

    /// Whether `position` will probably arrive before an answer of `peer` would.
    pub fn is_request_futile(&self, now: UnixMs, position: Position, peer: NodeIndex) -> bool {
        let overtaken = self.0.get(&peer).and_then(|link| link.overtaken);
        overtaken.is_some_and(|own| self.is_queued(now, own)) && self.is_queued(now, position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_futile_only_for_a_queued_batch_at_a_congested_peer() {
        let to_position = |origin, sequence| Position { origin: NodeIndex(origin), sequence };
        let mut links = InboundLinks::default();
        (1..4).for_each(|origin| links.record_batch(0, NodeIndex(origin), to_position(origin, 10)));
        links.record_report(0, to_position(2, 15));
        links.record_report(0, to_position(3, 10));
        for (now, sequence, peer, is_expected) in
            [(0, 11, 2, true), (0, 11, 3, false), (0, 9, 2, false), (1_000, 11, 2, false)]
        {
            assert_eq!(
                links.is_request_futile(now, to_position(1, sequence), NodeIndex(peer)),
                is_expected
            );
        }
        links.record_batch(0, NodeIndex(2), to_position(2, 15));
        assert!(!links.is_request_futile(0, to_position(1, 11), NodeIndex(2)));
    }
}
