//! Integer quantities that must not be interchangeable.

define_quantity! {
    /// A 4-second period, counted from genesis.
    Slot(u64)
}
define_quantity! {
    /// A voting round. Slot `s` has the vote round `2s` and the confirm round `2s + 1`.
    Round(u64)
}
define_quantity! {
    /// The number of ancestors of a block. Genesis has height 0.
    Height(u64)
}
define_quantity! {
    /// A node's index in genesis. Observers, which host no validators, have the indexes after
    /// those, and each node numbers them for itself.
    NodeIndex(u32)
}
define_quantity! {
    /// A validator's index in genesis.
    ValidatorIndex(u32)
}
define_quantity! {
    /// Voting weight.
    Stake(u64)
}

impl Slot {
    /// Round `2s`.
    pub fn to_vote_round(self) -> Round {
        Round(self.0.saturating_mul(2))
    }

    /// Round `2s + 1`.
    pub fn to_confirm_round(self) -> Round {
        self.to_vote_round() + 1
    }
}

impl Round {
    /// The slot that contains this round.
    pub fn to_slot(self) -> Slot {
        Slot(self.0 / 2)
    }

    /// Whether this is the second round of its slot.
    pub fn is_confirm(self) -> bool {
        self.0 % 2 == 1
    }
}

impl NodeIndex {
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
