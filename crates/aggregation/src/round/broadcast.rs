//! Sends a partial to all live nodes. The origin also announces it to every node directly, and serves
//! the pulls of those that lost it.

use std::collections::BTreeMap;

use slotfin_types::{
    Bitfield, Hash, NodeIndex, Outgoing, Packet, PartialCertificate, Verified, hash_parts,
};

use super::{RoundState, shedding::SLOW_LINK_BYTES_PER_MS};
use crate::{
    context::Context,
    message::{Announcement, Message, PartialId},
};

/// Up to this many peers, sending each its own copy is faster than a second hop.
const MAX_DIRECT_PEERS: usize = 20;
/// Up to this many peers, fallback partials avoid relays: the nodes that made the tree fail may be
/// among them, and little time is left for a repair.
const MAX_DIRECT_FALLBACK_PEERS: usize = 64;
const RELAY_FANOUT: usize = 8;
/// The number of nodes that may pull one partial. The others pull the certificate from those.
const MAX_PULLS_PER_PARTIAL: usize = 32;
/// The size of all answers to the pulls of one round. Nodes that are catching up would otherwise
/// each pull all raw votes of a large host, and leave it no upload for the blocks that they need.
const MAX_PULLED_BYTES: usize = 8 << 20;
const MIN_PULL_TIMEOUT_MS: u64 = 150;
/// The hops that a pull timeout allows for a relay tree.
const RELAY_HOP_COUNT: u64 = 3;

/// The number of nodes to which one node sends a partial that is broadcast to `peer_count` peers.
pub(crate) fn choose_fanout(peer_count: usize) -> usize {
    if peer_count <= MAX_DIRECT_PEERS { peer_count } else { RELAY_FANOUT }
}

/// The broadcast packet of `partial`, and the digest that names it.
fn encode_broadcast(partial: &PartialCertificate) -> (Packet, Hash) {
    let packet = Message::Broadcast(partial.clone()).to_packet();
    let digest = hash_parts(&[&packet.body]);
    (packet, digest)
}

#[derive(Default)]
pub(super) struct Broadcasts {
    /// The partials that this node announced, by digest, each with the nodes that pulled it.
    sent: BTreeMap<Hash, (Packet, Bitfield)>,
    sent_bytes: usize,
    pulled_bytes: usize,
}

impl Broadcasts {
    pub fn serve_pull(&mut self, context: &mut Context, peer: NodeIndex, digest: Hash) {
        if let Some((packet, served_peers)) = self.sent.get_mut(&digest)
            && served_peers.len() < MAX_PULLS_PER_PARTIAL
            && self.pulled_bytes < MAX_PULLED_BYTES
            && served_peers.insert(peer.to_usize())
        {
            self.pulled_bytes += packet.get_wire_bytes();
            context.send_packet(peer, packet.clone());
        }
    }
}

impl RoundState {
    /// Addresses the `packet` of `partial` to the live nodes; `digest` selects the relay tree.
    fn address_broadcast(
        &self,
        context: &Context,
        partial: &PartialCertificate,
        packet: Packet,
        digest: Hash,
    ) -> Outgoing {
        let peer_count = context.live_nodes.len() - usize::from(context.is_live(context.node));
        let is_fallback = partial.get_depth() < self.plan.get_certificate_depth().or(Some(0));
        let fanout = if is_fallback && peer_count <= MAX_DIRECT_FALLBACK_PEERS {
            peer_count
        } else {
            choose_fanout(peer_count)
        };
        let rotation = u32::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
        let mut outgoing = Outgoing::to_members(
            context.node,
            &context.live_nodes,
            fanout as u32,
            rotation,
            packet,
        );
        // A node that is catching up would otherwise pull the same proofs later, as a certificate.
        let membership = &context.spec.membership;
        if partial.get_depth().is_some() && membership.node_count() <= MAX_DIRECT_PEERS {
            let others = membership.iter_nodes().filter(|node| *node != context.node);
            outgoing.recipients.extend(others.filter(|node| !context.is_live(*node)));
        }
        outgoing
    }

    /// Sends `partial` to all nodes, and counts it here.
    pub(super) fn broadcast_partial(
        &mut self,
        context: &mut Context,
        partial: Verified<PartialCertificate>,
    ) {
        let (packet, digest) = encode_broadcast(&partial);
        let outgoing = self.address_broadcast(context, &partial, packet.clone(), digest);
        let upload_bytes = packet.get_wire_bytes() * outgoing.recipients.len();
        if self.is_partial_shed(context, &partial, self.broadcasts.sent_bytes + upload_bytes) {
            return;
        }
        self.broadcasts.sent_bytes += upload_bytes;
        let hop_count = if outgoing.packet.relay.is_some() { RELAY_HOP_COUNT } else { 1 };
        context.send_outgoing(outgoing);
        self.announce_partial(context, &partial, packet, digest, hop_count);
        self.tally.count_partial(context, partial);
    }

    /// Lets all nodes pull a counted `partial`, whose origin may have sent it to only some of them.
    pub(super) fn offer_partial(&mut self, context: &mut Context, partial: &PartialCertificate) {
        let (packet, digest) = encode_broadcast(partial);
        if !self.broadcasts.sent.contains_key(&digest) {
            self.announce_partial(context, partial, packet, digest, RELAY_HOP_COUNT);
        }
    }

    fn announce_partial(
        &mut self,
        context: &mut Context,
        partial: &PartialCertificate,
        packet: Packet,
        digest: Hash,
        hop_count: u64,
    ) {
        self.broadcasts.sent.insert(digest, (packet, Bitfield::default()));
        self.repair.add_copy(digest, context.node);
        // The timeout assumes a slow link, so that a partial that is only queued is not pulled.
        let transfer_ms = (self.broadcasts.sent_bytes / SLOW_LINK_BYTES_PER_MS) as u64;
        let timeout_ms = MIN_PULL_TIMEOUT_MS + hop_count * self.plan.hop_ms + transfer_ms;
        let announcement = Message::Announce(Announcement {
            id: PartialId { round: self.round, digest },
            is_root: context.is_root(partial),
            timeout_ms: timeout_ms.try_into().unwrap_or(u16::MAX),
        });
        let recipients =
            context.spec.membership.iter_nodes().filter(|node| *node != context.node).collect();
        context.send_outgoing(Outgoing { recipients, packet: announcement.to_packet() });
    }
}
