//! The first record of a block file, from which the offsets of all others follow.

use slotfin_types::{Block, BlockHeader, PaymentId, Slot};
use ssz::Encode;

use super::{
    chunked_body::ChunkedBody,
    payment_index::{BucketIndex, get_key},
};
use crate::{
    DiskFile, Result,
    error::fall_back_to_earlier_format,
    legacy::{
        sorted_index::RunLayout,
        ssz_body::{self, SszBody},
    },
    record,
};

/// The header, the expiry bits, the size of the chunks, and the size of the change or 0.
type StoredSummary = (BlockHeader, [u8; 32], u32, u32);

/// Has bit `expiry_slot % 256` set for each payment of a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ExpiryBits(pub [u8; 32]);

impl ExpiryBits {
    pub(crate) fn from_block(block: &Block) -> Self {
        let mut bits = [0; 32];
        for payment in &block.payments {
            bits[payment.expiry_slot as usize / 8 % 32] |= 1 << (payment.expiry_slot % 8);
        }
        Self(bits)
    }

    pub(crate) fn may_contain(&self, expiry_slot: Slot) -> bool {
        self.0[expiry_slot.0 as usize / 8 % 32] & 1 << (expiry_slot.0 % 8) != 0
    }
}

/// The body and the payment index of a file.
#[derive(Clone, Copy)]
pub(crate) enum Layout {
    Chunked(ChunkedBody, BucketIndex),
    Legacy(SszBody, RunLayout),
}

#[derive(Clone, Copy)]
pub(crate) struct BlockSummary {
    pub header: BlockHeader,
    pub expiry_bits: ExpiryBits,
    /// The size of the change of a terminal block.
    pub change_bytes: Option<u32>,
    /// `None` in the file of an earlier release.
    chunk_bytes: Option<u32>,
}

impl BlockSummary {
    pub(super) fn get_record_bytes() -> u64 {
        record::get_record_bytes(StoredSummary::ssz_fixed_len())
    }

    pub(super) fn encode_record(block: &Block, chunk_bytes: u32) -> Vec<u8> {
        let change_bytes = block.change.as_ref().map_or(0, |signed| signed.ssz_bytes_len() as u32);
        record::encode_value(&(
            block.header,
            ExpiryBits::from_block(block).0,
            chunk_bytes,
            change_bytes,
        ))
    }

    /// The length of the record tells the formats apart.
    pub(super) fn read_record(file: &dyn DiskFile) -> Result<Self> {
        let result = record::read_value::<StoredSummary>(file, 0).map(
            |(header, bits, chunk_bytes, change_bytes)| {
                ((header, bits), Some(chunk_bytes), Some(change_bytes).filter(|count| *count > 0))
            },
        );
        let ((header, bits), chunk_bytes, change_bytes) =
            fall_back_to_earlier_format(result, || {
                let (summary, change_bytes) = ssz_body::read_summary(file)?;
                Ok((summary, None, change_bytes))
            })?;
        Ok(Self { header, expiry_bits: ExpiryBits(bits), change_bytes, chunk_bytes })
    }

    /// The number of payments, which the header's count exceeds by one in a terminal block.
    pub(crate) fn get_payment_count(&self) -> u32 {
        self.header.payment_count.saturating_sub(self.change_bytes.is_some().into())
    }

    pub(crate) fn get_layout(&self) -> Layout {
        let (payment_count, entry_count) =
            (self.get_payment_count(), self.get_payment_count() as usize);
        match self.chunk_bytes {
            Some(chunk_bytes) => {
                let body =
                    ChunkedBody { offset: Self::get_record_bytes(), payment_count, chunk_bytes };
                Layout::Chunked(body, BucketIndex { offset: body.get_end_offset(), entry_count })
            }
            None => {
                let body = SszBody::new(payment_count, self.change_bytes.is_some());
                Layout::Legacy(body, RunLayout { offset: body.get_end_offset(), entry_count })
            }
        }
    }

    pub(crate) fn compute_filter_key(&self, id: &PaymentId) -> u64 {
        match self.get_layout() {
            Layout::Chunked(_, index) => index.compute_filter_key(id),
            Layout::Legacy(..) => get_key(id),
        }
    }

    /// The offsets of the payment index. The change of a terminal block follows it.
    pub(crate) fn get_index_offsets(&self) -> std::ops::Range<u64> {
        match self.get_layout() {
            Layout::Chunked(_, index) => index.offset..index.get_end_offset(),
            Layout::Legacy(_, index) => index.offset..index.get_end_offset(),
        }
    }

    pub(crate) fn get_proof_offset(&self) -> u64 {
        let change_record_bytes =
            self.change_bytes.map(|count| record::get_record_bytes(count as usize));
        self.get_index_offsets().end + change_record_bytes.unwrap_or(0)
    }
}
