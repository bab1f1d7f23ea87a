//! Imports a proposal from the batches that its manifest names. If they are late or do not yield
//! the header's body, the full body is fetched beside them.

use std::cmp::Reverse;

use slotfin_ledger::BlockError;
use slotfin_mempool::{Candidates, Resolution};
use slotfin_types::{BlockHeader, ChainEvent, Hash, UnixMs};

use super::{ABANDON_MS, Chain};
use crate::{ChainOutput, download::check_header_limits};

/// The time for which a proposal waits for missing batches before its full body is requested.
const BODY_FALLBACK_MS: u64 = 250;
/// It waits 1 ms more for each this many payments, a fraction of the body's transfer time. The
/// batches of a large block are usually late because they are queued, and a fetch adds to the load.
const FALLBACK_PAYMENTS_PER_MS: u64 = 400;
const MAX_PENDING_PROPOSALS: usize = 32;

pub(super) struct PendingProposal {
    pub root: Hash,
    pub header: BlockHeader,
    /// `None` once it is known not to describe the body.
    manifest: Option<Vec<u8>>,
    arrival_time: UnixMs,
    has_requested_parent: bool,
    has_requested_body: bool,
    /// Whether anything has changed since the last attempt.
    pub is_due: bool,
}

impl Chain {
    pub(super) fn add_proposal(&mut self, header: BlockHeader, manifest: Vec<u8>) {
        let root = header.compute_root();
        if self.tree.get_block(&root).is_some() && self.is_state_at_tip() {
            return self.context.emit_event(ChainEvent::BlockImported(header));
        }
        if let Err(reason) =
            check_header_limits(&self.context.spec, &header).and(self.check_slot(&header))
        {
            return self.reject_block(root, &reason);
        }
        if self.proposals.len() >= MAX_PENDING_PROPOSALS {
            self.proposals.remove(0);
        }
        self.proposals.push(PendingProposal {
            root,
            header,
            manifest: Some(manifest),
            arrival_time: self.context.now,
            has_requested_parent: false,
            has_requested_body: false,
            is_due: true,
        });
    }

    /// Attempts the first due proposal of the latest slot. Returns whether there was one.
    pub(super) fn advance_proposals(&mut self) -> bool {
        let due = self.proposals.iter().enumerate().filter(|(_, proposal)| proposal.is_due);
        let Some((index, _)) = due.min_by_key(|(_, proposal)| Reverse(proposal.header.slot)) else {
            return false;
        };
        let mut proposal = self.proposals.remove(index);
        proposal.is_due = false;
        let is_obsolete = self.context.has_elapsed(proposal.arrival_time, ABANDON_MS)
            || proposal.header.slot <= self.tree.base_header.slot
            || self.tree.contains(&proposal.root);
        if !is_obsolete && !self.try_proposal(&mut proposal) {
            self.proposals.insert(index.min(self.proposals.len()), proposal);
        }
        true
    }

    /// Returns whether the proposal was imported or rejected.
    fn try_proposal(&mut self, proposal: &mut PendingProposal) -> bool {
        if !self.is_state_at_tip() {
            return false;
        }
        let PendingProposal { root, header, .. } = *proposal;
        let has_parent = self.tree.contains(&header.parent_root);
        if !has_parent && header.height <= self.tree.base_header.height + 1 {
            self.reject_block(root, "it does not descend from the finalized tip");
            return true;
        }
        if !has_parent && !std::mem::replace(&mut proposal.has_requested_parent, true) {
            self.request_block(header.parent_root, vec![header.proposer], false);
        }
        match self.resolve_manifest(proposal) {
            Some(_) if !has_parent => return false,
            Some(candidates) => {
                match self.ledger.import_candidates(&header, &candidates.to_groups()) {
                    Ok(executed) => {
                        self.insert_block(executed);
                        return true;
                    }
                    Err(BlockError::BodyMismatch) => proposal.manifest = None,
                    Err(error) => {
                        self.reject_block(root, &error.to_string());
                        return true;
                    }
                }
            }
            None => {}
        }
        let fallback_ms =
            BODY_FALLBACK_MS + u64::from(header.payment_count) / FALLBACK_PAYMENTS_PER_MS;
        let needs_body = proposal.manifest.is_none()
            || self.context.has_elapsed(proposal.arrival_time, fallback_ms);
        if needs_body && !std::mem::replace(&mut proposal.has_requested_body, true) {
            tracing::debug!(%root, slot = %header.slot, "fetching the full body of a proposal");
            self.request_proposed_block(root, header);
        }
        false
    }

    fn resolve_manifest(&mut self, proposal: &mut PendingProposal) -> Option<Candidates> {
        let manifest = proposal.manifest.as_ref()?;
        match self.pool.resolve_manifest(self.context.now, &proposal.header, manifest) {
            Resolution::Ready(candidates) => return Some(candidates),
            Resolution::Missing(requests) => {
                self.context.outputs.extend(requests.into_iter().map(ChainOutput::Send));
            }
            Resolution::Malformed => proposal.manifest = None,
        }
        None
    }
}
