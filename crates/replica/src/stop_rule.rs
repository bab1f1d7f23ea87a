//! Decides from the answers to one query whether the network finalizes without the asking node.

use slotfin_types::{
    ApprovedChange, Bitfield, ChainSpec, MAX_CLOCK_SKEW_MS, NodeIndex,
    session_graph::{SessionAnswer, SessionGraph, has_signing_quorum},
};

use crate::PeerReport;

/// Why a node may not stop.
#[derive(Debug)]
pub enum StopRefusal {
    /// The current set would have no connected quorum.
    CurrentSet {
        /// The sessions of the members that answered.
        graph: SessionGraph,
        /// Those of them that are live.
        live_nodes: Bitfield,
    },
    /// The set of the accepted change would have none. These of its other nodes do not count.
    NextSet(Vec<NodeIndex>),
}

/// What a node knows at the end of its query.
pub struct StopView<'a> {
    /// The asking node.
    pub node: NodeIndex,
    /// The current epoch.
    pub spec: &'a ChainSpec,
    /// The pending change, read before `spec`.
    pub pending: Option<&'a ApprovedChange>,
    /// The node's view of its peers.
    pub peers: &'a [PeerReport],
}

impl<'a> StopView<'a> {
    /// The pending change, if the next set has the node.
    fn find_own_change(&self) -> Option<&'a ApprovedChange> {
        self.pending.filter(|pending| {
            pending.signed.change.epoch == self.spec.epoch
                && pending.next_set.get_member(self.node).is_some()
        })
    }

    /// Whether a set may need the node. A joining node may learn of the acceptances only by its query.
    pub fn requires_query(&self) -> bool {
        self.spec.set.get_member(self.node).is_some() || self.find_own_change().is_some()
    }

    /// Counts the peers without one of `answers` as down.
    pub fn check_stop<'b>(
        &self,
        answers: impl Iterator<Item = &'b SessionAnswer>,
    ) -> Result<(), StopRefusal> {
        let mut graph: SessionGraph =
            answers.map(|answer| (answer.peer.to_usize(), answer.sessions.clone())).collect();
        let joining_sessions = graph.split_off(&self.spec.membership.node_count());
        let select_peers = |is_selected: fn(&PeerReport) -> bool| -> Bitfield {
            let nodes = self.peers.iter().filter(|peer| is_selected(peer));
            nodes.map(|peer| peer.node.to_usize()).filter(|node| graph.contains_key(node)).collect()
        };
        let mut live_nodes = select_peers(|peer| peer.is_live);
        // A peer that signs nothing still confirms the clocks of the others, if its own is right.
        let counted_nodes = select_peers(|peer| {
            peer.is_live || peer.clock_offset_ms.unsigned_abs() <= MAX_CLOCK_SKEW_MS
        });
        graph.retain(|node, _| counted_nodes.contains(*node));
        let is_quorum = |nodes: &Bitfield| self.spec.membership.is_node_quorum(nodes);
        if self.spec.set.get_member(self.node).is_some()
            && !has_signing_quorum(is_quorum, &graph, &live_nodes)
        {
            return Err(StopRefusal::CurrentSet { graph, live_nodes });
        }

        // It can take effect before the proposers notice the stop.
        let Some(accepted) = self.find_own_change().filter(|pending| pending.is_accepted) else {
            return Ok(());
        };
        // Answers list only members. The acceptances vouch for the sessions between joining nodes.
        let joining_nodes: Bitfield = joining_sessions.keys().copied().collect();
        graph.extend(joining_sessions);
        graph.values_mut().for_each(|sessions| sessions.insert_all(&joining_nodes));
        live_nodes.insert_all(&joining_nodes);
        let quorum = &accepted.next_quorum;
        if has_signing_quorum(|nodes| quorum.is_met_by(nodes), &graph, &live_nodes) {
            return Ok(());
        }
        let voters = live_nodes.intersection(quorum.get_voters());
        let nodes = accepted.next_set.iter_members().map(|(node, _)| node);
        let is_absent = |node: &NodeIndex| *node != self.node && !voters.contains(node.to_usize());
        Err(StopRefusal::NextSet(nodes.filter(is_absent).collect()))
    }
}
