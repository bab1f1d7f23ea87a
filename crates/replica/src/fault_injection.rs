//! Byzantine behavior for fault tests. Without an injected misbehavior, every function here
//! passes its input through.

use std::collections::VecDeque;

use slotfin_aggregation::encode_counted_partial;
use slotfin_types::{
    Hash, Misbehavior, Outgoing, PartialCertificate, Proof, Proposal, Signatures, SignedProposal,
    Topic, Verified, Vote, Watermarks,
};

use crate::{
    Replica, ReplicaOutput, SignRequest,
    message::{Answer, ControlMessage},
};

/// 15 slots of votes and confirm votes.
const REPLAYED_PARTIAL_COUNT: usize = 30;

#[derive(Default)]
pub(crate) struct InjectedFault {
    pub misbehavior: Option<Misbehavior>,
    second_proposal: Option<Proposal>,
    second_vote: Option<Vote>,
    old_votes: VecDeque<PartialCertificate>,
}

impl InjectedFault {
    pub fn withholds(&self, output: &ReplicaOutput) -> bool {
        self.misbehavior == Some(Misbehavior::Withhold)
            && match output {
                ReplicaOutput::Send(outgoing) => outgoing.packet.topic != Topic::Control,
                ReplicaOutput::Sign(_, request) => matches!(request, SignRequest::Proposal(_)),
                _ => false,
            }
    }
}

impl Replica {
    /// Passes an approved request to the signer.
    pub(crate) fn request_signature(&mut self, watermarks: Watermarks, mut request: SignRequest) {
        let fault = &mut self.injected_fault;
        let second_request = match (fault.misbehavior, &mut request) {
            (Some(Misbehavior::Invalid), SignRequest::Proposal(proposal)) => {
                proposal.header.parent_state_root.0[0] ^= 1;
                None
            }
            (Some(Misbehavior::Equivocate), SignRequest::Proposal(proposal)) => {
                let mut empty = proposal.clone();
                (empty.header.payment_count, empty.header.payments_root) = (0, Hash::default());
                empty.manifest.clear();
                empty.roster.hop_ms += 1;
                fault.second_proposal = Some((*empty).clone());
                Some(SignRequest::Proposal(empty))
            }
            (Some(Misbehavior::Equivocate), SignRequest::Vote(vote))
                if vote.target.root != vote.source.root =>
            {
                let mut other = *vote;
                other.target.root = (fault.second_proposal.as_ref())
                    .filter(|proposal| proposal.header.slot == self.slot)
                    .map_or(vote.source.root, |proposal| proposal.header.compute_root());
                fault.second_vote = Some(other);
                Some(SignRequest::Vote(other))
            }
            _ => None,
        };
        for request in std::iter::once(request).chain(second_request) {
            self.outputs.push_back(ReplicaOutput::Sign(watermarks, request));
        }
    }

    /// An equivocator shows each of its two proposals to half of the nodes.
    pub(crate) fn is_hidden_from(&self, signed: &SignedProposal, node: usize) -> bool {
        (self.injected_fault.second_proposal.as_ref())
            .filter(|second| second.header.slot == signed.proposal.header.slot)
            .is_some_and(|second| (*second == signed.proposal) == node.is_multiple_of(2))
    }

    /// Returns the votes that enter the proof tree.
    pub(crate) fn misuse_own_votes(
        &mut self,
        votes: Verified<PartialCertificate>,
    ) -> Option<Verified<PartialCertificate>> {
        match (self.injected_fault.misbehavior, &votes.signatures) {
            (Some(Misbehavior::Equivocate), _) => self.broadcast_partial(&votes),
            (Some(Misbehavior::Invalid), Signatures::Raw(signatures)) => {
                let forgery =
                    Proof { depth: 1, signature: *signatures.first()?, repeats: Vec::new() };
                let signers = (0..self.spec.membership.validator_count()).collect();
                self.broadcast_partial(&PartialCertificate {
                    vote: votes.vote,
                    signers,
                    signatures: Signatures::Proof(forgery),
                });
            }
            (Some(Misbehavior::Replay), _) => {
                let mut old_votes = std::mem::take(&mut self.injected_fault.old_votes);
                old_votes.iter().for_each(|partial| self.broadcast_partial(partial));
                old_votes.push_front(PartialCertificate::clone(&votes));
                old_votes.truncate(REPLAYED_PARTIAL_COUNT);
                self.injected_fault.old_votes = old_votes;
            }
            _ => {}
        }
        (self.injected_fault.second_vote != Some(votes.vote)).then_some(votes)
    }

    fn broadcast_partial(&mut self, partial: &PartialCertificate) {
        let outgoing = Outgoing {
            recipients: self.list_peers(),
            packet: encode_counted_partial(self.slot, partial),
        };
        self.outputs.push_back(ReplicaOutput::Send(outgoing));
    }

    pub(crate) fn falsify_status(&self, message: &mut ControlMessage) {
        if self.injected_fault.misbehavior == Some(Misbehavior::FalseStatus)
            && let ControlMessage::Status(status) | ControlMessage::Answer(Answer { status, .. }) =
                message
        {
            // Plausible and absurd claims alternate.
            let claimed_round = (self.slot + self.slot.0 % 2 * 1_000).to_vote_round();
            (status.progress.lock_round, status.progress.finalized_round) =
                (claimed_round, claimed_round);
        }
    }
}
