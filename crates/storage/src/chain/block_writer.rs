//! Encodes and writes a block file.

use slotfin_types::{Block, BlockHeader, PaymentId};

use super::{block_summary::BlockSummary, chunked_body, payment_index::BucketIndex};
use crate::{DataDirectory, DiskFile, Result, StorageError, account_keys::PartyIndexes, record};

/// The disk writes a part of this size while the next is copied.
const WRITE_BYTES: usize = 4 << 20;
/// From this size on, a second thread builds the payment index meanwhile.
const MIN_PARALLEL_PAYMENTS: usize = 32_768;
const EXPECTED_PAYMENT_BYTES: usize = 100;

/// A block with the ids of its payments, where the caller has them.
#[derive(Clone, Copy)]
pub(crate) struct BlockContents<'a> {
    pub block: &'a Block,
    pub ids: Option<&'a [PaymentId]>,
    /// See [`DataDirectory::index_block`].
    pub known_parties: &'a [PartyIndexes],
}

impl<'a> From<&'a Block> for BlockContents<'a> {
    fn from(block: &'a Block) -> Self {
        Self { block, ids: None, known_parties: &[] }
    }
}

impl BlockContents<'_> {
    /// Writes the block's file, without a proof. The caller fsyncs it.
    pub(crate) fn write_file(self, file: &dyn DiskFile, directory: &DataDirectory) -> Result<()> {
        let bytes = self.encode_file(directory)?;
        for (offset, part) in (0..).step_by(WRITE_BYTES).zip(bytes.chunks(WRITE_BYTES)) {
            file.write_at(offset, part)?;
            if part.len() == WRITE_BYTES {
                file.start_writeback(offset..offset + WRITE_BYTES as u64);
            }
        }
        Ok(())
    }

    fn encode_file(self, directory: &DataDirectory) -> Result<Vec<u8>> {
        let (block, entry_count) = (self.block, self.block.payments.len());
        let BlockHeader { height, payment_count, .. } = block.header;
        let id_count = self.ids.map_or(entry_count, <[_]>::len);
        if !block.has_committed_lengths() || id_count != entry_count {
            let lengths = [entry_count, block.outcomes.len(), id_count];
            return Err(StorageError::InvalidRequest(format!(
                "block {height} has payment_count {payment_count}, but {lengths:?} payments, \
                 outcomes and ids"
            )));
        }
        let encode_index = move || {
            BucketIndex { offset: 0, entry_count }.encode_records(|index| match self.ids {
                Some(ids) => ids[index],
                None => block.payments[index].compute_id(&directory.chain_id),
            })
        };
        Ok(std::thread::scope(|scope| {
            let index_thread = (entry_count >= MIN_PARALLEL_PAYMENTS)
                .then(|| std::thread::Builder::new().spawn_scoped(scope, encode_index).ok());
            let mut bytes = Vec::with_capacity(EXPECTED_PAYMENT_BYTES * entry_count);
            bytes.resize(BlockSummary::get_record_bytes() as usize, 0);
            let chunk_bytes = chunked_body::append_body(
                &mut bytes,
                block,
                &directory.index_block(block, self.known_parties),
            );
            let summary = BlockSummary::encode_record(block, chunk_bytes);
            bytes[..summary.len()].copy_from_slice(&summary);
            let index = index_thread.flatten().and_then(|thread| thread.join().ok());
            bytes.append(&mut index.unwrap_or_else(encode_index));
            bytes.extend(block.change.iter().flat_map(record::encode_value));
            bytes
        }))
    }
}
