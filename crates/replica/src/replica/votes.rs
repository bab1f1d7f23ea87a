//! Signs this node's votes and confirm votes (R1, R2).

use slotfin_aggregation::AggregatorInput;
use slotfin_types::{
    ChainCommand, Checkpoint, Interval, Pacing, PartialCertificate, Verified, Vote,
};

use super::Replica;
use crate::{
    ReplicaOutput, SignRequest,
    vote_rule::{Choice, UncertifiedSlot, decide_vote},
};

impl Replica {
    fn describe_previous_slot(&self) -> Option<UncertifiedSlot> {
        let (slot, progress) = (self.context.slot() - 1, self.locks.get_durable_progress());
        let round = self.context.get_vote_round(slot);
        (progress.lock_round < round).then(|| UncertifiedSlot {
            has_peer_rejoined: (slot..=slot + 1).contains(&self.detector.rejoin_slot()),
            is_split: self.tally.is_split(
                self.context.membership(),
                round,
                progress.finalized_round,
            ),
            has_voted: self.get_duties(slot).has_voted,
        })
    }

    /// Whether interval pacing lets a step of `interval` start.
    fn is_interval_open(&mut self, interval: Interval) -> bool {
        let start = self.context.spec().clock.get_interval_start(self.context.slot(), interval);
        self.config.aggregation.pacing == Pacing::Eager || self.context.poll_timer(start)
    }

    /// R1.
    pub(super) fn vote_if_due(&mut self) {
        let (slot, timing) = (self.context.slot(), self.context.timing());
        let (lock, round) = (self.locks.lock().checkpoint, self.context.get_vote_round(slot));
        if lock.round.max(self.guard.get_watermarks().target_round) >= round
            || self.context.get_slot_offset_ms() > timing.merge_deadline_ms()
        {
            return;
        }
        let Some(view) = self.get_slot_view(slot) else { return };
        let (choice, offset_ms) = decide_vote(&view, &timing, self.describe_previous_slot());
        if !self.context.poll_timer(self.context.get_slot_start() + offset_ms)
            || !self.is_interval_open(Interval::Vote)
        {
            return;
        }
        let root = match choice {
            Choice::Proposal(rank) => {
                let Some(proposals) = self.proposals.get_slot(slot) else { return };
                let candidate = &proposals.candidates()[&rank];
                let input = AggregatorInput::Roster(slot, candidate.signed.proposal.roster.clone());
                self.aggregator.handle_input(self.context.now(), input);
                candidate.root
            }
            Choice::EarlierHead => self.find_head(slot - 1),
            Choice::Head => self.find_head(slot),
        };
        if self.sign_vote(Checkpoint { round, root }) {
            self.duties.entry(slot).or_default().has_voted = true;
        }
    }

    /// R2.
    pub(super) fn confirm_if_due(&mut self) {
        let (lock, slot) = (self.locks.lock().checkpoint, self.context.slot());
        if self.config.confirm_round
            && lock.round == self.context.get_vote_round(slot)
            && self.locks.get_verified_progress().finalized_round < lock.round
            && self.is_interval_open(Interval::Confirm)
        {
            self.sign_vote(Checkpoint { round: self.context.get_confirm_round(slot), ..lock });
        }
    }

    /// Signs a vote from the lock to `target`, if the signing guard allows it (R5).
    fn sign_vote(&mut self, target: Checkpoint) -> bool {
        let vote = Vote { source: self.locks.lock().checkpoint, target };
        let Ok(watermarks) = self.guard.approve_vote(&vote) else { return false };
        tracing::debug!(?vote, "signing");
        self.context.push_output(ReplicaOutput::Sign(watermarks, SignRequest::Vote(vote)));
        true
    }

    pub(super) fn handle_own_votes(&mut self, votes: Verified<PartialCertificate>) {
        let (slot, now) = (votes.vote.get_slot(), self.context.now());
        if votes.vote.target.round.is_confirm() {
            self.slot_log.record_time(slot, now, |record| &mut record.confirmed_ms);
        } else {
            self.slot_log.record_time(slot, now, |record| &mut record.voted_ms);
        }
        self.notify_aggregator(AggregatorInput::OwnVotes(votes));
    }

    /// Fetches the block that `partial` votes for, if this node has no proposal of it.
    pub(super) fn fetch_voted_block(&mut self, partial: &PartialCertificate) {
        let (slot, root) = (partial.vote.get_slot(), partial.vote.target.root);
        if partial.vote.source.round >= self.locks.finalized().checkpoint.round
            && self.fork_choice.get_header(&root).is_none()
            && self.proposals.admit_fetch(slot, root)
        {
            let holders = self.list_holders(std::slice::from_ref(partial), None);
            self.compare_proposals(slot, root, &holders);
            self.context.command_chain(ChainCommand::FetchBlock {
                root,
                holders,
                is_justified: false,
            });
        }
    }
}
