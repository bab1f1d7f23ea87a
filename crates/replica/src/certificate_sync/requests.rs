//! Decides when to pull a certificate, and from which peer.
//!
//! Each distinct claim is requested by itself, so a false claim delays no other.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::{Bitfield, NodeIndex, RequestScheduler, RetryPolicy, UnixMs};

use crate::{context::Context, message::Progress};

/// A request is answered by a finality proof, a lock certificate or both.
const CERTIFICATES_PER_ANSWER: u8 = 2;

struct Claim {
    progress: Progress,
    /// When the claim enters the scheduler; `None` once it has. Most are superseded before.
    due_time: Option<UnixMs>,
}

#[derive(Default)]
pub(super) struct Requests {
    /// The oldest claim of each peer that this node has not caught up with.
    claims: BTreeMap<NodeIndex, Claim>,
    scheduler: RequestScheduler<Progress>,
    expected_certificate_counts: BTreeMap<NodeIndex, u8>,
}

impl Requests {
    pub fn discard_timers(&mut self) {
        self.claims.clear();
        self.scheduler.retain_items(|_| false);
    }

    /// Returns whether the claim of `progress` is new.
    pub fn record_claim(
        &mut self,
        peer: NodeIndex,
        progress: Progress,
        verified: Progress,
        due_time: UnixMs,
    ) -> bool {
        let is_new = progress.exceeds(verified)
            && self.claims.get(&peer).is_none_or(|open| {
                !open.progress.exceeds(verified) || open.progress.exceeds(progress)
            });
        if is_new {
            self.claims.insert(peer, Claim { progress, due_time: Some(due_time) });
        }
        is_new
    }

    /// Counts a certificate from `peer`. Returns false if none was requested.
    pub fn accept_certificate(&mut self, peer: NodeIndex) -> bool {
        let count = self.expected_certificate_counts.get_mut(&peer).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_some()
    }

    /// One claimant to ask for each due claim, among the peers for which `is_idle` holds.
    pub fn poll_due_claimants(
        &mut self,
        context: &Context,
        verified: Progress,
        reachable_peers: &Bitfield,
        policy: &RetryPolicy,
        is_idle: impl Fn(NodeIndex) -> bool,
    ) -> Vec<NodeIndex> {
        let (now, node) = (context.now(), context.node());
        self.claims.retain(|peer, claim| {
            claim.progress.exceeds(verified) && reachable_peers.contains(peer.to_usize())
        });
        let open_claims: BTreeSet<_> = self.claims.values().map(|claim| claim.progress).collect();
        self.scheduler.retain_items(|progress| open_claims.contains(progress));
        // Each node prefers the claimants after its own index, which balances the requests.
        for peers in [node..=NodeIndex(u32::MAX), NodeIndex(0)..=node] {
            for (peer, claim) in self.claims.range_mut(peers) {
                if claim.due_time.take_if(|due_time| *due_time <= now).is_some() {
                    self.scheduler.add_holder(claim.progress, *peer, now);
                }
            }
        }
        let has_claim = |_: &Progress, peer| self.claims.contains_key(&peer) && is_idle(peer);
        let requests = self.scheduler.poll_requests(now, policy, has_claim);
        let claimants = Vec::from_iter(requests.into_iter().map(|(_, peer)| peer));
        for peer in &claimants {
            tracing::debug!(%peer, ?verified, "pulling certificates");
            self.expected_certificate_counts.insert(*peer, CERTIFICATES_PER_ANSWER);
        }
        claimants
    }
}
