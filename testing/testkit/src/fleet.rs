//! The stake and the host of each validator, derived from a scenario's settings and seed.

pub use slotfin_genesis::Distribution;
use slotfin_genesis::generate_validators;
use slotfin_types::NodeIndex;

use crate::scenario::NetworkSettings;

/// The validators of a network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fleet {
    /// Each validator's host and stake, as `Genesis::without_keys` takes them. A node's
    /// validators are contiguous, and every node has at least one.
    pub validators: Vec<(NodeIndex, u64)>,
    /// The stake of each node.
    pub node_stakes: Vec<u64>,
}

impl Fleet {
    /// Generates the fleet of a validated `network`.
    pub fn new(network: &NetworkSettings, seed: u64) -> Self {
        let validators = generate_validators(
            network.nodes,
            network.validators,
            network.stake,
            network.placement,
            seed,
        );
        let mut node_stakes = vec![0; network.nodes];
        for (node, stake) in &validators {
            node_stakes[node.to_usize()] += stake;
        }
        Self { validators, node_stakes }
    }
}
