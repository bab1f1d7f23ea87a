//! Read-only views of the replica, for its driver to publish.

use slotfin_aggregation::AggregationReport;
use slotfin_consensus::{Phase, SigningRefusal};
use slotfin_types::{Checkpoint, Vote};

use crate::{
    Equivocation, PeerReport, Replica, ReplicaStatus, SigningBlocker, SlotRecord, SyncState,
};

impl Replica {
    /// The current state.
    pub fn get_status(&self) -> ReplicaStatus {
        ReplicaStatus {
            sync_state: match self.leases.phase() {
                Phase::Recovering => SyncState::Recovering,
                Phase::Recovered { .. } => SyncState::Syncing,
                Phase::Ready { .. } => SyncState::Ready,
            },
            signing_blocker: self.find_signing_blocker(),
            data_loss: self.readiness.get_data_loss(),
            head: self.head,
            justified: self.locks.lock().checkpoint,
            finalized: self.locks.finalized().checkpoint,
            finalized_header: self.locks.finalized_header(),
            live_stake: self.detector.live_stake(),
            is_quorum_reachable: self.detector.is_quorum_reachable(),
            clock_offset_ms: self.readiness.get_clock_offset_ms(),
            uplink: self.get_uplink_status(),
        }
    }

    /// The number of signed reports that this process has verified.
    pub fn count_verified_reports(&self) -> u64 {
        self.control_plane.digests.verified_count()
    }

    fn find_signing_blocker(&self) -> Option<SigningBlocker> {
        let is_stalled = self.stall_detector.is_stalled(self.context.now(), self.context.timing());
        (self.readiness.get_blocker())
            .or((!self.can_sign()).then_some(SigningBlocker::Recovering))
            .or(self.do_watermarks_forbid_votes().then_some(SigningBlocker::Watermarks))
            .or(is_stalled.then_some(SigningBlocker::Stalled))
    }

    /// Tries a vote on a copy of the signing guard. The node may have signed in the next slot already.
    pub(super) fn do_watermarks_forbid_votes(&self) -> bool {
        let (source, mut trial_guard) = (self.locks.lock().checkpoint, self.guard);
        let target =
            Checkpoint { round: self.context.get_vote_round(self.context.slot() + 2), ..source };
        matches!(
            trial_guard.approve_vote(&Vote { source, target }),
            Err(SigningRefusal::TargetRound(_) | SigningRefusal::SourceRound(_))
        )
    }

    /// The last [`crate::ReplicaInput::UploadRate`].
    pub fn get_upload_mbit_s(&self) -> Option<std::num::NonZeroU32> {
        self.upload_mbit_s
    }

    /// The timings of the last 64 slots, oldest first.
    pub fn get_slot_records(&self) -> Vec<SlotRecord> {
        self.slot_log.list_records()
    }

    /// What this node knows of each peer.
    pub fn get_peer_reports(&self) -> Vec<PeerReport> {
        self.detector.list_reports(&self.context, &self.slot_log)
    }

    /// The equivocations seen since the start. The list only grows.
    pub fn get_equivocations(&self) -> &[Equivocation] {
        self.evidence.equivocations()
    }

    /// The aggregator's plans, jobs and counters.
    pub fn get_aggregation_report(&self) -> AggregationReport {
        self.aggregator.get_report()
    }
}
