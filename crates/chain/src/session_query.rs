//! Asks the members which nodes they reach, so that a node can tell whether it may stop. In statuses,
//! every change of a session would be broadcast.

use std::collections::BTreeMap;

use slotfin_types::{
    ApprovedChange, Bitfield, NodeIndex, Topic, UnixMs, session_graph::SessionAnswer,
};
use tokio::sync::mpsc::UnboundedSender;

use crate::{context::Context, epoch_sync::EpochSync, message::Message};

/// Receives each answer.
pub type SessionSender = UnboundedSender<SessionAnswer>;

/// The latest query. A new one ends it.
#[derive(Default)]
pub(crate) struct SessionQuery {
    id: u64,
    awaited_nodes: Bitfield,
    /// The answers that `sender` has not been given.
    answers: Vec<SessionAnswer>,
    /// When each peer last sent a query.
    query_times: BTreeMap<NodeIndex, UnixMs>,
    /// Dropped after the last answer.
    sender: Option<SessionSender>,
    is_stopping: bool,
}

fn list_reachable_members(context: &Context) -> Bitfield {
    let members =
        context.peers.iter_reachable().filter(|peer| context.spec.set.get_member(*peer).is_some());
    members.map(NodeIndex::to_usize).collect()
}

impl SessionQuery {
    /// A shutdown can outlast this node's notice, and a peer counts a silent node as stopped.
    pub fn stop_answering(&mut self) {
        self.is_stopping = true;
    }

    /// `Topic::Blocks` does not wait behind a sync.
    pub fn answer_query(&mut self, context: &mut Context, peer: NodeIndex, id: u64) {
        if self.is_stopping {
            return;
        }
        self.query_times.insert(peer, context.now);
        let answer = Message::SessionAnswer((id, list_reachable_members(context)));
        context.send_message(peer, Topic::Blocks, answer);
    }

    /// Also asks the joining nodes of the `pending` change.
    pub fn start_query(
        &mut self,
        context: &mut Context,
        pending: Option<&ApprovedChange>,
        sender: SessionSender,
    ) {
        (self.id, self.awaited_nodes) = (self.id + 1, list_reachable_members(context));
        if let Some(pending) = pending {
            let is_next_member = |peer: &NodeIndex| pending.next_set.get_member(*peer).is_some();
            let peers = context.peers.iter_reachable().filter(is_next_member);
            self.awaited_nodes.insert_all(&peers.map(NodeIndex::to_usize).collect());
        }
        self.answers.clear();
        self.sender = (!self.awaited_nodes.is_empty()).then_some(sender);
        for index in self.awaited_nodes.iter() {
            let query = Message::SessionQuery(self.id);
            context.send_message(NodeIndex(index as u32), Topic::Blocks, query);
        }
    }

    /// Ignores an answer to an earlier query, a repeated one, and one that names an unknown node.
    pub fn handle_answer(&mut self, context: &Context, peer: NodeIndex, id: u64, nodes: Bitfield) {
        if id == self.id
            && self.awaited_nodes.contains(peer.to_usize())
            && nodes.fits_within(context.spec.membership.node_count())
        {
            self.awaited_nodes.remove(peer.to_usize());
            // A peer that asked first has sent its query before this answer, on the same stream.
            let may_be_stopping = (self.query_times.get(&peer)).is_some_and(|time| {
                !context.has_elapsed(*time, context.get_timing().stop_notice_ms())
            });
            self.answers.push(SessionAnswer { peer, sessions: nodes, may_be_stopping });
        }
    }

    /// Passes on the answers of the peers that announce no change or epoch which this node lacks.
    /// A peer announces those before it answers, so the receiver judges by the sets that it knew.
    pub fn deliver_answers(&mut self, epoch_sync: &EpochSync) {
        let Some(sender) = &self.sender else { return self.answers.clear() };
        let mut answers = self.answers.extract_if(.., |answer| !epoch_sync.has_claim(answer.peer));
        let is_closed = answers.any(|answer| sender.send(answer).is_err());
        drop(answers);
        if is_closed || self.awaited_nodes.is_empty() && self.answers.is_empty() {
            self.sender = None;
        }
    }
}
