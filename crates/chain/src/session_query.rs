//! Asks the members which nodes they reach, so that a node can tell whether it may stop. In statuses,
//! every change of a session would be broadcast.

use slotfin_types::{Bitfield, NodeIndex, Topic};
use tokio::sync::mpsc::UnboundedSender;

use crate::{context::Context, message::Message};

/// Receives a member and the members that it reaches, once for each answer.
pub type SessionSender = UnboundedSender<(NodeIndex, Bitfield)>;

/// The latest query. A new one ends it.
#[derive(Default)]
pub(crate) struct SessionQuery {
    id: u64,
    awaited_nodes: Bitfield,
    /// Dropped after the last answer.
    sender: Option<SessionSender>,
}

fn list_reachable_members(context: &Context) -> Bitfield {
    let members =
        context.peers.iter_reachable().filter(|peer| context.spec.set.get_member(*peer).is_some());
    members.map(NodeIndex::to_usize).collect()
}

/// `Topic::Blocks` does not wait behind a sync.
pub(crate) fn answer_query(context: &mut Context, peer: NodeIndex, id: u64) {
    let answer = Message::SessionAnswer((id, list_reachable_members(context)));
    context.send_message(peer, Topic::Blocks, answer);
}

impl SessionQuery {
    pub fn start_query(&mut self, context: &mut Context, sender: SessionSender) {
        (self.id, self.awaited_nodes) = (self.id + 1, list_reachable_members(context));
        self.sender = (!self.awaited_nodes.is_empty()).then_some(sender);
        for index in self.awaited_nodes.iter() {
            let query = Message::SessionQuery(self.id);
            context.send_message(NodeIndex(index as u32), Topic::Blocks, query);
        }
    }

    /// Ignores an answer to an earlier query, a repeated one, and one that names an unknown node.
    pub fn handle_answer(&mut self, context: &Context, peer: NodeIndex, id: u64, nodes: Bitfield) {
        if id != self.id
            || !self.awaited_nodes.contains(peer.to_usize())
            || !nodes.fits_within(context.spec.membership.node_count())
        {
            return;
        }
        self.awaited_nodes.remove(peer.to_usize());
        self.sender
            .take_if(|sender| sender.send((peer, nodes)).is_err() || self.awaited_nodes.is_empty());
    }
}
