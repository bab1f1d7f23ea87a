//! The upload rates that the nodes report, as plans, relay trees and timeouts use them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Bitfield, Membership, NodeIndex};

/// What a slot's plan gives up to fit the uplinks. Each step includes the earlier ones.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Shedding {
    /// The plan is the fastest one.
    #[default]
    None,
    /// Votes are merged further, or stay raw where that is smaller, so fewer proofs are broadcast.
    FewerProofs,
    /// The next slot's vote round finalizes the block.
    NoConfirmRound,
    /// One root proof is all that the slot broadcasts.
    RootOnly,
}

impl std::fmt::Display for Shedding {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The upload rate of each node, in Mbit/s.
///
/// The *typical* rate is the median by stake, so liars with a third of stake cannot move it outside
/// the honest nodes' rates. No node counts as faster, so a high claim attracts no extra duty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uplinks {
    typical_mbit_s: u16,
    /// By node index. A node without an entry has the typical rate.
    node_mbit_s: Vec<u16>,
    slow_nodes: Bitfield,
}

/// Keeps three significant bits, so that the noise of a measurement seldom changes a plan.
fn round_rate(mbit_s: u16) -> u16 {
    if mbit_s == 0 || mbit_s >= Uplinks::UNMEASURED_MBIT_S / 2 {
        return Uplinks::UNMEASURED_MBIT_S;
    }
    let shift = mbit_s.ilog2().saturating_sub(2);
    mbit_s >> shift << shift
}

impl Uplinks {
    /// The assumed rate of a link that has limited nothing.
    pub const UNMEASURED_MBIT_S: u16 = 1_000;
    /// A link below this rate is *limited*: its transfers exceed the margins of the timeouts.
    pub const LIMITED_BELOW_MBIT_S: u16 = 192;
    /// A node is *slow* if it has at most this rate, and at most half of the typical rate.
    const MAX_SLOW_MBIT_S: u16 = 80;
    /// The usual bound on the proofs that a limited link uploads in one round.
    const BURST_PROOF_COUNT: usize = 8;

    /// `reported_mbit_s` is by node index. 0, or no entry, stands for an unmeasured link.
    pub fn new(membership: &Membership, reported_mbit_s: &[u16]) -> Self {
        let get_rate = |node: NodeIndex| {
            round_rate(reported_mbit_s.get(node.to_usize()).copied().unwrap_or(0))
        };
        let mut nodes = Vec::from_iter(membership.iter_nodes());
        nodes.sort_by_cached_key(|node| get_rate(*node));
        let mut stake = 0;
        let median_node = nodes.into_iter().find(|node| {
            stake += membership.get_node_stake(*node).0;
            stake > membership.total_stake().0 / 2
        });
        let typical_mbit_s = median_node.map_or(Self::UNMEASURED_MBIT_S, get_rate);
        let node_mbit_s =
            Vec::from_iter(membership.iter_nodes().map(|node| get_rate(node).min(typical_mbit_s)));
        let max_slow_mbit_s = Self::MAX_SLOW_MBIT_S.min(typical_mbit_s / 2);
        let slow_nodes =
            (0..node_mbit_s.len()).filter(|index| node_mbit_s[*index] <= max_slow_mbit_s).collect();
        Self { typical_mbit_s, node_mbit_s, slow_nodes }
    }

    /// The median rate by stake.
    pub fn typical_mbit_s(&self) -> u16 {
        self.typical_mbit_s
    }

    /// The rate of `node`, at most the typical one.
    pub fn get_mbit_s(&self, node: NodeIndex) -> u16 {
        self.node_mbit_s.get(node.to_usize()).copied().unwrap_or(self.typical_mbit_s)
    }

    /// The nodes that get no merges, relays or hub duty. They hold at most half of the stake.
    pub fn slow_nodes(&self) -> &Bitfield {
        &self.slow_nodes
    }

    /// Whether `node` is among [`Uplinks::slow_nodes`].
    pub fn is_slow(&self, node: NodeIndex) -> bool {
        self.slow_nodes.contains(node.to_usize())
    }

    /// Whether the link of `node` is limited.
    pub fn is_limited(&self, node: NodeIndex) -> bool {
        self.get_mbit_s(node) < Self::LIMITED_BELOW_MBIT_S
    }

    /// Whether a link with the measured rate `mbit_s` is limited.
    pub fn is_rate_limited(mbit_s: Option<std::num::NonZeroU32>) -> bool {
        mbit_s.is_some_and(|mbit_s| mbit_s.get() < Self::LIMITED_BELOW_MBIT_S.into())
    }

    /// Whether the typical link is limited.
    pub fn are_limited(&self) -> bool {
        self.typical_mbit_s < Self::LIMITED_BELOW_MBIT_S
    }

    /// The time of `byte_count` bytes at `mbit_s`.
    pub fn compute_transfer_ms(byte_count: usize, mbit_s: u16) -> f64 {
        byte_count as f64 / (125.0 * f64::from(mbit_s))
    }

    /// The time of `byte_count` bytes on the typical link.
    pub fn predict_transfer_ms(&self, byte_count: usize) -> f64 {
        Self::compute_transfer_ms(byte_count, self.typical_mbit_s)
    }

    /// The time for which one round's proofs occupy the typical link, or 0 unless that is limited.
    /// It extends the timeouts of whatever waits for them or behind them.
    pub fn predict_proof_burst_ms(&self) -> u64 {
        u64::from(self.are_limited())
            * self.predict_transfer_ms(Self::BURST_PROOF_COUNT * crate::PROOF_BYTES) as u64
    }

    /// The time of `byte_count` bytes on the link of `node`.
    pub fn predict_upload_ms(&self, node: NodeIndex, byte_count: usize) -> f64 {
        Self::compute_transfer_ms(byte_count, self.get_mbit_s(node))
    }
}

/// No link is measured.
impl Default for Uplinks {
    fn default() -> Self {
        let (node_mbit_s, slow_nodes) = Default::default();
        Self { typical_mbit_s: Self::UNMEASURED_MBIT_S, node_mbit_s, slow_nodes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChainSpec, Genesis};

    #[test]
    fn a_third_of_stake_moves_neither_the_typical_rate_nor_the_class_of_other_nodes() {
        let genesis = Genesis::without_keys(6, (0..6).map(|index| (NodeIndex(index), 1)));
        let membership = ChainSpec::new(genesis).unwrap().membership;
        for (claim, expected_rate, expected_slow_nodes) in
            [(1, 1, 0..2), (15, 14, 0..2), (17, 16, 0..0), (u16::MAX, 28, 0..0), (0, 28, 0..0)]
        {
            let uplinks = Uplinks::new(&membership, &[claim, claim, 29, 30, 30, 31]);
            assert_eq!(uplinks.typical_mbit_s(), 28);
            assert_eq!(uplinks.get_mbit_s(NodeIndex(0)), expected_rate);
            assert_eq!(*uplinks.slow_nodes(), expected_slow_nodes.collect());
        }
        assert!(!Uplinks::new(&membership, &[1, 1]).are_limited());
    }
}
