//! Groups of nodes with short round trips among them. They are a hint for the placement of proving
//! jobs and relays, never a validity rule.

use std::{cmp::Reverse, collections::BTreeMap};

use ssz_derive::{Decode, Encode};

use crate::{Bitfield, NodeIndex};

/// The number of relay trees' first-level nodes, over all regions, to which an origin sends.
const ORIGIN_FANOUT: usize = 20;
const MIN_REGIONAL_FANOUT: usize = 3;

/// The region of each node, from 1 to [`Regions::MAX_COUNT`]. 0, or no entry, stands for none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[ssz(struct_behaviour = "transparent")]
pub struct Regions(Vec<u8>);

impl Regions {
    /// The largest number of regions. The nodes of smaller ones have no region.
    pub const MAX_COUNT: u8 = 8;
    /// Two nodes with at most this round-trip time are in one region.
    pub const MAX_ROUND_TRIP_MS: u64 = 20;

    /// Groups nodes by their `anchors`: for each node, the lowest index among itself and its peers
    /// within [`Regions::MAX_ROUND_TRIP_MS`]. A node joins the region of its anchor, so nodes agree
    /// even if some have never reached the region's first node.
    pub fn from_anchors(anchors: &[NodeIndex]) -> Self {
        let mut first_nodes: Vec<usize> = Vec::with_capacity(anchors.len());
        let mut sizes = BTreeMap::<usize, usize>::new();
        for (index, anchor) in anchors.iter().enumerate() {
            let first_node = first_nodes.get(anchor.to_usize()).copied().unwrap_or(index);
            first_nodes.push(first_node);
            *sizes.entry(first_node).or_default() += 1;
        }
        if sizes.len() <= 1 {
            return Self::default();
        }
        let mut largest: Vec<_> = sizes.into_iter().filter(|(_, size)| *size > 1).collect();
        largest.sort_by_key(|(_, size)| Reverse(*size));
        largest.truncate(Self::MAX_COUNT.into());
        largest.sort_unstable();
        let get_region = |first_node| {
            let index = largest.iter().position(|(first, _)| *first == first_node);
            index.map_or(0, |index| index as u8 + 1)
        };
        first_nodes.into_iter().map(get_region).collect()
    }

    /// The region of `node`; 0 if it has none.
    pub fn get_region(&self, node: NodeIndex) -> u8 {
        let region = self.0.get(node.to_usize()).copied();
        region.filter(|region| *region <= Self::MAX_COUNT).unwrap_or(0)
    }

    /// Whether both nodes have the same region.
    pub fn is_same_region(&self, left: NodeIndex, right: NodeIndex) -> bool {
        self.get_region(left) != 0 && self.get_region(left) == self.get_region(right)
    }

    /// Splits `members` into one relay tree for each region, so that a packet crosses between
    /// regions on its first hop only. Returns each tree's region, members and fanout, which is at
    /// most `max_fanout`.
    pub fn split_relay_members(
        &self,
        members: &Bitfield,
        max_fanout: usize,
    ) -> Vec<(u8, Bitfield, usize)> {
        let mut groups = BTreeMap::<u8, Bitfield>::new();
        for index in members.iter() {
            groups.entry(self.get_region(NodeIndex(index as u32))).or_default().insert(index);
        }
        let regional_fanout =
            (ORIGIN_FANOUT / groups.len().max(1)).max(MIN_REGIONAL_FANOUT).min(max_fanout);
        let add_fanout = |(region, members)| {
            (region, members, if region == 0 { max_fanout } else { regional_fanout })
        };
        groups.into_iter().map(add_fanout).collect()
    }
}

/// Collects the region of each node in the order of node indexes.
impl FromIterator<u8> for Regions {
    fn from_iter<I: IntoIterator<Item = u8>>(regions: I) -> Self {
        let mut regions: Vec<u8> = regions.into_iter().collect();
        regions
            .truncate(regions.iter().rposition(|region| *region != 0).map_or(0, |last| last + 1));
        Self(regions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Outgoing, Packet, Slot, Topic};

    fn make_regions(anchors: impl IntoIterator<Item = u32>) -> Regions {
        Regions::from_anchors(&anchors.into_iter().map(NodeIndex).collect::<Vec<_>>())
    }

    #[test]
    fn nodes_join_the_region_of_their_anchor() {
        // Node 4 has not reached node 0, node 5 is alone, and node 6 names an impossible anchor.
        assert_eq!(make_regions([0, 1, 0, 1, 2, 5, 99]).0, [1, 2, 1, 2, 1]);
        assert_eq!(make_regions([0; 16]), Regions::default());
    }

    #[test]
    fn only_the_largest_groups_are_regions() {
        let regions = make_regions((0..20).map(|index| index % 10).chain([9]));
        assert_eq!(regions.0[..10], [1, 2, 3, 4, 5, 6, 7, 0, 0, 8]);
    }

    #[test]
    fn a_broadcast_reaches_each_member_once_and_crosses_regions_only_at_its_origin() {
        let regions = make_regions((0..200).map(|index| index % 5));
        let (origin, packet) = (NodeIndex(7), Packet::new(Topic::Partials, Slot(1), &0u8));
        let mut reached = Bitfield::default();
        for outgoing in Outgoing::to_regions(origin, &(0..200).collect(), &regions, 8, 3, packet) {
            let (tree, mut receivers) = (outgoing.packet.relay.unwrap(), outgoing.recipients);
            while let Some(node) = receivers.pop() {
                assert!(reached.insert(node.to_usize()));
                let children = tree.get_children(node);
                assert!(children.iter().all(|child| regions.is_same_region(node, *child)));
                receivers.extend(children);
            }
        }
        assert_eq!(reached, (0..200).filter(|index| *index != 7).collect());
    }
}
