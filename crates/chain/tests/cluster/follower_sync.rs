//! A follower that is far behind, beside outages and upstreams that are slow or lack data.

use std::{cell::Cell, rc::Rc};

use slotfin_chain::{HistoryError, SyncStage};
use slotfin_types::Height;

use crate::{
    following::{AnswerFilter, Follower, create_server, create_state_syncing_node},
    harness::{Cluster, SLOT_MS},
    node::Node,
    wire::{BODY_SELECTOR, get_frame_selector},
};

/// Divides the ids of 20 blocks of 20 payments into many parts of a state.
fn scale_payments(mut node: Node) -> Node {
    node.config.payment_scale = 4_096.try_into().unwrap();
    node
}

fn create_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::new(1, node_count);
    for index in 0..node_count {
        cluster.nodes[index] = scale_payments(std::mem::take(&mut cluster.nodes[index]));
        cluster.restart_node(index);
    }
    cluster.finalize_slots(20, 20);
    cluster
}

fn create_follower(cluster: &Cluster, indexes: &[usize]) -> Follower {
    let upstreams = Vec::from_iter(indexes.iter().map(|index| &cluster.nodes[*index]));
    Follower::new(cluster, &upstreams, scale_payments(create_state_syncing_node()))
}

/// The verified parts of the state in download.
fn count_parts(follower: &Follower) -> Option<u64> {
    let progress = follower.node.get_view().get_progress();
    (progress.sync == SyncStage::Snapshot).then_some(progress.completed_count)
}

#[test]
fn a_state_download_keeps_its_parts_through_silence_and_failed_exchanges() {
    let filters: [AnswerFilter; 2] = [Box::new(|_| None), Box::new(|_| Some(Vec::new()))];
    for filter in filters {
        let mut cluster = create_cluster(1);
        let mut follower = create_follower(&cluster, &[0]);
        follower.delays_ms = vec![1_100];
        follower.run_for(&cluster, 2 * SLOT_MS);
        let part_count = count_parts(&follower).unwrap();
        assert!(part_count > 3, "{part_count}");

        follower.upstreams[0].1 = filter;
        for _ in 0..3 {
            cluster.finalize_slot(0, 20);
            follower.run_for(&cluster, SLOT_MS);
            assert!(count_parts(&follower) >= Some(part_count), "the parts were discarded");
        }
        (follower.upstreams[0].1, follower.delays_ms) = (Box::new(Some), vec![50]);
        follower.run_for(&cluster, 4 * SLOT_MS);
        follower.assert_same_history(&cluster.nodes[0]);
    }
}

#[test]
fn a_state_that_the_upstream_has_lost_is_replaced_within_a_slot() {
    let mut cluster = create_cluster(2);
    let mut follower = create_follower(&cluster, &[0]);
    follower.delays_ms = vec![1_100];
    follower.run_for(&cluster, SLOT_MS);
    assert!(count_parts(&follower) > Some(0));
    cluster.finalize_slots(4, 20);
    // Node 1 has no pin, like a restarted node 0.
    (follower.upstreams[0].0, follower.delays_ms) = (create_server(&cluster.nodes[1]), vec![25]);
    follower.run_for(&cluster, SLOT_MS);
    assert_eq!(follower.get_height(), Height(24));
}

/// The larger lag exceeds a run of headers.
#[test]
fn a_slow_upstream_with_an_old_state_does_not_hold_a_follower_beside_a_good_one() {
    for lag_slots in [6, 2_100] {
        let mut cluster = create_cluster(2);
        cluster.nodes[1].partition = 1;
        cluster.finalize_slots(lag_slots, 0);
        let mut follower = create_follower(&cluster, &[1, 1]);
        follower.run_with_delays(&cluster, &[200, 200], 400);
        assert!(count_parts(&follower) > Some(0));
        follower.upstreams[1].0 = create_server(&cluster.nodes[0]);
        // Each answer is late enough to slow the download, and early enough to raise the timeout.
        follower.run_with_delays(&cluster, &[1_100, 100], 1_000);
        follower.run_with_delays(&cluster, &[3_000, 100], 3 * SLOT_MS);
        assert_eq!(
            follower.get_height(),
            cluster.nodes[0].get_view().get_tip().height,
            "{lag_slots}"
        );
    }
}

#[test]
fn a_relay_serves_the_headers_of_its_gap_before_it_has_the_blocks() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new(1, 1);
        cluster.finalize_slots(3, 5);
        let mut relay = Follower::new(&cluster, &[&cluster.nodes[0]], create_state_syncing_node());
        relay.run_for(&cluster, SLOT_MS);
        let mut shop = Follower::new(&cluster, &[&relay.node], create_state_syncing_node());
        shop.run_for(&cluster, SLOT_MS);
        assert_eq!(shop.get_height(), Height(3));

        shop.upstreams.clear();
        cluster.finalize_slots(40, 5);
        if is_wiped {
            relay.node.disk = Default::default();
        }
        relay.restart_process();
        let is_backfilling = Rc::new(Cell::new(false));
        let withholds_bodies = is_backfilling.clone();
        relay.upstreams[0].1 = Box::new(move |frame| {
            (get_frame_selector(&frame) != BODY_SELECTOR || !withholds_bodies.get())
                .then_some(frame)
        });
        relay.delays_ms = vec![25];
        while relay.get_height() < Height(43) {
            relay.run_for(&cluster, 25);
        }
        is_backfilling.set(true);
        shop.upstreams.push((create_server(&relay.node), Box::new(Some)));
        for _ in 0..2 {
            relay.run_for(&cluster, SLOT_MS);
            shop.run_for(&cluster, SLOT_MS);
            cluster.finalize_slot(0, 0);
        }
        assert!(relay.node.get_view().get_progress().missing_block_count > 30);
        assert_eq!(shop.get_height(), Height(44), "{is_wiped}");
    }
}

/// Node 0 has pruned without headers, as earlier releases did. Node 1 has them.
#[test]
fn a_follower_continues_only_if_all_working_upstreams_answer_that_they_lack_the_headers_above_its_tip()
 {
    for upstream_indexes in [&[0][..], &[0, 1]] {
        let mut cluster = Cluster::new(1, 2);
        cluster.enable_pruning(0);
        cluster.finalize_slots(3, 1);
        let mut follower = Follower::from_indexes(&cluster, upstream_indexes);
        follower.run_for(&cluster, SLOT_MS);
        // Its server holds the directory of node 0.
        drop(follower.upstreams.remove(0));
        cluster.finalize_slots(300, 1);
        cluster.nodes[1].partition = 1;
        cluster.remove_files(0, ".headers");
        follower
            .upstreams
            .iter_mut()
            .for_each(|(_, filter)| *filter = Box::new(|_| Some(Vec::new())));
        follower.upstreams.insert(0, (create_server(&cluster.nodes[0]), Box::new(Some)));
        for _ in 0..12 {
            cluster.finalize_slot(0, 1);
            follower.run_for(&cluster, SLOT_MS);
        }
        let old_block = follower.node.get_view().read_block(Height(3));
        let expected = match upstream_indexes.len() {
            1 => (Height(315), Some(HistoryError::Missing)),
            _ => (Height(3), None),
        };
        assert_eq!((follower.get_height(), old_block.err()), expected);
    }
}

#[test]
fn a_backfill_is_stalled_only_while_no_upstream_serves_it() {
    let mut cluster = Cluster::new(1, 1);
    cluster.finalize_slots(40, 5);
    let mut follower = Follower::new(&cluster, &[&cluster.nodes[0]], create_state_syncing_node());
    follower.held_jobs = Some(Vec::new());
    follower.run_for(&cluster, 5 * SLOT_MS);
    let progress = follower.node.get_view().get_progress();
    assert!(progress.missing_block_count > 30 && !progress.is_backfill_stalled, "{progress:?}");
    follower.upstreams[0].1 = Box::new(|_| None);
    follower.release_jobs();
    follower.run_for(&cluster, SLOT_MS);
    assert!(follower.node.get_view().get_progress().is_backfill_stalled);
}
