//! Backfill from an archive, of blocks that every peer has pruned.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc,
    },
};

use slotfin_storage::{
    Archive, ArchiveSource, CertifiedCheckpoint, Disk as _, ExportSetup, MemoryDisk, OpenMode,
    StorageError, export_archive,
};
use slotfin_types::{Certificate, Height};

use crate::harness::{Cluster, SLOT_MS};

type ArchivePass = (u64, Option<StorageError>);
type ProofEdit = fn(CertifiedCheckpoint) -> CertifiedCheckpoint;

impl Cluster {
    /// Appends the blocks of node 0 to `archive`.
    fn export_blocks(&self, archive: &MemoryDisk, edit_proof: ProofEdit) {
        let file = MemoryDisk::default().open_file("genesis", OpenMode::Create).unwrap();
        let setup = ExportSetup {
            source: Arc::new(self.nodes[0].disk.clone()),
            destination: Arc::new(archive.clone()),
            sets: self.spec.clone().into(),
            genesis_files: [&*file, &*file],
            first_height: None,
            select_proof: &|proof| Ok(Some(edit_proof(proof))),
        };
        export_archive(setup, &mut drop).unwrap();
    }

    /// Runs one pass of node 1 over `archive`, beside its backfill from peers.
    fn read_archive(&mut self, archive: &MemoryDisk) -> ArchivePass {
        self.read_source(Box::new(Arc::new(archive.clone())))
    }

    fn read_source(&mut self, source: Box<dyn ArchiveSource>) -> ArchivePass {
        let archive = Archive::open(source, None).unwrap();
        let (view, (sender, receiver)) = (self.nodes[1].get_view().clone(), mpsc::channel());
        let thread = std::thread::spawn(move || {
            view.read_missing_blocks(&archive, &|input| sender.send(input).unwrap())
        });
        for input in receiver {
            self.pass_input(1, input);
            self.run_for(SLOT_MS / 4);
        }
        thread.join().unwrap()
    }

    /// The heights up to 60 at which node 1 lacks a block.
    fn list_missing_heights(&self) -> Vec<u64> {
        let reader = self.nodes[1].get_view().get_reader();
        (1..=60).filter(|height| reader.is_missing(Height(*height))).collect()
    }

    /// After `slot_count` slots, node 0 prunes, node 2 becomes unreachable, and node 1 loses its disk.
    fn prune_and_wipe(&mut self, slot_count: u64) {
        self.finalize_slots(slot_count, 1);
        self.nodes[2].partition = 1;
        self.enable_pruning(0);
        self.wipe_node(1);
        self.finalize_slots(10, 1);
        assert_eq!(self.list_missing_heights().len(), 60);
    }
}

/// A cluster of 60 blocks, with an archive of the files 1 to 20, 21 to 40 and 41 to 60.
fn create_archive(seed: u64, edit_proof: ProofEdit) -> (Cluster, MemoryDisk) {
    let (mut cluster, archive) = (Cluster::new(seed, 3), MemoryDisk::default());
    for _ in 0..3 {
        cluster.finalize_slots(20, 2);
        cluster.export_blocks(&archive, edit_proof);
    }
    (cluster, archive)
}

#[track_caller]
fn assert_failure((block_count, error): ArchivePass, expected_count: u64, expected_text: &str) {
    let text = error.unwrap().to_string();
    assert!(text.contains(expected_text), "{text}");
    assert_eq!(block_count, expected_count);
}

#[test]
fn a_wiped_node_gets_pruned_blocks_and_a_terminal_block_from_an_archive() {
    let (mut cluster, archive) = create_archive(1, |proof| proof);
    cluster.finalize_change(Vec::new());
    cluster.export_blocks(&archive, |proof| proof);
    cluster.finalize_slots(180, 1);
    cluster.export_blocks(&archive, |proof| proof);
    cluster.prune_and_wipe(0);
    assert!(cluster.read_archive(&archive).1.is_none());
    assert_eq!(cluster.nodes[1].get_view().get_progress().missing_block_count, 0);
    cluster.nodes[2].partition = 0;
    cluster.finalize_slots(3, 1);
    cluster.assert_same_history(1, 2);
    assert_eq!(cluster.read_archive(&archive).0, 0);
}

#[test]
fn a_damaged_file_or_block_costs_no_other_block_and_is_fetched_once_it_is_repaired() {
    let (mut cluster, archive) = create_archive(2, |proof| proof);
    cluster.prune_and_wipe(180);
    let damaged = archive.copy_deep();
    let open_file = |path| damaged.open_file(path, OpenMode::Update).unwrap();
    open_file("blocks/000000000041.blocks").set_length(1_000).unwrap();
    // The body of block 21.
    open_file("blocks/000000000021.blocks").write_at(30, &[0xff; 8]).unwrap();
    assert_failure(cluster.read_archive(&damaged), 39, "000000000041.blocks");
    assert_eq!(cluster.list_missing_heights(), Vec::from_iter([21].into_iter().chain(41..=60)));
    assert!(cluster.read_archive(&archive).1.is_none());
    assert_eq!(cluster.list_missing_heights(), [0; 0]);
}

#[test]
fn blocks_of_another_history_or_with_forged_proofs_are_refused() {
    let remove_signers: ProofEdit = |mut proof| {
        let mut certificate = Certificate::clone(&proof.certificate);
        certificate.pieces[0].signers = (0..2).collect();
        proof.certificate = Arc::new(certificate);
        proof
    };
    let (mut cluster, forged_archive) = create_archive(3, remove_signers);
    cluster.prune_and_wipe(180);
    assert_failure(cluster.read_archive(&forged_archive), 0, "the proof of block 60 is invalid");
    let other_archive = create_archive(4, |proof| proof).1;
    assert_failure(cluster.read_archive(&other_archive), 0, "block 60 is not in this node's chain");
    assert_eq!(cluster.list_missing_heights().len(), 60);
}

/// A server that answers 403 for each range of the paths that start with `prefix`.
struct ForbiddingSource {
    disk: Arc<MemoryDisk>,
    prefix: &'static str,
    failure_count: Arc<AtomicU32>,
}

impl ArchiveSource for ForbiddingSource {
    fn describe_path(&self, path: &str) -> PathBuf {
        path.into()
    }

    fn read_range(&self, path: &str, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        if !path.starts_with(self.prefix) {
            return self.disk.read_range(path, offset, length);
        }
        self.failure_count.fetch_add(1, Ordering::SeqCst);
        let cause = std::io::Error::other("HTTP status 403");
        Err(StorageError::Io { operation: "read", path: path.into(), cause })
    }

    fn read_file(&self, path: &str, max_length: usize) -> Result<Vec<u8>, StorageError> {
        self.disk.read_file(path, max_length)
    }
}

#[test]
fn a_forbidden_file_costs_no_other_block_and_an_outage_ends_the_pass() {
    let (mut cluster, archive) = create_archive(2, |proof| proof);
    cluster.prune_and_wipe(180);
    // An outage costs the requests for one file and for the index.
    for (prefix, block_count, expected_count) in [("", 0, 2), ("blocks/000000000041", 40, 1)] {
        let failure_count = Arc::new(AtomicU32::new(0));
        let source = ForbiddingSource {
            disk: Arc::new(archive.clone()),
            prefix,
            failure_count: failure_count.clone(),
        };
        assert_failure(
            cluster.read_source(Box::new(source)),
            block_count,
            "41.blocks: HTTP status",
        );
        assert_eq!(failure_count.load(Ordering::SeqCst), expected_count);
    }
    assert_eq!(cluster.list_missing_heights(), Vec::from_iter(41..=60));
}
