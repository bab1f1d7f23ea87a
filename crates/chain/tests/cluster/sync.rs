//! Sync to a finality proof, by blocks and by snapshot, and backfill.

use slotfin_chain::{HistoryError, PaymentStatus, SyncStage};
use slotfin_types::Height;

use crate::{
    harness::{Cluster, SNAPSHOT_INTERVAL_BLOCKS},
    node::{Behavior, VALID_SIGNATURE, derive_account},
};

#[test]
fn catches_up_from_several_peers_without_verifying_signatures() {
    let mut cluster = Cluster::new(1, 4);
    cluster.nodes[3].partition = 1;
    let checkpoint = cluster.finalize_slots(15, 100);
    cluster.nodes[3].partition = 0;
    cluster.nodes.iter_mut().for_each(|node| node.sent_packet_count = 0);
    cluster.send_finalize(3, checkpoint);
    cluster.run_for(300);
    assert!(cluster.nodes[3].has_finalized(checkpoint));
    assert_eq!(cluster.nodes[3].get_verified_count(), 0);
    assert!(cluster.nodes.iter().all(|node| (3..=16).contains(&node.sent_packet_count)));
    cluster.assert_same_history(3, 0);
}

#[test]
fn syncs_a_wiped_node_by_snapshot_and_backfills_its_history() {
    let mut cluster = Cluster::new(2, 3);
    let id = cluster.submit_payments(0, 1, VALID_SIGNATURE)[0];
    let checkpoint = cluster.finalize_slots(300, 5);
    cluster.wipe_node(2);
    cluster.send_finalize(2, checkpoint);
    let mut stages = Vec::new();
    for _ in 0..500 {
        stages.push(cluster.nodes[2].get_view().get_progress().sync);
        assert_ne!(cluster.nodes[2].get_view().find_payment(&id), Ok(PaymentStatus::Expired));
        cluster.run_for(1);
    }
    stages.dedup();
    // The block after the state is downloaded with it.
    assert_eq!(stages, [SyncStage::Headers, SyncStage::Snapshot, SyncStage::Idle]);
    assert!(cluster.nodes[2].has_finalized(checkpoint));
    assert_eq!(cluster.nodes[2].get_view().find_payment(&id), Err(HistoryError::Missing));

    // The downloaded snapshot is durable, and backfill resumes after a restart.
    cluster.nodes[2].disk.lose_power(2);
    cluster.restart_node(2);
    assert!(cluster.nodes[2].get_view().get_balance(&derive_account(0)).is_ok());
    cluster.finalize_slots(2, 5);
    assert_eq!(cluster.nodes[2].get_view().get_progress().missing_block_count, 0);
    cluster.assert_same_history(2, 0);
    assert!(cluster.nodes[2].get_view().find_proof(Height(1)).unwrap().headers.len() <= 4);
}

#[test]
fn syncs_a_chain_longer_than_one_run_of_headers_in_constant_time() {
    let mut cluster = Cluster::new(3, 2);
    cluster.nodes[1].process = None;
    let checkpoint = cluster.finalize_slots(2_100, 0);
    cluster.restart_node(1);
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(300);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
    assert!(cluster.nodes[1].get_view().get_progress().missing_block_count > 1_900);
}

#[test]
fn syncs_from_one_honest_peer_among_faulty_ones() {
    for seed in 0..24 {
        let mut cluster = Cluster::new(seed, 6);
        cluster.finalize_slots(2 * SNAPSHOT_INTERVAL_BLOCKS + seed, 5);
        cluster.nodes[0].behavior = Behavior::Corrupting;
        cluster.nodes[1].behavior = Behavior::Corrupting;
        cluster.nodes[2].behavior = Behavior::Silent;
        cluster.wipe_node(4);
        cluster.wipe_node(5);
        (0..4).for_each(|_| _ = cluster.finalize_slot(3, 5));
        cluster.assert_same_history(4, 3);
        cluster.assert_same_history(5, 3);
    }
}

#[test]
fn falls_back_to_blocks_when_the_only_snapshot_holder_stops_midway() {
    let mut cluster = Cluster::new(6, 3);
    cluster.nodes[0].config.snapshot_interval_blocks =
        (3 * SNAPSHOT_INTERVAL_BLOCKS).try_into().ok();
    cluster.restart_node(0);
    let checkpoint = cluster.finalize_slots(3 * SNAPSHOT_INTERVAL_BLOCKS, 5);
    // After a restart from a snapshot of its tip, node 0 has no state that a header verifies.
    cluster.restart_node(0);
    cluster.wipe_node(2);
    cluster.send_finalize(2, checkpoint);
    // Only node 1 can have sent the summary.
    while cluster.nodes[2].get_view().get_progress().sync != SyncStage::Snapshot
        || cluster.nodes[2].get_view().get_progress().completed_count == 0
    {
        assert!(!cluster.nodes[2].has_finalized(checkpoint));
        cluster.run_for(1);
    }
    cluster.nodes[1].behavior = Behavior::Silent;
    cluster.run_for(500);
    let progress = cluster.nodes[2].get_view().get_progress();
    assert_eq!((progress.sync, progress.completed_count), (SyncStage::Snapshot, 1));
    cluster.finalize_slots(1, 5);
    cluster.assert_same_history(2, 0);
}

#[test]
fn downloads_the_newest_verifiable_state_although_its_first_sender_stops() {
    let mut cluster = Cluster::new(6, 3);
    let checkpoint = cluster.finalize_slots(3 * SNAPSHOT_INTERVAL_BLOCKS + 5, 5);
    cluster.wipe_node(2);
    cluster.send_finalize(2, checkpoint);
    while cluster.nodes[1].sent_packet_count == 0 {
        cluster.run_for(1);
    }
    cluster.nodes[1].behavior = Behavior::Silent;
    let start_time = cluster.now;
    while !cluster.nodes[2].has_finalized(checkpoint) {
        assert!(cluster.now < start_time + 500, "the sync waited for a timeout");
        cluster.run_for(1);
    }
    let view = cluster.nodes[2].get_view();
    assert_eq!(view.get_progress().missing_block_count, view.get_tip().height.0 - 1);
}

#[test]
fn uses_a_snapshot_when_peers_have_pruned_the_missing_blocks() {
    let mut cluster = Cluster::new(4, 2);
    cluster.nodes[0].config.retained_blocks = Some(0);
    cluster.restart_node(0);
    cluster.nodes[1].process = None;
    cluster.finalize_slots(200, 2);
    // With this interval, the distance alone does not start a snapshot sync.
    cluster.nodes[1].config.snapshot_interval_blocks = Some(1_000.try_into().unwrap());
    cluster.restart_node(1);
    let checkpoint = cluster.finalize_slots(1, 2);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
    cluster.finalize_slots(2, 2);
    assert_eq!(cluster.nodes[1].get_view().read_header(Height(1)), Err(HistoryError::Missing));
    assert!(cluster.nodes[1].get_view().read_block(Height(60)).is_ok());
}

#[test]
fn keeps_its_progress_while_the_target_moves() {
    let mut cluster = Cluster::new(5, 2);
    cluster.nodes[1].partition = 1;
    let checkpoints: Vec<_> = (0..15).map(|_| cluster.finalize_slot(0, 5)).collect();
    cluster.nodes[1].partition = 0;
    for checkpoint in &checkpoints[5..] {
        cluster.send_finalize(1, *checkpoint);
        cluster.run_for(8);
    }
    cluster.run_for(400);
    cluster.assert_same_history(1, 0);
    // One request for each body, and one run of headers for each sync.
    assert!(cluster.nodes[1].sent_packet_count <= 15 + 3);
}
