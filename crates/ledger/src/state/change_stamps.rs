//! When each account or record last changed, so that a node can serve a state difference from a height whose
//! state it no longer holds. No root commits to this, and it may report too many changes.

use std::ops::Range;

use rayon::prelude::*;
use slotfin_types::Height;

use super::{PAGE_ACCOUNTS, PAGE_RECORDS, StateChanges, StateVersion};
use crate::threads::{self, SplitIntoTasks as _};

/// A stamp is one more than a height modulo this. 0 marks an element without a recorded change.
const STAMP_PERIOD: u64 = u16::MAX as u64;
/// Comparing this many elements costs as much as executing a payment.
const COMPARISONS_PER_PAYMENT: usize = 64;

#[derive(Default)]
pub(crate) struct StateStamps {
    pub accounts: ChangeStamps<PAGE_ACCOUNTS>,
    pub records: ChangeStamps<PAGE_RECORDS>,
}

impl StateStamps {
    /// Records the `changes` of the blocks above `base_height`, through `height`.
    pub fn record_changes(&mut self, base_height: Height, height: Height, changes: &StateChanges) {
        let accounts = changes.accounts.balances.iter().map(|(account, _)| *account);
        self.accounts.record_changes(base_height, height, accounts);
        let records = changes.records.get_records().iter().map(|(index, _)| *index);
        self.records.record_changes(base_height, height, records);
    }

    /// Records the elements that differ between `base` and its descendant `version`. Others may have
    /// changed and changed back, so the heights between the two are no valid bases.
    pub fn record_skip(&mut self, base: &StateVersion, version: &StateVersion) {
        let heights = base.header.height..version.header.height;
        self.accounts.record_skip(heights.clone(), version.accounts.get_count(), |index| {
            base.accounts.get_balance(index) != version.accounts.get_balance(index)
        });
        let base_count = base.records.get_count();
        self.records.record_skip(heights, version.records.get_count(), |index| {
            index as usize >= base_count
                || base.records.get_record(index).0 != version.records.get_record(index).0
        });
    }
}

/// Two bytes for each element of a page that has changed. A page has `PAGE_LENGTH` elements.
#[derive(Default)]
pub(crate) struct ChangeStamps<const PAGE_LENGTH: usize> {
    /// The changes of the blocks in `first_height + 1..=last_height` are recorded.
    first_height: Height,
    last_height: Height,
    /// The changes above these heights are not known.
    skipped_heights: Range<Height>,
    pages: Vec<Vec<u16>>,
}

fn compute_stamp(height: Height) -> u16 {
    (height.0 % STAMP_PERIOD) as u16 + 1
}

impl<const PAGE_LENGTH: usize> ChangeStamps<PAGE_LENGTH> {
    /// Records that the blocks above `base_height`, through `height`, changed at most `indexes`.
    fn record_changes(
        &mut self,
        base_height: Height,
        height: Height,
        indexes: impl Iterator<Item = u32>,
    ) {
        if std::mem::replace(&mut self.last_height, height) != base_height {
            self.first_height = base_height;
        }
        let stamp = compute_stamp(height);
        indexes.for_each(|index| {
            let page_index = index as usize / PAGE_LENGTH;
            if self.pages.len() <= page_index {
                self.pages.resize_with(page_index + 1, Vec::new);
            }
            let page = &mut self.pages[page_index];
            if page.is_empty() {
                *page = vec![0; PAGE_LENGTH];
            }
            page[index as usize % PAGE_LENGTH] = stamp;
        });
    }

    /// Records a step from the start of `heights` to their end, after which there are `count` elements.
    fn record_skip(
        &mut self,
        heights: Range<Height>,
        count: usize,
        has_changed: impl Fn(u32) -> bool + Sync,
    ) {
        if self.last_height != heights.start {
            self.first_height = heights.start;
        }
        // Only the last run of consecutive skips is kept.
        if self.skipped_heights.is_empty() || self.skipped_heights.end < heights.start {
            if !self.skipped_heights.is_empty() {
                self.first_height = self.first_height.max(self.skipped_heights.end);
            }
            self.skipped_heights.start = heights.start + 1;
        }
        (self.last_height, self.skipped_heights.end) = (heights.end, heights.end);
        self.pages.resize_with(count.div_ceil(PAGE_LENGTH), Vec::new);
        let stamp_page = |(page_index, page): (usize, &mut Vec<u16>)| {
            let first = page_index * PAGE_LENGTH;
            for index in
                (first..count.min(first + PAGE_LENGTH)).filter(|index| has_changed(*index as u32))
            {
                page.resize(PAGE_LENGTH, 0);
                page[index - first] = compute_stamp(heights.end);
            }
        };
        threads::run_work(count / COMPARISONS_PER_PAYMENT, || {
            self.pages.par_iter_mut().split_into_tasks(1).enumerate().for_each(stamp_page)
        });
    }

    /// Whether all changes above `base_height`, through `height`, are recorded.
    pub fn covers_heights(&self, base_height: Height, height: Height) -> bool {
        self.first_height <= base_height
            && base_height <= height
            && height <= self.last_height
            && !self.skipped_heights.contains(&base_height)
    }

    /// The offsets in a page that may have changed above `base_height`, through `height`.
    pub fn list_offsets(
        &self,
        base_height: Height,
        height: Height,
        page_index: usize,
    ) -> Vec<usize> {
        match self.covers_heights(base_height, height) {
            true => self.list_changed_offsets(base_height, page_index),
            false => (0..PAGE_LENGTH).collect(),
        }
    }

    fn list_changed_offsets(&self, base_height: Height, page_index: usize) -> Vec<usize> {
        let block_count = (self.last_height - base_height.0).0.min(STAMP_PERIOD) as u16;
        let last_stamp = compute_stamp(self.last_height);
        let get_age = |stamp: u16| last_stamp.wrapping_sub(stamp) - u16::from(stamp > last_stamp);
        let stamps = self.pages.get(page_index).into_iter().flatten().enumerate();
        let changed = stamps.filter(|(_, stamp)| **stamp != 0 && get_age(**stamp) < block_count);
        changed.map(|(offset, _)| offset).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_is_omitted_when_stamps_wrap_around() {
        let (mut stamps, mut base_height) = (ChangeStamps::<64>::default(), Height(0));
        let heights = [1, 65_533, 65_534, 65_535, 65_536, 65_537, 200_000].map(Height);
        for (index, height) in heights.into_iter().enumerate() {
            stamps.record_changes(base_height, height, std::iter::once(index as u32));
            base_height = height;
            for (first_index, first_height) in heights[..=index].iter().enumerate() {
                let offsets = stamps.list_changed_offsets(*first_height - 1, 0);
                assert!(offsets.ends_with(&Vec::from_iter(first_index..=index)), "{height}");
            }
        }
        assert_eq!(stamps.list_changed_offsets(Height(199_999), 0), [6]);
        assert!(stamps.covers_heights(Height(0), Height(200_000)));
        stamps.record_changes(Height(200_001), Height(200_002), std::iter::empty());
        assert!(!stamps.covers_heights(Height(200_000), Height(200_002)));
    }
}
