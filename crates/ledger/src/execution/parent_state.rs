//! Look-ups in the state on which a block executes: the finalized state and the overlays above it.

use slotfin_types::{AccountKey, Payment, PaymentId, Slot};

use crate::compact_index::KeyHash;
use crate::prepared::PreparedPayment;
use crate::state::{AccountIndex, FinalizedState, Overlay, StateVersion};
use crate::working_set::{NO_ACCOUNT, Transfer};

pub(crate) struct ParentState<'a> {
    pub version: &'a StateVersion,
    pub finalized: &'a FinalizedState,
    /// The parent and its unfinalized ancestors.
    pub overlays: Vec<&'a Overlay>,
}

/// The rules that need no state.
fn is_valid_at(slot: Slot, payment: &Payment) -> bool {
    payment.amount >= 1 && payment.is_includable_at(slot)
}

impl ParentState<'_> {
    /// Whether a child block of `slot` may hold the payment.
    pub fn is_includable(&self, slot: Slot, prepared: &PreparedPayment) -> bool {
        is_valid_at(slot, &prepared.payment)
            && !self.contains_id(self.hash_id(&prepared.id), &prepared.id)
    }

    pub(super) fn hash_id(&self, id: &PaymentId) -> KeyHash {
        KeyHash::new(&self.finalized.indexes.hasher, &id.0)
    }

    pub(super) fn contains_id(&self, hash: KeyHash, id: &PaymentId) -> bool {
        self.overlays.iter().any(|overlay| overlay.effects.contains_id(hash, id))
            || self.finalized.indexes.ids.contains(hash, id)
    }

    /// Loads what [`Self::contains_id`] reads for `payments`, whose ids have `hashes`.
    pub(super) fn prefetch_ids(&self, payments: &[&PreparedPayment], hashes: &[KeyHash]) {
        self.overlays.iter().for_each(|overlay| overlay.effects.id_index.prefetch_cells(hashes));
        let expiry_slots =
            Vec::from_iter(payments.iter().map(|prepared| prepared.id.get_expiry_slot()));
        self.finalized.indexes.ids.prefetch_cells(&expiry_slots, hashes);
    }

    /// The transfer of a payment in a block of `slot`, whatever its id.
    pub(super) fn create_transfer(&self, slot: Slot, prepared: &PreparedPayment) -> Transfer {
        let PreparedPayment { payment, sender, recipient, .. } = prepared;
        if !is_valid_at(slot, payment) {
            return Transfer::EXCLUDED;
        }
        let parties = [(sender, &payment.sender), (recipient, &payment.recipient)]
            .map(|(known, key)| known.or_else(|| self.find_account(key)).unwrap_or(NO_ACCOUNT));
        Transfer { parties, amount: payment.amount }
    }

    fn find_account(&self, key: &AccountKey) -> Option<AccountIndex> {
        self.finalized.find_account(key).or_else(|| {
            self.overlays.iter().find_map(|overlay| overlay.effects.accounts.find_new_account(key))
        })
    }
}
