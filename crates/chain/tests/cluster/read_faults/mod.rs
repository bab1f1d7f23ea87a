//! Fails each read in turn: once, as a bad sector, and as the start of an outage.
//!
//! No failure may change stored data or set the `data_loss` flag. A node recovers or stops with the
//! file's name, and a command gives its usual result or fails with that name.

mod commands;
mod start;
mod sync;

use std::{collections::BTreeMap, sync::Arc};

use slotfin_storage::{
    ChainReader, DataDirectory, Disk as _, IntakeLog, MemoryDisk, OpenMode, ReadFault, ValueFile,
    WatermarkFile,
};
use slotfin_types::{
    ChainSpec, Change, Checkpoint, Epoch, Height, NodeIndex, NodeSignature, Payment, Reference,
    SignedChange, Slot, UnixMs, Watermarks,
};

use crate::{
    harness::{Cluster, SLOT_MS, SNAPSHOT_INTERVAL_BLOCKS},
    node::{VALID_SIGNATURE, derive_account},
};

const FAULTS: [ReadFault; 3] = [ReadFault::Once, ReadFault::BadSector, ReadFault::Outage];
const CRASHES: [Crash; 2] = [Crash::Kill, Crash::PowerLoss];
/// The values that a node stores beside its chain.
const VALUE_NAMES: [&str; 4] = ["evidence", "reputation", "debts", "rollback"];

type Files = BTreeMap<String, Vec<u8>>;

/// How the process before the tested one has ended.
#[derive(Clone, Copy, Debug)]
enum Crash {
    Kill,
    PowerLoss,
}

/// The disks of a stopped cluster. A sole member has an observer, which is node 1.
struct Fixture {
    spec: Arc<ChainSpec>,
    now: UnixMs,
    disks: Vec<MemoryDisk>,
    /// The node whose reads fail.
    index: usize,
    tip: Checkpoint,
    /// The disk of node 1 before its state sync, and after it, before its last blocks.
    earlier_disks: [MemoryDisk; 2],
}

/// The files of `disk`, except for a cache whose records any later read may add.
fn read_files(disk: &MemoryDisk) -> Files {
    let disk = disk.copy_deep();
    let paths = disk.list_paths().into_iter().filter(|path| !path.starts_with("expiry-cache/"));
    let read_file = |path: String| {
        let file = disk.open_file(&path, OpenMode::Read).unwrap();
        (path, file.read_at(0, file.get_length().unwrap() as usize).unwrap())
    };
    paths.map(read_file).collect()
}

#[track_caller]
fn assert_same_files(files: &Files, expected: &Files) {
    let paths = files.keys().chain(expected.keys());
    let changed = Vec::from_iter(paths.filter(|path| files.get(*path) != expected.get(*path)));
    assert!(changed.is_empty(), "these files differ: {changed:?}");
}

/// A running node may have added files, such as a snapshot.
#[track_caller]
fn assert_files_kept(disk: &MemoryDisk, expected: &Files) {
    let mut files = read_files(disk);
    files.retain(|path, _| expected.contains_key(path));
    assert_same_files(&files, expected);
}

#[track_caller]
fn assert_file_named(error: &str, failed_paths: &[String]) {
    let is_named = |path: &String| error.contains(path.trim_start_matches("backup-update/"));
    assert!(failed_paths.iter().any(is_named), "{error:?} names none of {failed_paths:?}");
}

/// Restores the header records that a power loss has dropped, as a node's scrub does.
fn link_headers(reader: &ChainReader) {
    for range in reader.list_stored_ranges() {
        let mut child = reader.read_header(Height(*range.end())).ok();
        while let Some(header) = child {
            child = reader.link_parent(&header).unwrap();
        }
    }
}

/// Calls `run_case` with each of `read_count` reads and each fault.
fn sweep_reads(read_count: u64, mut run_case: impl FnMut(u64, ReadFault)) {
    assert!(read_count > 0);
    for (read_index, fault) in (0..read_count).flat_map(|index| FAULTS.map(|fault| (index, fault)))
    {
        println!("read {read_index} of {read_count}, {fault:?}");
        run_case(read_index, fault);
    }
}

/// Adds the files that a node writes outside of its chain.
fn save_node_files(disk: &MemoryDisk, spec: &ChainSpec, slot: Slot) {
    let directory = DataDirectory::open(Arc::new(disk.clone()), spec).unwrap();
    directory.set_data_loss(None).unwrap();
    let mut watermark_file = WatermarkFile::open(&directory).unwrap();
    let mut log = IntakeLog::open(&directory, Slot(0), drop).unwrap();
    for number in 1..=2 {
        watermark_file.save(Watermarks::from_open_slot(slot + number)).unwrap();
        for name in VALUE_NAMES {
            ValueFile::open(&directory, name).unwrap().0.save_value(&number).unwrap();
        }
        let payment = Payment {
            sender: derive_account(0),
            recipient: derive_account(1),
            amount: number,
            expiry_slot: slot.0 as u32 + 100,
            reference: Reference::default(),
            signature: VALID_SIGNATURE,
        };
        log.append(&[payment], &[]).unwrap();
    }
}

impl Fixture {
    /// The tested node has two epochs, a pending change, snapshots, a gap from a state sync, and a
    /// locked block above its tip.
    fn new(member_count: usize, crash: Crash) -> Self {
        let mut cluster = Cluster::new(1, member_count);
        cluster.nodes.resize_with(member_count.max(2), Default::default);
        cluster.nodes[1].config = cluster.nodes[0].config.clone();
        cluster.restart_node(1);
        cluster.finalize_slots(3, 2);
        let disk_before_sync = cluster.nodes[1].disk.copy_deep();
        cluster.nodes[1].partition = 1;
        let checkpoint = cluster.finalize_slots(SNAPSHOT_INTERVAL_BLOCKS + 4, 1);
        cluster.nodes[1].partition = 0;
        // Only the answers to a backfill are in the background.
        cluster.packet_filter = Some(Box::new(|_, _, packet| !packet.is_background));
        cluster.send_finalize(1, checkpoint);
        cluster.run_for(SLOT_MS);
        cluster.finalize_change(Vec::new());
        let disk_after_sync = cluster.nodes[1].disk.copy_deep();
        let tip = cluster.finalize_slots(3, 2);
        cluster.submit_payments(0, 2, VALID_SIGNATURE);
        cluster.run_for(SLOT_MS);
        let (header, manifest) = cluster.build_block(0, cluster.get_slot(), tip.root);
        cluster.send_command(1, slotfin_types::ChainCommand::ImportProposal { header, manifest });
        cluster.run_for(500);
        let round = Epoch(1).get_vote_round(header.slot);
        cluster.send_lock(1, Checkpoint { round, root: header.compute_root() });
        cluster.run_for(50);
        let (view, slot) = (cluster.nodes[1].get_view(), cluster.get_slot());
        let sign_change = |node| NodeSignature { node, signature: Default::default() };
        let approvals = Vec::from_iter(cluster.spec.membership.iter_nodes().map(sign_change));
        let (chain_id, expiry_slot) = (cluster.spec.chain_id, slot + 100);
        let change = Change { chain_id, epoch: Epoch(1), expiry_slot, ..Change::default() };
        let signed = SignedChange { change, approvals, acceptances: Vec::new() };
        view.get_epochs().submit_change(Arc::new(signed), slot).unwrap();
        let tip_height = view.get_tip().height;
        assert!(view.get_reader().find_gap_parent(Height(3)).is_some(), "there is no gap");

        let Cluster { spec, now, nodes, .. } = cluster;
        let mut disks = Vec::from_iter(nodes.into_iter().map(|node| node.disk));
        save_node_files(&disks[1], &spec, slot);
        if let Crash::PowerLoss = crash {
            disks.iter().for_each(|disk| disk.lose_power(1));
            // No fsync of this block's directories follows its commit.
            let path = format!("blocks/00000000/{tip_height:012}.block");
            _ = disks[1].rename_file(&path, &format!("staged/{}.block", tip.root));
        }
        let index = usize::from(member_count > 1);
        disks.swap(index, 1);
        let paths = disks[index].list_paths().join(" ");
        for name in ["staged/", ".snapshot", ".handover", ".change", "served-parents", ".keys"] {
            assert!(paths.contains(name), "no path has {name}: {paths}");
        }
        Self { spec, now, disks, index, tip, earlier_disks: [disk_before_sync, disk_after_sync] }
    }

    /// A cluster with copies of the disks, in which no node runs.
    fn create_cluster(&self) -> Cluster {
        let mut cluster = Cluster::without_nodes(2, self.spec.clone());
        cluster.now = self.now;
        cluster.nodes.resize_with(self.disks.len(), Default::default);
        for (node, disk) in cluster.nodes.iter_mut().zip(&self.disks) {
            node.disk = disk.copy_deep();
            node.config.snapshot_interval_blocks = SNAPSHOT_INTERVAL_BLOCKS.try_into().ok();
        }
        cluster
    }

    fn get_node(&self) -> NodeIndex {
        NodeIndex(self.index as u32)
    }
}
