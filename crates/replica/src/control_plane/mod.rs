//! Converts between control messages and packets. Nothing else selects the recipients of an
//! announcement, a route or a redundancy, or decides which node a received message is from.
//!
//! The other parts create messages, and name at most the peers that a request is for.

pub(crate) mod digests;
pub(crate) mod proposal_routes;

use std::sync::Arc;

use slotfin_consensus::{PreVoteList, Report, rank_proposers};
use slotfin_types::{Bitfield, NodeIndex, Outgoing, Packet, Round, SignedProposal, Slot, Topic};
use ssz::{Decode as _, DecodeError};

use self::digests::Digests;
use crate::{
    ReplicaOutput, ReportKeys,
    context::Context,
    failure_detector::FailureDetector,
    message::{Answer, ControlMessage, DigestPull, PreVoteMessage, Probe, PullRequest, Status},
    pacer::Pacer,
};

/// The number of peers, next in index order, that a node tells of a new finalized round.
const FINALITY_RECIPIENT_COUNT: usize = 24;
/// Less than the two rounds of votes that precede finality.
const MIN_OFFSET_CHANGE_MS: u64 = 10;
/// A new job time goes to this many proposers of each of this many slots. Later ones have probed by then.
const JOB_TIME_PROPOSER_COUNT: usize = 6;
const JOB_TIME_SLOTS: u64 = 3;
/// For how many slots after a late one the messages of a round are redundant.
const REDUNDANCY_SLOTS: u64 = 8;

/// Whether a round may wait for a message, which is then redundant after a late slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    Routine,
    Awaited,
}

/// The live peers that will build the next rosters, unless they fail.
fn list_next_proposers(context: &Context, detector: &FailureDetector) -> Vec<NodeIndex> {
    let is_live = |node: &NodeIndex| detector.live_nodes().contains(node.to_usize());
    (1..=JOB_TIME_SLOTS)
        .flat_map(|offset| {
            let ranking = rank_proposers(context.spec(), context.slot() + offset);
            ranking.into_iter().filter(is_live).take(JOB_TIME_PROPOSER_COUNT)
        })
        .filter(|node| *node != context.node())
        .collect()
}

pub(crate) struct ControlPlane {
    pub digests: Digests,
    announced_status: Status,
    announced_pool_peers: Bitfield,
    /// The slot and the clock offset.
    announced_agreement: Option<(Slot, i64)>,
    /// Awaited messages are redundant before this slot.
    redundancy_end_slot: Slot,
}

/// Announcements, which are for every peer.
impl ControlPlane {
    pub fn new(keys: Arc<dyn ReportKeys>) -> Self {
        let digests = Digests::new(keys);
        Self {
            digests,
            announced_status: Status::default(),
            announced_pool_peers: Bitfield::default(),
            announced_agreement: None,
            redundancy_end_slot: Slot(0),
        }
    }

    pub fn announced_status(&self) -> Status {
        self.announced_status
    }

    /// Makes the next status a change, because peers count statuses for each epoch.
    pub fn enter_epoch(&mut self) {
        self.announced_status = Status::default();
        self.digests.enter_epoch();
    }

    /// Tells the pool its peers, if they changed. Suspects are left out, because a dead node in a relay
    /// tree loses the batches of its subtree.
    pub fn announce_pool_peers(&mut self, context: &mut Context, detector: &FailureDetector) {
        let peers = detector.reachable_peers().difference(&detector.list_suspects());
        if peers != self.announced_pool_peers {
            self.announced_pool_peers = peers.clone();
            context.push_output(ReplicaOutput::SetPoolPeers(peers));
        }
    }

    /// Tells the pool of a later `slot` or a changed offset. Without a quorum, the last offset stays.
    pub fn announce_agreement(
        &mut self,
        context: &mut Context,
        slot: Slot,
        offset_ms: Option<i64>,
    ) {
        let (last_slot, last_offset_ms) = self.announced_agreement.unwrap_or_default();
        let offset_ms = offset_ms
            .filter(|offset_ms| offset_ms.abs_diff(last_offset_ms) >= MIN_OFFSET_CHANGE_MS);
        if self.announced_agreement.is_none() || slot > last_slot || offset_ms.is_some() {
            let (slot, clock_offset_ms) =
                (slot.max(last_slot), offset_ms.unwrap_or(last_offset_ms));
            self.announced_agreement = Some((slot, clock_offset_ms));
            context.push_output(ReplicaOutput::SetPoolAgreement { slot, clock_offset_ms });
        }
    }

    /// Announces `status` if it changed. A new finalized round alone goes to a few peers, which is
    /// enough for a node that missed the proof to pull it. In a large network, so does a new job time,
    /// which only proposers use, and which changes when the node lacks CPU time.
    pub fn announce_status(
        &mut self,
        context: &mut Context,
        detector: &FailureDetector,
        status: Status,
    ) {
        // These travel with the next status, answer or pre-vote.
        let Status { generation, open_slot, upload_mbit_s, .. } = status;
        self.announced_status =
            Status { generation, open_slot, upload_mbit_s, ..self.announced_status };
        let previous = std::mem::replace(&mut self.announced_status, status);
        if status == previous {
            return;
        }
        let (progress, node_count) = (status.progress, context.membership().node_count());
        let mut recipients = Vec::new();
        if progress.lock_round != previous.progress.lock_round {
            let (round, list) = (progress.lock_round + 1, PreVoteList::default());
            recipients =
                self.publish_statement(context, detector, round, &list, status.get_report());
        }
        let mut expected = Status { progress, ..previous };
        if context.is_network_large() && status.job_time_percent != previous.job_time_percent {
            expected.job_time_percent = status.job_time_percent;
            recipients.extend(list_next_proposers(context, detector));
        }
        if status != expected {
            recipients = detector.iter_peer_indexes().collect();
        } else if progress.finalized_round != previous.progress.finalized_round {
            // Observers get no partials, so they are always told.
            let node = context.node().to_usize();
            recipients.extend(detector.iter_peer_indexes().filter(|peer| {
                let distance = (peer.to_usize() + node_count - node % node_count) % node_count;
                distance <= FINALITY_RECIPIENT_COUNT || peer.to_usize() >= node_count
            }));
        }
        recipients.sort_unstable();
        recipients.dedup();
        self.send_message(context, recipients, &ControlMessage::Status(status), Urgency::Awaited);
    }

    pub fn announce_pre_votes(
        &mut self,
        context: &mut Context,
        detector: &FailureDetector,
        message: PreVoteMessage,
    ) {
        let PreVoteMessage { round, ref list, report } = message;
        tracing::debug!(roots = ?list.roots, is_final = list.is_final, "sending pre-votes");
        let recipients = self.publish_statement(context, detector, round, list, report);
        self.send_message(context, recipients, &ControlMessage::PreVote(message), Urgency::Awaited);
    }

    /// Sends this node's statement for `round` through digests. Returns the peers that need a direct
    /// message instead, which in a small network are all.
    fn publish_statement(
        &mut self,
        context: &mut Context,
        detector: &FailureDetector,
        round: Round,
        list: &PreVoteList,
        report: Report,
    ) -> Vec<NodeIndex> {
        let peers = detector.iter_peer_indexes();
        let Some((row, digest)) =
            self.digests.publish_statement(context, detector, round, list, report)
        else {
            return peers.collect();
        };
        self.send_message(context, row, &digest, Urgency::Awaited);
        peers.filter(|peer| self.digests.is_direct_peer(round, *peer)).collect()
    }

    /// Repeats an announcement for `peer`, which has asked for it or whose session has just begun.
    pub fn repeat_announcement(
        &self,
        context: &mut Context,
        peer: NodeIndex,
        message: &ControlMessage,
    ) {
        self.send_message(context, vec![peer], message, Urgency::Awaited);
    }

    pub fn send_due_digests(&mut self, context: &mut Context, detector: &FailureDetector) {
        for (recipients, message) in self.digests.poll_messages(context, detector) {
            self.send_message(context, recipients, &message, Urgency::Awaited);
        }
    }

    /// Sends this node's own proposal to every node.
    pub fn announce_proposal(
        &self,
        context: &mut Context,
        detector: &FailureDetector,
        signed: SignedProposal,
    ) {
        for outgoing in proposal_routes::route_proposal(context, detector.reachable_peers(), signed)
        {
            context.push_output(ReplicaOutput::Send(outgoing));
        }
    }

    /// Passes on the proposal of a peer. `ranking` is that of its slot.
    pub fn echo_proposal(
        &self,
        context: &mut Context,
        detector: &FailureDetector,
        ranking: &[NodeIndex],
        signed: SignedProposal,
    ) {
        let (node, proposer) = (context.node(), signed.proposal.header.proposer);
        let reachable_peers = detector.reachable_peers();
        let recipients =
            proposal_routes::list_echo_recipients(ranking, reachable_peers, node, proposer);
        self.send_message(context, recipients, &ControlMessage::Proposal(signed), Urgency::Routine);
    }
}

/// Requests and answers, which travel on the session with their peer.
impl ControlPlane {
    pub fn send_probe(
        &self,
        context: &mut Context,
        peers: Vec<NodeIndex>,
        probe: Probe,
        urgency: Urgency,
    ) {
        self.send_message(context, peers, &ControlMessage::Probe(probe), urgency);
    }

    pub fn send_answer(&self, context: &mut Context, peer: NodeIndex, answer: Answer) {
        self.send_message(context, vec![peer], &ControlMessage::Answer(answer), Urgency::Awaited);
    }

    pub fn serve_digest_pull(&mut self, context: &mut Context, peer: NodeIndex, pull: &DigestPull) {
        if let Some(digest) = self.digests.serve_pull(peer, pull) {
            self.send_message(
                context,
                vec![peer],
                &ControlMessage::Digest(digest),
                Urgency::Awaited,
            );
        }
    }

    pub fn send_pull(&self, context: &mut Context, peer: NodeIndex, request: PullRequest) {
        self.send_message(context, vec![peer], &ControlMessage::Pull(request), Urgency::Routine);
    }
}

/// Packets.
impl ControlPlane {
    /// The message in `packet` from `peer`, with its author. A relayed packet counts only if its
    /// message is signed: the others are authenticated by their session alone. An error is the
    /// fault of `peer`.
    pub fn decode_packet(
        peer: NodeIndex,
        packet: &Packet,
    ) -> Result<Option<(NodeIndex, ControlMessage)>, DecodeError> {
        match ControlMessage::from_ssz_bytes(&packet.body) {
            Ok(message @ ControlMessage::Proposal(_)) => {
                Ok(Some((packet.get_origin(peer), message)))
            }
            _ if packet.is_relayed_by(peer) => Ok(None),
            decoded => decoded.map(|message| Some((peer, message))),
        }
    }

    /// Makes awaited messages redundant where that helps. A round of a bare quorum waits for every
    /// link, so one of them nearly always retransmits.
    pub fn record_late_round(&mut self, context: &Context, pacer: Pacer) {
        if pacer.is_retransmission_slow() && context.spec().scale.allows_redundant_messages() {
            self.redundancy_end_slot = context.slot() + REDUNDANCY_SLOTS;
        }
    }

    pub fn end_redundancy(&mut self) {
        self.redundancy_end_slot = Slot(0);
    }

    fn send_message(
        &self,
        context: &mut Context,
        recipients: Vec<NodeIndex>,
        message: &ControlMessage,
        urgency: Urgency,
    ) {
        if !recipients.is_empty() {
            let slot = context.slot();
            let is_redundant = urgency == Urgency::Awaited && slot < self.redundancy_end_slot;
            let packet = Packet { is_redundant, ..Packet::new(Topic::Control, slot, message) };
            context.push_output(ReplicaOutput::Send(Outgoing { recipients, packet }));
        }
    }
}
