//! Compares the blocks of each follower with those of the nodes.

use std::collections::BTreeMap;

use serde::Serialize;
use slotfin_types::{Height, UnixMs};

use crate::{
    check::{Check, Violation, ViolationList},
    history::BlockSample,
    records::RunDescription,
    report::{Histogram, Percentiles},
};

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct FollowerReport {
    pub(super) block_count: u64,
    /// For each block of the load, from the first stream of the nodes behind the follower to its own.
    pub(super) delay_ms: Percentiles,
}

/// The `node` of one of `follower_blocks` is the index of its follower.
pub(super) fn check_followers(
    run: &RunDescription,
    node_blocks: &[BlockSample],
    follower_blocks: &[BlockSample],
) -> (Vec<FollowerReport>, Vec<Violation>) {
    let (mut conflicts, mut gaps) =
        (ViolationList::new(Check::Agreement), ViolationList::new(Check::Run));
    let roots = BTreeMap::from_iter(node_blocks.iter().map(|block| (block.height, block.root)));
    for BlockSample { node, height, root, .. } in follower_blocks {
        if let Some(expected) = roots.get(height).filter(|expected| *expected != root) {
            conflicts.push(format!(
                "follower {node} has the block {root} at height {height}, expected {expected}"
            ));
        }
    }
    let measure_follower = |index: usize| {
        let sources = run.scenario.list_source_nodes(index);
        let source_times = find_first_times(node_blocks, |node| sources.contains(&node));
        let times = find_first_times(follower_blocks, |follower| follower == index);
        let load_times = (source_times.iter())
            .filter(|(_, time_ms)| (run.start_ms..run.get_load_end_ms()).contains(time_ms))
            // A follower's stream starts above the height at which it was seen to be ready.
            .filter(|(height, _)| {
                times.first_key_value().is_none_or(|(first, _)| *height >= first)
            });
        let delays = Histogram::from_iter(load_times.map(|(height, source_ms)| {
            times.get(height).map(|time_ms| time_ms.saturating_sub(*source_ms))
        }));
        let report = FollowerReport {
            block_count: delays.get_count(),
            delay_ms: delays.compute_percentiles(),
        };
        if report.block_count > 0 && report.delay_ms.max.is_none() {
            gaps.push(format!(
                "follower {index} never reported a block that its nodes finalized during the load"
            ));
        }
        report
    };
    let reports = (0..run.scenario.followers.len()).map(measure_follower).collect();
    (reports, [conflicts.into_vec(), gaps.into_vec()].concat())
}

fn find_first_times(
    blocks: &[BlockSample],
    is_selected: impl Fn(usize) -> bool,
) -> BTreeMap<Height, UnixMs> {
    let mut times = BTreeMap::new();
    for block in blocks.iter().filter(|block| is_selected(block.node.to_usize())) {
        let time_ms = times.entry(block.height).or_insert(block.time_ms);
        *time_ms = block.time_ms.min(*time_ms);
    }
    times
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Hash, NodeIndex, Slot};

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn a_delay_starts_at_the_first_source_and_a_wrong_or_missing_block_fails_the_run() {
        let text = "name = ''\nseed = 1\nduration_s = 9\nfollower = [{ nodes = [1, 2] }]";
        let run =
            RunDescription { scenario: Scenario::from_toml(text).unwrap(), ..Default::default() };
        let create_block = |(node, height, root, time_ms)| BlockSample {
            node: NodeIndex(node),
            time_ms,
            height: Height(height),
            slot: Slot(height),
            root: Hash([root; 32]),
            parent_root: Hash::default(),
        };
        let nodes =
            [(0, 1, 1, 100), (2, 1, 1, 300), (1, 1, 1, 200), (1, 2, 2, 900)].map(create_block);
        for (blocks, expected_ms, expected_checks) in [
            (vec![(0, 1, 1, 290), (0, 2, 2, 950)], Some(90), vec![]),
            (vec![(0, 1, 1, 290), (0, 2, 3, 950)], Some(90), vec![Check::Agreement]),
            (vec![(0, 1, 1, 290)], None, vec![Check::Run]),
            (vec![], None, vec![Check::Run]),
        ] {
            let (reports, violations) = check_followers(
                &run,
                &nodes,
                &Vec::from_iter(blocks.into_iter().map(create_block)),
            );
            assert_eq!(reports[0].delay_ms.max, expected_ms);
            assert!(violations.iter().map(|violation| violation.check).eq(expected_checks));
        }
    }
}
