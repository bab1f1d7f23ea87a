//! The summary and the body of a block file up to data format 3. The body is one record with the
//! SSZ block: the header, two list offsets, the payments, and one byte for each outcome.

use std::ops::Range;

use slotfin_types::{Block, BlockHeader, Outcome, Payment};
use ssz::Encode;

use crate::{DiskFile, Result, error::fall_back_to_earlier_format, record};

/// The header and the expiry bits.
type Summary = (BlockHeader, [u8; 32]);

/// The summary, with the size of the change of a terminal block.
pub(crate) fn read_summary(file: &dyn DiskFile) -> Result<(Summary, Option<u32>)> {
    fall_back_to_earlier_format(record::read_value(file, 0).map(|summary| (summary, None)), || {
        let (summary, change_bytes) = record::read_value(file, 0)?;
        Ok((summary, Some(change_bytes)))
    })
}

/// The position of the body in its file.
#[derive(Clone, Copy)]
pub(crate) struct SszBody {
    offset: u64,
    payment_count: u32,
}

fn get_payment_offset(payment_index: u32) -> usize {
    BlockHeader::ssz_fixed_len()
        + 2 * ssz::BYTES_PER_LENGTH_OFFSET
        + payment_index as usize * Payment::ENCODED_BYTES
}

impl SszBody {
    pub(crate) fn new(payment_count: u32, is_terminal: bool) -> Self {
        let summary_bytes = Summary::ssz_fixed_len() + usize::from(is_terminal) * size_of::<u32>();
        Self { offset: record::get_record_bytes(summary_bytes), payment_count }
    }

    fn get_payload_bytes(&self) -> usize {
        get_payment_offset(self.payment_count) + self.payment_count as usize
    }

    pub(crate) fn get_end_offset(&self) -> u64 {
        self.offset + record::get_record_bytes(self.get_payload_bytes())
    }

    pub(crate) fn read_payload(&self, file: &dyn DiskFile) -> Result<Vec<u8>> {
        record::read_sized_payload(file, self.offset, self.get_payload_bytes())
    }

    /// The block, without its change.
    pub(crate) fn read_block(&self, file: &dyn DiskFile) -> Result<Block> {
        record::decode_payload(file, self.offset, &self.read_payload(file)?)
    }

    /// The payments and outcomes at `indexes`. No checksum covers them, so the caller verifies them.
    pub(crate) fn read_part(
        &self,
        file: &dyn DiskFile,
        indexes: Range<u32>,
    ) -> Result<(Vec<Payment>, Vec<Outcome>)> {
        let outcome_offset = get_payment_offset(self.payment_count) + indexes.start as usize;
        let payment_bytes = indexes.len() * Payment::ENCODED_BYTES;
        Ok((
            self.read_list(file, get_payment_offset(indexes.start), payment_bytes)?,
            self.read_list(file, outcome_offset, indexes.len())?,
        ))
    }

    fn read_list<T: ssz::Decode>(
        &self,
        file: &dyn DiskFile,
        offset_in_block: usize,
        length: usize,
    ) -> Result<Vec<T>> {
        let offset = self.offset + record::PAYLOAD_OFFSET + offset_in_block as u64;
        record::decode_payload(file, offset, &file.read_at(offset, length)?)
    }
}
