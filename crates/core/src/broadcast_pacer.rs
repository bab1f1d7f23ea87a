//! Hands the copies of a broadcast proof to the transport one at a time, at the link's rate.
//!
//! Concurrent connections share the link, so all copies would complete together at the end of the
//! upload, while every verifier is idle. Here each node starts with its successor in the ring of
//! node indexes, so every node receives its first proofs early and verifies them meanwhile.

use std::time::Duration;

use slotfin_types::{NodeIndex, Outgoing, PROOF_BYTES, Topic};

/// Bounds the delay of the last copy if `link_mbit_s` is below the real rate. It is far below the
/// time after which a recipient pulls an announced partial.
const MAX_PACING_DURATION: Duration = Duration::from_millis(40);

/// Decides when one node sends each copy of a broadcast. Times are on a monotonic clock.
pub struct BroadcastPacer {
    node: NodeIndex,
    link_mbit_s: u32,
    /// The time of the last scheduled copy.
    busy_until: Duration,
}

impl BroadcastPacer {
    /// `link_mbit_s` must not be 0.
    pub fn new(node: NodeIndex, link_mbit_s: u32) -> Self {
        Self { node, link_mbit_s, busy_until: Duration::ZERO }
    }

    /// The copies that replace `outgoing`, with their send times. `None` if it is sent at once,
    /// because it needs no pacing or overlaps the previous broadcast.
    pub fn pace_packet(
        &mut self,
        now: Duration,
        outgoing: &Outgoing,
    ) -> Option<Vec<(Duration, Outgoing)>> {
        if !needs_pacing(outgoing) || now < self.busy_until {
            return None;
        }
        let mut copies = schedule_copies(self.node, self.link_mbit_s, outgoing.clone());
        copies.iter_mut().for_each(|(time, _)| *time += now);
        self.busy_until = copies.last()?.0;
        Some(copies)
    }
}

fn needs_pacing(Outgoing { recipients, packet }: &Outgoing) -> bool {
    packet.topic == Topic::Partials
        && recipients.len() > 1
        && packet.get_wire_bytes() >= PROOF_BYTES
}

/// One copy of `outgoing` for each recipient, with its delay, in ring order after `node`.
fn schedule_copies(
    node: NodeIndex,
    link_mbit_s: u32,
    outgoing: Outgoing,
) -> Vec<(Duration, Outgoing)> {
    let Outgoing { mut recipients, packet } = outgoing;
    // A relay tree lists its relays first.
    if packet.relay.is_none() {
        recipients.sort_by_key(|recipient| recipient.0.wrapping_sub(node.0));
    }
    let copy_count = recipients.len() as u32;
    let upload_bits = 8 * (packet.get_wire_bytes() * recipients.len()) as u64;
    let duration = (Duration::from_micros(upload_bits) / link_mbit_s).min(MAX_PACING_DURATION);
    let schedule_copy = |(index, recipient)| {
        (duration * index / copy_count, Outgoing::to_node(recipient, packet.clone()))
    };
    (0u32..).zip(recipients).map(schedule_copy).collect()
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Packet, Slot};

    use super::*;

    /// 2 ms at 1,000 Mbit/s.
    const WIRE_BYTES: u32 = 250_000;

    fn create_broadcast(origin: NodeIndex, node_count: usize, fanout: u32) -> Outgoing {
        let mut packet = Packet::new(Topic::Partials, Slot(1), &0u8);
        packet.padding_bytes = WIRE_BYTES - packet.get_wire_bytes() as u32;
        Outgoing::to_members(origin, &(0..node_count).collect(), fanout, 3, packet)
    }

    #[test]
    fn copies_follow_the_ring_at_the_link_rate() {
        let node = NodeIndex(2);
        let schedule: Vec<_> = schedule_copies(node, 1_000, create_broadcast(node, 5, 4))
            .into_iter()
            .map(|(delay, copy)| (delay.as_millis(), copy.recipients))
            .collect();
        let expected = [(0, 3), (2, 4), (4, 0), (6, 1)];
        assert_eq!(schedule, expected.map(|(delay_ms, index)| (delay_ms, vec![NodeIndex(index)])));
    }

    #[test]
    fn every_relay_gets_the_unchanged_packet_within_the_limit_at_any_rate() {
        let node = NodeIndex(40);
        let mut broadcast = create_broadcast(node, 64, 8);
        broadcast.recipients.sort();
        for link_mbit_s in [1, 200, u32::MAX] {
            let mut recipients = Vec::new();
            for (delay, copy) in schedule_copies(node, link_mbit_s, broadcast.clone()) {
                assert!(delay < MAX_PACING_DURATION);
                assert_eq!(copy.packet, broadcast.packet);
                recipients.extend(copy.recipients);
            }
            recipients.sort();
            assert_eq!(recipients, broadcast.recipients);
        }
    }

    #[test]
    fn a_broadcast_that_overlaps_the_previous_one_is_not_paced() {
        let mut pacer = BroadcastPacer::new(NodeIndex(0), 1_000);
        let broadcast = create_broadcast(NodeIndex(0), 5, 4);
        let is_paced = [10, 15, 16]
            .map(|now_ms| pacer.pace_packet(Duration::from_millis(now_ms), &broadcast).is_some());
        assert_eq!(is_paced, [true, false, true]);
    }

    #[test]
    fn only_large_partials_for_several_recipients_are_paced() {
        let needs_pacing_after = |alter_broadcast: fn(&mut Outgoing)| {
            let mut broadcast = create_broadcast(NodeIndex(0), 4, 3);
            alter_broadcast(&mut broadcast);
            needs_pacing(&broadcast)
        };
        assert!(needs_pacing_after(|_| ()));
        assert!(!needs_pacing_after(|broadcast| broadcast.recipients.truncate(1)));
        assert!(!needs_pacing_after(|broadcast| broadcast.packet.padding_bytes = 0));
        assert!(!needs_pacing_after(|broadcast| broadcast.packet.topic = Topic::Control));
    }
}
