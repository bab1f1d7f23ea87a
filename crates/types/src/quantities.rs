//! Integer quantities that must not be interchangeable.

define_quantity! {
    /// A 4-second period, counted from genesis.
    Slot(u64)
}
define_quantity! {
    /// A voting round. Its upper 32 bits are the epoch. In the lower ones, slot `s` has the vote
    /// round `2s` and the confirm round `2s + 1`.
    Round(u64)
}
define_quantity! {
    /// The period of one validator set: the number of changes since genesis.
    Epoch(u32)
}
define_quantity! {
    /// The number of ancestors of a block. Genesis has height 0.
    Height(u64)
}
define_quantity! {
    /// A node's index, which is the same in every epoch. Observers, which host no validators, have
    /// the indexes after those of the set, and each node numbers them for itself.
    NodeIndex(u32)
}
define_quantity! {
    /// A validator's index in the set of one epoch.
    ValidatorIndex(u32)
}
define_quantity! {
    /// Voting weight.
    Stake(u64)
}

impl Slot {
    /// Round `2s` of epoch 0, for tests and models. A node uses [`Epoch::get_vote_round`].
    pub fn to_vote_round(self) -> Round {
        Epoch(0).get_vote_round(self)
    }

    /// Round `2s + 1` of epoch 0.
    pub fn to_confirm_round(self) -> Round {
        Epoch(0).get_confirm_round(self)
    }
}

impl Epoch {
    /// The round of the epoch's first lock, below all of its voting rounds.
    pub fn to_anchor_round(self) -> Round {
        Round(u64::from(self.0) << u32::BITS)
    }

    /// The first round of `slot`. It saturates within the epoch.
    pub fn get_vote_round(self, slot: Slot) -> Round {
        self.to_anchor_round() + 2 * slot.0.min(u64::from(u32::MAX / 2))
    }

    /// The second round of `slot`.
    pub fn get_confirm_round(self, slot: Slot) -> Round {
        self.get_vote_round(slot) + 1
    }
}

impl Round {
    /// The epoch whose validators vote in this round.
    pub fn to_epoch(self) -> Epoch {
        Epoch((self.0 >> u32::BITS) as u32)
    }

    /// The slot that contains this round.
    pub fn to_slot(self) -> Slot {
        Slot(u64::from(self.0 as u32 / 2))
    }

    /// The vote round of the same epoch and slot.
    pub fn to_vote_round(self) -> Self {
        Self(self.0 & !1)
    }

    /// Whether this is the second round of its slot.
    pub fn is_confirm(self) -> bool {
        self.0 % 2 == 1
    }
}

impl NodeIndex {
    /// The index that an observer gives itself. No member can have it.
    pub const OBSERVER: Self = Self(crate::Genesis::MAX_NODES as u32);

    /// The index as a subscript.
    pub fn to_usize(self) -> usize {
        self.0 as usize
    }
}

impl ValidatorIndex {
    /// The index as a subscript.
    pub fn to_usize(self) -> usize {
        self.0 as usize
    }
}

impl std::iter::Sum for Stake {
    fn sum<I: Iterator<Item = Self>>(stakes: I) -> Self {
        stakes.fold(Self(0), |total, stake| total + stake.0)
    }
}
