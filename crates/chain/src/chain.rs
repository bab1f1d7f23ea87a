//! The state of the core, and the order in which it works.
//!
//! `handle_input` only records an input. `poll_output` then does one step at a time, most urgent
//! first, and returns that step's outputs before it starts the next. So an event leaves before the
//! state hashing and the pool cleanup that follow it.
//!
//! Normally the ledger's finalized state, the base of the block tree, is at the durable tip. It is
//! below the tip after a restart with lost files, and above it after snapshot sync. Until the two
//! meet again, only finalized blocks are imported and the replica is told nothing.

mod epochs;

use std::sync::Arc;

use slotfin_ledger::{ExecutedBlock, FinalizedState, Ledger, StateRootCheck};
use slotfin_mempool::PaymentPool;
use slotfin_storage::{CertifiedCheckpoint, StoredChain};
use slotfin_types::{
    Block, BlockHeader, ChainCommand, ChainEvent, Hash, NodeIndex, Packet, PeerSet, Slot, UnixMs,
};

use crate::{
    ChainError, ChainInput, ChainOutput, ChainSetup, ChainView, Job, JobClass,
    backfill::Backfill,
    context::Context,
    download::{BodyDownloads, check_header_limits},
    epoch_sync::EpochSync,
    fetch::Fetches,
    finality::Finality,
    importer::BlockImporter,
    job::{FetchedBlock, Task, TaskOutput},
    message::{EpochStatus, Message},
    proposals::PendingProposals,
    serving::RequestDispatcher,
    snapshot_schedule::SnapshotSchedule,
    step::ImportStep,
    sync::{StateSync, SyncStep},
};

/// The chain core of one node. It routes inputs and results between parts with private state.
pub struct Chain {
    context: Context,
    view: ChainView,
    importer: BlockImporter,
    finality: Finality,
    snapshot_schedule: SnapshotSchedule,
    proposals: PendingProposals,
    fetches: Fetches,
    sync: StateSync,
    backfill: Backfill,
    bodies: BodyDownloads,
    dispatcher: RequestDispatcher,
    epoch_sync: EpochSync,
    /// The peers that the transport was last given.
    peer_set: Option<PeerSet>,
    /// The slot of the last checkpoint that this process finalized.
    last_finalized_slot: Option<Slot>,
    retained_blocks: Option<u64>,
    /// The last lock that was requested while the state was not at the tip.
    deferred_lock: Option<CertifiedCheckpoint>,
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
        let finality = Finality::new(&stored);
        pool.set_finalized_checkpoint(finality.get_checkpoint().round.to_slot());
        let mut chain = Self {
            context: Context::new(setup.sets.clone(), setup.node),
            view,
            importer: BlockImporter::new(ledger, pool, stored),
            finality,
            snapshot_schedule,
            proposals: PendingProposals::default(),
            fetches: Fetches::default(),
            sync: StateSync::new(setup.seed),
            backfill: Backfill::default(),
            bodies: BodyDownloads::new(&setup.config),
            dispatcher: RequestDispatcher::default(),
            retained_blocks: setup.config.retained_blocks,
            deferred_lock: None,
            epoch_sync: EpochSync::default(),
            peer_set: None,
            last_finalized_slot: None,
            are_requests_due: false,
            has_failed: false,
        };
        chain.finalize_terminal_block(None).unwrap_or_else(|error| chain.context.emit_error(error));
        if chain.is_state_at_tip() {
            chain.importer.import_restored_blocks(&mut chain.context);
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
        self.proposals.mark_all_due();
        self.update_epoch_state();
        let result = match input {
            ChainInput::Tick | ChainInput::BatchesArrived => Ok(()),
            ChainInput::Command(command) => self.handle_command(command),
            ChainInput::Packet(sender, packet) => self.handle_packet(sender, &packet),
            ChainInput::Handover(handover) => {
                self.epoch_sync.handle_handover(&mut self.context, handover);
                Ok(())
            }
            ChainInput::JobDone(result) => {
                result.0.and_then(|output| self.handle_task_output(output))
            }
        };
        result.unwrap_or_else(|error| self.context.emit_error(error));
    }

    /// Works until there is an output. The driver acts on each one before it polls again.
    pub fn poll_output(&mut self) -> Option<ChainOutput> {
        while !self.has_failed {
            if let Some(output) = self.context.outputs.pop_front() {
                self.has_failed = matches!(output, ChainOutput::Fatal(_));
                return Some(output);
            }
            match self.run_step() {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => self.context.emit_error(error),
            }
        }
        None
    }

    /// The time at which the driver passes `Tick`, unless another input comes first.
    pub fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        let is_idle = self.proposals.is_empty()
            && self.fetches.is_empty()
            && self.sync.get_target_root().is_none()
            && self.backfill.is_idle()
            && self.dispatcher.is_idle()
            && self.epoch_sync.is_idle();
        now + self.context.get_timing().chain_tick_ms(is_idle)
    }

    fn is_state_at_tip(&self) -> bool {
        self.finality.is_state_at_tip(self.importer.tree())
    }

    /// Fetches pause during a sync, whose blocks they would repeat.
    fn are_fetches_paused(&self) -> bool {
        self.sync.get_target_root().is_some() || !self.is_state_at_tip()
    }

    fn handle_command(&mut self, command: ChainCommand) -> Result<(), ChainError> {
        match command {
            ChainCommand::BuildBlock { slot, parent_root } => self.build_block(slot, parent_root),
            ChainCommand::ImportProposal { header, manifest } => {
                self.add_proposal(header, manifest)
            }
            ChainCommand::FetchBlock { root, holders, is_justified } => {
                if is_justified {
                    self.importer.pin_justified(root);
                }
                self.fetches.request_block(
                    self.context.now,
                    self.importer.tree(),
                    root,
                    holders,
                    is_justified,
                );
            }
            ChainCommand::SaveLock { checkpoint, certificate } => {
                self.save_lock(CertifiedCheckpoint { checkpoint, certificate });
            }
            ChainCommand::Finalize { checkpoint, proof: certificate, holders } => {
                let finality = CertifiedCheckpoint { checkpoint, certificate };
                self.cancel_sync_to_earlier_anchor(finality.checkpoint);
                self.finality.add_target(finality, holders, self.sync.get_target_root())?;
                self.sync.abandon_if_stalled(&self.bodies);
            }
            ChainCommand::SaveRootProof { checkpoint, proof: certificate } => {
                let proof = CertifiedCheckpoint { checkpoint, certificate };
                self.context.start_task(Task::SaveRootProof(proof));
            }
            ChainCommand::FetchHandover(peer, epoch) => self.epoch_sync.record_claim(
                self.context.now,
                peer,
                EpochStatus { epoch, change: None },
            ),
            ChainCommand::SetHead(root) => self.importer.pin_head(root),
            ChainCommand::SetReachablePeers(peers) => {
                {
                    self.epoch_sync.set_reachable_peers(&mut self.context, &peers);
                    self.context.peers.set_reachable_peers(&peers)
                };
            }
        }
        Ok(())
    }

    fn handle_packet(&mut self, sender: NodeIndex, packet: &Packet) -> Result<(), ChainError> {
        if packet.is_relayed_by(sender) {
            return Ok(());
        }
        let (context, tree) = (&mut self.context, self.importer.tree());
        let Some(message) = Message::from_packet(packet) else {
            context.peers.record_fault(context.now, sender);
            return Ok(());
        };
        if let Some(request) = message.get_answered_request() {
            context.peers.record_answer(context.now, context.spec.clock.timing, sender, &request);
        }
        match message {
            Message::Request(request) => {
                self.dispatcher.queue_request(context, sender, packet.topic, request)
            }
            Message::Unavailable(request) => {
                self.fetches.handle_unavailable(sender, &request);
                self.sync.handle_unavailable(sender, &request);
                self.backfill.handle_unavailable(sender, &request);
                self.epoch_sync.handle_unavailable(context.now, sender, &request);
                self.bodies.handle_unavailable(sender, &request);
            }
            Message::Headers(run) => {
                self.sync.handle_headers(context, tree, &self.snapshot_schedule, sender, &run)?;
                self.backfill.handle_headers(context, sender, &run)?;
                for (root, reason) in self.fetches.handle_headers(context, tree, sender, &run) {
                    self.reject_block(root, &reason);
                }
            }
            Message::EpochStatus(claim) => self.epoch_sync.record_claim(context.now, sender, claim),
            Message::EpochUpdate((request, update)) => {
                self.epoch_sync.handle_update(context, sender, request, update)
            }
            Message::Body(part) => self.bodies.handle_part(context, sender, part),
            Message::Snapshot(chunk) => self.sync.handle_chunk(context, sender, &chunk),
        }
        Ok(())
    }

    fn handle_task_output(&mut self, output: TaskOutput) -> Result<(), ChainError> {
        match output {
            TaskOutput::None => {}
            TaskOutput::Staged { payment_count, start_time } => {
                let (pool, duration_ms) =
                    (self.importer.pool(), self.context.now.abs_diff(start_time));
                pool.record_block_processing(payment_count, duration_ms);
                tracing::debug!(
                    payment_count,
                    duration_ms,
                    block_limit = pool.get_block_limit(),
                    "staged a block"
                );
            }
            TaskOutput::LockSaved(lock) => self.context.emit_event(ChainEvent::LockSaved(lock)),
            TaskOutput::Finalized(next_spec) => {
                if let Some(spec) = next_spec {
                    self.enter_epoch(spec);
                }
                self.complete_finalization()?;
                self.update_peer_set();
            }
            TaskOutput::UpdateVerified { sender, request, kind, next_spec } => {
                if let Some(spec) = next_spec {
                    self.adopt_handover(spec, sender)?;
                }
                self.epoch_sync.complete_verification(self.context.now, sender, request, kind);
            }
            TaskOutput::Backfilled => self.backfill.complete_write(),
            TaskOutput::SnapshotWritten => self.snapshot_schedule.record_end(),
            TaskOutput::BodyChecked(root, verdict) => {
                self.bodies.handle_verdict(&mut self.context, &root, verdict);
            }
            TaskOutput::Served { peer, response, cost_bytes } => {
                self.dispatcher.send_response(&mut self.context, peer, response, cost_bytes);
            }
        }
        Ok(())
    }

    /// Returns false if nothing is left to do before the next input.
    fn run_step(&mut self) -> Result<bool, ChainError> {
        let has_changed = self.start_finalization()?
            || self.advance_proposals()
            || self.advance_sync()?
            || self.advance_fetches()
            || self.backfill.run_step(&mut self.context, &self.view, &self.bodies);
        self.are_requests_due |= has_changed;
        Ok(has_changed
            || self.send_due_requests()
            || self.importer.run_deferred_step()
            || self.start_due_snapshot())
    }

    fn advance_proposals(&mut self) -> bool {
        let is_state_at_tip = self.is_state_at_tip();
        let step = self.proposals.run_step(
            &mut self.context,
            &mut self.importer,
            &mut self.fetches,
            is_state_at_tip,
        );
        self.apply_import_step(step)
    }

    fn advance_fetches(&mut self) -> bool {
        self.fetches.trim_fetches(&self.context, self.importer.tree());
        if self.are_fetches_paused() {
            return false;
        }
        let step = self.fetches.run_step(&self.context, &mut self.importer, &self.bodies);
        self.apply_import_step(step)
    }

    fn apply_import_step(&mut self, step: Option<ImportStep>) -> bool {
        match step {
            None => return false,
            Some(ImportStep::Advanced) => {}
            Some(ImportStep::Executed(executed)) => self.insert_block(executed),
            Some(ImportStep::Rejected(root, reason)) => self.reject_block(root, &reason),
        }
        true
    }

    fn advance_sync(&mut self) -> Result<bool, ChainError> {
        // The blocks of an epoch whose handover file was lost wait until it is fetched again.
        if self.finality.get_checkpoint().round.to_epoch() > self.context.spec.epoch {
            return Ok(false);
        }
        let tree = self.importer.tree();
        match self.sync.run_step(tree, &mut self.finality, &self.bodies, &self.view)? {
            None => return Ok(false),
            Some(SyncStep::Advanced) => {
                if let Some(chain) =
                    self.sync.get_target_root().and_then(|root| self.fetches.take_headers(&root))
                {
                    self.sync.adopt_headers(chain, tree, &self.snapshot_schedule);
                }
            }
            Some(SyncStep::Block(fetched, root_check)) => {
                self.import_finalized_block(fetched, root_check)?;
                // The window moves with each block, so downloads continue during a run of imports.
                self.are_requests_due = true;
                self.send_due_requests();
            }
            Some(SyncStep::State(state)) => self.install_state(*state)?,
        }
        Ok(true)
    }

    fn send_due_requests(&mut self) -> bool {
        if !std::mem::take(&mut self.are_requests_due) {
            return false;
        }
        let is_syncing = self.are_fetches_paused();
        let (context, tree, bodies) = (&mut self.context, self.importer.tree(), &mut self.bodies);
        context.peers.expire_requests(context.now, context.get_timing());
        let mut windows = vec![self.sync.send_requests(context, tree, &self.finality, bodies)];
        if !is_syncing {
            windows.push(self.fetches.send_requests(context, tree, bodies));
        }
        // Backfill leaves the bandwidth to a sync that must first restore the state.
        if self.finality.is_state_at_tip(tree) {
            for window in &mut windows {
                window.remove_roots(|root| self.proposals.is_assembling(root));
            }
            windows.push(self.backfill.send_requests(context, bodies));
        }
        bodies.send_requests(context, &windows);
        self.epoch_sync.send_requests(context);
        self.dispatcher.start_jobs(context, tree, &self.view);
        self.view.set_progress(self.sync.compute_progress(tree));
        true
    }

    fn start_due_snapshot(&mut self) -> bool {
        let is_due = self.snapshot_schedule.is_due() && self.is_state_at_tip();
        if is_due {
            self.snapshot_schedule.record_start();
            self.context.start_task(Task::WriteSnapshot(self.importer.take_snapshot()));
        }
        is_due
    }

    fn build_block(&mut self, slot: Slot, parent_root: Hash) {
        if !self.is_state_at_tip() {
            return;
        }
        // Nodes that are still recovering would have to recover again in the next epoch (R19).
        if self.last_finalized_slot.is_none_or(|finalized_slot| finalized_slot + 2 < slot) {
            self.importer.defer_change(slot);
        }
        match self.importer.build_block(&self.context, slot, parent_root) {
            Ok((executed, manifest)) => {
                let header = executed.block.header;
                self.context.emit_event(ChainEvent::BlockBuilt { header, manifest });
                self.insert_block(executed);
            }
            Err(error) => tracing::warn!(%error, %slot, %parent_root, "cannot build a block"),
        }
    }

    fn add_proposal(&mut self, header: BlockHeader, manifest: Vec<u8>) {
        let root = header.compute_root();
        if self.importer.tree().get_block(&root).is_some() && self.is_state_at_tip() {
            return self.context.emit_event(ChainEvent::BlockImported(header));
        }
        match check_header_limits(&self.context.sets, &header).and(self.context.check_slot(&header))
        {
            Ok(()) => self.proposals.add_proposal(self.context.now, header, manifest),
            Err(reason) => self.reject_block(root, &reason),
        }
    }

    /// Announces and keeps a block that was just executed.
    fn insert_block(&mut self, executed: ExecutedBlock) {
        if self.is_state_at_tip() {
            if self.importer.has_unfair_contents(&self.context, &executed) {
                self.context.emit_event(ChainEvent::BlockOmitsPayments(executed.root));
            }
            self.context.emit_event(ChainEvent::BlockImported(executed.block.header));
        }
        self.proposals.handle_import(executed.root);
        self.importer.insert_block(&mut self.context, executed);
        let pinned_roots = self
            .finality
            .iter_target_roots()
            .chain(self.fetches.iter_pinned_roots())
            .chain(self.sync.iter_pinned_roots());
        for root in self.importer.evict_forks(&mut self.context, pinned_roots) {
            self.fetches.handle_eviction(root);
        }
    }

    /// Rejects the block of `root`, and every pending proposal and fetch that descends from it.
    fn reject_block(&mut self, root: Hash, reason: &str) {
        tracing::debug!(%root, reason, "rejected a block");
        let mut roots = vec![root];
        while let Some(root) = roots.pop() {
            self.context.emit_event(ChainEvent::BlockRejected(root));
            roots.extend(self.proposals.handle_rejection(root));
            roots.extend(self.fetches.handle_rejection(root));
        }
    }

    fn import_finalized_block(
        &mut self,
        fetched: FetchedBlock,
        root_check: StateRootCheck,
    ) -> Result<(), ChainError> {
        let header = fetched.block.header;
        let executed = self.importer.execute_body(&fetched, root_check).map_err(|error| {
            ChainError::InvalidFinalizedBlock {
                root: header.compute_root(),
                reason: error.to_string(),
            }
        })?;
        if header.height <= self.finality.get_tip_height() {
            self.finalize_state(&[executed])?;
            return self.compare_state_with_tip();
        }
        self.insert_block(executed);
        let sync_root = self.sync.get_target_root();
        fetched.proof.map_or(Ok(()), |proof| self.finality.add_target(proof, Vec::new(), sync_root))
    }

    fn install_state(&mut self, state: FinalizedState) -> Result<(), ChainError> {
        tracing::info!(height = %state.get_header().height, "installed a snapshot");
        self.view.set_state_at_tip(false);
        self.importer.install_state(state);
        self.snapshot_schedule.record_start();
        self.snapshot_schedule.stagger_interval(self.context.node);
        // On the store queue, the snapshot is durable before the tip that can only be replayed from it.
        let task = Task::WriteSnapshot(self.importer.take_snapshot());
        self.context.outputs.push_back(ChainOutput::Run(Job { class: JobClass::Store, task }));
        self.compare_state_with_tip()
    }

    /// Ends the rebuilding of a lost state once it has the height of the durable tip.
    fn compare_state_with_tip(&mut self) -> Result<(), ChainError> {
        let (tree, height) = (self.importer.tree(), self.finality.get_tip_height());
        if self.is_state_at_tip() {
            tracing::info!(%height, "rebuilt the state of the finalized tip");
            self.resume_at_tip();
        } else if tree.get_base_header().height == height {
            return Err(self.finality.describe_conflict(tree.get_base_root()));
        }
        Ok(())
    }

    /// Does what had to wait while the state was not at the tip.
    fn resume_at_tip(&mut self) {
        self.view.set_state_at_tip(true);
        self.importer.import_restored_blocks(&mut self.context);
        if let Some(lock) = self.deferred_lock.take() {
            self.save_lock(lock);
        }
    }

    fn save_lock(&mut self, lock: CertifiedCheckpoint) {
        let root = lock.checkpoint.root;
        if !self.is_state_at_tip() {
            self.deferred_lock = Some(lock);
        } else if self
            .importer
            .tree()
            .is_descendant(&root, &self.finality.get_latest_checkpoint().root)
        {
            self.context.start_task(Task::SaveLock(lock, self.list_bodies(&root)));
            self.importer.pin_lock(root);
        }
    }

    /// Starts to write the highest target whose block is held. Returns whether there was one.
    fn start_finalization(&mut self) -> Result<bool, ChainError> {
        let Some(finality) = self.finality.start_write(self.importer.tree())? else {
            return Ok(false);
        };
        let (blocks, has_gap) =
            (self.list_bodies(&finality.checkpoint.root), !self.is_state_at_tip());
        self.context.start_task(Task::Finalize { finality, blocks, has_gap });
        Ok(true)
    }

    /// Nothing is reported, and the finalized state does not move, before the fsync (R8).
    fn complete_finalization(&mut self) -> Result<(), ChainError> {
        let had_gap = !self.is_state_at_tip();
        let Some(finality) = self.finality.complete_write(self.importer.tree()) else {
            return Ok(());
        };
        let CertifiedCheckpoint { checkpoint, certificate: proof } = finality;
        let chain = self.importer.tree().list_chain(&checkpoint.root);
        let mut result = Ok(());
        self.view.clone().publish_blocks(&chain, || result = self.finalize_state(&chain));
        result?;
        let header = self.importer.tree().get_base_header();
        self.importer.pool().set_finalized_checkpoint(checkpoint.round.to_slot());
        self.last_finalized_slot = Some(checkpoint.round.to_slot());
        self.context.emit_event(ChainEvent::Finalized { checkpoint, header, proof });
        if had_gap {
            for executed in self.importer.tree().list_blocks() {
                self.context.emit_event(ChainEvent::BlockImported(executed.block.header));
            }
            self.resume_at_tip();
        }
        if let Some(retained_count) = self.retained_blocks.filter(|_| !chain.is_empty()) {
            self.context.start_task(Task::PruneBelow(header.height - retained_count));
        }
        Ok(())
    }

    fn finalize_state(&mut self, chain: &[ExecutedBlock]) -> Result<(), ChainError> {
        self.importer.finalize_blocks(chain, |snapshot| {
            self.snapshot_schedule.record_block(&snapshot);
            self.dispatcher.add_finalized_state(snapshot);
        })
    }

    fn list_bodies(&self, root: &Hash) -> Vec<Arc<Block>> {
        self.importer.tree().list_chain(root).into_iter().map(|executed| executed.block).collect()
    }
}
