//! Decides a payment's status from the finalized chain alone (R14).
//!
//! A negative answer is given only if every block that could hold the payment was searched, all
//! in one view of the chain.

use std::{
    ops::{Range, RangeInclusive},
    sync::OnceLock,
};

use slotfin_types::{Hash, Height, MAX_EXPIRY_SLOTS, Outcome, Payment, PaymentId, Slot};

use super::{
    ChainReader, HistoryError,
    block_file::{BlockFile, IndexDirectory},
    block_summary::BlockSummary,
    bloom_filter::BloomFilter,
    expiry_cache::BlockOutline,
    pruned_headers,
    reader::View,
};
use crate::{OpenMode, Result};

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
    /// The payment itself.
    pub payment: Payment,
    /// The payment's effect.
    pub outcome: Outcome,
}

/// What the finalized chain says about a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "a result that is not stored")]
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
    outline: OnceLock<BlockOutline>,
    /// With the outline of the file that it is from, which a repair may replace.
    filter: OnceLock<(BlockSummary, BloomFilter)>,
    directory: OnceLock<IndexDirectory>,
}

fn get_or_load<T, E>(cell: &OnceLock<T>, load: impl FnOnce() -> Result<T, E>) -> Result<&T, E> {
    match cell.get() {
        Some(value) => Ok(value),
        None => load().map(|value| cell.get_or_init(|| value)),
    }
}

/// The first of `heights` for which `is_later` holds, or their end. It holds for all higher ones too.
fn search_heights(
    heights: Range<u64>,
    is_later: impl Fn(u64) -> Result<bool, HistoryError>,
) -> Result<u64, HistoryError> {
    let Range { start: mut low, end: mut high } = heights;
    while low < high {
        let middle = low.midpoint(high);
        if is_later(middle)? { high = middle } else { low = middle + 1 }
    }
    Ok(low)
}

impl ChainReader {
    /// Looks `id` up in the finalized chain. Fails with `Missing` or `Pruned` if it is not found
    /// and a block that could hold it is unavailable.
    pub fn find_payment(&self, id: &PaymentId) -> Result<PaymentLookup, HistoryError> {
        let view = &self.get_view();
        let candidates = 1..view.history.tip.height.0.min(id.get_expiry_slot().0) + 1;
        PaymentSearch { reader: self, view, id, candidates, searched_count: 0, index_error: None }
            .search_chain()
    }
}

struct PaymentSearch<'a> {
    reader: &'a ChainReader,
    view: &'a View,
    id: &'a PaymentId,
    /// The heights whose slot may be one in which the payment is includable. Slots strictly
    /// increase, so each header that is read narrows the range.
    candidates: Range<u64>,
    /// How many of the candidates certainly do not hold the payment.
    searched_count: u64,
    index_error: Option<HistoryError>,
}

impl PaymentSearch<'_> {
    fn search_chain(mut self) -> Result<PaymentLookup, HistoryError> {
        let (history, expiry_slot) = (&self.view.history, self.id.get_expiry_slot());
        if history.tip.slot < expiry_slot - MAX_EXPIRY_SLOTS {
            return Ok(PaymentLookup::Undecided);
        }
        for range in history.list_stored_ranges().into_iter().rev() {
            if *range.end() >= self.candidates.start
                && let Some(location) = self.search_range(range)?
            {
                return Ok(PaymentLookup::Included(location));
            }
        }
        self.index_error.map_or(Ok(()), Err)?;
        let Range { start, end } = self.candidates;
        if self.searched_count < end.saturating_sub(start) {
            let mut ranges = history.missing_ranges.iter();
            let is_missing = ranges.any(|range| range.first.0 < end && start <= range.last.0);
            return Err(if is_missing { HistoryError::Missing } else { HistoryError::Pruned });
        }
        let is_expired = history.tip.slot >= expiry_slot;
        Ok(if is_expired { PaymentLookup::Expired } else { PaymentLookup::Undecided })
    }

    /// Searches the candidates among the stored heights `range`, newest first.
    fn search_range(
        &mut self,
        range: RangeInclusive<u64>,
    ) -> Result<Option<PaymentLocation>, HistoryError> {
        let expiry_slot = self.id.get_expiry_slot();
        let first_slot = expiry_slot - MAX_EXPIRY_SLOTS;
        let later_height = self.find_first_height_after(&range, expiry_slot)?;
        if range.contains(&later_height) {
            self.narrow_candidates(0..later_height);
        }
        let mut old_outlines = Vec::new().into_iter();
        for height in (*range.start()..later_height).rev() {
            if old_outlines.len() == 0 && self.get_cache(height).is_none() {
                let first_height = height.saturating_sub(MAX_EXPIRY_SLOTS + 1).max(*range.start());
                let mut outlines = self.reader.read_outlines(first_height..=height);
                outlines.resize((height - first_height + 1) as usize, None);
                old_outlines = outlines.into_iter();
            }
            let outline =
                old_outlines.next().flatten().map_or_else(|| self.get_outline(height), Ok)?;
            let slot = outline.header.slot;
            if slot < first_slot {
                self.narrow_candidates(height + 1..u64::MAX);
            }
            let (slots_before, slots_after) = ((slot - first_slot.0).0, expiry_slot.0 - slot.0);
            self.narrow_candidates(height.saturating_sub(slots_before)..height + slots_after + 1);
            if !self.candidates.contains(&height) {
                break;
            }
            match self.search_block(&outline) {
                Ok(None) => self.searched_count += 1,
                // Another block may hold the payment, and one look-up queues every corrupt index.
                Err(error) => self.index_error = Some(error),
                found => return found,
            }
        }
        Ok(None)
    }

    fn narrow_candidates(&mut self, bounds: Range<u64>) {
        self.candidates =
            self.candidates.start.max(bounds.start)..self.candidates.end.min(bounds.end);
    }

    /// The lowest height in `range` whose slot is above `slot`, or the height after `range`.
    fn find_first_height_after(
        &self,
        range: &RangeInclusive<u64>,
        slot: Slot,
    ) -> Result<u64, HistoryError> {
        let tip = &self.view.history.tip;
        let high = range.end() + 1;
        // The block `n` heights below the tip is at least `n` slots older.
        let lower_bound = (tip.height + 1 - (tip.slot - slot.0).0).0;
        let low = lower_bound.clamp(*range.start(), high);
        // Unverified header records guide the search, and the two blocks at its result confirm it.
        let disk = &*self.reader.directory.disk;
        let guess = search_heights(low..high, |height| match self.get_cache(height) {
            Some(_) => self.get_outline(height).map(|outline| outline.header.slot > slot),
            None => pruned_headers::read_header(disk, Height(height))
                .map(|header| header.slot > slot)
                .ok_or(HistoryError::Missing),
        });
        let is_later = |height| self.get_outline(height).map(|outline| outline.header.slot > slot);
        match guess {
            Ok(guess)
                if (guess == high || is_later(guess)?)
                    && (guess == low || !is_later(guess - 1)?) =>
            {
                Ok(guess)
            }
            _ => search_heights(low..high, is_later),
        }
    }

    fn get_cache(&self, height: u64) -> Option<&IndexCache> {
        let depth = self.view.history.tip.height.0 - height;
        self.view.index_caches.get(depth as usize).map(|cache| &**cache)
    }

    /// Takes it from memory, the expiry cache or the block's file.
    fn get_outline(&self, height: u64) -> Result<BlockOutline, HistoryError> {
        let read_file =
            || self.reader.read_file(Height(height), |file| Ok(BlockOutline::from(file.summary)));
        if let Some(cache) = self.get_cache(height) {
            return get_or_load(&cache.outline, read_file).copied();
        }
        match self.reader.read_outlines(height..=height).pop() {
            Some(Some(outline)) => Ok(outline),
            Some(None) => {
                read_file().inspect(|outline| outline.save_record(&*self.reader.directory.disk))
            }
            None => read_file(),
        }
    }

    fn search_block(
        &self,
        outline: &BlockOutline,
    ) -> Result<Option<PaymentLocation>, HistoryError> {
        if !outline.expiry_bits.may_contain(self.id.get_expiry_slot()) {
            return Ok(None);
        }
        let (height, slot) = (outline.header.height, outline.header.slot);
        match self.search_index(outline) {
            Ok(entry) => Ok(entry.map(|(index, payment, outcome)| {
                let block_root = outline.root;
                PaymentLocation { height, slot, block_root, index, payment, outcome }
            })),
            Err(error) => {
                self.reader.get_view().history.check_stored(height)?;
                self.reader.queue_repair(height, &error);
                Err(HistoryError::Missing)
            }
        }
    }

    fn search_index(&self, outline: &BlockOutline) -> Result<Option<(u32, Payment, Outcome)>> {
        let (directory, height) = (&self.reader.directory, outline.header.height);
        let open_file = || {
            BlockFile::open_finalized(&*directory.disk, height, OpenMode::Read)?
                .check_root(outline.root)
        };
        let cache = self.get_cache(height.0);
        if let Some(cache) = cache {
            let load_filter =
                || open_file().and_then(|file| Ok((file.summary, file.read_filter()?)));
            let (summary, filter) = get_or_load(&cache.filter, load_filter)?;
            if !filter.may_contain(summary.compute_filter_key(self.id)) {
                return Ok(None);
            }
        }
        let (file, uncached) = (open_file()?, OnceLock::new());
        let cell = cache.map_or(&uncached, |cache| &cache.directory);
        file.find_payment(directory, get_or_load(cell, || file.read_index_directory())?, self.id)
    }
}
