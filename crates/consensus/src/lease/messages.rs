//! What processes tell each other about their positions and leases.

use slotfin_types::{Epoch, Round, Slot};
use ssz_derive::{Decode, Encode};

/// For how many slots after a lock a proposal needs only reports of the previous slot. The second
/// follows a late round.
const EARLY_PROPOSAL_SLOTS: u64 = 2;

macro_rules! define_number {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode,
        )]
        #[ssz(struct_behaviour = "transparent")]
        pub struct $name(pub u64);
    };
}

define_number! {
    /// Names a process, which is one run of a node. It is random, and new for each start.
    BootId
}
define_number! {
    /// A counter of one process. It increases when the process answers a different process of any
    /// node, and when its own recovery begins or completes.
    Generation
}
define_number! {
    /// Numbers the challenges of one process in the order of their sending.
    Nonce
}

/// A process's lock and the last slot that it has opened. Both are on its disk.
///
/// Neither value decreases within an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Position {
    /// The round of the lock.
    pub lock_round: Round,
    /// The last slot for whose votes a report of this position counts.
    pub open_slot: Slot,
}

impl Position {
    /// Whether neither value is below that of `other`.
    pub fn covers(self, other: Self) -> bool {
        self.lock_round >= other.lock_round && self.open_slot >= other.open_slot
    }

    /// The later of two positions of one process. Each value is compared by itself, so that one false
    /// lock does not hide the open slots of all later reports.
    pub(super) fn merge(self, other: Self) -> Self {
        if self.get_epoch() != other.get_epoch() {
            return self.max(other);
        }
        Self {
            lock_round: self.lock_round.max(other.lock_round),
            open_slot: self.open_slot.max(other.open_slot),
        }
    }

    /// The epoch of the lock.
    pub fn get_epoch(self) -> Epoch {
        self.lock_round.to_epoch()
    }

    /// What `open_slot` is for a proposal of `epoch` (L2). Shortly after a lock above the anchor it
    /// is one slot later, so that a proposer need not wait for reports of its own slot.
    pub fn get_proposal_slot(self, epoch: Epoch) -> Slot {
        if self.lock_round <= epoch.to_anchor_round() {
            return self.open_slot;
        }
        let early_slot = self.lock_round.to_slot() + EARLY_PROPOSAL_SLOTS;
        self.open_slot.max(early_slot.min(Slot(self.open_slot.0.saturating_add(1))))
    }
}

/// What a process states about itself. Statuses, answers and pre-votes carry one.
///
/// It is the same for every recipient, and stays true however late it arrives. Its canonical
/// encoding is its SSZ form: lock round, open slot, boot id and generation, each a little-endian
/// `u64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Report {
    /// The position of the process.
    pub position: Position,
    /// The process.
    pub boot_id: BootId,
    /// Its generation when it had that position.
    pub generation: Generation,
}

/// The time in which one recovered process answers no other process of the holder's node (L1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Lease {
    /// The granter's generation at the grant, which tells its leases for one node apart.
    pub generation: Generation,
    /// The granter's position at the grant. It covers all that earlier holders were told.
    pub floor: Position,
}

/// A request for a [`ChallengeAnswer`]. Every probe carries one, and none is ever repeated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Challenge {
    /// The process that asks.
    pub boot_id: BootId,
    /// Binds an answer to this challenge.
    pub nonce: Nonce,
}

/// The state of a process when it received a [`Challenge`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct ChallengeAnswer {
    /// The challenge that is answered.
    pub challenge: Challenge,
    /// The report of the process that answers.
    pub report: Report,
    /// Whether its disk has lost nothing, or it has recovered in its epoch (L4).
    pub is_intact: bool,
    /// The lease of the process that asked; `None` while the one that answers is recovering.
    pub lease: Option<Lease>,
}
