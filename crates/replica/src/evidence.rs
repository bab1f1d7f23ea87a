//! Evidence of equivocation. A node that proposed twice for a slot is never voted for again.

use slotfin_consensus::Tally;
use slotfin_types::{
    Bitfield, Membership, NodeIndex, PartialCertificate, SignedProposal, ValidatorIndex, Verified,
};

use crate::Equivocation;

/// At most one case of each kind for each node.
#[derive(Default)]
pub(crate) struct EvidenceLog {
    equivocations: Vec<Equivocation>,
    double_proposers: Bitfield,
    double_voters: Bitfield,
}

impl EvidenceLog {
    pub fn equivocations(&self) -> &[Equivocation] {
        &self.equivocations
    }

    pub fn is_banned(&self, proposer: NodeIndex) -> bool {
        self.double_proposers.contains(proposer.to_usize())
    }

    /// Records a conflict between `partial` and a partial in `tally`.
    pub fn check_votes(
        &mut self,
        membership: &Membership,
        tally: &Tally,
        partial: &Verified<PartialCertificate>,
    ) {
        if let Some(other) = tally.find_conflict(partial)
            && let Some(validator) = other.signers.intersection(&partial.signers).find_nth(0)
            && let Some(host) = membership.get_host(ValidatorIndex(validator as u32))
            && self.double_voters.insert(host.to_usize())
        {
            tracing::warn!(node = %host, validator, round = %partial.vote.target.round, "validator signed conflicting votes");
            let partials = [other.clone(), PartialCertificate::clone(partial)];
            self.equivocations.push(Equivocation::Votes(Box::new(partials)));
        }
    }

    /// Bans the signer of two verified `proposals` for one slot. Returns whether the ban is new.
    pub fn record_double_proposal(&mut self, proposals: &[SignedProposal; 2]) -> bool {
        let header = proposals[0].proposal.header;
        let is_new = self.double_proposers.insert(header.proposer.to_usize());
        if is_new {
            tracing::warn!(node = %header.proposer, slot = %header.slot, "node signed two proposals");
            self.equivocations.push(Equivocation::Proposals(Box::new(proposals.clone())));
        }
        is_new
    }
}
