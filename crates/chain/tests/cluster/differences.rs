//! Sync by state difference over a few large blocks, and what a node answers across the gap.

use slotfin_chain::{HistoryError, PaymentStatus};
use slotfin_types::{Checkpoint, Height, PaymentId};

use crate::{
    harness::Cluster,
    node::{Behavior, VALID_SIGNATURE, derive_account},
};

/// The last node has block 1, and misses blocks 2 to 12, which hold 77,000 payments.
fn create_gap(seed: u64, node_count: usize) -> (Cluster, Checkpoint) {
    let mut cluster = Cluster::new(seed, node_count);
    cluster.max_amount = 3;
    cluster.finalize_slot(0, 10);
    cluster.nodes[node_count - 1].partition = 1;
    let checkpoint = cluster.finalize_slots(11, 7_000);
    cluster.nodes[node_count - 1].partition = 0;
    (cluster, checkpoint)
}

fn sync_node(cluster: &mut Cluster, index: usize, checkpoint: Checkpoint) {
    let start_time = cluster.now;
    cluster.send_finalize(index, checkpoint);
    while !cluster.nodes[index].has_finalized(checkpoint) {
        assert!(cluster.now < start_time + 20_000, "the sync did not end");
        cluster.run_for(1);
    }
}

#[test]
fn a_node_follows_the_chain_before_it_has_the_missed_bodies_and_gives_no_wrong_answer() {
    let (mut cluster, checkpoint) = create_gap(1, 3);
    sync_node(&mut cluster, 2, checkpoint);
    cluster.drops_downloads = true;
    let next_checkpoint = cluster.finalize_slot(0, 10);
    assert!(cluster.nodes[2].has_imported(next_checkpoint.root));
    let [expected, view] = [0, 2].map(|index| cluster.nodes[index].get_view().clone());
    assert_eq!(view.get_progress().missing_block_count, 10);
    assert_eq!(view.get_balance(&derive_account(0)), expected.get_balance(&derive_account(0)));

    let pending_id = cluster.submit_payments(2, 1, VALID_SIGNATURE)[0];
    assert_eq!(view.find_payment(&pending_id), Ok(PaymentStatus::Undecided));
    let list_ids = |height| {
        let ids = expected.read_block(Height(height)).unwrap().payment_ids;
        [&ids[..20], &ids[ids.len() - 20..]].concat()
    };
    let skipped_ids: Vec<PaymentId> = (2..12).flat_map(list_ids).collect();
    let is_expired = |id: &PaymentId| id.get_expiry_slot() <= view.get_tip().slot;
    assert!(skipped_ids.iter().any(is_expired) && !skipped_ids.iter().all(is_expired));
    assert!(skipped_ids.iter().all(|id| view.find_payment(id) == Err(HistoryError::Missing)));

    cluster.drops_downloads = false;
    for _ in 0..500 {
        for id in &skipped_ids {
            let status = view.find_payment(id);
            assert!(status == Err(HistoryError::Missing) || status == expected.find_payment(id));
        }
        cluster.run_for(10);
    }
    cluster.assert_same_history(2, 0);
}

#[test]
fn a_power_loss_before_the_snapshot_and_the_backfill_loses_nothing() {
    let (mut cluster, checkpoint) = create_gap(2, 2);
    sync_node(&mut cluster, 1, checkpoint);
    assert!(cluster.nodes[1].list_files(".snapshot").is_empty());
    for index in 0..2 {
        cluster.nodes[index].disk.lose_power(1);
        cluster.restart_node(index);
    }
    let view = cluster.nodes[1].get_view();
    assert_eq!(view.get_tip().compute_root(), checkpoint.root);
    assert_eq!(view.get_balance(&derive_account(0)), Err(HistoryError::Missing));
    cluster.run_for(5_000);
    cluster.assert_same_history(1, 0);
}

#[test]
fn a_difference_comes_from_one_honest_peer_among_faulty_ones() {
    let (mut cluster, checkpoint) = create_gap(3, 5);
    cluster.nodes[0].behavior = Behavior::Corrupting;
    cluster.nodes[1].behavior = Behavior::Corrupting;
    cluster.nodes[2].behavior = Behavior::Silent;
    for _ in 0..20 {
        cluster.wipe_node(4);
        sync_node(&mut cluster, 4, checkpoint);
        assert_eq!(cluster.nodes[4].get_view().get_progress().missing_block_count, 11);
    }
    cluster.run_for(10_000);
    cluster.assert_same_history(4, 3);
}
