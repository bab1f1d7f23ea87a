//! Evidence of equivocation. A node that proposed twice for a slot is never voted for again.

use slotfin_types::{
    Bitfield, Hash, NodeIndex, PartialCertificate, SignedProposal, Slot, ValidatorIndex, Verified,
};

use crate::{Equivocation, Replica, message::ControlMessage};

/// The number of voters of another block that are shown this node's proposal.
const COMPARISON_PEER_COUNT: usize = 2;

/// At most one case of each kind for each node.
#[derive(Default)]
pub(crate) struct EvidenceLog {
    pub equivocations: Vec<Equivocation>,
    double_proposers: Bitfield,
    double_voters: Bitfield,
}

impl EvidenceLog {
    pub fn is_banned(&self, proposer: NodeIndex) -> bool {
        self.double_proposers.contains(proposer.to_usize())
    }
}

impl Replica {
    pub(crate) fn check_vote_equivocation(&mut self, partial: &Verified<PartialCertificate>) {
        if let Some(other) = self.tally.find_conflict(partial)
            && let Some(validator) = other.signers.intersection(&partial.signers).find_nth(0)
            && let Some(host) = self.spec.membership.get_host(ValidatorIndex(validator as u32))
            && self.evidence.double_voters.insert(host.to_usize())
        {
            tracing::warn!(node = %host, validator, round = %partial.vote.target.round, "validator signed conflicting votes");
            self.evidence.equivocations.push(Equivocation::Votes(Box::new([
                other.clone(),
                PartialCertificate::clone(partial),
            ])));
        }
    }

    /// Keeps both proposals and sends them to every peer.
    pub(crate) fn record_proposal_equivocation(&mut self, proposals: [SignedProposal; 2]) {
        let header = proposals[0].proposal.header;
        if header.proposer != self.node
            && self.evidence.double_proposers.insert(header.proposer.to_usize())
        {
            tracing::warn!(node = %header.proposer, slot = %header.slot, "node signed two proposals");
            for proposal in &proposals {
                self.send_control(self.list_peers(), ControlMessage::Proposal(proposal.clone()));
            }
            self.evidence.equivocations.push(Equivocation::Proposals(Box::new(proposals)));
        }
    }

    /// Shows this node's best proposal of `slot` to `voters` of the block `other_root`, so that
    /// two proposals of one node meet.
    pub(crate) fn compare_proposals(&mut self, slot: Slot, other_root: Hash, voters: &[NodeIndex]) {
        let best = self.slots.get(&slot).and_then(|state| state.candidates.values().next());
        if let Some(candidate) = best.filter(|candidate| candidate.root != other_root) {
            let message = ControlMessage::Proposal(SignedProposal::clone(&candidate.signed));
            self.send_control(
                voters.iter().copied().take(COMPARISON_PEER_COUNT).collect(),
                message,
            );
        }
    }
}
