//! The state after a block ([`StateVersion`]), and the finalized one with its lookup indexes.

mod accounts;
mod balance_tree;
mod genesis;
mod included_ids;
mod overlay;
mod size;

use std::sync::{Arc, OnceLock};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use slotfin_types::{AccountKey, BlockHeader, Epoch, Hash, Height, PaymentId};

pub(crate) use accounts::{AccountIndex, AccountPage, Accounts, PAGE_ACCOUNTS, RECORD_BYTES};
pub use genesis::AccountsError;
pub(crate) use included_ids::{IdSegment, SEGMENT_IDS};
pub(crate) use overlay::{BlockEffects, Overlay};
pub use size::StateSize;

use crate::compact_index::{CompactIndex, KeyHash, KeyedHasher, create_hasher};
use crate::snapshot::StateSummary;
use crate::{PreparedPayment, Seed};
use included_ids::IdSet;

/// What a state root from epoch 1 on commits to besides the accounts and ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct EpochCommitment {
    /// The epoch of the state's last block.
    pub epoch: Epoch,
    pub set_hash: Hash,
}

/// The immutable state after the block with `header`. Versions share what did not change.
pub(crate) struct StateVersion {
    pub header: BlockHeader,
    /// `None` in epoch 0.
    pub commitment: Option<EpochCommitment>,
    pub accounts: Accounts,
    /// The unexpired included ids, ordered by block, then by expiry slot.
    pub id_segments: Vec<Arc<IdSegment>>,
    root: OnceLock<Hash>,
}

impl StateVersion {
    pub fn new(
        header: BlockHeader,
        commitment: Option<EpochCommitment>,
        accounts: Accounts,
        ids: Vec<Arc<IdSegment>>,
    ) -> Arc<Self> {
        Arc::new(Self { header, commitment, accounts, id_segments: ids, root: OnceLock::new() })
    }

    pub fn get_epoch(&self) -> Epoch {
        self.commitment.map_or(Epoch(0), |commitment| commitment.epoch)
    }

    pub fn compute_root(&self) -> Hash {
        *self.root.get_or_init(|| StateSummary::new(self).compute_state_root())
    }
}

/// Lookups by account key and by payment id. They are local, and no root commits to them.
pub(crate) struct Indexes {
    pub hasher: KeyedHasher,
    accounts: CompactIndex,
    pub ids: IdSet,
}

impl Indexes {
    pub fn new(seed: &Seed, account_count: usize) -> Self {
        let accounts = CompactIndex::with_capacity(account_count + account_count / 8);
        Self { hasher: create_hasher(seed), accounts, ids: IdSet::default() }
    }

    pub fn insert_account(&mut self, key: &[u8; 32], account: AccountIndex) {
        self.accounts.insert(KeyHash::new(&self.hasher, key), account);
    }

    pub fn insert_ids(&mut self, segment: &Arc<IdSegment>) {
        self.ids.insert_segment(&self.hasher, segment);
    }

    fn find_account(&self, accounts: &Accounts, key: &AccountKey) -> Option<AccountIndex> {
        let hash = KeyHash::new(&self.hasher, &key.0);
        self.accounts.find_position(hash, |account| *accounts.get_key(account) == key.0)
    }
}

/// The state at a finalized block, from the accounts file or from a snapshot.
pub struct FinalizedState {
    pub(crate) version: Arc<StateVersion>,
    pub(crate) indexes: Indexes,
}

impl FinalizedState {
    /// The header of the last block in this state.
    pub fn get_header(&self) -> BlockHeader {
        self.version.header
    }

    pub(crate) fn find_account(&self, key: &AccountKey) -> Option<AccountIndex> {
        self.indexes.find_account(&self.version.accounts, key)
    }

    /// Looks up many keys. Each stage is its own loop, so that their cache misses overlap.
    pub(crate) fn find_accounts(&self, keys: &[&AccountKey]) -> Vec<Option<AccountIndex>> {
        let hashes: Vec<_> =
            keys.iter().map(|key| KeyHash::new(&self.indexes.hasher, &key.0)).collect();
        let find_candidate = |hash| self.indexes.accounts.find_position(hash, |_| true);
        let mut accounts: Vec<_> = hashes.into_iter().map(find_candidate).collect();
        for (account, key) in accounts.iter_mut().zip(keys) {
            if account.is_some_and(|candidate| *self.version.accounts.get_key(candidate) != key.0) {
                *account = self.find_account(key);
            }
        }
        accounts
    }

    /// The balance of `key`, or 0 without an account.
    pub fn get_balance(&self, key: &AccountKey) -> u64 {
        self.find_account(key).map_or(0, |account| self.version.accounts.get_balance(account))
    }

    /// Whether the sender of `prepared` has an account. Accounts are never removed.
    pub fn has_sender(&self, prepared: &PreparedPayment) -> bool {
        prepared.sender.or_else(|| self.find_account(&prepared.payment.sender)).is_some()
    }

    /// Whether a finalized block holds the unexpired `id`.
    pub fn is_included(&self, id: &PaymentId) -> bool {
        self.indexes.ids.contains(KeyHash::new(&self.indexes.hasher, &id.0), id)
    }

    /// Whether no later block may hold `id`, because it is included or has expired.
    pub fn is_terminal(&self, id: &PaymentId) -> bool {
        id.get_expiry_slot() <= self.version.header.slot || self.is_included(id)
    }

    /// Advances to a child block. Returns the previous version, to be dropped outside the lock.
    pub(crate) fn apply_overlay(&mut self, overlay: &Overlay) -> Arc<StateVersion> {
        let first_account = self.version.accounts.get_count() as AccountIndex;
        for (account, key) in (first_account..).zip(&overlay.effects.new_keys) {
            self.indexes.insert_account(&key.0, account);
        }
        self.indexes.ids.remove_expired(overlay.header.slot);
        overlay.get_new_segments().iter().for_each(|segment| self.indexes.insert_ids(segment));
        std::mem::replace(&mut self.version, overlay.get_version().clone())
    }
}

/// Reads the finalized state from any thread.
#[derive(Clone)]
pub struct StateReader(Arc<RwLock<FinalizedState>>);

impl StateReader {
    pub(crate) fn new(state: FinalizedState) -> Self {
        Self(Arc::new(RwLock::new(state)))
    }

    /// The balance of `key` (0 without an account) and the height at which it holds.
    pub fn get_account(&self, key: &AccountKey) -> (u64, Height) {
        let state = self.lock_state();
        (state.get_balance(key), state.version.header.height)
    }

    /// The header of the finalized tip.
    pub fn get_finalized_header(&self) -> BlockHeader {
        self.lock_state().get_header()
    }

    /// Whether a finalized block holds `id`. Always false once the tip has reached its expiry slot.
    pub fn is_included(&self, id: &PaymentId) -> bool {
        self.lock_state().is_included(id)
    }

    /// A thread that needs the pool's lock too takes that one first.
    pub fn lock_state(&self) -> RwLockReadGuard<'_, FinalizedState> {
        self.0.read()
    }

    pub(crate) fn lock_state_mut(&self) -> RwLockWriteGuard<'_, FinalizedState> {
        self.0.write()
    }
}
