//! The request logic of every download. Numbered parts are striped over several peers, up to each
//! peer's window. An overdue part is also requested from an idle peer, and a timeout, a refusal or
//! a wrong answer excludes a peer until all have failed. A part that a busy holder has redirected is
//! requested from the named peer until that peer has it.

use slotfin_types::{Bitfield, NodeIndex, UnixMs};

use super::peers::{MIN_PART_BYTES, OpenRequest, Urgency};
use crate::{
    context::Context,
    message::{Redirect, Request},
};

/// A pass takes no new peers once this many have failed.
const MAX_PEERS_PER_PASS: usize = 16;
/// The largest number of peers that are asked for one part at a time.
const MAX_COPY_COUNT: usize = 3;
/// On a follower, a peer's earlier late answer delays a copy by at most this long.
const MAX_FOLLOWER_HEDGE_MS: u64 = 250;

struct PartRequest {
    index: u32,
    peer: NodeIndex,
    send_time: u64,
    queued_bytes: u64,
}

impl PartRequest {
    fn get_age_ms(&self, context: &Context) -> u64 {
        context.peers.get_clock_ms() - self.send_time
    }
}

/// Until it ends, `holder` is not asked for the part at `index`, and `peer` is, even if it has failed.
struct PartRedirect {
    index: u32,
    holder: NodeIndex,
    peer: NodeIndex,
    retry_time: u64,
    overdue_time: u64,
    end_time: u64,
}

pub(super) struct Transfer {
    holders: Vec<NodeIndex>,
    part_count: u32,
    part_bytes: u64,
    received_parts: Bitfield,
    /// For missing parts, oldest first.
    requests: Vec<PartRequest>,
    /// The peers that were asked in this pass, and those of them that failed.
    asked_peers: Vec<NodeIndex>,
    failed_peers: Vec<NodeIndex>,
    /// These are not asked.
    skipped_peers: Vec<NodeIndex>,
    has_progress_in_pass: bool,
    /// Consecutive passes without progress.
    failed_pass_count: u32,
    backoff_start: Option<UnixMs>,
    redirects: Vec<PartRedirect>,
    /// The time and the number of received parts at the start or at the last recheck.
    last_recheck: Option<(u64, u32)>,
    has_rechecked: bool,
    /// See [`Self::with_one_part`].
    is_small: bool,
}

impl Transfer {
    pub fn new(holders: Vec<NodeIndex>, part_count: u32, part_bytes: usize) -> Self {
        Self {
            holders,
            part_count,
            part_bytes: MIN_PART_BYTES.max(part_bytes as u64),
            received_parts: Bitfield::default(),
            requests: Vec::new(),
            asked_peers: Vec::new(),
            failed_peers: Vec::new(),
            skipped_peers: Vec::new(),
            has_progress_in_pass: false,
            failed_pass_count: 0,
            backoff_start: None,
            redirects: Vec::new(),
            last_recheck: None,
            has_rechecked: false,
            is_small: false,
        }
    }

    /// A transfer of one small part. It tells which large parts are needed, so it does not wait for them,
    /// and is requested from the `holders` first.
    pub fn with_one_part(holders: Vec<NodeIndex>) -> Self {
        Self { is_small: true, ..Self::new(holders, 1, 0) }
    }

    /// Adds nodes that probably hold the data, best first.
    pub fn add_holders(&mut self, holders: &[NodeIndex]) {
        let holders = &holders[..holders.len().min(MAX_PEERS_PER_PASS)];
        if !self.holders.starts_with(holders) {
            self.holders.retain(|holder| !holders.contains(holder));
            self.holders.splice(..0, holders.iter().copied());
        }
    }

    pub fn set_skipped_peers(&mut self, peers: Vec<NodeIndex>) {
        self.skipped_peers = peers;
    }

    pub fn is_complete(&self) -> bool {
        self.get_received_count() == self.part_count
    }

    pub fn get_received_count(&self) -> u32 {
        self.received_parts.len() as u32
    }

    /// Whether a whole pass has failed since the last progress.
    pub fn is_stalled(&self) -> bool {
        self.failed_pass_count > 0
    }

    /// Whether the part at `index` is missing, and `sender` was asked in this pass.
    pub fn is_expected_part(&self, sender: NodeIndex, index: u32) -> bool {
        index < self.part_count
            && !self.received_parts.contains(index as usize)
            && self.asked_peers.contains(&sender)
    }

    /// Stops requesting the part at `index`, which may still fail its verification.
    pub fn record_part(&mut self, index: u32) {
        self.received_parts.insert(index as usize);
        self.requests.retain(|request| request.index != index);
        self.redirects.retain(|redirect| redirect.index != index);
    }

    /// Records that a part has passed its verification.
    pub fn record_progress(&mut self) {
        (self.has_progress_in_pass, self.failed_pass_count) = (true, 0);
    }

    /// Requests the part at `index` again, because `sender` forged it.
    pub fn reject_part(&mut self, context: &mut Context, index: u32, sender: NodeIndex) {
        self.received_parts.remove(index as usize);
        self.exclude_peer(context, sender);
    }

    /// Requests all parts again, from other peers.
    pub fn discard_parts(&mut self) {
        (self.received_parts, self.requests) = Default::default();
        self.failed_peers.clone_from(&self.asked_peers);
    }

    /// Penalizes `peer`, and moves its requests to other peers.
    pub fn exclude_peer(&mut self, context: &mut Context, peer: NodeIndex) {
        context.peers.record_fault(context.now, peer);
        self.requests.retain(|request| request.peer != peer);
        self.redirects.retain(|redirect| redirect.peer != peer);
        self.record_failure(peer);
    }

    fn record_failure(&mut self, peer: NodeIndex) {
        if self.asked_peers.contains(&peer) && !self.failed_peers.contains(&peer) {
            self.failed_peers.push(peer);
        }
    }

    /// Returns whether `peer` was asked for the part at `index`.
    fn remove_request(&mut self, peer: NodeIndex, index: u32) -> bool {
        let is_match = |request: &mut PartRequest| (request.peer, request.index) == (peer, index);
        self.requests.extract_if(.., is_match).count() > 0
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, index: u32) {
        if self.remove_request(sender, index) {
            self.record_failure(sender);
        }
    }

    /// A holder redirects each request once, and delays it by a bounded time.
    pub fn handle_redirect(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        index: u32,
        redirect: &Redirect,
    ) {
        if !self.remove_request(sender, index) {
            return;
        }
        if self.redirects.iter().any(|known| (known.index, known.holder) == (index, sender)) {
            return self.exclude_peer(context, sender);
        }
        let (now, peer) = (context.peers.get_clock_ms(), redirect.peer);
        let is_usable =
            context.peers.is_reachable(peer) && !context.peers.is_penalized(context.now, peer);
        let max_timeout_ms = if is_usable { context.get_timing().max_backlog_ms() } else { 0 };
        let end_time = now + redirect.timeout_ms.min(max_timeout_ms);
        self.redirects.push(PartRedirect {
            index,
            holder: sender,
            peer,
            retry_time: now,
            overdue_time: now + context.get_timing().download_target_latency_ms(),
            end_time,
        });
    }

    fn iter_redirects(&self, context: &Context, index: u32) -> impl Iterator<Item = &PartRedirect> {
        let now = context.peers.get_clock_ms();
        self.redirects
            .iter()
            .filter(move |redirect| redirect.index == index && now < redirect.end_time)
    }

    fn has_redirected(
        &self,
        context: &Context,
        holder: NodeIndex,
        urgency: Urgency,
        index: u32,
    ) -> bool {
        // An offer of the holder ends only the redirects to a peer that has proved slow.
        let has_offer = urgency != Urgency::Backfill && context.peers.has_spare_uplink(holder);
        let is_ended = |redirect: &PartRedirect| {
            has_offer && redirect.overdue_time <= context.peers.get_clock_ms()
        };
        self.iter_redirects(context, index)
            .any(|redirect| redirect.holder == holder && !is_ended(redirect))
    }

    /// Handles timeouts, and sends `create_request(index)` for each part that is due.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        urgency: Urgency,
        create_request: impl Fn(u32) -> Request,
    ) {
        if self.is_complete() {
            return;
        }
        self.expire_requests(context);
        self.recheck_peers(context);
        let mut candidates = self.list_candidates_of_pass(context, urgency);
        let reserves = self.list_reserves(context, &candidates);
        candidates.extend(&reserves);
        let mut requested_parts = self.received_parts.clone();
        self.requests.iter().for_each(|request| _ = requested_parts.insert(request.index as usize));
        for index in (0..self.part_count).filter(|index| !requested_parts.contains(*index as usize))
        {
            let (peers, now) = (&context.peers, context.peers.get_clock_ms());
            let due_redirects =
                self.iter_redirects(context, index).filter(|redirect| redirect.retry_time <= now);
            let others = candidates
                .iter()
                .copied()
                .filter(|peer| !self.has_redirected(context, *peer, urgency, index));
            let available = (due_redirects.map(|redirect| redirect.peer).chain(others)).filter(
                |peer| match self.is_small {
                    true => peers.has_small_capacity(*peer),
                    false => peers.has_capacity(*peer, urgency, self.part_bytes),
                },
            );
            let get_rank = |peer: &NodeIndex| {
                let may_lack_part = self.is_small && !self.holders.contains(peer);
                (reserves.contains(peer), may_lack_part, peers.count_queued_bytes(*peer, urgency))
            };
            let peer = match available.min_by_key(get_rank) {
                Some(peer) => peer,
                None if self.redirects.iter().any(|redirect| redirect.index >= index) => continue,
                None => break,
            };
            self.send_request(context, peer, urgency, index, create_request(index));
        }
        if context.is_follower {
            candidates.sort_by_key(|peer| context.peers.get_latency_ms(*peer));
        }
        for peer in candidates {
            if let Some(index) = self.find_overdue_part(context, peer, urgency) {
                self.send_request(context, peer, urgency, index, create_request(index));
            }
        }
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        peer: NodeIndex,
        urgency: Urgency,
        index: u32,
        request: Request,
    ) {
        let (send_time, byte_count) = (context.peers.get_clock_ms(), self.part_bytes);
        let queued_bytes = context.peers.count_queued_bytes(peer, urgency) + byte_count;
        self.requests.push(PartRequest { index, peer, send_time, queued_bytes });
        for redirect in self
            .redirects
            .iter_mut()
            .filter(|redirect| (redirect.index, redirect.peer) == (index, peer))
        {
            redirect.retry_time = send_time + context.get_timing().redirect_retry_ms();
        }
        if !self.asked_peers.contains(&peer) {
            self.asked_peers.push(peer);
        }
        context.peers.record_request(
            peer,
            OpenRequest { request, urgency, byte_count, send_time, queued_bytes },
        );
        tracing::trace!(%peer, ?request, "requested a part");
        context.send_request(peer, urgency.to_topic(), request);
    }

    fn may_ask(&self, peer: &NodeIndex) -> bool {
        !self.failed_peers.contains(peer) && !self.skipped_peers.contains(peer)
    }

    /// The upstreams of a follower that are asked while `candidates` are busy or overdue. All but one
    /// may be faulty, and a penalty, which one late answer earns, must not exclude that one.
    fn list_reserves(&self, context: &Context, candidates: &[NodeIndex]) -> Vec<NodeIndex> {
        if !context.is_follower || self.backoff_start.is_some() {
            return Vec::new();
        }
        let is_reserve = |peer: &NodeIndex| !candidates.contains(peer) && self.may_ask(peer);
        context.peers.iter_reachable().filter(is_reserve).collect()
    }

    /// The part that `peer` should send as well. Only an idle peer is asked, so these copies stop
    /// by themselves on a full link.
    fn find_overdue_part(
        &self,
        context: &Context,
        peer: NodeIndex,
        urgency: Urgency,
    ) -> Option<u32> {
        if context.peers.count_queued_bytes(peer, urgency) > 0 {
            return None;
        }
        let mut hedge_ms =
            context.get_timing().download_hedge_ms(context.peers.get_latency_ms(peer));
        let mut max_copy_count = MAX_COPY_COUNT;
        if context.is_follower {
            (hedge_ms, max_copy_count) = (hedge_ms.min(MAX_FOLLOWER_HEDGE_MS), MAX_PEERS_PER_PASS);
        }
        let is_overdue = |request: &PartRequest| request.get_age_ms(context) >= hedge_ms;
        let overdue = self.requests.iter().take_while(|request| is_overdue(request));
        overdue.map(|request| request.index).find(|index| {
            let mut copies = self.requests.iter().filter(|request| request.index == *index);
            copies.clone().count() < max_copy_count
                && copies.all(is_overdue)
                && !self.has_redirected(context, peer, urgency, *index)
        })
    }

    /// In a slow download, other peers receive the data too. So those that lacked it are asked again.
    fn recheck_peers(&mut self, context: &Context) {
        let current = (context.peers.get_clock_ms(), self.get_received_count());
        let (time, received_count) = *self.last_recheck.get_or_insert(current);
        if current.0 >= time + context.get_timing().download_recheck_ms()
            && (current.1 > received_count || context.is_follower && !self.requests.is_empty())
        {
            (self.last_recheck, self.has_rechecked) = (Some(current), true);
            self.failed_peers.retain(|peer| context.peers.is_penalized(context.now, *peer));
        }
    }

    fn expire_requests(&mut self, context: &mut Context) {
        self.requests
            .retain(|request| !context.peers.is_request_lost(request.peer, request.send_time));
        while let Some(&PartRequest { peer, .. }) = self.requests.iter().find(|request| {
            context.peers.has_timed_out(
                context.get_timing(),
                request.peer,
                request.send_time,
                request.queued_bytes,
            )
        }) {
            tracing::debug!(%peer, "a sync request timed out");
            self.exclude_peer(context, peer);
        }
    }

    /// Ends a pass in which every peer has failed. The next starts at once if there was progress,
    /// and otherwise after a back-off.
    fn list_candidates_of_pass(&mut self, context: &Context, urgency: Urgency) -> Vec<NodeIndex> {
        if let Some(start) = self.backoff_start {
            let backoff_ms = context.get_timing().download_backoff_ms(self.failed_pass_count);
            if !context.has_elapsed(start, backoff_ms) {
                return Vec::new();
            }
        } else {
            let candidates = self.list_candidates(context, urgency);
            if !candidates.is_empty() || !self.requests.is_empty() {
                return candidates;
            }
            if !self.has_progress_in_pass {
                self.failed_pass_count = self.failed_pass_count.saturating_add(1);
                self.backoff_start = Some(context.now);
                return candidates;
            }
        }
        // A long list of holders must not fill every pass.
        if self.failed_peers.len() >= MAX_PEERS_PER_PASS {
            self.holders.retain(|holder| !self.failed_peers.contains(holder));
        }
        (self.asked_peers, self.failed_peers, self.has_progress_in_pass, self.backoff_start) =
            Default::default();
        self.list_candidates(context, urgency)
    }

    /// The peers of the best class that has any: those already asked, then the least busy.
    /// Any peer may hold finalized data, but usually only the holders have a current block.
    fn list_candidates(&self, context: &Context, urgency: Urgency) -> Vec<NodeIndex> {
        let peers = &context.peers;
        let is_usable = |peer: &NodeIndex| {
            self.may_ask(peer)
                && (self.failed_peers.len() < MAX_PEERS_PER_PASS || self.asked_peers.contains(peer))
        };
        let asked_peers = self.asked_peers.iter().copied().filter(is_usable);
        let mut candidates = Vec::new();
        for (includes_others, includes_penalized) in
            [(urgency != Urgency::Import || self.has_rechecked, false), (true, false), (true, true)]
        {
            let others = peers.iter_reachable().take_while(|_| includes_others);
            let new_peers = peers.iter_holders(&self.holders).chain(others).filter(is_usable);
            for peer in asked_peers.clone().chain(new_peers) {
                if candidates.len() == MAX_PEERS_PER_PASS {
                    break;
                }
                if !candidates.contains(&peer)
                    && (includes_penalized || !peers.is_penalized(context.now, peer))
                {
                    candidates.push(peer);
                }
            }
            if !candidates.is_empty() {
                break;
            }
        }
        candidates.sort_by_cached_key(|peer| {
            (!self.asked_peers.contains(peer), peers.count_queued_bytes(*peer, urgency))
        });
        candidates
    }
}
