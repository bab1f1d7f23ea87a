//! Well-formed block files that are not the chain's, and intact files that a read could not reach.

use std::sync::Arc;

use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

fn format_block_path(height: u64) -> String {
    format!("blocks/00000000/{height:012}.block")
}

fn create_disk(chain: &[Arc<Block>]) -> MemoryDisk {
    let disk = MemoryDisk::default();
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    disk
}

fn assert_no_wrong_answer(reader: &ChainReader, blocks: &[Arc<Block>]) {
    for block in blocks {
        let allowed = [Ok(Block::clone(block)), Err(HistoryError::Missing)];
        assert!(allowed.contains(&reader.read_block(block.header.height)));
        for (id, expected) in list_expected_lookups(block) {
            assert!([Ok(expected), Err(HistoryError::Missing)].contains(&reader.find_payment(&id)));
        }
    }
}

#[test]
fn consecutive_files_of_another_chain_are_never_served() {
    let (chain, foreign_disk) = (make_chain(1, 8, 2), create_disk(&make_chain(2, 8, 2)));
    for heights in (1..=8).flat_map(|first| (first..=8).map(move |last| first..=last)) {
        for is_running in [false, true] {
            let disk = create_disk(&chain);
            let running_store = is_running.then(|| open_store(&disk).0);
            running_store
                .iter()
                .for_each(|store| assert_blocks_served(&store.get_reader(), &chain));
            for height in heights.clone() {
                copy_file(&foreign_disk, &disk, &format_block_path(height));
            }
            let mut store = running_store.unwrap_or_else(|| open_store(&disk).0);
            assert_no_wrong_answer(&store.get_reader(), &chain);
            backfill_all(&mut store, &chain).unwrap();
            assert_blocks_served(&store.get_reader(), &chain);
        }
    }
}

#[test]
fn without_recorded_headers_files_of_another_chain_are_found_by_their_descendants() {
    let (chain, foreign_disk) = (make_chain(1, 8, 2), create_disk(&make_chain(2, 8, 2)));
    for heights in (1..=8).flat_map(|first| (first..=8).map(move |last| first..=last)) {
        let disk = create_disk(&chain);
        disk.remove_file("headers/00000000.headers").unwrap();
        heights.for_each(|height| copy_file(&foreign_disk, &disk, &format_block_path(height)));
        let mut store = open_store(&disk).0;
        assert_no_wrong_answer(&store.get_reader(), &chain);
        backfill_all(&mut store, &chain).unwrap();
        assert_blocks_served(&store.get_reader(), &chain);
    }
}

#[test]
fn files_that_return_after_a_failed_read_are_served_without_a_peer() {
    let chain = make_chain(1, 9, 2);
    let (intact_disk, foreign_disk) = (create_disk(&chain), create_disk(&make_chain(2, 8, 2)));
    for is_restarted in [false, true] {
        let disk = create_disk(&chain[..=6]);
        let mut store = open_store(&disk).0;
        let paths = [3, 4].map(format_block_path);
        paths.iter().for_each(|path| disk.remove_file(path).unwrap());
        assert_eq!(store.get_reader().read_block(Height(3)), Err(HistoryError::Missing));

        paths.iter().for_each(|path| copy_file(&foreign_disk, &disk, path));
        store.stage_block(&chain[7]).unwrap();
        finalize_each(&mut store, &chain[7..=7]);
        assert!(!store.get_reader().is_stored(Height(4)));

        paths.iter().for_each(|path| copy_file(&intact_disk, &disk, path));
        if is_restarted {
            drop(store);
            store = open_store(&disk).0;
        } else {
            store.stage_block(&chain[8]).unwrap();
        }
        assert_blocks_served(&store.get_reader(), &chain[..=7]);
    }
}

#[test]
fn a_torn_proof_is_discarded_at_the_start_or_after_its_first_read() {
    let chain = make_chain(1, 100, 2);
    let disk = create_disk(&chain);
    for height in [3, 98] {
        let file = disk.open_file(&format_block_path(height), OpenMode::Update).unwrap();
        file.set_length(file.get_length().unwrap() - 10).unwrap();
    }
    let mut store = open_store(&disk).0;
    assert_eq!(verify_disk(&disk).defect_count, 1);
    assert_blocks_served(&store.get_reader(), &chain);
    store.rebuild_indexes().unwrap();
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
}

#[test]
fn linking_from_the_tip_finds_foreign_blocks_that_came_with_their_headers() {
    let (chain, foreign_disk) = (make_chain(1, 200, 2), create_disk(&make_chain(2, 200, 2)));
    let disk = create_disk(&chain);
    let paths = (1..=150).map(format_block_path).chain(["headers/00000000.headers".into()]);
    paths.for_each(|path| copy_file(&foreign_disk, &disk, &path));
    let mut store = open_store(&disk).0;
    let (reader, mut header) = (store.get_reader(), chain[200].header);
    while header.height > Height(1) {
        backfill_all(&mut store, &chain).unwrap();
        header = reader.link_parent(&header).unwrap().unwrap_or(header);
    }
    assert_blocks_served(&reader, &chain);
}

#[test]
fn a_scrub_finds_damage_in_any_record_of_a_block_file() {
    assert_any_damage_repaired(|reader, height| _ = reader.scrub_block(height));
}

#[test]
fn a_request_for_a_block_finds_damage_in_any_record_of_its_file() {
    assert_any_damage_repaired(|reader, height| _ = reader.read_and_scrub_block(height));
}

fn assert_any_damage_repaired(read_block: impl Fn(&ChainReader, Height)) {
    let chain = make_chain(1, 6, 2);
    let disk = create_disk(&chain);
    let mut store = open_store(&disk).0;
    let height = chain[..6].iter().max_by_key(|block| block.payments.len()).unwrap().header.height;
    let open_file = || disk.open_file(&format_block_path(height.0), OpenMode::Update).unwrap();
    let bytes = open_file().read_at(0, open_file().get_length().unwrap() as usize).unwrap();
    for (offset, byte) in (0..).zip(&bytes).step_by(7) {
        open_file().write_at(0, &bytes).unwrap();
        open_file().write_at(offset, &[!byte]).unwrap();
        read_block(&store.get_reader(), height);
        store.rebuild_indexes().unwrap();
        backfill_all(&mut store, &chain).unwrap();
        assert_eq!(verify_disk(&disk).defects, [""; 0], "offset {offset}");
    }
}

fn copy_blocks_with_headers(source: &MemoryDisk, destination: &MemoryDisk, last_height: u64) {
    let paths = (1..=last_height).map(format_block_path).chain(["headers/00000000.headers".into()]);
    paths.for_each(|path| copy_file(source, destination, &path));
}

#[test]
fn a_long_run_of_foreign_blocks_is_never_served_with_their_headers_or_without_any() {
    let (chain, foreign_disk) = (make_chain(1, 600, 2), create_disk(&make_chain(2, 300, 2)));
    let intact_disk = create_disk(&chain);
    for (has_headers, is_running) in [(true, false), (true, true), (false, false), (false, true)] {
        let disk = intact_disk.copy_deep();
        let running_store = is_running.then(|| open_store(&disk).0);
        running_store.iter().for_each(|store| assert_blocks_served(&store.get_reader(), &chain));
        copy_blocks_with_headers(&foreign_disk, &disk, 300);
        if !has_headers {
            disk.remove_file("headers/00000000.headers").unwrap();
        }
        let mut store = running_store.unwrap_or_else(|| open_store(&disk).0);
        assert_no_wrong_answer(&store.get_reader(), &chain);
        backfill_all(&mut store, &chain).unwrap();
        assert_blocks_served(&store.get_reader(), &chain);
    }
}

#[test]
fn foreign_blocks_with_their_headers_are_not_served_below_the_gap_of_a_state_sync() {
    let (chain, foreign_disk) = (make_chain(1, 20, 2), create_disk(&make_chain(2, 8, 2)));
    let disk = create_disk(&chain[..=6]);
    open_store(&disk).0.finalize_after_gap(&certify_block(&chain[20], 2), &chain[20..]).unwrap();
    assert_eq!(open_store(&disk).0.get_reader().read_header(Height(2)), Ok(chain[2].header));
    copy_blocks_with_headers(&foreign_disk, &disk, 6);
    let mut store = open_store(&disk).0;
    assert_no_wrong_answer(&store.get_reader(), &chain);
    backfill_all(&mut store, &chain).unwrap();
    assert_blocks_served(&store.get_reader(), &chain);
}

#[test]
fn foreign_header_records_cost_no_block() {
    let (chain, foreign_disk) = (make_chain(1, 8, 2), create_disk(&make_chain(2, 8, 2)));
    let disk = create_disk(&chain);
    copy_blocks_with_headers(&foreign_disk, &disk, 0);
    assert_blocks_served(&open_store(&disk).0.get_reader(), &chain);
}

#[test]
fn foreign_blocks_below_a_block_that_is_lost_with_its_header_are_not_served() {
    let chain = make_chain(1, 8, 2);
    let disk = create_disk(&chain);
    copy_blocks_with_headers(&create_disk(&make_chain(2, 5, 2)), &disk, 5);
    disk.remove_file(&format_block_path(6)).unwrap();
    // The second start finds the missing range in the commit record.
    for round in [20, 21] {
        let mut store = open_store(&disk).0;
        assert_no_wrong_answer(&store.get_reader(), &chain);
        store.finalize(&certify_block(&chain[8], round), &[]).unwrap();
    }
    let mut store = open_store(&disk).0;
    backfill_all(&mut store, &chain).unwrap();
    assert_blocks_served(&store.get_reader(), &chain);
}

fn create_disk_with_gap(chain: &[Arc<Block>]) -> MemoryDisk {
    let disk = create_disk(&chain[..=6]);
    open_store(&disk).0.finalize_after_gap(&certify_block(&chain[20], 2), &chain[20..]).unwrap();
    disk
}

#[test]
fn the_first_start_identifies_the_blocks_below_a_gap_of_an_earlier_release() {
    let chain = make_chain(1, 20, 2);
    let disk = create_disk_with_gap(&chain);
    for path in ["gap-parents.0", "gap-parents.1", "headers/00000000.headers"] {
        disk.remove_file(path).unwrap();
    }
    assert_blocks_served(&open_store(&disk).0.get_reader(), &chain[..=6]);
    copy_blocks_with_headers(&create_disk(&make_chain(2, 8, 2)), &disk, 6);
    assert_no_wrong_answer(&open_store(&disk).0.get_reader(), &chain);
}

#[test]
fn the_blocks_below_a_gap_are_served_with_either_copy_of_its_parent_corrupt() {
    let chain = make_chain(1, 20, 2);
    for path in ["gap-parents.0", "gap-parents.1"] {
        let disk = create_disk_with_gap(&chain);
        disk.open_file(path, OpenMode::Update).unwrap().write_at(5, &[0xff]).unwrap();
        assert_blocks_served(&open_store(&disk.copy_deep()).0.get_reader(), &chain[..=6]);
        copy_blocks_with_headers(&create_disk(&make_chain(2, 8, 2)), &disk, 6);
        assert_no_wrong_answer(&open_store(&disk).0.get_reader(), &chain);
    }
}

#[test]
fn a_start_discards_the_corrupt_copy_of_a_rarely_saved_value() {
    let chain = make_chain(1, 20, 2);
    let disk = create_disk(&chain[..=6]);
    open_store(&disk).0.finalize_after_gap(&certify_block(&chain[20], 2), &chain[20..]).unwrap();
    let open_value = || ValueFile::<u64>::open(&open_directory(&disk).unwrap(), "evidence");
    open_value().unwrap().0.save_value(&1).unwrap();
    for path in ["gap-parents.0", "evidence.0"] {
        disk.open_file(path, OpenMode::Update).unwrap().write_at(5, &[0xff]).unwrap();
    }
    assert_eq!(verify_disk(&disk).defect_count, 2);
    open_value().unwrap();
    open_store(&disk);
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
}

#[test]
fn verification_finds_foreign_blocks_below_a_gap() {
    let disk = create_disk_with_gap(&make_chain(1, 20, 2));
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
    copy_blocks_with_headers(&create_disk(&make_chain(2, 8, 2)), &disk, 6);
    assert!(verify_disk(&disk).defects.concat().contains("it is not the chain's block 6"));
}

#[test]
fn verification_finds_a_pruned_chain_without_a_snapshot() {
    let disk = create_disk(&make_chain(1, 170, 1));
    save_snapshot(&open_directory(&disk).unwrap(), 10).unwrap();
    open_store(&disk).0.prune_below(Height(10)).unwrap();
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
    let paths = disk.list_paths().into_iter().filter(|path| path.starts_with("snapshots/"));
    paths.for_each(|path| disk.remove_file(&path).unwrap());
    assert!(verify_disk(&disk).defects.concat().contains("no snapshot"));
}

#[test]
fn the_blocks_of_a_flagged_directory_count_as_missing_until_a_start_has_read_them() {
    let chain = make_chain(1, 100, 1);
    let disk = create_disk(&chain[..100]);
    let start_node = || {
        let directory = open_directory(&disk).unwrap();
        directory.set_data_loss(None).unwrap();
        let store = ChainStore::open(&directory).unwrap().0;
        let reader = store.get_reader();
        reader.start_verification().unwrap();
        let initial_count = reader.count_missing_blocks();
        reader.continue_verification().unwrap();
        (store, [initial_count, reader.count_missing_blocks()])
    };
    start_node();
    assert_eq!(start_node().1, [0, 0]);
    disk.remove_file(&format_block_path(3)).unwrap();
    open_directory(&disk).unwrap().set_data_loss(Some(DataLoss::Restored)).unwrap();
    assert_eq!(start_node().1, [99, 1]);
    // No commit has saved the range.
    let (mut store, counts) = start_node();
    assert_eq!(counts, [99, 1]);
    finalize_each(&mut store, &chain[100..]);
    store.get_reader().continue_verification().unwrap();
    drop(store);
    assert_eq!(start_node().1, [1, 1]);
}

#[test]
fn the_chain_opens_wherever_the_disk_became_full() {
    let mut chain = make_chain(1, 20, 1);
    while chain.pop_if(|block| block.payments.is_empty()).is_some() {}
    let (last_block, blocks) = chain.split_last().unwrap();
    let intact_disk = create_disk(blocks);
    for free_bytes in (0..).step_by(7) {
        let disk = intact_disk.copy_deep();
        let mut store = open_store(&disk).0;
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
        let result = store.finalize(&certify_block(last_block, 1), &chain[blocks.len()..]);
        drop(store);
        assert_blocks_served(&open_store(&disk).0.get_reader(), blocks);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn a_start_on_a_full_disk_removes_a_staged_block_with_an_incomplete_index() {
    let mut chain = make_chain(1, 20, 1);
    while chain.pop_if(|block| block.payments.is_empty()).is_some() {}
    let (last_block, blocks) = chain.split_last().unwrap();
    let disk = create_disk(blocks);
    open_store(&disk).0.stage_block(last_block).unwrap();
    let path = format!("staged/{}.block", last_block.header.compute_root());
    let file = disk.open_file(&path, OpenMode::Update).unwrap();
    file.set_length(file.get_length().unwrap() - 1).unwrap();
    disk.set_capacity(disk.get_used_bytes());
    assert!(open_store(&disk).1.unfinalized_blocks.is_empty());
}

#[test]
fn each_start_on_a_full_disk_can_change_the_node_record() {
    let disk = create_disk(&make_chain(1, 2, 1));
    open_directory(&disk).unwrap().reserve_space().unwrap();
    for identity_count in 1..=2 {
        disk.set_capacity(disk.get_used_bytes());
        let directory = open_directory(&disk).unwrap();
        let identities = vec![NodeIdentity::default(); identity_count];
        directory.bind_to_identities(identities, &Arc::new(make_spec()).into()).unwrap();
        assert!(directory.reserve_space().is_err(), "the longer record needs no space");
    }
}

#[test]
fn the_first_start_identifies_the_blocks_below_lost_files_at_a_gap_of_an_earlier_release() {
    let chain = make_chain(1, 20, 2);
    let disk = create_disk_with_gap(&chain);
    for path in ["gap-parents.0", "gap-parents.1", "headers/00000000.headers"] {
        disk.remove_file(path).unwrap();
    }
    [5, 6].into_iter().for_each(|height| disk.remove_file(&format_block_path(height)).unwrap());
    for _ in 0..2 {
        assert_eq!(open_store(&disk).0.get_reader().read_header(Height(2)), Ok(chain[2].header));
    }
}

/// A gap above block 6, whose header was pruned by an earlier release, and a copy of that disk.
fn create_upgraded_disk_with_gap(chain: &[Arc<Block>]) -> (MemoryDisk, MemoryDisk) {
    let disk = create_disk_with_gap(chain);
    for path in ["gap-parents.0", "gap-parents.1", "headers/00000000.headers"] {
        disk.remove_file(path).unwrap();
    }
    drop(open_store(&disk));
    (disk.copy_deep(), disk)
}

#[test]
fn the_blocks_below_a_gap_do_not_need_the_file_of_the_highest() {
    let chain = make_chain(1, 20, 2);
    let (disk, _) = create_upgraded_disk_with_gap(&chain);
    disk.remove_file(&format_block_path(6)).unwrap();
    let reader = open_store(&disk).0.get_reader();
    assert_eq!(reader.read_block(Height(6)), Err(HistoryError::Missing));
    assert_blocks_served(&reader, &chain[..=5]);
}

/// Removes the files of blocks 1 to 6 for one start, which reads those from `first_read_height` on.
fn check_returned_files_below_gap(first_read_height: u64) {
    let chain = make_chain(1, 301, 2);
    let (disk, intact_disk) = create_upgraded_disk_with_gap(&chain[..=20]);
    // A start reads the newest blocks, so the gap must lie below them.
    finalize_each(&mut open_store(&disk).0, &chain[21..=300]);
    (1..=6).for_each(|height| disk.remove_file(&format_block_path(height)).unwrap());
    let mut store = open_store(&disk).0;
    for height in first_read_height..=6 {
        assert_eq!(store.get_reader().read_block(Height(height)), Err(HistoryError::Missing));
    }
    finalize_each(&mut store, &chain[301..]);
    drop(store);
    (1..=6).for_each(|height| copy_file(&intact_disk, &disk, &format_block_path(height)));
    let reader = open_store(&disk).0.get_reader();
    assert!(reader.read_block(Height(6)).is_ok(), "the returned file is not adopted");
    assert_blocks_served(&reader, &chain[..=6]);
}

#[test]
fn files_that_return_below_a_gap_are_served_if_no_read_missed_them() {
    check_returned_files_below_gap(7);
}

#[test]
fn files_that_return_below_a_gap_are_served_after_a_read_missed_them() {
    [6, 1].into_iter().for_each(check_returned_files_below_gap);
}

#[test]
fn a_sync_without_headers_ends_the_service_of_the_blocks_below_an_earlier_gap() {
    let (chain, other_chain) = (make_chain(1, 20, 2), make_chain(2, 40, 2));
    let disk = create_disk_with_gap(&chain);
    let mut store = open_store(&disk).0;
    let finality = certify_block(&other_chain[40], 2);
    store.finalize_after_unlinked_gap(&finality, &other_chain[40..], false).unwrap();
    store.rebuild_indexes().unwrap();
    assert!(!store.get_reader().is_stored(Height(6)));
    drop(store);
    assert!(!open_store(&disk).0.get_reader().is_stored(Height(6)));
}

#[test]
fn the_path_to_a_proof_crosses_a_lost_block_by_its_header() {
    let (chain, disk) = (make_chain(1, 8, 2), MemoryDisk::default());
    let mut store = open_store(&disk).0;
    store.finalize(&certify_block(&chain[8], 2), &chain[1..]).unwrap();
    disk.remove_file(&format_block_path(5)).unwrap();
    let reader = store.get_reader();
    let expected_headers = Vec::from_iter(chain[3..].iter().map(|block| block.header));
    assert_eq!(reader.find_proof(Height(3)).unwrap().headers, expected_headers);
    assert_eq!(reader.find_proof(Height(5)).err(), Some(HistoryError::Missing));

    copy_file(&create_disk(&make_chain(2, 8, 2)), &disk, "headers/00000000.headers");
    assert_eq!(reader.find_proof(Height(3)).err(), Some(HistoryError::Missing));
}

#[test]
fn a_late_backfill_does_not_link_the_blocks_below_a_sync_without_headers() {
    let (chain, other_chain) = (make_chain(1, 6, 2), make_chain(2, 20, 2));
    let disk = create_disk(&chain);
    let mut store = open_store(&disk).0;
    let finality = certify_block(&other_chain[20], 2);
    store.finalize_after_unlinked_gap(&finality, &other_chain[20..], false).unwrap();
    for block in &chain[1..] {
        assert!(!store.backfill_block(block, None).unwrap(), "height {}", block.header.height);
    }
    store.skip_missing_blocks(&[chain[6].header, chain[5].header]).unwrap();
    store.rebuild_indexes().unwrap();
    assert_eq!(store.get_reader().list_stored_ranges(), [20..=20]);
    assert_eq!(store.get_reader().read_block(Height(6)), Err(HistoryError::Missing));
}

#[test]
fn a_start_repairs_the_header_record_of_height_0() {
    let disk = create_disk(&make_chain(1, 4, 2));
    let file = disk.open_file("headers/00000000.headers", OpenMode::Update).unwrap();
    file.write_at(20, b"xxxx").unwrap();
    assert_eq!(verify_disk(&disk).defect_count, 1);
    drop(open_store(&disk));
    assert_eq!(verify_disk(&disk).defect_count, 0);
}
