//! Chooses the candidates that a block holds, and their order.

use slotfin_types::PaymentId;

use super::transactions::Candidate;
use crate::flat_index::{FlatIndex, PREFETCH_COUNT};
use crate::key_hash::KeyHash;
use crate::prepared::PreparedPayment;

pub(super) struct Selection {
    /// The indexes of the selected candidates in block order: payments, then transactions.
    pub indexes: Vec<u32>,
    /// From each id to its position in `indexes`.
    pub id_index: FlatIndex,
    /// In block order.
    pub transactions: Vec<Candidate>,
}

impl Selection {
    fn with_capacity(capacity: usize) -> Self {
        Self {
            indexes: Vec::with_capacity(capacity),
            id_index: FlatIndex::with_capacity(capacity),
            transactions: Vec::new(),
        }
    }

    /// Selects the includable candidates with distinct ids, in order, up to the first that would
    /// exceed `max_count` entries. Only the entries of `transactions` may be among them.
    pub fn new(
        candidates: &[&PreparedPayment],
        hashes: &[KeyHash],
        is_includable: &[bool],
        transactions: Vec<Candidate>,
        max_count: usize,
    ) -> Self {
        let mut selection = Self::with_capacity(candidates.len().min(max_count));
        let mut start = 0;
        for candidate in transactions {
            let indexes = candidate.indexes.clone();
            selection.append_payments(
                candidates,
                hashes,
                is_includable,
                start..indexes.start,
                max_count,
            );
            start = indexes.end;
            if selection.contains_id(
                candidates,
                hashes[indexes.start],
                &candidates[indexes.start].id,
            ) {
                continue;
            } else if selection.indexes.len() + indexes.len() > max_count {
                start = candidates.len();
                break;
            }
            indexes.for_each(|index| selection.append_index(index, hashes[index]));
            selection.transactions.push(candidate);
        }
        selection.append_payments(
            candidates,
            hashes,
            is_includable,
            start..candidates.len(),
            max_count,
        );
        match selection.transactions.is_empty() {
            true => selection,
            false => selection.sort_into_block_order(candidates, hashes),
        }
    }

    fn contains_id(&self, candidates: &[&PreparedPayment], hash: KeyHash, id: &PaymentId) -> bool {
        let has_id = |position: u32| candidates[self.indexes[position as usize] as usize].id == *id;
        self.id_index.find_position(hash, has_id).is_some()
    }

    fn append_index(&mut self, index: usize, hash: KeyHash) {
        self.id_index.insert_if_absent(hash, self.indexes.len() as u32, |_| false);
        self.indexes.push(index as u32);
    }

    fn append_payments(
        &mut self,
        candidates: &[&PreparedPayment],
        hashes: &[KeyHash],
        is_includable: &[bool],
        mut range: std::ops::Range<usize>,
        max_count: usize,
    ) {
        let Self { indexes: selected, id_index, .. } = self;
        for chunk in hashes[range.clone()].chunks(PREFETCH_COUNT) {
            id_index.prefetch_cells(chunk);
            for (hash, index) in chunk.iter().zip(&mut range) {
                let has_same_id = |position: u32| {
                    candidates[selected[position as usize] as usize].id == candidates[index].id
                };
                if is_includable[index]
                    && selected.len() < max_count
                    && id_index.insert_if_absent(*hash, selected.len() as u32, has_same_id)
                {
                    selected.push(index as u32);
                }
            }
        }
    }

    /// The stable sort lets the transactions of a lane apply whatever batches they arrived in.
    fn sort_into_block_order(
        mut self,
        candidates: &[&PreparedPayment],
        hashes: &[KeyHash],
    ) -> Self {
        self.transactions.sort_by_key(|candidate| candidate.transaction.lane_count);
        let payments = (self.indexes.iter().map(|index| *index as usize))
            .filter(|index| !candidates[*index].payment.is_transaction_entry());
        let entries = self.transactions.iter().flat_map(|candidate| candidate.indexes.clone());
        let mut sorted = Self::with_capacity(self.indexes.len());
        payments.chain(entries).for_each(|index| sorted.append_index(index, hashes[index]));
        Self { transactions: self.transactions, ..sorted }
    }
}
