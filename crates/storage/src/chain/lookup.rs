//! Decides a payment's status from the finalized chain alone (R14).
//!
//! A negative answer is given only if every block that could hold the payment was searched, all
//! in one view of the chain.

use std::{ops::RangeInclusive, sync::OnceLock};

use slotfin_types::{Hash, Height, MAX_EXPIRY_SLOTS, Outcome, PaymentId, Slot};

use super::{
    ChainReader, HistoryError,
    block_file::{BlockFile, BlockSummary, format_finalized_path},
    payment_index::{self, BloomFilter},
    reader::View,
};
use crate::{OpenMode, Result};

/// Further corrupt indexes are queued when a look-up finds them again.
const MAX_QUEUED_INDEX_REBUILDS: usize = 1024;

/// Where the finalized chain holds a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentLocation {
    /// The block's height.
    pub height: Height,
    /// The block's slot.
    pub slot: Slot,
    /// The block's root.
    pub block_root: Hash,
    /// The payment's index in the block.
    pub index: u32,
    /// The payment's effect.
    pub outcome: Outcome,
}

/// What the finalized chain says about a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentLookup {
    /// A finalized block holds the payment.
    Included(PaymentLocation),
    /// No finalized block holds it, and one at or after its expiry slot is finalized.
    Expired,
    /// No finalized block holds it, but a later one may.
    Undecided,
}

/// The lazily loaded parts of a recent block's file.
#[derive(Default)]
pub(super) struct IndexCache {
    summary: OnceLock<BlockSummary>,
    filter: OnceLock<BloomFilter>,
    page_keys: OnceLock<Vec<u64>>,
}

fn get_or_load<T, E>(cell: &OnceLock<T>, load: impl FnOnce() -> Result<T, E>) -> Result<&T, E> {
    match cell.get() {
        Some(value) => Ok(value),
        None => load().map(|value| cell.get_or_init(|| value)),
    }
}

impl ChainReader {
    /// Looks `id` up in the finalized chain. Fails with `Missing` or `Pruned` if it is not found
    /// and a block that could hold it is unavailable.
    pub fn find_payment(&self, id: &PaymentId) -> Result<PaymentLookup, HistoryError> {
        PaymentSearch { reader: self, view: &self.get_view(), id }.search_chain()
    }
}

struct PaymentSearch<'a> {
    reader: &'a ChainReader,
    view: &'a View,
    id: &'a PaymentId,
}

impl PaymentSearch<'_> {
    fn search_chain(&self) -> Result<PaymentLookup, HistoryError> {
        let history = &self.view.history;
        let expiry_slot = self.id.get_expiry_slot();
        let first_slot = expiry_slot - MAX_EXPIRY_SLOTS;
        // The heights that may have a slot in `first_slot..=expiry_slot` are `start..end`. Slots
        // strictly increase, so each header that is read narrows that range.
        let (mut start, mut end) = (1, history.tip.height.0.min(expiry_slot.0) + 1);
        if history.tip.slot < first_slot {
            return Ok(PaymentLookup::Undecided);
        }
        let mut searched_count = 0;
        for range in history.list_stored_ranges().into_iter().rev() {
            if *range.end() < start {
                break;
            }
            let later_height = self.find_first_height_after(&range, expiry_slot)?;
            if range.contains(&later_height) {
                end = end.min(later_height);
            }
            for height in (*range.start()..later_height).rev() {
                let summary = self.get_summary(height)?;
                let slot = summary.header.slot;
                end = end.min(height + (expiry_slot.0 - slot.0) + 1);
                if slot < first_slot {
                    start = height + 1;
                    break;
                }
                start = start.max(height.saturating_sub(slot.0 - first_slot.0));
                if let Some(location) = self.search_block(&summary)? {
                    return Ok(PaymentLookup::Included(location));
                }
                searched_count += 1;
            }
        }
        if searched_count < end.saturating_sub(start) {
            let mut missing_ranges = history.missing_ranges.iter();
            let is_missing =
                missing_ranges.any(|range| range.first.0 < end && start <= range.last.0);
            return Err(if is_missing { HistoryError::Missing } else { HistoryError::Pruned });
        }
        let is_expired = history.tip.slot >= expiry_slot;
        Ok(if is_expired { PaymentLookup::Expired } else { PaymentLookup::Undecided })
    }

    /// The lowest height in `range` whose slot is above `slot`, or the height after `range`.
    fn find_first_height_after(
        &self,
        range: &RangeInclusive<u64>,
        slot: Slot,
    ) -> Result<u64, HistoryError> {
        let tip = &self.view.history.tip;
        let mut high = range.end() + 1;
        // The block `n` heights below the tip is at least `n` slots older.
        let lower_bound = (tip.height + 1 - (tip.slot - slot.0).0).0;
        let mut low = lower_bound.clamp(*range.start(), high);
        while low < high {
            let middle = low.midpoint(high);
            if self.get_summary(middle)?.header.slot > slot {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(low)
    }

    fn get_cache(&self, height: u64) -> Option<&IndexCache> {
        let depth = self.view.history.tip.height.0 - height;
        self.view.index_caches.get(depth as usize).map(|cache| &**cache)
    }

    fn get_summary(&self, height: u64) -> Result<BlockSummary, HistoryError> {
        let read_summary = || self.reader.read_file(Height(height), |file| Ok(file.summary));
        match self.get_cache(height) {
            Some(cache) => get_or_load(&cache.summary, read_summary).copied(),
            None => read_summary(),
        }
    }

    fn search_block(
        &self,
        summary: &BlockSummary,
    ) -> Result<Option<PaymentLocation>, HistoryError> {
        if !summary.may_contain_expiry(self.id.get_expiry_slot()) {
            return Ok(None);
        }
        let (height, slot) = (summary.header.height, summary.header.slot);
        match self.search_index(summary) {
            Ok(entry) => Ok(entry.map(|(index, outcome)| {
                let block_root = summary.header.compute_root();
                PaymentLocation { height, slot, block_root, index, outcome }
            })),
            Err(error) => {
                self.reader.get_view().history.check_stored(height)?;
                // The rebuild reads the block, and reports it as missing if that is corrupt too.
                let mut queue = self.reader.corrupt_indexes.lock();
                let is_queued = error.is_data_loss()
                    && queue.len() < MAX_QUEUED_INDEX_REBUILDS
                    && queue.insert(height);
                drop(queue);
                if is_queued {
                    tracing::warn!(%error, %height, "a payment index is unreadable");
                }
                Err(HistoryError::Missing)
            }
        }
    }

    fn search_index(&self, summary: &BlockSummary) -> Result<Option<(u32, Outcome)>> {
        let (directory, height) = (&self.reader.directory, summary.header.height);
        let open_file = || directory.disk.open_file(&format_finalized_path(height), OpenMode::Read);
        let (cache, layout) = (self.get_cache(height.0), summary.get_run_layout());
        if let Some(cache) = cache {
            let filter = get_or_load(&cache.filter, || layout.read_filter(&*open_file()?))?;
            if !filter.may_contain(payment_index::get_key(self.id)) {
                return Ok(None);
            }
        }
        let (file, uncached) = (open_file()?, OnceLock::new());
        let cell = cache.map_or(&uncached, |cache| &cache.page_keys);
        let page_keys = get_or_load(cell, || layout.read_page_keys(&*file))?;
        BlockFile { file, summary: *summary }.find_payment(self.id, page_keys, &directory.chain_id)
    }
}
