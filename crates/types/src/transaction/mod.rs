//! Transactions: operations that apply atomically, in the order of a lane, under a signer set.

mod entry;
mod json;
mod operation;
mod signer_set;

pub use entry::{EntryInfo, EntryKind, split_units};
pub use operation::Operation;
pub use signer_set::{AuthorizationError, SignerSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountKey, Hash, PaymentId, PaymentSignature, hash_parts};

/// The signed message starts with the length of this namespace, then the namespace.
pub const TRANSACTION_NAMESPACE: &[u8; 22] = b"slotfin/transaction/v1";
/// The largest number of entries of a transaction.
pub const MAX_TRANSACTION_ENTRIES: usize = 64;

define_bytes! {
    /// Names one of a sender's lanes. All zeros means no lane.
    LaneId(16)
}

impl LaneId {
    /// The lane of a transaction that has none.
    pub const NONE: Self = Self([0; 16]);

    /// The lane that clients use for `name`: the first 16 bytes of a hash of its UTF-8 bytes.
    pub fn from_name(name: &str) -> Self {
        let digest = hash_parts(&[b"slotfin/lane/v1", name.as_bytes()]);
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// The state of a lane. That of an unused lane is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneRecord {
    /// The number of applied operations.
    pub count: u64,
    /// The result of [`Operation::extend_digest`] over those operations, starting from zeros.
    pub digest: Hash,
    /// The last applied transaction.
    pub last_transaction_id: PaymentId,
}

/// What the signers sign.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transaction {
    /// The account for which the signers act.
    pub sender: AccountKey,
    /// The last slot whose block may hold the transaction.
    #[schema(format = Int64, maximum = 4294967295u64)]
    pub expiry_slot: u32,
    /// The lane; zeros for none.
    pub lane: LaneId,
    /// The lane's `count` at which the transaction applies; 0 without a lane.
    pub lane_count: u64,
    /// The lane's `digest` at which the transaction applies; zeros without a lane.
    pub lane_digest: Hash,
    /// The keys that sign, in ascending order.
    pub signers: Vec<AccountKey>,
    /// All of these apply, in order, or none does.
    pub operations: Vec<Operation>,
}

/// A transaction with its signatures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "json::SignedFields", from = "json::SignedFields")]
pub struct SignedTransaction {
    /// The transaction.
    pub transaction: Transaction,
    /// For each of `transaction.signers`, its signature over [`Transaction::encode_message`].
    pub signatures: Vec<PaymentSignature>,
}

/// Why no block may hold a transaction, whatever the state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    /// There is no operation.
    #[error("operations is empty, expected at least one operation")]
    NoOperations,
    /// The number of entries.
    #[error(
        "the transaction has {0} entries (one, and one for each operation, new key and signer), \
         expected at most {MAX_TRANSACTION_ENTRIES}"
    )]
    TooManyEntries(usize),
    /// The number of signers.
    #[error("signers has {0} keys, expected 1 to {max}", max = 2 * SignerSet::MAX_KEYS)]
    SignerCount(usize),
    /// The signers are not strictly ascending.
    #[error("signers must be distinct and in ascending byte order")]
    UnsortedSigners,
    /// The numbers of signatures and of signers.
    #[error("there are {0} signatures, expected one for each of {1} signers")]
    SignatureCount(usize, usize),
    /// A lane position without a lane.
    #[error("lane_count and lane_digest must be zero without a lane")]
    PositionWithoutLane,
    /// The index of the operation.
    #[error("operations[{0}].amount is 0, expected at least 1")]
    ZeroAmount(usize),
    /// The index of the operation, and the defect of its signer set.
    #[error("operations[{0}] is an invalid set_signers: {1}")]
    InvalidSignerSet(usize, String),
    /// The index of the signer.
    #[error("the signature of signers[{0}] is invalid")]
    InvalidSignature(usize),
    /// The entries are not the result of [`SignedTransaction::encode_entries`].
    #[error("the entries are not the encoding of one whole transaction of this chain")]
    InvalidEncoding,
}

impl Transaction {
    /// The number of entries of the signed transaction.
    pub fn count_entries(&self) -> usize {
        1 + self.operations.iter().map(Operation::count_entries).sum::<usize>() + self.signers.len()
    }

    /// The signer set that the transaction installs.
    pub fn find_new_signer_set(&self) -> Option<&SignerSet> {
        self.operations.iter().find_map(|operation| match operation {
            Operation::SetSigners(set) => Some(set),
            _ => None,
        })
    }

    /// Checks the rules that need neither state nor curve arithmetic.
    pub fn check_structure(&self) -> Result<(), TransactionError> {
        let has_lane = self.lane != LaneId::NONE;
        if self.operations.is_empty() {
            return Err(TransactionError::NoOperations);
        } else if !(1..=2 * SignerSet::MAX_KEYS).contains(&self.signers.len()) {
            return Err(TransactionError::SignerCount(self.signers.len()));
        } else if !self.signers.is_sorted_by(|left, right| left < right) {
            return Err(TransactionError::UnsortedSigners);
        } else if !has_lane && (self.lane_count, self.lane_digest) != Default::default() {
            return Err(TransactionError::PositionWithoutLane);
        }
        let mut has_set_signers = false;
        for (index, operation) in self.operations.iter().enumerate() {
            if operation.get_amount() == Some(0) {
                return Err(TransactionError::ZeroAmount(index));
            }
            if let Operation::SetSigners(set) = operation {
                let create_error = |defect| TransactionError::InvalidSignerSet(index, defect);
                set.check_structure().map_err(create_error)?;
                if std::mem::replace(&mut has_set_signers, true) {
                    return Err(create_error("a transaction may have only one".into()));
                } else if set.requires_lane() && !has_lane {
                    let defect = "a threshold below the number of keys requires a lane";
                    return Err(create_error(defect.into()));
                }
            }
        }
        match self.count_entries() {
            ..=MAX_TRANSACTION_ENTRIES => Ok(()),
            entry_count => Err(TransactionError::TooManyEntries(entry_count)),
        }
    }

    /// The bytes that each signer signs. Only a transaction that passes [`Self::check_structure`]
    /// has a meaningful message.
    pub fn encode_message(&self, chain_id: &Hash) -> Vec<u8> {
        let mut message = Vec::with_capacity(160 + 57 * self.count_entries());
        message.push(TRANSACTION_NAMESPACE.len() as u8);
        message.extend_from_slice(TRANSACTION_NAMESPACE);
        message.extend_from_slice(&chain_id.0);
        message.extend_from_slice(&self.sender.0);
        message.extend_from_slice(&self.expiry_slot.to_le_bytes());
        message.extend_from_slice(&self.lane.0);
        message.extend_from_slice(&self.lane_count.to_le_bytes());
        message.extend_from_slice(&self.lane_digest.0);
        message.push(self.signers.len() as u8);
        self.signers.iter().for_each(|key| message.extend_from_slice(&key.0));
        message.push(self.operations.len() as u8);
        self.operations.iter().for_each(|operation| operation.append_encoding(&mut message));
        message
    }

    /// The id, which depends on the signers but not on their signatures.
    pub fn compute_id(&self, chain_id: &Hash) -> PaymentId {
        PaymentId::new(self.expiry_slot, &hash_parts(&[&self.encode_message(chain_id)]))
    }

    /// The id of the entry of `operations[operation_index]`, if this transaction has `id`.
    pub fn compute_row_id(&self, id: &PaymentId, operation_index: usize) -> PaymentId {
        let preceding = self.operations.iter().take(operation_index);
        id.derive_entry_id(1 + preceding.map(Operation::count_entries).sum::<usize>() as u8)
    }

    /// The record of the lane once this transaction, which has `id`, has applied.
    pub fn compute_next_lane(&self, id: PaymentId) -> LaneRecord {
        let operations = self.operations.iter();
        LaneRecord {
            count: self.lane_count.saturating_add(operations.len() as u64),
            digest: operations.fold(self.lane_digest, |digest, next| next.extend_digest(&digest)),
            last_transaction_id: id,
        }
    }
}

impl SignedTransaction {
    /// [`Transaction::check_structure`], and that each signer has a signature.
    pub fn check_structure(&self) -> Result<(), TransactionError> {
        self.transaction.check_structure()?;
        match (self.signatures.len(), self.transaction.signers.len()) {
            (found, expected) if found == expected => Ok(()),
            (found, expected) => Err(TransactionError::SignatureCount(found, expected)),
        }
    }
}
