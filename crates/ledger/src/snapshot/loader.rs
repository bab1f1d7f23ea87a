//! Rebuilds a state from untrusted chunks. Each chunk is verified and indexed when it is added, so
//! a wrong one identifies its sender and no step takes longer than one chunk.

use std::ops::Range;
use std::sync::Arc;

use slotfin_types::{Bitfield, BlockHeader, Hash};

use super::summary::{Chunk, StateSummary, hash_summary};
use crate::Seed;
use crate::state::{
    AccountIndex, AccountPage, Accounts, FinalizedState, IdSegment, Indexes, PAGE_ACCOUNTS,
    StateVersion,
};

/// Why a snapshot was not loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum SnapshotError {
    #[error("snapshot chunk {index} ({byte_count} bytes) does not match the state root")]
    WrongChunk { index: u32, byte_count: usize },
    #[error("snapshot chunk 0 is not a state summary of format version 1")]
    UnsupportedFormat,
    #[error("snapshot chunk index is {index}, expected less than {chunk_count}")]
    UnknownChunk { index: u32, chunk_count: u32 },
    #[error("the snapshot has {added_count} of its {chunk_count} chunks")]
    Incomplete { added_count: u32, chunk_count: u32 },
}

/// Collects the chunks of one snapshot, in any order.
pub struct SnapshotLoader {
    summary: StateSummary,
    chunks: Vec<Chunk>,
    added_chunks: Bitfield,
    pages: Vec<Option<AccountPage>>,
    segments: Vec<Option<Arc<IdSegment>>>,
    indexes: Indexes,
}

impl SnapshotLoader {
    /// Starts from chunk 0. `state_root` must be trusted, such as a finalized block's
    /// `parent_state_root`.
    pub fn new(state_root: Hash, first_chunk: &[u8], seed: Seed) -> Result<Self, SnapshotError> {
        if hash_summary(first_chunk) != state_root {
            return Err(SnapshotError::WrongChunk { index: 0, byte_count: first_chunk.len() });
        }
        let is_supported = |summary: &StateSummary| {
            let page_count = summary.account_count.div_ceil(PAGE_ACCOUNTS as u64);
            summary.format_version == StateSummary::FORMAT_VERSION
                && summary.page_hashes.len() as u64 == page_count
        };
        let summary = StateSummary::decode(first_chunk).filter(is_supported);
        let summary = summary.ok_or(SnapshotError::UnsupportedFormat)?;
        Ok(Self {
            chunks: summary.list_chunks(),
            added_chunks: Bitfield::from_iter([0]),
            pages: vec![None; summary.page_hashes.len()],
            segments: vec![None; summary.segments.len()],
            indexes: Indexes::new(&seed, summary.account_count as usize),
            summary,
        })
    }

    /// The header of the last block in the state.
    pub fn get_header(&self) -> BlockHeader {
        self.summary.header
    }

    /// The number of chunks, chunk 0 included.
    pub fn get_chunk_count(&self) -> u32 {
        self.chunks.len() as u32
    }

    /// Whether the chunk at `index` has been added.
    pub fn has_chunk(&self, index: u32) -> bool {
        self.added_chunks.contains(index as usize)
    }

    /// Whether all chunks have been added.
    pub fn is_complete(&self) -> bool {
        self.added_chunks.len() == self.chunks.len()
    }

    /// Verifies and adds a chunk. A wrong or repeated chunk has no effect.
    pub fn add_chunk(&mut self, index: u32, bytes: &[u8]) -> Result<(), SnapshotError> {
        let chunk_count = self.get_chunk_count();
        match self.chunks.get(index as usize).cloned() {
            None => return Err(SnapshotError::UnknownChunk { index, chunk_count }),
            Some(Chunk::Accounts(page)) if !self.has_chunk(index) => self.add_page(page, bytes),
            Some(Chunk::Ids(range)) if !self.has_chunk(index) => self.add_segments(range, bytes),
            Some(_) => Some(()),
        }
        .ok_or(SnapshotError::WrongChunk { index, byte_count: bytes.len() })?;
        self.added_chunks.insert(index as usize);
        Ok(())
    }

    /// The state that the chunks encode.
    pub fn finish(self) -> Result<FinalizedState, SnapshotError> {
        if !self.is_complete() {
            let added_count = self.added_chunks.len() as u32;
            let chunk_count = self.get_chunk_count();
            return Err(SnapshotError::Incomplete { added_count, chunk_count });
        }
        let accounts = Accounts { pages: self.pages.into_iter().flatten().collect() };
        let segments = self.segments.into_iter().flatten().collect();
        let version =
            StateVersion::new(self.summary.header, self.summary.commitment, accounts, segments);
        Ok(FinalizedState { version, indexes: self.indexes })
    }

    fn add_page(&mut self, page_index: usize, bytes: &[u8]) -> Option<()> {
        let (records, []) = bytes.as_chunks() else { return None };
        let page = (records.len() <= PAGE_ACCOUNTS)
            .then(|| AccountPage::from_records(records))
            .filter(|page| page.compute_hash() == self.summary.page_hashes[page_index])?;
        let first_account = (page_index * PAGE_ACCOUNTS) as AccountIndex;
        for (account, key) in (first_account..).zip(page.get_keys()) {
            self.indexes.insert_account(key, account);
        }
        self.pages[page_index] = Some(page);
        Some(())
    }

    fn add_segments(&mut self, range: Range<usize>, bytes: &[u8]) -> Option<()> {
        let (mut ids, []) = bytes.as_chunks() else { return None };
        let segments = self.summary.segments[range.clone()].iter().map(|expected| {
            let segment_ids = ids.split_off(..expected.id_count as usize)?;
            Some(IdSegment::new(expected.expiry_slot, segment_ids))
                .filter(|segment| segment.compute_hash() == expected.hash)
        });
        let segments = segments.collect::<Option<Vec<_>>>().filter(|_| ids.is_empty())?;
        for (index, segment) in range.zip(segments) {
            self.indexes.insert_ids(&segment);
            self.segments[index] = Some(segment);
        }
        Some(())
    }
}
