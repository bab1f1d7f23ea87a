//! Advances the state over finalized blocks without executing them. A block records each outcome,
//! so its effect on a balance is a sum, and one state root verifies the whole run.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use slotfin_types::{AccountKey, Block, BlockHeader, Hash, Height, Outcome, PaymentId, Slot};

use super::Ledger;
use crate::hashing::compute_ids;
use crate::state::{EpochCommitment, FinalizedState, IdSegment, StateVersion};
use crate::threads::{self, SplitIntoTasks as _};
use crate::working_set::{NO_ACCOUNT, Transfer, WorkingSet};

/// A part of a block stays in the second-level cache.
const PAYMENTS_PER_PART: usize = 2_048;

/// The effects of a part of a block, in the account indexes of an earlier state.
struct PartEffects {
    height: Height,
    transfers: Vec<Transfer>,
    /// The key of each party in `transfers` that the earlier state lacks.
    unknown_keys: Vec<AccountKey>,
    ids: Vec<PaymentId>,
}

impl PartEffects {
    /// Hashes only the ids that expire after `last_slot`.
    fn new(state: &FinalizedState, chain_id: &Hash, last_slot: Slot, mut part: Block) -> Self {
        let pairs = part.payments.iter().zip(&part.outcomes);
        let paid = Vec::from_iter(pairs.filter(|pair| *pair.1 == Outcome::Paid).map(|pair| pair.0));
        let keys =
            Vec::from_iter(paid.iter().flat_map(|payment| [&payment.sender, &payment.recipient]));
        let accounts = state.find_accounts(&keys);
        let transfers =
            accounts.as_chunks().0.iter().zip(paid).map(|(parties, payment)| Transfer {
                parties: parties.map(|account| account.unwrap_or(NO_ACCOUNT)),
                amount: payment.amount,
            });
        let unknown = keys.into_iter().zip(&accounts).filter(|(_, account)| account.is_none());
        let (transfers, unknown_keys) =
            (transfers.collect(), unknown.map(|(key, _)| *key).collect());
        part.payments.retain(|payment| u64::from(payment.expiry_slot) > last_slot.0);
        let ids = compute_ids(chain_id, &part.payments);
        Self { height: part.header.height, transfers, unknown_keys, ids }
    }
}

/// Sums the transfers of consecutive `parts`, which it takes from them.
fn sum_transfers(state: &FinalizedState, parts: &mut [PartEffects]) -> Option<WorkingSet> {
    let mut transfers = Vec::with_capacity(parts.iter().map(|part| part.transfers.len()).sum());
    parts.iter_mut().for_each(|part| transfers.extend(std::mem::take(&mut part.transfers)));
    let mut accounts =
        WorkingSet::new(&state.version.accounts, &state.indexes.hasher, &mut transfers);
    // A new account is a recipient before it is a sender, so this is the order of creation.
    let mut unknown_keys = parts.iter().flat_map(|part| &part.unknown_keys);
    for Transfer { mut parties, amount } in transfers {
        for party in parties.iter_mut().filter(|party| **party == NO_ACCOUNT) {
            *party = accounts.insert_new_account(*unknown_keys.next()?);
        }
        accounts.move_amount(parties, amount);
    }
    Some(accounts)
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
        let Some((version, accounts)) = self.sum_outcomes(headers, &read_part) else {
            return false;
        };
        let is_verified = version.compute_root() == state_root;
        if is_verified {
            self.advance_state(
                version,
                Some(accounts.balances.iter().map(|(account, _)| *account)),
            );
        }
        is_verified
    }

    fn sum_outcomes(
        &self,
        headers: &[BlockHeader],
        read_part: &(impl Fn(Height, Range<usize>) -> Option<Block> + Sync),
    ) -> Option<(Arc<StateVersion>, WorkingSet)> {
        let (last, state) = (*headers.last()?, &*self.finalized.lock_state());
        let spec = self.sets.get_for_height(last.height);
        let starts = Vec::from_iter(headers.iter().flat_map(|header| {
            let starts = (0..header.payment_count as usize).step_by(PAYMENTS_PER_PART);
            starts.map(|start| (header.height, start))
        }));
        let payment_count = headers.iter().map(|header| header.payment_count as usize).sum();
        threads::run_work(payment_count, || {
            let parts = starts.into_par_iter().split_into_tasks(1).map(|(height, start)| {
                let part = read_part(height, start..start + PAYMENTS_PER_PART)?;
                Some(PartEffects::new(state, &spec.chain_id, last.slot, part))
            });
            let mut parts = parts.collect::<Option<Vec<_>>>()?;
            let accounts = sum_transfers(state, &mut parts)?;
            let blocks =
                Vec::from_iter(parts.chunk_by_mut(|left, right| left.height == right.height));
            let segments = blocks.into_par_iter().split_into_tasks(1).map(|parts| {
                let ids =
                    Vec::from_iter(parts.iter_mut().map(|part| std::mem::take(&mut part.ids)));
                IdSegment::split_block(last.slot, ids.iter().map(Vec::as_slice))
            });
            let segments = segments.collect::<Vec<_>>().concat();
            let commitment = EpochCommitment::for_block(&state.version, &spec);
            let version = state.version.derive_descendant(last, commitment, &accounts, || segments);
            Some((version, accounts))
        })
    }
}
