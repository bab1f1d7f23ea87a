//! Abuses the relay of payment batches. It confirms batches that it does not hold, and forwards
//! nothing along relay trees. As a relay, in turn for each slot, it drops the batches of others,
//! sends them only to their origins and a few peers, or forges their signatures.

use slotfin_core::Effect;
use slotfin_mempool::wire::{BatchName, BatchPacket, ControlMessage, encode_batches};
use slotfin_types::{NodeIndex, Outgoing, Packet, Topic, UnixMs};

use crate::behavior::{Behavior, FaultyNode};

/// A selective relay serves one in this many peers.
const SERVED_PEER_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct FaultyRelay {
    queries: Vec<(NodeIndex, BatchName)>,
}

fn corrupt_relayed_packet(node: &FaultyNode, outgoing: Outgoing) -> Option<Outgoing> {
    let batches = BatchPacket::decode(&outgoing.packet).unwrap_or_default().batches;
    let origins = Vec::from_iter(batches.iter().map(|batch| batch.seal.header.position.origin));
    if origins.iter().all(|origin| *origin == node.index) {
        return Some(outgoing);
    }
    let Outgoing { recipients, packet } = outgoing;
    match packet.slot.0 % 3 {
        0 => None,
        1 => {
            let mut recipients = node.list_peers();
            recipients.retain(|peer| origins.contains(peer) || peer.0 % SERVED_PEER_DIVISOR == 0);
            Some(Outgoing { recipients, packet: Packet { relay: None, ..packet } })
        }
        _ => {
            let forged = Vec::from_iter(batches.into_iter().filter_map(|mut batch| {
                batch.seal.signature[0] ^= 1;
                Some((batch.seal, batch.decode_payments()?))
            }));
            let batches = forged.iter().map(|(seal, payments)| (seal, payments.iter()));
            let body = encode_batches(packet.slot, false, batches).body;
            Some(Outgoing { recipients, packet: Packet { body, ..packet } })
        }
    }
}

impl Behavior for FaultyRelay {
    fn rewrite_effect(&mut self, node: &FaultyNode, now: UnixMs, effect: Effect) -> Vec<Effect> {
        let effect = match effect {
            Effect::Send(outgoing) if outgoing.packet.topic == Topic::Payments => {
                corrupt_relayed_packet(node, outgoing).map(Effect::Send)
            }
            effect => Some(effect),
        };
        let confirmations = self.queries.drain(..).map(|(peer, name)| {
            let packet =
                ControlMessage::Confirmation(vec![name]).to_packet(node.spec.clock.get_slot(now));
            Effect::Send(Outgoing::to_node(peer, packet))
        });
        effect.into_iter().chain(confirmations).collect()
    }

    fn admit_packet(&mut self, _now: UnixMs, peer: NodeIndex, packet: &Packet) -> bool {
        if packet.topic == Topic::PaymentControl
            && let Some(ControlMessage::Query(name)) = ControlMessage::decode(packet)
        {
            self.queries.push((peer, name));
        }
        true
    }

    fn is_relaying(&self) -> bool {
        false
    }
}
