//! A node does not blame a peer for what it could not have received.

use slotfin_aggregation::AggregatorInput;

use crate::cluster::{list_mergers, make_cluster};

const NODE_COUNT: usize = 15;

/// No proof of a merger arrives in slot 1. With `has_disconnection`, another node counts that
/// merger as live only from 500 ms into the slot. Returns whether that node blames the merger.
fn is_merger_blamed(has_disconnection: bool) -> bool {
    let mut cluster = make_cluster(4_095, NODE_COUNT);
    let merger = list_mergers(&cluster)[0];
    let reporter = (merger + 1) % NODE_COUNT;
    cluster.nodes[merger].faults.is_withholding = true;
    cluster.run_until(1, 0);
    if has_disconnection {
        let other_nodes = (0..NODE_COUNT).filter(|node| *node != merger).collect();
        for (delay_ms, live_nodes) in [(0, other_nodes), (500, (0..NODE_COUNT).collect())] {
            let input = AggregatorInput::LiveNodes(live_nodes);
            cluster.schedule_input(cluster.now + delay_ms, reporter, input);
        }
    }
    cluster.run_until(2, 0);
    cluster.nodes[merger].faults.is_withholding = false;
    cluster.run_until(5, 0);
    cluster.nodes[reporter].blamed_peers.contains(merger)
}

#[test]
fn a_peer_is_blamed_only_for_a_slot_throughout_which_it_was_live() {
    assert_eq!([false, true].map(is_merger_blamed), [true, false]);
}

#[test]
fn a_node_that_has_not_voted_with_the_quorum_blames_no_peer() {
    let mut cluster = make_cluster(4_095, NODE_COUNT);
    let merger = list_mergers(&cluster)[0];
    let reporters = [1, 2].map(|offset| (merger + offset) % NODE_COUNT);
    cluster.nodes[merger].faults.is_withholding = true;
    cluster.nodes[reporters[1]].faults.is_not_voting = true;
    cluster.run_until(3, 0);
    let is_blamed = reporters.map(|index| cluster.nodes[index].blamed_peers.contains(merger));
    assert_eq!(is_blamed, [true, false]);
}
