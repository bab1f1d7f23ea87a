//! Encodes a block file through a buffer that stays in the cache, so that a large block is never
//! copied whole, and the disk writes one part while the next is encoded.

use slotfin_types::{Block, BlockHeader, Hash, Payment, PaymentId};
use ssz::Encode as _;

use super::{block_file::BlockSummary, payment_index};
use crate::{DiskFile, Result, StorageError, record};

const PAYMENTS_PER_WRITE: usize = 2_048;
const WRITEBACK_INTERVAL_BYTES: u64 = 4 << 20;
/// From this size on, a second thread builds the payment index meanwhile.
const MIN_PARALLEL_PAYMENTS: usize = 32_768;

/// A block with the ids of its payments, where the caller has them.
#[derive(Clone, Copy)]
pub(crate) struct BlockContents<'a> {
    pub block: &'a Block,
    pub ids: Option<&'a [PaymentId]>,
}

impl<'a> From<&'a Block> for BlockContents<'a> {
    fn from(block: &'a Block) -> Self {
        Self { block, ids: None }
    }
}

impl BlockContents<'_> {
    /// Writes the block's file, without a proof. The caller fsyncs it.
    pub(crate) fn write_file(self, file: &dyn DiskFile, chain_id: &Hash) -> Result<()> {
        let mut unsubmitted = 0..0;
        self.encode_file(chain_id, |bytes| {
            file.write_at(unsubmitted.end, bytes)?;
            unsubmitted.end += bytes.len() as u64;
            // The last page is left out, because the next write changes it again.
            let end = unsubmitted.end - unsubmitted.end % WRITEBACK_INTERVAL_BYTES;
            if end > unsubmitted.start {
                file.start_writeback(std::mem::replace(&mut unsubmitted.start, end)..end);
            }
            Ok(())
        })
    }

    /// Passes consecutive parts of the block's file, without a proof, to `write_bytes`.
    pub(crate) fn encode_file(
        self,
        chain_id: &Hash,
        mut write_bytes: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (block, summary) = (self.block, BlockSummary::new(self.block));
        let BlockHeader { height, payment_count, .. } = block.header;
        let id_count = self.ids.map_or(block.payments.len(), <[_]>::len);
        let lengths = [block.payments.len(), block.outcomes.len(), id_count];
        if lengths != [summary.get_payment_count() as usize; 3] {
            return Err(StorageError::InvalidRequest(format!(
                "block {height} has payment_count {payment_count}, but {lengths:?} payments, \
                 outcomes and ids"
            )));
        }
        std::thread::scope(|scope| {
            let encode_index = move || self.encode_index(chain_id);
            let index_thread = (block.payments.len() >= MIN_PARALLEL_PAYMENTS)
                .then(|| std::thread::Builder::new().spawn_scoped(scope, encode_index).ok());
            let mut bytes = encode_body(block, &summary, &mut write_bytes)?;
            let index = index_thread.flatten().and_then(|thread| thread.join().ok());
            bytes.append(&mut index.unwrap_or_else(encode_index));
            bytes.extend(block.change.iter().flat_map(record::encode_value));
            write_bytes(&bytes)
        })
    }

    /// The records of the payment index.
    pub(crate) fn encode_index(self, chain_id: &Hash) -> Vec<u8> {
        let Block { payments, outcomes, .. } = self.block;
        payment_index::encode_run(outcomes, |index| match self.ids {
            Some(ids) => ids[index],
            None => payments[index].compute_id(chain_id),
        })
    }
}

/// Encodes the records of the summary and of the SSZ block. Returns the last, unwritten bytes.
fn encode_body(
    block: &Block,
    summary: &BlockSummary,
    write_bytes: &mut impl FnMut(&[u8]) -> Result<()>,
) -> Result<Vec<u8>> {
    let mut bytes = summary.encode_record();
    let (mut checksum, mut record_start) = (crc32fast::Hasher::new(), bytes.len());
    (summary.get_block_bytes() as u32, block.header).ssz_append(&mut bytes);
    for payment_index in [0, summary.get_payment_count()] {
        (BlockSummary::get_payment_offset(payment_index) as u32).ssz_append(&mut bytes);
    }
    for payments in block.payments.chunks(PAYMENTS_PER_WRITE) {
        bytes.reserve(payments.len() * Payment::ENCODED_BYTES);
        payments.iter().for_each(|payment| payment.ssz_append(&mut bytes));
        if payments.len() == PAYMENTS_PER_WRITE {
            checksum.update(&bytes[std::mem::take(&mut record_start)..]);
            write_bytes(&bytes)?;
            bytes.clear();
        }
    }
    bytes.extend(block.outcomes.iter().map(|outcome| outcome.to_byte()));
    checksum.update(&bytes[record_start..]);
    bytes.extend(checksum.finalize().to_le_bytes());
    Ok(bytes)
}
