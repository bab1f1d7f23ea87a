//! The roster of this node's proposal, from which all nodes derive the slot's aggregation plan.

use slotfin_aggregation::MAX_RAW_FALLBACK_VOTES;
use slotfin_types::{MERGE_DEADLINE_MS, Roster};

use crate::Replica;

/// Rosters round the hop time up to a multiple of this, so that plans stay the same.
const HOP_QUANTUM_MS: u64 = 10;
/// The job time that a roster gives to all live nodes, so that its plan is raw votes.
pub(crate) const SHED_JOB_TIME_PERCENT: u16 = u16::MAX;

impl Replica {
    /// Whether the previous slot tried proofs and had no lock by the merge deadline (R11). A late
    /// lock delays the next votes, so further trees would be late too, and finalize nothing.
    fn is_proving_shed(&self) -> bool {
        let previous_slot = self.slot - 1;
        let deadline = self.spec.clock.get_slot_start(previous_slot) + MERGE_DEADLINE_MS;
        let Some(previous) = self.slots.get(&previous_slot) else { return false };
        let was_shed = previous.candidates.values().any(|candidate| {
            candidate.signed.proposal.roster.job_time_percents.contains(&SHED_JOB_TIME_PERCENT)
        });
        self.spec.membership.validator_count() <= MAX_RAW_FALLBACK_VOTES
            && previous.voted_root.is_some()
            && !was_shed
            && !self.certificates.was_locked_by(previous_slot.to_vote_round(), deadline)
    }

    pub(crate) fn build_roster(&self) -> Roster {
        let min_percent = if self.is_proving_shed() { SHED_JOB_TIME_PERCENT } else { 0 };
        let mut job_time_percents = vec![0; self.spec.membership.node_count()];
        let peer_speeds =
            self.peers.iter().map(|(index, peer)| (index, peer.status.job_time_percent));
        for (node, percent) in
            peer_speeds.chain([(self.node, self.aggregator.get_job_time_percent())])
        {
            if self.live_nodes.contains(node.to_usize()) {
                job_time_percents[node.to_usize()] = percent.max(min_percent);
            }
        }
        Roster {
            hop_ms: self.hop_ms.max(1).next_multiple_of(HOP_QUANTUM_MS) as u16,
            job_time_percents,
        }
    }
}
