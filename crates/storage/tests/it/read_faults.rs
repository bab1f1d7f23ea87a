//! Failed reads on the paths that the sweeps of the chain's test cluster do not reach.

use std::sync::Arc;

use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

/// Calls `run_case` with a copy of `disk` and each read index, until it returns that no read failed.
fn sweep_reads(disk: &MemoryDisk, run_case: impl Fn(&MemoryDisk, u64) -> bool) {
    assert!((0..).take_while(|read_index| run_case(&disk.copy_deep(), *read_index)).count() > 0);
}

#[test]
fn a_lost_commit_record_is_not_rebuilt_below_a_block_whose_read_failed() {
    let (chain, disk) = (make_chain(1, 5, 2), MemoryDisk::default());
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    ["tip.0", "tip.1"].into_iter().for_each(|path| disk.remove_file(path).unwrap());
    sweep_reads(&disk, |disk, read_index| {
        disk.fail_read_after(read_index, ReadFault::Once);
        _ = open_directory(disk);
        let has_failed = !disk.clear_read_faults().is_empty();
        let (store, stored) = open_store(disk);
        // The proof of the tip was only in the commit record.
        assert_eq!(stored.finalized_header, chain[4].header);
        assert_blocks_served(&store.get_reader(), &chain[..5]);
        has_failed
    });
}

#[test]
fn pruning_keeps_the_header_of_a_block_whose_read_failed() {
    let (chain, disk) = (make_chain(2, 155, 1), MemoryDisk::default());
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    save_snapshot(&open_directory(&disk).unwrap(), 155).unwrap();
    // No record is durable before its block is pruned.
    let file = disk.open_file("headers/00000000.headers", OpenMode::Update).unwrap();
    file.write_at(0, &vec![0; file.get_length().unwrap() as usize / 156 * 5]).unwrap();
    sweep_reads(&disk, |disk, read_index| {
        let mut store = open_store(disk).0;
        disk.fail_read_after(read_index, ReadFault::Once);
        if (0..2).try_for_each(|_| store.prune_below(Height(5))).is_err() {
            // A node stops at an error.
            drop(store);
            store = open_store(disk).0;
            store.prune_below(Height(5)).unwrap();
        }
        let (reader, has_failed) = (store.get_reader(), !disk.clear_read_faults().is_empty());
        assert_eq!(reader.get_first_retained_height(), Height(5));
        for block in &chain[1..5] {
            assert_eq!(reader.read_retained_header(block.header.height), Some(block.header));
        }
        has_failed
    });
}

#[test]
fn bad_sectors_in_both_key_tables_are_bypassed_and_rewritten() {
    let (chain, disk) = (make_chain(3, 20, 1), MemoryDisk::default());
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    for index in 0..ACCOUNT_COUNT as usize {
        disk.add_bad_sector("account-keys/0.keys", 36 * index).unwrap();
        disk.add_bad_sector("account-keys/1.keys", 36 * ((index + 1) % 200)).unwrap();
        let directory = DataDirectory::open(Arc::new(disk.clone()), &make_spec()).unwrap();
        assert_blocks_served(&ChainStore::open(&directory).unwrap().0.get_reader(), &chain);
    }
    let directory = open_directory(&disk).unwrap();
    assert_eq!(verify_directory(&directory, &|_| true, &mut drop).unwrap().defects, [""; 0]);
}

#[test]
fn a_read_only_store_keeps_corrupt_and_partial_snapshots() {
    let disk = MemoryDisk::default();
    let directory = open_directory(&disk).unwrap();
    save_snapshot(&directory, 1).unwrap();
    SnapshotStore::open(&directory).unwrap().create_snapshot(Height(2)).unwrap();
    let file = disk.open_file("snapshots/000000000001.snapshot", OpenMode::Update).unwrap();
    file.set_length(9).unwrap();
    let paths = disk.list_paths();
    assert!(SnapshotStore::open_read_only(&directory).open_snapshot(Height(1)).is_none());
    assert_eq!(disk.list_paths(), paths);
}

#[test]
fn a_failed_read_is_not_reported_as_a_damaged_last_copy() {
    let (chain, disk) = (make_chain(4, 5, 2), MemoryDisk::default());
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    save_snapshot(&open_directory(&disk).unwrap(), 3).unwrap();
    disk.remove_file("blocks/00000000/000000000002.block").unwrap();
    sweep_reads(&disk, |disk, read_index| {
        let directory = DataDirectory::open_existing(Arc::new(disk.clone()), &make_spec()).unwrap();
        disk.fail_read_after(read_index, ReadFault::Once);
        if let Err(error) = directory.accept_checkpoint(chain[5].header.compute_root()) {
            assert!(error.to_string().contains("os error 5"), "{error}");
        }
        !disk.clear_read_faults().is_empty()
    });
}
