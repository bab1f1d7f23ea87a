//! The version of the protocol's rules and encodings.

use std::ops::RangeInclusive;

define_quantity! {
    /// The chain parameter `protocol_version`. A block has the version of its epoch, so the terminal
    /// block that activates a version has the previous one.
    ProtocolVersion(u32)
}

impl ProtocolVersion {
    /// The version of a genesis that names none.
    pub const BASE: Self = Self(5);
    /// The first version whose blocks may hold transactions.
    pub const TRANSACTIONS: Self = Self(6);
    /// The highest version that this release supports. It supports all from [`Self::BASE`] on.
    pub const LATEST: Self = Self::TRANSACTIONS;
    /// The version that `slotfin genesis` and `slotfin devnet` give a new chain.
    pub const NEW_CHAIN_DEFAULT: Self = Self::TRANSACTIONS;
    /// The versions that this release supports.
    pub const SUPPORTED: RangeInclusive<Self> = Self::BASE..=Self::LATEST;

    /// Whether blocks of this version may hold transactions.
    pub fn has_transactions(self) -> bool {
        self >= Self::TRANSACTIONS
    }

    /// [`Self::BASE`], for serde's `default` attribute.
    pub fn get_base() -> Self {
        Self::BASE
    }

    /// Whether this is [`Self::BASE`], for serde's `skip_serializing_if` attribute.
    pub fn is_base(&self) -> bool {
        *self == Self::BASE
    }
}

/// Accepts only the versions that this release supports.
impl std::str::FromStr for ProtocolVersion {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (text.trim().parse().ok().map(Self))
            .filter(|version| Self::SUPPORTED.contains(version))
            .ok_or_else(|| format!("expected a version from {} to {}", Self::BASE, Self::LATEST))
    }
}
