//! The one record format of lanes, signer sets and freezes.
//!
//! ```text
//! record = kind (1) || account (32) || subkey (16) || value (79)
//! ```
//!
//! The first 49 bytes are the key. Unused bytes are zero.

use slotfin_types::{
    AccountKey, Hash, LaneId, LaneRecord, Operation, PaymentId, SignerSet, Transaction,
    concatenate_parts,
};

use super::value_tree::Value;

const KEY_BYTES: usize = 49;
/// A signer set takes one record for each this many keys.
pub const KEYS_PER_RECORD: usize = 2;
/// The number of accounts as which a record of a lane or of a signer set counts.
pub const RECORD_CHARGE: u32 = 2;

/// The subkey is the lane, and the value is `count (u64 LE) || digest || last_transaction_id`.
const LANE_KIND: u8 = 1;
/// The subkey's first byte numbers the set's records, and the value is
/// `threshold || key count || two keys`.
const SIGNERS_KIND: u8 = 2;
/// The value is 1 while the account is frozen.
const FREEZE_KIND: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RecordKey(pub [u8; KEY_BYTES]);

impl RecordKey {
    fn new(kind: u8, account: &AccountKey, subkey: &[u8]) -> Self {
        Self(concatenate_parts(&[&[kind], &account.0, subkey]))
    }

    /// The key of the record at `part_index` of the signer set of `account`.
    pub fn for_signers(account: &AccountKey, part_index: usize) -> Self {
        Self::new(SIGNERS_KIND, account, &[part_index as u8])
    }

    pub fn for_freeze(account: &AccountKey) -> Self {
        Self::new(FREEZE_KIND, account, &[])
    }

    /// The account whose payments depend on this record, which is none for a lane.
    pub fn get_controlled_account(&self) -> Option<AccountKey> {
        (self.0[0] != LANE_KIND).then(|| AccountKey(concatenate_parts(&[&self.0[1..33]])))
    }

    /// The number of accounts that the record counts as toward the limits of the state.
    pub fn get_charge(&self) -> u64 {
        if self.0[0] == FREEZE_KIND { 0 } else { RECORD_CHARGE.into() }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Record(pub [u8; Record::BYTES]);

impl Record {
    pub const BYTES: usize = 128;

    fn new(key: RecordKey, value_parts: &[&[u8]]) -> Self {
        let value = concatenate_parts::<{ Self::BYTES - KEY_BYTES }>(value_parts);
        Self(concatenate_parts(&[&key.0, &value]))
    }

    pub fn get_key(&self) -> RecordKey {
        RecordKey(concatenate_parts(&[&self.0[..KEY_BYTES]]))
    }

    fn read_value<const N: usize>(&self, offset: usize) -> [u8; N] {
        concatenate_parts(&[&self.0[KEY_BYTES + offset..][..N]])
    }

    /// The records that `transaction`, which has `id`, writes if it applies, in order.
    pub fn list_for_transaction(transaction: &Transaction, id: PaymentId) -> Vec<Self> {
        let (sender, mut records) = (&transaction.sender, Vec::new());
        if transaction.lane != LaneId::NONE {
            let LaneRecord { count, digest, .. } = transaction.compute_next_lane(id);
            let key = RecordKey::new(LANE_KIND, sender, &transaction.lane.0);
            records.push(Self::new(key, &[&count.to_le_bytes(), &digest.0, &id.0]));
        }
        for operation in &transaction.operations {
            match operation {
                Operation::SetFrozen { account, is_frozen } => {
                    records
                        .push(Self::new(RecordKey::for_freeze(account), &[&[(*is_frozen).into()]]));
                }
                Operation::SetSigners(SignerSet { keys, threshold }) => {
                    for (part_index, part) in keys.chunks(KEYS_PER_RECORD).enumerate() {
                        let part = Vec::from_iter(part.iter().flat_map(|key| key.0));
                        let key = RecordKey::for_signers(sender, part_index);
                        records.push(Self::new(key, &[&[*threshold, keys.len() as u8], &part]));
                    }
                }
                _ => {}
            }
        }
        records
    }
}

impl Value for Record {
    const BYTES: usize = Record::BYTES;
    const ZERO: Self = Self([0; Record::BYTES]);

    fn read_from(bytes: &[u8]) -> Self {
        Self(concatenate_parts(&[bytes]))
    }

    fn write_to(&self, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.0);
    }
}

/// A state in which records can be looked up.
pub(crate) trait RecordSource {
    fn find_record(&self, key: &RecordKey) -> Option<Record>;

    fn read_lane(&self, sender: &AccountKey, lane: &LaneId) -> LaneRecord {
        let record = self.find_record(&RecordKey::new(LANE_KIND, sender, &lane.0));
        record.map_or_else(LaneRecord::default, |record| LaneRecord {
            count: u64::from_le_bytes(record.read_value(0)),
            digest: Hash(record.read_value(8)),
            last_transaction_id: PaymentId(record.read_value(40)),
        })
    }

    fn read_signer_set(&self, account: &AccountKey) -> SignerSet {
        let find_part = |part_index| self.find_record(&RecordKey::for_signers(account, part_index));
        let Some(first) = find_part(0) else { return SignerSet::from_account(*account) };
        let [threshold, key_count] = first.read_value(0);
        // A smaller set leaves the later records of an earlier one in place.
        let keys = std::iter::once(first).chain((1..).map_while(find_part)).flat_map(|part| {
            (0..KEYS_PER_RECORD).map(move |index| AccountKey(part.read_value(2 + 32 * index)))
        });
        SignerSet { keys: keys.take(key_count.into()).collect(), threshold }
    }

    fn has_freeze(&self, account: &AccountKey) -> bool {
        let record = self.find_record(&RecordKey::for_freeze(account));
        record.is_some_and(|record| record.read_value(0) == [1])
    }
}
