//! Validator sets with generated stakes and hosts, for planning and for test networks.

use std::{fmt, str::FromStr};

use rand::{SeedableRng as _, seq::SliceRandom as _};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use slotfin_types::NodeIndex;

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
    type Err = String;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.trim().to_lowercase();
        if name == "equal" || name == "even" {
            return Ok(Self::Uniform);
        }
        match name.strip_prefix("zipf:").and_then(|exponent| exponent.trim().parse().ok()) {
            Some(exponent @ 0.0..=10.0) => Ok(Self::Zipf(exponent)),
            _ => Err(format!(
                "distribution is {text:?}, expected equal, even or zipf:<s> with s from 0 to 10"
            )),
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
    type Error = String;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Distribution> for String {
    fn from(distribution: Distribution) -> Self {
        distribution.to_string()
    }
}

/// Each validator's host and stake. A node's validators are contiguous, and every node has at least
/// one, so `node_count` must not exceed `validator_count`. `seed` shuffles the stakes.
pub fn generate_validators(
    node_count: usize,
    validator_count: usize,
    stake: Distribution,
    placement: Distribution,
    seed: u64,
) -> Vec<(NodeIndex, u64)> {
    let weights = stake.compute_weights(validator_count);
    let mut stakes: Vec<_> =
        weights.map(|weight| ((weight * MAX_VALIDATOR_STAKE) as u64).max(1)).collect();
    stakes.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
    let hosts = (0..)
        .zip(count_hosted_validators(node_count, validator_count, placement))
        .flat_map(|(index, count)| std::iter::repeat_n(NodeIndex(index), count));
    hosts.zip(stakes).collect()
}

/// Gives each node one validator, divides the rest by weight, and rounds up from node 0.
fn count_hosted_validators(
    node_count: usize,
    validator_count: usize,
    placement: Distribution,
) -> Vec<usize> {
    let weights = placement.compute_weights(node_count);
    let total_weight: f64 = weights.clone().sum();
    let spare_count = (validator_count - node_count) as f64;
    let mut counts: Vec<_> =
        weights.map(|weight| 1 + (spare_count * weight / total_weight) as usize).collect();
    let remainder = validator_count.saturating_sub(counts.iter().sum());
    counts.iter_mut().take(remainder).for_each(|count| *count += 1);
    counts
}
