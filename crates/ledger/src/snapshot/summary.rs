//! The preimage of the state root. It lists the hash of every part of the state, so a snapshot
//! chunk can be verified by itself.

use std::ops::Range;

use slotfin_types::{BlockHeader, Hash, Slot, hash_parts};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};

use crate::state::{SEGMENT_IDS, StateVersion};

#[derive(Encode, Decode)]
pub(super) struct SegmentSummary {
    pub expiry_slot: Slot,
    pub id_count: u32,
    pub hash: Hash,
}

#[derive(Encode, Decode)]
pub(crate) struct StateSummary {
    pub(super) format_version: u8,
    pub(super) header: BlockHeader,
    pub(super) account_count: u64,
    pub(super) page_hashes: Vec<Hash>,
    pub(super) segments: Vec<SegmentSummary>,
}

/// What a snapshot chunk holds.
#[derive(Clone)]
pub(super) enum Chunk {
    Summary,
    /// The records of the account page with this index.
    Accounts(usize),
    /// The concatenated ids of these segments.
    Ids(Range<usize>),
}

impl StateSummary {
    pub(super) const FORMAT_VERSION: u8 = 1;

    pub fn new(version: &StateVersion) -> Self {
        let segments = version.id_segments.iter().map(|segment| SegmentSummary {
            expiry_slot: segment.expiry_slot,
            id_count: segment.ids.len() as u32,
            hash: segment.compute_hash(),
        });
        Self {
            format_version: Self::FORMAT_VERSION,
            header: version.header,
            account_count: version.accounts.get_count() as u64,
            page_hashes: version.accounts.compute_page_hashes(),
            segments: segments.collect(),
        }
    }

    pub fn compute_state_root(&self) -> Hash {
        hash_summary(&self.as_ssz_bytes())
    }

    /// The chunks in order. Consecutive segments share a chunk of up to [`SEGMENT_IDS`] ids.
    pub(super) fn list_chunks(&self) -> Vec<Chunk> {
        let mut chunks = vec![Chunk::Summary];
        chunks.extend((0..self.page_hashes.len()).map(Chunk::Accounts));
        let mut id_count = 0;
        for (index, segment) in self.segments.iter().enumerate() {
            id_count += segment.id_count as usize;
            match chunks.last_mut() {
                Some(Chunk::Ids(range)) if id_count <= SEGMENT_IDS => range.end += 1,
                _ => {
                    chunks.push(Chunk::Ids(index..index + 1));
                    id_count = segment.id_count as usize;
                }
            }
        }
        chunks
    }
}

pub(super) fn hash_summary(encoded_summary: &[u8]) -> Hash {
    hash_parts(&[b"slotfin/state/v1", encoded_summary])
}
