//! Lanes: the ledger applies each operation of a lane once and in order, whoever sends it and however
//! often. Read [`LaneWriter`] first. A [`Draft`] collects its signatures from several people.

#[cfg(test)]
mod case_tests;
mod draft;
#[cfg(test)]
mod model;
#[cfg(test)]
mod model_tests;
mod name;
mod network;
mod writer;

use serde::{Deserialize, Serialize};
use slotfin_types::{AccountKey, Hash, LaneId, MAX_TRANSACTION_ENTRIES, Operation, Transaction};

pub use self::{
    draft::{Draft, DraftError, DraftTerms},
    name::normalize_lane_name,
    writer::{LaneError, LaneOptions, LaneProgress, LaneWriter, Rejection},
};
use crate::{TransactionSigner, TransactionWithId};

/// A lane after `count` operations. An outbox stores it with its last confirmed row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LanePosition {
    /// The lane.
    pub lane: LaneId,
    /// The number of earlier operations.
    pub count: u64,
    /// The digest of those operations.
    pub digest: Hash,
}

impl LanePosition {
    /// The position of a transaction that has no lane.
    pub const NONE: Self = Self { lane: LaneId::NONE, count: 0, digest: Hash([0; 32]) };

    /// The start of the lane called `name`, after [`normalize_lane_name`], as for the command line's `--name`.
    /// For a name that a person types, use [`Client::get_lane_start`](crate::Client::get_lane_start).
    pub fn from_name(name: &str) -> Self {
        Self { lane: LaneId::from_name(&normalize_lane_name(name)), ..Self::NONE }
    }

    /// The position after `transaction`. If [`verify_transaction`](crate::ReceiptVerifier::verify_transaction)
    /// gave it, every operation of its sender before that position has applied.
    pub fn after_transaction(transaction: &Transaction) -> Self {
        let Transaction { lane, lane_count: count, lane_digest: digest, .. } = *transaction;
        Self { lane, count, digest }.add_operations(&transaction.operations)
    }

    /// The position after `operations` have applied at this one.
    pub fn add_operations(self, operations: &[Operation]) -> Self {
        Self {
            lane: self.lane,
            count: self.count.saturating_add(operations.len() as u64),
            digest: operations.iter().fold(self.digest, |digest, next| next.extend_digest(&digest)),
        }
    }

    /// The transaction lacks its expiry slot and its signers.
    pub(crate) fn create_transaction(
        self,
        sender: AccountKey,
        operations: &[Operation],
    ) -> Transaction {
        let Self { lane, count: lane_count, digest: lane_digest } = self;
        let operations = operations.to_vec();
        Transaction { sender, lane, lane_count, lane_digest, operations, ..Transaction::default() }
    }
}

/// The source of a [`LaneWriter`]'s signatures: keys, or a [`Draft`].
pub trait LaneSigner: Sync {
    /// The account that owns the lane.
    fn get_sender(&self) -> AccountKey;

    /// A transaction at `position` with a non-empty prefix of `operations`, which expires at or
    /// after `min_expiry_slot`, 15 slots from now, or else as late as the signer can. The error says why
    /// there is none.
    fn sign_prefix(
        &self,
        chain_id: &Hash,
        min_expiry_slot: u32,
        position: LanePosition,
        operations: &[Operation],
    ) -> Result<TransactionWithId, String>;
}

/// The longest prefix of `operations` that fits one transaction, but at least one operation.
fn take_prefix(operations: &[Operation], signer_count: usize) -> &[Operation] {
    let mut entry_count = 1 + signer_count;
    let fitting = operations.iter().take_while(|operation| {
        entry_count += operation.count_entries();
        entry_count <= MAX_TRANSACTION_ENTRIES
    });
    &operations[..fitting.count().max(1).min(operations.len())]
}

impl LaneSigner for TransactionSigner {
    fn get_sender(&self) -> AccountKey {
        self.get_account()
    }

    fn sign_prefix(
        &self,
        chain_id: &Hash,
        min_expiry_slot: u32,
        position: LanePosition,
        operations: &[Operation],
    ) -> Result<TransactionWithId, String> {
        let prefix = take_prefix(operations, self.get_keys().len());
        (self.sign_operations(chain_id, min_expiry_slot, position, prefix))
            .map_err(|error| error.to_string())
    }
}
