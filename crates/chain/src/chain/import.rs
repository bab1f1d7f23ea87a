//! Builds blocks, and imports or rejects the proposed and the fetched ones.

use slotfin_ledger::ExecutedBlock;
use slotfin_types::{BlockHeader, ChainEvent, Hash, Slot};

use super::Chain;
use crate::{download::check_header_limits, step::ImportStep};

impl Chain {
    pub(super) fn advance_proposals(&mut self) -> bool {
        let can_import = self.can_import_blocks();
        let step = self.proposals.run_step(
            &mut self.context,
            &mut self.importer,
            &mut self.fetches,
            can_import,
        );
        self.apply_import_step(step)
    }

    pub(super) fn advance_fetches(&mut self) -> bool {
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
            Some(ImportStep::Executed(executed)) => {
                match self.context.versions.check_block(&executed.block) {
                    Ok(()) => self.insert_block(executed),
                    // It is never imported, so it gets no vote and no lock, and is not stored.
                    Err(_) => {
                        self.importer.discard_executed(&executed.root);
                        self.reject_block(executed.root, "it activates an unsupported version");
                    }
                }
            }
            Some(ImportStep::Rejected(root, reason)) => self.reject_block(root, &reason),
        }
        true
    }

    pub(super) fn build_block(&mut self, slot: Slot, parent_root: Hash) {
        if !self.is_state_at_tip() {
            return;
        }
        // Nodes that are still recovering would have to recover again in the next epoch (L5).
        if self.last_finalized_slot.is_none_or(|finalized_slot| finalized_slot + 2 < slot)
            || self.would_change_lose_quorum()
            || self.is_activation_deferred()
        {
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

    pub(super) fn add_proposal(&mut self, header: BlockHeader, manifest: Vec<u8>) {
        let root = header.compute_root();
        if self.importer.tree().get_block(&root).is_some() && self.is_state_at_tip() {
            return self.context.emit_event(ChainEvent::BlockImported(header));
        }
        match check_header_limits(&self.context.sets, &header).and(self.context.check_slot(&header))
        {
            Ok(()) => self.proposals.add_proposal(self.context.now, header, &manifest),
            Err(reason) => self.reject_block(root, &reason),
        }
    }

    /// Announces and keeps a block that was just executed.
    pub(super) fn insert_block(&mut self, executed: ExecutedBlock) {
        if self.is_state_at_tip() {
            let is_deferred = self.holds_deferred_change(&executed.block);
            if is_deferred {
                self.context.emit_event(ChainEvent::BlockIsDeferred(executed.root));
            }
            if is_deferred || self.importer.has_unfair_contents(&self.context, &executed) {
                self.context.emit_event(ChainEvent::BlockOmitsPayments(executed.root));
            }
            self.context.emit_event(ChainEvent::BlockImported(executed.block.header));
            self.view.get_feed().publish_candidate(&executed.block);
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
    pub(super) fn reject_block(&mut self, root: Hash, reason: &str) {
        tracing::debug!(%root, reason, "rejected a block");
        let mut roots = vec![root];
        while let Some(root) = roots.pop() {
            self.context.emit_event(ChainEvent::BlockRejected(root));
            roots.extend(self.proposals.handle_rejection(root));
            roots.extend(self.fetches.handle_rejection(root));
        }
    }
}
