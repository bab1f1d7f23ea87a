//! Downloads the difference from this node's finalized state to a recent one. The summary is verified
//! against the `parent_state_root` of a finalized header, and each other part, by a job, against the
//! summary.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use slotfin_ledger::{DifferencePart, DifferenceVerifier, Snapshot, StateDifference, VerifiedPart};
use slotfin_types::{Height, NodeIndex};

use super::{HeaderChain, peers::Urgency, transfer::Transfer};
use crate::{
    context::Context,
    job::Task,
    message::{PartLayout, Redirect, Request, StatePart, StateRequest},
};

/// The typical size of a part.
const PART_BYTES: usize = 512 << 10;
/// The number of states that are started before the sync falls back to blocks.
const MAX_ATTEMPT_COUNT: u32 = 3;
/// The verified parts whose encoding is kept for other syncing peers, at most 64 MiB.
const MAX_SERVED_PART_COUNT: usize = 64;

pub(crate) struct StateDownload {
    base: Snapshot,
    /// Asks for a recent state first, and for any from `min_height` on if no peer has one.
    summary_request: StateRequest,
    min_height: Height,
    transfer: Transfer,
    attempt: Option<Attempt>,
    failed_attempt_count: u32,
}

/// A state whose summary is valid.
struct Attempt {
    verifier: Arc<DifferenceVerifier>,
    /// The sender of the summary. All peers hold a recent state; usually only this one holds an older.
    peer: NodeIndex,
    /// Ascending, by part index.
    requests: Vec<StateRequest>,
    verified_parts: BTreeMap<u32, VerifiedPart>,
    served_parts: BTreeMap<StateRequest, Arc<StatePart>>,
    byte_count: usize,
}

impl StateDownload {
    /// Accepts a state at one of `heights`. All balances are downloaded only if they take at most
    /// `max_balance_bytes`.
    pub fn new(
        base: Snapshot,
        heights: RangeInclusive<Height>,
        max_balance_bytes: u64,
        holders: Vec<NodeIndex>,
    ) -> Self {
        let ((min_height, max_height), part) =
            (heights.into_inner(), DifferencePart::for_summary(&base));
        let summary_request = StateRequest {
            min_height: min_height.max(max_height - 1),
            max_height,
            part,
            slice: Default::default(),
            accepts_all_balances: 8 * u64::from(part.base_account_count) <= max_balance_bytes,
        };
        let transfer = Transfer::with_one_part(holders);
        Self { base, summary_request, min_height, transfer, attempt: None, failed_attempt_count: 0 }
    }

    /// Whether no peer has an acceptable state, or too many have failed to send theirs.
    pub fn has_failed(&self) -> bool {
        self.failed_attempt_count >= MAX_ATTEMPT_COUNT
            || (self.attempt.is_none()
                && self.transfer.is_stalled()
                && self.summary_request.min_height == self.min_height)
    }

    pub fn has_summary(&self) -> bool {
        self.attempt.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.attempt
            .as_ref()
            .is_some_and(|attempt| attempt.verified_parts.len() == attempt.requests.len())
    }

    /// The height of the state, or the highest possible one. Later blocks are needed in any case.
    pub fn get_height(&self) -> Height {
        let header = self.attempt.as_ref().map(|attempt| attempt.verifier.get_header());
        header.map_or(self.summary_request.max_height, |header| header.height)
    }

    /// The verified and the total number of parts, with the summary.
    pub fn count_parts(&self) -> [usize; 2] {
        self.attempt.as_ref().map_or([0; 2], |attempt| {
            [attempt.verified_parts.len() + 1, attempt.requests.len() + 1]
        })
    }

    /// The verified answer to a peer's `request`, if this node has received one.
    pub fn get_served_part(&self, request: &StateRequest) -> Option<Arc<StatePart>> {
        self.attempt.as_ref()?.served_parts.get(request).cloned()
    }

    pub fn into_difference(self) -> Option<StateDifference> {
        let Attempt { verifier, verified_parts, byte_count, .. } = self.attempt?;
        tracing::info!(byte_count, "downloaded a state difference");
        verifier.finish(verified_parts.into_values())
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        // The holder is asked twice before a stall, so one lost packet does not discard the parts.
        if let Some(attempt) = self.attempt.take_if(|_| self.transfer.is_stalled()) {
            context.peers.record_fault(context.now, attempt.peer);
            self.transfer = Transfer::with_one_part(Vec::new());
            self.failed_attempt_count += 1;
        } else if self.transfer.is_stalled() {
            self.summary_request.min_height = self.min_height;
            self.transfer = Transfer::with_one_part(Vec::new());
        }
        self.transfer.send_requests(context, Urgency::Sync, |index| {
            let request = self.attempt.as_ref().map(|attempt| attempt.requests[index as usize]);
            Request::State(request.unwrap_or(self.summary_request))
        });
    }

    fn find_part_index(&self, request: &StateRequest) -> Option<u32> {
        match &self.attempt {
            Some(attempt) => attempt.requests.binary_search(request).ok().map(|index| index as u32),
            None => (*request == self.summary_request).then_some(0),
        }
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &StateRequest) {
        if let Some(index) = self.find_part_index(request) {
            self.transfer.handle_unavailable(sender, index);
        }
    }

    pub fn handle_redirect(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        request: &StateRequest,
        redirect: &Redirect,
    ) {
        if let Some(index) = self.find_part_index(request) {
            self.transfer.handle_redirect(context, sender, index, redirect);
        }
    }

    /// `finalized_chain` leads to a verified finality proof.
    pub fn handle_part(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        part: Arc<StatePart>,
        finalized_chain: &HeaderChain,
        layout: PartLayout,
    ) {
        let index = self.find_part_index(&part.request);
        let Some(index) = index.filter(|index| self.transfer.is_expected_part(sender, *index))
        else {
            return;
        };
        if let Some(Attempt { verifier, .. }) = &self.attempt {
            self.transfer.record_part(index);
            let index =
                verifier.get_parts().partition_point(|other| *other < part.request.part) as u32;
            context.start_task(Task::VerifyStatePart {
                sender,
                part,
                index,
                verifier: verifier.clone(),
            });
        } else if self.start_attempt(sender, &part, finalized_chain, layout).is_none() {
            self.reject_part(context, sender, index);
        }
    }

    /// `verified` is `None` if `part` is forged.
    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        part: Arc<StatePart>,
        verified: Option<VerifiedPart>,
    ) {
        let Some((index, attempt)) = self.find_part_index(&part.request).zip(self.attempt.as_mut())
        else {
            return;
        };
        let Some(verified) = verified else { return self.reject_part(context, sender, index) };
        self.transfer.record_progress();
        attempt.verified_parts.insert(index, verified);
        attempt.byte_count += part.chunks.iter().map(Vec::len).sum::<usize>();
        attempt.served_parts.insert(part.request, part);
        if attempt.served_parts.len() > MAX_SERVED_PART_COUNT {
            attempt.served_parts.pop_first();
        }
    }

    fn reject_part(&mut self, context: &mut Context, sender: NodeIndex, index: u32) {
        tracing::warn!(%sender, index, "received a forged part of a state difference");
        self.transfer.reject_part(context, index, sender);
    }

    fn start_attempt(
        &mut self,
        sender: NodeIndex,
        summary: &StatePart,
        finalized_chain: &HeaderChain,
        layout: PartLayout,
    ) -> Option<()> {
        let StatePart { request, height, ref chunks } = *summary;
        if !(request.min_height..=request.max_height).contains(&height) {
            return None;
        }
        let state_root = finalized_chain.get_header(height + 1)?.parent_state_root;
        let verifier = DifferenceVerifier::new(self.base.clone(), state_root, chunks.first()?)?;
        let requests = Vec::from_iter(verifier.get_parts().iter().flat_map(|&part| {
            layout.iter_slices(verifier.count_new_ids(&part)).map(move |slice| StateRequest {
                min_height: height,
                max_height: height,
                part,
                slice,
                accepts_all_balances: request.accepts_all_balances || part.base_account_count == 0,
            })
        }));
        let (base_height, part_count) = (request.part.base_height, requests.len() as u32);
        tracing::info!(%sender, %base_height, %height, part_count, "downloading a state difference");
        self.transfer = Transfer::new(vec![sender], part_count, PART_BYTES);
        self.attempt = Some(Attempt {
            verifier: Arc::new(verifier),
            peer: sender,
            requests,
            verified_parts: BTreeMap::new(),
            served_parts: BTreeMap::new(),
            byte_count: 0,
        });
        Some(())
    }
}
