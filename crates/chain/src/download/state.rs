//! Downloads the difference from this node's finalized state to a recent one. The summary is verified
//! against the `parent_state_root` of a finalized header, and each other part, by a job, against the
//! summary.
//!
//! An attempt keeps its verified parts for as long as a peer may have its state. While it is stalled
//! or slow, the peers that do not serve it are asked for another state. The faster attempt gets the
//! link, and the first to complete is used.

use std::{ops::RangeInclusive, sync::Arc};

use slotfin_ledger::{DifferencePart, DifferenceVerifier, Snapshot, StateDifference, VerifiedPart};
use slotfin_types::{Height, NodeIndex, UnixMs};

use super::{HeaderChain, peers::Urgency, state_attempt::StateAttempt, transfer::Transfer};
use crate::{
    context::Context,
    message::{PartLayout, Redirect, Request, StatePart, StateRequest},
};

/// The number of states that are lost before the sync falls back to blocks.
const MAX_FAILED_ATTEMPT_COUNT: u32 = 3;
/// Each may hold the parts of a whole state.
const MAX_CONCURRENT_ATTEMPT_COUNT: usize = 2;

pub(crate) struct StateDownload {
    base: Snapshot,
    /// Of the states that can be verified.
    heights: RangeInclusive<Height>,
    accepts_all_balances: bool,
    search: Option<Search>,
    attempts: Vec<StateAttempt>,
    failed_attempt_count: u32,
    /// When a peer first answered that it has no state, since all attempts have stalled.
    refusal_time: Option<UnixMs>,
}

/// Asks for the summary of a recent state first, and for that of any if no peer has one.
struct Search {
    request: StateRequest,
    transfer: Transfer,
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
        let account_count = DifferencePart::for_summary(&base).base_account_count;
        let mut download = Self {
            base,
            heights,
            accepts_all_balances: 8 * u64::from(account_count) <= max_balance_bytes,
            search: None,
            attempts: Vec::new(),
            failed_attempt_count: 0,
            refusal_time: None,
        };
        download.start_search(download.get_min_recent_height(), holders);
        download
    }

    /// Follows the target of the sync.
    pub fn set_heights(&mut self, heights: RangeInclusive<Height>) {
        self.search.take_if(|search| search.request.min_height < *heights.start());
        self.heights = heights;
    }

    /// Whether no peer has an acceptable state, or too many have failed to send theirs.
    pub fn has_failed(&self) -> bool {
        self.attempts.is_empty()
            && (self.failed_attempt_count >= MAX_FAILED_ATTEMPT_COUNT || self.is_search_exhausted())
    }

    pub fn has_summary(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn is_complete(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.count_missing_parts() == 0)
    }

    /// The height of the state, or the highest possible one. Later blocks are needed in any case.
    pub fn get_height(&self) -> Height {
        self.attempts.iter().map(StateAttempt::get_height).max().unwrap_or(*self.heights.end())
    }

    /// The verified and the total number of parts, with the summary.
    pub fn count_parts(&self) -> [usize; 2] {
        let leader = self.attempts.iter().min_by_key(|attempt| attempt.count_missing_parts());
        leader.map_or([0; 2], StateAttempt::count_parts)
    }

    /// The verified answer to a peer's `request`, if this node has received one.
    pub fn get_served_part(&self, request: &StateRequest) -> Option<Arc<StatePart>> {
        self.attempts.iter().find_map(|attempt| attempt.served_parts.get(request).cloned())
    }

    pub fn into_difference(self) -> Option<StateDifference> {
        self.attempts
            .into_iter()
            .find(|attempt| attempt.count_missing_parts() == 0)?
            .into_difference()
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        if self.is_complete() {
            return;
        }
        self.remove_lost_attempts(context);
        self.update_search(context);
        if let Some(Search { request, transfer }) = &mut self.search {
            let sources = self.attempts.iter().flat_map(|attempt| &attempt.sources);
            transfer.set_skipped_peers(sources.copied().collect());
            transfer.send_requests(context, Urgency::Sync, |_| Request::State(*request));
        }
        for index in 0..self.attempts.len() {
            let attempt = &self.attempts[index];
            let is_paused = self.attempts.iter().any(|other| attempt.yields_to(other));
            self.attempts[index].send_requests(context, is_paused);
        }
    }

    /// Also true without an attempt.
    fn is_stalled(&self) -> bool {
        self.attempts.iter().all(|attempt| attempt.transfer.is_stalled())
    }

    fn is_search_exhausted(&self) -> bool {
        self.search.as_ref().is_some_and(|search| {
            search.transfer.is_stalled() && search.request.min_height == *self.heights.start()
        })
    }

    fn get_min_recent_height(&self) -> Height {
        (*self.heights.end() - 1).max(*self.heights.start())
    }

    fn remove_lost_attempts(&mut self, context: &mut Context) {
        let is_stalled = self.is_stalled();
        self.refusal_time.take_if(|_| !is_stalled);
        // A peer that answers without a state may have the blocks. The sources get a further pass first.
        let prefers_blocks = self.is_search_exhausted()
            && (self.refusal_time).is_some_and(|time| {
                context.has_elapsed(time, context.get_timing().sync_retry_ms())
            });
        let is_lost = |attempt: &mut StateAttempt| prefers_blocks || attempt.is_lost(context);
        let mut lost = Vec::from_iter(self.attempts.extract_if(.., is_lost));
        if is_stalled && self.attempts.len() == MAX_CONCURRENT_ATTEMPT_COUNT {
            self.attempts.sort_by_key(StateAttempt::count_missing_parts);
            lost.extend(self.attempts.pop());
        }
        for attempt in lost {
            context.peers.record_fault(context.now, attempt.peer);
            self.failed_attempt_count += 1;
            // The search has skipped its sources, which may have a later state.
            self.search.take_if(|_| !prefers_blocks);
        }
    }

    fn update_search(&mut self, context: &Context) {
        let is_stalled = self.is_stalled();
        // Several members that are slow together show that this node's own link is the limit.
        let is_slow = |attempt: &StateAttempt| {
            attempt.is_slow() && (attempt.sources.len() <= 1 || context.is_follower)
        };
        let recent_height = self.get_min_recent_height();
        let has_older_state =
            |attempt: &StateAttempt| is_slow(attempt) && attempt.get_height() < recent_height;
        let is_needed = self.attempts.len() < MAX_CONCURRENT_ATTEMPT_COUNT
            && self.failed_attempt_count < MAX_FAILED_ATTEMPT_COUNT
            && (is_stalled || self.attempts.iter().all(has_older_state));
        let (min_height, max_height) = self.heights.clone().into_inner();
        match &self.search {
            _ if !is_needed => self.search = None,
            Some(Search { transfer, .. }) if !transfer.is_stalled() => {}
            Some(Search { request, .. }) if is_stalled && request.min_height > min_height => {
                self.start_search(min_height, Vec::new())
            }
            Some(Search { request, .. }) if request.max_height == max_height => {}
            _ => self.start_search(recent_height, Vec::new()),
        }
    }

    fn start_search(&mut self, min_height: Height, holders: Vec<NodeIndex>) {
        let request = StateRequest {
            min_height,
            max_height: *self.heights.end(),
            part: DifferencePart::for_summary(&self.base),
            slice: Default::default(),
            accepts_all_balances: self.accepts_all_balances,
        };
        self.search = Some(Search { request, transfer: Transfer::with_one_part(holders) });
    }

    /// The attempt that sends `request`, and the index of that part.
    fn find_attempt(&mut self, request: &StateRequest) -> Option<(u32, &mut StateAttempt)> {
        self.attempts
            .iter_mut()
            .find_map(|attempt| Some((attempt.find_part_index(request)?, attempt)))
    }

    /// The transfer of the search, if that sends `request`.
    fn find_search(&mut self, request: &StateRequest) -> Option<&mut Transfer> {
        Some(&mut self.search.as_mut().filter(|search| search.request == *request)?.transfer)
    }

    /// `is_refusal` is false if the exchange failed, which shows nothing about the data of `sender`.
    pub fn handle_unavailable(
        &mut self,
        now: UnixMs,
        sender: NodeIndex,
        request: &StateRequest,
        is_refusal: bool,
    ) {
        if let Some((index, attempt)) = self.find_attempt(request) {
            attempt.transfer.handle_unavailable(sender, index);
            attempt.sources.retain(|source| *source != sender || !is_refusal);
        } else if let Some(transfer) = self.find_search(request) {
            transfer.handle_unavailable(sender, 0);
            self.refusal_time = self.refusal_time.or(is_refusal.then_some(now));
        }
    }

    pub fn handle_redirect(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        request: &StateRequest,
        redirect: &Redirect,
    ) {
        if let Some((index, attempt)) = self.find_attempt(request) {
            attempt.transfer.handle_redirect(context, sender, index, redirect);
        } else if let Some(transfer) = self.find_search(request) {
            transfer.handle_redirect(context, sender, 0, redirect);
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
        if let Some((index, attempt)) = self.find_attempt(&part.request) {
            return attempt.handle_part(context, sender, index, part);
        }
        let Some(Search { transfer, .. }) = self.search.as_mut().filter(|search| {
            search.request == part.request && search.transfer.is_expected_part(sender, 0)
        }) else {
            return;
        };
        let Some(verifier) = verify_summary(&self.base, &part, finalized_chain) else {
            tracing::warn!(%sender, "received a forged summary of a state difference");
            return transfer.reject_part(context, 0, sender);
        };
        match self.attempts.iter_mut().find(|attempt| attempt.get_height() == part.height) {
            Some(attempt) => {
                attempt.transfer.add_holders(&[sender]);
                transfer.handle_unavailable(sender, 0);
            }
            None => {
                self.attempts.push(StateAttempt::new(
                    context,
                    sender,
                    part.request,
                    verifier,
                    layout,
                ));
                (self.search, self.refusal_time) = (None, None);
            }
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
        if let Some((index, attempt)) = self.find_attempt(&part.request) {
            attempt.handle_verdict(context, sender, index, part, verified);
        }
        if self.is_complete() {
            self.attempts.retain(|attempt| attempt.count_missing_parts() == 0);
            self.search = None;
        }
    }
}

fn verify_summary(
    base: &Snapshot,
    StatePart { request, height, chunks }: &StatePart,
    finalized_chain: &HeaderChain,
) -> Option<DifferenceVerifier> {
    if !(request.min_height..=request.max_height).contains(height) {
        return None;
    }
    let state_root = finalized_chain.get_header(*height + 1)?.parent_state_root;
    DifferenceVerifier::new(base.clone(), state_root, chunks.first()?)
}
