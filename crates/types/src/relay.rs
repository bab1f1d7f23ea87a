//! Relay trees, which keep a node's upload independent of the node count.

use ssz_derive::{Decode, Encode};

use crate::{Bitfield, NodeIndex};

/// A complete `fanout`-ary tree with `origin` at position 0 and `members` at the others. It
/// travels with the packet, so that all nodes derive the same tree.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RelayTree {
    /// The first sender. Only its direct children can authenticate this.
    pub origin: NodeIndex,
    /// The largest number of children of a position.
    pub fanout: u32,
    /// The rank among `members` of the node at position 1. Varying it spreads the relay work.
    pub rotation: u32,
    /// The receivers, without `origin`.
    pub members: Bitfield,
}

impl RelayTree {
    fn find_position(&self, node: NodeIndex) -> Option<usize> {
        if node == self.origin {
            return Some(0);
        }
        let count = self.members.len();
        self.members.contains(node.to_usize()).then(|| {
            (self.members.count_below(node.to_usize()) + count - self.rotation as usize % count)
                % count
                + 1
        })
    }

    fn find_node(&self, position: usize) -> Option<NodeIndex> {
        let count = self.members.len();
        match position {
            0 => Some(self.origin),
            _ if position > count => None,
            _ => self
                .members
                .find_nth((position - 1 + self.rotation as usize) % count)
                .map(|index| NodeIndex(index as u32)),
        }
    }

    /// The nodes to which `node` forwards.
    pub fn get_children(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let Some(position) = self.find_position(node) else { return Vec::new() };
        let fanout = self.fanout as usize;
        (1..=fanout).map_while(|offset| self.find_node(position * fanout + offset)).collect()
    }

    /// The only node from which `node` accepts the packet.
    pub fn get_parent(&self, node: NodeIndex) -> Option<NodeIndex> {
        self.find_node(self.find_position(node)?.checked_sub(1)?.checked_div(self.fanout as usize)?)
    }
}
