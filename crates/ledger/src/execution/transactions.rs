//! The transactions of a block. They are decoded on all threads, and then applied in order.

use std::ops::Range;

use rayon::prelude::*;
use slotfin_types::{AccountKey, EntryKind, Outcome, SignedTransaction, Transaction, split_units};

use super::ParentState;
use super::rules::{LaneRule, StateView, check_transaction};
use crate::prepared::PreparedPayment;
use crate::state::{AccountIndex, Record, RecordKey, RecordSource, StateChanges};
use crate::threads::SplitIntoTasks as _;
use crate::working_set::{NO_ACCOUNT, Transfer, get_party_keys};

const TRANSACTIONS_PER_TASK: usize = 64;

/// A whole transaction that the block may hold.
pub(super) struct Candidate {
    /// The indexes of its entries among all candidates.
    pub indexes: Range<usize>,
    pub transaction: Transaction,
    /// What it writes if it applies.
    records: Vec<Record>,
}

/// The transactions that lie whole in one of `groups`, and all of whose entries are includable.
pub(super) fn decode_candidates(
    parent: &ParentState,
    groups: &[&[PreparedPayment]],
    is_includable: &[bool],
) -> Vec<Candidate> {
    let (mut units, mut end) = (Vec::new(), 0);
    for unit in groups.iter().flat_map(|group| split_units(group)) {
        end += unit.len();
        if unit.len() > 1 && !is_includable[end - unit.len()..end].contains(&false) {
            units.push((end - unit.len()..end, unit));
        }
    }
    let decode_unit = |(indexes, unit): (Range<usize>, &[PreparedPayment])| {
        let SignedTransaction { transaction, .. } =
            SignedTransaction::decode_entries(&parent.spec.chain_id, unit).ok()?;
        let records = Record::list_for_transaction(&transaction, unit[0].id);
        Some(Candidate { indexes, transaction, records })
    };
    let decoded = units.into_par_iter().split_into_tasks(TRANSACTIONS_PER_TASK).map(decode_unit);
    decoded.collect::<Vec<_>>().into_iter().flatten().collect()
}

/// The parent state with the changes of the block so far.
pub(super) struct BlockState<'a> {
    pub parent: &'a ParentState<'a>,
    pub changes: StateChanges,
    /// The number of accounts that freezes have created.
    pub exempt_account_count: usize,
}

impl RecordSource for BlockState<'_> {
    fn find_record(&self, key: &RecordKey) -> Option<Record> {
        let written = self.changes.records.find_record(key).map(|(_, record)| *record);
        written.or_else(|| self.parent.find_record(key))
    }
}

impl StateView for BlockState<'_> {
    fn find_balance(&self, key: &AccountKey) -> Option<u64> {
        self.changes.accounts.find_balance(self.find_account(key)?)
    }

    fn get_supply(&self) -> u64 {
        self.changes.accounts.supply
    }
}

impl BlockState<'_> {
    fn find_account(&self, key: &AccountKey) -> Option<AccountIndex> {
        self.parent.find_account(key).or_else(|| self.changes.accounts.find_new_account(key))
    }

    /// `entries` and `transfers` are those of all candidates. The transfers hold positions in the
    /// working set.
    pub fn apply_transaction(
        &mut self,
        Candidate { indexes, transaction, records }: &Candidate,
        entries: &[&PreparedPayment],
        transfers: &[Transfer],
    ) -> Outcome {
        let parameters = &self.parent.spec.set.parameters;
        if let Err(outcome) = check_transaction(self, transaction, parameters, LaneRule::Exact) {
            return outcome;
        }
        let accounts = &mut self.changes.accounts;
        for index in indexes.clone() {
            let (entry, mut parties) = (&entries[index].payment, transfers[index].parties);
            let earlier_count = accounts.new_keys.len();
            for (party, key) in parties.iter_mut().zip(get_party_keys(entry)) {
                if let Some(key) = key.filter(|_| *party == NO_ACCOUNT) {
                    *party = accounts.insert_new_account(*key);
                }
            }
            accounts.move_or_issue(parties, entry.amount);
            if entry.get_entry_info().is_some_and(|info| info.kind == EntryKind::SetFrozen) {
                self.exempt_account_count += accounts.new_keys.len() - earlier_count;
            }
        }
        for record in records {
            let find_index = |key: &RecordKey| Some(self.parent.find_indexed_record(key)?.0);
            self.changes.records.write_record(*record, find_index);
        }
        Outcome::Paid
    }

    /// The accounts whose signer set or freeze the block writes, ascending.
    pub fn list_controlled_accounts(&self) -> Vec<AccountIndex> {
        let keys = self.changes.records.get_records().iter().map(|(_, record)| record.get_key());
        let mut accounts = Vec::from_iter(
            keys.filter_map(|key| self.find_account(&key.get_controlled_account()?)),
        );
        accounts.sort_unstable();
        accounts
    }
}
