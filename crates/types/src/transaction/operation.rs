//! The operations of a transaction.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{EntryKind, SignerSet};
use crate::{AccountKey, Hash, Reference, hash_parts, payment::build_amount_schema, text::decimal};

/// One step of a transaction. Each `amount` is at least 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Operation {
    /// Moves money from the sender.
    Transfer {
        /// The payee, which needs no prior account.
        recipient: AccountKey,
        /// The amount.
        #[serde(with = "decimal")]
        #[schema(schema_with = build_amount_schema)]
        amount: u64,
        /// The sender's label.
        reference: Reference,
    },
    /// Replaces the keys that act for the sender.
    SetSigners(SignerSet),
    /// Adds to the sender's balance and to the supply. The sender must be the issuer.
    Mint {
        /// The amount.
        #[serde(with = "decimal")]
        #[schema(schema_with = build_amount_schema)]
        amount: u64,
        /// The sender's label.
        reference: Reference,
    },
    /// Subtracts from the sender's balance and from the supply. The sender must be the issuer.
    Burn {
        /// The amount.
        #[serde(with = "decimal")]
        #[schema(schema_with = build_amount_schema)]
        amount: u64,
        /// The sender's label.
        reference: Reference,
    },
    /// Freezes or unfreezes an account. The sender must be the compliance account.
    SetFrozen {
        /// The account, which is created if it is absent.
        account: AccountKey,
        /// The new state.
        is_frozen: bool,
    },
    /// Moves money from a frozen account to the sender, which must be the issuer.
    Seize {
        /// The frozen account.
        account: AccountKey,
        /// The amount.
        #[serde(with = "decimal")]
        #[schema(schema_with = build_amount_schema)]
        amount: u64,
        /// The sender's label.
        reference: Reference,
    },
}

impl Operation {
    /// The kind of the operation's first entry.
    pub fn get_kind(&self) -> EntryKind {
        match self {
            Self::Transfer { .. } => EntryKind::Transfer,
            Self::SetSigners(_) => EntryKind::SetSigners,
            Self::Mint { .. } => EntryKind::Mint,
            Self::Burn { .. } => EntryKind::Burn,
            Self::SetFrozen { .. } => EntryKind::SetFrozen,
            Self::Seize { .. } => EntryKind::Seize,
        }
    }

    /// `None` for an operation that moves no money.
    pub fn get_amount(&self) -> Option<u64> {
        match self {
            Self::Transfer { amount, .. }
            | Self::Mint { amount, .. }
            | Self::Burn { amount, .. }
            | Self::Seize { amount, .. } => Some(*amount),
            Self::SetSigners(_) | Self::SetFrozen { .. } => None,
        }
    }

    /// One, and one more for each new key.
    pub fn count_entries(&self) -> usize {
        match self {
            Self::SetSigners(set) => 1 + set.keys.len(),
            _ => 1,
        }
    }

    /// Appends the kind and the fields, as in the signed message.
    pub(super) fn append_encoding(&self, output: &mut Vec<u8>) {
        output.push(self.get_kind() as u8);
        match self {
            Self::Transfer { recipient: account, amount, reference }
            | Self::Seize { account, amount, reference } => {
                output.extend_from_slice(&account.0);
                output.extend_from_slice(&amount.to_le_bytes());
                output.extend_from_slice(&reference.0);
            }
            Self::Mint { amount, reference } | Self::Burn { amount, reference } => {
                output.extend_from_slice(&amount.to_le_bytes());
                output.extend_from_slice(&reference.0);
            }
            Self::SetSigners(set) => {
                output.extend_from_slice(&[set.threshold, set.keys.len() as u8]);
                set.keys.iter().for_each(|key| output.extend_from_slice(&key.0));
            }
            Self::SetFrozen { account, is_frozen } => {
                output.extend_from_slice(&account.0);
                output.push((*is_frozen).into());
            }
        }
    }

    /// The digest of a lane that had `digest` before this operation applied.
    pub fn extend_digest(&self, digest: &Hash) -> Hash {
        let mut encoding = Vec::with_capacity(57);
        self.append_encoding(&mut encoding);
        hash_parts(&[&digest.0, &encoding])
    }
}
