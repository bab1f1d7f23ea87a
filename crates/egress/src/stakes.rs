//! The weights of the peers' evidence about the link.

use std::collections::BTreeSet;

use slotfin_types::{Membership, NodeIndex};

use crate::Sessions;

/// Where bulk data goes to few of many peers, a majority of those suffices if it has this size.
const MIN_RECIPIENT_MAJORITY: usize = 6;

/// By node index.
#[derive(Default)]
pub(crate) struct Stakes(Vec<u64>);

impl Stakes {
    pub fn new(membership: &Membership) -> Self {
        let nodes = (0..membership.node_count() as u32).map(NodeIndex);
        Self(nodes.map(|node| membership.get_node_stake(node).0).collect())
    }

    pub fn count_members(&self) -> usize {
        self.0.iter().filter(|stake| **stake > 0).count()
    }

    /// Whether a delay to all of `slow_peers` is due to this node's link, and not to those peers. They
    /// must be over a third of `sessions`, or two thirds of `recipients`, by count and by stake.
    pub fn is_representative<'a>(
        &self,
        slow_peers: &BTreeSet<NodeIndex>,
        recipients: impl Iterator<Item = &'a NodeIndex> + Clone,
        sessions: &Sessions,
    ) -> bool {
        let peer_count = sessions.len();
        if slow_peers.len() >= (peer_count / 3 + 1).max(peer_count.min(2))
            && self.exceeds_thirds(slow_peers, 1, sessions.keys())
        {
            return true;
        }
        let slow_recipients = recipients.clone().filter(|peer| slow_peers.contains(peer));
        let slow_count = slow_recipients.clone().count();
        slow_count >= MIN_RECIPIENT_MAJORITY
            && 3 * slow_count >= 2 * recipients.clone().count()
            && self.exceeds_thirds(slow_recipients, 2, recipients)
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
    fn exceeds_thirds<'a>(
        &self,
        subset: impl IntoIterator<Item = &'a NodeIndex>,
        third_count: u128,
        peers: impl IntoIterator<Item = &'a NodeIndex>,
    ) -> bool {
        let total_stake = self.sum_stake(peers);
        total_stake == 0 || 3 * self.sum_stake(subset) > third_count * total_stake
    }
}
