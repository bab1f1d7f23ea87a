//! Pulls the certificates that peers claim to hold. A claim of a higher lock or finalized round has
//! no effect until its certificate has been fetched and verified.

mod requests;
mod verifier;

use slotfin_aggregation::TaskResult;
use slotfin_consensus::Tally;
use slotfin_types::{Bitfield, Certificate, Membership, NodeIndex, Packet, Verified};
use ssz::Decode;

#[cfg(test)]
pub(crate) use self::verifier::MAX_RUNNING_TASKS;
pub(crate) use self::verifier::PULL_TASK_FLAG;
use self::{requests::Requests, verifier::Verifier};
use crate::{
    context::Context,
    message::{CountedVote, Progress, PullRequest},
    pacer::Pacer,
};

/// The peer that sent a malformed or forged certificate.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct FaultyPeer(pub NodeIndex);

/// Names the votes above the finalized round that have the most counted signers.
fn create_request(membership: &Membership, progress: Progress, tally: &Tally) -> PullRequest {
    let mut votes = Vec::from_iter(tally.iter_incomplete_votes(membership));
    votes.retain(|(vote, _)| vote.target.round.to_vote_round() > progress.finalized_round);
    votes.sort_by_key(|(_, signers)| std::cmp::Reverse(signers.len()));
    let counted_votes = (votes.into_iter().take(PullRequest::MAX_COUNTED_VOTES))
        .map(|(vote, signers)| CountedVote { vote, signers: signers.clone() });
    PullRequest { progress, counted_votes: counted_votes.collect() }
}

/// Each `verified` parameter is what this node holds verified certificates for.
#[derive(Default)]
pub(crate) struct CertificateSync {
    requests: Requests,
    verifier: Verifier,
}

impl CertificateSync {
    /// Discards the claims and the certificates of an epoch that has ended.
    pub fn enter_epoch(&mut self) {
        self.requests = Default::default();
        self.verifier.discard_certificates();
    }

    /// Discards the times that were read before a pause or a clock step.
    pub fn discard_timers(&mut self) {
        self.requests.discard_timers();
    }

    /// Schedules a pull from `peer` after `delay_ms`, if its `claim` exceeds `verified`.
    pub fn record_claim(
        &mut self,
        context: &mut Context,
        peer: NodeIndex,
        claim: Progress,
        verified: Progress,
        delay_ms: u64,
    ) {
        let due_time = context.now() + delay_ms;
        if self.requests.record_claim(peer, claim, verified, due_time) && delay_ms == 0 {
            context.request_scan();
        }
    }

    /// The pulls that are due, each with its recipient.
    pub fn poll_due_pulls(
        &mut self,
        context: &Context,
        pacer: Pacer,
        verified: Progress,
        tally: &Tally,
        reachable_peers: &Bitfield,
    ) -> Vec<(NodeIndex, PullRequest)> {
        if self.verifier.suspends_pulls(context) {
            return Vec::new();
        }
        let policy = pacer.get_pull_policy(context.uplinks());
        let is_idle = |peer| !self.verifier.has_sender(peer);
        (self.requests.poll_due_claimants(context, verified, reachable_peers, &policy, is_idle))
            .into_iter()
            .map(|peer| (peer, create_request(context.membership(), verified, tally)))
            .collect()
    }

    /// Queues a requested certificate for verification.
    pub fn receive_certificate(
        &mut self,
        context: &Context,
        peer: NodeIndex,
        packet: &Packet,
        verified: Progress,
    ) -> Result<(), FaultyPeer> {
        if !self.requests.accept_certificate(peer) {
            return Ok(());
        }
        let certificate = (Certificate::from_ssz_bytes(&packet.body).ok())
            .filter(|certificate| certificate.get_epoch() == Some(context.spec().epoch))
            .filter(|certificate| certificate.get_wire_bytes() <= packet.get_wire_bytes())
            .ok_or(FaultyPeer(peer))?;
        let offered = Progress::from_certificate(context.membership(), &certificate)
            .ok_or(FaultyPeer(peer))?;
        if offered.exceeds(verified) {
            self.verifier.add_certificate(context.now(), peer, certificate, offered);
        }
        Ok(())
    }

    /// Records the result of a task whose id has `PULL_TASK_FLAG`.
    pub fn record_task_result(&mut self, result: TaskResult) -> Result<(), FaultyPeer> {
        self.verifier.record_task_result(result)
    }

    /// Returns a verified certificate that exceeds `verified`, and its sender. Once none is left,
    /// starts further verification tasks. Partials in `tally` need no second verification.
    pub fn poll_certificate(
        &mut self,
        context: &mut Context,
        verified: Progress,
        tally: &Tally,
    ) -> Option<(Verified<Certificate>, NodeIndex)> {
        self.verifier.skip_counted_partials(tally);
        let certificate = self.verifier.pop_verified(verified);
        if certificate.is_none() {
            self.verifier.start_tasks(context);
        }
        certificate
    }
}
