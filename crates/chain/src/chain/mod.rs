//! The state of the core, and the order in which it works.
//!
//! `handle_input` only records an input. `poll_output` then does one step at a time, most urgent
//! first, and returns that step's outputs before it starts the next. So an event leaves before the
//! state hashing and the pool cleanup that follow it.
//!
//! Normally the ledger's finalized state, the base of the block tree, is at the durable tip. It is
//! below the tip after a restart with lost files, and above it after snapshot sync. Until the two
//! meet again, only finalized blocks are imported and the replica is told nothing.

mod backfill;
mod fetch;
mod finality;
mod import;
mod packets;
mod proposals;
mod sync;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use slotfin_ledger::{ExecutedBlock, Ledger, Seed};
use slotfin_mempool::PaymentPool;
use slotfin_storage::{CertifiedCheckpoint, StoredChain};
use slotfin_types::{Block, ChainCommand, ChainEvent, Hash, NodeIndex, SLOT_MS, Slot, UnixMs};

use crate::{
    ChainInput, ChainOutput, ChainSetup, ChainView,
    block_tree::BlockTree,
    context::Context,
    download::BodyDownloads,
    job::{Task, TaskOutput},
    request_queue::RequestQueue,
    snapshot_schedule::SnapshotSchedule,
};
use backfill::Backfill;
use fetch::Fetch;
use finality::Finality;
use import::PinnedRoots;
use proposals::PendingProposal;
use sync::ActiveSync;

/// The time after which a proposal or a fetch is abandoned.
const ABANDON_MS: u64 = 2 * SLOT_MS;
/// The periods of `Tick` while something may time out, and otherwise.
const ACTIVE_TICK_MS: u64 = 25;
const IDLE_TICK_MS: u64 = 1_000;

/// Work that no event waits for.
enum DeferredStep {
    ComputeStateRoot(Hash),
    AddToPool(ExecutedBlock),
    RemoveFromPool(ExecutedBlock),
}

/// The chain core of one node.
pub struct Chain {
    context: Context,
    node: NodeIndex,
    seed: Seed,
    retained_blocks: Option<u64>,
    ledger: Ledger,
    pool: PaymentPool,
    view: ChainView,
    tree: BlockTree,
    pinned_roots: PinnedRoots,
    /// The slot of the last block that was hashed and written ahead of its lock.
    staged_slot: Slot,
    /// Unfinalized blocks from disk, until the state is at the tip.
    restored_blocks: Vec<Arc<Block>>,
    finality: Finality,
    snapshot_schedule: SnapshotSchedule,
    proposals: Vec<PendingProposal>,
    fetches: BTreeMap<Hash, Fetch>,
    sync: Option<ActiveSync>,
    backfill: Backfill,
    bodies: BodyDownloads,
    block_requests: RequestQueue,
    sync_requests: RequestQueue,
    deferred_steps: VecDeque<DeferredStep>,
    /// Whether anything has changed since requests were last sent.
    are_requests_due: bool,
    has_failed: bool,
}

impl Chain {
    pub(crate) fn new(
        setup: &ChainSetup,
        ledger: Ledger,
        pool: PaymentPool,
        view: ChainView,
        snapshot_schedule: SnapshotSchedule,
        stored: StoredChain,
    ) -> Self {
        let mut chain = Self {
            context: Context::new(setup.spec.clone(), setup.node),
            node: setup.node,
            seed: setup.seed,
            retained_blocks: setup.config.retained_blocks,
            tree: BlockTree::new(ledger.get_finalized_header()),
            ledger,
            pool,
            view,
            pinned_roots: PinnedRoots::default(),
            staged_slot: Slot(0),
            finality: Finality::new(&stored),
            restored_blocks: stored.unfinalized_blocks,
            snapshot_schedule,
            proposals: Vec::new(),
            fetches: BTreeMap::new(),
            sync: None,
            backfill: Backfill::default(),
            bodies: BodyDownloads::default(),
            block_requests: RequestQueue::default(),
            sync_requests: RequestQueue::default(),
            deferred_steps: VecDeque::new(),
            are_requests_due: false,
            has_failed: false,
        };
        chain.pinned_roots.lock = stored.lock.map(|lock| lock.checkpoint.root);
        chain.pool.set_finalized_checkpoint(chain.finality.checkpoint.round.to_slot());
        chain.ledger.compute_state_root(&chain.tree.base_root);
        if chain.is_state_at_tip() {
            chain.import_restored_blocks();
        }
        chain
    }

    /// Records `input`. The driver then calls [`Chain::poll_output`] until it returns `None`; it
    /// may pass further inputs between two polls.
    pub fn handle_input(&mut self, now: UnixMs, input: ChainInput) {
        if self.has_failed {
            return;
        }
        (self.context.now, self.are_requests_due) = (now, true);
        self.proposals.iter_mut().for_each(|proposal| proposal.is_due = true);
        match input {
            ChainInput::Tick | ChainInput::BatchesArrived => {}
            ChainInput::Command(command) => self.handle_command(command),
            ChainInput::Packet(sender, packet) => self.handle_packet(sender, &packet),
            ChainInput::JobDone(result) => match result.0 {
                Ok(output) => self.handle_task_output(output),
                Err(error) => self.context.emit_error(error),
            },
        }
    }

    /// Works until there is an output. The driver acts on each one before it polls again.
    pub fn poll_output(&mut self) -> Option<ChainOutput> {
        while !self.has_failed {
            if let Some(output) = self.context.outputs.pop_front() {
                self.has_failed = matches!(output, ChainOutput::Fatal(_));
                return Some(output);
            }
            if !self.run_step() {
                break;
            }
        }
        None
    }

    /// The time at which the driver passes `Tick`, unless another input comes first.
    pub fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        let is_idle = self.proposals.is_empty()
            && self.fetches.is_empty()
            && self.sync.is_none()
            && self.backfill.is_idle()
            && self.block_requests.is_empty()
            && self.sync_requests.is_empty();
        now + if is_idle { IDLE_TICK_MS } else { ACTIVE_TICK_MS }
    }

    fn is_state_at_tip(&self) -> bool {
        self.tree.base_root == self.finality.checkpoint.root
    }

    fn handle_command(&mut self, command: ChainCommand) {
        match command {
            ChainCommand::BuildBlock { slot, parent_root } => self.build_block(slot, parent_root),
            ChainCommand::ImportProposal { header, manifest } => {
                self.add_proposal(header, manifest)
            }
            ChainCommand::FetchBlock { root, holders, is_justified } => {
                self.request_block(root, holders, is_justified);
            }
            ChainCommand::SaveLock { checkpoint, certificate } => {
                self.save_lock(CertifiedCheckpoint { checkpoint, certificate });
            }
            ChainCommand::Finalize { checkpoint, proof: certificate, holders } => {
                self.add_target(CertifiedCheckpoint { checkpoint, certificate }, holders);
                self.abandon_stalled_sync();
            }
            ChainCommand::SaveRootProof { checkpoint, proof: certificate } => {
                let proof = CertifiedCheckpoint { checkpoint, certificate };
                self.context.start_task(Task::SaveRootProof(proof));
            }
            ChainCommand::SetHead(root) => self.pinned_roots.head = Some(root),
            ChainCommand::SetReachablePeers(peers) => {
                self.context.peers.set_reachable_peers(&peers);
                self.pool.set_reachable_peers(self.context.now, peers);
            }
        }
    }

    fn handle_task_output(&mut self, output: TaskOutput) {
        match output {
            TaskOutput::None => {}
            TaskOutput::Staged { payment_count, start_time } => {
                let duration_ms = self.context.now.abs_diff(start_time);
                self.pool.record_block_processing(payment_count, duration_ms);
                tracing::debug!(
                    payment_count,
                    duration_ms,
                    block_limit = self.pool.get_block_limit(0),
                    "staged a block"
                );
            }
            TaskOutput::LockSaved(lock) => self.context.emit_event(ChainEvent::LockSaved(lock)),
            TaskOutput::Finalized => self.complete_finalization(),
            TaskOutput::Backfilled => self.backfill.is_writing = false,
            TaskOutput::SnapshotWritten => self.snapshot_schedule.record_end(),
            TaskOutput::BodyChecked(root, verdict) => {
                self.bodies.handle_verdict(&mut self.context, &root, verdict);
            }
            TaskOutput::Served { peer, response, cost_bytes } => {
                self.send_response(peer, response, cost_bytes);
            }
        }
    }

    /// Returns false if nothing is left to do before the next input.
    fn run_step(&mut self) -> bool {
        let has_changed = self.start_finalization()
            || self.advance_proposals()
            || self.advance_sync()
            || self.advance_fetches()
            || self.advance_backfill();
        self.are_requests_due |= has_changed;
        has_changed || self.send_due_requests() || self.run_deferred_step()
    }

    fn send_due_requests(&mut self) -> bool {
        if !std::mem::take(&mut self.are_requests_due) {
            return false;
        }
        let windows =
            [self.request_sync_data(), self.request_fetch_data(), self.request_backfill_data()];
        self.bodies.send_requests(&mut self.context, &windows);
        self.start_serving();
        self.view.set_progress(self.compute_progress());
        true
    }

    fn run_deferred_step(&mut self) -> bool {
        match self.deferred_steps.pop_front() {
            Some(DeferredStep::ComputeStateRoot(root)) => _ = self.ledger.compute_state_root(&root),
            Some(DeferredStep::AddToPool(executed)) => self.pool.add_block(&executed),
            Some(DeferredStep::RemoveFromPool(executed)) => self.pool.remove_finalized(&executed),
            None if self.snapshot_schedule.is_due() && self.is_state_at_tip() => {
                self.snapshot_schedule.record_start();
                self.context.start_task(Task::WriteSnapshot(self.ledger.take_snapshot()));
            }
            None => return false,
        }
        true
    }
}
