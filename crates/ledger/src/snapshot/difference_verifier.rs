//! Builds a later state from an earlier one and the untrusted parts of their difference. Each part
//! is verified by itself, on any thread, so a wrong one identifies its sender.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_types::{AccountKey, Bitfield, BlockHeader, Hash};
use ssz::Decode as _;

use super::{
    DifferencePart, Snapshot,
    difference::MAX_PAGES_PER_PART,
    record_pages,
    summary::{Chunk, StateSummary},
};
use crate::state::{
    AccountIndex, AccountPage, Accounts, IdSegment, PAGE_ACCOUNTS, RECORD_BYTES, RecordPage,
    Records, StateVersion,
};

/// The verified content of one [`DifferencePart`].
#[derive(Default)]
pub struct VerifiedPart {
    /// By page index, each with the sum of its balances.
    pages: Vec<(usize, (AccountPage, u64))>,
    segments: Vec<Arc<IdSegment>>,
    record_page: Option<(usize, RecordPage)>,
}

impl std::fmt::Debug for VerifiedPart {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("VerifiedPart").finish_non_exhaustive()
    }
}

/// A verified later state.
pub struct StateDifference {
    pub(crate) target: Snapshot,
}

impl StateDifference {
    /// The header of the last block in the state.
    pub fn get_header(&self) -> BlockHeader {
        self.target.get_header()
    }
}

/// Verifies the difference from a base to one later state of the same chain.
pub struct DifferenceVerifier {
    base: Snapshot,
    base_segments: BTreeMap<Hash, Arc<IdSegment>>,
    summary: StateSummary,
    chunks: Vec<Chunk>,
    parts: Vec<DifferencePart>,
}

impl DifferenceVerifier {
    /// `None` unless `summary` is chunk 0 of the state with the trusted `state_root`, and that state
    /// has the accounts, the records and the unexpired ids of `base`.
    pub fn new(base: Snapshot, state_root: Hash, summary: &[u8]) -> Option<Self> {
        let summary = StateSummary::decode_verified(state_root, summary).ok()?;
        let segments = base.version.id_segments.iter();
        let retained = segments.clone().filter(|segment| segment.expiry_slot > summary.header.slot);
        let mut later_hashes = summary.segments.iter().map(|segment| segment.hash);
        if summary.account_count < base.version.accounts.get_count() as u64
            || summary.record_count < base.version.records.get_count() as u64
            || !retained
                .map(|segment| segment.compute_hash())
                .all(|hash| later_hashes.next() == Some(hash))
        {
            return None;
        }
        let base_segments: BTreeMap<_, _> =
            segments.map(|segment| (segment.compute_hash(), segment.clone())).collect();
        let (chunks, mut parts) = (summary.list_chunks(), Vec::<DifferencePart>::new());
        for (first_chunk, chunk) in (0..).zip(&chunks).skip(1) {
            if let Chunk::Ids(range) = chunk
                && summary.segments[range.clone()]
                    .iter()
                    .all(|segment| base_segments.contains_key(&segment.hash))
            {
                continue;
            }
            if let Chunk::Records(page_index) = *chunk
                && base.version.records.pages.get(page_index).map(RecordPage::compute_hash)
                    == Some(summary.record_page_hashes[page_index])
            {
                continue;
            }
            match parts.last_mut() {
                Some(last)
                    if last.chunk_count < MAX_PAGES_PER_PART
                        && last.count_held_keys(first_chunk) == PAGE_ACCOUNTS =>
                {
                    last.chunk_count += 1;
                }
                // Equal requests let syncing nodes with different bases serve each other.
                _ if matches!(chunk, Chunk::Ids(_)) => parts.push(DifferencePart {
                    first_chunk,
                    chunk_count: 1,
                    ..DifferencePart::default()
                }),
                _ => {
                    parts.push(DifferencePart { first_chunk, ..DifferencePart::for_summary(&base) })
                }
            }
        }
        Some(Self { base, base_segments, summary, chunks, parts })
    }

    /// The header of the last block in the later state.
    pub fn get_header(&self) -> BlockHeader {
        self.summary.header
    }

    /// The parts that [`Self::finish`] needs.
    pub fn get_parts(&self) -> &[DifferencePart] {
        &self.parts
    }

    /// The payment ids in `part` that the base lacks.
    pub fn count_new_ids(&self, part: &DifferencePart) -> u64 {
        let Some(Chunk::Ids(range)) = self.chunks.get(part.first_chunk as usize) else { return 0 };
        let segments = self.summary.segments[range.clone()].iter();
        let new_segments =
            segments.filter(|segment| !self.base_segments.contains_key(&segment.hash));
        new_segments.map(|segment| u64::from(segment.id_count)).sum()
    }

    /// `None` unless `chunks` encode the part at `part_index`.
    pub fn verify_part(&self, part_index: usize, chunks: &[Vec<u8>]) -> Option<VerifiedPart> {
        let (part, mut verified) = (self.parts.get(part_index)?, VerifiedPart::default());
        let indexes = part.get_chunk_indexes().filter(|indexes| indexes.len() == chunks.len())?;
        for (index, bytes) in indexes.zip(chunks) {
            match self.chunks[index as usize].clone() {
                Chunk::Summary => return None,
                Chunk::Accounts(page_index) => {
                    let page = self.verify_page(page_index, bytes)?;
                    let total_balance = page.sum_balances();
                    verified.pages.push((page_index, (page, total_balance)));
                }
                Chunk::Records(page_index) => {
                    let base = self.base.version.records.pages.get(page_index);
                    let page = record_pages::decode_page(&self.summary, page_index, base, bytes)?;
                    verified.record_page = Some((page_index, page));
                }
                Chunk::Ids(range) => {
                    verified.segments = self.summary.decode_segments(range, bytes)?
                }
            }
        }
        Some(verified)
    }

    fn verify_page(&self, page_index: usize, bytes: &[u8]) -> Option<AccountPage> {
        let base_page = self.base.version.accounts.pages.get(page_index);
        let mut accounts = Accounts { pages: base_page.cloned().into_iter().collect() };
        let held_count = accounts.get_count();
        let (bitmap, rest) = bytes.split_at_checked(8 * held_count.div_ceil(64))?;
        let mut offsets = Bitfield::from_ssz_bytes(bitmap).ok()?;
        let (balances, rest) = rest.split_at_checked(8 * offsets.len())?;
        let (records, []) = rest.as_chunks::<RECORD_BYTES>() else { return None };
        if !offsets.fits_within(held_count) || held_count + records.len() > PAGE_ACCOUNTS {
            return None;
        }
        offsets.insert_all(&(held_count..held_count + records.len()).collect());
        let new_keys: Vec<_> = records
            .iter()
            .filter_map(|record| record.first_chunk().copied().map(AccountKey))
            .collect();
        let new_balances = records.iter().filter_map(|record| record.last_chunk());
        let changes: Vec<_> =
            (offsets.iter().zip(balances.as_chunks().0.iter().chain(new_balances)))
                .map(|(offset, balance)| (offset as AccountIndex, u64::from_le_bytes(*balance)))
                .collect();
        accounts.apply_changes(&new_keys, &changes);
        let page = accounts.pages.pop()?;
        (page.compute_hash() == self.summary.page_hashes[page_index]).then_some(page)
    }

    /// The later state; `None` if a part is missing.
    pub fn finish(&self, parts: impl IntoIterator<Item = VerifiedPart>) -> Option<StateDifference> {
        let (mut pages, mut segments) = (BTreeMap::new(), self.base_segments.clone());
        let mut record_pages =
            BTreeMap::from_iter((0..).zip(self.base.version.records.pages.clone()));
        for part in parts {
            record_pages.extend(part.record_page);
            pages.extend(part.pages);
            for segment in part.segments {
                segments.entry(segment.compute_hash()).or_insert(segment);
            }
        }
        let StateSummary { header, commitment, .. } = self.summary;
        let segments = self.summary.segments.iter().map(|entry| segments.get(&entry.hash).cloned());
        let segments = segments.collect::<Option<_>>()?;
        let records = Records { pages: record_pages.into_values().collect() };
        let record_page_hashes = records.pages.iter().map(RecordPage::compute_hash);
        let is_complete = pages.len() == self.summary.page_hashes.len()
            && record_page_hashes.eq(self.summary.record_page_hashes.iter().copied());
        is_complete.then(|| {
            let (pages, totals): (_, Vec<_>) = pages.into_values().unzip();
            let accounts = (Accounts { pages }, totals.into_iter().fold(0, u64::wrapping_add));
            let version = StateVersion::new(header, commitment, accounts, records, segments);
            StateDifference { target: Snapshot::new(version) }
        })
    }
}
