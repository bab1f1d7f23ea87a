//! The nodes with which a node keeps sessions, apart from its configured observers.

use crate::{ApprovedChange, Epoch, Height, NodeIdentity, NodeIndex, ValidatorSets};

/// The members of an epoch, the nodes that have just left it, and those that an approved change
/// adds. A node whose identity was rotated appears with its new identity only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerSet {
    /// The epoch of the members.
    pub epoch: Epoch,
    /// By node index.
    pub identities: Vec<Option<NodeIdentity>>,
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
        Self { epoch: spec.epoch, identities: identities.collect() }
    }

    /// The identity under which `node` gets a session.
    pub fn get_identity(&self, node: NodeIndex) -> Option<NodeIdentity> {
        *self.identities.get(node.to_usize())?
    }
}
