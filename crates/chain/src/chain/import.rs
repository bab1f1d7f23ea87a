//! Adds executed blocks to the tree, announces them, and enforces the cap on forks.

use std::collections::VecDeque;

use slotfin_ledger::ExecutedBlock;
use slotfin_types::{BlockHeader, ChainEvent, Hash, MAX_CLOCK_SKEW_MS, Slot};

use super::{Chain, DeferredStep};
use crate::job::Task;

/// The cap on the payments of unpinned forks, in full blocks. R15 lets an honest fork hold three.
const MAX_FORK_FULL_BLOCKS: usize = 4;
pub(super) const MAX_JUSTIFIED_ROOTS: usize = 8;

/// The blocks that, with their ancestors, are exempt from the cap on forks.
#[derive(Default)]
pub(super) struct PinnedRoots {
    pub head: Option<Hash>,
    pub lock: Option<Hash>,
    /// The last roots that were fetched as justified.
    justified: VecDeque<Hash>,
}

impl PinnedRoots {
    pub fn add_justified(&mut self, root: Hash) {
        self.justified.retain(|pinned| *pinned != root);
        self.justified.push_front(root);
        self.justified.truncate(MAX_JUSTIFIED_ROOTS);
    }
}

impl Chain {
    pub(super) fn build_block(&mut self, slot: Slot, parent_root: Hash) {
        if !self.is_state_at_tip() {
            return;
        }
        let delay_ms =
            self.context.now.saturating_sub(self.context.spec.clock.get_slot_start(slot));
        let max_count = self.pool.get_block_limit(delay_ms);
        match self.pool.build_block(&mut self.ledger, slot, self.node, parent_root, max_count) {
            Ok((executed, manifest)) => {
                let header = executed.block.header;
                self.context.emit_event(ChainEvent::BlockBuilt { header, manifest });
                self.insert_block(executed);
            }
            Err(error) => tracing::warn!(%error, %slot, %parent_root, "cannot build a block"),
        }
    }

    /// Takes over a block that the ledger has just executed.
    pub(super) fn insert_block(&mut self, executed: ExecutedBlock) {
        let header = executed.block.header;
        if self.is_state_at_tip() {
            self.context.emit_event(ChainEvent::BlockImported(header));
        }
        // Old empty blocks, and a slot's blocks after its first, are mostly on losing forks. They
        // are hashed and written only when a child, a lock or a finality proof needs them.
        if (header.payment_count > 0 || header.slot + 1 >= self.context.get_slot())
            && std::mem::replace(&mut self.staged_slot, header.slot) != header.slot
        {
            self.context.start_task(Task::StageBlock(executed.block.clone(), self.context.now));
            self.deferred_steps.push_back(DeferredStep::ComputeStateRoot(executed.root));
        }
        self.proposals.retain(|proposal| proposal.root != executed.root);
        for proposal in &mut self.proposals {
            proposal.is_due |= proposal.header.parent_root == executed.root;
        }
        self.tree.insert_block(executed);
        self.evict_forks();
    }

    /// Executes the unfinalized blocks from disk. The replica knows them from `RestoredChain`.
    pub(super) fn import_restored_blocks(&mut self) {
        let mut dropped_roots = Vec::new();
        for block in std::mem::take(&mut self.restored_blocks) {
            let header = block.header;
            match self.ledger.import_block(block) {
                Ok(executed) => {
                    self.deferred_steps.push_back(DeferredStep::AddToPool(executed.clone()));
                    self.tree.insert_block(executed);
                }
                Err(_) if header.height <= self.tree.base_header.height => {}
                Err(_) => dropped_roots.push(header.compute_root()),
            }
        }
        for root in dropped_roots.into_iter().rev() {
            self.context.emit_event(ChainEvent::BlockEvicted(root));
        }
    }

    /// Rejects the block of `root`, and every pending proposal and fetch that descends from it.
    pub(super) fn reject_block(&mut self, root: Hash, reason: &str) {
        tracing::debug!(%root, reason, "rejected a block");
        let mut roots = vec![root];
        while let Some(root) = roots.pop() {
            self.context.emit_event(ChainEvent::BlockRejected(root));
            self.fetches.remove(&root);
            self.proposals.retain(|proposal| proposal.root != root);
            let children = self.proposals.extract_if(.., |child| child.header.parent_root == root);
            roots.extend(children.map(|child| child.root));
            let descendants = self.fetches.extract_if(.., |_, fetch| fetch.starts_with(&root));
            roots.extend(descendants.map(|(descendant, _)| descendant));
        }
    }

    /// Two honest clocks may each be `MAX_CLOCK_SKEW_MS` from the median.
    pub(super) fn check_slot(&self, header: &BlockHeader) -> Result<(), String> {
        let max_slot = self.context.spec.clock.get_slot(self.context.now + 2 * MAX_CLOCK_SKEW_MS);
        match header.slot <= max_slot {
            true => Ok(()),
            false => Err(format!("slot is {}, expected at most {max_slot}", header.slot)),
        }
    }

    fn evict_forks(&mut self) {
        let PinnedRoots { head, lock, justified } = &self.pinned_roots;
        let justified_fetches = self.fetches.values().filter(|fetch| fetch.is_justified);
        let sync_chain = self.sync.iter().map(|sync| &sync.chain);
        let mut pinned_roots: Vec<_> = head.iter().chain(lock).chain(justified).copied().collect();
        pinned_roots.extend(self.finality.iter_target_roots());
        for chain in justified_fetches.map(|fetch| &fetch.chain).chain(sync_chain) {
            // The lowest header may be the block that was just inserted.
            pinned_roots.extend(chain.headers.front().map(|(root, _)| *root));
            pinned_roots.push(chain.next_root);
        }
        let max_payment_count =
            MAX_FORK_FULL_BLOCKS * self.context.spec.genesis.max_block_payments as usize;
        while let Some(root) = self.tree.evict_leaf(&pinned_roots, max_payment_count) {
            self.ledger.remove_block(&root);
            self.fetches
                .retain(|_, fetch| fetch.chain.next_root != root && !fetch.starts_with(&root));
            self.context.emit_event(ChainEvent::BlockEvicted(root));
            self.context.start_task(Task::DiscardBlock(root));
        }
    }
}
