//! Failed reads during a state sync and the backfill after it, on both sides.

use slotfin_storage::{Disk as _, ReadFault};
use slotfin_types::{ChainCommand, Checkpoint};

use super::{
    CRASHES, Fixture, assert_file_named, assert_files_kept, link_headers, read_files, sweep_reads,
};
use crate::harness::{Cluster, SLOT_MS};

const SERVER: usize = 0;
const CLIENT: usize = 1;

impl Fixture {
    /// Only `SERVER` has the chain, and `CLIENT` is an epoch behind. If the reads of `SERVER` fail,
    /// `CLIENT` has instead lost a state that `SERVER` can supply only from a snapshot's file.
    fn create_sync_cluster(&self, faulty_index: usize) -> Cluster {
        let mut cluster = self.create_cluster();
        cluster.nodes[SERVER].disk = self.disks[1 - self.index].copy_deep();
        let client = &mut cluster.nodes[CLIENT];
        client.disk = self.earlier_disks[usize::from(faulty_index == SERVER)].copy_deep();
        client
            .list_files(".snapshot")
            .iter()
            .for_each(|path| client.disk.remove_file(path).unwrap());
        [SERVER, CLIENT].into_iter().for_each(|index| cluster.restart_node(index));
        cluster
    }
}

/// Returns whether `CLIENT` has all blocks up to `target` within `slot_count` slots.
fn run_sync(cluster: &mut Cluster, target: Checkpoint, slot_count: u64) -> bool {
    cluster.send_command(CLIENT, ChainCommand::SetReachablePeers([SERVER].into_iter().collect()));
    cluster.run_for(SLOT_MS);
    (0..slot_count).any(|_| {
        // A replica verifies a proof, and so passes it on, only once it knows its epoch.
        if cluster.nodes[CLIENT].process.as_ref().is_some_and(|process| {
            process.view.get_epochs().get_sets().get_for_round(target.round).is_some()
        }) {
            cluster.send_finalize(CLIENT, target);
        }
        cluster.run_for(SLOT_MS);
        cluster.nodes[CLIENT].process.as_ref().is_some_and(|process| {
            process.view.get_tip().compute_root() == target.root
                && process.view.get_reader().get_missing_ranges().is_empty()
        })
    })
}

fn sweep_sync(member_count: usize, faulty_index: usize) {
    CRASHES
        .into_iter()
        .for_each(|crash| sweep_fixture(&Fixture::new(member_count, crash), faulty_index));
}

fn sweep_fixture(fixture: &Fixture, faulty_index: usize) {
    let mut cluster = fixture.create_sync_cluster(faulty_index);
    let disk = cluster.nodes[faulty_index].disk.clone();
    let earlier_count = disk.get_access_count();
    assert!(run_sync(&mut cluster, fixture.tip, 6));
    let read_count = disk.get_access_count() - earlier_count;
    link_headers(cluster.nodes[SERVER].get_view().get_reader());
    let server_files = read_files(&cluster.nodes[SERVER].disk);
    assert!(!cluster.nodes[CLIENT].list_files("served-parents.0").is_empty(), "it synced no state");

    let mut is_snapshot_read = false;
    sweep_reads(read_count, |read_index, fault| {
        let mut cluster = fixture.create_sync_cluster(faulty_index);
        let disk = cluster.nodes[faulty_index].disk.clone();
        disk.fail_read_after(read_index, fault);
        run_sync(&mut cluster, fixture.tip, 6);
        let failed_paths = disk.clear_read_faults();
        is_snapshot_read |= failed_paths[0].ends_with(".snapshot");
        if let Some(error) = cluster.nodes[faulty_index].error.take() {
            assert_file_named(&error.to_string(), &failed_paths);
            cluster.restart_node(faulty_index);
        }
        assert!(run_sync(&mut cluster, fixture.tip, 15), "{:?}", cluster.nodes[CLIENT].error);
        cluster.assert_same_history(CLIENT, SERVER);
        link_headers(cluster.nodes[SERVER].get_view().get_reader());
        // After a lasting failure, the client's copy of a block may replace the server's.
        let mut kept_files = server_files.clone();
        kept_files.retain(|path, _| {
            fault == ReadFault::Once || !(path.starts_with("blocks/") || path.starts_with("tip."))
        });
        assert_files_kept(&cluster.nodes[SERVER].disk, &kept_files);
    });
    assert_eq!(is_snapshot_read, faulty_index == SERVER);
}

#[test]
fn a_sole_member_that_serves_a_sync_loses_nothing() {
    sweep_sync(1, SERVER);
}

#[test]
fn an_observer_completes_its_sync() {
    sweep_sync(1, CLIENT);
}

#[test]
fn one_of_four_members_that_serves_a_sync_loses_nothing() {
    sweep_sync(4, SERVER);
}

#[test]
fn one_of_four_members_completes_its_sync() {
    sweep_sync(4, CLIENT);
}
