//! Makes locks and finality durable. Nothing is reported, and the ledger's finalized state does not
//! move, before the store job has returned (R8).

use std::{collections::BTreeMap, sync::Arc};

use slotfin_ledger::ExecutedBlock;
use slotfin_storage::{CertifiedCheckpoint, StoredChain};
use slotfin_types::{Block, ChainEvent, Checkpoint, Hash, Height, NodeIndex, Round};

use super::{Chain, DeferredStep};
use crate::{ChainError, job::Task};

/// Only the highest target and that of the sync are needed; the others let sync finalize earlier.
const MAX_TARGET_COUNT: usize = 16;

/// A verified finality proof that is not yet durable.
pub(super) struct Target {
    pub finality: CertifiedCheckpoint,
    pub holders: Vec<NodeIndex>,
}

pub(super) struct Finality {
    /// The highest durable checkpoint. Its block is the tip.
    pub checkpoint: Checkpoint,
    pub tip_height: Height,
    pub targets: BTreeMap<Round, Target>,
    /// The proof that the store lane is writing.
    pub in_flight: Option<CertifiedCheckpoint>,
    /// The last lock that was requested while the state was not at the tip.
    deferred_lock: Option<CertifiedCheckpoint>,
}

impl Finality {
    pub fn new(stored: &StoredChain) -> Self {
        let round = stored.finality.as_ref().map_or(Round(0), |finality| finality.checkpoint.round);
        Self {
            checkpoint: Checkpoint { round, root: stored.finalized_header.compute_root() },
            tip_height: stored.finalized_header.height,
            targets: BTreeMap::new(),
            in_flight: None,
            deferred_lock: None,
        }
    }

    /// The checkpoint that is durable once the store lane is empty.
    fn get_latest_checkpoint(&self) -> Checkpoint {
        self.in_flight.as_ref().map_or(self.checkpoint, |finality| finality.checkpoint)
    }

    pub fn iter_target_roots(&self) -> impl Iterator<Item = Hash> {
        let proofs = self.targets.values().map(|target| &target.finality).chain(&self.in_flight);
        proofs.map(|finality| finality.checkpoint.root)
    }
}

impl Chain {
    pub(super) fn save_lock(&mut self, lock: CertifiedCheckpoint) {
        let root = lock.checkpoint.root;
        if !self.is_state_at_tip() {
            self.finality.deferred_lock = Some(lock);
        } else if self.tree.is_descendant(&root, &self.finality.get_latest_checkpoint().root) {
            self.pinned_roots.lock = Some(root);
            let blocks = self.list_bodies(&root);
            self.context.start_task(Task::SaveLock(lock, blocks));
            self.deferred_steps.push_back(DeferredStep::ComputeStateRoot(root));
        }
    }

    pub(super) fn add_target(&mut self, finality: CertifiedCheckpoint, holders: Vec<NodeIndex>) {
        let (checkpoint, latest) = (finality.checkpoint, self.finality.get_latest_checkpoint());
        if checkpoint.round == latest.round && checkpoint.root != latest.root {
            return self.report_conflict(checkpoint.root);
        }
        if checkpoint.round <= latest.round {
            return;
        }
        let targets = &mut self.finality.targets;
        targets.entry(checkpoint.round).or_insert(Target { finality, holders });
        if targets.len() > MAX_TARGET_COUNT {
            let sync_root = self.sync.as_ref().map(|sync| sync.root);
            let is_optional = |round: &Round, target: &mut Target| {
                *round != checkpoint.round && Some(target.finality.checkpoint.root) != sync_root
            };
            if targets.extract_if(.., is_optional).next().is_none() {
                targets.pop_first();
            }
        }
    }

    /// Starts to write the highest target whose block is held. Returns whether there was one.
    pub(super) fn start_finalization(&mut self) -> bool {
        let (is_state_at_tip, tree) = (self.is_state_at_tip(), &self.tree);
        let is_held = |target: &Target| {
            let root = &target.finality.checkpoint.root;
            tree.get_block(root).is_some() || (is_state_at_tip && *root == tree.base_root)
        };
        let Finality { targets, in_flight: None, .. } = &mut self.finality else { return false };
        let Some(target) = targets.values().rfind(|target| is_held(target)) else { return false };
        let finality = target.finality.clone();
        let root = finality.checkpoint.root;
        let superseded: Vec<_> =
            targets.extract_if(..=finality.checkpoint.round, |_, _| true).collect();
        if superseded.iter().any(|(_, lower)| {
            is_held(lower) && !tree.is_descendant(&root, &lower.finality.checkpoint.root)
        }) {
            self.report_conflict(root);
            return true;
        }
        let blocks = self.list_bodies(&root);
        self.finality.in_flight = Some(finality.clone());
        self.context.start_task(Task::Finalize { finality, blocks, has_gap: !is_state_at_tip });
        true
    }

    pub(super) fn complete_finalization(&mut self) {
        let Some(finality) = self.finality.in_flight.take() else { return };
        let CertifiedCheckpoint { checkpoint, certificate: proof } = finality;
        let had_gap = !self.is_state_at_tip();
        let chain = self.tree.list_chain(&checkpoint.root);
        self.view.clone().publish_blocks(&chain, || self.finalize_state(&chain));
        let header = self.tree.base_header;
        (self.finality.checkpoint, self.finality.tip_height) = (checkpoint, header.height);
        self.pool.set_finalized_checkpoint(checkpoint.round.to_slot());
        self.context.emit_event(ChainEvent::Finalized { checkpoint, header, proof });
        if had_gap {
            for executed in self.tree.list_blocks() {
                self.context.emit_event(ChainEvent::BlockImported(executed.block.header));
            }
            self.resume_at_tip();
        }
        if let Some(retained_count) = self.retained_blocks.filter(|_| !chain.is_empty()) {
            self.context.start_task(Task::PruneBelow(header.height - retained_count));
        }
    }

    /// Moves the ledger's finalized state and the base of the tree over `chain`.
    pub(super) fn finalize_state(&mut self, chain: &[ExecutedBlock]) {
        for executed in chain {
            if let Err(error) = self.ledger.finalize_block(&executed.root) {
                return self.report_invalid_finalized_block(executed.root, error.to_string());
            }
            self.snapshot_schedule.record_block(&executed.block.header);
            self.deferred_steps.push_back(DeferredStep::RemoveFromPool(executed.clone()));
        }
        self.tree.advance_base(chain);
    }

    /// Does what had to wait while the state was not at the tip.
    pub(super) fn resume_at_tip(&mut self) {
        self.view.set_state_at_tip(true);
        self.import_restored_blocks();
        if let Some(lock) = self.finality.deferred_lock.take() {
            self.save_lock(lock);
        }
    }

    pub(super) fn report_conflict(&mut self, root: Hash) {
        let (local_root, local_height) = (self.finality.checkpoint.root, self.finality.tip_height);
        self.context.emit_error(ChainError::ConflictingFinality { root, local_root, local_height });
    }

    pub(super) fn report_invalid_finalized_block(&mut self, root: Hash, reason: String) {
        self.context.emit_error(ChainError::InvalidFinalizedBlock { root, reason });
    }

    fn list_bodies(&self, root: &Hash) -> Vec<Arc<Block>> {
        self.tree.list_chain(root).into_iter().map(|executed| executed.block).collect()
    }
}
