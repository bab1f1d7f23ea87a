//! The `[[change]]` table, and the validator sets that a scenario's changes lead to.

use serde::{Deserialize, Serialize};
use slotfin_types::{
    ChainParameters, Epoch, Genesis, Name, NodeIndex, ParameterUpdate, ProtocolVersion,
};

use super::{Scenario, ScenarioError, Target, check_range, convert_to_ms};
use crate::fleet::Fleet;

/// The validators that one change may add or rotate.
const MAX_LISTED_VALIDATORS: usize = 32_768;

/// A change of the validator set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScenarioChange {
    /// When the joining nodes start, if the previous change has taken effect by then.
    pub at_s: f64,
    /// The number of joining nodes, which take the next indexes.
    #[serde(default)]
    pub add_nodes: usize,
    /// The validators of each joining node; by default the mean in genesis.
    pub validators_per_node: Option<usize>,
    /// The leaving nodes.
    pub remove: Option<Target>,
    /// The staying nodes that replace all of their keys.
    pub rotate_keys: Option<Target>,
    /// The version that the change activates. It can then change nothing else.
    pub protocol_version: Option<ProtocolVersion>,
    /// Whether the change names the load's issuer and compliance account.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub set_roles: bool,
    /// Whether the nodes must refuse the change. It then starts no node and ends no epoch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expect_refused: bool,
}

/// A [`ScenarioChange`] with its nodes resolved. Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlannedChange {
    /// The index in the scenario's `changes`.
    pub index: usize,
    /// The epoch that the change would end.
    pub epoch: Epoch,
    /// `at_s` in milliseconds.
    pub at_ms: u64,
    /// Whether the nodes must refuse the change.
    pub expect_refused: bool,
    /// The joining nodes.
    pub added_nodes: Vec<NodeIndex>,
    /// The number of validators of each joining node.
    pub validators_per_node: usize,
    /// The stake of each joining validator: the mean in genesis.
    pub validator_stake: u64,
    /// The leaving nodes.
    pub removed_nodes: Vec<NodeIndex>,
    /// The nodes that replace their keys.
    pub rotated_nodes: Vec<NodeIndex>,
    /// The changed chain parameters.
    pub parameters: Vec<ParameterUpdate>,
    /// The stake of each of the scenario's nodes after the change.
    pub node_stakes: Vec<u64>,
}

impl Scenario {
    /// The changes that are to take effect. Each ends one epoch.
    pub fn iter_effective_changes(&self) -> impl Iterator<Item = &ScenarioChange> {
        self.changes.iter().filter(|change| !change.expect_refused)
    }

    /// The nodes of genesis and those that changes add.
    pub fn get_total_node_count(&self) -> usize {
        self.iter_effective_changes()
            .map(|change| change.add_nodes)
            .fold(self.network.nodes, usize::saturating_add)
    }

    /// The stake of each node in each epoch. The scenario must be valid.
    pub fn list_epoch_stakes(&self) -> Vec<Vec<u64>> {
        let mut genesis_stakes = Fleet::new(&self.network, self.seed).node_stakes;
        genesis_stakes.resize(self.get_total_node_count(), 0);
        let changes = self.plan_changes().expect("`validate` planned the changes");
        let changes = changes.into_iter().filter(|change| !change.expect_refused);
        [genesis_stakes].into_iter().chain(changes.map(|change| change.node_stakes)).collect()
    }

    /// The epoch after all changes that start before `faults[fault_index]`.
    pub fn get_target_epoch(&self, fault_index: usize) -> Epoch {
        let fault_s = self.faults[fault_index].at_s;
        Epoch(self.iter_effective_changes().filter(|change| change.at_s < fault_s).count() as u32)
    }

    /// Validates and resolves `changes`.
    pub fn plan_changes(&self) -> Result<Vec<PlannedChange>, ScenarioError> {
        if self.changes.is_empty() {
            return Ok(Vec::new());
        }
        let total_count = self.get_total_node_count();
        check_range("network.nodes plus all add_nodes", total_count, 1..=Genesis::MAX_NODES)?;
        let Fleet { validators, mut node_stakes } = Fleet::new(&self.network, self.seed);
        let validator_stake = node_stakes.iter().sum::<u64>() / validators.len() as u64;
        node_stakes.resize(total_count, 0);
        let mut validator_counts = vec![0; total_count];
        validators.iter().for_each(|(node, _)| validator_counts[node.to_usize()] += 1);
        let (mut next_index, mut previous_s) = (self.network.nodes, 0.0);
        let (mut epoch, mut version) = (Epoch(0), self.network.protocol_version);
        let mut plan_change = |index: usize, change: &ScenarioChange| {
            let previous_state = (node_stakes.clone(), validator_counts.clone(), next_index);
            check_range(
                "at_s",
                change.at_s,
                std::mem::replace(&mut previous_s, change.at_s)..=self.duration_s,
            )?;
            let validators_per_node =
                change.validators_per_node.unwrap_or(self.network.validators / self.network.nodes);
            check_range("validators_per_node", validators_per_node, 1..=Genesis::MAX_VALIDATORS)?;
            let removed_nodes =
                self.list_members("remove", change.remove.as_ref(), &node_stakes)?;
            for index in removed_nodes.iter().map(|node| node.to_usize()) {
                (node_stakes[index], validator_counts[index]) = (0, 0);
            }
            let rotated_nodes =
                self.list_members("rotate_keys", change.rotate_keys.as_ref(), &node_stakes)?;
            check_range("add_nodes", change.add_nodes, 0..=Genesis::MAX_NODES - next_index)?;
            let added = next_index..next_index + change.add_nodes;
            node_stakes.resize(total_count.max(added.end), 0);
            validator_counts.resize(node_stakes.len(), 0);
            next_index = added.end;
            node_stakes[added.clone()].fill(validator_stake * validators_per_node as u64);
            validator_counts[added.clone()].fill(validators_per_node);
            let added_nodes: Vec<_> = added.map(|index| NodeIndex(index as u32)).collect();
            let listed_count = added_nodes
                .iter()
                .chain(&rotated_nodes)
                .map(|node| validator_counts[node.to_usize()])
                .sum();
            check_range(
                "the number of added and rotated validators",
                listed_count,
                0..=MAX_LISTED_VALIDATORS,
            )?;
            check_range(
                "the number of remaining validators",
                validator_counts.iter().sum(),
                1..=Genesis::MAX_VALIDATORS,
            )?;
            let mut parameters = Vec::new();
            if change.set_roles {
                if !version.has_transactions() {
                    return Err(ScenarioError(
                        "set_roles needs an earlier protocol_version of 6".into(),
                    ));
                }
                for role in slotfin_types::AccountRole::ALL {
                    parameters.extend(
                        role.list_updates(Some(crate::load::derive_role_key(role).get_account())),
                    );
                }
            }
            if let Some(next_version) = change.protocol_version {
                check_range("protocol_version", next_version, version + 1..=version + 1)?;
                if change.add_nodes + removed_nodes.len() + rotated_nodes.len() > 0 {
                    return Err(ScenarioError("protocol_version excludes other changes".into()));
                }
                let name = Name(ChainParameters::PROTOCOL_VERSION_NAME.into());
                parameters.push(ParameterUpdate { name, value: next_version.0.into() });
            }
            let planned = PlannedChange {
                parameters,
                index,
                epoch,
                at_ms: convert_to_ms(change.at_s),
                expect_refused: change.expect_refused,
                added_nodes,
                validators_per_node,
                validator_stake,
                removed_nodes,
                rotated_nodes,
                node_stakes: node_stakes.clone(),
            };
            if change.expect_refused {
                (node_stakes, validator_counts, next_index) = previous_state;
            } else {
                (epoch, version) = (epoch + 1, change.protocol_version.unwrap_or(version));
            }
            Ok(planned)
        };
        let changes = self.changes.iter().enumerate().map(|(index, change)| {
            plan_change(index, change)
                .map_err(|error: ScenarioError| ScenarioError(format!("change[{index}]: {error}")))
        });
        changes.collect()
    }

    /// The nodes with stake that `target`, the value of `key`, names.
    fn list_members(
        &self,
        key: &str,
        target: Option<&Target>,
        node_stakes: &[u64],
    ) -> Result<Vec<NodeIndex>, ScenarioError> {
        let mut members: Vec<_> = (0..)
            .map(NodeIndex)
            .zip(node_stakes)
            .filter(|(_, stake)| **stake > 0)
            .map(|(node, _)| node)
            .collect();
        match target {
            None => members.clear(),
            Some(Target::All) => {}
            Some(Target::Site(site)) if *site < self.network.sites => {
                members.retain(|node| node.to_usize() % self.network.sites == *site)
            }
            Some(Target::Nodes(listed)) if listed.iter().all(|node| members.contains(node)) => {
                members.retain(|node| listed.contains(node))
            }
            Some(target) => {
                return Err(ScenarioError(format!(
                    "{key} is \"{target}\", expected all, site:<i>, or nodes:<i>,<j> that are members"
                )));
            }
        }
        Ok(members)
    }
}
