//! Reads one page of a statement.

use std::ops::{Bound, Range};

use parking_lot::Mutex;
use slotfin_storage::{ChainReader, HistoryError};
use slotfin_types::{
    Height,
    statement::{IncludedPayment, Order, Page, PageRequest, Position},
};

use crate::{
    IndexError,
    entry::{decode_outcome, decode_position, encode_key},
    store::Store,
};

/// A page reads this many blocks that are not yet indexed, so it never waits for the newest ones.
const MAX_UNINDEXED_BLOCKS: usize = 4;
/// Each read of the store starts a thread.
const MIN_READ_ENTRIES: usize = 16;
/// Rows that are at most this far apart share a read: a block file decodes 32 entries for any one of them.
const MAX_SPAN_GAP: u32 = 32;
/// A read stays within one aligned range of this many entries, which bounds its memory to 160 kB.
const MAX_SPAN_ENTRIES: u32 = 1024;

pub(crate) struct PageReader<'a> {
    reader: &'a ChainReader,
    store: Option<&'a Store>,
    index_error: &'a Mutex<Option<IndexError>>,
    request: &'a PageRequest,
    /// One payment above the limit shows that the page is not the last.
    payments: Vec<IncludedPayment>,
}

pub(crate) fn iterate_in_order<I: DoubleEndedIterator>(
    mut items: I,
    order: Order,
) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || match order {
        Order::Ascending => items.next(),
        Order::Descending => items.next_back(),
    })
}

fn is_same_span(first: Position, second: Position) -> bool {
    first.height == second.height
        && first.index.abs_diff(second.index) <= MAX_SPAN_GAP
        && first.index / MAX_SPAN_ENTRIES == second.index / MAX_SPAN_ENTRIES
}

impl<'a> PageReader<'a> {
    /// A failure of `store` is reported in `index_error`.
    pub(crate) fn new(
        reader: &'a ChainReader,
        store: Option<&'a Store>,
        index_error: &'a Mutex<Option<IndexError>>,
        request: &'a PageRequest,
    ) -> Self {
        Self { reader, store, index_error, request, payments: Vec::new() }
    }

    pub(crate) fn read_page(mut self) -> Result<Page, HistoryError> {
        let result = self.search_heights();
        if self.payments.is_empty() {
            result?;
        }
        let is_last = result.is_ok() && !self.is_full();
        self.payments.truncate(self.request.limit);
        Ok(Page { payments: self.payments, is_last })
    }

    fn is_full(&self) -> bool {
        self.payments.len() > self.request.limit
    }

    fn search_heights(&mut self) -> Result<(), HistoryError> {
        let Range { start, end } = self.request.positions;
        let mut remaining = start.height..end.height + u64::from(end.index > 0);
        let covered_heights =
            self.store.map(|store| store.get_coverage().heights).unwrap_or_default();
        let (is_ascending, mut unindexed_count) = (self.request.order == Order::Ascending, 0);
        while !remaining.is_empty() && !self.is_full() {
            let height = if is_ascending { remaining.start } else { remaining.end - 1 };
            let searched = match self.store.zip(covered_heights.get(&height)) {
                Some((store, heights)) => {
                    self.search_index(store, heights).map(|()| heights.clone())?
                }
                None if unindexed_count < MAX_UNINDEXED_BLOCKS => {
                    unindexed_count += 1;
                    self.search_block(height).map(|()| height..height + 1)?
                }
                None => return Err(HistoryError::Missing),
            };
            remaining = if is_ascending {
                searched.end..remaining.end
            } else {
                remaining.start..searched.start
            };
        }
        Ok(())
    }

    fn search_block(&mut self, height: Height) -> Result<(), HistoryError> {
        let block = self.reader.read_block(height)?;
        let payments = block.payments.iter().zip(&block.outcomes).enumerate();
        for (index, (&payment, &outcome)) in iterate_in_order(payments, self.request.order) {
            let index = index as u32;
            if self.request.positions.contains(&Position { height, index }) && !self.is_full() {
                self.add_if_matching(IncludedPayment {
                    header: block.header,
                    index,
                    payment,
                    outcome,
                });
            }
        }
        Ok(())
    }

    fn search_index(&mut self, store: &Store, heights: &Range<Height>) -> Result<(), HistoryError> {
        let PageRequest { account, positions, order, .. } = self.request;
        let (start, end) =
            (positions.start.max(heights.start.into()), positions.end.min(heights.end.into()));
        let [start_key, end_key] =
            [start, end.max(start)].map(|position| encode_key(account, position).into());
        let mut keys = (Bound::Included(start_key), Bound::Excluded(end_key));
        // More than one read is needed only if another account has the same key prefix.
        loop {
            let max_count = (self.request.limit - self.payments.len()).saturating_add(1);
            let entries =
                (store.read_entries(keys.clone(), *order, max_count.max(MIN_READ_ENTRIES)))
                    .map_err(|error| self.report_error(error))?;
            // Pruning may have dropped entries between the reading of the coverage and this read.
            let is_pruned = start.height < self.reader.get_first_retained_height();
            let retention = if is_pruned { Err(HistoryError::Pruned) } else { Ok(()) };
            if *order == Order::Ascending {
                retention?;
            }
            let rows = Vec::from_iter(
                entries.iter().filter_map(|(key, value)| Some((decode_position(key)?, &value[..]))),
            );
            for span in rows.chunk_by(|(first, _), (second, _)| is_same_span(*first, *second)) {
                if !self.is_full() {
                    self.add_span(span)?;
                }
            }
            let bound = if *order == Order::Ascending { &mut keys.0 } else { &mut keys.1 };
            match entries.last() {
                Some((key, _)) if entries.len() >= max_count && !self.is_full() => {
                    *bound = Bound::Excluded(key.clone());
                }
                _ => return retention,
            }
        }
    }

    /// `span` has the position and the index value of each row that one read of a block covers.
    fn add_span(&mut self, span: &[(Position, &[u8])]) -> Result<(), HistoryError> {
        let (first, last) = (span[0].0, span[span.len() - 1].0);
        let (start, end) = (first.min(last).index as usize, first.max(last).index as usize + 1);
        let part = self.reader.read_unverified_part(first.height, start..end)?;
        for &(Position { height, index }, value) in span {
            let row = (part.payments.get(index as usize - start))
                .and_then(|payment| Some((*payment, decode_outcome(value, payment)?)));
            let Some((payment, outcome)) = row else {
                // The checksum of the whole block shows which of the two is corrupt.
                self.reader.verify_body(height)?;
                return Err(self.report_error(IndexError::Mismatch(height)));
            };
            self.add_if_matching(IncludedPayment { header: part.header, index, payment, outcome });
        }
        Ok(())
    }

    fn add_if_matching(&mut self, included: IncludedPayment) {
        if included.find_direction(&self.request.account).is_some() {
            self.payments.push(included);
        }
    }

    fn report_error(&self, error: IndexError) -> HistoryError {
        *self.index_error.lock() = Some(error);
        HistoryError::Missing
    }
}
