//! Version 1 of the archive format. A change to any encoding here needs a new version.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use slotfin_types::{
    Block, BlockHeader, CertifiedCheckpoint, ChainParameters, Epoch, Hash, Height, Packet,
    PaymentId, Slot,
};
use ssz::{Decode, Encode as _};
use ssz_derive::{Decode, Encode};

use crate::{
    entry_codec::{self, ParsedRun},
    record,
};

pub(super) const FORMAT_VERSION: u32 = 1;
pub(super) const INDEX_PATH: &str = "archive.json";
pub(super) const GENESIS_PATH: &str = "genesis.json";
pub(super) const ACCOUNTS_PATH: &str = "accounts.bin";
pub(super) const BLOCKS_DIRECTORY: &str = "blocks";
pub(super) const HANDOVERS_DIRECTORY: &str = "handovers";

/// The largest index (over 200,000 files) or table (over 100,000 blocks). An archive is untrusted, and
/// a node holds each read in memory.
pub(super) const MAX_LIST_BYTES: usize = 16 << 20;
/// A change and its proof, which each fit in a packet.
pub(super) const MAX_HANDOVER_BYTES: usize = Packet::MAX_CHAIN_BODY_BYTES + Packet::MAX_BODY_BYTES;
/// More than the longest encoding of an entry and its fingerprint.
const MAX_ENTRY_BYTES: u64 = 192;

/// The defect of `subject`, an index or a table of `length` bytes, if it is too large.
pub(super) fn check_list_length(subject: &str, length: usize) -> Result<(), String> {
    (length <= MAX_LIST_BYTES)
        .then_some(())
        .ok_or_else(|| format!("{subject} has more than {MAX_LIST_BYTES} bytes"))
}

pub(super) fn format_blocks_path(first_height: Height) -> String {
    format!("{BLOCKS_DIRECTORY}/{first_height:012}.blocks")
}

pub(super) fn format_handover_path(epoch: Epoch) -> String {
    format!("{HANDOVERS_DIRECTORY}/{epoch:012}.handover")
}

/// The content of `archive.json`, the only file that changes. Files that it does not list are ignored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveIndex {
    pub(super) format: u32,
    /// The chain.
    pub chain_id: Hash,
    /// The lowest block.
    pub first_height: Height,
    /// The highest block; `first_height - 1` if there is none.
    pub height: Height,
    /// The root of the highest block; zeros if there is none.
    pub root: Hash,
    /// The number of epochs that end at or below `height`.
    pub handover_count: u32,
    pub(super) files: Vec<FileEntry>,
}

/// One file of blocks. It starts after the last block of the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileEntry {
    pub last_height: Height,
    pub last_slot: Slot,
    pub table_offset: u64,
}

impl ArchiveIndex {
    pub(super) fn new(chain_id: Hash, first_height: Height) -> Self {
        Self {
            format: FORMAT_VERSION,
            chain_id,
            first_height,
            height: first_height - 1,
            root: Hash::default(),
            handover_count: 0,
            files: Vec::new(),
        }
    }

    /// The error says what is wrong with `bytes`.
    pub(super) fn parse_json(bytes: &[u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Version {
            format: u32,
        }
        check_list_length("it", bytes.len())?;
        let describe_error = |error: serde_json::Error| {
            format!("it is not the index of an archive: {:.200}", error.to_string())
        };
        let Version { format } = serde_json::from_slice(bytes).map_err(describe_error)?;
        if format != FORMAT_VERSION {
            return Err(format!(
                "format is {format}, but this release reads only {FORMAT_VERSION}; install a later release"
            ));
        }
        let index: Self = serde_json::from_slice(bytes).map_err(describe_error)?;
        let last_heights = index.files.iter().map(|file| file.last_height);
        let heights = Vec::from_iter([index.first_height - 1].into_iter().chain(last_heights));
        let is_consistent = index.first_height > Height(0)
            && index.height.0 <= u32::MAX.into()
            && heights.is_sorted_by(|lower, upper| lower < upper)
            && heights.last() == Some(&index.height);
        is_consistent
            .then_some(index)
            .ok_or("files do not ascend from first_height to height".into())
    }

    /// The first height of the file at `file_index`.
    pub(super) fn get_first_height(&self, file_index: usize) -> Height {
        (file_index.checked_sub(1)).map_or(self.first_height, |at| self.files[at].last_height + 1)
    }
}

/// A block's row in the table of its file. Its three records are adjacent: the fingerprints, the body
/// and, unless it is empty, the proof.
#[derive(Clone, Copy, Encode, Decode)]
pub(super) struct TableRow {
    pub header: BlockHeader,
    pub fingerprints_offset: u64,
    pub body_offset: u64,
    pub proof_offset: u64,
    pub end_offset: u64,
}

impl TableRow {
    pub(super) fn list_offsets(&self) -> [u64; 4] {
        [self.fingerprints_offset, self.body_offset, self.proof_offset, self.end_offset]
    }

    /// Fails if the records, whose offsets ascend, exceed those of any block with this header.
    pub(super) fn check_length(&self) -> Result<(), String> {
        let BlockHeader { height, payment_count, .. } = self.header;
        let entry_count = u64::from(payment_count.min(ChainParameters::MAX_BLOCK_PAYMENTS));
        let max_length = MAX_HANDOVER_BYTES as u64 + entry_count * MAX_ENTRY_BYTES;
        let length = self.end_offset - self.fingerprints_offset;
        (length <= max_length).then_some(()).ok_or_else(|| {
            format!(
                "the records of block {height} have {length} bytes, expected at most {max_length}"
            )
        })
    }

    pub(super) fn get_proof_offsets(&self) -> Range<u64> {
        self.proof_offset..self.end_offset
    }
}

/// The part of `id` by which a look-up finds its block. The first four bytes are the expiry slot.
pub(super) fn get_fingerprint(id: &PaymentId) -> [u8; 4] {
    std::array::from_fn(|index| id.0[4 + index])
}

pub(super) fn compute_fingerprints(block: &Block, chain_id: &Hash) -> Vec<u8> {
    let ids = block.payments.iter().map(|payment| payment.compute_id(chain_id));
    Vec::from_iter(ids.map(|id| get_fingerprint(&id))).into_flattened()
}

/// The records of `block`, which start at `offset` of their file, and its row.
pub(super) fn encode_block(
    block: &Block,
    proof: Option<&CertifiedCheckpoint>,
    chain_id: &Hash,
    offset: u64,
) -> (Vec<u8>, TableRow) {
    let mut bytes = Vec::new();
    record::append_record(&mut bytes, |output| {
        output.extend(compute_fingerprints(block, chain_id))
    });
    let body_offset = offset + bytes.len() as u64;
    record::append_record(&mut bytes, |output| {
        output.extend((block.payments.len() as u32).to_le_bytes());
        let entries = (block.payments.iter().zip(&block.outcomes))
            .map(|(payment, outcome)| (payment, [None; 2], outcome.to_byte()));
        entry_codec::append_run(output, entries);
        block.change.iter().for_each(|change| change.ssz_append(output));
    });
    let proof_offset = offset + bytes.len() as u64;
    bytes.extend(proof.map(record::encode_value).unwrap_or_default());
    let (header, end_offset) = (block.header, offset + bytes.len() as u64);
    (bytes, TableRow { header, fingerprints_offset: offset, body_offset, proof_offset, end_offset })
}

/// The block of `header` from the `payload` of a body record; `None` unless `header` commits to it.
pub(super) fn decode_body(header: BlockHeader, payload: &[u8]) -> Option<Block> {
    let (count, mut rest) = payload.split_first_chunk()?;
    let payment_count =
        Some(u32::from_le_bytes(*count)).filter(|it| *it <= header.payment_count)?;
    let run = ParsedRun::take_from(&mut rest, payment_count as usize)?;
    let block = Block {
        header,
        outcomes: Decode::from_ssz_bytes(&run.outcome_bytes).ok()?,
        payments: run.complete_entries(Vec::new()),
        change: if rest.is_empty() { None } else { Some(Decode::from_ssz_bytes(rest).ok()?) },
    };
    block.has_committed_body().then_some(block)
}
