//! Builds receipts from an archive. An id names its expiry slot, so 151 blocks at most can hold it.

use std::{ops::RangeInclusive, sync::Arc};

use slotfin_types::{
    Block, BlockHeader, Epoch, Height, MAX_EXPIRY_SLOTS, PaymentId, Receipt, Slot,
};

use super::{Archive, ArchiveFile};
use crate::{Result, StorageError};

impl Archive {
    /// The receipt of `id`, with all handovers that lead to its epoch. Its signatures are unverified.
    /// `None` does not show that the payment failed, because an archive is untrusted and incomplete.
    pub fn build_receipt(&self, id: &PaymentId) -> Result<Option<Receipt>> {
        let slots = id.get_expiry_slot() - MAX_EXPIRY_SLOTS..=id.get_expiry_slot();
        let (index, mut height) = (self.get_index(), self.find_file_height(*slots.end()));
        // A damaged block or file matters only if no other one holds the payment.
        let mut first_error = None;
        while height >= index.first_height {
            match self.search_file(height, &slots, id, &mut first_error) {
                Ok(None) => {}
                Err(error) if self.is_file_failure(&error) => _ = first_error.get_or_insert(error),
                result => return result,
            }
            height = self.find_first_height(height) - 1;
            if height >= index.first_height && self.find_last_slot(height) < *slots.start() {
                break;
            }
        }
        first_error.map_or(Ok(None), Err)
    }

    /// Looks for `id` in the blocks of `slots` that the file of `height` has.
    fn search_file(
        &self,
        height: Height,
        slots: &RangeInclusive<Slot>,
        id: &PaymentId,
        first_error: &mut Option<StorageError>,
    ) -> Result<Option<Receipt>> {
        let mut file = self.open_file(height)?;
        let headers = file.list_headers();
        for (position, header) in headers.iter().enumerate().rev() {
            match slots.contains(&header.slot).then(|| self.find_payment(&mut file, header, id)) {
                Some(Ok(Some((block, payment_index)))) => {
                    return self.prove_payment(file, &headers[position..], &block, payment_index);
                }
                Some(Err(error)) if error.is_unreadable() => _ = first_error.get_or_insert(error),
                Some(Err(error)) => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    fn find_payment(
        &self,
        file: &mut ArchiveFile,
        header: &BlockHeader,
        id: &PaymentId,
    ) -> Result<Option<(Block, u32)>> {
        if !file.may_hold_id(header.height, id)? {
            return Ok(None);
        }
        let (block, chain_id) = (file.read_block(header.height)?.0, self.get_index().chain_id);
        let position = block.payments.iter().position(|entry| entry.compute_id(&chain_id) == *id);
        Ok(position.map(|position| (block, position as u32)))
    }

    /// `headers` lead from `block` to the end of `file`.
    fn prove_payment(
        &self,
        mut file: ArchiveFile,
        headers: &[BlockHeader],
        block: &Block,
        payment_index: u32,
    ) -> Result<Option<Receipt>> {
        for (position, header) in headers.iter().enumerate() {
            let Some(proof) = file.read_proof(header.height)? else { continue };
            let epochs = (0..proof.checkpoint.round.to_epoch().0).map(Epoch);
            let handovers = epochs.map(|epoch| self.read_handover(epoch)).collect::<Result<_>>()?;
            let receipt = Receipt::from_block(
                self.get_index().chain_id,
                block,
                payment_index,
                headers[..=position].to_vec(),
                Arc::unwrap_or_clone(proof.certificate),
            );
            return Ok(receipt.map(|receipt| Receipt { handovers, ..receipt }));
        }
        Err(file.create_error("its last block has no finality proof".into()))
    }
}
