//! Obtains the permit of each signature (L2, L3), and passes it to the signer.
//!
//! Reports arrive unasked, with statuses and pre-votes, and periodic probes supply the common nonce.
//! So a permit needs a message of its own only after a restart, or in a slot without pre-votes.

use std::collections::BTreeMap;

use slotfin_consensus::{PermitRefusal, SigningIntent, SigningPermit};
use slotfin_types::{Bitfield, Slot, UnixMs, Watermarks};

use super::Replica;
use crate::{ReplicaOutput, SignRequest, control_plane::Urgency};

/// When the next challenge of L3 is due.
#[derive(Clone, Copy)]
struct ChallengeTimer {
    due_time: UnixMs,
    /// The timeout of the last challenge; `None` before the first.
    timeout_ms: Option<u64>,
}

/// The signatures that wait for their peers. One has a timer while it lacks only a common nonce.
#[derive(Default)]
pub(super) struct AwaitedPermits(BTreeMap<SigningIntent, Option<ChallengeTimer>>);

impl AwaitedPermits {
    /// A vote is at most one slot late.
    pub fn enter_slot(&mut self, slot: Slot) {
        self.0.retain(|intent, _| intent.get_slot() + 1 >= slot);
    }
}

impl Replica {
    /// The permit for `intent`. Without one, the peers that it waits for are probed.
    pub(super) fn poll_permit(&mut self, intent: SigningIntent) -> Option<SigningPermit> {
        let membership = self.context.membership();
        self.leases.watch_intent(membership, intent);
        let result = self.leases.request_permit(membership, intent);
        match result {
            Err(PermitRefusal::AwaitingNonce) => self.challenge_reporters(intent),
            Err(PermitRefusal::AwaitingReports) => {
                // The probe period would delay the signature by up to two round trips.
                if self.awaited_permits.0.insert(intent, None).is_none() {
                    self.send_probe(&self.list_missing_reporters(intent), Urgency::Routine);
                }
            }
            _ => drop(self.awaited_permits.0.remove(&intent)),
        }
        result.ok()
    }

    /// Sends one nonce to the peers whose reports allow `intent`, unless the last one is recent.
    fn challenge_reporters(&mut self, intent: SigningIntent) {
        let (now, timing) = (self.context.now(), self.context.timing());
        let node_count = self.context.membership().node_count();
        let due_time = now + timing.challenge_delay_ms(node_count);
        let timer = (self.awaited_permits.0.entry(intent).or_default())
            .get_or_insert(ChallengeTimer { due_time, timeout_ms: None });
        if self.context.poll_timer(timer.due_time) {
            let timeout_ms =
                timing.challenge_timeout_ms(self.detector.hop_ms(), node_count, timer.timeout_ms);
            *timer = ChallengeTimer { due_time: now + timeout_ms, timeout_ms: Some(timeout_ms) };
            self.context.wake_at(timer.due_time);
            self.send_probe(&self.leases.list_reporters(intent), Urgency::Awaited);
        }
    }

    /// The reachable peers that lack a lease for `intent` or its slot, if the others are no quorum.
    /// Statuses report locks unasked.
    fn list_missing_reporters(&self, intent: SigningIntent) -> Bitfield {
        let (membership, reachable) = (self.context.membership(), self.detector.reachable_peers());
        let reporters = self.leases.list_peers_in_slot(intent).intersection(reachable);
        let own_stake = membership.get_node_stake(self.context.node());
        if membership.is_quorum(membership.sum_node_stake(&reporters) + own_stake.0) {
            return Bitfield::default();
        }
        reachable.difference(&reporters)
    }

    /// The peers that get fast probes because a signature waits for their reports.
    pub(super) fn list_awaited_reporters(&self) -> Bitfield {
        let mut peers = Bitfield::default();
        for intent in self.awaited_permits.0.keys() {
            peers.insert_all(&self.list_missing_reporters(*intent));
        }
        peers
    }

    /// The replica's only way to a signature. The guard has approved `request` with `watermarks`.
    pub(super) fn request_signature(
        &mut self,
        permit: SigningPermit,
        watermarks: Watermarks,
        request: SignRequest,
    ) {
        assert_eq!(permit.intent(), request.get_intent(), "the permit is for another signature");
        let is_first_vote =
            matches!(&request, SignRequest::Vote(vote) if !vote.target.round.is_confirm());
        let open_slot =
            self.slot_opener.find_slot_for_vote(&self.context).filter(|_| is_first_vote);
        let watermarks = watermarks.merge(Watermarks { open_slot, ..Watermarks::default() });
        self.context.push_output(ReplicaOutput::Sign(watermarks, request));
        // This needs no further fsync, but reports that the slot is saved.
        if let Some(slot) = open_slot {
            self.slot_opener.save_slot(&mut self.context, slot);
        }
    }
}
