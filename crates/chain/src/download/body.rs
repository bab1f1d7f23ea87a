//! The download of one body. A job hashes each part as it arrives, and its root is compared with the
//! list in part 0. So a wrong part identifies its sender, and a right one can be served at once.

use std::{collections::BTreeMap, sync::Arc};

use slotfin_types::{BlockHeader, Hash, NodeIndex, merkle};

use super::{BodyPurpose, transfer::Transfer};
use crate::{
    context::Context,
    job::{CheckedPart, FetchedBlock, HeldData, Task},
    message::{BodyPart, PartLayout, Redirect},
};

#[derive(Clone)]
pub(crate) enum BodyStatus {
    Pending,
    /// The body is the header's, and an attached proof finalizes the block.
    Valid(FetchedBlock),
    /// The header commits to a payment with an invalid signature.
    InvalidSignature,
}

pub(crate) struct BodyDownload {
    pub(super) header: BlockHeader,
    pub(super) purpose: BodyPurpose,
    pub(super) transfer: Transfer,
    pub(super) status: BodyStatus,
    layout: PartLayout,
    /// The roots that yield `header.payments_root`; empty until they are known.
    part_roots: Vec<Hash>,
    /// The parts that wait for `part_roots`, with their senders.
    unmatched_parts: Vec<(NodeIndex, CheckedPart)>,
    verified_parts: BTreeMap<u32, Arc<CheckedPart>>,
}

impl BodyDownload {
    pub(super) fn new(
        header: BlockHeader,
        layout: PartLayout,
        holders: Vec<NodeIndex>,
        purpose: BodyPurpose,
    ) -> Self {
        let part_count = layout.count_parts(&header);
        Self {
            header,
            purpose,
            transfer: Transfer::new(holders, part_count, layout.compute_part_bytes(&header)),
            status: BodyStatus::Pending,
            layout,
            part_roots: Vec::from_iter((part_count == 1).then_some(header.payments_root)),
            unmatched_parts: Vec::new(),
            verified_parts: BTreeMap::new(),
        }
    }

    /// What this download has verified of the part at `index`.
    pub fn get_held_part(&self, index: u32) -> Option<HeldData> {
        match &self.status {
            BodyStatus::Valid(fetched) => {
                Some(HeldData::Block(fetched.block.clone(), fetched.proof.clone()))
            }
            _ => self.verified_parts.get(&index).cloned().map(HeldData::BodyPart),
        }
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, index: u32) {
        self.transfer.handle_unavailable(sender, index);
    }

    pub fn handle_redirect(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        index: u32,
        redirect: &Redirect,
    ) {
        self.transfer.handle_redirect(context, sender, index, redirect);
    }

    pub fn handle_part(&mut self, context: &mut Context, sender: NodeIndex, part: BodyPart) {
        let index = part.request.part_index;
        if !self.transfer.is_expected_part(sender, index) {
            return;
        }
        if !self.is_well_formed(&part) {
            return self.reject_part(context, index, sender);
        }
        if self.part_roots.is_empty() {
            self.part_roots.clone_from(&part.part_roots);
        }
        self.transfer.record_part(index);
        context.start_task(Task::CheckBodyPart { sender, part, purpose: self.purpose });
    }

    fn is_well_formed(&self, part: &BodyPart) -> bool {
        let (index, part_count) = (part.request.part_index, self.layout.count_parts(&self.header));
        let leaf_count = self.layout.compute_part_range(&self.header, index).len();
        let payment_count = leaf_count.wrapping_sub(part.change.is_some().into());
        let root_count = if index == 0 && part_count > 1 { part_count as usize } else { 0 };
        [part.payments.len(), part.outcomes.len()] == [payment_count; 2]
            && (part.change.is_none() || index + 1 == part_count)
            && (part.proof.is_none() || (index == 0 && self.purpose.is_finalized()))
            && part.part_roots.len() == root_count
            && (root_count == 0
                || merkle::compute_root(part.part_roots.clone()) == self.header.payments_root)
    }

    fn reject_part(&mut self, context: &mut Context, index: u32, sender: NodeIndex) {
        tracing::warn!(%sender, height = %self.header.height, index, "received a forged part of a body");
        self.transfer.reject_part(context, index, sender);
    }

    pub fn handle_checked_part(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        checked: CheckedPart,
    ) {
        // The job may be that of an earlier download of the same block, with other checks.
        if !self.purpose.is_satisfied_by(checked.purpose) {
            return;
        }
        self.unmatched_parts.push((sender, checked));
        while !self.part_roots.is_empty()
            && let Some((sender, checked)) = self.unmatched_parts.pop()
        {
            self.match_part(context, sender, checked);
        }
    }

    fn match_part(&mut self, context: &mut Context, sender: NodeIndex, checked: CheckedPart) {
        let index = checked.part.request.part_index;
        if self.verified_parts.contains_key(&index) {
            return;
        }
        if checked.root != Some(self.part_roots[index as usize]) {
            return self.reject_part(context, index, sender);
        }
        if !checked.has_valid_signatures {
            self.status = BodyStatus::InvalidSignature;
            return;
        }
        self.transfer.record_part(index);
        self.transfer.record_progress();
        self.verified_parts.insert(index, Arc::new(checked));
        if self.verified_parts.len() == self.part_roots.len() {
            let parts = Vec::from_iter(self.verified_parts.values().cloned());
            match parts.len() {
                1 => self.complete_download(
                    FetchedBlock::from_parts(&context.sets, self.header, &parts),
                    self.purpose,
                    true,
                ),
                _ => context.start_task(Task::AssembleBody(self.header, parts)),
            }
        }
    }

    /// `fetched` consists of parts that were checked for `purpose`.
    pub fn complete_download(
        &mut self,
        fetched: FetchedBlock,
        purpose: BodyPurpose,
        has_valid_signatures: bool,
    ) {
        if self.purpose.is_satisfied_by(purpose) {
            self.status = match has_valid_signatures {
                true => BodyStatus::Valid(fetched),
                false => BodyStatus::InvalidSignature,
            };
            self.verified_parts.clear();
        }
    }
}
