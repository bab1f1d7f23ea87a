//! The test of L2 for one floor and one report, and the proof that a quorum has passed it.

use slotfin_types::{Epoch, Round, Slot, Vote};

use super::Position;

/// The values of a vote or a proposal that decide whether two signatures conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SigningIntent {
    /// A vote of either round.
    Vote {
        /// The round of the source, which names the epoch too.
        source_round: Round,
        /// The slot of the target.
        slot: Slot,
    },
    /// A proposal.
    Proposal {
        /// The epoch of the proposal's lock.
        epoch: Epoch,
        /// The slot of the block.
        slot: Slot,
    },
}

impl From<&Vote> for SigningIntent {
    fn from(vote: &Vote) -> Self {
        Self::Vote { source_round: vote.source.round, slot: vote.get_slot() }
    }
}

impl SigningIntent {
    /// The epoch whose set counts the signature.
    pub fn get_epoch(self) -> Epoch {
        match self {
            Self::Vote { source_round, .. } => source_round.to_epoch(),
            Self::Proposal { epoch, .. } => epoch,
        }
    }

    /// The slot of the vote's target, or of the proposal.
    pub fn get_slot(self) -> Slot {
        let (Self::Vote { slot, .. } | Self::Proposal { slot, .. }) = self;
        slot
    }

    /// Whether `position` has opened the slot of this signature.
    pub(super) fn is_slot_open(self, position: Position) -> bool {
        match self {
            Self::Vote { slot, .. } => slot <= position.open_slot,
            Self::Proposal { epoch, slot } => slot <= position.get_proposal_slot(epoch),
        }
    }

    /// Whether `position` holds the source of a vote, and a lock of the signature's epoch.
    pub(super) fn is_source_held(self, position: Position) -> bool {
        position.get_epoch() == self.get_epoch()
            && match self {
                Self::Vote { source_round, .. } => source_round <= position.lock_round,
                Self::Proposal { .. } => true,
            }
    }

    /// The upper bounds of L2: whether a report of `position` counts for this signature.
    pub fn is_covered_by(self, position: Position) -> bool {
        self.is_source_held(position) && self.is_slot_open(position)
    }

    /// The lower bounds of L2: whether this signature conflicts with none that `floor` covers.
    pub fn is_above_floor(self, floor: Position) -> bool {
        !self.is_slot_open(floor)
            && match self {
                Self::Vote { source_round, .. } => floor.lock_round <= source_round,
                Self::Proposal { epoch, .. } => floor.get_epoch() <= epoch,
            }
    }
}

/// Shows that no other process of this node signs anything that conflicts with one
/// [`SigningIntent`]. It does not expire.
///
/// Only [`LeaseProtocol::request_permit`](super::LeaseProtocol::request_permit) creates one. Conflicts
/// within one process are left to the [`SigningGuard`](crate::SigningGuard).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SigningPermit(pub(super) SigningIntent);

impl SigningPermit {
    /// The signature that is permitted.
    pub fn intent(self) -> SigningIntent {
        self.0
    }
}

/// Why a process has no [`SigningPermit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PermitRefusal {
    /// The process has not completed L4 in its epoch.
    Recovering,
    /// An earlier process may have made a conflicting signature, or the epoch has ended. This lasts.
    BelowFloor,
    /// The process itself lacks the lock, or has not opened the slot.
    AwaitingOwnPosition,
    /// No quorum has both granted a lease and reported enough (L2).
    AwaitingReports,
    /// A quorum has, but it must answer a new challenge (L3).
    AwaitingNonce,
}
