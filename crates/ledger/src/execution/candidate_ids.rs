//! Counts the payments that groups of candidates add to a block, for a proposer that must choose.

use std::ops::Range;

use slotfin_types::Slot;

use super::{ParentState, check_candidates, flatten_groups};
use crate::flat_index::FlatIndex;
use crate::key_hash::KeyHash;
use crate::prepared::PreparedPayment;
use crate::threads;

/// The ids of groups of candidates, and the set of those that were added to a block.
pub struct CandidateIds<'a> {
    candidates: Vec<&'a PreparedPayment>,
    hashes: Vec<KeyHash>,
    is_includable: Vec<bool>,
    /// The indexes in `candidates` of each group.
    groups: Vec<Range<usize>>,
    /// From each added id to its index in `candidates`.
    added: FlatIndex,
    added_count: usize,
}

impl<'a> CandidateIds<'a> {
    /// For a block of `slot` on `parent`, with at most `max_count` payments.
    pub(crate) fn new(
        parent: &ParentState,
        slot: Slot,
        groups: &[&'a [PreparedPayment]],
        max_count: usize,
    ) -> Self {
        let (candidates, mut end) = (flatten_groups(groups), 0);
        let groups = Vec::from_iter(groups.iter().map(|group| {
            end += group.len();
            end - group.len()..end
        }));
        threads::run_work(candidates.len(), || {
            let (transfers, hashes, _) = check_candidates(parent, slot, &candidates);
            let is_includable = transfers.iter().map(|transfer| transfer.amount > 0).collect();
            let added = FlatIndex::with_capacity(max_count.min(candidates.len()));
            Self { candidates, hashes, is_includable, groups, added, added_count: 0 }
        })
    }

    /// The number of payments of the group at `group_index` that the parent state allows.
    pub fn count_includable(&self, group_index: usize) -> usize {
        self.groups[group_index].clone().filter(|index| self.is_includable[*index]).count()
    }

    /// Adds the includable payments of the group at `group_index` that the block lacks, and returns
    /// their number. If they exceed `free_count`, it adds none.
    pub fn add_group(&mut self, group_index: usize, free_count: usize) -> Option<usize> {
        let Self { candidates, hashes, is_includable, added, .. } = self;
        let indexes = self.groups[group_index].clone();
        added.prefetch_cells(&hashes[indexes.clone()]);
        let is_new = |index: &usize| {
            let has_same_id = |other: u32| candidates[other as usize].id == candidates[*index].id;
            is_includable[*index] && added.find_position(hashes[*index], has_same_id).is_none()
        };
        let new_indexes = Vec::from_iter(indexes.filter(is_new).take(free_count + 1));
        if new_indexes.len() > free_count {
            return None;
        }
        self.added_count += new_indexes.len();
        added.reserve_total(self.added_count);
        for index in &new_indexes {
            added.insert_if_absent(hashes[*index], *index as u32, |_| false);
        }
        Some(new_indexes.len())
    }
}
