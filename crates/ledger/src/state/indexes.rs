//! Look-ups by account key, record key and payment id. They are local, and no root commits to them.

use rayon::prelude::*;
use slotfin_types::AccountKey;

use super::change_stamps::ChangeStamps;
use super::included_ids::IdSet;
use super::record_lookup::RecordLookup;
use super::{AccountIndex, Accounts, PAGE_ACCOUNTS, PAGE_RECORDS, StateVersion};
use crate::Seed;
use crate::compact_index::{KeyHash, KeyedHasher, create_hasher};
use crate::flat_index::{FlatIndex, PREFETCH_COUNT};
use crate::threads::{self, SplitIntoTasks as _};

const ACCOUNTS_PER_TASK: usize = 8_192;

pub(crate) struct Indexes {
    pub hasher: KeyedHasher,
    accounts: FlatIndex,
    pub ids: IdSet,
    pub records: RecordLookup,
    pub account_stamps: ChangeStamps<PAGE_ACCOUNTS>,
    pub record_stamps: ChangeStamps<PAGE_RECORDS>,
}

impl Indexes {
    /// Indexes `version`, and also returns whether its account keys are distinct.
    pub fn new(seed: &Seed, version: &StateVersion) -> (Self, bool) {
        let account_count = version.accounts.get_count();
        let accounts = threads::run_work(account_count, || FlatIndex::with_capacity(account_count));
        let mut indexes = Self {
            hasher: create_hasher(seed),
            accounts,
            ids: IdSet::default(),
            records: RecordLookup::default(),
            account_stamps: ChangeStamps::default(),
            record_stamps: ChangeStamps::default(),
        };
        let are_keys_distinct = indexes.insert_entries(version, 0, 0);
        indexes.insert_records(version, 0);
        (indexes, are_keys_distinct)
    }

    /// Updates the indexes of `previous` to those of its descendant `version`. Returns the expired
    /// ids, to be dropped outside the state's lock.
    pub fn advance_to(&mut self, previous: &StateVersion, version: &StateVersion) -> IdSet {
        let (slot, segments) = (version.header.slot, previous.id_segments.iter());
        let retained_count = segments.filter(|segment| segment.expiry_slot > slot).count();
        self.insert_entries(version, previous.accounts.get_count(), retained_count);
        self.insert_records(version, previous.records.get_count());
        self.ids.take_expired(slot)
    }

    /// Adds the records of `version` from `first_index` on. Its accounts are indexed already.
    fn insert_records(&mut self, version: &StateVersion, first_index: usize) {
        let mut lookup = std::mem::take(&mut self.records);
        threads::run_work(version.records.get_count() - first_index, || {
            let find_account = |key: &AccountKey| self.find_account(&version.accounts, key);
            lookup.insert_records(&self.hasher, &version.records, first_index, find_account);
        });
        self.records = lookup;
    }

    /// Adds the accounts and the id segments of `version` from the given indexes on. Returns
    /// whether the keys are distinct.
    fn insert_entries(
        &mut self,
        version: &StateVersion,
        first_account: usize,
        first_segment: usize,
    ) -> bool {
        let (accounts, segments) = (&version.accounts, &version.id_segments[first_segment..]);
        let id_count: usize = segments.iter().map(|segment| segment.ids.len()).sum();
        let account_count = accounts.get_count();
        threads::run_work(account_count - first_account + id_count, || {
            self.ids.insert_segments(&self.hasher, segments);
            self.accounts.reserve_total(account_count);
            let insert_accounts = |start: usize| {
                let range = start as AccountIndex
                    ..account_count.min(start + ACCOUNTS_PER_TASK) as AccountIndex;
                let hashes =
                    range.map(|account| KeyHash::new(&self.hasher, accounts.get_key(account)));
                self.accounts.insert_run(
                    start as AccountIndex,
                    &Vec::from_iter(hashes),
                    |left, right| accounts.get_key(left) == accounts.get_key(right),
                )
            };
            let starts = (first_account..account_count).into_par_iter().step_by(ACCOUNTS_PER_TASK);
            starts
                .split_into_tasks(1)
                .map(insert_accounts)
                .reduce(|| true, |left, right| left && right)
        })
    }

    pub fn find_account(&self, accounts: &Accounts, key: &AccountKey) -> Option<AccountIndex> {
        let hash = KeyHash::new(&self.hasher, &key.0);
        self.accounts.find_position(hash, |account| *accounts.get_key(account) == key.0)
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
