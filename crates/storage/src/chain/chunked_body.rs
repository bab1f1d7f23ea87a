//! The body of a block file: a record with the end of each chunk, and then the chunks.
//!
//! A chunk is the [run](crate::entry_codec) of 32 entries, which is one subtree of `payments_root`,
//! and a CRC-32 of it that starts from the chunk's index. So every partial read is verified.

use std::ops::Range;

use slotfin_types::{Block, Outcome, Payment, merkle};
use ssz::Encode as _;

use crate::{
    DataDirectory, DiskFile, Result, StorageError,
    account_keys::PartyIndexes,
    entry_codec::{self, ParsedRun},
    record,
};

pub(super) const CHUNK_PAYMENT_COUNT: u32 = 1 << merkle::CHUNK_DEPTH;
const END_BYTES: usize = size_of::<u32>();
/// A whole body is read through a buffer of this many chunks, which stays in the cache.
const CHUNKS_PER_READ: usize = 64;

fn compute_checksum(chunk_index: u32, run: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(chunk_index);
    hasher.update(run);
    hasher.finalize().to_le_bytes()
}

/// Appends the body of `block`, and returns the size of its chunks.
pub(super) fn append_body(output: &mut Vec<u8>, block: &Block, parties: &[PartyIndexes]) -> u32 {
    let chunk_count = block.payments.len().div_ceil(CHUNK_PAYMENT_COUNT as usize);
    let table_offset = output.len();
    let first_offset = table_offset + record::get_record_bytes(END_BYTES * chunk_count) as usize;
    output.resize(first_offset, 0);
    let outcome_bytes = block.outcomes.as_ssz_bytes();
    let mut entries = (block.payments.iter().zip(parties).zip(outcome_bytes))
        .map(|((payment, indexes), outcome)| (payment, *indexes, outcome));
    let chunk_ends = Vec::from_iter((0..chunk_count as u32).map(|chunk_index| {
        let start = output.len();
        entry_codec::append_run(output, entries.by_ref().take(CHUNK_PAYMENT_COUNT as usize));
        output.extend(compute_checksum(chunk_index, &output[start..]));
        (output.len() - first_offset) as u32
    }));
    output[table_offset..first_offset].copy_from_slice(&record::encode_value(&chunk_ends));
    (output.len() - first_offset) as u32
}

/// The position of the body in its file.
#[derive(Clone, Copy)]
pub(crate) struct ChunkedBody {
    pub offset: u64,
    pub payment_count: u32,
    pub chunk_bytes: u32,
}

impl ChunkedBody {
    fn get_chunk_count(&self) -> u32 {
        self.payment_count.div_ceil(CHUNK_PAYMENT_COUNT)
    }

    fn get_first_offset(&self) -> u64 {
        self.offset + record::get_record_bytes(END_BYTES * self.get_chunk_count() as usize)
    }

    pub(super) fn get_end_offset(&self) -> u64 {
        self.get_first_offset() + u64::from(self.chunk_bytes)
    }

    fn make_error(&self, file: &dyn DiskFile, chunk_index: u32, defect: &str) -> StorageError {
        record::make_corruption_error(
            file,
            self.offset,
            &format!("{defect} in chunk {chunk_index}"),
        )
    }

    /// Passes the index and the verified run of each of the chunks at `indexes` to `handle_run`.
    fn read_runs(
        &self,
        file: &dyn DiskFile,
        indexes: Range<u32>,
        mut handle_run: impl FnMut(u32, &[u8]) -> Result<()>,
    ) -> Result<()> {
        for first in indexes.clone().step_by(CHUNKS_PER_READ) {
            let count = CHUNKS_PER_READ.min((indexes.end - first) as usize);
            // The record's length precedes the first end, in the position of the first start.
            let offset = self.offset + (END_BYTES * first as usize) as u64;
            let mut bounds: Vec<u32> = record::decode_payload(
                file,
                offset,
                &file.read_at(offset, END_BYTES * (count + 1))?,
            )?;
            bounds[0] = if first == 0 { 0 } else { bounds[0] };
            if !bounds.is_sorted() || bounds[count] > self.chunk_bytes {
                return Err(self.make_error(file, first, "has a wrong offset"));
            }
            let offset = self.get_first_offset() + u64::from(bounds[0]);
            let bytes = file.read_at(offset, (bounds[count] - bounds[0]) as usize)?;
            for (index, pair) in (first..).zip(bounds.windows(2)) {
                let chunk = &bytes[(pair[0] - bounds[0]) as usize..(pair[1] - bounds[0]) as usize];
                match chunk.split_last_chunk() {
                    Some((run, checksum)) if compute_checksum(index, run) == *checksum => {
                        handle_run(index, run)?
                    }
                    _ => return Err(self.make_error(file, index, "has a wrong checksum")),
                }
            }
        }
        Ok(())
    }

    fn verify_table(&self, file: &dyn DiskFile) -> Result<()> {
        record::read_sized_payload(file, self.offset, END_BYTES * self.get_chunk_count() as usize)
            .map(drop)
    }

    /// Verifies every checksum, which needs no account key.
    pub(super) fn verify_checksums(&self, file: &dyn DiskFile) -> Result<()> {
        self.verify_table(file)?;
        self.read_runs(file, 0..self.get_chunk_count(), |_, _| Ok(()))
    }

    /// The payments and outcomes at `indexes`, which lie within the block. A read of all of them verifies
    /// every checksum.
    pub(super) fn read_part(
        &self,
        file: &dyn DiskFile,
        directory: &DataDirectory,
        indexes: Range<u32>,
    ) -> Result<(Vec<Payment>, Vec<Outcome>)> {
        if indexes == (0..self.payment_count) {
            self.verify_table(file)?;
        }
        let (mut payments, mut outcome_bytes) = (Vec::with_capacity(indexes.len()), Vec::new());
        let chunks = indexes.start / CHUNK_PAYMENT_COUNT..indexes.end.div_ceil(CHUNK_PAYMENT_COUNT);
        self.read_runs(file, chunks, |chunk_index, mut bytes| {
            let start = chunk_index * CHUNK_PAYMENT_COUNT;
            let count = CHUNK_PAYMENT_COUNT.min(self.payment_count - start);
            let run = ParsedRun::take_from(&mut bytes, count as usize)
                .ok_or_else(|| self.make_error(file, chunk_index, "is malformed"))?;
            let keys = (directory.find_keys(&run.indexes, run.key_checksum)?)
                .ok_or_else(|| StorageError::UnknownAccounts(file.get_path().into()))?;
            let selected = indexes.start.saturating_sub(start) as usize
                ..count.min(indexes.end - start) as usize;
            outcome_bytes.extend_from_slice(&run.outcome_bytes[selected.clone()]);
            payments.extend_from_slice(&run.complete_entries(keys)[selected]);
            Ok(())
        })?;
        Ok((payments, record::decode_payload(file, self.offset, &outcome_bytes)?))
    }
}
