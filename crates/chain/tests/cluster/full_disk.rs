//! A node whose disk has filled up.

use slotfin_chain::HistoryError;
use slotfin_types::Height;

use crate::harness::{Cluster, SLOT_MS};

#[test]
fn a_node_on_a_full_disk_starts_once_it_may_prune() {
    let mut cluster = Cluster::new(6, 2);
    cluster.finalize_slots(500, 1);
    let disk = &cluster.nodes[1].disk;
    disk.set_capacity(disk.get_used_bytes());
    cluster.nodes[1].config.retained_blocks = Some(160);
    cluster.restart_node(1);
    let checkpoint = cluster.finalize_slots(3, 1);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
    assert_eq!(cluster.nodes[1].get_view().read_header(Height(340)), Err(HistoryError::Pruned));
}

#[test]
fn a_start_on_a_full_disk_prunes_past_a_snapshot_below_an_unfinished_backfill() {
    let mut cluster = Cluster::new(8, 2);
    cluster.nodes[1].config.snapshot_interval_blocks = std::num::NonZeroU64::new(8);
    cluster.restart_node(1);
    cluster.finalize_slots(10, 1);
    cluster.nodes[1].process = None;
    cluster.nodes[1].config.snapshot_interval_blocks = None;
    // Its pruning leaves the backfill unfinished.
    cluster.enable_pruning(0);
    let checkpoint = cluster.finalize_slots(600, 1);
    cluster.restart_node(1);
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(10 * SLOT_MS);
    let node = &cluster.nodes[1];
    assert!(node.get_view().get_reader().is_missing(Height(11)));
    assert_eq!(node.list_files(".snapshot").len(), 2);

    node.disk.set_capacity(node.disk.get_used_bytes());
    cluster.enable_pruning(1);
    assert_eq!(cluster.nodes[1].get_view().read_header(Height(440)), Err(HistoryError::Pruned));
    let checkpoint = cluster.finalize_slots(3, 1);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
}
