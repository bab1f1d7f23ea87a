//! Look-ups in the state on which a block executes: the finalized state and the overlays above it.

use slotfin_types::{AccountKey, ChainSpec, Outcome, Payment, PaymentId, Slot};

use super::rules::check_controls;
use crate::key_hash::KeyHash;
use crate::prepared::PreparedPayment;
use crate::state::{
    AccountIndex, FinalizedState, Overlay, Record, RecordIndex, RecordKey, RecordSource,
    StateVersion,
};
use crate::working_set::{NO_ACCOUNT, NO_PARTY, Transfer, get_party_keys};

pub(crate) struct ParentState<'a> {
    /// The epoch of the child block.
    pub spec: &'a ChainSpec,
    pub version: &'a StateVersion,
    pub finalized: &'a FinalizedState,
    /// The parent and its unfinalized ancestors, newest first.
    pub overlays: Vec<&'a Overlay>,
}

impl RecordSource for ParentState<'_> {
    fn find_record(&self, key: &RecordKey) -> Option<Record> {
        self.find_indexed_record(key).map(|(_, record)| record)
    }
}

impl ParentState<'_> {
    /// The rules that need neither state nor another entry.
    fn is_valid_at(&self, slot: Slot, payment: &Payment) -> bool {
        payment.is_includable_at(slot)
            && match payment.is_transaction_entry() {
                true => self.spec.get_protocol_version().has_transactions(),
                false => payment.amount >= 1,
            }
    }

    /// Whether a child block of `slot` may hold the payment, or the entry with its whole transaction.
    pub fn is_includable(&self, slot: Slot, prepared: &PreparedPayment) -> bool {
        self.is_valid_at(slot, &prepared.payment)
            && !self.contains_id(self.hash_id(&prepared.id), &prepared.id)
    }

    pub fn hash_id(&self, id: &PaymentId) -> KeyHash {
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

    /// The transfer of a payment in a block of `slot`, whatever its id. That of an includable entry
    /// has the amount 1.
    pub(super) fn create_transfer(&self, slot: Slot, prepared: &PreparedPayment) -> Transfer {
        let PreparedPayment { payment, sender, recipient, .. } = prepared;
        let find_party = |known: &Option<AccountIndex>, key| {
            known.or_else(|| self.find_account(key)).unwrap_or(NO_ACCOUNT)
        };
        if !self.is_valid_at(slot, payment) {
            Transfer::EXCLUDED
        } else if payment.is_transaction_entry() {
            let [debited, credited] = get_party_keys(payment);
            let parties = [(sender, debited), (recipient, credited)]
                .map(|(known, key)| key.map_or(NO_PARTY, |key| find_party(known, key)));
            Transfer { parties, amount: 1 }
        } else {
            let parties =
                [find_party(sender, &payment.sender), find_party(recipient, &payment.recipient)];
            Transfer { parties, amount: payment.amount }
        }
    }

    pub(super) fn find_account(&self, key: &AccountKey) -> Option<AccountIndex> {
        self.finalized.find_account(key).or_else(|| {
            let mut changes = self.overlays.iter().map(|overlay| &overlay.effects.changes);
            changes.find_map(|changes| changes.accounts.find_new_account(key))
        })
    }

    pub(super) fn find_indexed_record(&self, key: &RecordKey) -> Option<(RecordIndex, Record)> {
        let mut changes = self.overlays.iter().map(|overlay| &overlay.effects.changes);
        (changes.find_map(|changes| changes.records.find_record(key).copied()))
            .or_else(|| self.finalized.find_indexed_record(key))
    }

    fn iter_controlled_accounts(&self) -> impl Iterator<Item = &Vec<AccountIndex>> {
        self.overlays.iter().map(|overlay| &overlay.effects.controlled_accounts)
    }

    /// Whether any account has had a signer set or a freeze.
    pub(super) fn has_any_controls(&self) -> bool {
        self.finalized.indexes.records.has_any_controls()
            || self.iter_controlled_accounts().any(|accounts| !accounts.is_empty())
    }

    /// Whether `account` has had a signer set or a freeze.
    pub(super) fn has_controls(&self, account: AccountIndex) -> bool {
        self.finalized.indexes.records.has_controls(account)
            || self.iter_controlled_accounts().any(|list| list.binary_search(&account).is_ok())
    }

    /// The outcome of a plain `payment` between the accounts `parties`, if a record declines it.
    pub(super) fn find_decline(&self, payment: &Payment, parties: [u32; 2]) -> Option<Outcome> {
        let has_controls = parties.iter().any(|account| self.has_controls(*account));
        has_controls.then(|| check_controls(self, payment).err())?
    }
}
