//! Backfill on a slow disk, and from an observer.

use slotfin_chain::HistoryError;
use slotfin_storage::{Disk as _, OpenMode};
use slotfin_types::{ChainCommand, Height};

use crate::harness::{Cluster, SLOT_MS};

#[test]
fn a_slow_backfill_delays_no_finalization() {
    let mut cluster = Cluster::new(1, 2);
    cluster.nodes[1].partition = 1;
    let checkpoint = cluster.finalize_slots(120, 1);
    // The write of 4 blocks takes 3 s.
    (cluster.nodes[1].partition, cluster.job_slowdown) = (0, 500.0);
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(SLOT_MS);
    for _ in 0..10 {
        let checkpoint = cluster.finalize_slot(0, 0);
        let progress = cluster.nodes[1].get_view().get_progress();
        assert!(cluster.nodes[1].has_finalized(checkpoint), "{progress:?}");
        assert!(progress.missing_block_count > 0);
    }
    cluster.finalize_slots(30, 0);
    cluster.assert_same_history(1, 0);
}

/// Node 0 is the only member. It and the observer 2 prune; the observers 1 and 3 do not.
#[test]
fn an_observer_repairs_a_pruned_block_from_another_observer() {
    let mut cluster = Cluster::new(2, 1);
    cluster.nodes.resize_with(4, Default::default);
    cluster.packet_filter = Some(Box::new(|sender, recipient, _| sender == 0 || recipient == 0));
    cluster.nodes[2].config = cluster.nodes[0].config.clone();
    [0, 2].into_iter().for_each(|index| cluster.enable_pruning(index));
    for index in 1..4 {
        cluster.restart_node(index);
        cluster.send_command(index, ChainCommand::SetReachablePeers([0].into_iter().collect()));
    }
    cluster.finalize_slots(200, 1);
    let views = Vec::from_iter(cluster.nodes.iter().map(|node| node.get_view().clone()));
    let node = &cluster.nodes[1];
    node.disk.remove_file(&node.list_files("0004.block")[0]).unwrap();
    let errors = Vec::from_iter(views.iter().map(|view| view.read_block(Height(4)).err()));
    let [pruned, missing] = [HistoryError::Pruned, HistoryError::Missing].map(Some);
    assert_eq!(errors, [pruned, missing, pruned, None]);
    cluster.run_for(SLOT_MS);
    cluster.assert_same_history(1, 3);
}

#[test]
fn a_block_that_no_peer_has_does_not_stop_the_repair_of_a_lower_one() {
    assert!(is_repaired_below_lost_block(Height(3)));
}

#[test]
fn a_block_that_no_peer_has_does_not_stop_the_repair_of_its_parent() {
    assert!(is_repaired_below_lost_block(Height(6)), "a block that a peer serves was not repaired");
}

/// Node 0 has lost more consecutive blocks than one window holds. Node 2 has them, and returns later.
#[test]
fn a_new_node_fills_both_sides_of_unavailable_blocks_and_later_those_blocks() {
    let mut cluster = Cluster::new(3, 3);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slots(80, 1);
    (cluster.nodes[1].partition, cluster.nodes[2].partition) = (0, 1);
    let (node, lost_heights) = (&cluster.nodes[0], 20..50);
    for height in lost_heights.clone() {
        node.disk.remove_file(&node.list_files(&format!("000{height}.block"))[0]).unwrap();
    }
    cluster.finalize_slots(16, 1);
    cluster.restart_node(1);
    for height in 1..=80 {
        let result = cluster.nodes[1].get_view().read_block(Height(height));
        assert_eq!(result.is_err(), lost_heights.contains(&height), "height {height}");
    }
    cluster.nodes[2].partition = 0;
    cluster.finalize_slots(16, 1);
    cluster.assert_same_history(1, 2);
}

#[test]
fn backfill_crosses_a_long_unavailable_gap_quickly_and_then_retries_it_slowly() {
    let mut cluster = Cluster::new(3, 2);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slots(1_100, 1);
    cluster.nodes[1].partition = 0;
    let node = &cluster.nodes[0];
    for height in 20..1_020 {
        node.disk.remove_file(&format!("blocks/00000000/{height:012}.block")).unwrap();
    }
    cluster.finalize_slots(8, 1);
    let view = cluster.nodes[1].get_view();
    assert!(view.read_block(Height(1_020)).is_ok());
    assert!(view.read_block(Height(19)).is_ok(), "the block below the gap is still missing");
    cluster.finalize_slots(4, 1);
    let packet_count = cluster.nodes[1].sent_packet_count;
    cluster.run_for(10_000);
    // One window of 16 bodies a second, each requested about ten times.
    let packet_count = cluster.nodes[1].sent_packet_count - packet_count;
    assert!((16..=2_000).contains(&packet_count), "{packet_count} packets in 10 s");
}

/// Both nodes lose block 7, and node 1 also the block at `height`.
fn is_repaired_below_lost_block(height: Height) -> bool {
    let mut cluster = Cluster::new(3, 2);
    cluster.finalize_slots(30, 1);
    for (index, height) in [(0, Height(7)), (1, Height(7)), (1, height)] {
        let node = &cluster.nodes[index];
        node.disk.remove_file(&node.list_files(&format!("000{height}.block"))[0]).unwrap();
        assert!(node.get_view().read_block(height).is_err());
    }
    cluster.run_for(2 * SLOT_MS);
    cluster.nodes[1].get_view().read_block(height).is_ok()
}

#[test]
fn a_node_returns_after_its_pruning_peers_have_replaced_their_disks_in_turn() {
    let mut cluster = Cluster::new(4, 3);
    (0..3).for_each(|index| cluster.enable_pruning(index));
    cluster.finalize_slots(2, 1);
    cluster.nodes[2].partition = 1;
    cluster.finalize_slots(2_400, 0);
    for (index, proposer) in [(1, 0), (0, 1)] {
        let checkpoint = cluster.finalize_slot(proposer, 1);
        cluster.wipe_node(index);
        cluster.send_finalize(index, checkpoint);
        (0..5).for_each(|_| _ = cluster.finalize_slot(proposer, 1));
        let progress = cluster.nodes[index].get_view().get_progress();
        assert_eq!((progress.missing_block_count, progress.missing_header_count), (0, 0));
    }
    cluster.nodes[2].partition = 0;
    let checkpoint = cluster.finalize_slots(3, 1);
    assert!(cluster.nodes[2].has_finalized(checkpoint));
}

#[test]
fn an_old_snapshot_does_not_make_a_pruning_node_wait_for_pruned_blocks() {
    let mut cluster = Cluster::new(5, 2);
    cluster.enable_pruning(0);
    cluster.finalize_slots(20, 1);
    cluster.nodes[1].process = None;
    cluster.finalize_slots(300, 1);
    cluster.nodes[1].config.snapshot_interval_blocks = None;
    cluster.enable_pruning(1);
    let checkpoint = cluster.finalize_slots(4, 1);
    assert!(cluster.nodes[1].has_finalized(checkpoint));
    assert_eq!(cluster.nodes[1].get_view().get_progress().missing_block_count, 0);
}

#[test]
fn a_start_repairs_corrupt_headers_of_pruned_blocks() {
    let mut cluster = Cluster::new(6, 2);
    cluster.enable_pruning(1);
    cluster.finalize_slots(200, 0);
    let node = &cluster.nodes[1];
    let file = node.disk.open_file(&node.list_files(".headers")[0], OpenMode::Update).unwrap();
    file.write_at(300, b"xxxx").unwrap();
    assert_eq!(node.get_view().get_reader().read_retained_header(Height(2)), None);
    cluster.restart_node(1);
    cluster.run_for(SLOT_MS);
    let [expected, repaired] = [0, 1]
        .map(|index| cluster.nodes[index].get_view().get_reader().read_retained_header(Height(2)));
    assert!(expected.is_some() && repaired == expected);
}

/// Earlier releases kept no headers of pruned blocks.
#[test]
fn a_node_without_peers_reports_no_backfill_of_headers() {
    let mut cluster = Cluster::new(7, 1);
    cluster.enable_pruning(0);
    cluster.finalize_slots(200, 0);
    cluster.remove_files(0, ".headers");
    cluster.finalize_slots(10, 0);
    assert_eq!(cluster.nodes[0].get_view().get_progress().missing_header_count, 0);
}

#[test]
fn a_pruning_node_backfills_only_its_retained_blocks_while_finality_is_halted() {
    let mut cluster = Cluster::new(8, 2);
    cluster.nodes[1].process = None;
    let checkpoint = cluster.finalize_slots(600, 1);
    cluster.enable_pruning(1);
    cluster.send_finalize(1, checkpoint);
    cluster.run_for(10 * SLOT_MS);
    let node = &cluster.nodes[1];
    assert!(node.has_finalized(checkpoint));
    assert_eq!(node.get_view().get_progress().missing_block_count, 0);
    assert_eq!(node.list_files(".block").len(), 151);
}

#[test]
fn headers_count_as_missing_while_a_peer_is_slow_to_serve_them() {
    let mut cluster = Cluster::new(4, 2);
    cluster.enable_pruning(1);
    cluster.finalize_slots(200, 0);
    cluster.extra_delay_ms = SLOT_MS;
    cluster.remove_files(1, ".headers");
    let view = cluster.nodes[1].get_view().clone();
    cluster.run_for(SLOT_MS);
    assert!(view.get_progress().missing_header_count > 0, "a timeout counts as a refusal");
    cluster.run_for(2 * SLOT_MS);
    assert!(view.get_reader().read_retained_header(Height(2)).is_some());
    assert_eq!(view.get_progress().missing_header_count, 0);
}

#[test]
fn a_lost_block_above_the_newest_snapshot_makes_a_snapshot_due() {
    let mut cluster = Cluster::new(3, 1);
    cluster.finalize_slots(8, 1);
    let node = &cluster.nodes[0];
    assert!(node.list_files(".snapshot").is_empty());
    node.disk.remove_file(&node.list_files("0004.block")[0]).unwrap();
    assert!(node.get_view().get_reader().read_block(Height(4)).is_err());
    cluster.finalize_slots(3, 1);
    assert_eq!(cluster.nodes[0].list_files(".snapshot").len(), 1);
}
