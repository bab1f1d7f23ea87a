//! The nodes with which a node keeps sessions, apart from its configured observers.

use crate::{ApprovedChange, Bitfield, Epoch, Height, NodeIdentity, NodeIndex, ValidatorSets};

/// The members of an epoch, the nodes that have just left it, and those that an approved change
/// adds. A node whose identity was rotated appears with its new identity only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerSet {
    /// The epoch of the members.
    pub epoch: Epoch,
    /// By node index.
    pub identities: Vec<Option<NodeIdentity>>,
    /// The nodes with another identity in the approved change or in a recent epoch. A peer on the
    /// other side of that handover verifies their packets with that identity.
    pub rotating_nodes: Bitfield,
}

impl PeerSet {
    /// For how many finalized blocks after its removal a node remains a peer.
    pub const LEAVING_BLOCK_COUNT: u64 = 32;

    /// The peers of a node whose finalized tip has `tip_height`.
    pub fn new(sets: &ValidatorSets, pending: Option<&ApprovedChange>, tip_height: Height) -> Self {
        let spec = sets.get_latest();
        let tip_height = tip_height.max(spec.get_anchor_header().height);
        let first_epoch = sets.get_for_height(tip_height + 1 - Self::LEAVING_BLOCK_COUNT).epoch;
        let earlier_epochs = (first_epoch.0..spec.epoch.0).rev().map(Epoch);
        let earlier_specs =
            Vec::from_iter(earlier_epochs.filter_map(|epoch| sets.get_for_epoch(epoch)));
        let next_set = pending.map_or(&spec.set, |pending| &pending.next_set);
        let identities = (0..next_set.nodes.len() as u32).map(NodeIndex).map(|node| {
            let member = (spec.set.get_member(node).or(next_set.get_member(node)))
                .or_else(|| earlier_specs.iter().find_map(|spec| spec.set.get_member(node)));
            member.map(|member| member.identity)
        });
        let identities = Vec::from_iter(identities);
        let other_sets = || earlier_specs.iter().map(|spec| &spec.set).chain([next_set]);
        let rotating_nodes = (0..identities.len()).filter(|index| {
            let mut members =
                other_sets().filter_map(|set| set.get_member(NodeIndex(*index as u32)));
            members.any(|member| Some(member.identity) != identities[*index])
        });
        Self { epoch: spec.epoch, rotating_nodes: rotating_nodes.collect(), identities }
    }

    /// The identity under which `node` gets a session.
    pub fn get_identity(&self, node: NodeIndex) -> Option<NodeIdentity> {
        *self.identities.get(node.to_usize())?
    }
}
