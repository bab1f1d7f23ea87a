//! Copies of a data directory that changes between any two of the copier's operations.

use std::{path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use rand::Rng as _;
use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

/// A read-only view of `disk` that calls `run_node_step` before it opens or lists anything.
pub struct ChangingDisk<F> {
    pub disk: MemoryDisk,
    pub run_node_step: Mutex<F>,
}

impl<F: FnMut() + Send> Disk for ChangingDisk<F> {
    fn resolve_path(&self, path: &str) -> PathBuf {
        path.into()
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> Result<Box<dyn DiskFile>> {
        assert_eq!(mode, OpenMode::Read);
        self.run_node_step.lock()();
        self.disk.open_file(path, mode)
    }

    fn list_directory(&self, path: &str) -> Result<Vec<String>> {
        self.run_node_step.lock()();
        self.disk.list_directory(path)
    }

    fn acquire_lock(&self) -> Result<DiskLock> {
        panic!("the copier locks its source")
    }

    fn rename_file(&self, source: &str, _: &str) -> Result<()> {
        panic!("the copier renames {source}")
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        panic!("the copier removes {path}")
    }

    fn create_directory(&self, path: &str) -> Result<()> {
        panic!("the copier creates {path}")
    }

    fn sync_directory(&self, path: &str) -> Result<()> {
        panic!("the copier syncs {path}")
    }
}

pub fn copy_disk(source: &dyn Disk, destination: &MemoryDisk) -> Result<VerificationReport> {
    let destination = Arc::new(destination.clone());
    copy_directory(source, destination, &make_spec(), Some(NodeIndex(0)), &|_| true, &mut drop)
}

#[test]
fn a_copy_is_consistent_while_the_node_locks_signs_finalizes_and_prunes() {
    let chain = make_chain(1, 400, 2);
    let mut pruned_copy_count = 0;
    for seed in 0..30 {
        let (disk, mut random) = (MemoryDisk::default(), make_random(seed));
        let directory = open_directory(&disk).unwrap();
        let (mut store, _) = ChainStore::open(&directory).unwrap();
        let mut watermarks = WatermarkFile::open(&directory).unwrap();
        let mut log = IntakeLog::open(&directory, Slot(0), drop).unwrap();
        finalize_each(&mut store, &chain[1..=160]);
        save_snapshot(&directory, 158).unwrap();
        log.append(&[make_payment(&mut random, 1_000)], &[]).unwrap();
        let mut heights = 161..400;
        let run_node_step = Mutex::new(|| {
            let Some(height) = random.random_ratio(1, 12).then(|| heights.next()).flatten() else {
                return;
            };
            finalize_each(&mut store, &chain[height..=height]);
            let lock = certify_block(&chain[height + 1], 1);
            store.save_lock(&lock, &chain[height + 1..=height + 1]).unwrap();
            let source_round = lock.checkpoint.round;
            watermarks.save(Watermarks { source_round, ..Watermarks::default() }).unwrap();
            log.append(&[make_payment(&mut random, 1_000)], &[]).unwrap();
            save_snapshot(&directory, height as u64).unwrap();
            store.prune_below(Height(seed % 2 * height as u64)).unwrap();
        });
        let copy = MemoryDisk::default();
        let report = copy_disk(&ChangingDisk { disk, run_node_step }, &copy).unwrap();
        copy.lose_power(seed);

        assert!(report.intake_payment_count > 0 && !report.snapshot_heights.is_empty());
        let (store, stored) = open_store(&copy);
        let lock_round = stored.lock.map(|lock| lock.checkpoint.round).unwrap_or_default();
        assert_eq!(lock_round, report.watermarks.source_round, "seed {seed}");
        let first_height = report.first_retained_height.0.max(1) as usize;
        let tip_height = stored.finalized_header.height.0 as usize;
        assert!(tip_height >= 160 && first_height <= report.snapshot_heights[0].0 as usize);
        assert_blocks_served(&store.get_reader(), &chain[first_height..=tip_height]);
        pruned_copy_count += usize::from(first_height > 1);
        drop(store);
        assert_eq!(open_directory(&copy).unwrap().get_data_loss(), Some(DataLoss::Restored));
    }
    assert!(pruned_copy_count > 0);
}

#[test]
fn an_interrupted_copy_is_refused_or_complete() {
    let (source, chain) = (MemoryDisk::default(), make_chain(1, 3, 2));
    finalize_each(&mut open_store(&source).0, &chain[1..]);
    for operation_count in 0.. {
        let copy = MemoryDisk::default();
        copy.fail_after(operation_count);
        let is_complete = copy_disk(&source, &copy).is_ok();
        copy.lose_power(operation_count);
        let restored = copy_disk(&copy, &MemoryDisk::default()).map(|report| report.block_count);
        match restored {
            Ok(block_count) => assert_eq!(block_count, 3),
            Err(error) => assert!(!is_complete && error.to_string().contains("no marker file")),
        }
        if is_complete {
            break;
        }
    }
}

/// A stopped node's disk with 3 finalized blocks, a locked one, and a file of every other kind.
fn create_full_disk() -> MemoryDisk {
    let (disk, chain) = (MemoryDisk::default(), make_chain(1, 4, 2));
    let directory = open_directory(&disk).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    finalize_each(&mut store, &chain[1..=3]);
    store.save_lock(&certify_block(&chain[4], 1), &chain[4..]).unwrap();
    let mut watermarks = WatermarkFile::open(&directory).unwrap();
    let mut log = IntakeLog::open(&directory, Slot(0), drop).unwrap();
    for slot in 1..=2 {
        watermarks.save(Watermarks { proposal_slot: Slot(slot), ..Watermarks::default() }).unwrap();
        log.append(&[make_payment(&mut make_random(slot), 1_000)], &[]).unwrap();
    }
    save_snapshot(&directory, 2).unwrap();
    disk.copy_deep()
}

/// Replaces the content of `path` in a copy of `disk`, or removes the file for `None`.
fn copy_with_content(disk: &MemoryDisk, path: &str, content: Option<&[u8]>) -> MemoryDisk {
    let copy = disk.copy_deep();
    match content {
        Some(bytes) => copy.open_file(path, OpenMode::Create).unwrap().write_at(0, bytes).unwrap(),
        None => copy.remove_file(path).unwrap(),
    }
    copy
}

/// Each non-empty file of `disk` with its content.
pub fn read_files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let files = disk.list_paths().into_iter().map(|path| {
        let file = disk.open_file(&path, OpenMode::Read).unwrap();
        (path, file.read_at(0, file.get_length().unwrap() as usize).unwrap())
    });
    files.filter(|(_, bytes)| !bytes.is_empty()).collect()
}

fn flip_bit(bytes: &[u8], offset: usize) -> Vec<u8> {
    let mut flipped = bytes.to_vec();
    flipped[offset] ^= 1;
    flipped
}

#[test]
fn a_backup_with_any_damaged_file_is_refused() {
    let backup = MemoryDisk::default();
    let report = copy_disk(&create_full_disk(), &backup).unwrap();
    for (path, bytes) in read_files(&backup) {
        let flips = (0..bytes.len()).step_by(37).map(|offset| Some(flip_bit(&bytes, offset)));
        let losses = [None, Some(Vec::new()), Some(bytes[..bytes.len() / 2].to_vec())];
        for content in flips.chain(losses).chain([Some(vec![0; bytes.len()])]) {
            let damaged = copy_with_content(&backup, &path, content.as_deref());
            let result = copy_disk(&damaged, &MemoryDisk::default());
            let message = result.err().unwrap_or_else(|| panic!("{path} is restored")).to_string();
            assert!(message.contains(&path), "{path}: {message}");
            assert!(verify_disk(&damaged).defect_count > 0, "{path}");
            assert!(open_directory(&damaged).unwrap().get_data_loss().is_some(), "{path}");
        }
    }
    assert_eq!((report.block_count, report.data_loss), (3, Some(DataLoss::Restored)));
    assert_eq!(copy_disk(&backup, &MemoryDisk::default()).unwrap().block_count, 3);
}

#[test]
fn a_version_1_backup_with_any_corrupt_file_is_refused() {
    let backup = MemoryDisk::default();
    copy_disk(&create_full_disk(), &backup).unwrap();
    ["manifest", "gap-parents.0", "lock.mirror.0", "lock.mirror.1"]
        .iter()
        .for_each(|path| backup.remove_file(path).unwrap());
    let marker = backup.list_paths().into_iter().find(|path| path.starts_with("format-")).unwrap();
    backup.remove_file(&marker).unwrap();
    backup.open_file(&marker.replace("format-4", "format-1"), OpenMode::Create).unwrap();
    assert_eq!(copy_disk(&backup, &MemoryDisk::default()).unwrap().block_count, 3);
    for (path, bytes) in read_files(&backup) {
        let damaged = copy_with_content(&backup, &path, Some(&flip_bit(&bytes, bytes.len() - 1)));
        assert!(copy_disk(&damaged, &MemoryDisk::default()).is_err(), "{path}");
        if path.ends_with(".0") || path.ends_with(".block") {
            let damaged = copy_with_content(&backup, &path, None);
            assert!(copy_disk(&damaged, &MemoryDisk::default()).is_err(), "{path}");
        }
    }
}

#[test]
fn a_copy_of_a_used_directory_fails_or_names_each_record_that_it_omits() {
    let source = create_full_disk();
    let format_report = |report| serde_json::to_string(&report).unwrap();
    let intact_report = format_report(copy_disk(&source, &MemoryDisk::default()).unwrap());
    // A copy omits the cache.
    for (path, bytes) in
        read_files(&source).into_iter().filter(|file| !file.0.starts_with("expiry-cache/"))
    {
        assert!(!intact_report.contains(&path), "{intact_report}");
        let damaged = copy_with_content(&source, &path, Some(&flip_bit(&bytes, 5)));
        if let Ok(report) = copy_disk(&damaged, &MemoryDisk::default()) {
            assert_eq!(report.block_count, 3, "{path}");
            assert!(!path.ends_with(".block") && format_report(report).contains(&path), "{path}");
        }
    }
}

#[test]
fn a_block_that_is_staged_for_backfill_is_not_copied_to_the_height_below_its_gap() {
    let (disk, chain) = (MemoryDisk::default(), make_chain(1, 8, 2));
    let (mut store, _) = open_store(&disk);
    finalize_each(&mut store, &chain[1..=2]);
    store.finalize_after_gap(&certify_block(&chain[8], 2), &chain[8..]).unwrap();
    drop(store);
    for operation_count in 0.. {
        let disk = disk.copy_deep();
        let (mut store, _) = open_store(&disk);
        disk.fail_after(operation_count);
        let is_complete = store.backfill_block(&chain[7], None).is_ok();
        disk.fail_after(u64::MAX);
        copy_disk(&disk, &MemoryDisk::default()).unwrap();
        if is_complete {
            break;
        }
    }
}

#[test]
fn a_copy_keeps_the_proofs_of_a_conflict() {
    let [disk, backup, restored] = [(); 3].map(|()| MemoryDisk::default());
    open_directory(&disk).unwrap().save_conflict(&[None, None]).unwrap();
    copy_disk(&disk, &backup).unwrap();
    copy_disk(&backup, &restored).unwrap();
    assert!(open_directory(&restored).unwrap().find_conflict().unwrap().is_some());
    backup.remove_file("conflict.json").unwrap();
    assert!(copy_disk(&backup, &MemoryDisk::default()).is_err());
}

#[test]
fn a_stray_file_in_any_directory_fails_no_copy() {
    let (root, chain) = (tempfile::tempdir().unwrap(), make_chain(1, 3, 2));
    let disk = Arc::new(RealDisk::new(root.path()));
    let directory = DataDirectory::open(disk.clone(), &make_spec()).unwrap();
    finalize_each(&mut ChainStore::open(&directory).unwrap().0, &chain[1..]);
    for name in ["blocks", "blocks/00000000", "epochs", "headers", "intake", "snapshots", "staged"]
    {
        disk.create_directory(name).unwrap();
        std::fs::write(root.path().join(name).join(".DS_Store"), "not a record").unwrap();
    }
    assert_eq!(copy_disk(&*disk, &MemoryDisk::default()).unwrap().block_count, 3);
}

/// It has no manifest, so it equals the intact backup of a node that had no snapshot yet.
#[test]
fn a_backup_of_format_version_1_without_its_snapshot_keeps_every_block_and_the_flag() {
    let (backup, chain_id) = (MemoryDisk::default(), make_spec().chain_id);
    copy_disk(&create_full_disk(), &backup).unwrap();
    for path in backup.list_paths() {
        if ["format-", "manifest", "snapshots/"].iter().any(|prefix| path.starts_with(prefix)) {
            backup.remove_file(&path).unwrap();
        }
    }
    backup.open_file(&format!("format-1-chain-{chain_id}"), OpenMode::Create).unwrap();
    let restored = MemoryDisk::default();
    copy_disk(&backup, &restored).unwrap();
    assert_eq!(open_directory(&restored).unwrap().get_data_loss(), Some(DataLoss::Restored));
    assert_blocks_served(&open_store(&restored).0.get_reader(), &make_chain(1, 4, 2)[..=3]);

    backup.remove_file("blocks/00000000/000000000002.block").unwrap();
    assert!(copy_disk(&backup, &MemoryDisk::default()).is_err());
}

#[test]
fn a_backup_keeps_its_tip_if_one_copy_of_the_commit_record_is_corrupt() {
    let backup = MemoryDisk::default();
    let report = copy_disk(&create_full_disk(), &backup).unwrap();
    let damaged = copy_with_content(&backup, "tip.0", Some(b"corrupt"));
    assert_eq!(open_store(&damaged).1.finalized_header.height, report.finalized_height);
}

#[test]
fn a_backup_holds_the_blocks_below_an_unlinked_gap() {
    let (disk, copy, chain) = (MemoryDisk::default(), MemoryDisk::default(), make_chain(1, 8, 1));
    let mut store = open_store(&disk).0;
    store.finalize(&certify_block(&chain[2], 1), &chain[1..=2]).unwrap();
    store.finalize_after_unlinked_gap(&certify_block(&chain[8], 1), &chain[8..], false).unwrap();
    copy_disk(&disk, &copy).unwrap();
    let restored = MemoryDisk::default();
    copy_disk(&copy, &restored).unwrap();
    let mut store = open_store(&restored).0;
    assert_eq!(store.get_reader().read_header(Height(2)), Err(HistoryError::Missing));
    for block in chain[3..8].iter().rev() {
        assert!(store.backfill_block(block, None).unwrap());
    }
    store.rebuild_indexes().unwrap();
    assert_eq!(store.get_reader().get_missing_ranges(), [], "the backup omits an intact block");
    assert_blocks_served(&store.get_reader(), &chain);

    let path = "blocks/00000000/000000000001.block";
    let (_, bytes) = read_files(&copy).into_iter().find(|(name, _)| name == path).unwrap();
    for content in [None, Some(flip_bit(&bytes, 5))] {
        let damaged = copy_with_content(&copy, path, content.as_deref());
        assert!(
            copy_disk(&damaged, &MemoryDisk::default()).unwrap_err().to_string().contains(path)
        );
    }
}

#[test]
fn a_first_backup_is_refused_until_the_state_can_be_rebuilt_from_it() {
    let (disk, backup, chain) = (MemoryDisk::default(), MemoryDisk::default(), make_chain(1, 8, 1));
    let directory = open_directory(&disk).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    finalize_each(&mut store, &chain[1..=2]);
    save_snapshot(&directory, 2).unwrap();
    store.finalize_after_gap(&certify_block(&chain[8], 1), &chain[8..]).unwrap();
    let back_up = || {
        let (backup, node) = (Arc::new(backup.clone()), Some(NodeIndex(0)));
        create_backup(&disk, backup, &make_spec(), node, &|_| true, &mut drop)
    };
    let message = back_up().unwrap_err().to_string();
    assert!(message.contains("lacks block 7 and has no snapshot"), "{message}");
    assert_eq!(backup.list_paths(), [""; 0]);
    // A restore accepts such a copy of an earlier release, and reports the gap.
    let report = copy_disk(&disk, &MemoryDisk::default()).unwrap();
    assert_eq!(report.replay_gap_height, Some(Height(7)));

    save_snapshot(&directory, 8).unwrap();
    assert_eq!(back_up().unwrap().replay_gap_height, None);
    open_directory(&backup).unwrap().accept_checkpoint(chain[8].header.compute_root()).unwrap();
}
