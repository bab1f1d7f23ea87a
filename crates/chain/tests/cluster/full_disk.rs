//! A node whose disk has filled up.

use slotfin_chain::HistoryError;
use slotfin_types::Height;

use crate::harness::Cluster;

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
