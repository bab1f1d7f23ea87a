//! The encoding of a snapshot's chunks for a peer that holds an earlier finalized state.
//!
//! Keys are only appended, so that peer holds a prefix of them. A page with such keys is encoded as
//! a bitmap of the held accounts that may have changed, their balances, and the records of its other
//! accounts. A page of records may also be sent as its changes. Any other chunk is sent as it is.

use std::ops::Range;

use slotfin_types::Height;
use ssz_derive::{Decode, Encode};

use super::{Snapshot, record_pages, summary::Chunk};
use crate::{
    StateReader,
    state::{PAGE_ACCOUNTS, RECORD_BYTES},
};

/// The balances of this many pages take 1 MiB.
pub(super) const MAX_PAGES_PER_PART: u32 = 8;

/// Consecutive chunks of a snapshot, relative to the requester's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct DifferencePart {
    /// The first chunk. Chunk 0 is the summary.
    pub first_chunk: u32,
    /// The height of the requester's state.
    pub base_height: Height,
    /// The number of accounts in that state.
    pub base_account_count: u32,
    /// 1, or up to 8 for pages whose keys the requester holds.
    pub chunk_count: u32,
}

impl DifferencePart {
    /// The most chunks in a part.
    pub const MAX_CHUNKS: usize = MAX_PAGES_PER_PART as usize;
    /// The most payment ids in a part.
    pub const MAX_IDS: usize = crate::state::SEGMENT_IDS;

    /// The request for a summary by the holder of `base`.
    pub fn for_summary(base: &Snapshot) -> Self {
        Self {
            base_height: base.get_header().height,
            base_account_count: base.version.accounts.get_count() as u32,
            first_chunk: 0,
            chunk_count: 1,
        }
    }

    /// The number of keys in the chunk at `index` that the requester holds.
    pub(super) fn count_held_keys(&self, index: u32) -> usize {
        let Some(page_index) = (index as usize).checked_sub(1) else { return 0 };
        let account_count = self.base_account_count as usize;
        account_count.saturating_sub(page_index * PAGE_ACCOUNTS).min(PAGE_ACCOUNTS)
    }

    /// `None` if the part could exceed about 1 MiB.
    pub(super) fn get_chunk_indexes(&self) -> Option<Range<u32>> {
        let indexes = self.first_chunk..self.first_chunk.checked_add(self.chunk_count)?;
        let is_group = (2..=MAX_PAGES_PER_PART).contains(&self.chunk_count)
            && indexes.clone().all(|index| self.count_held_keys(index) == PAGE_ACCOUNTS);
        (self.chunk_count == 1 || is_group).then_some(indexes)
    }

    /// Encodes the part from a stored snapshot. It has every balance of its pages.
    pub fn encode_from_chunks(
        &self,
        read_chunk: impl Fn(u32) -> Option<Vec<u8>>,
    ) -> Option<Vec<Vec<u8>>> {
        let encode_chunk = |index| {
            let (chunk, held_count) = (read_chunk(index)?, self.count_held_keys(index));
            let (held_records, rest) = chunk.split_at_checked(held_count * RECORD_BYTES)?;
            let mut bytes = encode_bitmap(held_count, 0..held_count);
            for record in held_records.chunks(RECORD_BYTES) {
                bytes.extend_from_slice(&record[32..]);
            }
            bytes.extend_from_slice(rest);
            Some(bytes)
        };
        self.get_chunk_indexes()?.map(encode_chunk).collect()
    }

    /// Encodes the part from `snapshot`, a past or present version of `state`. It has only the
    /// changed balances if `state` [tracks](StateReader::tracks_changes) them.
    pub fn encode_from_state(
        &self,
        snapshot: &Snapshot,
        state: &StateReader,
    ) -> Option<Vec<Vec<u8>>> {
        let (accounts, height) = (&snapshot.version.accounts, snapshot.get_header().height);
        let encode_chunk = |index: u32| {
            if let Chunk::Records(page_index) = *snapshot.list_chunks().get(index as usize)? {
                let offsets =
                    state.lock_stamps().records.list_offsets(self.base_height, height, page_index);
                let page = &snapshot.version.records.pages[page_index];
                return Some(record_pages::encode_changes(page, offsets));
            }
            let held_count = self.count_held_keys(index);
            if held_count == 0 {
                return snapshot.encode_chunk(index);
            }
            let page_index = index as usize - 1;
            let new_keys = accounts.pages.get(page_index)?.get_keys().get(held_count..)?;
            let mut offsets =
                state.lock_stamps().accounts.list_offsets(self.base_height, height, page_index);
            offsets.retain(|offset| *offset < held_count);
            let get_balance =
                |offset| accounts.get_balance((page_index * PAGE_ACCOUNTS + offset) as u32);
            let mut bytes = encode_bitmap(held_count, offsets.iter().copied());
            bytes.extend(offsets.into_iter().flat_map(|offset| get_balance(offset).to_le_bytes()));
            for (offset, key) in (held_count..).zip(new_keys) {
                bytes.extend_from_slice(key);
                bytes.extend_from_slice(&get_balance(offset).to_le_bytes());
            }
            Some(bytes)
        };
        self.get_chunk_indexes()?.map(encode_chunk).collect()
    }
}

impl StateReader {
    /// Whether this process knows which accounts changed above `base_height`, through `height`.
    pub fn tracks_changes(&self, base_height: Height, height: Height) -> bool {
        self.lock_stamps().accounts.covers_heights(base_height, height)
    }
}

fn encode_bitmap(bit_count: usize, offsets: impl Iterator<Item = usize>) -> Vec<u8> {
    let mut bytes = vec![0; 8 * bit_count.div_ceil(64)];
    offsets.for_each(|offset| bytes[offset / 8] |= 1 << (offset % 8));
    bytes
}
