//! The derived keys of each node in each epoch of a scenario. Every machine computes the same plan.

use std::collections::BTreeMap;

use anyhow::ensure;
use slotfin_crypto::{IdentityKey, NodeSecrets};
use slotfin_types::{
    ChainSpec, Change, ChangeSignature, Epoch, Genesis, Hash, Membership, Name, NodeIndex,
    NodeSignature, NodeUpdate, OperatorKey, ParameterUpdate, Slot, ValidatorEntry, ValidatorIndex,
};

use crate::{fleet::Fleet, scenario::Scenario};

/// The devnet keys of one member. A rotation takes indexes that no earlier key had.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct MemberKeys {
    identity_index: NodeIndex,
    first_key_index: u32,
    /// One for each validator.
    stakes: Vec<u64>,
}

impl MemberKeys {
    pub(crate) fn derive_secrets(&self) -> NodeSecrets {
        let indexes = (self.first_key_index..).take(self.stakes.len()).map(ValidatorIndex);
        NodeSecrets::derive_devnet(self.identity_index, &Vec::from_iter(indexes))
    }

    pub(crate) fn sum_stake(&self) -> u128 {
        self.stakes.iter().copied().map(u128::from).sum()
    }

    /// Signs with the identity key, which is also the operator key.
    pub(crate) fn sign_digest(&self, node: NodeIndex, digest: &Hash) -> NodeSignature {
        let secrets = NodeSecrets::derive_devnet(self.identity_index, &[]);
        let key = IdentityKey::from_seed(secrets.get_identity_seed());
        NodeSignature { node, signature: ChangeSignature(key.sign_root(digest)) }
    }

    fn build_update(&self, node: NodeIndex) -> NodeUpdate {
        let secrets = self.derive_secrets();
        let validators = (secrets.compute_public_keys().into_iter().zip(&self.stakes)).map(
            |((public_key, proof_of_possession), &stake)| ValidatorEntry {
                public_key,
                proof_of_possession,
                stake,
            },
        );
        NodeUpdate {
            node,
            name: Name(format!("node-{node}")),
            identity: secrets.get_identity(),
            operator_key: OperatorKey(secrets.get_identity().0),
            validators: validators.collect(),
        }
    }
}

type Members = BTreeMap<NodeIndex, MemberKeys>;

#[derive(Clone, Debug)]
pub(crate) struct EpochPlan {
    /// The members of epoch 0 through the epoch after the last change.
    epochs: Vec<Members>,
    /// For each change, also a refused one: the epoch that it would end, the members after it,
    /// and the parameters that it sets.
    changes: Vec<(Epoch, Members, Vec<ParameterUpdate>)>,
}

impl EpochPlan {
    pub(crate) fn new(scenario: &Scenario) -> anyhow::Result<Self> {
        let mut key_count = 0;
        let mut create_keys = |identity_index, stakes: Vec<u64>| {
            let first_key_index = key_count;
            key_count += stakes.len() as u32;
            MemberKeys { identity_index, first_key_index, stakes }
        };
        let (validators, mut members) =
            (Fleet::new(&scenario.network, scenario.seed).validators, BTreeMap::new());
        for hosted in validators.chunk_by(|left, right| left.0 == right.0) {
            let (node, stakes) = (hosted[0].0, hosted.iter().map(|(_, stake)| *stake));
            members.insert(node, create_keys(node, stakes.collect()));
        }
        let (mut epochs, mut identity_count) = (vec![members], scenario.get_total_node_count());
        let mut changes = Vec::new();
        for change in scenario.plan_changes()? {
            let mut members = epochs[change.epoch.0 as usize].clone();
            members.retain(|node, _| !change.removed_nodes.contains(node));
            for node in change.rotated_nodes {
                let stakes = members[&node].stakes.clone();
                members.insert(node, create_keys(NodeIndex(identity_count as u32), stakes));
                identity_count += 1;
            }
            for node in change.added_nodes {
                members.insert(
                    node,
                    create_keys(node, vec![change.validator_stake; change.validators_per_node]),
                );
            }
            if !change.expect_refused {
                epochs.push(members.clone());
            }
            changes.push((change.epoch, members, change.parameters));
        }
        ensure!(
            identity_count <= Genesis::MAX_NODES,
            "the scenario has {identity_count} nodes and key rotations, expected at most {}",
            Genesis::MAX_NODES
        );
        Ok(Self { epochs, changes })
    }

    pub(crate) fn get_members(&self, epoch: Epoch) -> &Members {
        &self.epochs[epoch.0 as usize]
    }

    /// The scenario's change with `index`. Each new validator takes about a millisecond of CPU time.
    pub(crate) fn build_change(&self, chain_id: Hash, index: usize, expiry_slot: Slot) -> Change {
        let (epoch, ref next, ref parameters) = self.changes[index];
        let current = self.get_members(epoch);
        let changed = next.iter().filter(|(node, keys)| current.get(node) != Some(keys));
        Change {
            chain_id,
            epoch,
            expiry_slot,
            removed_nodes: current
                .keys()
                .copied()
                .filter(|node| !next.contains_key(node))
                .collect(),
            nodes: changed.map(|(node, keys)| keys.build_update(*node)).collect(),
            parameters: parameters.clone(),
        }
    }

    /// `genesis_spec` with the number and the stakes of `epoch`, which determine its duties.
    pub(crate) fn build_duty_spec(&self, genesis_spec: &ChainSpec, epoch: Epoch) -> ChainSpec {
        let (mut spec, members) = (genesis_spec.clone(), self.get_members(epoch));
        let node_count = members.last_key_value().map_or(0, |(node, _)| node.to_usize() + 1);
        let validators = (members.iter())
            .flat_map(|(node, keys)| keys.stakes.iter().map(|stake| (*node, *stake)));
        (spec.epoch, spec.membership) = (epoch, Membership::from_hosts(node_count, validators));
        spec
    }
}
