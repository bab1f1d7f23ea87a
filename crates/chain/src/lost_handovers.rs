//! Rebuilds a corrupt or deleted handover from its terminal block, which holds all of its parts.

use slotfin_storage::{ChainReader, HistoryError};
use slotfin_types::{Epoch, Height};

use crate::{ChainError, EpochRegistry};

/// Saves the handover that ends the latest epoch of `epochs` and enters the next one, if `reader`
/// has the terminal block with its own proof. Returns whether it did.
pub(crate) fn rebuild_handover(
    epochs: &EpochRegistry,
    reader: &ChainReader,
) -> Result<bool, ChainError> {
    let spec = epochs.get_sets().get_latest();
    let height = find_last_height(reader, spec.epoch, spec.get_anchor_header().height);
    if !has_change(reader, height) {
        return Ok(false);
    }
    let (Ok(block), Some(proof)) = (reader.read_block(height), reader.read_own_proof(height))
    else {
        return Ok(false);
    };
    let next_spec = epochs.end_epoch(&block, &proof)?;
    Ok(next_spec.is_some_and(|spec| epochs.get_sets().append_spec(spec)))
}

/// Reads only the last leaf: before the state is loaded, each key of a block costs a disk read.
fn has_change(reader: &ChainReader, height: Height) -> bool {
    let leaf_count = reader.read_header(height).map_or(0, |header| header.payment_count as usize);
    let last_leaf = reader.read_unverified_part(height, leaf_count.saturating_sub(1)..leaf_count);
    last_leaf.is_ok_and(|part| part.change.is_some())
}

/// The highest height, from `low` on, whose nearest finality proof is not of an epoch after `epoch`.
fn find_last_height(reader: &ChainReader, epoch: Epoch, mut low: Height) -> Height {
    let is_in_epoch = |height| match reader.find_map_proof(height, Some) {
        Ok(path) => path.finality.checkpoint.round.to_epoch() <= epoch,
        Err(error) => error == HistoryError::Pruned,
    };
    let mut high = reader.get_tip().height;
    if is_in_epoch(high) {
        return high;
    }
    while low + 1 < high {
        let middle = Height(low.0.midpoint(high.0));
        match is_in_epoch(middle) {
            true => low = middle,
            false => high = middle,
        }
    }
    low
}
