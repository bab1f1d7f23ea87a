//! Rebuilds the state at the finalized tip of a stopped node, and verifies it against the chain.

use std::sync::Arc;

use slotfin_ledger::{FinalizedState, Ledger, Seed};
use slotfin_storage::{ChainReader, DataDirectory, SnapshotStore};
use slotfin_types::{Height, ValidatorSets};

use crate::restore::load_snapshot;

/// A ledger at the tip of `reader`, whose finality the caller verifies. It starts from the newest usable
/// snapshot below the tip, or else from genesis: only a block's child commits to the block's state.
pub fn rebuild_final_state(
    sets: &ValidatorSets,
    directory: &DataDirectory,
    reader: &ChainReader,
    seed: Seed,
    load_genesis_state: impl FnOnce() -> Result<FinalizedState, String>,
) -> Result<Ledger, String> {
    let snapshots = SnapshotStore::open_read_only(directory);
    let heights = snapshots.list_heights().map_err(|error| error.to_string())?;
    let states = (heights.into_iter().filter(|height| *height < reader.get_tip().height))
        .filter_map(|height| load_snapshot(&snapshots, height, seed, &Default::default()));
    let mut first_error = None;
    for state in states {
        match execute_to_tip(Ledger::new(sets.clone(), state), reader) {
            Ok(ledger) => return Ok(ledger),
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    execute_to_tip(Ledger::new(sets.clone(), load_genesis_state()?), reader).map_err(|error| {
        let error = first_error
            .unwrap_or_else(|| format!("no snapshot below the tip is usable, and {error}"));
        match snapshots.take_read_failure().or_else(|| reader.take_read_failure()) {
            Some(failure) => format!("{error}; {failure}"),
            None => error,
        }
    })
}

fn execute_to_tip(mut ledger: Ledger, reader: &ChainReader) -> Result<Ledger, String> {
    let heights = ledger.get_finalized_header().height.0 + 1..=reader.get_tip().height.0;
    for height in heights.map(Height) {
        let block = (reader.read_block(height))
            .map_err(|error| format!("block {height} is unavailable: {error}"))?;
        (ledger.import_block(Arc::new(block)))
            .and_then(|executed| ledger.finalize_block(&executed.root))
            .map_err(|error| format!("block {height} does not execute: {error}"))?;
    }
    Ok(ledger)
}
