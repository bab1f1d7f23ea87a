//! Many nodes download the same blocks from one holder with a slow uplink.

use std::{cell::RefCell, num::NonZeroU32, rc::Rc};

use slotfin_chain::ChainInput;
use slotfin_types::{ChainCommand, NodeIndex};

use crate::{
    harness::Cluster,
    node::{Behavior, Node},
    wire::{STATE_SELECTOR, get_selector, is_state_request},
};

const NODE_COUNT: usize = 16;

/// Returns the times until every honest node has finalized and has all blocks, and the bytes that the holder sent.
fn sync_from_one_holder(
    seed: u64,
    block_count: u64,
    faulty_nodes: &[(usize, Behavior)],
) -> ([u64; 2], usize) {
    let mut cluster = Cluster::new(seed, NODE_COUNT);
    cluster.max_amount = 1;
    cluster.nodes[0].partition = 1;
    let checkpoint = cluster.finalize_slots(block_count, 24_000 / block_count as usize);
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
    let mut wait_until = |is_done: &dyn Fn(&Node) -> bool| {
        while !honest_nodes.iter().all(|index| is_done(&cluster.nodes[*index])) {
            assert!(cluster.now < start_time + 300_000, "the sync did not end");
            cluster.run_for(100);
        }
        cluster.now - start_time
    };
    let finality_ms = wait_until(&|node| node.has_finalized(checkpoint));
    let history_ms = wait_until(&|node| node.get_view().get_progress().missing_block_count == 0);
    cluster.assert_same_history(NODE_COUNT - 1, 0);
    ([finality_ms, history_ms], cluster.nodes[0].sent_bytes)
}

/// The holder alone needs 23 s to send the 3.8 MB to each of 15 nodes.
#[test]
fn syncing_nodes_serve_each_other() {
    for seed in 1..=3 {
        let ([_, duration_ms], sent_bytes) = sync_from_one_holder(seed, 1, &[]);
        assert!(
            duration_ms < 6_000 && sent_bytes < 8_000_000,
            "{duration_ms} ms, {sent_bytes} bytes"
        );
    }
}

/// Of three blocks, a state skips two, which backfill then fetches.
#[test]
fn nodes_serve_each_other_a_state_and_then_the_skipped_blocks() {
    for seed in 1..=3 {
        let ([finality_ms, history_ms], sent_bytes) = sync_from_one_holder(seed, 3, &[]);
        assert!(
            finality_ms < 4_000 && history_ms < 6_000 && sent_bytes < 8_000_000,
            "{finality_ms} ms, {history_ms} ms, {sent_bytes} bytes"
        );
    }
}

#[test]
fn redirects_to_nodes_that_forge_parts_cost_less_than_serving_everybody() {
    let faulty_nodes = [1, 2, 3, 4, 5].map(|index| (index, Behavior::Corrupting));
    let ([_, duration_ms], _) = sync_from_one_holder(1, 3, &faulty_nodes);
    assert!(duration_ms < 23_000, "{duration_ms} ms");
}

/// A holder may have redirected a peer to the node for the part that completed its download.
#[test]
fn a_node_still_serves_its_downloaded_state_after_it_has_caught_up() {
    let mut cluster = Cluster::new(1, 3);
    for index in 0..3 {
        cluster.nodes[index].config.payment_scale = 1_024.try_into().unwrap();
        cluster.restart_node(index);
    }
    (cluster.nodes[1].partition, cluster.nodes[2].partition) = (1, 1);
    let checkpoint = cluster.finalize_slots(6, 20);
    let last_request = Rc::new(RefCell::new(None));
    let recorded_request = last_request.clone();
    cluster.packet_filter = Some(Box::new(move |_, _, packet| {
        if is_state_request(packet) {
            recorded_request.replace(Some(packet.clone()));
        }
        true
    }));
    cluster.nodes[1].partition = 0;
    cluster.send_finalize(1, checkpoint);
    let checkpoint = cluster.finalize_slots(4, 1);
    assert!(cluster.nodes[1].has_finalized(checkpoint));

    cluster.nodes[2].partition = 0;
    cluster.packet_filter = Some(Box::new(|sender, recipient, _| (sender, recipient) != (1, 2)));
    let request = last_request.take().expect("node 1 has downloaded a state");
    cluster.pass_input(1, ChainInput::Packet(NodeIndex(2), request));
    cluster.run_for(100);
    let mut selectors = cluster.held_packets.iter().map(|(_, packet)| get_selector(packet));
    assert!(selectors.any(|selector| selector == Some(STATE_SELECTOR)), "the part is refused");
}
