//! What other threads read of the imported blocks above the finalized tip.

use std::sync::Arc;

use slotfin_types::{AccountKey, Slot};

use super::{BlockEffects, FinalizedState, Overlay, RecordKey};

/// The effects of the unfinalized blocks of all forks. Another node may have finalized any of them.
#[derive(Default)]
pub struct UnfinalizedBlocks {
    effects: Vec<Arc<BlockEffects>>,
    max_slot: Slot,
}

impl UnfinalizedBlocks {
    pub(crate) fn from_overlays<'a>(overlays: impl Iterator<Item = &'a Overlay>) -> Self {
        overlays.fold(Self::default(), |mut blocks, overlay| {
            blocks.max_slot = blocks.max_slot.max(overlay.header.slot);
            blocks.effects.push(overlay.effects.clone());
            blocks
        })
    }

    /// The highest slot among these blocks and the tip of `state`.
    pub fn get_head_slot(&self, state: &FinalizedState) -> Slot {
        self.max_slot.max(state.get_header().slot)
    }

    /// Whether one of these blocks writes the signer set or the freeze of `key`.
    pub fn changes_controls(&self, key: &AccountKey) -> bool {
        let keys = [RecordKey::for_signers(key, 0), RecordKey::for_freeze(key)];
        let mut changes = self.effects.iter().map(|effects| &effects.changes.records);
        changes.any(|records| keys.iter().any(|key| records.find_record(key).is_some()))
    }

    /// Whether one of these blocks writes the balance of the account that `key` has in `state`.
    pub fn changes_balance(&self, state: &FinalizedState, key: &AccountKey) -> bool {
        state.find_account(key).is_some_and(|account| {
            (self.effects.iter())
                .any(|effects| effects.changes.accounts.find_balance(account).is_some())
        })
    }

    /// The highest balance of `key` in `state` or after one of these blocks, or `None` if it has no
    /// account in any of them.
    pub fn find_max_balance(&self, state: &FinalizedState, key: &AccountKey) -> Option<u64> {
        let sets = || self.effects.iter().map(|effects| &effects.changes.accounts);
        let Some(account) = state.find_account(key) else {
            // Forks give a new account different indexes, so this may also read another one's balance.
            let accounts = sets().filter_map(|set| set.find_new_account(key));
            return accounts
                .flat_map(|account| sets().filter_map(move |set| set.find_balance(account)))
                .max();
        };
        let finalized_balance = state.version.accounts.get_balance(account);
        Some(sets().filter_map(|set| set.find_balance(account)).fold(finalized_balance, u64::max))
    }
}
