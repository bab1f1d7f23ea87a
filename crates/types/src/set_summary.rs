//! The bodies of `GET /v1/validators` and `POST /v1/changes`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ChainParameters, Epoch, Hash, Height, Membership, NodeIdentity, NodeIndex, OperatorKey, Slot,
    ValidatorSet, text::decimal,
};

/// A node of a validator set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberSummary {
    /// The node's index, which it keeps in every epoch.
    pub node: NodeIndex,
    /// A label for operators.
    pub name: String,
    /// Authenticates the node's connections.
    pub identity: NodeIdentity,
    /// Approves changes with the node's stake.
    pub operator_key: OperatorKey,
    /// The number of validators that the node hosts.
    pub validator_count: usize,
    /// Their stake, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub stake: u64,
}

/// The validator set of one epoch, without the validators' keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SetSummary {
    /// The number of changes since genesis.
    pub epoch: Epoch,
    /// The number of validators.
    pub validator_count: usize,
    /// Their stake, in decimal.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub total_stake: u64,
    /// The validity rules.
    pub parameters: ChainParameters,
    /// The members, in ascending index order.
    pub nodes: Vec<MemberSummary>,
}

impl SetSummary {
    /// Summarizes `set`, which is that of `epoch`.
    pub fn new(epoch: Epoch, set: &ValidatorSet) -> Self {
        let membership = Membership::new(set);
        let nodes = set.iter_members().map(|(node, member)| MemberSummary {
            node,
            name: member.name.clone(),
            identity: member.identity,
            operator_key: member.operator_key,
            validator_count: membership.get_validators(node).len(),
            stake: membership.get_node_stake(node).0,
        });
        Self {
            epoch,
            validator_count: membership.validator_count(),
            total_stake: membership.total_stake().0,
            parameters: set.parameters,
            nodes: nodes.collect(),
        }
    }

    /// The member with index `node`.
    pub fn get_member(&self, node: NodeIndex) -> Option<&MemberSummary> {
        self.nodes.iter().find(|member| member.node == node)
    }
}

/// An approved change that has neither taken effect nor expired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingChange {
    /// The change's id.
    pub id: Hash,
    /// The last slot whose block may hold it.
    pub expiry_slot: Slot,
    /// Whether it has enough acceptances for the next block to hold it.
    pub is_accepted: bool,
    /// The answering node's index in `next_set`; null unless it holds all of that member's keys.
    pub next_node_index: Option<NodeIndex>,
    /// The other members of `next_set` with which the answering node has no session.
    #[serde(default)]
    #[schema(required)]
    pub unconnected_nodes: Vec<NodeIndex>,
    /// The set that it leads to.
    pub next_set: SetSummary,
}

/// The change that started the current epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CompletedChange {
    /// The change's id.
    pub id: Hash,
    /// The height of the block that holds it.
    pub height: Height,
    /// The slot of that block.
    pub slot: Slot,
    /// The set that it replaced.
    pub previous_set: SetSummary,
}

/// The current validator set, with the changes before and after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorsResponse {
    /// The set of the latest epoch that the node knows.
    pub current_set: SetSummary,
    /// Null without a pending change.
    pub pending_change: Option<PendingChange>,
    /// Null in epoch 0.
    pub last_change: Option<CompletedChange>,
}
