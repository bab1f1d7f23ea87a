//! A second backup into the directory of the first.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng as _;
use slotfin_storage::*;
use slotfin_types::*;

use crate::{
    backup::{ChangingDisk, copy_disk, read_files},
    fixtures::*,
};

fn update_disk(source: &dyn Disk, backup: &MemoryDisk) -> Result<VerificationReport> {
    let backup = Arc::new(backup.clone());
    update_backup(source, backup, &make_spec(), Some(NodeIndex(0)), &|_| true, &mut drop)
}

/// Runs a node on `disk` up to `chain[height]`, with a lock, a snapshot, an intake record and new accounts.
fn advance_node(disk: &MemoryDisk, chain: &[Arc<Block>], height: usize) {
    let directory = open_directory(disk).unwrap();
    directory.bind_to_node(Some(NodeIndex(0))).unwrap();
    let count = ACCOUNT_COUNT + height as u32;
    directory.set_account_source(Arc::new(TestAccounts { count, ..TestAccounts::default() }));
    directory.update_account_keys().unwrap();
    let (mut store, stored) = ChainStore::open(&directory).unwrap();
    finalize_each(&mut store, &chain[stored.finalized_header.height.0 as usize + 1..=height]);
    store
        .save_lock(&certify_block(&chain[height + 1], 1), &chain[height + 1..=height + 1])
        .unwrap();
    let watermarks =
        Watermarks { proposal_slot: chain[height].header.slot, ..Watermarks::default() };
    WatermarkFile::open(&directory).unwrap().save(watermarks).unwrap();
    let mut log = IntakeLog::open(&directory, chain[height].header.slot, drop).unwrap();
    log.append(&[make_payment(&mut make_random(0), chain[height + 1].header.slot.0)], &[]).unwrap();
    save_snapshot(&directory, height as u64).unwrap();
}

/// A node at `heights[1]`, and its backup from `heights[0]`.
fn create_disks(chain: &[Arc<Block>], heights: [usize; 2]) -> [MemoryDisk; 2] {
    let [disk, backup] = [(); 2].map(|()| MemoryDisk::default());
    advance_node(&disk, chain, heights[0]);
    copy_disk(&disk, &backup).unwrap();
    advance_node(&disk, chain, heights[1]);
    [disk, backup]
}

fn restore_backup(backup: &MemoryDisk) -> (ChainReader, StoredChain) {
    let restored = MemoryDisk::default();
    // It fails at any write, as read-only storage does.
    let source = ChangingDisk { disk: backup.clone(), run_node_step: Mutex::new(|| {}) };
    copy_disk(&*view_committed_update(Arc::new(source)).unwrap(), &restored).unwrap();
    let (store, stored) = open_store(&restored);
    (store.get_reader(), stored)
}

fn format_block_path(height: u64) -> String {
    format!("blocks/00000000/{height:012}.block")
}

#[test]
fn an_update_equals_a_full_backup_and_rewrites_no_earlier_block_or_snapshot() {
    let chain = make_chain(1, 41, 2);
    let [disk, backup] = create_disks(&chain, [20, 30]);
    let kept_paths = Vec::from_iter(
        (1..20).map(format_block_path).chain(["snapshots/000000000020.snapshot".into()]),
    );
    let get_ids = || {
        Vec::from_iter(
            kept_paths
                .iter()
                .map(|path| backup.open_file(path, OpenMode::Read).unwrap().get_id().unwrap()),
        )
    };
    let earlier_ids = get_ids();
    let report = update_disk(&disk, &backup).unwrap();
    assert_eq!((report.block_count, report.kept_block_count, get_ids()), (13, 17, earlier_ids));
    for height in [30, 40] {
        advance_node(&disk, &chain, height);
        update_disk(&disk, &backup).unwrap();
        let full_backup = MemoryDisk::default();
        copy_disk(&disk, &full_backup).unwrap();
        assert_eq!(backup.list_paths(), full_backup.list_paths());
        assert!(read_files(&backup) == read_files(&full_backup));
    }
}

#[test]
fn an_interrupted_update_leaves_the_earlier_backup_or_the_new_one() {
    let chain = make_chain(1, 8, 2);
    let [disk, earlier_backup] = create_disks(&chain, [3, 6]);
    for seed in 0..3 {
        for operation_count in 0.. {
            println!("seed {seed}, crash after {operation_count} operations");
            let backup = earlier_backup.copy_deep();
            backup.fail_after(operation_count);
            let is_complete = update_disk(&disk, &backup).is_ok();
            match seed {
                0 => backup.fail_after(u64::MAX),
                _ => backup.lose_power(seed << 32 | operation_count),
            }
            assert_eq!(verify_disk(&backup).defects, [""; 0]);
            let (reader, stored) = restore_backup(&backup.copy_deep());
            let height = stored.finalized_header.height.0 as usize;
            assert!(height == 6 || (height == 3 && !is_complete), "{height}");
            assert_blocks_served(&reader, &chain[..=height]);
            assert_eq!(stored.lock, Some(certify_block(&chain[height + 1], 1)));

            // An operator may also move it to `data_dir`.
            let moved_backup = backup.copy_deep();
            assert_eq!(open_store(&moved_backup).1.finalized_header, stored.finalized_header);
            assert!(!moved_backup.list_paths().concat().contains("backup-update"));

            update_disk(&disk, &backup).unwrap();
            assert_blocks_served(&restore_backup(&backup).0, &chain[..=6]);
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn an_update_keeps_the_blocks_that_the_node_has_pruned() {
    let chain = make_chain(1, 261, 1);
    for (first_retained, missing_heights) in [(10, None), (21, None), (100, Some((21, 99)))] {
        let [disk, backup] = create_disks(&chain, [20, 255]);
        for height in [256, 260] {
            advance_node(&disk, &chain, height);
            open_store(&disk).0.prune_below(Height(first_retained)).unwrap();
            let report = update_disk(&disk, &backup).unwrap();
            let ranges = report.missing_ranges.iter().map(|range| (range.first.0, range.last.0));
            assert_eq!(Vec::from_iter(ranges), Vec::from_iter(missing_heights));
            let reader = restore_backup(&backup).0;
            assert_blocks_served(&reader, &chain[..=20]);
            assert_blocks_served(&reader, &chain[first_retained as usize..=height]);
        }
    }
}

#[test]
fn an_update_is_consistent_while_the_node_finalizes_and_prunes() {
    let chain = make_chain(1, 400, 2);
    let [earlier_disk, earlier_backup] = create_disks(&chain, [5, 170]);
    let mut gap_count = 0;
    for seed in 0..12 {
        let (disk, backup, mut random) =
            (earlier_disk.copy_deep(), earlier_backup.copy_deep(), make_random(seed));
        let directory = open_directory(&disk).unwrap();
        let (mut store, mut heights) = (ChainStore::open(&directory).unwrap().0, 171..400);
        let run_node_step = Mutex::new(|| {
            if let Some(height) = random.random_ratio(1, 15).then(|| heights.next()).flatten() {
                finalize_each(&mut store, &chain[height..=height]);
                save_snapshot(&directory, height as u64).unwrap();
                store.prune_below(Height(seed % 2 * height as u64)).unwrap();
            }
        });
        let report = update_disk(&ChangingDisk { disk, run_node_step }, &backup).unwrap();
        backup.lose_power(seed);
        let (reader, first_height) = (
            restore_backup(&backup).0,
            report.missing_ranges.last().map_or(0, |range| range.last.0 + 1),
        );
        assert_blocks_served(&reader, &chain[..=5]);
        assert_blocks_served(
            &reader,
            &chain[first_height as usize..=report.finalized_height.0 as usize],
        );
        gap_count += report.missing_ranges.len();
    }
    assert!(gap_count > 0);
}

#[test]
fn the_backup_and_the_node_supply_the_blocks_that_the_other_lacks() {
    let chain = make_chain(1, 21, 2);
    let [disk, backup] = [(); 2].map(|()| MemoryDisk::default());
    advance_node(&disk, &chain, 4);
    open_store(&disk).0.finalize_after_gap(&certify_block(&chain[10], 2), &chain[10..=10]).unwrap();
    assert_eq!(copy_disk(&disk, &backup).unwrap().missing_ranges.len(), 1);
    backup.remove_file(&format_block_path(1)).unwrap();
    backup.remove_file("account-keys/0.keys").unwrap();

    let mut store = open_store(&disk).0;
    backfill_all(&mut store, &chain).unwrap();
    disk.remove_file(&format_block_path(3)).unwrap();
    assert!(store.get_reader().read_block(Height(3)).is_err());
    finalize_each(&mut store, &chain[11..=20]);
    assert_eq!(update_disk(&disk, &backup).unwrap().missing_ranges, []);
    assert_blocks_served(&restore_backup(&backup).0, &chain[..=20]);
}

#[test]
fn a_refused_update_changes_nothing() {
    let chain = make_chain(1, 12, 2);
    let [disk, backup] = create_disks(&chain, [5, 10]);
    let assert_refused = |source: &MemoryDisk, backup: &MemoryDisk, expected: &str| {
        let files = read_files(backup);
        let message = update_disk(source, backup).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert!(read_files(backup) == files, "{message}");
    };
    let create_node = |chain: &[Arc<Block>], height| {
        let disk = MemoryDisk::default();
        advance_node(&disk, chain, height);
        disk
    };
    assert_refused(&create_node(&chain, 4), &backup, "is above the node's");
    assert_refused(&create_node(&make_chain(2, 12, 2), 10), &backup, "do not link");
    assert_refused(&disk, &create_node(&chain, 4), "a node has run on it");

    let synced_disk = MemoryDisk::default();
    open_store(&synced_disk)
        .0
        .finalize_after_gap(&certify_block(&chain[10], 2), &chain[10..=10])
        .unwrap();
    assert_refused(&synced_disk, &backup, "do not link");

    let copy_empty_node = |spec: &ChainSpec, node| {
        let [disk, backup] = [(); 2].map(|()| MemoryDisk::default());
        DataDirectory::open(Arc::new(disk.clone()), spec).unwrap();
        copy_directory(&disk, Arc::new(backup.clone()), spec, Some(node), &|_| true, &mut drop)
            .unwrap();
        backup
    };
    let other_spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 2)])).unwrap();
    assert_refused(&disk, &copy_empty_node(&other_spec, NodeIndex(0)), "belongs to chain");
    assert_refused(&disk, &copy_empty_node(&make_spec(), NodeIndex(1)), "belongs to node 1");

    let foreign_disk = MemoryDisk::default();
    let directory = DataDirectory::open(Arc::new(foreign_disk.clone()), &make_spec()).unwrap();
    directory
        .set_account_source(Arc::new(TestAccounts { first_key: 1, ..TestAccounts::default() }));
    directory.update_account_keys().unwrap();
    let damaged_disk = disk.copy_deep();
    ["account-keys/0.keys", "account-keys/1.keys"]
        .iter()
        .for_each(|path| copy_file(&foreign_disk, &damaged_disk, path));
    assert_refused(&damaged_disk, &backup, "account-keys/ lacks keys");
}

#[test]
fn a_corrupt_new_block_fails_the_update_and_leaves_the_earlier_backup() {
    let chain = make_chain(1, 12, 2);
    let [disk, backup] = create_disks(&chain, [5, 10]);
    disk.open_file(&format_block_path(7), OpenMode::Update)
        .unwrap()
        .write_at(170, b"damage")
        .unwrap();
    let message = update_disk(&disk, &backup).unwrap_err().to_string();
    assert!(message.contains(&format_block_path(7)), "{message}");
    assert_eq!(verify_disk(&backup).defects, [""; 0]);
    assert_blocks_served(&restore_backup(&backup).0, &chain[..=5]);
}

#[test]
fn an_update_never_replaces_a_backup_that_has_the_state_by_one_that_lacks_it() {
    let chain = make_chain(1, 261, 1);
    let [disk, backup] = create_disks(&chain, [20, 250]);
    advance_node(&disk, &chain, 251);
    open_store(&disk).0.prune_below(Height(100)).unwrap();
    update_disk(&disk, &backup).unwrap();
    let assert_refused = |disk: &MemoryDisk| {
        let message = update_disk(disk, &backup).unwrap_err().to_string();
        assert!(message.contains("no snapshot"), "{message}");
        assert_eq!(verify_disk(&backup).snapshot_heights, [Height(251), Height(250)]);
    };
    let damaged_disk = disk.copy_deep();
    damaged_disk.remove_directory("snapshots").unwrap();
    assert_refused(&damaged_disk);

    // After a state sync, the node has no snapshot above the gap yet.
    let mut store = open_store(&disk).0;
    store.finalize_after_gap(&certify_block(&chain[255], 2), &chain[255..=255]).unwrap();
    store.skip_missing_blocks(&[254, 253, 252].map(|height| chain[height].header)).unwrap();
    drop(store);
    assert_refused(&disk);
    advance_node(&disk, &chain, 256);
    assert_eq!(update_disk(&disk, &backup).unwrap().missing_ranges.len(), 2);
}

#[test]
fn an_update_succeeds_at_every_point_of_a_commit() {
    let chain = make_chain(1, 12, 2);
    let [earlier_disk, earlier_backup] = create_disks(&chain, [3, 6]);
    for operation_count in 0.. {
        let (disk, backup) = (earlier_disk.copy_deep(), earlier_backup.copy_deep());
        let mut store = open_store(&disk).0;
        disk.fail_after(operation_count);
        let is_complete = store.finalize(&certify_block(&chain[9], 2), &chain[7..=9]).is_ok();
        disk.fail_after(u64::MAX);
        let height = update_disk(&disk, &backup).unwrap().finalized_height.0 as usize;
        assert_blocks_served(&restore_backup(&backup).0, &chain[..=height]);
        if is_complete {
            break;
        }
    }
}

/// The accounts of [`TestAccounts`], with other keys from `ACCOUNT_COUNT` on.
struct RecreatedAccounts;

impl AccountSource for RecreatedAccounts {
    fn get_extent(&self) -> (Height, u32) {
        (Height(0), ACCOUNT_COUNT + 2)
    }

    fn find_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>> {
        TestAccounts::default().find_indexes(keys)
    }

    fn find_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>> {
        let offset = |index: u32| if index < ACCOUNT_COUNT { 0 } else { 1_000 };
        indexes.iter().map(|index| Some(derive_account(index + offset(*index)))).collect()
    }
}

#[test]
fn an_update_follows_a_node_that_overwrites_the_keys_of_reversed_accounts() {
    let (disk, earlier_backup, chain) =
        (MemoryDisk::default(), MemoryDisk::default(), make_chain(1, 8, 2));
    let directory = open_directory(&disk).unwrap();
    let mut store = ChainStore::open(&directory).unwrap().0;
    finalize_each(&mut store, &chain[1..=4]);
    let reversed = TestAccounts { count: ACCOUNT_COUNT + 5, ..TestAccounts::default() };
    directory.set_account_source(Arc::new(reversed));
    directory.update_account_keys().unwrap();
    copy_disk(&disk, &earlier_backup).unwrap();
    directory.set_account_source(Arc::new(RecreatedAccounts));
    directory.update_account_keys().unwrap();
    finalize_each(&mut store, &chain[5..]);
    let full_backup = MemoryDisk::default();
    copy_disk(&disk, &full_backup).unwrap();
    assert!(read_files(&earlier_backup)[0] != read_files(&full_backup)[0], "the keys are equal");
    for operation_count in 0.. {
        let backup = earlier_backup.copy_deep();
        backup.fail_after(operation_count);
        let is_complete = update_disk(&disk, &backup).is_ok();
        backup.lose_power(operation_count);
        assert_blocks_served(&restore_backup(&backup).0, &chain[..=4]);
        update_disk(&disk, &backup).unwrap();
        assert!(read_files(&backup) == read_files(&full_backup));
        if is_complete {
            break;
        }
    }
}

#[test]
fn an_update_replaces_a_damaged_earlier_block_or_fails() {
    let chain = make_chain(1, 12, 2);
    let ([disk, earlier_backup], path) = (create_disks(&chain, [7, 10]), format_block_path(4));
    let bytes = read_files(&earlier_backup).into_iter().find(|file| file.0 == path).unwrap().1;
    for (offset, byte) in bytes.iter().enumerate().step_by(29) {
        let backup = earlier_backup.copy_deep();
        let file = backup.open_file(&path, OpenMode::Update).unwrap();
        file.write_at(offset as u64, &[byte ^ 1]).unwrap();
        let defects = update_disk(&disk, &backup).unwrap().earlier_block_defects;
        assert_blocks_served(&restore_backup(&backup).0, &chain[..=10]);
        assert!(defects.concat().contains(&path), "{offset}: {defects:?}");
    }
    // The file of another chain has right checksums.
    copy_file(&create_disks(&make_chain(2, 12, 2), [7, 10])[1], &earlier_backup, &path);
    let message = update_disk(&disk, &earlier_backup).unwrap_err().to_string();
    assert!(message.contains(&path), "{message}");
}

#[test]
fn a_damaged_earlier_block_that_the_node_has_pruned_becomes_a_reported_gap() {
    let chain = make_chain(1, 261, 1);
    let [disk, backup] = create_disks(&chain, [20, 255]);
    open_store(&disk).0.prune_below(Height(15)).unwrap();
    backup.open_file(&format_block_path(10), OpenMode::Update).unwrap().set_length(200).unwrap();
    let report = update_disk(&disk, &backup).unwrap();
    let ranges = report.missing_ranges.iter().map(|range| (range.first.0, range.last.0));
    assert_eq!(Vec::from_iter(ranges), [(10, 10)]);
    let reader = restore_backup(&backup).0;
    assert_blocks_served(&reader, &chain[..=9]);
    assert_blocks_served(&reader, &chain[11..=255]);
}
