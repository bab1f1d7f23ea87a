//! The proposer rankings and the proposals of the previous, the current and the next slot.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_consensus::rank_proposers;
use slotfin_types::{
    BlockHeader, Hash, MAX_CLOCK_SKEW_MS, NodeIndex, SignedProposal, Slot, Verified,
};

use crate::context::Context;

/// The quota of each peer in a slot, whether its proposals arrive directly or through relays.
const MAX_VERIFICATIONS_PER_PEER: u32 = 16;
/// The number of blocks that the votes of one slot can make this node fetch.
const MAX_FETCHES_PER_SLOT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Importing,
    Valid,
    Invalid,
}

/// The first proposal of one node for a slot.
pub(crate) struct Candidate {
    pub signed: Verified<SignedProposal>,
    pub root: Hash,
    pub validity: Validity,
    pub omits_payments: bool,
}

/// The result of [`ProposalStore::insert_proposal`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Insertion {
    /// It is the first proposal of the proposer with this rank.
    Added(usize),
    /// Its proposer has signed another proposal for the slot.
    Conflict(Box<[SignedProposal; 2]>),
    /// It is a duplicate, or its slot is not open.
    Ignored,
}

/// The proposals of one slot.
#[derive(Default)]
pub(crate) struct SlotProposals {
    ranking: Vec<NodeIndex>,
    candidates: BTreeMap<usize, Candidate>,
    fetched_roots: BTreeSet<Hash>,
    verification_counts: BTreeMap<NodeIndex, u32>,
}

impl SlotProposals {
    /// The proposers, best first.
    pub fn ranking(&self) -> &[NodeIndex] {
        &self.ranking
    }

    /// By the proposer's rank.
    pub fn candidates(&self) -> &BTreeMap<usize, Candidate> {
        &self.candidates
    }

    pub fn find_candidate(&self, root: Hash) -> Option<&Candidate> {
        self.candidates.values().find(|candidate| candidate.root == root)
    }
}

#[derive(Default)]
pub(crate) struct ProposalStore {
    slots: BTreeMap<Slot, SlotProposals>,
}

impl ProposalStore {
    /// Opens the current and the next slot, and drops those that are further than one away.
    pub fn enter_slot(&mut self, context: &Context) {
        let slot = context.slot();
        self.slots.retain(|kept, _| (slot - 1..=slot + 1).contains(kept));
        for opened_slot in [slot, slot + 1] {
            self.slots.entry(opened_slot).or_insert_with(|| SlotProposals {
                ranking: rank_proposers(context.spec(), opened_slot),
                ..SlotProposals::default()
            });
        }
    }

    pub fn get_slot(&self, slot: Slot) -> Option<&SlotProposals> {
        self.slots.get(&slot)
    }

    /// Replaces the ranking of `slot` by `new_ranking`, which has the same nodes.
    pub fn replace_ranking(&mut self, slot: Slot, new_ranking: Vec<NodeIndex>) {
        let Some(SlotProposals { ranking, candidates, .. }) = self.slots.get_mut(&slot) else {
            return;
        };
        let find_new_rank =
            |rank: usize| new_ranking.iter().position(|node| *node == ranking[rank]);
        *candidates = (std::mem::take(candidates).into_iter())
            .filter_map(|(rank, candidate)| Some((find_new_rank(rank)?, candidate)))
            .collect();
        *ranking = new_ranking;
    }

    /// Whether the signature of `signed` is worth verifying. Charges the quota of `origin`.
    pub fn admit_verification(
        &mut self,
        context: &Context,
        origin: NodeIndex,
        signed: &SignedProposal,
    ) -> bool {
        let (header, membership) = (signed.proposal.header, context.membership());
        let slot_start = context.spec().clock.get_slot_start(header.slot);
        let is_plausible = slot_start <= context.now() + 2 * MAX_CLOCK_SKEW_MS
            && signed.proposal.roster.job_time_percents.len() == membership.node_count()
            && signed.proposal.roster.upload_mbit_s.len() <= membership.node_count()
            && !membership.get_validators(header.proposer).is_empty();
        let Some(proposals) = self.slots.get_mut(&header.slot).filter(|_| is_plausible) else {
            return false;
        };
        let verification_count = proposals.verification_counts.entry(origin).or_default();
        let is_admitted = *verification_count < MAX_VERIFICATIONS_PER_PEER
            && !proposals.candidates.values().any(|candidate| *candidate.signed == *signed);
        *verification_count += u32::from(is_admitted);
        is_admitted
    }

    /// Whether the block `root`, which has votes in `slot`, is new and within the slot's quota.
    pub fn admit_fetch(&mut self, slot: Slot, root: Hash) -> bool {
        self.slots.get_mut(&slot).is_some_and(|proposals| {
            proposals.fetched_roots.len() < MAX_FETCHES_PER_SLOT
                && proposals.fetched_roots.insert(root)
        })
    }

    pub fn insert_proposal(&mut self, signed: Verified<SignedProposal>) -> Insertion {
        let header = signed.proposal.header;
        let Some(proposals) = self.slots.get_mut(&header.slot) else { return Insertion::Ignored };
        let Some(rank) = proposals.ranking.iter().position(|node| *node == header.proposer) else {
            return Insertion::Ignored;
        };
        match proposals.candidates.get(&rank) {
            Some(first) if first.signed.proposal == signed.proposal => Insertion::Ignored,
            Some(first) => Insertion::Conflict(Box::new([
                SignedProposal::clone(&first.signed),
                signed.into_inner(),
            ])),
            None => {
                let (root, validity) = (header.compute_root(), Validity::Importing);
                proposals
                    .candidates
                    .insert(rank, Candidate { signed, root, validity, omits_payments: false });
                Insertion::Added(rank)
            }
        }
    }

    fn find_candidate_mut(&mut self, root: Hash) -> Option<(&usize, &mut Candidate)> {
        let mut candidates = self.slots.values_mut().flat_map(|slot| &mut slot.candidates);
        candidates.find(|(_, candidate)| candidate.root == root)
    }

    /// Returns the rank and the header of the candidate with `root`, if there is one.
    pub fn set_validity(&mut self, root: Hash, validity: Validity) -> Option<(usize, BlockHeader)> {
        let (rank, candidate) = self.find_candidate_mut(root)?;
        candidate.validity = validity;
        Some((*rank, candidate.signed.proposal.header))
    }

    /// Records that the block `root` omits payments that it had room for.
    pub fn record_omission(&mut self, root: Hash) {
        if let Some((_, candidate)) = self.find_candidate_mut(root) {
            candidate.omits_payments = true;
        }
    }
}
