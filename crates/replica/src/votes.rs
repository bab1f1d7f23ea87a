//! When this node votes and confirms, and for which block (R1, R2).

use slotfin_aggregation::AggregatorInput;
use slotfin_types::{
    ChainCommand, Checkpoint, Hash, INTERVAL_MS, Interval, MERGE_DEADLINE_MS, Pacing,
    PartialCertificate, Verified, Vote,
};

use crate::{
    Replica, ReplicaOutput, SignRequest,
    proposals::{SlotState, Validity},
};

/// A block below the top rank gets votes this long after one hop at the earliest, so that a
/// better-ranked node that this node wrongly believes dead is still heard.
const SKIPPED_PROPOSER_GRACE_MS: u64 = 80;
/// Without a block by this time, the node votes for its head.
const HEAD_VOTE_MS: u64 = 1_200;
/// A vote waits until this time at most for a proposal that is being validated.
const VALIDATION_DEADLINE_MS: u64 = 2 * INTERVAL_MS;
/// The number of blocks that the votes of one slot can make this node fetch.
const MAX_FETCHES_PER_SLOT: usize = 8;

enum Choice {
    /// The block of the proposer with this rank.
    Proposal(usize),
    /// The head among the blocks of earlier slots.
    EarlierHead,
    Head,
}

impl Replica {
    /// What the node votes for unless a better input arrives, and at which offset into the slot.
    fn choose_vote(&self, state: &SlotState) -> (Choice, u64) {
        let lock_round = self.certificates.lock.checkpoint.round;
        let previous_slot = self.slot - 1;
        let previous_round = previous_slot.to_vote_round();
        let mut earliest_ms = 0;
        if lock_round < previous_round {
            // Just after a heal the previous slot says nothing: each side missed the other's votes.
            let has_just_healed = (previous_slot..=self.slot).contains(&self.rejoin_slot);
            let lock_age = self.slot.0 - lock_round.to_slot().0;
            let finalized_round = self.certificates.finalized.checkpoint.round;
            // After a split, all nodes have seen the same votes, so their heads agree whatever the
            // next proposer does. Proposals count in every other slot, in case they have not.
            if !has_just_healed
                && lock_age.is_multiple_of(2)
                && self.tally.is_split(&self.spec.membership, previous_round, finalized_round)
            {
                return (Choice::EarlierHead, SKIPPED_PROPOSER_GRACE_MS + self.hop_ms);
            }
            // A late certificate of the previous slot would let this vote finalize it (R4). After
            // a heal, one is likely only on a side that justified the slot before.
            if (!has_just_healed || lock_age == 2)
                && self.slots.get(&previous_slot).is_some_and(|state| state.voted_root.is_some())
            {
                earliest_ms = INTERVAL_MS;
            }
        }
        let expected_rank = self.iter_expected_ranks(state).next();
        match state.candidates.iter().find(|(_, candidate)| self.is_votable(candidate)) {
            Some((rank, candidate)) => {
                let offset_ms = match *rank {
                    _ if expected_rank != Some(*rank)
                        || candidate.signed.proposal.lock.round > lock_round =>
                    {
                        INTERVAL_MS
                    }
                    0 => 0,
                    _ => SKIPPED_PROPOSER_GRACE_MS + self.hop_ms,
                };
                let validation_end_ms = self.get_validation_end_ms(state, *rank);
                (Choice::Proposal(*rank), offset_ms.max(earliest_ms).max(validation_end_ms))
            }
            None if expected_rank
                .is_some_and(|rank| state.candidates.range(rank..).next().is_some()) =>
            {
                (Choice::Head, VALIDATION_DEADLINE_MS)
            }
            None => (Choice::Head, HEAD_VOTE_MS),
        }
    }

    /// Until which offset a vote for `rank` waits for better-ranked proposals. Each gets an interval
    /// from its arrival. Otherwise a backup, whose own block is valid at once, splits the vote.
    fn get_validation_end_ms(&self, state: &SlotState, rank: usize) -> u64 {
        let slot_start = self.spec.clock.get_slot_start(self.slot);
        (self.iter_expected_ranks(state).take_while(|better_rank| *better_rank < rank))
            .filter_map(|better_rank| state.candidates.get(&better_rank))
            .filter(|candidate| candidate.validity == Validity::Importing)
            .map(|candidate| (candidate.received_at + INTERVAL_MS).saturating_sub(slot_start))
            .fold(0, u64::max)
            .min(VALIDATION_DEADLINE_MS)
    }

    /// Whether interval pacing lets a step of `interval` start.
    fn is_interval_open(&mut self, interval: Interval) -> bool {
        self.config.aggregation.pacing == Pacing::Eager
            || self.is_due(self.spec.clock.get_interval_start(self.slot, interval))
    }

    /// R1.
    pub(crate) fn vote_if_due(&mut self) {
        let (lock, round) = (self.certificates.lock.checkpoint, self.slot.to_vote_round());
        if lock.round.max(self.guard.get_watermarks().target_round) >= round
            || self.get_slot_offset_ms() > MERGE_DEADLINE_MS
        {
            return;
        }
        let Some((choice, offset_ms)) =
            self.slots.get(&self.slot).map(|state| self.choose_vote(state))
        else {
            return;
        };
        if !self.is_due(self.spec.clock.get_slot_start(self.slot) + offset_ms)
            || !self.is_interval_open(Interval::Vote)
        {
            return;
        }
        let root = match choice {
            Choice::Proposal(rank) => {
                let candidate = &self.slots[&self.slot].candidates[&rank];
                self.aggregator.handle_input(
                    self.now,
                    AggregatorInput::Roster(self.slot, candidate.signed.proposal.roster.clone()),
                );
                candidate.root
            }
            Choice::EarlierHead => {
                self.fork_choice.find_head(&self.spec.membership, lock.root, self.slot - 1)
            }
            Choice::Head => self.fork_choice.find_head(&self.spec.membership, lock.root, self.slot),
        };
        if self.sign_vote(Checkpoint { round, root })
            && let Some(state) = self.slots.get_mut(&self.slot)
        {
            state.voted_root = Some(root);
        }
    }

    /// R2.
    pub(crate) fn confirm_if_due(&mut self) {
        let (lock, round) = (self.certificates.lock.checkpoint, self.slot.to_confirm_round());
        if self.config.confirm_round
            && lock.round == self.slot.to_vote_round()
            && self.certificates.get_verified_progress().finalized_round < lock.round
            && self.is_interval_open(Interval::Confirm)
        {
            self.sign_vote(Checkpoint { round, root: lock.root });
        }
    }

    /// Signs a vote from the lock to `target`, if the signing guard allows it (R5).
    fn sign_vote(&mut self, target: Checkpoint) -> bool {
        let vote = Vote { source: self.certificates.lock.checkpoint, target };
        let Ok(watermarks) = self.guard.approve_vote(&vote) else { return false };
        tracing::debug!(?vote, "signing");
        self.outputs.push_back(ReplicaOutput::Sign(watermarks, SignRequest::Vote(vote)));
        true
    }

    pub(crate) fn handle_own_votes(&mut self, votes: Verified<PartialCertificate>) {
        let slot = votes.vote.get_slot();
        if votes.vote.target.round.is_confirm() {
            self.slot_log.record_time(slot, self.now, |record| &mut record.confirmed_ms);
        } else {
            self.slot_log.record_time(slot, self.now, |record| &mut record.voted_ms);
        }
        self.aggregator.handle_input(self.now, AggregatorInput::OwnVotes(votes));
    }

    /// Fetches the block that `partial` votes for, if this node has no proposal of it.
    pub(crate) fn fetch_voted_block(&mut self, partial: &PartialCertificate) {
        let (slot, root): (_, Hash) = (partial.vote.get_slot(), partial.vote.target.root);
        let is_outdated = partial.vote.source.round < self.certificates.finalized.checkpoint.round;
        let is_needed = !is_outdated && self.fork_choice.get_header(&root).is_none();
        let Some(state) = self.slots.get_mut(&slot).filter(|_| is_needed) else { return };
        if state.fetched_roots.len() < MAX_FETCHES_PER_SLOT && state.fetched_roots.insert(root) {
            let holders = self.list_holders(std::slice::from_ref(partial), None);
            self.compare_proposals(slot, root, &holders);
            self.command_chain(ChainCommand::FetchBlock { root, holders, is_justified: false });
        }
    }
}
