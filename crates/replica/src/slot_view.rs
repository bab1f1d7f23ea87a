//! A read-only view of one slot: the input of the proposal rule and the vote rule.

use slotfin_consensus::ForkChoice;
use slotfin_types::{Bitfield, Checkpoint, Round, Slot, UnixMs};

use crate::{
    evidence::EvidenceLog,
    proposal_store::{Candidate, SlotProposals, Validity},
};

pub(crate) struct SlotView<'a> {
    pub slot: Slot,
    pub slot_start: UnixMs,
    pub proposals: &'a SlotProposals,
    pub fork_choice: &'a ForkChoice,
    pub evidence: &'a EvidenceLog,
    pub live_nodes: &'a Bitfield,
    pub lock: Checkpoint,
    pub finalized_round: Round,
    pub hop_ms: u64,
}

impl SlotView<'_> {
    /// Whether this node may vote for `candidate` (R1).
    pub fn is_votable(&self, candidate: &Candidate) -> bool {
        !self.evidence.is_banned(candidate.signed.proposal.header.proposer)
            && self.fork_choice.descends_from(candidate.root, self.lock.root)
    }

    /// Whether `candidate` is votable or may become so.
    fn is_viable(&self, candidate: &Candidate) -> bool {
        let proposer_lock_round = candidate.signed.proposal.lock.round;
        match candidate.validity {
            Validity::Invalid => false,
            // A proposer that is catching up builds on a block that this node has pruned.
            Validity::Importing => proposer_lock_round >= self.finalized_round,
            Validity::Valid => self.is_votable(candidate) || proposer_lock_round > self.lock.round,
        }
    }

    /// The ranks, best first, from which a block to vote for has come or may still come.
    pub fn iter_expected_ranks(&self) -> impl Iterator<Item = usize> {
        let ranking = self.proposals.ranking();
        (0..ranking.len()).filter(|rank| {
            !self.evidence.is_banned(ranking[*rank])
                && match self.proposals.candidates().get(rank) {
                    Some(candidate) => self.is_viable(candidate),
                    None => self.live_nodes.contains(ranking[*rank].to_usize()),
                }
        })
    }
}
