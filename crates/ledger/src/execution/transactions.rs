//! The transactions of a block. They are decoded, and their records of the parent state are read, on
//! all threads. Then they are applied in order.

use std::ops::Range;

use rayon::prelude::*;
use slotfin_types::{
    AccountKey, EntryKind, LaneId, Outcome, SignedTransaction, Transaction, split_units,
};

use super::ParentState;
use super::rules::{LaneRule, StateView, check_transaction};
use crate::prepared::PreparedPayment;
use crate::state::{AccountIndex, Record, RecordIndex, RecordKey, RecordSource, StateChanges};
use crate::threads::SplitIntoTasks as _;
use crate::working_set::{NO_ACCOUNT, Transfer, get_party_keys};

const TRANSACTIONS_PER_TASK: usize = 64;

/// A whole transaction that the block may hold.
pub(super) struct Candidate {
    /// The indexes of its entries among all candidates.
    pub indexes: Range<usize>,
    pub transaction: Transaction,
    /// What it writes if it applies, the lane first.
    pub records: Vec<Record>,
    /// The record of its lane in the parent state.
    lane: Option<(RecordIndex, Record)>,
    /// Whether an account that it names has had a signer set or a freeze in the parent state.
    has_controls: bool,
}

impl Candidate {
    /// `key` is that of the transaction's lane, or belongs to an account that it names.
    fn find_parent_record(
        &self,
        parent: &ParentState,
        key: &RecordKey,
    ) -> Option<(RecordIndex, Record)> {
        match key.get_controlled_account() {
            None => self.lane,
            Some(_) => self.has_controls.then(|| parent.find_indexed_record(key))?,
        }
    }
}

/// The transactions that lie whole in one of `groups`, and all of whose entries are includable.
/// `transfers` hold account indexes.
pub(super) fn decode_candidates(
    parent: &ParentState,
    groups: &[&[PreparedPayment]],
    transfers: &[Transfer],
) -> Vec<Candidate> {
    let (mut units, mut end) = (Vec::new(), 0);
    for unit in groups.iter().flat_map(|group| split_units(group)) {
        end += unit.len();
        if unit.len() > 1
            && transfers[end - unit.len()..end].iter().all(|transfer| transfer.amount > 0)
        {
            units.push((end - unit.len()..end, unit));
        }
    }
    let decode_unit = |(indexes, unit): (Range<usize>, &[PreparedPayment])| {
        let SignedTransaction { transaction, .. } =
            SignedTransaction::decode_entries(&parent.spec.chain_id, unit).ok()?;
        let records = Record::list_for_transaction(&transaction, unit[0].id);
        let lane_key =
            records.first().filter(|_| transaction.lane != LaneId::NONE).map(Record::get_key);
        let lane = lane_key.and_then(|key| parent.find_indexed_record(&key));
        let mut accounts = transfers[indexes.clone()].iter().flat_map(|transfer| transfer.parties);
        let has_controls = accounts.any(|account| parent.has_controls(account));
        Some(Candidate { indexes, transaction, records, lane, has_controls })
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

/// The state of a block just before `candidate`, for the accounts that it names.
struct CandidateView<'a> {
    state: &'a BlockState<'a>,
    candidate: &'a Candidate,
    entries: &'a [&'a PreparedPayment],
    /// Those of `entries`, with positions in the working set.
    transfers: &'a [Transfer],
}

impl RecordSource for CandidateView<'_> {
    fn find_record(&self, key: &RecordKey) -> Option<Record> {
        let BlockState { parent, changes, .. } = self.state;
        (changes.records.find_record(key).copied())
            .or_else(|| self.candidate.find_parent_record(parent, key))
            .map(|(_, record)| record)
    }
}

impl StateView for CandidateView<'_> {
    fn find_balance(&self, key: &AccountKey) -> Option<u64> {
        let accounts = &self.state.changes.accounts;
        let index =
            self.entries.iter().position(|entry| get_party_keys(&entry.payment)[0] == Some(key))?;
        let position = match self.transfers[index].parties[0] {
            NO_ACCOUNT => accounts.find_new_position(key)?,
            position => position,
        };
        Some(accounts.balances[position as usize].1)
    }

    fn get_supply(&self) -> u64 {
        self.state.changes.accounts.supply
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
        candidate @ Candidate { indexes, transaction, records, .. }: &Candidate,
        entries: &[&PreparedPayment],
        transfers: &[Transfer],
    ) -> Outcome {
        let (entries, transfers) = (&entries[indexes.clone()], &transfers[indexes.clone()]);
        let view = CandidateView { state: self, candidate, entries, transfers };
        let parameters = &self.parent.spec.set.parameters;
        if let Err(outcome) = check_transaction(&view, transaction, parameters, LaneRule::Exact) {
            return outcome;
        }
        let accounts = &mut self.changes.accounts;
        for (prepared, transfer) in entries.iter().zip(transfers) {
            let (entry, mut parties) = (&prepared.payment, transfer.parties);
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
            let find_index =
                |key: &RecordKey| Some(candidate.find_parent_record(self.parent, key)?.0);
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
