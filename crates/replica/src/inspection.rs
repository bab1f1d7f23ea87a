//! Read-only views of the replica, for its driver to publish.

use slotfin_aggregation::AggregationReport;

use crate::{Equivocation, PeerReport, Replica, ReplicaStatus, SlotRecord};

impl Replica {
    /// The current state.
    pub fn get_status(&self) -> ReplicaStatus {
        ReplicaStatus {
            sync_state: self.readiness.get_sync_state(),
            signing_blocker: self.readiness.get_blocker(),
            head: self.head,
            justified: self.certificates.lock.checkpoint,
            finalized: self.certificates.finalized.checkpoint,
            finalized_header: self.certificates.finalized_header,
            live_stake: self.live_stake,
            clock_offset_ms: self.readiness.get_clock_offset_ms(),
        }
    }

    /// The timings of the last 64 slots, oldest first.
    pub fn get_slot_records(&self) -> Vec<SlotRecord> {
        self.slot_log.list_records()
    }

    /// What this node knows of each peer.
    pub fn get_peer_reports(&self) -> Vec<PeerReport> {
        (self.peers.iter())
            .map(|(node, peer)| PeerReport {
                node,
                is_reachable: peer.is_reachable,
                is_live: self.live_nodes.contains(node.to_usize()),
                round_trip_ms: peer.round_trip_ms,
                clock_offset_ms: peer.clock_offset_ms,
                lock_round: peer.status.progress.lock_round,
                finalized_round: peer.status.progress.finalized_round,
                job_time_percent: peer.status.job_time_percent,
            })
            .collect()
    }

    /// The equivocations seen since the start. The list only grows.
    pub fn get_equivocations(&self) -> &[Equivocation] {
        &self.evidence.equivocations
    }

    /// The aggregator's plans, jobs and counters.
    pub fn get_aggregation_report(&self) -> AggregationReport {
        self.aggregator.get_report()
    }
}
