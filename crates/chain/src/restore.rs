//! Start-up: loads the newest valid snapshot and replays the finalized blocks after it.
//!
//! If lost files end the replay early, the state stays below the durable tip. That tip is still the
//! one reported, and the core syncs the state to it from peers.

use std::sync::Arc;

use slotfin_ledger::{FinalizedState, Ledger, Seed, SnapshotLoader};
use slotfin_mempool::{PaymentPool, PoolSetup};
use slotfin_storage::{ChainReader, ChainStore, SnapshotStore};
use slotfin_types::{Hash, Height, RestoredChain};

use crate::{
    Chain, ChainError, ChainExecutor, ChainSetup, ChainView, EpochRegistry,
    snapshot_schedule::SnapshotSchedule, stored_proofs::shrink_stored_proofs,
};

/// A longer replay, in snapshot intervals, is replaced by snapshot sync.
const MAX_REPLAY_INTERVALS: u64 = 3;

/// The parts of a started chain.
pub struct OpenedChain {
    /// The core.
    pub chain: Chain,
    /// Runs the core's jobs.
    pub executor: ChainExecutor,
    /// Answers queries.
    pub view: ChainView,
    /// The node's payment pool, which is still empty.
    pub pool: PaymentPool,
    /// The replica's starting point.
    pub restored: RestoredChain,
}

/// Restores the chain from disk. It calls `load_genesis_state` only if no snapshot is usable.
pub fn open_chain(
    setup: ChainSetup,
    load_genesis_state: impl FnOnce() -> Result<FinalizedState, String>,
) -> Result<OpenedChain, ChainError> {
    let spec = setup.sets.get_latest();
    let epochs = Arc::new(EpochRegistry::open(
        &setup.directory,
        setup.sets.clone(),
        setup.verifier.clone(),
    )?);
    let (mut store, mut stored) = ChainStore::open(&setup.directory)?;
    shrink_stored_proofs(&setup, &mut store, &mut stored)?;
    let (reader, snapshots) = (store.get_reader(), SnapshotStore::open(&setup.directory)?);
    let mut schedule = SnapshotSchedule::new(&setup.config);
    let state = match load_newest_snapshot(&snapshots, &reader, setup.seed)? {
        Some(state) => state,
        None => {
            schedule.stagger_interval(setup.node);
            load_genesis_state().map_err(ChainError::GenesisState)?
        }
    };
    schedule.set_state_size(state.compute_size());
    let (first_height, tip_height) = (state.get_header().height, stored.finalized_header.height);
    let mut ledger = Ledger::new(setup.sets.clone(), state);
    if spec.membership.node_count() == 1 || is_replay_short(&reader, first_height, &schedule) {
        replay_blocks(&mut ledger, &reader, &mut schedule);
    }
    let state_height = ledger.get_finalized_header().height;
    tracing::info!(snapshot_height = %first_height, %state_height, %tip_height, "restored the chain");

    let pool = PaymentPool::new(PoolSetup {
        config: setup.pool_config,
        keys: setup.batch_keys.clone(),
        sets: setup.sets.clone(),
        node: setup.node,
        state: ledger.get_reader(),
        verifier: setup.verify_payments.clone(),
        seed: setup.seed,
    });
    let restored = RestoredChain {
        data_loss: setup.directory.get_data_loss(),
        finalized_header: stored.finalized_header,
        finality: stored.finality.clone(),
        lock: stored.lock.clone(),
        unfinalized_headers: stored.unfinalized_blocks.iter().map(|block| block.header).collect(),
    };
    let view = ChainView::new(spec.chain_id, reader, ledger.get_reader(), epochs.clone());
    let executor =
        ChainExecutor::new(&setup, store, snapshots, pool.clone(), ledger.get_reader(), epochs);
    let chain = Chain::new(&setup, ledger, pool.clone(), view.clone(), schedule, stored);
    Ok(OpenedChain { chain, executor, view, pool, restored })
}

/// Also removes the snapshots that it skips: corrupt ones, and those above the tip, which an
/// interrupted snapshot sync leaves.
fn load_newest_snapshot(
    snapshots: &SnapshotStore,
    reader: &ChainReader,
    seed: Seed,
) -> Result<Option<FinalizedState>, ChainError> {
    for height in snapshots.list_heights()? {
        if height <= reader.get_tip().height
            && let Some(state) = load_snapshot(snapshots, height, seed)
            && reader.read_header(height).ok().is_none_or(|header| header == state.get_header())
        {
            return Ok(Some(state));
        }
        tracing::warn!(%height, "removing an unusable snapshot");
        snapshots.remove_snapshot(height)?;
    }
    Ok(None)
}

fn load_snapshot(snapshots: &SnapshotStore, height: Height, seed: Seed) -> Option<FinalizedState> {
    let snapshot = snapshots.open_snapshot(height)?;
    let state_root = Hash(snapshot.get_metadata().try_into().ok()?);
    let mut loader = SnapshotLoader::new(state_root, &snapshot.read_chunk(0)?, seed).ok()?;
    for index in 1..loader.get_chunk_count() {
        loader.add_chunk(index, &snapshot.read_chunk(index as usize)?).ok()?;
    }
    loader.finish().ok()
}

/// False only after the loss of snapshots. Reads at most `MAX_REPLAY_INTERVALS` of headers.
fn is_replay_short(
    reader: &ChainReader,
    state_height: Height,
    schedule: &SnapshotSchedule,
) -> bool {
    let heights = (state_height.0 + 1..=reader.get_tip().height.0).map(Height);
    let mut payment_count = 0;
    heights.map_while(|height| reader.read_header(height).ok()).zip(1..).all(|(header, count)| {
        payment_count += u64::from(header.payment_count);
        !schedule.spans_interval(count / MAX_REPLAY_INTERVALS, payment_count / MAX_REPLAY_INTERVALS)
    })
}

/// Stops at the tip, or before the first block that is unreadable or does not execute.
fn replay_blocks(ledger: &mut Ledger, reader: &ChainReader, schedule: &mut SnapshotSchedule) {
    while let Ok(block) = reader.read_block(ledger.get_finalized_header().height + 1) {
        let header = block.header;
        let imported = ledger.import_block(Arc::new(block));
        if let Err(error) = imported.and_then(|executed| ledger.finalize_block(&executed.root)) {
            tracing::warn!(%error, height = %header.height, "cannot replay a stored block");
            return;
        }
        schedule.record_block(&ledger.take_snapshot());
    }
}
