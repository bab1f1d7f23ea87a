//! Certificate pulls. A peer's claim of a higher lock or finalized round is believed only once
//! its certificate has been fetched and verified.

use std::collections::BTreeMap;

use slotfin_types::{NodeIndex, SLOT_MS, UnixMs};

use crate::{
    Replica,
    message::{ControlMessage, Progress},
};

/// How long a voting node lets its own partials complete a recent round before it pulls.
const GRACE_MS: u64 = 400;
/// The next claimant is asked after this much time beyond two round trips.
const TIMEOUT_MS: u64 = 500;
const MAX_BACK_OFF_MS: u64 = SLOT_MS / 2;

/// A peer that this node has pulled from.
#[derive(Default)]
struct Source {
    /// The time of the last request, and the claim that caused it.
    requested_at: UnixMs,
    claim: Progress,
    /// Requests since the last one that was completed.
    unanswered_count: u64,
    /// A request is answered by a finality proof, a lock certificate or both.
    expected_certificates: u8,
}

#[derive(Default)]
pub(crate) struct Pulls {
    /// The oldest claim of each peer that this node has not caught up with, and when it is due.
    claims: BTreeMap<NodeIndex, (Progress, UnixMs)>,
    sources: BTreeMap<NodeIndex, Source>,
    /// The peer whose answer is expected, because it gave its last one, and the timeout.
    awaited: Option<(NodeIndex, UnixMs)>,
}

impl Pulls {
    pub fn discard_timers(&mut self) {
        self.claims.clear();
        self.awaited = None;
    }

    fn is_awaiting_answer(&self, now: UnixMs) -> bool {
        self.awaited.is_some_and(|(_, timeout_at)| now < timeout_at)
    }

    /// Counts a certificate from `peer`. Returns false if none was requested.
    pub fn accept_certificate(&mut self, peer: NodeIndex) -> bool {
        let source = self.sources.get_mut(&peer).filter(|source| source.expected_certificates > 0);
        source.map(|source| source.expected_certificates -= 1).is_some()
    }

    /// Records that the claim of `peer` was true.
    pub fn complete_request(&mut self, peer: NodeIndex) {
        self.sources.entry(peer).and_modify(|source| source.unanswered_count = 0);
        self.awaited.take_if(|(awaited_peer, _)| *awaited_peer == peer);
    }

    /// A peer sends nothing to a node that has caught up meanwhile, which is not its fault.
    fn complete_superseded_requests(&mut self, now: UnixMs, verified: Progress) {
        let is_superseded = |(_, source): &(_, &Source)| {
            source.unanswered_count > 0
                && !source.claim.exceeds(verified)
                && now.abs_diff(source.requested_at) <= MAX_BACK_OFF_MS
        };
        let peers: Vec<_> =
            self.sources.iter().filter(is_superseded).map(|(peer, _)| *peer).collect();
        peers.into_iter().for_each(|peer| self.complete_request(peer));
    }
}

impl Replica {
    /// Whether the lock is stale and a higher one is about to arrive. Its holders could not vote
    /// for a block on the stale one, so duties wait, at most until the pull times out.
    pub(crate) fn is_awaiting_lock(&self) -> bool {
        self.certificates.lock.checkpoint.round.to_slot() + 1 < self.slot
            && (self.pulls.is_awaiting_answer(self.now)
                || self.certificates.is_saving_lock(self.now))
    }

    pub(crate) fn record_claim(&mut self, peer: NodeIndex, claim: Progress) {
        let verified = self.certificates.get_verified_progress();
        let has_open_claim =
            || self.pulls.claims.get(&peer).is_some_and(|(open, _)| open.exceeds(verified));
        if !claim.exceeds(verified) || has_open_claim() {
            return;
        }
        let has_voted = self
            .slots
            .get(&claim.lock_round.to_slot())
            .is_some_and(|state| state.voted_root.is_some());
        let grace_ms =
            if has_voted && claim.lock_round.to_slot() >= self.slot { GRACE_MS } else { 0 };
        self.pulls.claims.insert(peer, (claim, self.now + grace_ms));
        if grace_ms == 0 {
            self.request_scan();
        }
    }

    /// Asks the claimant with the best record. A peer whose last request went unanswered is
    /// retried with a back-off, and does not delay requests to others.
    pub(crate) fn start_due_pull(&mut self) {
        let (now, verified) = (self.now, self.certificates.get_verified_progress());
        self.pulls.complete_superseded_requests(now, verified);
        self.pulls.claims.retain(|peer, (claim, _)| {
            claim.exceeds(verified) && self.reachable_peers.contains(peer.to_usize())
        });
        if self.pulls.is_awaiting_answer(now) || self.pull_verifications.delays_requests(now) {
            return;
        }
        let Pulls { claims, sources, awaited } = &mut self.pulls;
        let has_backed_off = |source: &Source| {
            now.abs_diff(source.requested_at)
                >= (source.unanswered_count * TIMEOUT_MS).min(MAX_BACK_OFF_MS)
        };
        let Some((peer, claim)) = (claims.iter())
            .filter(|(peer, (_, due_at))| {
                *due_at <= now
                    && sources.get(peer).is_none_or(has_backed_off)
                    && !self.pull_verifications.has_sender(**peer)
            })
            .map(|(peer, (claim, _))| (*peer, *claim))
            .min_by_key(|(peer, _)| {
                (
                    sources.get(peer).map_or(0, |source| source.unanswered_count),
                    peer.0.wrapping_sub(self.node.0),
                )
            })
        else {
            return;
        };
        claims.remove(&peer);
        let source = sources.entry(peer).or_default();
        if source.unanswered_count == 0 {
            *awaited = Some((peer, now + TIMEOUT_MS + 4 * self.hop_ms));
        }
        let unanswered_count = source.unanswered_count + 1;
        *source = Source { requested_at: now, claim, unanswered_count, expected_certificates: 2 };
        tracing::debug!(%peer, ?verified, "pulling certificates");
        self.send_control(vec![peer], ControlMessage::Pull(verified));
    }
}
