//! A copy of each block's expiry bits at a fixed offset, so that the look-up of an old id reads two
//! runs of adjacent records instead of opening 151 block files.
//!
//! It is only a cache: never fsynced, copied or verified. A record's CRC-32 also covers the root of its
//! block, so a torn, stale or foreign record is ignored, and then written again from the block's file.

use std::ops::RangeInclusive;

use slotfin_types::{BlockHeader, Hash, Height};

use super::{
    ChainReader,
    block_file::SEGMENT_HEIGHT_COUNT,
    block_summary::{BlockSummary, ExpiryBits},
    pruned_headers,
};
use crate::{Disk, OpenMode, disk::open_or_create};

const EXPIRIES_DIRECTORY: &str = "expiry-cache";
const RECORD_BYTES: usize = size_of::<ExpiryBits>() + size_of::<u32>();

/// What a look-up needs in order to skip a block.
#[derive(Clone, Copy)]
pub(super) struct BlockOutline {
    pub header: BlockHeader,
    pub root: Hash,
    pub expiry_bits: ExpiryBits,
}

fn locate_record(height: Height) -> (String, u64) {
    let path = format!("{EXPIRIES_DIRECTORY}/{:08}.bits", height.0 / SEGMENT_HEIGHT_COUNT);
    (path, height.0 % SEGMENT_HEIGHT_COUNT * RECORD_BYTES as u64)
}

impl From<BlockSummary> for BlockOutline {
    fn from(BlockSummary { header, expiry_bits, .. }: BlockSummary) -> Self {
        Self { header, root: header.compute_root(), expiry_bits }
    }
}

impl BlockOutline {
    fn encode_record(&self) -> [u8; RECORD_BYTES] {
        let checksum = crc32fast::hash([self.root.0, self.expiry_bits.0].as_flattened());
        let mut record = [0; RECORD_BYTES];
        let (bits, rest) = record.split_at_mut(size_of::<ExpiryBits>());
        bits.copy_from_slice(&self.expiry_bits.0);
        rest.copy_from_slice(&checksum.to_le_bytes());
        record
    }

    /// A failure only makes a later look-up slower.
    pub(super) fn save_record(&self, disk: &dyn Disk) {
        let (path, offset) = locate_record(self.header.height);
        let file = open_or_create(disk, &path).or_else(|_| {
            disk.create_directory(EXPIRIES_DIRECTORY)?;
            open_or_create(disk, &path)
        });
        _ = file.and_then(|file| file.write_at(offset, &self.encode_record()));
    }
}

/// The records of `heights`, with zeros for absent ones.
fn read_records(disk: &dyn Disk, heights: RangeInclusive<u64>) -> Vec<[u8; RECORD_BYTES]> {
    let heights = Vec::from_iter(heights);
    let segments = heights.chunk_by(|_, upper| !upper.is_multiple_of(SEGMENT_HEIGHT_COUNT));
    let read_segment = |heights: &[u64]| {
        let (path, offset) = locate_record(Height(heights[0]));
        let mut bytes = (disk.open_file(&path, OpenMode::Read))
            .and_then(|file| file.read_available(offset, heights.len() * RECORD_BYTES))
            .unwrap_or_default();
        bytes.resize(heights.len() * RECORD_BYTES, 0);
        bytes.as_chunks().0.to_vec()
    };
    segments.flat_map(read_segment).collect()
}

impl ChainReader {
    /// The outlines of the finalized blocks at `heights`, from the highest down. It ends at the first
    /// header record that is not the chain's, and has `None` for a block without a cached record.
    pub(super) fn read_outlines(&self, heights: RangeInclusive<u64>) -> Vec<Option<BlockOutline>> {
        let disk = &*self.directory.disk;
        let Ok(mut root) = self.derive_root(Height(*heights.end())) else { return Vec::new() };
        let headers = pruned_headers::read_headers(disk, heights.clone());
        let outlines = headers.into_iter().zip(read_records(disk, heights)).rev().map_while(
            |(header, record)| {
                let header = header.filter(|header| header.compute_root() == root)?;
                let expiry_bits = ExpiryBits(std::array::from_fn(|offset| record[offset]));
                let outline = BlockOutline {
                    header,
                    root: std::mem::replace(&mut root, header.parent_root),
                    expiry_bits,
                };
                Some(Some(outline).filter(|outline| outline.encode_record() == record))
            },
        );
        outlines.collect()
    }
}
