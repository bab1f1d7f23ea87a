//! What this node has done in the vote round of each open slot.

use std::collections::BTreeMap;

use slotfin_consensus::Nonce;
use slotfin_types::{Slot, UnixMs, Vote};

/// This node's vote: `PreVoting`, `Signing` and then `Released`, unless the slot is `Shed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum VotePhase {
    /// The node waits for a proposal, or for a quorum of pre-votes.
    #[default]
    PreVoting,
    /// The node neither proposes nor votes, so that its disk can catch up.
    Shed,
    /// The signer fsyncs the watermarks.
    Signing { requested_at: UnixMs },
    /// The aggregator has the signatures.
    Released { released_at: UnixMs },
}

/// This node's proposal. The phase only increases, and may skip `ProverReserved`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProposalPhase {
    #[default]
    Idle,
    ProverReserved,
    BlockRequested,
}

/// The check for a split vote at the merge deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SplitCheck {
    #[default]
    Pending,
    /// The vote has split. The proposer is demoted unless a late certificate arrives. Probes
    /// from this nonce on were sent after the check.
    DemotionPending(Nonce),
    Done,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct VoteRound {
    phase: VotePhase,
    proposal_phase: ProposalPhase,
    split_check: SplitCheck,
    has_saved_confirm_watermarks: bool,
}

impl VoteRound {
    pub fn phase(self) -> VotePhase {
        self.phase
    }

    /// When the vote entered its phase; `None` if this node has not voted.
    pub fn get_vote_time(self) -> Option<UnixMs> {
        match self.phase {
            VotePhase::PreVoting | VotePhase::Shed => None,
            VotePhase::Signing { requested_at: time }
            | VotePhase::Released { released_at: time } => Some(time),
        }
    }

    pub fn has_voted(self) -> bool {
        self.get_vote_time().is_some()
    }

    pub fn can_request_block(self) -> bool {
        self.phase == VotePhase::PreVoting && self.proposal_phase < ProposalPhase::BlockRequested
    }

    /// Returns whether the proposal was in a phase before `phase`.
    pub fn advance_proposal(&mut self, phase: ProposalPhase) -> bool {
        let is_advance = self.proposal_phase < phase;
        self.proposal_phase = self.proposal_phase.max(phase);
        is_advance
    }

    pub fn record_vote_request(&mut self, now: UnixMs) {
        self.phase = VotePhase::Signing { requested_at: now };
    }

    /// Returns true for the first call, after which the caller saves the confirm vote's watermarks.
    pub fn begin_saving_confirm_watermarks(&mut self) -> bool {
        !std::mem::replace(&mut self.has_saved_confirm_watermarks, true)
    }

    /// Returns true for the first call, after which the caller checks for a split vote.
    pub fn begin_split_check(&mut self) -> bool {
        let is_pending = self.split_check == SplitCheck::Pending;
        if is_pending {
            self.split_check = SplitCheck::Done;
        }
        is_pending
    }

    /// The first nonce after the split; `None` unless a demotion is pending.
    pub fn get_demotion_nonce(self) -> Option<Nonce> {
        match self.split_check {
            SplitCheck::DemotionPending(nonce) => Some(nonce),
            SplitCheck::Pending | SplitCheck::Done => None,
        }
    }
}

/// The rounds of the previous, the current and the next slot.
#[derive(Default)]
pub(crate) struct VoteRounds {
    rounds: BTreeMap<Slot, VoteRound>,
    /// The last vote that the signer was asked to prepare.
    prepared_vote: Option<Vote>,
    /// The last contested slot that had no certificate by its merge deadline.
    split_slot: Option<Slot>,
    /// The time that the signer took for the last vote, with its fsync.
    signing_ms: u64,
}

impl VoteRounds {
    pub fn enter_slot(&mut self, slot: Slot) {
        self.rounds.retain(|kept, _| (slot - 1..=slot + 1).contains(kept));
    }

    /// Keeps only `signing_ms`, which describes the disk.
    pub fn enter_epoch(&mut self) {
        *self = Self { signing_ms: self.signing_ms, ..Self::default() };
    }

    pub fn get_round(&self, slot: Slot) -> VoteRound {
        self.rounds.get(&slot).copied().unwrap_or_default()
    }

    pub fn get_round_mut(&mut self, slot: Slot) -> &mut VoteRound {
        self.rounds.entry(slot).or_default()
    }

    pub fn prepared_vote(&self) -> Option<Vote> {
        self.prepared_vote
    }

    /// Returns whether `vote` differs from the last prepared vote.
    pub fn replace_prepared_vote(&mut self, vote: Vote) -> bool {
        self.prepared_vote.replace(vote) != Some(vote)
    }

    pub fn signing_ms(&self) -> u64 {
        self.signing_ms
    }

    /// Records that the signer has released the vote of `slot`, and measures `signing_ms`.
    pub fn record_release(&mut self, slot: Slot, now: UnixMs) {
        let round = self.get_round_mut(slot);
        let requested_at = round.get_vote_time().unwrap_or(now);
        round.phase = VotePhase::Released { released_at: now };
        self.signing_ms = now.saturating_sub(requested_at);
    }

    /// Leaves out `slot`. Only a vote measures the disk, so one measurement sheds one slot.
    pub fn shed_slot(&mut self, slot: Slot) {
        self.get_round_mut(slot).phase = VotePhase::Shed;
        self.signing_ms = 0;
    }

    pub fn split_slot(&self) -> Option<Slot> {
        self.split_slot
    }

    pub fn record_split(&mut self, slot: Slot, next_nonce: Nonce) {
        self.split_slot = Some(slot);
        self.get_round_mut(slot).split_check = SplitCheck::DemotionPending(next_nonce);
    }

    /// Ends the pending demotion of `slot`, if it has one.
    pub fn end_pending_demotion(&mut self, slot: Slot) {
        if let Some(round) = self.rounds.get_mut(&slot)
            && round.get_demotion_nonce().is_some()
        {
            round.split_check = SplitCheck::Done;
        }
    }
}
