//! The `[[follower]]` entries.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Scenario, ScenarioError, check_range};

const MAX_FOLLOWERS: usize = 64;
const MAX_UPSTREAMS: usize = 16;

/// One follower, by its upstreams. If a scenario has any, its merchants wait only at followers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FollowerSettings {
    /// The indexes of nodes.
    pub nodes: BTreeSet<usize>,
    /// The indexes of earlier followers.
    pub followers: BTreeSet<usize>,
}

impl Scenario {
    pub(super) fn validate_followers(&self) -> Result<(), ScenarioError> {
        check_range("the number of followers", self.followers.len(), 0..=MAX_FOLLOWERS)?;
        for (index, FollowerSettings { nodes, followers }) in self.followers.iter().enumerate() {
            let key = format!("follower[{index}]");
            let upstream_count = nodes.len() + followers.len();
            check_range(
                &format!("the number of upstreams of {key}"),
                upstream_count,
                1..=MAX_UPSTREAMS,
            )?;
            for node in nodes {
                check_range(
                    &format!("an entry of {key}.nodes"),
                    *node,
                    0..=self.get_total_node_count() - 1,
                )?;
            }
            if let Some(other) = followers.range(index..).next() {
                return Err(ScenarioError(format!(
                    "{key}.followers has {other}, expected less than {index}"
                )));
            }
        }
        Ok(())
    }

    /// The nodes from which the follower at `index` gets its blocks, also through other followers.
    pub(crate) fn list_source_nodes(&self, index: usize) -> BTreeSet<usize> {
        let (mut nodes, mut pending) = (BTreeSet::new(), BTreeSet::from([index]));
        while let Some(index) = pending.pop_last() {
            nodes.extend(&self.followers[index].nodes);
            pending.extend(&self.followers[index].followers);
        }
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upstreams_are_nodes_and_earlier_followers() {
        let parse = |entries: &str| {
            Scenario::from_toml(&format!(
                "name = ''\nseed = 1\nduration_s = 1\nfollower = [{entries}]"
            ))
        };
        let scenario =
            parse("{ nodes = [1, 2] }, { nodes = [3] }, { nodes = [4], followers = [0] }");
        assert_eq!(scenario.unwrap().list_source_nodes(2), [1, 2, 4].into());
        for (entries, expected) in [
            ("{}", "upstreams of follower[0] is 0"),
            ("{ nodes = [16] }", "follower[0].nodes is 16"),
            ("{ nodes = [0] }, { followers = [1] }", "follower[1].followers has 1"),
        ] {
            assert!(parse(entries).unwrap_err().0.contains(expected), "{entries}");
        }
    }
}
