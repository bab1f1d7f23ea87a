//! The keys that act for an account.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{LaneId, Transaction};
use crate::AccountKey;

/// Any `threshold` of `keys` act for an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignerSet {
    /// 1 to 8 distinct keys of prime order, in ascending order.
    pub keys: Vec<AccountKey>,
    /// From 1 to the number of keys.
    #[schema(minimum = 1, maximum = 8)]
    pub threshold: u8,
}

/// Why a transaction is declined as `unauthorized`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuthorizationError {
    /// The signer.
    #[error("signer {0} is not in the sender's signer set")]
    ForeignSigner(AccountKey),
    /// The number of signers in the current set, and its threshold.
    #[error("{0} keys of the sender's signer set signed, expected at least {1}")]
    TooFewSigners(usize, u8),
    /// The number of signers in the new set, and its threshold.
    #[error("{0} keys of the new signer set signed, expected at least {1}")]
    TooFewNewSigners(usize, u8),
    /// The transaction has no lane.
    #[error("the sender's threshold is below its number of keys, so a lane is required")]
    MissingLane,
    /// The index of the operation.
    #[error("operations[{0}] requires the issuer as the sender")]
    NotIssuer(usize),
    /// The index of the operation.
    #[error("operations[{0}] requires the compliance account as the sender")]
    NotCompliance(usize),
    /// The index of the operation.
    #[error("operations[{0}] seizes from an account that is not frozen")]
    NotFrozen(usize),
}

impl SignerSet {
    /// The largest number of keys.
    pub const MAX_KEYS: usize = 8;

    /// The set with `keys` in ascending order.
    pub fn new(mut keys: Vec<AccountKey>, threshold: u8) -> Self {
        keys.sort_unstable();
        Self { keys, threshold }
    }

    /// The set that an account has until it sets another. Only this set allows plain payments.
    pub fn from_account(account: AccountKey) -> Self {
        Self { keys: vec![account], threshold: 1 }
    }

    /// Whether different subsets can sign, which gives one intent several ids.
    pub fn requires_lane(&self) -> bool {
        usize::from(self.threshold) < self.keys.len()
    }

    pub(super) fn check_structure(&self) -> Result<(), String> {
        let (key_count, threshold) = (self.keys.len(), usize::from(self.threshold));
        if !(1..=Self::MAX_KEYS).contains(&key_count) {
            Err(format!("keys has {key_count} elements, expected 1 to {}", Self::MAX_KEYS))
        } else if !self.keys.is_sorted_by(|left, right| left < right) {
            Err("keys must be distinct and in ascending byte order".into())
        } else if !(1..=key_count).contains(&threshold) {
            Err(format!("threshold is {threshold}, expected 1 to {key_count}"))
        } else {
            Ok(())
        }
    }

    /// Checks that the signers of `transaction` may act for a sender that has this set.
    pub fn check_signers(&self, transaction: &Transaction) -> Result<(), AuthorizationError> {
        let (signers, new_set) = (&transaction.signers, transaction.find_new_signer_set());
        let count_signers =
            |set: &Self| signers.iter().filter(|key| set.keys.contains(key)).count();
        let is_member =
            |key: &AccountKey| new_set.into_iter().chain([self]).any(|set| set.keys.contains(key));
        if let Some(key) = signers.iter().find(|key| !is_member(key)) {
            Err(AuthorizationError::ForeignSigner(*key))
        } else if count_signers(self) < self.threshold.into() {
            Err(AuthorizationError::TooFewSigners(count_signers(self), self.threshold))
        } else if let Some(set) = new_set.filter(|set| count_signers(set) < set.threshold.into()) {
            Err(AuthorizationError::TooFewNewSigners(count_signers(set), set.threshold))
        } else if self.requires_lane() && transaction.lane == LaneId::NONE {
            Err(AuthorizationError::MissingLane)
        } else {
            Ok(())
        }
    }
}
