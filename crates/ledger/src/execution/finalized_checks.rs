//! The records of the finalized state, and what it would do with a payment or a transaction.

use std::collections::BTreeSet;

use slotfin_types::{
    AccountKey, AuthorizationError, ChainParameters, LaneId, LaneRecord, Operation, Outcome,
    PaymentId, SignerSet, Transaction,
};

use super::rules::{self, LaneRule, StateView};
use crate::state::{FinalizedState, Record, RecordKey, RecordSource};
use crate::{PreparedPayment, UnfinalizedBlocks};

impl RecordSource for FinalizedState {
    fn find_record(&self, key: &RecordKey) -> Option<Record> {
        self.find_indexed_record(key).map(|(_, record)| record)
    }
}

impl StateView for FinalizedState {
    fn find_balance(&self, key: &AccountKey) -> Option<u64> {
        self.find_account(key).map(|account| self.version.accounts.get_balance(account))
    }

    fn get_supply(&self) -> u64 {
        self.version.supply
    }
}

/// The finalized state, with each balance at its maximum among the unfinalized blocks.
struct MaxBalanceView<'a> {
    state: &'a FinalizedState,
    unfinalized: &'a UnfinalizedBlocks,
}

impl RecordSource for MaxBalanceView<'_> {
    fn find_record(&self, key: &RecordKey) -> Option<Record> {
        self.state.find_record(key)
    }
}

impl StateView for MaxBalanceView<'_> {
    fn find_balance(&self, key: &AccountKey) -> Option<u64> {
        self.unfinalized.find_max_balance(self.state, key)
    }

    fn get_supply(&self) -> u64 {
        self.state.version.supply
    }
}

impl FinalizedState {
    /// The record of a lane of `sender`; the default for an unused one.
    pub fn get_lane(&self, sender: &AccountKey, lane: &LaneId) -> LaneRecord {
        self.read_lane(sender, lane)
    }

    /// The keys that act for `key`; by default, `key` itself.
    pub fn get_signer_set(&self, key: &AccountKey) -> SignerSet {
        self.read_signer_set(key)
    }

    /// Whether `key` has ever set its signers.
    pub fn has_signer_record(&self, key: &AccountKey) -> bool {
        self.find_record(&RecordKey::for_signers(key, 0)).is_some()
    }

    /// Whether `key` is frozen.
    pub fn is_frozen(&self, key: &AccountKey) -> bool {
        self.has_freeze(key)
    }

    /// Fails with [`Outcome::Unauthorized`] or [`Outcome::Frozen`] if that would be the outcome of
    /// this plain payment. It reads a record only if a party has ever had one.
    pub fn check_payment(&self, prepared: &PreparedPayment) -> Result<(), Outcome> {
        let (PreparedPayment { payment, sender, recipient, .. }, lookup) =
            (prepared, &self.indexes.records);
        let has_controls = |known: &Option<_>, key| {
            let account = known.or_else(|| self.find_account(key));
            account.is_some_and(|account| lookup.has_controls(account))
        };
        match lookup.has_any_controls()
            && (has_controls(sender, &payment.sender)
                || has_controls(recipient, &payment.recipient))
        {
            true => rules::check_controls(self, payment),
            false => Ok(()),
        }
    }

    /// Fails if the outcome of `transaction` would be [`Outcome::Unauthorized`].
    pub fn check_authorization(
        &self,
        transaction: &Transaction,
        parameters: &ChainParameters,
    ) -> Result<(), AuthorizationError> {
        rules::check_authorization(self, transaction, parameters)
    }

    /// Fails with the outcome that would decline `transaction`, which has passed
    /// [`Transaction::check_structure`]. A position ahead of its lane passes.
    pub fn check_transaction(
        &self,
        transaction: &Transaction,
        parameters: &ChainParameters,
    ) -> Result<(), Outcome> {
        rules::check_transaction(self, transaction, parameters, LaneRule::AllowsAhead)
    }

    /// Whether an operation of `transaction` lacks funds even with the highest balances of `unfinalized`.
    pub fn is_underfunded_after(
        &self,
        unfinalized: &UnfinalizedBlocks,
        transaction: &Transaction,
        parameters: &ChainParameters,
    ) -> bool {
        let view = MaxBalanceView { state: self, unfinalized };
        let result =
            rules::check_transaction(&view, transaction, parameters, LaneRule::AllowsAhead);
        matches!(result, Err(Outcome::OperationUnderfunded(_)))
    }

    /// By how much `transaction` would raise [`crate::StateSize::count_charged_accounts`], without
    /// the accounts that its freezes create.
    pub fn count_new_accounts(&self, transaction: &Transaction) -> u64 {
        let recipients = transaction.operations.iter().filter_map(|operation| match operation {
            Operation::Transfer { recipient, .. } => Some(recipient),
            _ => None,
        });
        let new_keys = recipients.chain([&transaction.sender]).filter(|key| !self.has_account(key));
        let records = Record::list_for_transaction(transaction, PaymentId::default());
        let keys =
            records.iter().map(Record::get_key).filter(|key| self.find_record(key).is_none());
        BTreeSet::from_iter(new_keys).len() as u64 + keys.map(|key| key.get_charge()).sum::<u64>()
    }
}
