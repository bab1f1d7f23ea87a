//! Relay trees, which keep a node's upload independent of the node count.

use ssz_derive::{Decode, Encode};

use crate::{Bitfield, NodeIndex, Slot};

/// The largest distance between the slot of a relayed packet and a receiver's current slot.
const MAX_SLOT_DISTANCE: u64 = 2;

/// A complete `fanout`-ary tree with `origin` at position 0 and `members` at the others. It
/// travels with the packet, so that all nodes derive the same tree.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RelayTree {
    /// The first sender. A transport delivers the packet only if this node signed it.
    pub origin: NodeIndex,
    /// The largest number of children of a position.
    pub fanout: u32,
    /// The rank among `members` of the node at position 1. Varying it spreads the relay work.
    pub rotation: u32,
    /// The receivers, without `origin`.
    pub members: Bitfield,
    /// The Ed25519 signature of `origin` on the packet. The transport sets and verifies it.
    #[ssz(skip_serializing, skip_deserializing)]
    pub signature: Option<[u8; 64]>,
}

impl RelayTree {
    /// Whether a packet of `slot` is relayed in `current_slot`. A transport remembers packets for
    /// this period to detect replays.
    pub fn is_slot_relayed(slot: Slot, current_slot: Slot) -> bool {
        slot.0.abs_diff(current_slot.0) <= MAX_SLOT_DISTANCE
    }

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
