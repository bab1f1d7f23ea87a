//! Look-ups of finalized records by key.

use rayon::prelude::*;
use slotfin_types::AccountKey;

use super::{AccountIndex, PAGE_RECORDS, Record, RecordIndex, RecordKey, Records};
use crate::key_hash::{KeyHash, KeyedHasher};
use crate::sharded_index::ShardedIndex;
use crate::threads::{self, SplitIntoTasks as _};

#[derive(Default)]
pub(crate) struct RecordLookup {
    positions: ShardedIndex,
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
        let indexes = first_index..records.get_count();
        let get_key = |index: RecordIndex| records.get_record(index).get_key();
        let hash_key = |index| KeyHash::new(hasher, &get_key(index).0);
        self.positions.append_positions(indexes.clone(), hash_key, |_, _| false);
        let find_controlled =
            |index| find_account(&get_key(index as RecordIndex).get_controlled_account()?);
        let accounts: Vec<_> = threads::run_work(indexes.len(), || {
            indexes
                .into_par_iter()
                .split_into_tasks(PAGE_RECORDS)
                .filter_map(find_controlled)
                .collect()
        });
        for account in accounts {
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
