//! Answers certificate pulls in order of arrival, at a bounded rate.
//!
//! A certificate of raw votes has several megabytes, and its traffic class precedes that of blocks.
//! Unpaced answers fill the upload, so peers cannot fetch the certified blocks, fall further behind
//! and pull again. With pacing, the first peers catch up and then serve the others.

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::{NodeIndex, Outgoing, Packet, Topic, UnixMs};

use crate::{Replica, ReplicaOutput, message::Progress};

/// 100 Mbit/s, half of the smallest upload that a node is expected to have.
const BYTES_PER_MS: u64 = 12_500;
/// Answers may run this far ahead of that rate.
const BURST_MS: u64 = 200;

#[derive(Default)]
pub(crate) struct PullServer {
    /// The peers of `requests`, in order of arrival.
    queue: VecDeque<NodeIndex>,
    /// What each waiting peer holds.
    requests: BTreeMap<NodeIndex, Progress>,
    /// What each peer was sent in this slot on its current connection. A repeated request only
    /// means that the answer is still in transit.
    pub sent: BTreeMap<NodeIndex, Progress>,
    /// When the answers so far will have left at `BYTES_PER_MS`.
    pub busy_until: UnixMs,
}

fn merge_progress(left: Progress, right: Progress) -> Progress {
    Progress {
        lock_round: left.lock_round.max(right.lock_round),
        finalized_round: left.finalized_round.max(right.finalized_round),
    }
}

impl Replica {
    pub(crate) fn queue_pull(&mut self, peer: NodeIndex, held: Progress) {
        if self.pull_server.requests.insert(peer, held).is_none() {
            self.pull_server.queue.push_back(peer);
        }
        self.serve_due_pulls();
    }

    pub(crate) fn serve_due_pulls(&mut self) {
        while self.pull_server.busy_until <= self.now + BURST_MS
            && let Some(peer) = self.pull_server.queue.pop_front()
        {
            let server = &mut self.pull_server;
            let known = [server.requests.remove(&peer), server.sent.get(&peer).copied()];
            // An unreachable peer's status may be from before the loss of its disk.
            let state = self.peers.get_mut(peer);
            let reported =
                if state.is_reachable { state.status.progress } else { Progress::default() };
            self.send_certificates(
                peer,
                known.into_iter().flatten().fold(reported, merge_progress),
            );
        }
    }

    /// Sends the finality proof and the lock's certificate, where they exceed `held`.
    fn send_certificates(&mut self, peer: NodeIndex, held: Progress) {
        let (finalized, lock) = (&self.certificates.finalized, &self.certificates.lock);
        // A finality proof from the next slot's vote round is also that slot's certificate.
        let lock_round_after_proof = (finalized.certificate.as_deref())
            .filter(|_| finalized.checkpoint.round > held.finalized_round)
            .and_then(|proof| Progress::from_certificate(&self.spec.membership, proof))
            .map_or(held.lock_round, |shown| shown.lock_round.max(held.lock_round));
        for (certified, held_round) in
            [(finalized, held.finalized_round), (lock, lock_round_after_proof)]
        {
            if let Some(certificate) =
                certified.certificate.as_deref().filter(|_| certified.checkpoint.round > held_round)
            {
                let packet = Packet::new(Topic::Certificates, self.slot, certificate)
                    .pad_to(certificate.get_wire_bytes());
                let duration_ms = (packet.get_wire_bytes() as u64).div_ceil(BYTES_PER_MS);
                self.pull_server.busy_until =
                    self.pull_server.busy_until.max(self.now) + duration_ms;
                self.outputs.push_back(ReplicaOutput::Send(Outgoing::to_node(peer, packet)));
            }
        }
        self.pull_server.sent.insert(peer, self.certificates.get_durable_progress());
    }
}
