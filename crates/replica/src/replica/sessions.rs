//! Ties what a peer sends to the identity of its session.
//!
//! An index beyond the validator set can pass from an observer or a joining node to another node.
//! The transport's events and `EpochStarted` reach the replica in either order, so only the identity
//! shows whether a session may count with the stake of its index.

use slotfin_types::{ChainCommand, NodeIdentity, NodeIndex, ProtocolVersion};

use super::Replica;
use crate::message::ControlMessage;

impl Replica {
    pub(super) fn handle_connection(
        &mut self,
        peer: NodeIndex,
        identity: NodeIdentity,
        version: ProtocolVersion,
    ) {
        self.session_identities.insert(peer, identity);
        self.certificate_server.record_connection(peer);
        self.context.command_chain(ChainCommand::ResetPeer(peer, version));
        if let Some(message) =
            self.pre_votes.create_own_message(&self.context, self.leases.get_report())
        {
            let message = ControlMessage::PreVote(message);
            self.control_plane.repeat_announcement(&mut self.context, peer, &message);
        }
        self.detector.record_connection(&mut self.context, peer);
    }

    pub(super) fn handle_disconnection(&mut self, peer: NodeIndex) {
        self.session_identities.remove(&peer);
        self.detector.record_disconnection(&mut self.context, peer);
        if peer.to_usize() >= self.context.membership().node_count() {
            self.reset_peer(peer);
        }
    }

    /// Whether index `peer` belongs to a member whose identity is not that of the session.
    pub(super) fn has_identity_mismatch(&self, peer: NodeIndex) -> bool {
        let member = self.context.spec().set.get_member(peer);
        (member.zip(self.session_identities.get(&peer)))
            .is_some_and(|(member, identity)| member.identity != *identity)
    }

    /// Discards what other identities have sent under the indexes that a new epoch has added after
    /// `previous_node_count`. A member that rotates its identity stays the same node.
    pub(super) fn reset_reassigned_peers(&mut self, previous_node_count: usize) {
        for index in previous_node_count..self.context.membership().node_count() {
            let peer = NodeIndex(index as u32);
            if self.has_identity_mismatch(peer) {
                self.reset_peer(peer);
            }
        }
    }

    fn reset_peer(&mut self, peer: NodeIndex) {
        self.detector.reset_peer(peer);
        self.leases.remove_peer(self.context.membership(), peer);
        self.early_packets.remove_sender(peer);
    }
}
