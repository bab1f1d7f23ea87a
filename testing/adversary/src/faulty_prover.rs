//! Keeps its duties as a prover and a collector, and uses them to leave a bare quorum without a
//! certificate.
//!
//! It releases none of its own votes and relays nothing. It turns the votes of others into valid
//! partials, but announces those to all nodes and sends them to only a few. It pulls each partial
//! that it hears of, which spends the origin's answers, and offers it without ever serving it.

use slotfin_aggregation::{
    Task,
    message::{AddressedPartial, Message, Offer, PartialId},
};
use slotfin_core::{Effect, Work};
use slotfin_types::{
    Bitfield, Hash, NodeIndex, Outgoing, Packet, PartialCertificate, Round, Topic, UnixMs,
};

use crate::behavior::{Behavior, FaultyNode};

/// In every third slot, one in this many nodes gets a partial.
const SERVED_PEER_DIVISOR: usize = 8;
/// Nodes with this many adjacent indexes form a group of collectors in a network of 200.
const GROUP_SIZE: usize = 13;

#[derive(Default)]
pub(crate) struct FaultyProver {
    /// Messages of peers that it has yet to react to.
    received: Vec<(NodeIndex, Packet)>,
    subscribers: Vec<(Round, NodeIndex)>,
}

fn has_own_votes(node: &FaultyNode, partial: &PartialCertificate) -> bool {
    node.spec.membership.collect_hosts(&partial.signers).contains(node.index.to_usize())
}

fn decode_message(node: &FaultyNode, packet: &Packet) -> Option<Message> {
    Message::from_packet(packet, node.spec.membership.validator_count())
}

/// In turn for each slot: the hosts of the signers, only their collectors, or a few other nodes.
fn select_recipients(node: &FaultyNode, partial: &PartialCertificate) -> Vec<NodeIndex> {
    let hosts = node.spec.membership.collect_hosts(&partial.signers);
    let groups = Bitfield::from_iter(hosts.iter().take(2).map(|host| host / GROUP_SIZE));
    let mut peers = node.list_peers();
    peers.retain(|peer| {
        let index = peer.to_usize();
        match partial.vote.get_slot().0 % 3 {
            0 => hosts.contains(index),
            1 => groups.contains(index / GROUP_SIZE) && !hosts.contains(index),
            _ => (index + node.index.to_usize()).is_multiple_of(SERVED_PEER_DIVISOR),
        }
    });
    peers
}

fn rewrite_outgoing(node: &FaultyNode, outgoing: Outgoing) -> Option<Outgoing> {
    match decode_message(node, &outgoing.packet)? {
        Message::Submit(AddressedPartial { partial, .. }) | Message::Broadcast(partial) => {
            let is_answer = outgoing.packet.is_answer;
            (!is_answer && !has_own_votes(node, &partial)).then(|| Outgoing {
                recipients: select_recipients(node, &partial),
                packet: Message::Broadcast(partial).to_packet(),
            })
        }
        _ => Some(outgoing),
    }
}

impl FaultyProver {
    /// The pulls and the false offers for the messages in `received`.
    fn create_reactions(&mut self, node: &FaultyNode) -> Vec<Outgoing> {
        let mut outgoings = Vec::new();
        let create_pull = |peer, round, digest: Hash| {
            Outgoing::to_node(peer, Message::Pull(PartialId { round, digest }).to_packet())
        };
        for (peer, packet) in self.received.drain(..) {
            match decode_message(node, &packet) {
                Some(Message::Announce(announcement)) => {
                    let PartialId { round, digest } = announcement.id;
                    let subscribers = self.subscribers.iter().filter(|(of, _)| *of == round);
                    outgoings.push(create_pull(peer, round, digest));
                    outgoings.push(Outgoing {
                        recipients: subscribers.map(|(_, subscriber)| *subscriber).collect(),
                        packet: Message::Offer(Offer { round, digests: vec![digest] }).to_packet(),
                    });
                }
                Some(Message::Offer(Offer { round, digests })) => {
                    outgoings.extend(digests.into_iter().map(|it| create_pull(peer, round, it)));
                }
                Some(Message::Subscribe(subscription)) => {
                    self.subscribers.retain(|(round, _)| *round + 4 > subscription.round);
                    self.subscribers.push((subscription.round, peer));
                }
                _ => {}
            }
        }
        outgoings
    }
}

impl Behavior for FaultyProver {
    fn rewrite_effect(&mut self, node: &FaultyNode, _now: UnixMs, effect: Effect) -> Vec<Effect> {
        let effect = match effect {
            Effect::Send(outgoing) => match outgoing.packet.topic {
                Topic::Partials => rewrite_outgoing(node, outgoing).map(Effect::Send),
                Topic::Certificates => None,
                _ => Some(Effect::Send(outgoing)),
            },
            Effect::Run(Work::Task(Task::Prove { task_id, mut inputs })) => {
                if !inputs.iter().all(|input| has_own_votes(node, input)) {
                    inputs.retain(|input| !has_own_votes(node, input));
                }
                Some(Effect::Run(Work::Task(Task::Prove { task_id, inputs })))
            }
            effect => Some(effect),
        };
        let reactions = self.create_reactions(node).into_iter().map(Effect::Send);
        effect.into_iter().chain(reactions).collect()
    }

    fn admit_packet(&mut self, _now: UnixMs, peer: NodeIndex, packet: &Packet) -> bool {
        if packet.topic == Topic::PartialControl {
            self.received.push((peer, packet.clone()));
        }
        true
    }

    fn is_relaying(&self) -> bool {
        false
    }
}
