//! The planner's model of everything between jobs: hops, transfers and verification.

use slotfin_types::{PROOF_BYTES, ProverProfile, RAW_VOTE_BYTES, Roster, Stake};

use super::votes::LiveVotes;
use crate::{AggregationConfig, plan::Position, round::choose_fanout};

pub(super) struct LatencyModel {
    pub hop_ms: f64,
    profile: ProverProfile,
    bytes_per_ms: f64,
    core_count: usize,
    peer_count: usize,
}

impl LatencyModel {
    pub fn new(profile: ProverProfile, config: &AggregationConfig, roster: &Roster) -> Self {
        let live_count = roster.job_time_percents.iter().filter(|percent| **percent > 0).count();
        Self {
            hop_ms: roster.hop_ms.into(),
            profile,
            bytes_per_ms: config.get_link_bytes_per_ms() as f64,
            core_count: config.verifier_core_count.get() as usize,
            peer_count: live_count.saturating_sub(1),
        }
    }

    fn predict_transfer_ms(&self, byte_count: usize) -> f64 {
        byte_count as f64 / self.bytes_per_ms
    }

    /// The time until `byte_count` bytes from one node have reached all peers.
    fn predict_broadcast_ms(&self, byte_count: usize) -> f64 {
        let fanout = choose_fanout(self.peer_count);
        let (mut level_count, mut reached_count) = (0.0, 0);
        while reached_count < self.peer_count {
            reached_count = (reached_count + 1) * fanout;
            level_count += 1.0;
        }
        level_count * (self.hop_ms + self.predict_transfer_ms(byte_count * fanout))
    }

    /// The time to receive and verify `vote_count` raw votes from other nodes.
    pub fn predict_vote_delivery_ms(&self, vote_count: usize) -> f64 {
        self.hop_ms
            + self.predict_transfer_ms(vote_count * RAW_VOTE_BYTES)
            + self.profile.estimate_vote_verification_ms(vote_count)
    }

    /// The time to receive and verify `proof_count` proofs of `depth` from other nodes.
    pub fn predict_proof_delivery_ms(&self, proof_count: usize, depth: u8) -> f64 {
        self.hop_ms
            + self.predict_transfer_ms(proof_count * PROOF_BYTES)
            + self.profile.estimate_proof_verification_ms(depth)
                * proof_count.div_ceil(self.core_count) as f64
    }

    /// The time until all peers have verified one new proof of `depth`.
    pub fn predict_publication_ms(&self, depth: u8) -> f64 {
        self.predict_broadcast_ms(PROOF_BYTES) + self.profile.estimate_proof_verification_ms(depth)
    }

    /// The time to a certificate if every host broadcasts its votes.
    pub fn predict_raw_certificate_ms(&self, votes: &LiveVotes) -> f64 {
        let vote_count: usize = votes.count_by_host(usize::MAX).iter().sum();
        let verification_ms = self.profile.estimate_vote_verification_ms(vote_count * 2 / 3);
        let host_bytes = vote_count * RAW_VOTE_BYTES / (self.peer_count + 1);
        let download_ms = self.predict_transfer_ms(host_bytes * self.peer_count);
        self.predict_broadcast_ms(host_bytes).max(download_ms)
            + verification_ms / self.core_count as f64
    }

    /// The number of `tops`, given in the order of their ends, that a node verifies until it has a
    /// certificate, and the time at which it is done.
    pub fn predict_certificate<'a>(
        &self,
        tops: impl Iterator<Item = &'a Position>,
        votes: &LiveVotes,
    ) -> (usize, f64) {
        let broadcast_ms = self.predict_broadcast_ms(PROOF_BYTES);
        let mut verified_times: Vec<f64> = Vec::new();
        let (mut stake, mut arrival_ms) = (Stake(0), 0.0);
        for top in tops {
            let download_end_ms = arrival_ms + self.predict_transfer_ms(PROOF_BYTES);
            arrival_ms = f64::max(top.end_ms + broadcast_ms, download_end_ms);
            let core_free_ms = verified_times.iter().nth_back(self.core_count - 1).unwrap_or(&0.0);
            let verification_ms = self.profile.estimate_proof_verification_ms(top.shape.depth);
            verified_times.push(arrival_ms.max(*core_free_ms) + verification_ms);
            stake = stake + top.stake.0;
            if votes.is_sufficient(stake) {
                break;
            }
        }
        (verified_times.len(), verified_times.into_iter().fold(0.0, f64::max))
    }
}
