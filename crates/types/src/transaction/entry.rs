//! A transaction as consecutive entries with the layout of a [`Payment`], so that batches, blocks
//! and their limits treat both alike. `docs/transactions.md` lists the fields of each kind.
//!
//! An entry has a trailer in place of the signature:
//!
//! ```text
//! id digest (28) || data (28) || kind || index || entry_count || operation_index || "txn\xff"
//! ```
//!
//! The last byte makes it an invalid Ed25519 scalar, so no valid payment is taken for an entry.

use super::{LaneId, Operation, SignedTransaction, SignerSet, Transaction, TransactionError};
use crate::payment::concatenate_parts;
use crate::{AccountKey, Hash, Outcome, Payment, PaymentId, PaymentSignature, Reference};

const MARKER: [u8; 4] = *b"txn\xff";
const DIGEST_BYTES: usize = 28;
const DATA_BYTES: usize = 28;
const KIND_OFFSET: usize = DIGEST_BYTES + DATA_BYTES;
const INDEX_OFFSET: usize = KIND_OFFSET + 1;

/// What an entry holds. The value of an operation's kind also starts the operation's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EntryKind {
    /// The first entry, with the sender and the lane position. Its id is the transaction's.
    Header = 0,
    /// A row from the sender to the recipient.
    Transfer = 1,
    /// The threshold and the number of the [`EntryKind::SignerKey`] entries that follow.
    SetSigners = 2,
    /// A row from the zero key to the issuer.
    Mint = 3,
    /// A row from the issuer to the zero key.
    Burn = 4,
    /// A freeze or its removal.
    SetFrozen = 5,
    /// A row from the frozen account to the issuer.
    Seize = 6,
    /// A key of a new signer set.
    SignerKey = 7,
    /// A signer with its signature.
    Signature = 8,
}

impl EntryKind {
    fn from_byte(byte: u8) -> Option<Self> {
        use EntryKind::*;
        [Header, Transfer, SetSigners, Mint, Burn, SetFrozen, Seize, SignerKey, Signature]
            .get(usize::from(byte))
            .copied()
    }
}

/// The position of an entry in its transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryInfo {
    /// The transaction's id.
    pub transaction_id: PaymentId,
    /// What the entry holds.
    pub kind: EntryKind,
    /// The entry's index among those of the transaction.
    pub index: u8,
    /// The number of entries of the transaction.
    pub entry_count: u8,
    /// The index of the entry's operation; 0 for a header and for a signature.
    pub operation_index: u8,
}

impl PaymentId {
    /// The id of the entry at `index` of the transaction with this id.
    pub fn derive_entry_id(&self, index: u8) -> Self {
        match index {
            0 => *self,
            _ => Self::new(
                self.get_expiry_slot().0 as u32,
                &crate::hash_parts(&[b"slotfin/entry/v1", &self.0, &[index]]),
            ),
        }
    }
}

impl Payment {
    /// Whether this is an entry of a transaction, and no plain payment.
    #[inline]
    pub fn is_transaction_entry(&self) -> bool {
        self.signature.0.last_chunk() == Some(&MARKER)
    }

    /// Whether this is the first entry of a transaction.
    pub fn is_transaction_header(&self) -> bool {
        self.has_kind(EntryKind::Header)
    }

    fn get_transaction_id(&self) -> PaymentId {
        let digest = &self.signature.0[..DIGEST_BYTES];
        PaymentId(concatenate_parts(&[&self.expiry_slot.to_be_bytes(), digest]))
    }

    /// The id of a transaction's entry. Only [`SignedTransaction::decode_entries`] shows that the
    /// entry belongs to the transaction that it names.
    pub(crate) fn compute_entry_id(&self) -> PaymentId {
        self.get_transaction_id().derive_entry_id(self.signature.0[INDEX_OFFSET])
    }

    /// `None` for a plain payment, and for an entry of an unknown kind.
    #[inline]
    pub fn get_entry_info(&self) -> Option<EntryInfo> {
        self.is_transaction_entry().then_some(())?;
        let [kind, index, entry_count, operation_index] =
            std::array::from_fn(|offset| self.signature.0[KIND_OFFSET + offset]);
        Some(EntryInfo {
            transaction_id: self.get_transaction_id(),
            kind: EntryKind::from_byte(kind)?,
            index,
            entry_count,
            operation_index,
        })
    }

    /// Whether this is a plain payment, or an entry that moves money if its transaction applies.
    #[inline]
    pub fn is_row(&self) -> bool {
        self.amount > 0 || !self.is_transaction_entry()
    }

    /// Whether streams and statements list this with `outcome`. Anybody can name any account in an
    /// unauthorized transaction, so its rows are left out.
    #[inline]
    pub fn is_listed(&self, outcome: Outcome) -> bool {
        !self.is_transaction_entry() || (self.is_row() && outcome != Outcome::Unauthorized)
    }

    /// The account that loses `amount`. A mint has none, nor has an entry that is no row.
    #[inline]
    pub fn get_debited_account(&self) -> Option<&AccountKey> {
        (self.is_row() && !self.has_kind(EntryKind::Mint)).then_some(&self.sender)
    }

    /// The account that gains `amount`. A burn has none, nor has an entry that is no row.
    #[inline]
    pub fn get_credited_account(&self) -> Option<&AccountKey> {
        (self.is_row() && !self.has_kind(EntryKind::Burn)).then_some(&self.recipient)
    }

    #[inline]
    fn has_kind(&self, kind: EntryKind) -> bool {
        self.is_transaction_entry() && self.signature.0[KIND_OFFSET] == kind as u8
    }

    fn get_entry_data(&self) -> &[u8] {
        &self.signature.0[DIGEST_BYTES..KIND_OFFSET]
    }

    /// For an entry of [`EntryKind::SetSigners`], the number of keys in the new set.
    pub fn get_key_count(&self) -> usize {
        self.get_entry_data()[1].into()
    }

    /// Whether this is the entry that follows `previous` in one transaction.
    #[inline]
    pub fn continues_transaction(&self, previous: &Self) -> bool {
        let get_index = |entry: &Self| u16::from(entry.signature.0[INDEX_OFFSET]);
        self.is_transaction_entry()
            && previous.is_transaction_entry()
            && get_index(self) == get_index(previous) + 1
            && self.get_transaction_id() == previous.get_transaction_id()
    }
}

impl AsRef<Payment> for Payment {
    fn as_ref(&self) -> &Payment {
        self
    }
}

/// Splits `entries` into units: single plain payments, and runs of the entries of one transaction.
/// A run is a whole transaction only if [`SignedTransaction::decode_entries`] accepts it.
pub fn split_units<T: AsRef<Payment>>(entries: &[T]) -> impl Iterator<Item = &[T]> {
    entries.chunk_by(|previous, next| next.as_ref().continues_transaction(previous.as_ref()))
}

/// Appends the entries of one transaction.
struct EntryWriter {
    entries: Vec<Payment>,
    id: PaymentId,
    entry_count: u8,
    operation_index: u8,
}

impl EntryWriter {
    fn push_entry(&mut self, kind: EntryKind, body: Payment, data: &[u8]) {
        let signature = PaymentSignature(concatenate_parts(&[
            &self.id.0[4..],
            &concatenate_parts::<DATA_BYTES>(&[data]),
            &[kind as u8, self.entries.len() as u8, self.entry_count, self.operation_index],
            &MARKER,
        ]));
        let expiry_slot = self.id.get_expiry_slot().0 as u32;
        self.entries.push(Payment { expiry_slot, signature, ..body });
    }

    fn push_operation(&mut self, sender: AccountKey, operation: &Operation) {
        let (kind, zero_key) = (operation.get_kind(), AccountKey::default());
        let (sender, recipient, amount, reference) = match *operation {
            Operation::Transfer { recipient, amount, reference } => {
                (sender, recipient, amount, reference)
            }
            Operation::Mint { amount, reference } => (zero_key, sender, amount, reference),
            Operation::Burn { amount, reference } => (sender, zero_key, amount, reference),
            Operation::Seize { account, amount, reference } => (account, sender, amount, reference),
            Operation::SetFrozen { account, is_frozen } => {
                return self.push_entry(kind, create_body(sender, account), &[is_frozen.into()]);
            }
            Operation::SetSigners(SignerSet { ref keys, threshold }) => {
                let data = [threshold, keys.len() as u8];
                self.push_entry(kind, create_body(sender, zero_key), &data);
                for key in keys {
                    self.push_entry(EntryKind::SignerKey, create_body(sender, *key), &[]);
                }
                return;
            }
        };
        self.push_entry(kind, Payment { amount, reference, ..create_body(sender, recipient) }, &[]);
    }
}

fn create_body(sender: AccountKey, recipient: AccountKey) -> Payment {
    Payment { sender, recipient, ..Payment::default() }
}

impl SignedTransaction {
    /// The entries of a transaction that passes [`Self::check_structure`].
    pub fn encode_entries(&self, chain_id: &Hash) -> Vec<Payment> {
        let transaction = &self.transaction;
        let mut writer = EntryWriter {
            entries: Vec::with_capacity(transaction.count_entries()),
            id: transaction.compute_id(chain_id),
            entry_count: transaction.count_entries() as u8,
            operation_index: 0,
        };
        let header = Payment {
            reference: Reference(transaction.lane.0),
            ..create_body(transaction.sender, AccountKey(transaction.lane_digest.0))
        };
        writer.push_entry(EntryKind::Header, header, &transaction.lane_count.to_le_bytes());
        for (index, operation) in transaction.operations.iter().enumerate() {
            writer.operation_index = index as u8;
            writer.push_operation(transaction.sender, operation);
        }
        writer.operation_index = 0;
        for (signer, PaymentSignature(bytes)) in transaction.signers.iter().zip(&self.signatures) {
            let body = Payment {
                reference: Reference(concatenate_parts(&[&bytes[32..48]])),
                ..create_body(*signer, AccountKey(concatenate_parts(&[&bytes[..32]])))
            };
            writer.push_entry(EntryKind::Signature, body, &bytes[48..]);
        }
        writer.entries
    }

    /// The transaction whose only encoding on this chain is `entries`, if it passes
    /// [`Self::check_structure`]. The signatures are not verified.
    pub fn decode_entries<T: AsRef<Payment>>(
        chain_id: &Hash,
        entries: &[T],
    ) -> Result<Self, TransactionError> {
        let entries = entries.iter().map(T::as_ref);
        let signed =
            Self::parse_entries(entries.clone()).ok_or(TransactionError::InvalidEncoding)?;
        signed.check_structure()?;
        match signed.encode_entries(chain_id).iter().eq(entries) {
            true => Ok(signed),
            false => Err(TransactionError::InvalidEncoding),
        }
    }

    /// The transaction with which `entries` start, if they start with a whole one.
    pub fn decode_first(chain_id: &Hash, entries: &[Payment]) -> Option<Self> {
        Self::decode_entries(chain_id, split_units(entries).next()?).ok()
    }

    /// Reads the fields, and leaves all checks to the comparison with their encoding.
    fn parse_entries<'a>(mut entries: impl Iterator<Item = &'a Payment>) -> Option<Self> {
        let header = entries.next()?;
        let mut transaction = Transaction {
            sender: header.sender,
            expiry_slot: header.expiry_slot,
            lane: LaneId(header.reference.0),
            lane_count: u64::from_le_bytes(*header.get_entry_data().first_chunk()?),
            lane_digest: Hash(header.recipient.0),
            ..Transaction::default()
        };
        let mut signatures = Vec::new();
        while let Some(entry) = entries.next() {
            let Payment { sender, recipient, amount, reference, .. } = *entry;
            let data = entry.get_entry_data();
            transaction.operations.push(match entry.get_entry_info()?.kind {
                EntryKind::Transfer => Operation::Transfer { recipient, amount, reference },
                EntryKind::Mint => Operation::Mint { amount, reference },
                EntryKind::Burn => Operation::Burn { amount, reference },
                EntryKind::Seize => Operation::Seize { account: sender, amount, reference },
                EntryKind::SetFrozen => {
                    Operation::SetFrozen { account: recipient, is_frozen: data[0] != 0 }
                }
                EntryKind::SetSigners => {
                    let keys = entries.by_ref().take(data[1].into()).map(|entry| entry.recipient);
                    Operation::SetSigners(SignerSet { keys: keys.collect(), threshold: data[0] })
                }
                EntryKind::Signature => {
                    let bytes = concatenate_parts(&[&recipient.0, &reference.0, &data[..16]]);
                    transaction.signers.push(sender);
                    signatures.push(PaymentSignature(bytes));
                    continue;
                }
                EntryKind::Header | EntryKind::SignerKey => return None,
            });
        }
        Some(Self { transaction, signatures })
    }
}
