//! What the downloads know about each peer: whether it is reachable, whether it failed recently,
//! and how many bytes may be requested from it at once.

use std::collections::BTreeMap;

use slotfin_types::{Bitfield, NodeIndex, PeerPenalties, Timing, Topic, UnixMs};

use crate::message::Request;

/// The size that a request for an empty or a small part counts toward a window.
pub(super) const MIN_PART_BYTES: u64 = 16 << 10;
const INITIAL_WINDOW_BYTES: u64 = 1 << 20;
/// Fills 400 Mbit/s at a round trip of 160 ms, and is half of the transport's quota for a peer.
const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// The assumed latency of a peer that has not answered yet.
const INITIAL_LATENCY_MS: u64 = 75;
const MAX_EXPIRED_COUNT: usize = 32;

/// The order in which a peer sends its answers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Import,
    Sync,
    Backfill,
}

impl Urgency {
    pub fn from_topic(topic: Topic) -> Self {
        if topic == Topic::Sync { Self::Sync } else { Self::Import }
    }

    pub fn to_topic(self) -> Topic {
        if self == Self::Import { Topic::Blocks } else { Topic::Sync }
    }
}

/// A request that is not answered.
pub(super) struct OpenRequest {
    pub request: Request,
    pub urgency: Urgency,
    pub byte_count: u64,
    pub send_time: u64,
    /// `byte_count` and the bytes that were requested ahead of it.
    pub queued_bytes: u64,
}

/// One peer's request window. It grows with each prompt answer, and halves with each slow one.
struct Window {
    open_requests: Vec<OpenRequest>,
    /// Kept to measure a late answer. Only lateness lengthens a timeout; silence does not.
    expired_requests: Vec<OpenRequest>,
    limit_bytes: u64,
    latency_ms: u64,
    /// When the last answer arrived, and when its request was sent.
    answer_time: u64,
    answered_send_time: u64,
    /// When the peer expects its queued answers to have left.
    backlog_end_time: u64,
    /// Until this time, the peer takes back its redirects.
    spare_end_time: u64,
    /// Earlier requests went to a previous session.
    session_start_time: u64,
}

static NEW_WINDOW: Window = Window::new();

impl Window {
    const fn new() -> Self {
        Self {
            open_requests: Vec::new(),
            expired_requests: Vec::new(),
            limit_bytes: INITIAL_WINDOW_BYTES,
            latency_ms: INITIAL_LATENCY_MS,
            answer_time: 0,
            answered_send_time: 0,
            backlog_end_time: 0,
            spare_end_time: 0,
            session_start_time: 0,
        }
    }

    /// A request does not time out while the peer is delivering earlier ones: it is queued, and a
    /// repetition would only add to the queue. A reported backlog counts for at most a slot.
    fn has_timed_out(&self, now: u64, timing: Timing, send_time: u64, queued_bytes: u64) -> bool {
        let is_queued = self.answered_send_time <= send_time;
        let start_time = if is_queued { send_time.max(self.answer_time) } else { send_time };
        let backlog_end_time = self.backlog_end_time.min(send_time + timing.max_backlog_ms());
        now >= (start_time + timing.download_timeout_ms(queued_bytes, self.latency_ms))
            .max(backlog_end_time + timing.download_timeout_ms(queued_bytes, INITIAL_LATENCY_MS))
    }
}

pub(crate) struct PeerTable {
    node: NodeIndex,
    /// Ascending.
    reachable_peers: Vec<NodeIndex>,
    penalties: PeerPenalties,
    windows: BTreeMap<NodeIndex, Window>,
    rotation: usize,
    /// The time for which the core was ready to read answers, and when that was last updated.
    clock_ms: u64,
    clock_update_time: UnixMs,
}

impl PeerTable {
    pub fn new(node: NodeIndex) -> Self {
        Self {
            node,
            reachable_peers: Vec::new(),
            penalties: PeerPenalties::default(),
            windows: BTreeMap::new(),
            rotation: node.to_usize(),
            clock_ms: 0,
            clock_update_time: 0,
        }
    }

    pub fn set_reachable_peers(&mut self, peers: &Bitfield) {
        // The latency and the backlog of a lost peer must not prolong the timeouts of its requests.
        for peer in self.reachable_peers.iter().filter(|peer| !peers.contains(peer.to_usize())) {
            if let Some(window) = self.windows.get_mut(peer) {
                window.latency_ms = window.latency_ms.min(INITIAL_LATENCY_MS);
                window.backlog_end_time = 0;
            }
        }
        self.reachable_peers = peers.iter().map(|index| NodeIndex(index as u32)).collect();
    }

    pub fn reset_peer(&mut self, peer: NodeIndex) {
        if let Some(window) = self.windows.get_mut(&peer) {
            *window = Window { session_start_time: self.clock_ms, ..Window::new() };
        }
    }

    /// Whether a request to `peer` was lost with its session.
    pub(super) fn is_request_lost(&self, peer: NodeIndex, send_time: u64) -> bool {
        send_time < self.get_window(peer).session_start_time
    }

    pub fn record_fault(&mut self, now: UnixMs, peer: NodeIndex) {
        self.penalties.record_failure(now, peer);
    }

    /// Frees the window of `peer` after its answer to `request`.
    pub fn record_answer(
        &mut self,
        now: UnixMs,
        timing: Timing,
        peer: NodeIndex,
        request: &Request,
    ) {
        let now = self.advance_clock(now, timing);
        let Some(window) = self.windows.get_mut(&peer) else { return };
        let take_request = |requests: &mut Vec<OpenRequest>| {
            let index = requests.iter().rposition(|open| open.request == *request)?;
            Some(requests.remove(index))
        };
        let open = take_request(&mut window.open_requests)
            .or_else(|| take_request(&mut window.expired_requests));
        let Some(OpenRequest { byte_count, send_time, .. }) = open else { return };
        // A small answer overtakes queued data, and then shows nothing about its latency.
        if byte_count <= MIN_PART_BYTES
            && window
                .open_requests
                .iter()
                .any(|open| open.send_time < send_time && open.byte_count > MIN_PART_BYTES)
        {
            return;
        }
        (window.answer_time, window.answered_send_time) = (now, send_time);
        window.latency_ms = now.abs_diff(send_time);
        window.limit_bytes = match window.latency_ms <= timing.download_target_latency_ms() {
            true => MAX_WINDOW_BYTES.min(window.limit_bytes + byte_count),
            false => window.limit_bytes / 2,
        };
    }

    /// Frees the window of `peer` after a refusal or a redirect. These overtake queued data, so they
    /// show nothing about its latency.
    pub fn cancel_request(&mut self, peer: NodeIndex, request: &Request) {
        if let Some(window) = self.windows.get_mut(&peer) {
            window.open_requests.retain(|open| open.request != *request);
        }
    }

    pub fn record_backlog(&mut self, peer: NodeIndex, backlog_ms: u64) {
        if let Some(window) = self.windows.get_mut(&peer) {
            window.backlog_end_time = self.clock_ms.saturating_add(backlog_ms);
        }
    }

    pub fn record_spare_uplink(&mut self, timing: Timing, peer: NodeIndex) {
        if let Some(window) = self.windows.get_mut(&peer) {
            window.spare_end_time = self.clock_ms + timing.redirect_retry_ms();
        }
    }

    pub(super) fn has_spare_uplink(&self, peer: NodeIndex) -> bool {
        self.clock_ms < self.get_window(peer).spare_end_time
    }

    pub fn expire_requests(&mut self, now: UnixMs, timing: Timing) {
        let now = self.advance_clock(now, timing);
        for window in self.windows.values_mut() {
            while let Some(index) = window.open_requests.iter().position(|open| {
                window.has_timed_out(now, timing, open.send_time, open.queued_bytes)
            }) {
                window.limit_bytes /= 2;
                window.expired_requests.push(window.open_requests.remove(index));
            }
            window
                .expired_requests
                .drain(..window.expired_requests.len().saturating_sub(MAX_EXPIRED_COUNT));
        }
    }

    /// Requests are timed on a clock that skips long gaps between calls. While the core executes a
    /// block, answers wait in its own inbox, which is no fault of their senders.
    fn advance_clock(&mut self, now: UnixMs, timing: Timing) -> u64 {
        let elapsed_ms = now.abs_diff(std::mem::replace(&mut self.clock_update_time, now));
        self.clock_ms += elapsed_ms.min(2 * timing.chain_tick_ms(false));
        self.clock_ms
    }

    pub(super) fn get_clock_ms(&self) -> u64 {
        self.clock_ms
    }

    pub(super) fn record_request(&mut self, peer: NodeIndex, open: OpenRequest) {
        self.windows.entry(peer).or_insert_with(Window::new).open_requests.push(open);
        self.rotation += 1;
    }

    pub fn is_reachable(&self, peer: NodeIndex) -> bool {
        self.reachable_peers.binary_search(&peer).is_ok()
    }

    /// Whether `refusals` has every reachable peer. One that is merely slow may hold the only copy, so
    /// a timeout is no refusal.
    pub fn have_all_refused(&self, refusals: &Bitfield) -> bool {
        self.reachable_peers.iter().all(|peer| refusals.contains(peer.to_usize()))
    }

    pub(super) fn is_penalized(&self, now: UnixMs, peer: NodeIndex) -> bool {
        self.penalties.is_penalized(now, peer)
    }

    /// The requested bytes that `peer` sends before a further answer of `urgency`.
    pub(super) fn count_queued_bytes(&self, peer: NodeIndex, urgency: Urgency) -> u64 {
        let requests = self.get_window(peer).open_requests.iter();
        let earlier = requests.filter(|open| open.urgency <= urgency);
        earlier.map(|open| open.byte_count).sum()
    }

    /// An idle peer always has capacity for one request.
    pub(super) fn has_capacity(&self, peer: NodeIndex, urgency: Urgency, byte_count: u64) -> bool {
        let queued_bytes = self.count_queued_bytes(peer, urgency);
        queued_bytes == 0 || queued_bytes + byte_count <= self.get_window(peer).limit_bytes
    }

    /// Whether a small request fits the window of `peer` if large ones do not count.
    pub(super) fn has_small_capacity(&self, peer: NodeIndex) -> bool {
        let window = self.get_window(peer);
        let small = window.open_requests.iter().filter(|open| open.byte_count <= MIN_PART_BYTES);
        (small.count() as u64) < (window.limit_bytes / MIN_PART_BYTES).max(1)
    }

    pub(super) fn has_timed_out(
        &self,
        timing: Timing,
        peer: NodeIndex,
        send_time: u64,
        queued_bytes: u64,
    ) -> bool {
        self.get_window(peer).has_timed_out(self.clock_ms, timing, send_time, queued_bytes)
    }

    /// The latency of the last request to `peer`.
    pub(super) fn get_latency_ms(&self, peer: NodeIndex) -> u64 {
        self.get_window(peer).latency_ms
    }

    /// The reachable `holders` in their order. The first has just sent something, so it counts as
    /// reachable before probes confirm that.
    pub(super) fn iter_holders(
        &self,
        holders: &[NodeIndex],
    ) -> impl Iterator<Item = NodeIndex> + Clone {
        holders.iter().copied().filter(|peer| {
            *peer != self.node && (holders.first() == Some(peer) || self.is_reachable(*peer))
        })
    }

    /// The reachable peers, from a start that moves with each request.
    pub fn iter_reachable(&self) -> impl Iterator<Item = NodeIndex> + Clone {
        let start = self.rotation % self.reachable_peers.len().max(1);
        let (lower_peers, upper_peers) = self.reachable_peers.split_at(start);
        upper_peers.iter().chain(lower_peers).copied()
    }

    fn get_window(&self, peer: NodeIndex) -> &Window {
        self.windows.get(&peer).unwrap_or(&NEW_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_of_an_unreachable_peer_does_not_delay_a_timeout() {
        let (mut peers, peer) = (PeerTable::new(NodeIndex(0)), NodeIndex(1));
        peers.set_reachable_peers(&Bitfield::from_iter([1, 2]));
        peers.windows.insert(peer, Window { latency_ms: 3_000, ..Window::new() });
        peers.record_backlog(peer, 6_000);
        peers.clock_ms = 1_000;
        assert!(!peers.has_timed_out(Timing::DEFAULT, peer, 0, 0));
        peers.set_reachable_peers(&Bitfield::from_iter([2]));
        assert!(peers.has_timed_out(Timing::DEFAULT, peer, 0, 0));
    }
}
