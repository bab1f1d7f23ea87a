//! Evidence of equivocation.

use slotfin_consensus::Tally;
use slotfin_types::{
    Bitfield, Membership, NodeIndex, PartialCertificate, SignedProposal, ValidatorIndex, Verified,
};

use crate::Equivocation;

/// At most one case of each kind for each node and set of keys.
#[derive(Default)]
pub(crate) struct EvidenceLog {
    equivocations: Vec<Equivocation>,
    double_voters: Bitfield,
}

impl EvidenceLog {
    pub fn equivocations(&self) -> &[Equivocation] {
        &self.equivocations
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

    /// Lets the next double vote of `node`, which has new keys, be recorded too.
    pub fn forget_double_voter(&mut self, node: NodeIndex) {
        self.double_voters.remove(node.to_usize());
    }

    /// Records two verified `proposals` of one node for one slot. The caller bans that node, and
    /// so calls this once for it.
    pub fn record_double_proposal(&mut self, proposals: Box<[SignedProposal; 2]>) {
        let header = proposals[0].proposal.header;
        tracing::warn!(node = %header.proposer, slot = %header.slot, "node signed two proposals");
        self.equivocations.push(Equivocation::Proposals(proposals));
    }
}
