//! The routes on which proposals travel.

use slotfin_types::{Bitfield, NodeIndex, Outgoing, Packet, SignedProposal, Topic};

use crate::{context::Context, message::ControlMessage};

/// A proposal goes over relay trees once sending it directly would exceed either of these.
const DIRECT_UPLOAD_BYTES: usize = 512 * 1024;
const DIRECT_UPLOAD_MS: usize = 40;
const MIN_FANOUT: usize = 4;
/// A node echoes a proposal to the peers whose distance in the ranking is a power of this.
const ECHO_DISTANCE_BASE: usize = 3;

/// The packets that take this node's own proposal to every node.
pub(super) fn route_proposal(
    context: &Context,
    reachable_peers: &Bitfield,
    signed: SignedProposal,
) -> Vec<Outgoing> {
    let (slot, regions) = (signed.proposal.header.slot, signed.proposal.roster.regions.clone());
    let packet = Packet::new(Topic::Control, slot, &ControlMessage::Proposal(signed));
    let node_count = context.membership().node_count();
    let bytes_per_ms = 125 * usize::from(context.uplinks().get_mbit_s(context.node()));
    let max_bytes = DIRECT_UPLOAD_BYTES.min(DIRECT_UPLOAD_MS * bytes_per_ms);
    let fanout = (max_bytes / packet.get_wire_bytes()).max(MIN_FANOUT);
    let is_direct = node_count <= fanout;
    let members: Bitfield =
        (0..node_count).filter(|node| is_direct || reachable_peers.contains(*node)).collect();
    // Two trees with disjoint relays, so that one failed relay delays nobody.
    let (origin, slow_nodes) = (context.node(), context.uplinks().slow_nodes());
    (0..if is_direct { 1 } else { 2 })
        .flat_map(|tree_index| {
            let rotation = (slot.0 as u32).wrapping_add(tree_index * members.len() as u32 / 2);
            Outgoing::to_regions(origin, &members, &regions, fanout, rotation, packet.clone())
        })
        .map(|outgoing| outgoing.avoid_relays(slow_nodes))
        .collect()
}

/// The peers to which `node` echoes a proposal of `proposer`, so that it reaches all nodes within a
/// few hops of reaching one. They lie on the ring `ranking`, whose order is new in each slot.
pub(crate) fn list_echo_recipients(
    ranking: &[NodeIndex],
    reachable_peers: &Bitfield,
    node: NodeIndex,
    proposer: NodeIndex,
) -> Vec<NodeIndex> {
    let Some(own_rank) = ranking.iter().position(|other| *other == node && node != proposer) else {
        return Vec::new();
    };
    let ring: Vec<_> = (ranking[own_rank..].iter().chain(&ranking[..own_rank]))
        .filter(|peer| **peer != proposer && reachable_peers.contains(peer.to_usize()))
        .collect();
    (0..)
        .map_while(|exponent| ring.get(ECHO_DISTANCE_BASE.pow(exponent) - 1).map(|peer| **peer))
        .collect()
}
