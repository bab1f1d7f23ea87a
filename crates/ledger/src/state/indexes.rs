//! Look-ups by account key, record key and payment id. They are local, and no root commits to them.

use slotfin_types::AccountKey;

use super::included_ids::IdSet;
use super::record_lookup::RecordLookup;
use super::{AccountIndex, Accounts, StateVersion};
use crate::flat_index::PREFETCH_COUNT;
use crate::key_hash::{KeyHash, KeyedHasher, create_hasher};
use crate::sharded_index::ShardedIndex;
use crate::{Seed, threads};

pub(crate) struct Indexes {
    pub hasher: KeyedHasher,
    accounts: ShardedIndex,
    pub ids: IdSet,
    pub records: RecordLookup,
}

impl Indexes {
    /// Indexes `version`, and also returns whether its account keys are distinct.
    pub fn new(seed: &Seed, version: &StateVersion) -> (Self, bool) {
        let mut indexes = Self {
            hasher: create_hasher(seed),
            accounts: ShardedIndex::default(),
            ids: IdSet::default(),
            records: RecordLookup::default(),
        };
        let are_keys_distinct = indexes.insert_entries(version, [0; 3]);
        (indexes, are_keys_distinct)
    }

    /// Updates the indexes of `previous` to those of its descendant `version`. Returns the expired
    /// ids, to be dropped outside the state's lock.
    pub fn advance_to(&mut self, previous: &StateVersion, version: &StateVersion) -> IdSet {
        let (slot, segments) = (version.header.slot, previous.id_segments.iter());
        let retained_count = segments.filter(|segment| segment.expiry_slot > slot).count();
        let (account_count, record_count) =
            (previous.accounts.get_count(), previous.records.get_count());
        self.insert_entries(version, [account_count, record_count, retained_count]);
        self.ids.take_expired(slot)
    }

    /// Adds the accounts, the records and the id segments of `version` from the given indexes on.
    /// Returns whether the account keys are distinct.
    fn insert_entries(
        &mut self,
        version: &StateVersion,
        [first_account, first_record, first_segment]: [usize; 3],
    ) -> bool {
        let (accounts, segments) = (&version.accounts, &version.id_segments[first_segment..]);
        let id_count = segments.iter().map(|segment| segment.ids.len()).sum();
        threads::run_work(id_count, || self.ids.insert_segments(&self.hasher, segments));
        let are_keys_distinct = self.accounts.append_positions(
            first_account..accounts.get_count(),
            |account| KeyHash::new(&self.hasher, accounts.get_key(account)),
            |left, right| accounts.get_key(left) == accounts.get_key(right),
        );
        let find_account =
            |key: &AccountKey| search_account(&self.hasher, &self.accounts, accounts, key);
        self.records.insert_records(&self.hasher, &version.records, first_record, find_account);
        are_keys_distinct
    }

    pub fn find_account(&self, accounts: &Accounts, key: &AccountKey) -> Option<AccountIndex> {
        search_account(&self.hasher, &self.accounts, accounts, key)
    }

    /// Looks up many keys. Each stage is its own loop, so that their cache misses overlap.
    pub fn find_accounts(
        &self,
        accounts: &Accounts,
        keys: &[&AccountKey],
    ) -> Vec<Option<AccountIndex>> {
        let (mut found, mut hashes) = (Vec::with_capacity(keys.len()), Vec::new());
        for keys in keys.chunks(PREFETCH_COUNT) {
            hashes.clear();
            hashes.extend(keys.iter().map(|key| KeyHash::new(&self.hasher, &key.0)));
            self.accounts.prefetch_cells(&hashes);
            let start = found.len();
            found.extend(hashes.iter().map(|hash| self.accounts.find_position(*hash, |_| true)));
            let first_bytes =
                found[start..].iter().flatten().map(|account| accounts.get_key(*account)[0]);
            std::hint::black_box(first_bytes.fold(0, u8::wrapping_add));
            for (account, key) in found[start..].iter_mut().zip(keys) {
                if account.is_some_and(|candidate| *accounts.get_key(candidate) != key.0) {
                    *account = self.find_account(accounts, key);
                }
            }
        }
        found
    }
}

fn search_account(
    hasher: &KeyedHasher,
    index: &ShardedIndex,
    accounts: &Accounts,
    key: &AccountKey,
) -> Option<AccountIndex> {
    index.find_position(KeyHash::new(hasher, &key.0), |account| *accounts.get_key(account) == key.0)
}
