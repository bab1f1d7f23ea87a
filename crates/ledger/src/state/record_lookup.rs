//! Look-ups of finalized records by key.

use rayon::prelude::*;
use slotfin_types::AccountKey;

use super::{AccountIndex, PAGE_RECORDS, Record, RecordIndex, RecordKey, Records};
use crate::compact_index::{KeyHash, KeyedHasher};
use crate::flat_index::FlatIndex;
use crate::threads::SplitIntoTasks as _;

#[derive(Default)]
pub(crate) struct RecordLookup {
    positions: FlatIndex,
    /// One bit for each account, set once it has a signer set or a freeze. It ends at the last set bit.
    control_bits: Vec<u64>,
}

impl RecordLookup {
    /// Adds the records from `first_index` on. `find_account` knows the account of each.
    pub fn insert_records(
        &mut self,
        hasher: &KeyedHasher,
        records: &Records,
        first_index: usize,
        find_account: impl Fn(&AccountKey) -> Option<AccountIndex> + Sync,
    ) {
        let record_count = records.get_count();
        self.positions.reserve_total(record_count);
        let insert_run = |start: usize| {
            let indexes =
                start as RecordIndex..record_count.min(start + PAGE_RECORDS) as RecordIndex;
            let keys = Vec::from_iter(indexes.map(|index| records.get_record(index).get_key()));
            let hashes = Vec::from_iter(keys.iter().map(|key| KeyHash::new(hasher, &key.0)));
            self.positions.insert_run(start as RecordIndex, &hashes, |_, _| false);
            Vec::from_iter(
                keys.iter().filter_map(|key| find_account(&key.get_controlled_account()?)),
            )
        };
        let starts = (first_index..record_count).into_par_iter().step_by(PAGE_RECORDS);
        for account in starts.split_into_tasks(1).map(insert_run).collect::<Vec<_>>().concat() {
            let word_index = account as usize / 64;
            self.control_bits.resize(self.control_bits.len().max(word_index + 1), 0);
            self.control_bits[word_index] |= 1 << (account % 64);
        }
    }

    pub fn find_record(
        &self,
        hasher: &KeyedHasher,
        records: &Records,
        key: &RecordKey,
    ) -> Option<(RecordIndex, Record)> {
        let is_match = |index| records.get_record(index).get_key() == *key;
        let index = self.positions.find_position(KeyHash::new(hasher, &key.0), is_match)?;
        Some((index, records.get_record(index)))
    }

    /// Whether any account has had a signer set or a freeze.
    pub fn has_any_controls(&self) -> bool {
        !self.control_bits.is_empty()
    }

    /// Whether `account` has had a signer set or a freeze.
    pub fn has_controls(&self, account: AccountIndex) -> bool {
        let word = self.control_bits.get(account as usize / 64);
        word.is_some_and(|word| word >> (account % 64) & 1 == 1)
    }
}
