//! Decides when to pull a certificate, and from which peer.

use std::collections::BTreeMap;

use slotfin_types::{Bitfield, NodeIndex, UnixMs};

use crate::{
    context::Context,
    message::{ControlMessage, Progress},
};

/// The next claimant is asked after this much time beyond two round trips.
const TIMEOUT_MS: u64 = 500;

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
pub(super) struct Requests {
    /// The oldest claim of each peer that this node has not caught up with, and when it is due.
    claims: BTreeMap<NodeIndex, (Progress, UnixMs)>,
    sources: BTreeMap<NodeIndex, Source>,
    /// The peer whose answer is expected, because it gave its last one, and the timeout.
    awaited: Option<(NodeIndex, UnixMs)>,
}

impl Requests {
    pub fn discard_timers(&mut self) {
        self.claims.clear();
        self.awaited = None;
    }

    pub fn is_awaiting_answer(&self, now: UnixMs) -> bool {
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

    /// Returns whether `claim` is new.
    pub fn record_claim(
        &mut self,
        peer: NodeIndex,
        claim: Progress,
        verified: Progress,
        due_time: UnixMs,
    ) -> bool {
        let is_new = claim.exceeds(verified)
            && self.claims.get(&peer).is_none_or(|(open, _)| !open.exceeds(verified));
        if is_new {
            self.claims.insert(peer, (claim, due_time));
        }
        is_new
    }

    pub fn prune_claims(
        &mut self,
        context: &Context,
        verified: Progress,
        reachable_peers: &Bitfield,
    ) {
        // A peer sends nothing to a node that has caught up meanwhile, which is not its fault.
        let is_superseded = |(_, source): &(_, &Source)| {
            source.unanswered_count > 0
                && !source.claim.exceeds(verified)
                && context.now().abs_diff(source.requested_at) <= context.timing().slot_ms() / 2
        };
        let peers: Vec<_> =
            self.sources.iter().filter(is_superseded).map(|(peer, _)| *peer).collect();
        peers.into_iter().for_each(|peer| self.complete_request(peer));
        self.claims.retain(|peer, (claim, _)| {
            claim.exceeds(verified) && reachable_peers.contains(peer.to_usize())
        });
    }

    /// Asks the claimant with the best record. A peer whose last request went unanswered is
    /// retried with a back-off, and does not delay requests to others.
    pub fn send_due_pull(
        &mut self,
        context: &mut Context,
        verified: Progress,
        hop_ms: u64,
        is_idle: impl Fn(NodeIndex) -> bool,
    ) {
        let now = context.now();
        if self.is_awaiting_answer(now) {
            return;
        }
        let Self { claims, sources, awaited } = self;
        let has_backed_off = |source: &Source| {
            now.abs_diff(source.requested_at)
                >= (source.unanswered_count * TIMEOUT_MS).min(context.timing().slot_ms() / 2)
        };
        let Some((peer, claim)) = (claims.iter())
            .filter(|(peer, (_, due_at))| {
                *due_at <= now && sources.get(peer).is_none_or(has_backed_off) && is_idle(**peer)
            })
            .map(|(peer, (claim, _))| (*peer, *claim))
            .min_by_key(|(peer, _)| {
                (
                    sources.get(peer).map_or(0, |source| source.unanswered_count),
                    peer.0.wrapping_sub(context.node().0),
                )
            })
        else {
            return;
        };
        claims.remove(&peer);
        let source = sources.entry(peer).or_default();
        if source.unanswered_count == 0 {
            *awaited = Some((peer, now + TIMEOUT_MS + 4 * hop_ms));
        }
        let unanswered_count = source.unanswered_count + 1;
        *source = Source { requested_at: now, claim, unanswered_count, expected_certificates: 2 };
        tracing::debug!(%peer, ?verified, "pulling certificates");
        context.send_control(vec![peer], &ControlMessage::Pull(verified));
    }
}
