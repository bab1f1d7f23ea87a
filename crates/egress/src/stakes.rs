//! The weights of the peers' evidence about the link.

use slotfin_types::{Membership, NodeIndex};

/// By node index.
#[derive(Default)]
pub(crate) struct Stakes(Vec<u64>);

impl Stakes {
    pub fn new(membership: &Membership) -> Self {
        let nodes = (0..membership.node_count() as u32).map(NodeIndex);
        Self(nodes.map(|node| membership.get_node_stake(node).0).collect())
    }

    fn sum_stake<'a>(&self, peers: impl IntoIterator<Item = &'a NodeIndex>) -> u128 {
        peers
            .into_iter()
            .filter_map(|peer| self.0.get(peer.to_usize()))
            .copied()
            .map(u128::from)
            .sum()
    }

    /// Whether `subset` has over `third_count` thirds of the stake of `peers`, or those have none.
    pub fn exceeds_thirds<'a>(
        &self,
        subset: impl IntoIterator<Item = &'a NodeIndex>,
        third_count: u128,
        peers: impl IntoIterator<Item = &'a NodeIndex>,
    ) -> bool {
        let total_stake = self.sum_stake(peers);
        total_stake == 0 || 3 * self.sum_stake(subset) > third_count * total_stake
    }
}
