//! The payment index of a block file up to data format 3: a sorted run from id to position.
//!
//! A run is these records: a Bloom filter, the first key of each page, and the pages.

use slotfin_types::{Outcome, PaymentId};
use ssz::Encode as _;

use crate::{
    DiskFile, Result,
    chain::{bloom_filter::BloomFilter, payment_index::get_key},
    record,
};

/// `key (u64 LE) || 2 * payment index + outcome (u32 LE)`.
const ENTRY_BYTES: usize = 12;
const PAGE_ENTRY_COUNT: usize = 128;

/// The run of a block with `outcomes`. `get_id` gives the id of the payment at an index.
pub(crate) fn encode_run(outcomes: &[Outcome], get_id: impl Fn(usize) -> PaymentId) -> Vec<u8> {
    let mut entries: Vec<(u64, u32)> = (outcomes.iter().zip(0u32..))
        .map(|(outcome, index)| {
            let outcome_bit = u32::from(*outcome != Outcome::Paid);
            (get_key(&get_id(index as usize)), 2 * index + outcome_bit)
        })
        .collect();
    entries.sort_unstable_by_key(|(key, _)| *key);
    entries.chunk_by_mut(|left, right| left.0 == right.0).for_each(<[_]>::sort_unstable);
    let layout = RunLayout { offset: 0, entry_count: entries.len() };
    let mut run = Vec::with_capacity(layout.get_end_offset() as usize);

    let filter = BloomFilter::from_keys(entries.len(), entries.iter().map(|(key, _)| *key));
    record::append_record(&mut run, |output| filter.0.ssz_append(output));
    record::append_record(&mut run, |output| {
        output.extend(entries.chunks(PAGE_ENTRY_COUNT).flat_map(|page| page[0].0.to_le_bytes()));
    });
    for page in entries.chunks(PAGE_ENTRY_COUNT) {
        record::append_record(&mut run, |output| {
            for (key, value) in page {
                output.extend(key.to_le_bytes());
                output.extend(value.to_le_bytes());
            }
        });
    }
    run
}

/// The position of a run in a file. All sizes follow from `entry_count`.
#[derive(Clone, Copy)]
pub(crate) struct RunLayout {
    pub offset: u64,
    pub entry_count: usize,
}

fn read_words(file: &dyn DiskFile, offset: u64, word_count: usize) -> Result<Vec<u64>> {
    let payload = record::read_sized_payload(file, offset, 8 * word_count)?;
    Ok(payload.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

impl RunLayout {
    fn get_page_count(&self) -> usize {
        self.entry_count.div_ceil(PAGE_ENTRY_COUNT)
    }

    fn get_page_keys_offset(&self) -> u64 {
        self.offset + record::get_record_bytes(8 * BloomFilter::get_word_count(self.entry_count))
    }

    /// The offset of the page at `page_index`, or of the run's end for the page count.
    fn get_page_offset(&self, page_index: usize) -> u64 {
        let preceding_entry_count = self.entry_count.min(page_index * PAGE_ENTRY_COUNT);
        self.get_page_keys_offset()
            + record::get_record_bytes(8 * self.get_page_count())
            + record::get_record_bytes(0) * page_index as u64
            + (ENTRY_BYTES * preceding_entry_count) as u64
    }

    pub(crate) fn get_end_offset(&self) -> u64 {
        self.get_page_offset(self.get_page_count())
    }

    pub(crate) fn read_filter(&self, file: &dyn DiskFile) -> Result<BloomFilter> {
        read_words(file, self.offset, BloomFilter::get_word_count(self.entry_count))
            .map(BloomFilter)
    }

    /// The first key of each page.
    pub(crate) fn read_page_keys(&self, file: &dyn DiskFile) -> Result<Vec<u64>> {
        read_words(file, self.get_page_keys_offset(), self.get_page_count())
    }

    /// The payment index and outcome of each entry with `key`.
    pub(crate) fn find_entries(
        &self,
        file: &dyn DiskFile,
        page_keys: &[u64],
        key: u64,
    ) -> Result<Vec<(u32, Outcome)>> {
        // Equal keys may span pages.
        let first_page = page_keys.partition_point(|first| *first < key).saturating_sub(1);
        let end_page = page_keys.partition_point(|first| *first <= key);
        let mut matches = Vec::new();
        for page_index in first_page..end_page {
            let count = PAGE_ENTRY_COUNT.min(self.entry_count - page_index * PAGE_ENTRY_COUNT);
            let offset = self.get_page_offset(page_index);
            let page = record::read_sized_payload(file, offset, ENTRY_BYTES * count)?;
            for entry in page.as_chunks::<ENTRY_BYTES>().0 {
                if entry[..8] == key.to_le_bytes() {
                    let value = u32::from_le_bytes(std::array::from_fn(|index| entry[8 + index]));
                    let outcome = [Outcome::Paid, Outcome::InsufficientFunds][value as usize % 2];
                    matches.push((value / 2, outcome));
                }
            }
        }
        Ok(matches)
    }
}
