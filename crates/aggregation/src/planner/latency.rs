//! The planner's model of everything between jobs: hops, transfers and verification.

use slotfin_types::{
    Bitfield, ChainSpec, NodeIndex, PROOF_BYTES, ProverProfile, RAW_VOTE_BYTES, Regions, Roster,
    Stake, Uplinks,
};

use super::votes::LiveVotes;
use crate::{
    plan::Position,
    round::{choose_fanout, choose_limited_fanout, predict_tree_ms},
};

/// The assumed one-way delay inside a region.
const REGIONAL_HOP_MS: f64 = Regions::MAX_ROUND_TRIP_MS as f64 / 4.0;

/// One of the relay trees of a broadcast.
struct RelayShape {
    fanout: usize,
    /// The levels below the origin's recipients.
    relay_level_count: u32,
    /// The delay between those levels.
    hop_ms: f64,
}

pub(super) struct LatencyModel<'a> {
    roster: &'a Roster,
    profile: ProverProfile,
    uplinks: Uplinks,
    /// The live nodes that are not slow.
    sender_count: usize,
    peer_count: usize,
    region_count: usize,
    relay_shapes: Vec<RelayShape>,
}

fn select_hop_ms(roster: &Roster, is_regional: bool) -> f64 {
    let hop_ms = f64::from(roster.hop_ms);
    if is_regional { hop_ms.min(REGIONAL_HOP_MS) } else { hop_ms }
}

impl<'a> LatencyModel<'a> {
    pub fn new(spec: &ChainSpec, roster: &'a Roster) -> Self {
        let uplinks = Uplinks::new(&spec.membership, &roster.upload_mbit_s);
        let percents = &roster.job_time_percents;
        // Slow nodes receive the proofs also if their votes are in reserve.
        let live_nodes: Bitfield = (0..percents.len())
            .filter(|index| percents[*index] > 0 || uplinks.slow_nodes().contains(*index))
            .collect();
        let peer_count = live_nodes.len().saturating_sub(1);
        let fanout = choose_fanout(spec.scale, peer_count);
        let trees = roster.regions.split_relay_members(&live_nodes, fanout);
        let measure_tree = |(region, members, fanout): &(u8, Bitfield, usize)| {
            let (mut relay_level_count, mut reached_count) = (0, *fanout);
            while reached_count < members.len() - 1 {
                reached_count = (reached_count + 1) * fanout;
                relay_level_count += 1;
            }
            let hop_ms = select_hop_ms(roster, *region != 0);
            RelayShape { fanout: members.len().min(*fanout), relay_level_count, hop_ms }
        };
        let relay_shapes = if fanout == peer_count {
            vec![RelayShape { fanout, relay_level_count: 0, hop_ms: 0.0 }]
        } else {
            trees.iter().map(measure_tree).collect()
        };
        Self {
            roster,
            profile: spec.genesis.prover_profile,
            sender_count: live_nodes.difference(uplinks.slow_nodes()).len(),
            uplinks,
            peer_count,
            region_count: trees.iter().filter(|(region, ..)| *region != 0).count(),
            relay_shapes,
        }
    }

    pub fn hop_ms(&self) -> u64 {
        self.roster.hop_ms.into()
    }

    pub fn core_count(&self) -> usize {
        self.roster.verifier_core_count.into()
    }

    pub fn regions(&self) -> &Regions {
        &self.roster.regions
    }

    pub fn uplinks(&self) -> &Uplinks {
        &self.uplinks
    }

    pub fn has_regions(&self) -> bool {
        self.region_count > 0
    }

    pub fn get_hop_ms(&self, sender: NodeIndex, receiver: NodeIndex) -> f64 {
        select_hop_ms(self.roster, self.regions().is_same_region(sender, receiver))
    }

    /// The typical delay of the inputs of a tree level with `job_count` jobs.
    pub fn get_level_hop_ms(&self, job_count: usize) -> f64 {
        select_hop_ms(self.roster, (1..=job_count).contains(&self.region_count))
    }

    pub fn predict_transfer_ms(&self, byte_count: usize) -> f64 {
        self.uplinks.predict_transfer_ms(byte_count)
    }

    /// The time that `byte_count` bytes of `sender` take beyond that on the typical link.
    pub fn predict_slow_upload_ms(&self, sender: NodeIndex, byte_count: usize) -> f64 {
        self.uplinks.predict_upload_ms(sender, byte_count) - self.predict_transfer_ms(byte_count)
    }

    /// The time from which the proof of `position` travels as if its node had the typical link.
    pub fn predict_departure_ms(&self, position: &Position) -> f64 {
        position.end_ms + self.predict_slow_upload_ms(position.node, PROOF_BYTES)
    }

    /// The time until one of a round's `top_count` proofs has reached all peers.
    fn predict_proof_broadcast_ms(&self, top_count: usize) -> f64 {
        if !self.uplinks.are_limited() {
            return self.predict_broadcast_ms(PROOF_BYTES);
        }
        let fanout = choose_limited_fanout(self.peer_count, self.sender_count, top_count);
        let copy_ms = self.predict_transfer_ms(PROOF_BYTES);
        predict_tree_ms(self.peer_count, fanout, copy_ms, self.hop_ms() as f64)
    }

    /// The time until `byte_count` bytes from one node have reached all peers.
    pub fn predict_broadcast_ms(&self, byte_count: usize) -> f64 {
        let copy_count: usize = self.relay_shapes.iter().map(|shape| shape.fanout).sum();
        let predict_relay_ms = |shape: &RelayShape| {
            f64::from(shape.relay_level_count)
                * (shape.hop_ms + self.predict_transfer_ms(byte_count * shape.fanout))
        };
        self.hop_ms() as f64
            + self.predict_transfer_ms(byte_count * copy_count)
            + self.relay_shapes.iter().map(predict_relay_ms).fold(0.0, f64::max)
    }

    /// The time to download and verify `vote_count` raw votes.
    pub fn predict_vote_reception_ms(&self, vote_count: usize) -> f64 {
        self.predict_transfer_ms(vote_count * RAW_VOTE_BYTES)
            + self.profile.estimate_vote_verification_ms(vote_count)
    }

    fn predict_verification_ms(&self, proof_count: usize, depth: u8) -> f64 {
        self.profile.estimate_proof_verification_ms(depth)
            * proof_count.div_ceil(self.core_count()) as f64
    }

    /// The number of proofs of `depth` that a node verifies in `duration_ms` while a quarter of its
    /// cores relay proofs or merge them.
    pub fn count_verifications(&self, duration_ms: f64, depth: u8) -> usize {
        let core_ms = 0.75 * duration_ms * self.core_count() as f64;
        (core_ms / self.profile.estimate_proof_verification_ms(depth)) as usize
    }

    /// The time to download and verify `proof_count` proofs of `depth`.
    pub fn predict_proof_reception_ms(&self, proof_count: usize, depth: u8) -> f64 {
        self.predict_transfer_ms(proof_count * PROOF_BYTES)
            + self.predict_verification_ms(proof_count, depth)
    }

    /// The time until all peers have verified `proof_count` of `top_count` new proofs of `depth`.
    pub fn predict_publication_ms(&self, proof_count: usize, top_count: usize, depth: u8) -> f64 {
        let download_ms = (proof_count - 1) as f64 * self.predict_download_gap_ms();
        self.predict_proof_broadcast_ms(top_count)
            + self.predict_verification_ms(proof_count, depth).max(download_ms)
    }

    /// The time between two proofs' arrivals. On limited links, the broadcast time includes it.
    fn predict_download_gap_ms(&self) -> f64 {
        if self.uplinks.are_limited() { 0.0 } else { self.predict_transfer_ms(PROOF_BYTES) }
    }

    /// The time to a certificate if every host broadcasts its votes.
    pub fn predict_raw_certificate_ms(&self, votes: &LiveVotes) -> f64 {
        let vote_count = votes.live_count();
        let verification_ms = self.profile.estimate_vote_verification_ms(vote_count * 2 / 3);
        let host_bytes = vote_count * RAW_VOTE_BYTES / (self.peer_count + 1);
        let download_ms = self.predict_transfer_ms(host_bytes * self.peer_count);
        self.predict_broadcast_ms(host_bytes).max(download_ms)
            + verification_ms / self.core_count() as f64
    }

    /// The number of `tops`, given in the order of their ends, that a node verifies until it has a
    /// certificate, and the time at which it is done.
    pub fn predict_certificate<'b>(
        &self,
        tops: impl ExactSizeIterator<Item = &'b Position>,
        votes: &LiveVotes,
    ) -> (usize, f64) {
        let broadcast_ms = self.predict_proof_broadcast_ms(tops.len());
        let mut verified_times: Vec<f64> = Vec::new();
        let (mut stake, mut arrival_ms) = (Stake(0), 0.0);
        for top in tops {
            let download_end_ms = arrival_ms + self.predict_download_gap_ms();
            arrival_ms = f64::max(self.predict_departure_ms(top) + broadcast_ms, download_end_ms);
            let core_free_ms =
                verified_times.iter().nth_back(self.core_count() - 1).unwrap_or(&0.0);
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
