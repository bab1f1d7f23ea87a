//! The packets of peers that entered the next epoch before this node.

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::{NodeIndex, Packet, Slot};

/// The limit of each sender, beyond which its oldest packets are dropped.
const MAX_BYTES_PER_PEER: usize = 1 << 20;
/// What a packet counts toward that limit besides its body.
const PACKET_OVERHEAD_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct EarlyPackets(BTreeMap<NodeIndex, VecDeque<Packet>>);

impl EarlyPackets {
    pub fn push_packet(&mut self, sender: NodeIndex, packet: Packet) {
        let packets = self.0.entry(sender).or_default();
        packets.push_front(packet);
        let mut byte_count = 0;
        packets.retain(|packet| {
            byte_count += packet.body.len() + PACKET_OVERHEAD_BYTES;
            byte_count <= MAX_BYTES_PER_PEER
        });
    }

    pub fn remove_sender(&mut self, sender: NodeIndex) {
        self.0.remove(&sender);
    }

    /// Drops the packets of slots that are not adjacent to `slot` (R13).
    pub fn enter_slot(&mut self, slot: Slot) {
        self.0.retain(|_, packets| {
            packets.retain(|packet| (slot - 1..=slot + 1).contains(&packet.slot));
            !packets.is_empty()
        });
    }

    /// Removes all packets, each sender's in their order of arrival.
    pub fn take_packets(&mut self) -> impl Iterator<Item = (NodeIndex, Packet)> + use<> {
        std::mem::take(&mut self.0).into_iter().flat_map(|(sender, packets)| {
            packets.into_iter().rev().map(move |packet| (sender, packet))
        })
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::Topic;

    use super::*;

    #[test]
    fn a_flood_displaces_only_its_senders_oldest_packets() {
        let mut early_packets = EarlyPackets::default();
        early_packets.push_packet(NodeIndex(0), Packet::new(Topic::Control, Slot(1), &0u16));
        early_packets.push_packet(NodeIndex(0), Packet::new(Topic::Control, Slot(5), &1u16));
        for number in 0..2_000u16 {
            early_packets.push_packet(NodeIndex(1), Packet::new(Topic::Control, Slot(5), &number));
        }
        early_packets.enter_slot(Slot(6));
        let numbers = early_packets
            .take_packets()
            .map(|(_, packet)| u16::from_le_bytes([packet.body[0], packet.body[1]]));
        assert!(numbers.eq([1].into_iter().chain(978..2_000)));
    }
}
