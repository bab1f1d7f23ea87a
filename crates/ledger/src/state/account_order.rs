//! Converts between account keys and their indexes in the order of creation, which history stores.

use slotfin_types::{AccountKey, Height};

use super::StateReader;
use crate::PAYMENTS_PER_LOCK;

impl StateReader {
    /// The height of the finalized state, and its number of accounts. The caller may hold the lock.
    pub fn get_account_extent(&self) -> (Height, u32) {
        let version = &self.state.read_recursive().version;
        (version.header.height, version.accounts.get_count() as u32)
    }

    /// The index of each of `keys` that has a finalized account.
    pub fn find_account_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>> {
        let groups = keys.chunks(PAYMENTS_PER_LOCK);
        groups.flat_map(|group| self.lock_state().find_accounts(group)).collect()
    }

    /// The key at each of `indexes` that the finalized state has. The caller may hold the lock.
    pub fn find_account_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>> {
        let version = self.state.read_recursive().version.clone();
        let (accounts, count) = (&version.accounts, version.accounts.get_count());
        let find_key = |index: &u32| {
            ((*index as usize) < count).then(|| AccountKey(*accounts.get_key(*index)))
        };
        indexes.iter().map(find_key).collect()
    }
}
