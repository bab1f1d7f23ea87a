//! The stake and the host of each validator, derived from a scenario's settings and seed.

use std::{fmt, str::FromStr};

use rand::{SeedableRng as _, seq::SliceRandom as _};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use slotfin_types::NodeIndex;

use crate::scenario::{NetworkSettings, ScenarioError};

/// The stake of each validator, or of the first rank under a Zipf distribution.
const MAX_VALIDATOR_STAKE: f64 = 1e12;

/// How a quantity is divided over ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Distribution {
    /// `equal` or `even`.
    #[default]
    Uniform,
    /// `zipf:<s>`: rank `r`, from 1, has the weight `r^-s`.
    Zipf(f64),
}

impl Distribution {
    fn compute_weights(self, rank_count: usize) -> impl Iterator<Item = f64> + Clone {
        (1..=rank_count).map(move |rank| match self {
            Self::Uniform => 1.0,
            Self::Zipf(exponent) => (rank as f64).powf(-exponent),
        })
    }
}

impl FromStr for Distribution {
    type Err = ScenarioError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.trim().to_lowercase();
        if name == "equal" || name == "even" {
            return Ok(Self::Uniform);
        }
        match name.strip_prefix("zipf:").and_then(|exponent| exponent.trim().parse().ok()) {
            Some(exponent @ 0.0..=10.0) => Ok(Self::Zipf(exponent)),
            _ => Err(ScenarioError(format!(
                "distribution is {text:?}, expected equal, even or zipf:<s> with s from 0 to 10"
            ))),
        }
    }
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Uniform => formatter.write_str("equal"),
            Self::Zipf(exponent) => write!(formatter, "zipf:{exponent}"),
        }
    }
}

impl TryFrom<String> for Distribution {
    type Error = ScenarioError;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Distribution> for String {
    fn from(distribution: Distribution) -> Self {
        distribution.to_string()
    }
}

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
        let weights = network.stake.compute_weights(network.validators);
        let mut stakes: Vec<_> =
            weights.map(|weight| ((weight * MAX_VALIDATOR_STAKE) as u64).max(1)).collect();
        stakes.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let hosts = (0..)
            .zip(count_hosted_validators(network))
            .flat_map(|(index, count)| std::iter::repeat_n(NodeIndex(index), count));
        let validators: Vec<_> = hosts.zip(stakes).collect();
        let mut node_stakes = vec![0; network.nodes];
        for (node, stake) in &validators {
            node_stakes[node.to_usize()] += stake;
        }
        Self { validators, node_stakes }
    }
}

/// Gives each node one validator, divides the rest by weight, and rounds up from node 0.
fn count_hosted_validators(network: &NetworkSettings) -> Vec<usize> {
    let weights = network.placement.compute_weights(network.nodes);
    let total_weight: f64 = weights.clone().sum();
    let spare_count = (network.validators - network.nodes) as f64;
    let mut counts: Vec<_> =
        weights.map(|weight| 1 + (spare_count * weight / total_weight) as usize).collect();
    let remainder = network.validators.saturating_sub(counts.iter().sum());
    counts.iter_mut().take(remainder).for_each(|count| *count += 1);
    counts
}
