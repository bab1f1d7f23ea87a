//! Certificate pulls. A peer's claim of a higher lock or finalized round is believed only once
//! its certificate has been fetched and verified.

use std::collections::BTreeMap;

use slotfin_aggregation::{Task, TaskResult};
use slotfin_types::{Certificate, NodeIndex, Packet, Piece, SLOT_MS, UnixMs, Verified};
use ssz::Decode;

use crate::{
    Replica, ReplicaOutput,
    message::{ControlMessage, Progress},
};

/// Marks the task ids of pulls; the low 32 bits are the peer. The aggregator's ids are below it.
pub(crate) const PULL_TASK_FLAG: u64 = 1 << 63;
/// How long a voting node lets its own pieces complete a recent round before it pulls.
const GRACE_MS: u64 = 400;
/// The next claimant is asked after this much time beyond two round trips.
const TIMEOUT_MS: u64 = 500;
/// Bounds the verification work that one invalid certificate causes.
const MAX_TASKS_PER_CERTIFICATE: usize = 4;

/// A certificate whose pieces are being verified.
struct Verification {
    certificate: Certificate,
    unstarted_pieces: Vec<Piece>,
    /// The signer count that each running task must confirm.
    running_tasks: BTreeMap<u64, usize>,
}

/// A peer that this node has pulled from.
#[derive(Default)]
struct Source {
    requested_at: Option<UnixMs>,
    /// Requests since the peer last delivered a certificate that was new.
    unanswered_count: u64,
    /// A request is answered by a finality proof, a lock certificate or both.
    expected_certificates: u8,
    verifications: Vec<Verification>,
}

#[derive(Default)]
pub(crate) struct Pulls {
    /// The oldest claim of each peer that this node has not caught up with, and when it is due.
    claims: BTreeMap<NodeIndex, (Progress, UnixMs)>,
    sources: BTreeMap<NodeIndex, Source>,
    /// No request is sent before this time, unless a certificate arrives.
    busy_until: UnixMs,
    task_count: u32,
}

impl Pulls {
    pub fn discard_timers(&mut self) {
        self.claims.clear();
        self.busy_until = 0;
    }
}

impl Replica {
    /// Whether the lock is stale and a higher one is about to arrive. Its holders could not vote
    /// for a block on the stale one, so duties wait, at most until the pull times out.
    pub(crate) fn is_awaiting_lock(&self) -> bool {
        self.certificates.lock.checkpoint.round.to_slot() + 1 < self.slot
            && (self.now < self.pulls.busy_until || self.certificates.is_saving_lock(self.now))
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
        let Pulls { claims, sources, busy_until, .. } = &mut self.pulls;
        claims.retain(|peer, (claim, _)| {
            claim.exceeds(verified) && self.reachable_peers.contains(peer.to_usize())
        });
        if now < *busy_until {
            return;
        }
        let is_available = |source: &Source| {
            let back_off_ms = (source.unanswered_count * TIMEOUT_MS).min(SLOT_MS / 2);
            source.verifications.is_empty()
                && source.requested_at.is_none_or(|time| now.abs_diff(time) >= back_off_ms)
        };
        let Some(peer) = (claims.iter())
            .filter(|(peer, (_, due_at))| {
                *due_at <= now && sources.get(peer).is_none_or(is_available)
            })
            .map(|(peer, _)| *peer)
            .min_by_key(|peer| {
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
            *busy_until = now + TIMEOUT_MS + 4 * self.hop_ms;
        }
        source.requested_at = Some(now);
        source.unanswered_count += 1;
        source.expected_certificates = 2;
        tracing::debug!(%peer, ?verified, "pulling certificates");
        self.send_control(vec![peer], ControlMessage::Pull(verified));
    }

    pub(crate) fn handle_certificate_packet(&mut self, peer: NodeIndex, packet: &Packet) {
        let Some(source) =
            self.pulls.sources.get_mut(&peer).filter(|source| source.expected_certificates > 0)
        else {
            return;
        };
        source.expected_certificates -= 1;
        let membership = &self.spec.membership;
        let Some((justified, certificate)) = (Certificate::from_ssz_bytes(&packet.body).ok())
            .filter(|certificate| certificate.get_wire_bytes() <= packet.get_wire_bytes())
            .and_then(|certificate| {
                Some((certificate.get_justified(membership).ok()?, certificate))
            })
        else {
            return self.exclude_peer(peer);
        };
        let offered = Progress {
            lock_round: justified.round,
            finalized_round: certificate.get_finalized(membership).unwrap_or_default().round,
        };
        if offered.exceeds(self.certificates.get_verified_progress()) {
            let unstarted_pieces = certificate
                .pieces
                .iter()
                .filter(|piece| !self.tally.contains(piece))
                .cloned()
                .collect();
            source.verifications.push(Verification {
                certificate,
                unstarted_pieces,
                running_tasks: BTreeMap::new(),
            });
            self.continue_verifications(peer);
        } else if justified.round.to_slot() + 1 >= self.slot {
            source.unanswered_count = 0;
        }
    }

    pub(crate) fn handle_pull_task_result(&mut self, result: TaskResult) {
        let peer = NodeIndex(result.task_id as u32);
        let Some(source) = self.pulls.sources.get_mut(&peer) else { return };
        let Some(signer_count) = source
            .verifications
            .iter_mut()
            .find_map(|verification| verification.running_tasks.remove(&result.task_id))
        else {
            return;
        };
        if result.piece.is_some_and(|piece| piece.signers.len() == signer_count) {
            self.continue_verifications(peer);
        } else {
            source.verifications.clear();
            self.exclude_peer(peer);
        }
    }

    /// Starts further verification tasks, and adopts the certificates that need none.
    fn continue_verifications(&mut self, peer: NodeIndex) {
        let Some(source) = self.pulls.sources.get_mut(&peer) else { return };
        for verification in &mut source.verifications {
            while verification.running_tasks.len() < MAX_TASKS_PER_CERTIFICATE
                && let Some(piece) = verification.unstarted_pieces.pop()
            {
                self.pulls.task_count = self.pulls.task_count.wrapping_add(1);
                let task_id =
                    PULL_TASK_FLAG | u64::from(self.pulls.task_count) << 32 | u64::from(peer.0);
                verification.running_tasks.insert(task_id, piece.signers.len());
                self.outputs.push_back(ReplicaOutput::Run(Task::Verify { task_id, piece }));
            }
        }
        let completed: Vec<_> = source
            .verifications
            .extract_if(.., |verification| verification.running_tasks.is_empty())
            .collect();
        if !completed.is_empty() {
            source.unanswered_count = 0;
            self.pulls.busy_until = 0;
        }
        for verification in completed {
            self.adopt_certificate(Verified::assume_verified(verification.certificate), Some(peer));
        }
    }
}
