//! The `target` of a fault, and its resolution to nodes.

use std::{fmt, str::FromStr};

use rand::{SeedableRng as _, seq::SliceRandom as _};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use slotfin_types::NodeIndex;

use super::{Scenario, ScenarioError, check_range};

/// The nodes that a fault affects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    /// Every node.
    All,
    /// The listed nodes.
    Nodes(Vec<NodeIndex>),
    /// The nodes of one site.
    Site(usize),
    /// Nodes that together hold at most this share of stake, taken in the selection's order.
    Share(Selection, f64),
}

/// The order in which nodes join a [`Target::Share`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    /// `stake:`, a seeded random order.
    Random,
    /// `largest:`, descending stake.
    Largest,
    /// `proposers:` or `aggregators:`.
    NextDuty(Duty),
}

/// A duty whose next holders the caller of [`Scenario::resolve_target`] lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Proposing blocks.
    Proposer,
    /// Proving, the positions nearest to the root first.
    Aggregator,
}

impl Selection {
    const ALL: [Self; 4] = [
        Self::Random,
        Self::Largest,
        Self::NextDuty(Duty::Proposer),
        Self::NextDuty(Duty::Aggregator),
    ];

    fn get_prefix(self) -> &'static str {
        match self {
            Self::Random => "stake",
            Self::Largest => "largest",
            Self::NextDuty(Duty::Proposer) => "proposers",
            Self::NextDuty(Duty::Aggregator) => "aggregators",
        }
    }
}

fn parse_target(text: &str) -> Option<Target> {
    let Some((prefix, value)) = text.split_once(':') else {
        return (text == "all").then_some(Target::All);
    };
    match prefix.trim() {
        "nodes" => {
            let nodes = value.split(',').map(|index| index.trim().parse().ok().map(NodeIndex));
            nodes.collect::<Option<_>>().map(Target::Nodes)
        }
        "site" => value.trim().parse().ok().map(Target::Site),
        prefix => {
            let selection = Selection::ALL.into_iter().find(|item| item.get_prefix() == prefix)?;
            Some(Target::Share(selection, value.trim().parse().ok()?))
        }
    }
}

impl FromStr for Target {
    type Err = ScenarioError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_target(&text.trim().to_lowercase()).ok_or_else(|| {
            ScenarioError(format!(
                "target is {text:?}, expected all, nodes:<i>,<j>, site:<i>, stake:<share>, \
                 largest:<share>, proposers:<share> or aggregators:<share>"
            ))
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => formatter.write_str("all"),
            Self::Nodes(nodes) => {
                let indexes: Vec<_> = nodes.iter().map(NodeIndex::to_string).collect();
                write!(formatter, "nodes:{}", indexes.join(","))
            }
            Self::Site(site) => write!(formatter, "site:{site}"),
            Self::Share(selection, share) => {
                write!(formatter, "{}:{share}", selection.get_prefix())
            }
        }
    }
}

impl TryFrom<String> for Target {
    type Error = ScenarioError;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

impl Target {
    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), ScenarioError> {
        match self {
            Self::All => Ok(()),
            Self::Nodes(nodes) => nodes.iter().try_for_each(|node| {
                check_range("target node", node.to_usize(), 0..=scenario.get_total_node_count() - 1)
            }),
            Self::Site(site) => check_range("target site", *site, 0..=scenario.network.sites - 1),
            Self::Share(_, share) => check_range("target share", *share, 0.0..=1.0),
        }
    }
}

/// Takes each candidate that still fits into `share` of the total stake.
fn select_share(candidates: Vec<NodeIndex>, node_stakes: &[u64], share: f64) -> Vec<NodeIndex> {
    let total_stake = node_stakes.iter().sum::<u64>() as f64;
    let mut unselected: Vec<_> = node_stakes.iter().copied().map(Some).collect();
    let (mut nodes, mut selected_stake) = (Vec::new(), 0);
    for node in candidates {
        if let Some(stake) = unselected.get_mut(node.to_usize()).and_then(Option::take)
            && stake > 0
            && (selected_stake + stake) as f64 / total_stake <= share
        {
            selected_stake += stake;
            nodes.push(node);
        }
    }
    nodes
}

impl Scenario {
    /// The nodes of `faults[fault_index]`, in ascending order.
    ///
    /// `list_duty_holders` returns the nodes with the next duties, the most urgent first. It may
    /// repeat or omit nodes; omitted ones follow in index order.
    pub fn resolve_target(
        &self,
        fault_index: usize,
        node_stakes: &[u64],
        list_duty_holders: impl FnOnce(Duty) -> Vec<NodeIndex>,
    ) -> Result<Vec<NodeIndex>, ScenarioError> {
        let target = &self.faults[fault_index].target;
        let mut nodes: Vec<_> = (0..node_stakes.len() as u32).map(NodeIndex).collect();
        match target {
            Target::All => {}
            Target::Nodes(listed) => nodes.retain(|node| listed.contains(node)),
            Target::Site(site) => {
                nodes.retain(|node| node.to_usize() % self.network.sites == *site)
            }
            Target::Share(selection, share) => {
                match selection {
                    Selection::Random => {
                        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
                        rng.set_stream(1 + fault_index as u64);
                        nodes.shuffle(&mut rng);
                    }
                    Selection::Largest => {
                        nodes.sort_by_key(|node| std::cmp::Reverse(node_stakes[node.to_usize()]));
                    }
                    Selection::NextDuty(duty) => nodes = [list_duty_holders(*duty), nodes].concat(),
                }
                nodes = select_share(nodes, node_stakes, *share);
                nodes.sort_unstable();
            }
        }
        if nodes.is_empty() {
            return Err(ScenarioError(format!(
                "fault[{fault_index}].target \"{target}\" selects no node"
            )));
        }
        Ok(nodes)
    }
}
