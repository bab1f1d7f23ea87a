//! Rules to leave out. The shipped code has no switch for that, so the model falsifies its inputs.

use slotfin_consensus::{ChallengeAnswer, Generation, LeaseProtocol, Phase, Report};
use slotfin_types::Slot;

use super::LAST_SLOT;

/// A rule that is left out, or a wider fault model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseRuleAblation {
    /// L1: a lease continues when another process of its node is answered.
    SharedLeases,
    /// L2: a lease counts for slots at or below its floor.
    NoSlotFloor,
    /// L2: a lease counts for sources below its floor.
    NoLockFloor,
    /// L2: a floor with a lock of a later epoch counts.
    LaterEpochFloor,
    /// L2: a peer counts before it has reported the slot.
    NoSlotReport,
    /// L2: a peer counts before it has reported the source.
    NoLockReport,
    /// L2: the signer counts before it has opened the slot.
    NoOwnReport,
    /// L2: a report counts for the lease of another process of its node.
    NoBootIdInReports,
    /// L2: a collector can change the position of a report that it passes on.
    UnsignedDigests,
    /// L2: a restart loses the open slot.
    VolatileOpenSlot,
    /// L3: an answer counts for every later nonce.
    NoCommonNonce,
    /// L3: a peer's generation never changes.
    NoGenerations,
    /// L3: the signer's own generation does not change when it answers.
    NoOwnGeneration,
    /// L4: an answer counts for every later nonce.
    NoSecondExchange,
    /// L4: a recovery regains only the lock.
    RecoveryWithoutSlot,
    /// L4: a recovery regains only the open slot.
    RecoveryWithoutLock,
    /// L4: a flagged process counts as intact.
    FlaggedAnswers,
    /// L4: a flagged process that has recovered in an earlier epoch counts as intact.
    IntactAcrossEpochs,
    /// L4: an answer from another epoch counts.
    AnswersAcrossEpochs,
    /// L4: a process without validators needs no answers.
    JoinerWithoutRecovery,
    /// L5: a lock above the floor makes a process ready.
    ReadyWithoutFinality,
    /// L5: the finality of the terminal block makes a process ready.
    ReadyByTerminalBlock,
    /// L6: an empty directory can lack the flag, and counts as no fault.
    UnflaggedDirectories,
    /// The fault of two processes ends as soon as one remains.
    FaultEndsWithDuplicate,
    /// Faulty stake may reach a third, rounded up.
    FullThird,
}

impl LeaseRuleAblation {
    /// Each ablation, with sets on which it has a counterexample, and the seed at which to start.
    pub const CASES: [(Self, &str, u64); 25] = [
        (Self::SharedLeases, "1111+0", 1),
        (Self::NoSlotFloor, "1111+0", 2),
        (Self::NoLockFloor, "1111+0", 2),
        (Self::LaterEpochFloor, "1111+0/1111+0", 134),
        (Self::NoSlotReport, "1111+0", 1),
        (Self::NoLockReport, "1111+0", 2),
        (Self::NoOwnReport, "1111+0", 2),
        (Self::NoBootIdInReports, "1111+0", 51),
        (Self::UnsignedDigests, "111+1", 0),
        (Self::VolatileOpenSlot, "1111+0", 5),
        (Self::NoCommonNonce, "1111+0", 2),
        (Self::NoGenerations, "1111+0", 5),
        (Self::NoOwnGeneration, "1111+0", 2),
        (Self::NoSecondExchange, "11122+0", 3),
        (Self::RecoveryWithoutSlot, "1111+0", 2),
        (Self::RecoveryWithoutLock, "1111+0", 1),
        (Self::FlaggedAnswers, "1111+0", 4),
        (Self::IntactAcrossEpochs, "11100+0/10011+0", 2),
        (Self::AnswersAcrossEpochs, "11100+0/10011+0", 2),
        (Self::JoinerWithoutRecovery, "11100+0/10011+0", 3),
        (Self::ReadyWithoutFinality, "11100+0/10011+0", 2),
        (Self::ReadyByTerminalBlock, "11100+0/10011+0", 21),
        (Self::UnflaggedDirectories, "1111+0", 1),
        (Self::FaultEndsWithDuplicate, "1111+0", 2),
        (Self::FullThird, "1111+0", 1),
    ];

    /// Changes `report` so that `recipient` acts as it would without the rule.
    pub(super) fn falsify_report(self, recipient: &LeaseProtocol, report: &mut Report) {
        let (epoch, position) = (recipient.stored_state().epoch, &mut report.position);
        match (self, recipient.phase() == Phase::Recovering) {
            (Self::NoSlotReport, false) => position.open_slot = LAST_SLOT,
            (Self::NoLockReport, false) => position.lock_round = epoch.get_vote_round(LAST_SLOT),
            (Self::RecoveryWithoutSlot, true) => position.open_slot = Slot(0),
            (Self::RecoveryWithoutLock, true) => {
                position.lock_round = position.get_epoch().to_anchor_round();
            }
            (Self::AnswersAcrossEpochs, true) if position.get_epoch() != epoch => {
                position.lock_round = epoch.to_anchor_round();
            }
            (Self::NoGenerations, _) => report.generation = Generation(0),
            _ => {}
        }
    }

    /// Changes `answer` so that `recipient` acts as it would without the rule.
    pub(super) fn falsify_answer(self, recipient: &LeaseProtocol, answer: &mut ChallengeAnswer) {
        self.falsify_report(recipient, &mut answer.report);
        answer.is_intact |= self == Self::FlaggedAnswers;
        let Some(floor) = answer.lease.as_mut().map(|lease| &mut lease.floor) else { return };
        let epoch = recipient.stored_state().epoch;
        match self {
            Self::NoSlotFloor => floor.open_slot = Slot(0),
            Self::NoLockFloor => floor.lock_round = floor.get_epoch().to_anchor_round(),
            Self::LaterEpochFloor if floor.get_epoch() > epoch => {
                floor.lock_round = epoch.to_anchor_round();
            }
            _ => {}
        }
    }
}
