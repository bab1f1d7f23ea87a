//! Many nodes download the same blocks from one holder with a slow uplink.

use std::num::NonZeroU32;

use slotfin_types::ChainCommand;

use crate::{harness::Cluster, node::Behavior};

const NODE_COUNT: usize = 16;

/// Returns the time until every honest node has synced, and the bytes that the holder sent.
fn sync_from_one_holder(seed: u64, faulty_nodes: &[(usize, Behavior)]) -> (u64, usize) {
    let mut cluster = Cluster::new(seed, NODE_COUNT);
    cluster.max_amount = 1;
    cluster.nodes[0].partition = 1;
    let checkpoint = cluster.finalize_slots(3, 8_000);
    cluster.nodes[0].partition = 0;
    for (index, behavior) in faulty_nodes {
        cluster.nodes[*index].behavior = *behavior;
    }
    for index in 0..NODE_COUNT {
        let mbit_s = NonZeroU32::new(20);
        cluster.nodes[index].upload_mbit_s = mbit_s;
        cluster.send_command(index, ChainCommand::SetUploadRate(mbit_s));
        cluster.send_finalize(index, checkpoint);
    }
    let is_honest = |index: &usize| cluster.nodes[*index].behavior == Behavior::Honest;
    let (honest_nodes, start_time) =
        (Vec::from_iter((1..NODE_COUNT).filter(is_honest)), cluster.now);
    while !honest_nodes.iter().all(|index| cluster.nodes[*index].has_finalized(checkpoint)) {
        assert!(cluster.now < start_time + 300_000, "the sync did not end");
        cluster.run_for(100);
    }
    cluster.assert_same_history(NODE_COUNT - 1, 0);
    (cluster.now - start_time, cluster.nodes[0].sent_bytes)
}

/// The holder alone needs 23 s to send the 3.8 MB to each of 15 nodes.
#[test]
fn syncing_nodes_serve_each_other() {
    for seed in 1..=3 {
        let (duration_ms, sent_bytes) = sync_from_one_holder(seed, &[]);
        assert!(
            duration_ms < 6_000 && sent_bytes < 8_000_000,
            "{duration_ms} ms, {sent_bytes} bytes"
        );
    }
}

#[test]
fn redirects_to_nodes_that_forge_parts_cost_less_than_serving_everybody() {
    let faulty_nodes = [1, 2, 3, 4, 5].map(|index| (index, Behavior::Corrupting));
    let (duration_ms, _) = sync_from_one_holder(1, &faulty_nodes);
    assert!(duration_ms < 23_000, "{duration_ms} ms");
}
