//! Gives storage the accounts of the finalized state, which its files name by index.

use slotfin_ledger::StateReader;
use slotfin_storage::AccountSource;
use slotfin_types::{AccountKey, Height};

/// The [`AccountSource`] of a ledger.
pub struct StateAccounts(pub StateReader);

impl AccountSource for StateAccounts {
    fn get_extent(&self) -> (Height, u32) {
        self.0.get_account_extent()
    }

    fn find_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>> {
        self.0.find_account_indexes(keys)
    }

    fn find_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>> {
        self.0.find_account_keys(indexes)
    }
}
