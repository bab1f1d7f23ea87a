//! Reads an archive. It verifies checksums, links within a file and each body against its header. The
//! caller decides whether a header is of its chain, and verifies signatures.

use std::{io::ErrorKind, ops::Range};

use sha2::{Digest as _, Sha256};
use slotfin_types::{
    AccountKey, Block, BlockHeader, CertifiedCheckpoint, Epoch, Genesis, Handover, Hash, Height,
    PaymentId, Slot,
};
use ssz::Decode;

use super::{
    ArchiveIndex, ArchiveSource,
    format::{self, INDEX_PATH, MAX_HANDOVER_BYTES, MAX_LIST_BYTES, TableRow},
};
use crate::{Result, StorageError, record};

/// No node reads that file.
const MAX_GENESIS_BYTES: usize = 256 << 20;
/// A descending scan gets this much of the lower blocks with each read.
const READ_AHEAD_BYTES: u64 = 4 << 20;
/// The opening balances can have gigabytes.
const ACCOUNTS_READ_BYTES: usize = 4 << 20;

/// An archive as its index described it when it was opened.
pub struct Archive {
    source: Box<dyn ArchiveSource>,
    index: ArchiveIndex,
}

/// One file of blocks, with its table.
pub struct ArchiveFile<'a> {
    archive: &'a Archive,
    path: String,
    rows: Vec<TableRow>,
    read_ahead_bytes: u64,
    /// The offset and the bytes of the last read.
    buffer: (u64, Vec<u8>),
}

impl Archive {
    /// Reads the index. Fails if the archive has an unknown format, or another chain than `chain_id`.
    pub fn open(source: Box<dyn ArchiveSource>, chain_id: Option<Hash>) -> Result<Self> {
        let create_error =
            |defect| StorageError::from_corruption(source.describe_path(INDEX_PATH), defect);
        let index = ArchiveIndex::parse_json(&source.read_file(INDEX_PATH, MAX_LIST_BYTES + 1)?)
            .map_err(create_error)?;
        if let Some(expected) = chain_id.filter(|expected| *expected != index.chain_id) {
            let found = index.chain_id;
            return Err(create_error(format!(
                "the archive is of chain {found}, expected {expected}"
            )));
        }
        Ok(Self { source, index })
    }

    /// The index.
    pub fn get_index(&self) -> &ArchiveIndex {
        &self.index
    }

    /// The error for an archive that is intact, but of which `defect` is true.
    pub fn create_error(&self, defect: String) -> StorageError {
        self.create_file_error("", defect)
    }

    fn create_file_error(&self, path: &str, defect: String) -> StorageError {
        StorageError::from_corruption(self.source.describe_path(path), defect)
    }

    /// Whether the other files may be readable after `error`. A server can answer with any status for an
    /// absent or restricted file, so only a failure of the index too shows an outage.
    pub fn is_file_failure(&self, error: &StorageError) -> bool {
        error.is_unreadable() || self.source.read_range(INDEX_PATH, 0, 1).is_ok()
    }

    /// The last height of each file of blocks, descending.
    pub fn list_last_heights(&self) -> impl Iterator<Item = Height> {
        self.index.files.iter().rev().map(|file| file.last_height)
    }

    /// The text of the archive's copy of `genesis.json`.
    pub fn read_genesis(&self) -> Result<Vec<u8>> {
        self.source.read_file(format::GENESIS_PATH, MAX_GENESIS_BYTES)
    }

    /// Fails unless the archive has the opening balances of `genesis`.
    pub fn verify_accounts(&self, genesis: &Genesis) -> Result<()> {
        let account_bytes = size_of::<AccountKey>() + size_of::<u64>();
        let (length, expected) =
            (genesis.account_count * account_bytes as u64, genesis.accounts_hash);
        let path = format::ACCOUNTS_PATH;
        // `None` if the file ends earlier.
        let read_range = |offset, count| match self.source.read_range(path, offset, count) {
            Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::UnexpectedEof => {
                Ok(None)
            }
            result => result.map(Some),
        };
        let create_error = |found: String| {
            let defect = format!("it has {found}, but genesis has accounts_hash {expected}");
            self.create_file_error(path, defect)
        };
        let mut hasher = Sha256::new();
        for offset in (0..length).step_by(ACCOUNTS_READ_BYTES) {
            let bytes = read_range(offset, ACCOUNTS_READ_BYTES.min((length - offset) as usize))?;
            hasher.update(bytes.ok_or_else(|| create_error(format!("less than {length} bytes")))?);
        }
        // A longer file gets another hash.
        hasher.update(read_range(length, 1)?.unwrap_or_default());
        let actual = Hash(hasher.finalize().into());
        (actual == expected).then_some(()).ok_or_else(|| create_error(format!("the hash {actual}")))
    }

    /// The unverified handover that ends `epoch`.
    pub fn read_handover(&self, epoch: Epoch) -> Result<Handover> {
        let path = format::format_handover_path(epoch);
        let bytes = self.source.read_file(&path, MAX_HANDOVER_BYTES)?;
        (record::verify_record(&bytes).and_then(|payload| Handover::from_ssz_bytes(payload).ok()))
            .ok_or_else(|| self.create_file_error(&path, "it is truncated or corrupt".into()))
    }

    fn find_file_index(&self, height: Height) -> usize {
        self.index.files.partition_point(|file| file.last_height < height)
    }

    /// The first height of the file that has `height`.
    pub fn find_first_height(&self, height: Height) -> Height {
        self.index.get_first_height(self.find_file_index(height))
    }

    /// Reads the table of the file that has `height`, which must be one of the archive's.
    pub fn open_file(&self, height: Height) -> Result<ArchiveFile<'_>> {
        let file_index = self.find_file_index(height);
        let (entry, first_height) =
            (self.index.files[file_index], self.index.get_first_height(file_index));
        let row_count = (entry.last_height.0 - first_height.0 + 1) as usize;
        let table_bytes = record::get_record_bytes(row_count * TableRow::ssz_fixed_len());
        let mut file = ArchiveFile {
            archive: self,
            path: format::format_blocks_path(first_height),
            rows: Vec::new(),
            read_ahead_bytes: 0,
            buffer: Default::default(),
        };
        format::check_list_length("its table", table_bytes as usize)
            .map_err(|defect| file.create_error(defect))?;
        let offsets = entry.table_offset..entry.table_offset.saturating_add(table_bytes);
        let rows: Vec<TableRow> = file.read_value(offsets)?;
        let is_linked = |parent: &TableRow, child: &TableRow| {
            child.header.parent_root == parent.header.compute_root()
        };
        let is_valid = (rows.iter().map(|row| row.header.height.0))
            .eq(first_height.0..=entry.last_height.0)
            && rows.is_sorted_by(is_linked)
            && rows.iter().flat_map(TableRow::list_offsets).is_sorted();
        if !is_valid {
            return Err(file.create_error(format!(
                "its table does not list a chain from height {first_height} to {}",
                entry.last_height
            )));
        }
        rows.iter()
            .try_for_each(TableRow::check_length)
            .map_err(|defect| file.create_error(defect))?;
        Ok(ArchiveFile { rows, ..file })
    }

    /// The last slot of the file that has `height`, by the index.
    pub(super) fn find_last_slot(&self, height: Height) -> Slot {
        self.index.files[self.find_file_index(height)].last_slot
    }

    /// The last height of the first file that reaches `slot`, or else that of the archive.
    pub(super) fn find_file_height(&self, slot: Slot) -> Height {
        let files = &self.index.files;
        let file = files.get(files.partition_point(|file| file.last_slot < slot));
        file.map_or(self.index.height, |file| file.last_height)
    }
}

impl ArchiveFile<'_> {
    /// Makes reads cheap that visit the blocks in descending order.
    pub fn with_read_ahead(self) -> Self {
        Self { read_ahead_bytes: READ_AHEAD_BYTES, ..self }
    }

    /// The error for this file, of which `defect` is true.
    pub fn create_error(&self, defect: String) -> StorageError {
        self.archive.create_file_error(&self.path, defect)
    }

    /// The headers, ascending. Each is the child of the previous one.
    pub fn list_headers(&self) -> Vec<BlockHeader> {
        self.rows.iter().map(|row| row.header).collect()
    }

    /// The header at `height`, which must be one of the file's.
    pub fn get_header(&self, height: Height) -> BlockHeader {
        self.get_row(height).header
    }

    fn get_row(&self, height: Height) -> TableRow {
        self.rows[(height.0 - self.rows[0].header.height.0) as usize]
    }

    /// Reads `offsets`, unless the buffer has them.
    fn fill_buffer(&mut self, offsets: Range<u64>) -> Result<&[u8]> {
        let (buffer_offset, buffer_length) = (self.buffer.0, self.buffer.1.len() as u64);
        if offsets.start < buffer_offset || offsets.end > buffer_offset + buffer_length {
            let start = offsets.start.min(offsets.end.saturating_sub(self.read_ahead_bytes));
            let length = (offsets.end - start) as usize;
            if length == 0 {
                return Err(self.create_error(format!("the record at offset {start} is empty")));
            }
            self.buffer = (start, self.archive.source.read_range(&self.path, start, length)?);
        }
        let [start, end] = [offsets.start, offsets.end].map(|at| (at - self.buffer.0) as usize);
        Ok(&self.buffer.1[start..end])
    }

    /// Passes the payload of the record at `offsets` to `decode`. Its `None` means `defect`.
    fn read_record<T>(
        &mut self,
        offsets: Range<u64>,
        defect: &str,
        decode: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let payload = record::verify_record(self.fill_buffer(offsets.clone())?);
        let value = payload.ok_or("has a wrong checksum").and_then(|it| decode(it).ok_or(defect));
        value.map_err(|defect| {
            self.create_error(format!("the record at offset {} {defect}", offsets.start))
        })
    }

    fn read_value<T: Decode>(&mut self, offsets: Range<u64>) -> Result<T> {
        self.read_record(offsets, "is malformed", |payload| T::from_ssz_bytes(payload).ok())
    }

    /// The block at `height`, whose header commits to its body, and its own unverified proof.
    pub fn read_block(&mut self, height: Height) -> Result<(Block, Option<CertifiedCheckpoint>)> {
        let row = self.get_row(height);
        self.fill_buffer(row.fingerprints_offset..row.end_offset)?;
        let defect = format!("is not the body of block {height}");
        let decode = |payload: &[u8]| format::decode_body(row.header, payload);
        let block = self.read_record(row.body_offset..row.proof_offset, &defect, decode)?;
        Ok((block, self.read_proof(height)?))
    }

    /// Fails unless the records of the block at `height` have right checksums.
    pub(super) fn verify_checksums(&mut self, height: Height) -> Result<()> {
        let row = self.get_row(height);
        self.fill_buffer(row.fingerprints_offset..row.end_offset)?;
        let offsets = row.list_offsets();
        let mut records = offsets.windows(2).map(|pair| pair[0]..pair[1]);
        records.try_for_each(|offsets| {
            match offsets == row.get_proof_offsets() && offsets.is_empty() {
                true => Ok(()),
                false => self.read_record(offsets, "", |_| Some(())),
            }
        })
    }

    /// The proof whose checkpoint is the block at `height`, if the file has one.
    pub(super) fn read_proof(&mut self, height: Height) -> Result<Option<CertifiedCheckpoint>> {
        let row = self.get_row(height);
        let decode = |payload: &[u8]| {
            let proof = CertifiedCheckpoint::from_ssz_bytes(payload).ok();
            proof.filter(|proof| proof.checkpoint.root == row.header.compute_root())
        };
        let (offsets, defect) = (row.get_proof_offsets(), format!("is no proof of block {height}"));
        (!offsets.is_empty()).then(|| self.read_record(offsets, &defect, decode)).transpose()
    }

    /// Fails unless the index has the slot of this file's last block, by which a look-up selects files.
    pub fn verify_last_slot(&self) -> Result<()> {
        let BlockHeader { height, slot, .. } = self.rows[self.rows.len() - 1].header;
        let found = self.archive.find_last_slot(height);
        (found == slot).then_some(()).ok_or_else(|| {
            let defect = format!("last_slot of {} is {found}, expected {slot}", self.path);
            self.archive.create_file_error(INDEX_PATH, defect)
        })
    }

    /// Fails unless the fingerprints of `block`, which is from this file, are those of its ids.
    pub fn verify_fingerprints(&mut self, block: &Block) -> Result<()> {
        let row = self.get_row(block.header.height);
        let expected = format::compute_fingerprints(block, &self.archive.index.chain_id);
        let defect = format!("does not list the ids of block {}", block.header.height);
        let decode = |payload: &[u8]| (payload == expected).then_some(());
        self.read_record(row.fingerprints_offset..row.body_offset, &defect, decode)
    }

    /// False only if the block at `height` does not hold `id`.
    pub(super) fn may_hold_id(&mut self, height: Height, id: &PaymentId) -> Result<bool> {
        let (row, fingerprint) = (self.get_row(height), format::get_fingerprint(id));
        let decode = |payload: &[u8]| Some(payload.as_chunks().0.contains(&fingerprint));
        Ok(row.header.payment_count > 0
            && self.read_record(row.fingerprints_offset..row.body_offset, "", decode)?)
    }
}
