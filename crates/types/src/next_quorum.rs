//! Decides whether the set of a pending change would have a quorum. Every guard of a change asks here.

use std::collections::HashSet;

use crate::{Bitfield, Membership, NodeIndex, SignedChange, ValidatorSet};

/// The stakes of the next set, and the nodes that are known to hold its keys.
#[derive(Clone, Debug)]
pub struct NextQuorum {
    membership: Membership,
    voters: Bitfield,
}

impl NextQuorum {
    /// Only `voters` count toward a quorum of `membership`.
    pub fn new(membership: Membership, voters: Bitfield) -> Self {
        Self { membership, voters }
    }

    /// For the time in which acceptances are collected, when every member of `next` may yet accept.
    pub fn with_all_members(next: &ValidatorSet) -> Self {
        let members = next.iter_members().map(|(node, _)| node.to_usize());
        Self::new(Membership::new(next), members.collect())
    }

    /// For `signed`, which leads from `current` to `next`. A session proves only the keys of `current`,
    /// so a node that gets any other key counts only if it has accepted.
    pub fn for_change(signed: &SignedChange, current: &ValidatorSet, next: &ValidatorSet) -> Self {
        let updates = &signed.change.nodes;
        let updated_nodes: Bitfield = updates.iter().map(|update| update.node.to_usize()).collect();
        let current_keys: HashSet<_> = (current.validators.iter())
            .filter(|validator| updated_nodes.contains(validator.node.to_usize()))
            .map(|validator| (validator.node, validator.public_key))
            .collect();
        let mut quorum = Self::with_all_members(next);
        for update in updates {
            let identity = current.get_member(update.node).map(|member| member.identity);
            let mut keys = update.validators.iter().map(|entry| (update.node, entry.public_key));
            if identity != Some(update.identity) || !keys.all(|key| current_keys.contains(&key)) {
                quorum.voters.remove(update.node.to_usize());
            }
        }
        quorum.voters.insert_all(&signed.list_accepting_nodes());
        quorum
    }

    /// The stakes of the next set.
    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// The members of the next set that count.
    pub fn get_voters(&self) -> &Bitfield {
        &self.voters
    }

    /// Whether the next set would have a quorum with only `nodes`.
    pub fn is_met_by(&self, nodes: &Bitfield) -> bool {
        self.membership.is_node_quorum(&nodes.intersection(&self.voters))
    }

    /// Whether `node` and the `peers` that it reaches are no quorum of the next set. That holds for a
    /// node without a current quorum too: its block could be finalized once that quorum returns.
    pub fn requires_deferral(&self, node: NodeIndex, peers: impl Iterator<Item = usize>) -> bool {
        let nodes = peers.chain([node.to_usize()]);
        !self.is_met_by(&nodes.filter(|index| self.voters.contains(*index)).collect())
    }
}
