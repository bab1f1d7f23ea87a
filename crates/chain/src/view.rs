//! Queries of the finalized chain from other threads.
//!
//! Storage shows a block as soon as it is durable, and balances follow when the core learns of it.
//! Every answer here is limited to the tip that the core publishes after both, so a client that has
//! seen a payment finalized also sees its block and its effect on balances.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::RwLock;
use serde::Serialize;
use slotfin_ledger::{ExecutedBlock, FinalizedState, StateReader};
use slotfin_storage::{ChainReader, HistoryError, PaymentLocation, PaymentLookup, ProofPath};
use slotfin_types::{AccountKey, Block, BlockHeader, Hash, Height, PaymentId};
use tokio::sync::watch;

use crate::{EpochRegistry, following::FinalityFeed, stored_proofs::select_servable_proof};

/// Limits of the finalized blocks that stay in memory. The tip always does.
const MAX_RECENT_BLOCK_COUNT: usize = 4;
const MAX_RECENT_PAYMENT_COUNT: usize = 1 << 18;

/// A finalized block with its derived values. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct FinalizedBlock {
    /// The root of the header.
    pub root: Hash,
    /// The header and the body.
    pub block: Arc<Block>,
    /// The id of each payment.
    pub payment_ids: Arc<Vec<PaymentId>>,
    /// The Merkle roots of its chunks of payments; `None` if it was read from the disk.
    pub chunk_roots: Option<Arc<Vec<Hash>>>,
}

/// What the chain knows about a payment id (R14).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "a result that is not stored")]
pub enum PaymentStatus {
    /// A finalized block holds the payment.
    Included(PaymentLocation),
    /// No finalized block holds it, and one at or after its expiry slot is finalized.
    Expired,
    /// A block whose finalization is about to be published holds it.
    InUnfinalizedBlock,
    /// No finalized block holds it, but a later one may. It is pending if the pool has it.
    Undecided,
}

/// What a sync to a finality proof is downloading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncStage {
    /// The node holds the block of every finality proof that it knows.
    #[default]
    Idle,
    /// The headers that link the proof to this node's chain.
    Headers,
    /// The bodies of those headers.
    Blocks,
    /// The chunks of a state snapshot.
    Snapshot,
}

/// The progress of sync and backfill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ChainProgress {
    /// The current stage.
    pub sync: SyncStage,
    /// The height of the sync's target, once its header is known.
    pub target_height: Option<Height>,
    /// The finished headers, blocks or chunks of the stage.
    pub completed_count: u64,
    /// All headers, blocks or chunks of the stage.
    pub total_count: u64,
    /// Finalized blocks that await backfill or repair.
    pub missing_block_count: u64,
    /// Headers below the retained blocks that await a download, and that no pass over the peers has failed to get.
    #[serde(skip)]
    pub missing_header_count: u64,
    /// Executed blocks above the finalized tip.
    pub unfinalized_block_count: u64,
    /// Whether, in the last 2 slots, every peer failed to serve what the sync needed next.
    #[serde(skip)]
    pub is_stalled: bool,
    /// The same for backfill. One that waits for this node's disk is not stalled.
    #[serde(skip)]
    pub is_backfill_stalled: bool,
}

struct Published {
    tip: BlockHeader,
    /// False while sync rebuilds or replaces the ledger's state.
    is_state_at_tip: bool,
    /// The tip and its ancestors, without a gap.
    recent_blocks: VecDeque<FinalizedBlock>,
    gap_count: u64,
    progress: ChainProgress,
    is_history_handed_over: bool,
}

struct Shared {
    chain_id: Hash,
    reader: ChainReader,
    state: StateReader,
    epochs: Arc<EpochRegistry>,
    published: RwLock<Published>,
    tip_sender: watch::Sender<BlockHeader>,
    feed: FinalityFeed,
}

/// A cloneable read handle. Methods named `read_*` and `find_*` may block on the disk.
#[derive(Clone)]
pub struct ChainView(Arc<Shared>);

impl ChainView {
    pub(crate) fn new(
        chain_id: Hash,
        reader: ChainReader,
        state: StateReader,
        epochs: Arc<EpochRegistry>,
    ) -> Self {
        let tip = reader.get_tip();
        let published = RwLock::new(Published {
            tip,
            is_state_at_tip: state.get_finalized_header() == tip,
            recent_blocks: VecDeque::new(),
            gap_count: 0,
            progress: ChainProgress::default(),
            is_history_handed_over: false,
        });
        let tip_sender = watch::Sender::new(tip);
        let feed = FinalityFeed::new(tip, reader.get_finality());
        Self(Arc::new(Shared { chain_id, epochs, reader, state, published, tip_sender, feed }))
    }

    pub(crate) fn get_feed(&self) -> &FinalityFeed {
        &self.0.feed
    }

    /// The header of the finalized tip, which is durable (R8).
    pub fn get_tip(&self) -> BlockHeader {
        self.0.published.read().tip
    }

    /// A receiver that is notified once queries see a new tip.
    pub fn subscribe_tip(&self) -> watch::Receiver<BlockHeader> {
        self.0.tip_sender.subscribe()
    }

    /// The finalized block at `height`, if it is one of the last few, which are in memory.
    pub fn get_recent_block(&self, height: Height) -> Option<FinalizedBlock> {
        let published = self.0.published.read();
        published.recent_blocks.iter().find(|recent| recent.block.header.height == height).cloned()
    }

    /// How often a sync has moved the tip past blocks. No header may link the earlier blocks to the
    /// tip then, so a cache must not serve what it has read before this count rose.
    pub fn get_gap_count(&self) -> u64 {
        self.0.published.read().gap_count
    }

    /// The finalized block at `height`.
    pub fn read_block(&self, height: Height) -> Result<FinalizedBlock, HistoryError> {
        self.check_published(height)?;
        if let Some(recent) = self.get_recent_block(height) {
            return Ok(recent);
        }
        let block = Arc::new(self.0.reader.read_and_scrub_block(height)?);
        let ids = block.payments.iter().map(|payment| payment.compute_id(&self.0.chain_id));
        let payment_ids = Arc::new(ids.collect());
        Ok(FinalizedBlock {
            root: block.header.compute_root(),
            block,
            payment_ids,
            chunk_roots: None,
        })
    }

    /// The header of the finalized block at `height`.
    pub fn read_header(&self, height: Height) -> Result<BlockHeader, HistoryError> {
        self.check_published(height)?;
        self.0.reader.read_header(height)
    }

    /// The balance of `key` at the finalized tip, with the tip's height.
    pub fn get_balance(&self, key: &AccountKey) -> Result<(u64, Height), HistoryError> {
        self.read_state(|state| (state.get_balance(key), state.get_header().height))
    }

    /// Calls `read` with the state at the finalized tip. It must not block.
    pub fn read_state<T>(
        &self,
        read: impl FnOnce(&FinalizedState) -> T,
    ) -> Result<T, HistoryError> {
        // The core changes the state only under this lock, or while `is_state_at_tip` is false.
        let published = self.0.published.read();
        published
            .is_state_at_tip
            .then(|| read(&self.0.state.lock_state()))
            .ok_or(HistoryError::Missing)
    }

    /// The status of `id`. Fails if it is not found and a block that could hold it is unavailable.
    pub fn find_payment(&self, id: &PaymentId) -> Result<PaymentStatus, HistoryError> {
        let lookup = match self.0.reader.find_payment(id) {
            Err(_) if self.is_undecided(id) => return Ok(PaymentStatus::Undecided),
            lookup => lookup?,
        };
        let Published { tip, is_state_at_tip, .. } = *self.0.published.read();
        match lookup {
            PaymentLookup::Included(location) if location.height <= tip.height => {
                Ok(PaymentStatus::Included(location))
            }
            PaymentLookup::Included(_) => Ok(PaymentStatus::InUnfinalizedBlock),
            PaymentLookup::Expired if id.get_expiry_slot() <= tip.slot => {
                Ok(PaymentStatus::Expired)
            }
            _ if is_state_at_tip => Ok(PaymentStatus::Undecided),
            _ => Err(HistoryError::Missing),
        }
    }

    /// Whether `id` is certainly neither included nor expired. The state lists every included id that
    /// has not expired, so this needs no block.
    pub fn is_undecided(&self, id: &PaymentId) -> bool {
        let published = self.0.published.read();
        published.is_state_at_tip && !self.0.state.lock_state().is_terminal(id)
    }

    /// The nearest finality proof at or above `height`, with the headers up to it.
    pub fn find_proof(&self, height: Height) -> Result<ProofPath, HistoryError> {
        self.check_published(height)?;
        let sets = self.0.epochs.get_sets();
        self.0.reader.find_map_proof(height, |stored| select_servable_proof(sets, stored))
    }

    /// The validator sets and the pending change.
    pub fn get_epochs(&self) -> &EpochRegistry {
        &self.0.epochs
    }

    /// The progress of sync and backfill.
    pub fn get_progress(&self) -> ChainProgress {
        let missing_block_count = self.0.reader.count_missing_blocks();
        ChainProgress { missing_block_count, ..self.0.published.read().progress }
    }

    /// Whether this node was removed, and over a third of the new stake holds its blocks (R20).
    pub fn is_history_handed_over(&self) -> bool {
        self.0.published.read().is_history_handed_over
    }

    pub(crate) fn mark_history_handed_over(&self) {
        self.0.published.write().is_history_handed_over = true;
    }

    /// The stored chain, whose tip may not be published yet.
    pub fn get_reader(&self) -> &ChainReader {
        &self.0.reader
    }

    /// Runs `apply_blocks`, which advances the ledger's state over the durable `blocks`, and
    /// publishes the last of them as the tip. Queries see both changes at once.
    pub(crate) fn publish_blocks(&self, blocks: &[ExecutedBlock], apply_blocks: impl FnOnce()) {
        let Some(tip) = blocks.last().map(|last| last.block.header) else { return };
        let mut published = self.0.published.write();
        apply_blocks();
        if blocks[0].block.header.height > published.tip.height + 1 {
            published.gap_count += 1;
            published.recent_blocks.clear();
        }
        (published.tip, published.is_state_at_tip) = (tip, true);
        let recent_blocks = &mut published.recent_blocks;
        for ExecutedBlock { root, block, ids, chunk_roots, .. } in blocks.iter().cloned() {
            recent_blocks.push_front(FinalizedBlock {
                root,
                block,
                payment_ids: ids,
                chunk_roots: Some(chunk_roots),
            });
        }
        let mut payment_count = 0;
        let retained = recent_blocks.iter().take(MAX_RECENT_BLOCK_COUNT).take_while(|recent| {
            payment_count += recent.payment_ids.len();
            payment_count <= MAX_RECENT_PAYMENT_COUNT
        });
        let evicted_blocks = recent_blocks.split_off(retained.count().max(1));
        drop(published);
        self.0.tip_sender.send_replace(tip);
        drop(evicted_blocks);
    }

    pub(crate) fn set_state_at_tip(&self, is_state_at_tip: bool) {
        self.0.published.write().is_state_at_tip = is_state_at_tip;
    }

    pub(crate) fn set_progress(&self, progress: ChainProgress) {
        if self.0.published.read().progress != progress {
            self.0.published.write().progress = progress;
        }
    }

    fn check_published(&self, height: Height) -> Result<(), HistoryError> {
        if height <= self.get_tip().height { Ok(()) } else { Err(HistoryError::NotFinalized) }
    }
}
