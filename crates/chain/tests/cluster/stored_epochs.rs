//! Restarts with lost, corrupt or trusted handovers.

use std::sync::Arc;

use slotfin_storage::{Disk as _, EpochStore};
use slotfin_types::Epoch;

use crate::harness::{Cluster, SLOT_MS};

fn get_epoch(cluster: &Cluster, index: usize) -> Epoch {
    cluster.nodes[index].get_view().get_epochs().get_sets().get_latest().epoch
}

#[test]
fn rebuilds_a_lost_handover_from_its_terminal_block_without_peers() {
    for later_block_count in [0, 1, 5, 40] {
        let mut cluster = Cluster::new(1, 2);
        cluster.finalize_slots(3, 1);
        cluster.finalize_change(Vec::new());
        cluster.finalize_slots(later_block_count, 1);
        cluster.nodes[1].partition = 1;
        cluster.remove_files(1, ".handover");
        assert_eq!(get_epoch(&cluster, 1), Epoch(1), "{later_block_count} later blocks");
        assert_eq!(cluster.nodes[1].list_files(".handover").len(), 1);
        cluster.assert_same_history(1, 0);
    }
}

/// Node 1 stores the terminal block without a proof of its own, so it cannot rebuild the handover.
#[test]
fn executes_no_block_of_an_epoch_whose_handover_is_lost() {
    let mut cluster = Cluster::new(2, 2);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slots(20, 1);
    let terminal_height = cluster.create_handover().header.height;
    let checkpoint = cluster.finalize_slots(3, 1);
    cluster.nodes[1].trusted_specs =
        vec![cluster.nodes[0].get_view().get_epochs().get_sets().get_latest()];
    cluster.restart_node(1);
    cluster.send_finalize(1, checkpoint);
    cluster.nodes[1].partition = 0;
    cluster.run_for(SLOT_MS);
    cluster.assert_same_history(1, 0);
    let node = &mut cluster.nodes[1];
    assert!(node.get_view().get_reader().read_own_proof(terminal_height).is_none());

    node.trusted_specs.clear();
    node.list_files(".snapshot").iter().for_each(|path| node.disk.remove_file(path).unwrap());
    cluster.remove_files(1, ".handover");
    cluster.finalize_slots(3, 1);
    cluster.assert_same_history(1, 0);
}

#[test]
fn stores_the_handovers_of_a_trusted_checkpoint() {
    let mut cluster = Cluster::new(3, 2);
    cluster.finalize_change(Vec::new());
    cluster.nodes[1].partition = 1;
    cluster.nodes[1].trusted_specs =
        vec![cluster.nodes[0].get_view().get_epochs().get_sets().get_latest()];
    cluster.wipe_node(1);
    cluster.nodes[1].trusted_specs.clear();
    cluster.restart_node(1);
    assert_eq!(get_epoch(&cluster, 1), Epoch(1));
}

#[test]
fn a_start_removes_a_corrupt_or_obsolete_pending_change() {
    for is_corrupt in [true, false] {
        let mut cluster = Cluster::new(4, 2);
        cluster.finalize_change(Vec::new());
        let node = &cluster.nodes[0];
        let path = node.list_files("pending.change").pop().unwrap();
        if is_corrupt {
            node.corrupt_file(&path);
        }
        cluster.restart_node(0);
        assert_eq!(cluster.nodes[0].list_files("pending.change"), [""; 0]);
    }
}

#[test]
fn a_rejection_ends_once_over_a_third_of_stake_is_in_the_later_epoch() {
    let mut cluster = Cluster::new(5, 4);
    cluster.nodes[3].partition = 1;
    let terminal_root = cluster.finalize_change(Vec::new()).root;
    let disk = Arc::new(cluster.nodes[3].disk.clone());
    EpochStore::from_disk(disk).reject_handover(terminal_root).unwrap();
    for (index, expected_epoch) in [(0, Epoch(0)), (1, Epoch(1))] {
        cluster.nodes[index].partition = 1;
        cluster.run_for(8 * SLOT_MS);
        assert_eq!(get_epoch(&cluster, 3), expected_epoch);
    }
    assert_eq!(cluster.nodes[3].list_files(".rejected"), [""; 0]);
}
