//! The partials that all nodes count. An origin sends a partial to the live nodes, announces it to
//! every node directly, and serves the pulls of those that lost it.

use std::collections::BTreeMap;

use slotfin_types::{
    Bitfield, Hash, NodeIndex, Outgoing, Packet, PartialCertificate, Stake, Timing, UnixMs,
    Verified, hash_parts,
};

use super::{
    Schedule,
    quota::Quotas,
    repair::Repair,
    shedding::{SLOW_LINK_BYTES_PER_MS, is_partial_shed},
    tally::{Demand, Tally},
};
use crate::{
    Plan, TaskResult,
    context::Context,
    message::{Announcement, Message, PartialId},
    plan::Position,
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
/// A relayed partial is sent again if more than one in this many of its recipients turn out to be
/// dead. Pulls repair smaller losses.
const REBROADCAST_DIVISOR: usize = 8;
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

/// Addresses the `packet` of `partial` to the live nodes; `digest` selects the relay tree.
fn address_broadcast(
    context: &Context,
    schedule: &Schedule,
    partial: &PartialCertificate,
    packet: Packet,
    digest: Hash,
) -> Vec<Outgoing> {
    let peer_count = context.live_nodes.len() - usize::from(context.is_live(context.node));
    let is_fallback = partial.get_depth() < schedule.plan().get_certificate_depth().or(Some(0));
    let fanout = if is_fallback && peer_count <= MAX_DIRECT_FALLBACK_PEERS {
        peer_count
    } else {
        choose_fanout(peer_count)
    };
    let rotation = u32::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
    let regions = &schedule.plan().regions;
    let mut outgoings =
        Outgoing::to_regions(context.node, &context.live_nodes, regions, fanout, rotation, packet);
    // A node that is catching up would otherwise pull the same proofs later, as a certificate.
    let membership = &context.spec.membership;
    if partial.get_depth().is_some()
        && membership.node_count() <= MAX_DIRECT_PEERS
        && let [outgoing] = &mut outgoings[..]
    {
        let others = membership.iter_nodes().filter(|node| *node != context.node);
        outgoing.recipients.extend(others.filter(|node| !context.is_live(*node)));
    }
    outgoings
}

#[derive(Default)]
pub(super) struct Broadcasts {
    /// The partials that this node announced, by digest, each with the nodes that pulled it.
    sent: BTreeMap<Hash, (Packet, Bitfield)>,
    /// The partials that this node sent over relays, each with the nodes that were live then.
    relayed: Vec<(Verified<PartialCertificate>, Bitfield)>,
    sent_bytes: usize,
    pulled_bytes: usize,
    /// The peers that broadcast a partial. Where a relay can lose it, its announcement counts too.
    origins: Bitfield,
    /// For each node that broadcast a proof, the stake of its largest one of the planned depth.
    proved_stakes: BTreeMap<NodeIndex, Stake>,
    /// When the first proof of the planned depth was broadcast.
    first_proof_time: Option<UnixMs>,
    repair: Repair,
    tally: Tally,
}

impl Broadcasts {
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    pub fn has_broadcast(&self, peer: NodeIndex) -> bool {
        self.origins.contains(peer.to_usize())
    }

    /// Whether `origin` has already delivered the packet body with `digest`.
    pub fn has_copy(&self, digest: Hash, origin: NodeIndex) -> bool {
        self.repair.has_copy(digest, origin)
    }

    pub fn add_copy(&mut self, digest: Hash, origin: NodeIndex) {
        self.repair.add_copy(digest, origin);
    }

    pub fn handle_broadcast(
        &mut self,
        context: &Context,
        schedule: &Schedule,
        origin: NodeIndex,
        digest: Hash,
        partial: PartialCertificate,
    ) {
        self.origins.insert(origin.to_usize());
        self.record_proof(context, schedule, origin, &partial);
        self.tally.add_candidate(context, origin, digest, partial);
    }

    fn record_proof(
        &mut self,
        context: &Context,
        schedule: &Schedule,
        origin: NodeIndex,
        partial: &PartialCertificate,
    ) {
        if partial.get_depth().is_some() {
            let stake = self.proved_stakes.entry(origin).or_default();
            if partial.get_depth() >= schedule.plan().get_certificate_depth() {
                self.first_proof_time.get_or_insert(context.now);
                *stake = context.spec.membership.sum_validator_stake(&partial.signers).max(*stake);
            }
        }
    }

    /// Whether the top proofs that arrived, and those that live nodes still owe, are a quorum.
    pub fn can_tree_reach_quorum(&self, context: &Context, plan: &Plan) -> bool {
        let get_stake = |top: &Position| match self.proved_stakes.get(&top.node) {
            Some(stake) => top.stake.min(*stake),
            None if context.is_live(top.node) => top.stake,
            None => Stake(0),
        };
        context.spec.membership.is_quorum(plan.iter_tops().map(get_stake).sum())
    }

    /// The smallest depth to count while the tree is awaited: leaves once it is later than planned,
    /// and raw votes once it counts as failed. The first proof bounds the wait of a late voter.
    pub fn poll_min_depth(&self, context: &mut Context, schedule: &Schedule) -> Option<u8> {
        let plan = schedule.plan();
        let first_end_ms = plan.iter_tops().map(|top| top.end_ms as u64).min().unwrap_or(0);
        let inferred_vote_time =
            self.first_proof_time.map(|time| time.saturating_sub(first_end_ms));
        let vote_time = schedule.vote_time().into_iter().chain(inferred_vote_time).min()?;
        let (planned_ms, hop_ms) = (plan.certificate_ms as u64, plan.hop_ms);
        if !context.poll_deadline(vote_time + planned_ms + Timing::fallback_step_ms(hop_ms)) {
            return plan.get_certificate_depth();
        }
        (!context.poll_deadline(vote_time + Timing::tree_timeout_ms(planned_ms, hop_ms)))
            .then_some(0)
    }

    pub fn handle_announcement(
        &mut self,
        context: &Context,
        origin: NodeIndex,
        announcement: Announcement,
    ) {
        if context.spec.membership.node_count() - 1 > MAX_DIRECT_PEERS {
            self.origins.insert(origin.to_usize());
        }
        self.repair.add_announcement(context, origin, announcement);
    }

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

    pub fn handle_verification(
        &mut self,
        context: &mut Context,
        quotas: &mut Quotas,
        result: TaskResult,
    ) {
        self.tally.handle_verification(context, quotas, result);
    }

    /// Starts the verifications that `demand` needs.
    pub fn start_verifications(&mut self, context: &mut Context, quotas: &Quotas, demand: Demand) {
        for (digest, origin) in self.tally.start_verifications(context, quotas, demand) {
            self.repair.remove_copy(digest, origin);
        }
    }

    pub fn send_due_pulls(&mut self, context: &mut Context, schedule: &Schedule) {
        self.repair.send_due_pulls(context, schedule, self.tally.has_root());
    }

    /// Sends `partial` to all nodes, and counts it here.
    pub fn broadcast_partial(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        partial: Verified<PartialCertificate>,
    ) {
        let (packet, digest) = encode_broadcast(&partial);
        let outgoings = address_broadcast(context, schedule, &partial, packet.clone(), digest);
        let copy_count: usize = outgoings.iter().map(|outgoing| outgoing.recipients.len()).sum();
        let sent_bytes = self.sent_bytes + packet.get_wire_bytes() * copy_count;
        let claimed_count = self.tally.count_claimed_signers(&partial.vote.target);
        if is_partial_shed(context, schedule, &partial, claimed_count, sent_bytes) {
            return;
        }
        self.sent_bytes = sent_bytes;
        let is_relayed = outgoings.iter().any(|outgoing| outgoing.packet.relay.is_some());
        let hop_count = if is_relayed { RELAY_HOP_COUNT } else { 1 };
        outgoings.into_iter().for_each(|outgoing| context.send_outgoing(outgoing));
        self.announce_partial(
            context,
            &partial,
            packet,
            digest,
            hop_count * schedule.plan().hop_ms,
        );
        if is_relayed {
            self.relayed.push((partial.clone(), context.live_nodes.clone()));
        }
        self.record_proof(context, schedule, context.node, &partial);
        self.tally.count_partial(context, partial);
    }

    /// Sends the partials whose relay trees had many dead nodes again, while the slot lasts.
    pub fn replace_dead_relays(&mut self, context: &mut Context, schedule: &Schedule) {
        let membership = &context.spec.membership;
        if context.now >= schedule.get_slot_end(context)
            || !membership.is_quorum(membership.sum_node_stake(&context.live_nodes))
        {
            return;
        }
        let is_broken = |(_, members): &mut (_, Bitfield)| {
            members.difference(&context.live_nodes).len() * REBROADCAST_DIVISOR > members.len()
        };
        for (partial, _) in self.relayed.extract_if(.., is_broken).collect::<Vec<_>>() {
            self.broadcast_partial(context, schedule, partial);
        }
    }

    /// Broadcasts `partial` if it has a signer that no broadcast partial contains.
    pub fn broadcast_unless_covered(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        partial: Verified<PartialCertificate>,
    ) {
        if !self.tally.find_uncovered_signers(&partial).is_empty() {
            self.broadcast_partial(context, schedule, partial);
        }
    }

    /// Lets all nodes pull a counted `partial`, whose origin may have sent it to only some of them.
    pub fn offer_partial(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        partial: &PartialCertificate,
    ) {
        let (packet, digest) = encode_broadcast(partial);
        if !self.sent.contains_key(&digest) {
            let delay_ms = RELAY_HOP_COUNT * schedule.plan().hop_ms;
            self.announce_partial(context, partial, packet, digest, delay_ms);
        }
    }

    /// Announces `partial`, which reaches the other nodes over links with `delay_ms` in total.
    fn announce_partial(
        &mut self,
        context: &mut Context,
        partial: &PartialCertificate,
        packet: Packet,
        digest: Hash,
        delay_ms: u64,
    ) {
        self.sent.insert(digest, (packet, Bitfield::default()));
        self.repair.add_copy(digest, context.node);
        // The timeout assumes a slow link, so that a partial that is only queued is not pulled.
        let transfer_ms = (self.sent_bytes / SLOW_LINK_BYTES_PER_MS) as u64;
        let timeout_ms = Timing::partial_loss_timeout_ms(delay_ms + transfer_ms);
        let announcement = Message::Announce(Announcement {
            id: PartialId { round: partial.vote.target.round, digest },
            is_root: context.is_root(partial),
            timeout_ms: timeout_ms.try_into().unwrap_or(u16::MAX),
        });
        let recipients =
            context.spec.membership.iter_nodes().filter(|node| *node != context.node).collect();
        context.send_outgoing(Outgoing { recipients, packet: announcement.to_packet() });
    }
}
