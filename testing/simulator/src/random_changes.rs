//! Draws the changes of a random or a searched scenario.

use rand::seq::SliceRandom as _;
use rand_chacha::ChaCha8Rng;
use slotfin_testkit::scenario::{NetworkSettings, ScenarioChange, Target};
use slotfin_types::NodeIndex;

use crate::random::choose_item;

/// One change for each of the ascending `times_s`. A change may replace all nodes, or all keys.
pub(crate) fn draw_changes(
    rng: &mut ChaCha8Rng,
    network: &NetworkSettings,
    times_s: &[f64],
) -> Vec<ScenarioChange> {
    let mut members: Vec<_> = (0..network.nodes as u32).map(NodeIndex).collect();
    let mut joining_nodes = (network.nodes as u32..).map(NodeIndex);
    let to_target = |mut nodes: Vec<NodeIndex>| {
        nodes.sort_unstable();
        (!nodes.is_empty()).then_some(Target::Nodes(nodes))
    };
    let changes = times_s.iter().map(|&at_s| {
        let add_nodes = choose_item(rng, &[0, 1, 1, 2, 3, network.nodes.min(6)]);
        // At least half as many provers remain as in genesis.
        let spare_count = members.len() + add_nodes - network.nodes.div_ceil(2);
        let removed_count = choose_item(rng, &[0, 1, 1, 2, add_nodes, members.len()])
            .min(members.len())
            .min(spare_count);
        members.shuffle(rng);
        let remove = to_target(members.split_off(members.len() - removed_count));
        let rotated_count = choose_item(rng, &[0, 0, 1, 2, members.len()]);
        let rotate_keys = to_target(members.iter().copied().take(rotated_count).collect());
        members.extend(joining_nodes.by_ref().take(add_nodes));
        ScenarioChange { at_s, add_nodes, remove, rotate_keys, ..ScenarioChange::default() }
    });
    changes.collect()
}
