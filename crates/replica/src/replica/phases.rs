//! Selects the vote round in which this node takes steps, and runs the steps of its phase.
//!
//! A node that votes from an older source can no longer help to finalize a late round (R4, R5). So
//! it takes part in one vote round at a time, and begins the next when it holds the lock or the round
//! has timed out.

use slotfin_consensus::PreVote;
use slotfin_types::{Slot, Stake, UnixMs};

use super::Replica;
use crate::{
    pacer::{HigherLock, RoundProgress},
    vote_round::VotePhase,
};

impl Replica {
    pub(super) fn run_due_duties(&mut self) {
        self.confirm_if_due();
        self.select_vote_slot();
        if !self.context.poll_timer(self.get_duty_start()) {
            // The wait can outlast the last turn, which would leave the slot without a block.
            if self.find_pending_root().is_some() {
                self.propose_if_due();
            }
            return;
        }
        let slot = self.pre_votes.vote_slot();
        // The report in a pre-vote counts for the peers' votes only if it has opened their slot.
        if self.rounds.get_round(slot).phase() == VotePhase::PreVoting
            && slot <= self.leases.get_position().open_slot
            && self.is_vote_open()
        {
            self.pre_vote_if_due();
            self.vote_if_due();
        }
        self.propose_if_due();
    }

    /// Whether this node's vote or the finality of the previous slot is overdue.
    pub(super) fn is_round_late(&self) -> bool {
        let (slot, progress) = (self.context.slot(), self.locks.get_verified_progress());
        let is_vote_late = self.can_sign()
            && self.context.now() >= self.get_pacer().get_expected_vote_time(slot)
            && !self.rounds.get_round(slot).has_voted()
            && progress.lock_round.to_slot() < slot;
        is_vote_late || progress.finalized_round.to_slot() + 1 < slot
    }

    /// The current slot, or the previous one while a fast clock is alone in the current one.
    fn get_paced_slot(&self) -> Slot {
        let time = self.context.now().saturating_sub(self.readiness.get_clock_lead_ms());
        self.context.spec().clock.get_slot(time).clamp(self.context.slot() - 1, self.context.slot())
    }

    /// Stays in the previous slot's vote round until its deadline. A node with a slow disk then leaves
    /// out the current slot, and sends only the late confirm vote.
    fn select_vote_slot(&mut self) {
        let (slot, pacer) = (self.context.slot(), self.get_pacer());
        if self.get_paced_slot() < slot && !self.rounds.get_round(slot).has_voted() {
            self.context.wake_at(pacer.get_slot_time(slot, 0));
            return self.pre_votes.set_vote_slot(slot - 1);
        }
        let is_late = self.find_round_progress(slot - 1).is_some_and(|progress| {
            !self.context.poll_timer(pacer.get_round_deadline(slot - 1, progress))
        }) && !self.rounds.get_round(slot).has_voted();
        self.pre_votes.set_vote_slot(if is_late { slot - 1 } else { slot });
        if is_late
            && !pacer.is_signing_sustainable(self.rounds.signing_ms())
            && self.config.confirm_round
            && self.aggregator.can_confirm_late()
        {
            self.rounds.shed_slot(slot);
        }
    }

    /// `None` if this node expects no further lock from the vote round of `slot`.
    fn find_round_progress(&self, slot: Slot) -> Option<RoundProgress> {
        let (context, lock_slot) = (&self.context, self.get_lock_slot());
        if lock_slot >= slot {
            return None;
        }
        if self.locks.is_saving_lock(context.get_vote_round(slot)) {
            return Some(RoundProgress::SavingLock);
        }
        let pre_vote = self.pre_votes.get_pre_vote(context, slot)?;
        // After a late lock, the peers have only just begun this round.
        if lock_slot + 1 == slot && pre_vote.is_awaiting_quorum() {
            return Some(RoundProgress::AwaitingPreVotes { locked_at: self.locks.locked_at() });
        }
        // Liars can prolong a contested round. They must not delay the slot after a second failure.
        if !pre_vote.may_give_certificate()
            || (lock_slot + 2 == slot && pre_vote.is_contested(context.membership()))
        {
            return None;
        }
        let agreed_root = pre_vote.find_agreed_root(context.membership());
        let vote_time = agreed_root.and(self.rounds.get_round(slot).get_vote_time());
        Some(RoundProgress::AwaitingCertificate { vote_time })
    }

    /// The end of the waits for a higher lock, and for the previous slot's certificate.
    fn get_duty_start(&self) -> UnixMs {
        let (slot, pacer) = (self.get_paced_slot(), self.get_pacer());
        let repair_wait_end = (self.find_repair_end(slot - 1))
            .map_or(0, |repair_end| pacer.get_repair_wait_end(slot, repair_end));
        pacer.get_lock_wait_end(slot, self.classify_higher_lock()).max(repair_wait_end)
    }

    /// A lock of the previous slot is the highest that duties wait for.
    fn classify_higher_lock(&self) -> HigherLock {
        let lock_round = self.locks.lock().checkpoint.round;
        let (reported_round, stake) = self.higher_lock_reports;
        let stake = if reported_round == lock_round { stake } else { Stake(0) };
        if lock_round.to_slot() + 1 >= self.get_paced_slot() {
            HigherLock::Unknown
        } else if self.context.membership().exceeds_one_third(stake) {
            HigherLock::Certain
        } else if stake > Stake(0) || self.locks.get_verified_progress().lock_round > lock_round {
            HigherLock::Possible
        } else {
            HigherLock::Unknown
        }
    }

    /// Until when limited links can still deliver the certificate of `slot`, if a quorum pre-voted its
    /// block and the vote has not split.
    fn find_repair_end(&self, slot: Slot) -> Option<UnixMs> {
        let (context, round) = (&self.context, self.context.get_vote_round(slot));
        self.aggregator.find_repair_end(round).filter(|_| {
            self.locks.lock().checkpoint.round < round
                && self.pre_votes.find_agreed_root(context, slot).is_some()
                && (self.pre_votes.get_pre_vote(context, slot))
                    .is_some_and(PreVote::may_give_certificate)
        })
    }
}
