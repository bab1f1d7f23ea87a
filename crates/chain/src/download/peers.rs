//! Chooses the peer for a request. Faults are remembered across transfers, so a silent or lying
//! peer costs one timeout and is then asked last.

use std::collections::BTreeMap;

use slotfin_types::{Bitfield, NodeIndex, UnixMs};

/// The time for which a peer is asked last after a timeout or a wrong answer.
const PENALTY_MS: u64 = 30_000;

pub(crate) struct PeerTable {
    node: NodeIndex,
    /// Ascending.
    reachable_peers: Vec<NodeIndex>,
    fault_times: BTreeMap<NodeIndex, UnixMs>,
    rotation: usize,
}

impl PeerTable {
    pub fn new(node: NodeIndex) -> Self {
        let rotation = node.to_usize();
        Self { node, reachable_peers: Vec::new(), fault_times: BTreeMap::new(), rotation }
    }

    pub fn set_reachable_peers(&mut self, peers: &Bitfield) {
        self.reachable_peers = peers.iter().map(|index| NodeIndex(index as u32)).collect();
    }

    pub fn record_fault(&mut self, now: UnixMs, peer: NodeIndex) {
        self.fault_times.insert(peer, now);
    }

    /// Prefers `holders` in their order, then the other reachable peers in rotation. The first
    /// holder has just sent something, so it counts as reachable before probes confirm that.
    pub fn choose_peer(
        &mut self,
        now: UnixMs,
        holders: &[NodeIndex],
        excluded_peers: &[NodeIndex],
    ) -> Option<NodeIndex> {
        self.fault_times.retain(|_, time| now.abs_diff(*time) < PENALTY_MS);
        self.rotation = (self.rotation + 1) % self.reachable_peers.len().max(1);
        let (lower_peers, upper_peers) = self.reachable_peers.split_at(self.rotation);
        let is_reachable = |peer: &&NodeIndex| {
            holders.first() == Some(peer) || self.reachable_peers.binary_search(peer).is_ok()
        };
        let mut candidates = holders
            .iter()
            .filter(is_reachable)
            .chain(upper_peers)
            .chain(lower_peers)
            .filter(|peer| **peer != self.node && !excluded_peers.contains(peer));
        let first_candidate = candidates.clone().next();
        candidates.find(|peer| !self.fault_times.contains_key(peer)).or(first_candidate).copied()
    }
}
