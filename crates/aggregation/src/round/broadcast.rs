//! Sends a piece to all live nodes, and repairs losses: the origin announces the piece to every
//! node directly, and a node that still needs it after a timeout pulls it.

use std::collections::BTreeMap;

use slotfin_types::{
    Bitfield, Hash, NodeIndex, Outgoing, Packet, Piece, UnixMs, Verified, hash_parts,
};

use super::{RoundState, shedding::SLOW_LINK_BYTES_PER_MS};
use crate::{
    AggregatorOutput,
    context::Context,
    message::{Announcement, Message, PieceId},
};

/// Up to this many peers, sending each its own copy is faster than a second hop.
const MAX_DIRECT_PEERS: usize = 20;
/// Up to this many peers, fallback pieces avoid relays: the nodes that made the tree fail may be
/// among them, and little time is left for a repair.
const MAX_DIRECT_FALLBACK_PEERS: usize = 64;
const RELAY_FANOUT: usize = 8;
/// The number of nodes that may pull one piece. The others pull the certificate from those.
const MAX_PULLS_PER_PIECE: usize = 32;
/// The size of all answers to the pulls of one round. Nodes that are catching up would otherwise
/// each pull all raw votes of a large host, and leave it no upload for the blocks that they need.
const MAX_PULLED_BYTES: usize = 8 << 20;
const MIN_PULL_TIMEOUT_MS: u64 = 150;
const MAX_PULL_TIMEOUT_MS: u16 = 2_000;

/// The number of nodes to which one node sends a piece that is broadcast to `peer_count` peers.
pub(crate) fn choose_fanout(peer_count: usize) -> usize {
    if peer_count <= MAX_DIRECT_PEERS { peer_count } else { RELAY_FANOUT }
}

struct PendingPull {
    origin: NodeIndex,
    announcement: Announcement,
    due_time: UnixMs,
}

#[derive(Default)]
pub(super) struct Broadcasts {
    /// This node's broadcasts by digest, each with the nodes that pulled it.
    sent: BTreeMap<Hash, (Packet, Bitfield)>,
    sent_bytes: usize,
    pulled_bytes: usize,
    pending_pulls: Vec<PendingPull>,
}

impl Broadcasts {
    pub fn add_announcement(&mut self, now: UnixMs, origin: NodeIndex, announcement: Announcement) {
        let due_time = now + u64::from(announcement.timeout_ms.min(MAX_PULL_TIMEOUT_MS));
        self.pending_pulls.push(PendingPull { origin, announcement, due_time });
    }

    pub fn serve_pull(&mut self, context: &mut Context, peer: NodeIndex, digest: Hash) {
        if let Some((packet, served_peers)) = self.sent.get_mut(&digest)
            && served_peers.len() < MAX_PULLS_PER_PIECE
            && self.pulled_bytes < MAX_PULLED_BYTES
            && served_peers.insert(peer.to_usize())
        {
            self.pulled_bytes += packet.get_wire_bytes();
            context.send_packet(peer, packet.clone());
        }
    }
}

impl RoundState {
    /// Addresses the `packet` of `piece` to the live nodes; `digest` selects the relay tree.
    fn address_broadcast(
        &self,
        context: &Context,
        piece: &Piece,
        packet: Packet,
        digest: Hash,
    ) -> Outgoing {
        let peer_count = context.live_nodes.len() - usize::from(context.is_live(context.node));
        let is_fallback = piece.get_depth() < self.plan.get_certificate_depth().or(Some(0));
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
        if piece.get_depth().is_some() && membership.node_count() <= MAX_DIRECT_PEERS {
            let others = membership.iter_nodes().filter(|node| *node != context.node);
            outgoing.recipients.extend(others.filter(|node| !context.is_live(*node)));
        }
        outgoing
    }

    /// Sends `piece` to all nodes, and counts it here.
    pub(super) fn broadcast_piece(&mut self, context: &mut Context, piece: Verified<Piece>) {
        let packet = Message::Broadcast((*piece).clone()).to_packet();
        let digest = hash_parts(&[&packet.body]);
        let outgoing = self.address_broadcast(context, &piece, packet.clone(), digest);
        let upload_bytes = packet.get_wire_bytes() * outgoing.recipients.len();
        if self.is_piece_shed(context, &piece, self.broadcasts.sent_bytes + upload_bytes) {
            return;
        }
        self.broadcasts.sent_bytes += upload_bytes;
        self.broadcasts.sent.insert(digest, (packet, Bitfield::default()));

        // The timeout assumes a slow link, so that a piece that is only queued is not pulled.
        let hop_count = if outgoing.packet.relay.is_some() { 3 } else { 1 };
        let transfer_ms = (self.broadcasts.sent_bytes / SLOW_LINK_BYTES_PER_MS) as u64;
        let timeout_ms = MIN_PULL_TIMEOUT_MS + hop_count * self.plan.hop_ms + transfer_ms;
        let announcement = Message::Announce(Announcement {
            id: PieceId { round: self.round, digest },
            is_root: context.is_root(&piece),
            timeout_ms: timeout_ms.try_into().unwrap_or(u16::MAX),
        });
        let recipients =
            context.spec.membership.iter_nodes().filter(|node| *node != context.node).collect();
        for outgoing in [outgoing, Outgoing { recipients, packet: announcement.to_packet() }] {
            if !outgoing.recipients.is_empty() {
                context.outputs.push_back(AggregatorOutput::Send(outgoing));
            }
        }
        self.tally.count_piece(context, piece);
    }

    pub(super) fn pull_missing_pieces(&mut self, context: &mut Context) {
        self.broadcasts.pending_pulls.retain(|pull| {
            let Announcement { id, is_root, .. } = pull.announcement;
            let is_needed =
                if is_root { !self.tally.has_root } else { self.certified_time.is_none() };
            if !is_needed || self.received_digests.contains(&id.digest) {
                return false;
            }
            let is_due = context.poll_deadline(pull.due_time);
            if is_due {
                context.counters.pull_count += 1;
                context.send_packet(pull.origin, Message::Pull(id).to_packet());
            }
            !is_due
        });
    }
}
