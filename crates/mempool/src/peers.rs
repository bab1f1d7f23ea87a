//! The reachable members, and the limits on what each peer may make this node do.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use slotfin_types::{Bitfield, NodeIndex, Outgoing, Packet, Slot};

use crate::wire::BatchId;

/// Up to this size a node sends each batch and each report directly to every member.
const MAX_DIRECT_NODES: usize = 32;
/// The fanout of an urgent batch, for which one more hop may miss the block.
const URGENT_FANOUT: usize = 64;
const MIN_RELAY_FANOUT: usize = 16;

/// Whether a network of `node_count` members does without relay trees and sampled reports.
pub(crate) fn is_direct_network(node_count: usize) -> bool {
    node_count <= MAX_DIRECT_NODES
}

/// The members that this node can reach, without itself.
pub(crate) struct ReachablePeers {
    node: NodeIndex,
    node_count: usize,
    peers: Bitfield,
}

impl ReachablePeers {
    /// Assumes that all members are reachable.
    pub fn new(node: NodeIndex, node_count: usize) -> Self {
        let mut reachable = Self { node, node_count, peers: Bitfield::default() };
        reachable.set_peers(0..node_count);
        reachable
    }

    /// Assumes that the new members are reachable.
    pub fn set_node_count(&mut self, node_count: usize) {
        let (peers, old_count) =
            (self.peers.clone(), std::mem::replace(&mut self.node_count, node_count));
        self.set_peers(peers.iter().chain(old_count..node_count));
    }

    pub fn set_peers(&mut self, peers: impl Iterator<Item = usize>) {
        let is_member = |peer: &usize| *peer < self.node_count && *peer != self.node.to_usize();
        self.peers = peers.filter(is_member).collect();
    }

    pub fn as_bitfield(&self) -> &Bitfield {
        &self.peers
    }

    pub fn contains(&self, peer: NodeIndex) -> bool {
        self.peers.contains(peer.to_usize())
    }

    pub fn choose_peer(&self, rng: &mut impl Rng) -> Option<NodeIndex> {
        let rank = rng.random_range(0..self.peers.len().max(1));
        self.peers.find_nth(rank).map(|peer| NodeIndex(peer as u32))
    }

    /// Addresses `packet` to all reachable members, over a random tree of at most two hops.
    pub fn address_batch(
        &self,
        rng: &mut impl Rng,
        packet: Packet,
        is_urgent: bool,
    ) -> Option<Outgoing> {
        let is_observer = self.node.to_usize() >= self.node_count;
        // Relay trees cannot name an observer.
        let fanout = if is_observer || is_direct_network(self.node_count) {
            self.node_count
        } else {
            let min_fanout = if is_urgent { URGENT_FANOUT } else { MIN_RELAY_FANOUT };
            (self.node_count.isqrt() + 1).max(min_fanout)
        };
        let outgoing =
            Outgoing::to_members(self.node, &self.peers, fanout as u32, rng.random(), packet);
        (!outgoing.recipients.is_empty()).then_some(outgoing)
    }
}

/// A peer's further reports and requests in a slot are dropped.
const MAX_MESSAGES_PER_SLOT: u32 = 192;
/// After an invalid batch, the sender's batches and reports are dropped for this many slots.
/// Finding an invalid signature is expensive, and would displace valid batches.
const BAN_SLOTS: u64 = 2;

#[derive(Default)]
struct PeerUsage {
    message_count: u32,
    served_payment_count: usize,
    served_ids: BTreeSet<BatchId>,
}

/// What each peer has used in the current slot, and which peers are banned.
pub(crate) struct PeerQuotas {
    max_served_payments: usize,
    slot: Slot,
    usage: BTreeMap<NodeIndex, PeerUsage>,
    ban_slots: BTreeMap<NodeIndex, Slot>,
}

impl PeerQuotas {
    /// Each peer is served at most two blocks in a slot.
    pub fn new(max_block_payments: usize) -> Self {
        let max_served_payments = 2 * max_block_payments;
        let (usage, ban_slots) = Default::default();
        Self { max_served_payments, slot: Slot(0), usage, ban_slots }
    }

    /// Counts a report or a request, and returns whether it is within the quota.
    pub fn charge_message(&mut self, slot: Slot, peer: NodeIndex) -> bool {
        if std::mem::replace(&mut self.slot, slot) != slot {
            self.usage.clear();
        }
        let usage = self.usage.entry(peer).or_default();
        usage.message_count += 1;
        usage.message_count <= MAX_MESSAGES_PER_SLOT
    }

    /// Returns whether `peer` may be sent the batch. A repeated request in one slot is not served,
    /// because the first answer is probably still queued.
    pub fn charge_answer(&mut self, peer: NodeIndex, id: BatchId, payment_count: usize) -> bool {
        let usage = self.usage.entry(peer).or_default();
        let is_allowed =
            usage.served_payment_count < self.max_served_payments && usage.served_ids.insert(id);
        usage.served_payment_count += if is_allowed { payment_count } else { 0 };
        is_allowed
    }

    pub fn ban_peer(&mut self, slot: Slot, peer: NodeIndex) {
        self.ban_slots.insert(peer, slot);
    }

    pub fn is_banned(&self, slot: Slot, peer: NodeIndex) -> bool {
        self.ban_slots.get(&peer).is_some_and(|ban_slot| ban_slot.0.abs_diff(slot.0) <= BAN_SLOTS)
    }
}
