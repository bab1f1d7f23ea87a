//! One version of all records, in order of creation. A clone shares all pages.

use std::sync::Arc;

use rayon::prelude::*;
use slotfin_types::Hash;

use super::Record;
use super::accounts::CHANGED_PAGE_WORK;
use super::value_tree::{Branch, Leaf, Subtree as _, select_page_changes};
use crate::threads::SplitIntoTasks as _;

type RecordTree = Branch<Branch<Branch<Leaf<Record>>>, 4>;

/// A record's position in order of creation. Records are never removed.
pub(crate) type RecordIndex = u32;

/// The number of records in a page, which is also a snapshot chunk.
pub(crate) const PAGE_RECORDS: usize = RecordTree::CAPACITY;
/// Copying or hashing the path of a changed record costs as much as executing this many payments.
const CHANGED_RECORD_WORK: usize = 4;

#[derive(Clone, Default)]
pub(crate) struct RecordPage {
    tree: Arc<RecordTree>,
    record_count: usize,
    /// The sum of the charges of the records.
    charge: u64,
    /// The changes since the page was created, or since it was known to be hashed.
    unhashed_count: usize,
}

impl RecordPage {
    pub fn get_count(&self) -> usize {
        self.record_count
    }

    pub fn get_record(&self, offset: usize) -> Record {
        self.tree.get_value(offset)
    }

    /// `changes` are sorted, and leave no gap after the present records.
    pub fn apply_changes(&mut self, changes: &[(RecordIndex, Record)]) {
        for (index, record) in changes {
            if *index as usize % PAGE_RECORDS == self.record_count {
                self.record_count += 1;
                self.charge += record.get_key().get_charge();
            }
        }
        if !changes.is_empty() {
            self.unhashed_count = self.count_unhashed() + changes.len();
            Arc::make_mut(&mut self.tree).set_values(changes);
        }
    }

    fn count_unhashed(&self) -> usize {
        if self.tree.get_hash().is_some() { 0 } else { self.unhashed_count }
    }

    /// The work of [`Self::compute_hash`], in payments.
    pub fn estimate_hashing_work(&self) -> usize {
        CHANGED_RECORD_WORK * self.count_unhashed()
    }

    pub fn compute_hash(&self) -> Hash {
        self.tree.compute_hash()
    }
}

/// All pages but the last are full.
#[derive(Clone, Default)]
pub(crate) struct Records {
    pub pages: Vec<RecordPage>,
}

impl Records {
    pub fn get_count(&self) -> usize {
        let Some((last, full_pages)) = self.pages.split_last() else { return 0 };
        full_pages.len() * PAGE_RECORDS + last.record_count
    }

    pub fn sum_charges(&self) -> u64 {
        self.pages.iter().map(|page| page.charge).sum()
    }

    pub fn get_record(&self, index: RecordIndex) -> Record {
        self.pages[index as usize / PAGE_RECORDS].get_record(index as usize)
    }

    /// The work of [`Self::apply_changes`] for `change_count` changes, in payments.
    pub fn estimate_change_work(&self, change_count: usize) -> usize {
        CHANGED_RECORD_WORK * change_count + CHANGED_PAGE_WORK * change_count.min(self.pages.len())
    }

    /// `changes` are sorted, and leave no gap after the present records.
    pub fn apply_changes(&mut self, changes: &[(RecordIndex, Record)]) {
        let Some((last_index, _)) = changes.last() else { return };
        let page_count = self.pages.len().max(*last_index as usize / PAGE_RECORDS + 1);
        self.pages.resize_with(page_count, RecordPage::default);
        self.pages.par_iter_mut().split_into_tasks(1).enumerate().for_each(|(page_index, page)| {
            page.apply_changes(select_page_changes::<RecordTree>(changes, page_index));
        });
    }

    pub fn compute_page_hashes(&self) -> Vec<Hash> {
        self.pages.par_iter().split_into_tasks(1).map(RecordPage::compute_hash).collect()
    }
}
