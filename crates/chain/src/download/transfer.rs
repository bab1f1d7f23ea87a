//! The retry logic of every download: numbered parts come from one peer at a time, and a timeout,
//! a refusal or a wrong answer moves the rest to the next peer.

use slotfin_types::{Bitfield, NodeIndex, Topic, UnixMs};

use crate::{context::Context, message::Request};

const MAX_OUTSTANDING_PARTS: usize = 8;
/// The timeout of a part is this, plus its transmission time at `MIN_BYTES_PER_MS` (20 Mbit/s).
const BASE_TIMEOUT_MS: u64 = 400;
const MIN_BYTES_PER_MS: u64 = 2_500;
/// Each timeout adds the initial timeout to the next, up to this multiple.
const MAX_TIMEOUT_FACTOR: u64 = 8;
/// A pass ends when this many peers, or all of them, have failed.
const MAX_PEERS_PER_PASS: usize = 16;
/// The delay after a failed pass doubles from 50 ms to 800 ms.
const MIN_BACKOFF_MS: u64 = 50;
const MAX_BACKOFF_DOUBLINGS: u32 = 4;

#[derive(Clone, Copy)]
enum State {
    Idle,
    Waiting { peer: NodeIndex, progress_time: UnixMs },
    BackingOff { start_time: UnixMs },
}

pub(super) struct Transfer {
    holders: Vec<NodeIndex>,
    part_count: u32,
    received_parts: Bitfield,
    /// Requested from the current peer, and not received.
    outstanding_parts: Bitfield,
    state: State,
    /// The peers of the current pass.
    tried_peers: Vec<NodeIndex>,
    has_progress_in_pass: bool,
    /// Consecutive passes without progress.
    failed_pass_count: u32,
    initial_timeout_ms: u64,
    timeout_factor: u64,
    is_single_sender: bool,
}

impl Transfer {
    pub fn new(holders: Vec<NodeIndex>, part_count: u32, part_bytes: usize) -> Self {
        Self {
            holders,
            part_count,
            received_parts: Bitfield::default(),
            outstanding_parts: Bitfield::default(),
            state: State::Idle,
            tried_peers: Vec::new(),
            has_progress_in_pass: false,
            failed_pass_count: 0,
            initial_timeout_ms: BASE_TIMEOUT_MS + part_bytes as u64 / MIN_BYTES_PER_MS,
            timeout_factor: 1,
            is_single_sender: false,
        }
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

    fn is_current_peer(&self, sender: NodeIndex) -> bool {
        matches!(self.state, State::Waiting { peer, .. } if peer == sender)
    }

    /// Whether the part at `index` is missing, and `sender` was asked in this pass.
    pub fn is_expected_part(&self, sender: NodeIndex, index: u32) -> bool {
        index < self.part_count
            && !self.received_parts.contains(index as usize)
            && self.tried_peers.contains(&sender)
            && (!self.is_single_sender || self.is_current_peer(sender))
    }

    /// Starts again after the parts failed a check together. From now on all of them must come from
    /// one peer, so that a liar cannot add a wrong part to those of an honest peer.
    pub fn reject_parts(&mut self) {
        (self.is_single_sender, self.has_progress_in_pass) = (true, false);
        self.discard_parts();
    }

    pub fn record_part(&mut self, now: UnixMs, index: u32) {
        self.received_parts.insert(index as usize);
        self.outstanding_parts.remove(index as usize);
        (self.has_progress_in_pass, self.failed_pass_count) = (true, 0);
        if let State::Waiting { progress_time, .. } = &mut self.state {
            *progress_time = now;
        }
    }

    /// Continues with the next peer, if `sender` is the current one.
    pub fn skip_peer(&mut self, sender: NodeIndex) {
        if self.is_current_peer(sender) {
            self.state = State::Idle;
        }
    }

    /// Requests all parts again, from the next peer.
    pub fn discard_parts(&mut self) {
        (self.received_parts, self.state) = (Bitfield::default(), State::Idle);
    }

    /// Handles timeouts, and sends `create_request(index)` for each part that is due.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        topic: Topic,
        create_request: impl Fn(u32) -> Request,
    ) {
        if self.is_complete() {
            return;
        }
        self.update_state(context);
        let State::Waiting { peer, .. } = self.state else { return };
        for index in 0..self.part_count {
            if self.outstanding_parts.len() >= MAX_OUTSTANDING_PARTS {
                break;
            }
            if !self.received_parts.contains(index as usize)
                && self.outstanding_parts.insert(index as usize)
            {
                context.send_request(peer, topic, create_request(index));
            }
        }
    }

    fn update_state(&mut self, context: &mut Context) {
        match self.state {
            State::Idle => {}
            State::Waiting { peer, progress_time } => {
                let timeout_ms = self.initial_timeout_ms * self.timeout_factor;
                if !context.has_elapsed(progress_time, timeout_ms) {
                    return;
                }
                tracing::debug!(%peer, timeout_ms, "a sync request timed out");
                context.peers.record_fault(context.now, peer);
                self.timeout_factor = MAX_TIMEOUT_FACTOR.min(self.timeout_factor + 1);
            }
            State::BackingOff { start_time } => {
                let doublings = self.failed_pass_count.saturating_sub(1).min(MAX_BACKOFF_DOUBLINGS);
                if !context.has_elapsed(start_time, MIN_BACKOFF_MS << doublings) {
                    return;
                }
                self.tried_peers.clear();
            }
        }
        self.switch_peer(context);
    }

    fn switch_peer(&mut self, context: &mut Context) {
        self.outstanding_parts = Bitfield::default();
        if self.is_single_sender {
            self.received_parts = Bitfield::default();
        }
        let mut peer = self.choose_untried_peer(context);
        if peer.is_none() {
            // A long list of holders must not fill every pass.
            if self.holders.len() >= MAX_PEERS_PER_PASS {
                self.holders.retain(|holder| !self.tried_peers.contains(holder));
            }
            if std::mem::take(&mut self.has_progress_in_pass) {
                self.tried_peers.clear();
                peer = self.choose_untried_peer(context);
            }
        }
        self.tried_peers.extend(peer);
        self.state = match peer {
            Some(peer) => State::Waiting { peer, progress_time: context.now },
            None => {
                self.failed_pass_count = self.failed_pass_count.saturating_add(1);
                State::BackingOff { start_time: context.now }
            }
        };
    }

    fn choose_untried_peer(&self, context: &mut Context) -> Option<NodeIndex> {
        let peer = context.peers.choose_peer(context.now, &self.holders, &self.tried_peers);
        peer.filter(|_| self.tried_peers.len() < MAX_PEERS_PER_PASS)
    }
}
