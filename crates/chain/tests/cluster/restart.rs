//! Restarts from intact and from damaged disks.

use slotfin_chain::HistoryError;
use slotfin_storage::Disk as _;
use slotfin_types::{ChainEvent, Checkpoint, Height};

use crate::{
    harness::{Cluster, SLOT_MS, SNAPSHOT_INTERVAL_BLOCKS},
    node::{ACCOUNT_COUNT, VALID_SIGNATURE, derive_account},
};

#[test]
fn restores_the_chain_and_the_lock_without_peers() {
    let mut cluster = Cluster::new(1, 2);
    let tip = cluster.finalize_slots(2 * SNAPSHOT_INTERVAL_BLOCKS + 5, 10);
    let id = cluster.submit_payments(0, 1, VALID_SIGNATURE)[0];
    cluster.run_for(SLOT_MS);
    let (header, _) = cluster.build_block(0, cluster.get_slot(), tip.root);
    let lock = Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() };
    cluster.send_lock(0, lock);
    cluster.run_for(50);
    assert!(
        matches!(cluster.nodes[0].events.last(), Some(ChainEvent::LockSaved(saved)) if *saved == lock)
    );

    cluster.nodes[0].partition = 1;
    cluster.nodes[0].disk.lose_power(1);
    cluster.restart_node(0);
    cluster.assert_same_history(0, 1);
    let process = cluster.nodes[0].process.as_ref().unwrap();
    let (restored, membership) = (process.restored.clone(), &cluster.spec.membership);
    assert_eq!(restored.unfinalized_headers, [header]);
    assert_eq!(restored.lock.unwrap().certificate.get_justified(membership), Ok(lock));
    assert_eq!(restored.finality.unwrap().certificate.get_finalized(membership), Some(tip));
    // These nodes have no intake log, so only the other holder still has the payment's batch.
    assert!(cluster.nodes[1].process.as_ref().unwrap().pool.get_view().contains_payment(&id));

    cluster.send_finalize(0, lock);
    cluster.run_for(50);
    assert!(cluster.nodes[0].has_finalized(lock));
    let status = cluster.nodes[0].get_view().find_payment(&id);
    assert!(matches!(status, Ok(slotfin_chain::PaymentStatus::Included(_))));
}

#[test]
fn a_start_does_not_read_the_keys_of_its_blocks_one_by_one() {
    const PAYMENT_COUNT: usize = 1_000;
    let mut cluster = Cluster::with_block_size(1, 2, 4_096);
    cluster.finalize_slots(2, 1);
    let tip = cluster.finalize_slot(0, PAYMENT_COUNT);
    cluster.submit_payments(0, PAYMENT_COUNT, VALID_SIGNATURE);
    cluster.run_for(SLOT_MS);
    let (header, _) = cluster.build_block(0, cluster.get_slot(), tip.root);
    let lock = Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() };
    cluster.send_lock(0, lock);
    cluster.run_for(50);

    cluster.nodes[0].disk.lose_power(1);
    cluster.restart_node(0);
    let restored = &cluster.nodes[0].process.as_ref().unwrap().restored;
    assert_eq!(restored.unfinalized_headers, [header]);
    let payment_counts = [restored.finalized_header, header].map(|header| header.payment_count);
    assert_eq!(payment_counts, [PAYMENT_COUNT as u32; 2]);
    let read_count = cluster.nodes[0].disk.get_read_count();
    assert!(read_count < PAYMENT_COUNT as u64, "{read_count} reads");
}

#[test]
fn staggers_snapshots_across_nodes() {
    let mut cluster = Cluster::new(2, 4);
    cluster.finalize_slots(SNAPSHOT_INTERVAL_BLOCKS, 1);
    let paths: Vec<_> =
        cluster.nodes.iter().flat_map(|node| node.list_files(".snapshot")).collect();
    assert_eq!(paths, [16, 8, 12, 4].map(|height| format!("snapshots/{height:012}.snapshot")));
}

#[test]
fn repairs_damaged_files_without_lowering_the_tip() {
    // Node 1 has snapshots at heights 40 and 56, and its tip at 60.
    let cases: [&[&str]; 9] = [
        &["56.snapshot"],
        &[".snapshot"],
        &["58.block"],
        &["60.block"],
        &["07.block", "56.snapshot", "41.block"],
        &[".block", ".snapshot"],
        &["0.keys"],
        &[".keys"],
        &[".keys", "07.block", ".snapshot"],
    ];
    for (seed, suffixes) in (0..18).zip(cases.iter().flat_map(|case| [case, case])) {
        let mut cluster = Cluster::new(seed, 3);
        cluster.finalize_slots(60, 10);
        let node = &cluster.nodes[1];
        for paths in suffixes.iter().map(|suffix| node.list_files(suffix)) {
            assert!(!paths.is_empty());
            paths.iter().for_each(|path| match seed % 2 {
                0 => node.corrupt_file(path),
                _ => node.disk.remove_file(path).unwrap(),
            });
        }
        cluster.restart_node(1);
        let view = cluster.nodes[1].get_view();
        assert_eq!(view.get_tip().height, Height(60));
        assert!(matches!(
            view.get_balance(&derive_account(0)),
            Ok((_, Height(60))) | Err(HistoryError::Missing)
        ));
        // Damage below the snapshot is found by the first read.
        let _ = view.read_block(Height(7));
        cluster.run_for(SLOT_MS);
        cluster.assert_same_history(1, 0);
        let checkpoint = cluster.finalize_slot(1, 10);
        assert!(cluster.nodes.iter().all(|node| node.has_finalized(checkpoint)), "{suffixes:?}");
    }
}

#[test]
fn rebuilds_the_state_when_every_node_has_lost_its_snapshots() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::new(3, node_count);
        cluster.finalize_slots(4 * SNAPSHOT_INTERVAL_BLOCKS, 5);
        let expected = cluster.nodes[0].get_view().get_balance(&derive_account(0));
        for index in 0..node_count {
            let node = &cluster.nodes[index];
            node.list_files(".snapshot")
                .iter()
                .for_each(|path| node.disk.remove_file(path).unwrap());
            cluster.restart_node(index);
        }
        cluster.run_for(SLOT_MS);
        assert!(
            cluster
                .nodes
                .iter()
                .all(|node| node.get_view().get_balance(&derive_account(0)) == expected)
        );
    }
}

#[test]
fn replays_a_long_chain_from_its_own_disk_if_no_peer_answers() {
    let mut cluster = Cluster::new(4, 2);
    cluster.finalize_slots(4 * SNAPSHOT_INTERVAL_BLOCKS, 5);
    cluster.nodes[1].partition = 1;
    cluster.remove_files(1, ".snapshot");
    cluster.run_for(SLOT_MS);
    cluster.assert_same_history(1, 0);
}

#[test]
fn genesis_and_the_blocks_alone_restore_a_node_that_synced_its_state_and_backfilled() {
    let mut cluster = Cluster::new(5, 2);
    cluster.nodes[1].partition = 1;
    cluster.finalize_slots(520, 2);
    cluster.nodes[1].partition = 0;
    cluster.finalize_slots(2 * SNAPSHOT_INTERVAL_BLOCKS, 5);
    cluster.assert_same_history(1, 0);
    let count_bytes = |path: &String| {
        let file = cluster.nodes[1].disk.open_file(path, slotfin_storage::OpenMode::Read);
        file.unwrap().get_length().unwrap()
    };
    assert!(count_bytes(&cluster.nodes[1].list_files("0.keys")[0]) > 36 * ACCOUNT_COUNT);

    cluster.nodes[1].partition = 1;
    let node = &cluster.nodes[1];
    let paths = [".keys", ".snapshot"].map(|suffix| node.list_files(suffix)).concat();
    paths.iter().for_each(|path| node.disk.remove_file(path).unwrap());
    cluster.restart_node(1);
    cluster.run_for(2 * SLOT_MS);
    cluster.assert_same_history(1, 0);
    assert_eq!(cluster.nodes[1].list_files(".keys").len(), 2);
}

#[test]
fn a_lock_survives_the_loss_of_both_key_tables() {
    let mut cluster = Cluster::new(6, 1);
    let tip = cluster.finalize_slots(SNAPSHOT_INTERVAL_BLOCKS + 5, 10);
    cluster.submit_payments(0, 20, VALID_SIGNATURE);
    cluster.run_for(SLOT_MS);
    let (header, _) = cluster.build_block(0, cluster.get_slot(), tip.root);
    cluster.send_lock(
        0,
        Checkpoint { round: header.slot.to_vote_round(), root: header.compute_root() },
    );
    cluster.run_for(50);
    cluster.remove_files(0, ".keys");
    let restored = &cluster.nodes[0].process.as_ref().unwrap().restored;
    assert_eq!((header.payment_count, &restored.unfinalized_headers[..]), (20, &[header][..]));
    assert!(restored.lock.is_some());
}

#[test]
fn a_pruned_node_keeps_its_snapshots_through_a_start_without_its_key_tables() {
    let mut cluster = Cluster::new(7, 1);
    cluster.enable_pruning(0);
    cluster.finalize_slots(200, 2);
    assert_eq!(cluster.nodes[0].get_view().read_block(Height(1)).err(), Some(HistoryError::Pruned));
    let get_balance =
        |cluster: &Cluster| cluster.nodes[0].get_view().get_balance(&derive_account(0));
    let (expected, intact_disk) = (get_balance(&cluster), cluster.nodes[0].disk.copy_deep());
    cluster.remove_files(0, ".keys");
    cluster.run_for(SLOT_MS);
    assert_eq!(get_balance(&cluster), Err(HistoryError::Missing));

    for path in cluster.nodes[0].list_files(".keys") {
        let file = intact_disk.open_file(&path, slotfin_storage::OpenMode::Read).unwrap();
        let copy =
            cluster.nodes[0].disk.open_file(&path, slotfin_storage::OpenMode::Create).unwrap();
        copy.write_at(0, &file.read_at(0, file.get_length().unwrap() as usize).unwrap()).unwrap();
    }
    cluster.restart_node(0);
    assert!(expected.is_ok() && get_balance(&cluster) == expected);
}
