//! Advances the state over finalized blocks without executing them. A block records each outcome,
//! so its effect on a balance is a sum, and one state root verifies the whole run.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use slotfin_types::{
    AccountKey, Block, BlockHeader, Hash, Height, Outcome, PaymentId, SignedTransaction, Slot,
};

use super::Ledger;
use crate::hashing::compute_ids;
use crate::record_changes::RecordChanges;
use crate::state::{
    EpochCommitment, FinalizedState, IdSegment, Record, StateChanges, StateVersion,
};
use crate::threads::{self, SplitIntoTasks as _};
use crate::working_set::{NO_ACCOUNT, NO_PARTY, Transfer, WorkingSet, get_party_keys};

/// A part of a block stays in the second-level cache.
const PAYMENTS_PER_PART: usize = 2_048;

/// The effects of a part of a block, in the account indexes of an earlier state.
struct PartEffects {
    height: Height,
    transfers: Vec<Transfer>,
    /// The key of each party in `transfers` that the earlier state lacks.
    unknown_keys: Vec<AccountKey>,
    /// What the transactions that start in the part write.
    records: Vec<Record>,
    ids: Vec<PaymentId>,
}

impl PartEffects {
    /// Hashes only the ids that expire after `last_slot`.
    fn new(
        state: &FinalizedState,
        chain_id: &Hash,
        last_slot: Slot,
        mut part: Block,
        records: Vec<Record>,
    ) -> Self {
        let pairs = part.payments.iter().zip(&part.outcomes);
        let paid = Vec::from_iter(pairs.filter(|pair| *pair.1 == Outcome::Paid).map(|pair| pair.0));
        let keys =
            Vec::from_iter(paid.iter().flat_map(|payment| get_party_keys(payment)).flatten());
        let mut accounts = state.find_accounts(&keys).into_iter();
        let mut unknown_keys = Vec::new();
        let mut find_party = |key: Option<&AccountKey>| {
            let Some(key) = key else { return NO_PARTY };
            accounts.next().flatten().unwrap_or_else(|| {
                unknown_keys.push(*key);
                NO_ACCOUNT
            })
        };
        let transfers = Vec::from_iter(paid.into_iter().map(|payment| Transfer {
            parties: get_party_keys(payment).map(&mut find_party),
            amount: payment.amount,
        }));
        part.payments.retain(|payment| u64::from(payment.expiry_slot) > last_slot.0);
        let ids = compute_ids(chain_id, &part.payments);
        Self { height: part.header.height, transfers, unknown_keys, records, ids }
    }
}

/// The records that the applied transactions which start in `part` write. `read_following` gives
/// that many entries after the part.
fn list_records(
    chain_id: &Hash,
    part: &Block,
    read_following: impl Fn(usize) -> Option<Block>,
) -> Option<Vec<Record>> {
    let mut records = Vec::new();
    for (start, (entry, outcome)) in part.payments.iter().zip(&part.outcomes).enumerate() {
        let Some(info) = entry.get_entry_info() else { continue };
        if info.index == 0 && *outcome == Outcome::Paid {
            let (end, held_count) = (start + usize::from(info.entry_count), part.payments.len());
            let mut entries = part.payments[start..end.min(held_count)].to_vec();
            if end > held_count {
                entries.extend(read_following(end - held_count)?.payments);
            }
            let signed = SignedTransaction::decode_entries(chain_id, &entries).ok()?;
            records.extend(Record::list_for_transaction(&signed.transaction, info.transaction_id));
        }
    }
    Some(records)
}

/// Sums the transfers and the records of consecutive `parts`, which it takes from them.
fn sum_changes(state: &FinalizedState, parts: &mut [PartEffects]) -> Option<StateChanges> {
    let hasher = &state.indexes.hasher;
    let mut records = RecordChanges::new(state.version.records.get_count(), hasher);
    for record in parts.iter_mut().flat_map(|part| std::mem::take(&mut part.records)) {
        records.write_record(record, |key| Some(state.find_indexed_record(key)?.0));
    }
    let mut transfers = Vec::with_capacity(parts.iter().map(|part| part.transfers.len()).sum());
    parts.iter_mut().for_each(|part| transfers.extend(std::mem::take(&mut part.transfers)));
    let mut accounts = WorkingSet::new(&state.version, hasher, &mut transfers);
    // Execution creates an account at its first mention, so this is the order of creation.
    let mut unknown_keys = parts.iter().flat_map(|part| &part.unknown_keys);
    for Transfer { mut parties, amount } in transfers {
        for party in parties.iter_mut().filter(|party| **party == NO_ACCOUNT) {
            *party = accounts.insert_new_account(*unknown_keys.next()?);
        }
        accounts.move_or_issue(parties, amount);
    }
    Some(StateChanges { accounts, records })
}

impl Ledger {
    /// Advances the finalized state over the next blocks, which have `headers`, if the result has the
    /// trusted `state_root`. Returns whether it did. `read_part` gives the block at a height with
    /// only the leaves in a range, and need not verify them.
    pub fn replay_outcomes(
        &mut self,
        headers: &[BlockHeader],
        state_root: Hash,
        read_part: impl Fn(Height, Range<usize>) -> Option<Block> + Sync,
    ) -> bool {
        let Some((version, changes)) = self.sum_outcomes(headers, &read_part) else {
            return false;
        };
        let is_verified = version.compute_root() == state_root;
        if is_verified {
            self.advance_state(version, Some(&changes));
        }
        is_verified
    }

    fn sum_outcomes(
        &self,
        headers: &[BlockHeader],
        read_part: &(impl Fn(Height, Range<usize>) -> Option<Block> + Sync),
    ) -> Option<(Arc<StateVersion>, StateChanges)> {
        let (last, state) = (*headers.last()?, &*self.finalized.lock_state());
        let spec = self.sets.get_for_height(last.height);
        let starts = Vec::from_iter(headers.iter().flat_map(|header| {
            let starts = (0..header.payment_count as usize).step_by(PAYMENTS_PER_PART);
            starts.map(|start| (header.height, start))
        }));
        let payment_count = headers.iter().map(|header| header.payment_count as usize).sum();
        threads::run_work(payment_count, || {
            let parts = starts.into_par_iter().split_into_tasks(1).map(|(height, start)| {
                let end = start + PAYMENTS_PER_PART;
                let part = read_part(height, start..end)?;
                let read_following = |count| read_part(height, end..end + count);
                let records = list_records(&spec.chain_id, &part, read_following)?;
                Some(PartEffects::new(state, &spec.chain_id, last.slot, part, records))
            });
            let mut parts = parts.collect::<Option<Vec<_>>>()?;
            let changes = sum_changes(state, &mut parts)?;
            let blocks =
                Vec::from_iter(parts.chunk_by_mut(|left, right| left.height == right.height));
            let segments = blocks.into_par_iter().split_into_tasks(1).map(|parts| {
                let ids =
                    Vec::from_iter(parts.iter_mut().map(|part| std::mem::take(&mut part.ids)));
                IdSegment::split_block(last.slot, ids.iter().map(Vec::as_slice))
            });
            let segments = segments.collect::<Vec<_>>().concat();
            let commitment = EpochCommitment::for_block(&state.version, &spec);
            let version = state.version.derive_descendant(last, commitment, &changes, || segments);
            Some((version, changes))
        })
    }
}
