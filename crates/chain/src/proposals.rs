//! Imports a proposal from the batches that its manifest names. If they are late or do not yield
//! the header's body, the full body is fetched instead.
//!
//! A node that is behind keeps the proposals whose batches it holds. It then downloads only the
//! blocks that it missed, and so catches up even if its spare bandwidth is below the current load.

use std::cmp::Reverse;

use slotfin_ledger::BlockError;
use slotfin_mempool::{Candidates, ManifestResolver, PoolPort, Resolution};
use slotfin_types::{BlockHeader, Hash, UnixMs};

use crate::{context::Context, fetch::Fetches, importer::BlockImporter, step::ImportStep};

const MAX_PENDING_PROPOSALS: usize = 32;

struct PendingProposal {
    root: Hash,
    header: BlockHeader,
    /// `None` once it is known not to describe the body.
    manifest: Option<ManifestResolver>,
    arrival_time: UnixMs,
    has_requested_parent: bool,
    has_requested_body: bool,
    /// Whether the pool held all batches at the last attempt.
    has_batches: bool,
    /// The last time at which requested batches were arriving, or else `arrival_time`.
    progress_time: UnixMs,
    /// Whether anything has changed since the last attempt.
    is_due: bool,
}

#[derive(Default)]
pub(crate) struct PendingProposals(Vec<PendingProposal>);

impl PendingProposals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_proposal(&mut self, now: UnixMs, header: BlockHeader, manifest: &[u8]) {
        if self.0.len() >= MAX_PENDING_PROPOSALS {
            self.0.remove(0);
        }
        self.0.push(PendingProposal {
            root: header.compute_root(),
            header,
            manifest: ManifestResolver::decode(manifest, header.payment_count),
            arrival_time: now,
            has_requested_parent: false,
            has_requested_body: false,
            has_batches: false,
            progress_time: now,
            is_due: true,
        });
    }

    /// Whether the body of `root` is expected from batches, so that it needs no download.
    pub fn is_assembling(&self, root: &Hash) -> bool {
        self.0.iter().any(|proposal| {
            proposal.root == *root && (proposal.has_batches || !proposal.has_requested_body)
        })
    }

    /// Lets the download of the certified block `root` replace its missing batches, unless those are
    /// arriving and this node verifies them in time. The body needs no signature checks.
    pub fn handle_certified_block(&mut self, context: &Context, root: &Hash) {
        let timeout_ms = context.get_timing().certified_body_fallback_ms();
        for proposal in self.0.iter_mut().filter(|proposal| proposal.root == *root) {
            proposal.has_requested_body |= context.has_verification_backlog
                || context.has_elapsed(proposal.progress_time, timeout_ms);
        }
    }

    pub fn mark_all_due(&mut self) {
        self.0.iter_mut().for_each(|proposal| proposal.is_due = true);
    }

    pub fn handle_import(&mut self, root: Hash) {
        self.0.retain(|proposal| proposal.root != root);
        for proposal in &mut self.0 {
            proposal.is_due |= proposal.header.parent_root == root;
        }
    }

    /// Removes the proposal of `root`, and returns the roots of its pending children.
    pub fn handle_rejection(&mut self, root: Hash) -> impl Iterator<Item = Hash> {
        self.0.retain(|proposal| proposal.root != root);
        self.0.extract_if(.., move |child| child.header.parent_root == root).map(|child| child.root)
    }

    /// Attempts the first due proposal of the latest slot. Returns `None` if there is none.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        importer: &mut BlockImporter,
        fetches: &mut Fetches,
        can_import: bool,
    ) -> Option<ImportStep> {
        let due = self.0.iter_mut().enumerate().filter(|(_, proposal)| proposal.is_due);
        let (index, proposal) = due.min_by_key(|(_, proposal)| Reverse(proposal.header.slot))?;
        proposal.is_due = false;
        let timeout_ms = context.get_timing().import_timeout_ms();
        if (!proposal.has_batches && context.has_elapsed(proposal.arrival_time, timeout_ms))
            || proposal.header.slot <= importer.tree().get_base_header().slot
            || importer.tree().contains(&proposal.root)
        {
            self.0.remove(index);
        } else if can_import {
            return Some(proposal.attempt_import(context, importer, fetches));
        }
        Some(ImportStep::Advanced)
    }
}

impl PendingProposal {
    fn attempt_import(
        &mut self,
        context: &mut Context,
        importer: &mut BlockImporter,
        fetches: &mut Fetches,
    ) -> ImportStep {
        let Self { root, header, .. } = *self;
        let has_parent = importer.tree().contains(&header.parent_root);
        if !has_parent && header.height <= importer.tree().get_base_header().height + 1 {
            return ImportStep::Rejected(root, "it does not descend from the finalized tip".into());
        }
        if !has_parent && !std::mem::replace(&mut self.has_requested_parent, true) {
            fetches.request_block(
                context.now,
                importer.tree(),
                header.parent_root,
                vec![header.proposer],
                false,
            );
        }
        if self.has_batches && !has_parent {
            return ImportStep::Advanced;
        }
        let candidates = self.resolve_manifest(context, importer.pool_mut());
        self.has_batches = candidates.is_some();
        match candidates {
            Some(_) if !has_parent => return ImportStep::Advanced,
            Some(candidates) => match importer.execute_candidates(&header, &candidates) {
                Ok(executed) => return ImportStep::Executed(executed),
                Err(BlockError::BodyMismatch) => (self.manifest, self.has_batches) = (None, false),
                Err(error) => return ImportStep::Rejected(root, error.to_string()),
            },
            None => {}
        }
        let fallback_ms = context.get_timing().body_fallback_ms(header.payment_count);
        let needs_body =
            self.manifest.is_none() || context.has_elapsed(self.progress_time, fallback_ms);
        if needs_body && !std::mem::replace(&mut self.has_requested_body, true) {
            tracing::debug!(%root, slot = %header.slot, "fetching the full body of a proposal");
            if let Err(reason) =
                fetches.request_proposed_block(context, importer.tree(), root, header)
            {
                return ImportStep::Rejected(root, reason);
            }
        }
        ImportStep::Advanced
    }

    fn resolve_manifest(&mut self, context: &Context, pool: &mut PoolPort) -> Option<Candidates> {
        let resolver = self.manifest.as_mut()?;
        match pool.resolve_manifest(context.now, &self.header, resolver) {
            Resolution::Ready(candidates) => return Some(candidates),
            // Answers would repeat the download, and delay the batches of later blocks.
            Resolution::Missing { .. } if self.has_requested_body => {}
            Resolution::Missing { is_arriving } => {
                if is_arriving {
                    self.progress_time = context.now;
                }
                pool.request_batches(context.now, &self.header, resolver);
            }
        }
        None
    }
}
