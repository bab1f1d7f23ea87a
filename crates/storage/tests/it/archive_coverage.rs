//! Which blocks a node with archives may prune.

use slotfin_storage::*;
use slotfin_types::*;

use crate::{archive::*, fixtures::*};

const SECOND_FILE: &str = "blocks/000000000021.blocks";
const PRUNING_HEIGHT: Height = Height(50);

/// A node with 240 blocks and a snapshot of them, whose archive has the files 1 to 20, 21 to 40
/// and 41 to 60.
fn create_disks(seed: u64) -> [MemoryDisk; 2] {
    let (chain, archive) = (make_chain(seed, 240, 1), MemoryDisk::default());
    let (disk, mut store) = create_source(&[]);
    for blocks in chain[1..=60].chunks(20) {
        finalize_runs(&mut store, blocks);
        export_from(std::sync::Arc::new(disk.clone()), &archive, None).unwrap();
    }
    finalize_runs(&mut store, &chain[61..]);
    drop(store);
    save_snapshot(&open_directory(&disk).unwrap(), 240).unwrap();
    [disk, archive]
}

/// Runs a process on a copy of `disk` that checks `archives` and prunes. Returns its first retained
/// height, the archived height, and the failures.
fn prune_copy(disk: &MemoryDisk, archives: &[&MemoryDisk]) -> (u64, u64, String) {
    let directory = open_directory(&disk.copy_deep()).unwrap();
    directory.set_pruning_limit(Height(0));
    let mut store = ChainStore::open(&directory).unwrap().0;
    let archives = Vec::from_iter(archives.iter().map(|disk| open_archive(disk).ok()));
    let archives = Vec::from_iter(archives.iter().map(Option::as_ref));
    let (reader, mut coverage) = (store.get_reader(), ArchiveCoverage::default());
    let report = coverage.check_archives(&reader, &archives, PRUNING_HEIGHT, &|| true);
    store.prune_below(PRUNING_HEIGHT).unwrap();
    let first_height = reader.get_first_retained_height();
    assert_eq!(first_height + report.delayed_block_count, PRUNING_HEIGHT);
    let errors = report.errors.iter().flatten().map(ToString::to_string);
    (first_height.0, report.archived_height.0, errors.collect())
}

#[track_caller]
fn assert_pruned(result: (u64, u64, String), expected_heights: [u64; 2], expected_text: &str) {
    assert_eq!([result.0, result.1], expected_heights, "{}", result.2);
    assert!(result.2.contains(expected_text), "{}", result.2);
    assert_eq!(result.2.is_empty(), expected_text.is_empty(), "{}", result.2);
}

#[test]
fn an_archive_counts_only_up_to_its_first_absent_or_foreign_file() {
    let [disk, archive] = create_disks(1);
    assert_pruned(prune_copy(&disk, &[&archive]), [50, 60], "");
    assert_pruned(prune_copy(&disk, &[&MemoryDisk::default()]), [1, 0], "");
    assert_pruned(prune_copy(&disk, &[&create_disks(2)[1]]), [1, 0], "not in this node's chain");
    let damaged = archive.copy_deep();
    damaged.remove_file(SECOND_FILE).unwrap();
    assert_pruned(prune_copy(&disk, &[&damaged]), [21, 20], SECOND_FILE);
    assert_pruned(prune_copy(&disk, &[&damaged, &archive]), [50, 60], SECOND_FILE);
    damaged.remove_directory("blocks").unwrap();
    assert_pruned(prune_copy(&disk, &[&damaged]), [1, 0], "000000000001.blocks");
}

#[test]
fn no_block_is_pruned_whose_archived_copy_has_a_changed_bit() {
    let [disk, archive] = create_disks(1);
    let bytes = read_bytes(&archive, SECOND_FILE);
    for offset in (0..bytes.len()).step_by(401) {
        let (damaged, mut changed_bytes) = (archive.copy_deep(), bytes.clone());
        changed_bytes[offset] ^= 1;
        write_bytes(&damaged, SECOND_FILE, &changed_bytes);
        let (first_height, _, errors) = prune_copy(&disk, &[&damaged]);
        assert!(first_height <= 40 && errors.contains(SECOND_FILE), "{offset}: {errors}");
        let damaged = open_archive(&damaged).unwrap();
        for height in (1..first_height).map(Height) {
            damaged.open_file(height).unwrap().read_block(height).unwrap();
        }
    }
}

#[test]
fn an_archive_that_starts_late_counts_only_above_blocks_that_are_absent_or_in_another() {
    let ([disk, archive], late_archive) = (create_disks(1), MemoryDisk::default());
    export_from(std::sync::Arc::new(disk.clone()), &late_archive, Some(31)).unwrap();
    assert_pruned(prune_copy(&disk, &[&late_archive]), [1, 0], "");
    assert_pruned(prune_copy(&disk, &[&late_archive, &archive]), [50, 240], "");

    let (chain, synced_disk) = (make_chain(1, 240, 1), MemoryDisk::default());
    let directory = open_directory(&synced_disk).unwrap();
    let mut store = ChainStore::open(&directory).unwrap().0;
    store.finalize_after_gap(&certify_block(&chain[240], 1), &chain[35..]).unwrap();
    save_snapshot(&directory, 240).unwrap();
    assert_pruned(prune_copy(&synced_disk, &[&late_archive]), [50, 240], "");
    assert_pruned(prune_copy(&synced_disk, &[&MemoryDisk::default()]), [35, 34], "");
}

#[test]
fn unarchived_blocks_below_an_unlinked_gap_are_not_pruned() {
    let (chain, disk) = (make_chain(1, 240, 1), MemoryDisk::default());
    let directory = open_directory(&disk).unwrap();
    directory.set_pruning_limit(Height(0));
    let mut store = ChainStore::open(&directory).unwrap().0;
    finalize_runs(&mut store, &chain[1..=9]);
    store.finalize_after_unlinked_gap(&certify_block(&chain[240], 1), &chain[240..], true).unwrap();
    save_snapshot(&directory, 240).unwrap();
    assert_pruned(prune_copy(&disk, &[&MemoryDisk::default()]), [1, 0], "");
}
