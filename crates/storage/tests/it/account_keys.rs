//! Files that name accounts by index, with damaged, lost and foreign tables of keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::Rng as _;
use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

const TABLE_PATHS: [&str; 2] = ["account-keys/0.keys", "account-keys/1.keys"];
const ENTRY_BYTES: u64 = 36;
const BLOCK_PATH: &str = "blocks/00000000/000000000001.block";

/// The directory as offline commands and the first steps of a start see it.
fn open_without_source(disk: &MemoryDisk) -> DataDirectory {
    DataDirectory::open(Arc::new(disk.clone()), &make_spec()).unwrap()
}

fn open_with_source(disk: &MemoryDisk, source: TestAccounts) -> DataDirectory {
    let directory = open_without_source(disk);
    directory.set_account_source(Arc::new(source));
    directory
}

fn encode_accounts(indexes: std::ops::Range<u32>) -> Vec<u8> {
    let encode_account =
        |index| [&derive_account(index).0[..], &u64::from(index).to_le_bytes()].concat();
    indexes.flat_map(encode_account).collect()
}

/// A disk with blocks, a locked block, a snapshot and an intake record, all of which name accounts.
struct PopulatedDisk {
    disk: MemoryDisk,
    chain: Vec<Arc<Block>>,
}

impl PopulatedDisk {
    fn new() -> Self {
        let (disk, mut chain) = (MemoryDisk::default(), make_chain(1, 0, 1));
        for seed in 0..4 {
            chain.push(make_child(&mut make_random(seed), &chain[seed as usize].header, 1, 70));
        }
        let directory = open_directory(&disk).unwrap();
        directory.set_data_loss(None).unwrap();
        let mut store = ChainStore::open(&directory).unwrap().0;
        finalize_each(&mut store, &chain[1..4]);
        store.save_lock(&certify_block(&chain[4], 1), &chain[4..]).unwrap();
        let mut writer =
            SnapshotStore::open(&directory).unwrap().create_snapshot(Height(3)).unwrap();
        assert_eq!(
            writer.append_accounts(0, &encode_accounts(0..ACCOUNT_COUNT)).unwrap(),
            ACCOUNT_COUNT
        );
        writer.commit(&[]).unwrap();
        IntakeLog::open(&directory, Slot(0), drop)
            .unwrap()
            .append(&chain[4].payments, b"seals")
            .unwrap();
        Self { disk, chain }
    }

    fn assert_all_readable(&self, directory: &DataDirectory) {
        let (store, stored) = ChainStore::open(directory).unwrap();
        assert_blocks_served(&store.get_reader(), &self.chain[..4]);
        assert_eq!(stored.unfinalized_blocks, self.chain[4..]);
        let snapshot = SnapshotStore::open(directory).unwrap().open_snapshot(Height(3)).unwrap();
        assert_eq!(snapshot.read_chunk(0), Some(encode_accounts(0..ACCOUNT_COUNT)));
        let mut replayed = Vec::new();
        IntakeLog::open(directory, Slot(0), |record| replayed.extend(record.payments)).unwrap();
        assert_eq!(replayed, self.chain[4].payments);
        assert_eq!(directory.get_data_loss(), None);
    }
}

fn corrupt_entries(disk: &MemoryDisk, path: &str, indexes: impl Iterator<Item = u32>) {
    let file = disk.open_file(path, OpenMode::Update).unwrap();
    indexes.for_each(|index| file.write_at(u64::from(index) * ENTRY_BYTES + 7, b"xx").unwrap());
}

/// Replaces the table at `path` by an intact one with other keys.
fn install_foreign_table(disk: &MemoryDisk, path: &str) {
    let foreign_disk = MemoryDisk::default();
    let source = TestAccounts { first_key: 1, ..TestAccounts::default() };
    open_with_source(&foreign_disk, source).update_account_keys().unwrap();
    copy_file(&foreign_disk, disk, path);
}

fn get_length(disk: &MemoryDisk, path: &str) -> u64 {
    disk.open_file(path, OpenMode::Read).unwrap().get_length().unwrap()
}

#[test]
fn a_payment_takes_95_bytes_in_a_block_and_an_account_8_in_a_snapshot() {
    let (disk, mut random) = (MemoryDisk::default(), make_random(1));
    let source = TestAccounts { count: 100_000, ..TestAccounts::default() };
    let directory = open_with_source(&disk, source);
    directory.update_account_keys().unwrap();
    let mut block = Block::clone(&make_child(&mut random, &make_spec().genesis_header, 1, 12_000));
    for (index, payment) in block.payments.iter_mut().enumerate() {
        [payment.sender, payment.recipient] =
            [(); 2].map(|()| derive_account(random.random_range(0..100_000)));
        (payment.amount, payment.expiry_slot) =
            (random.random_range(1..10_000), 15 + index as u32 / 50 % 2);
    }
    block.outcomes.fill(Outcome::Paid);
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    let (mut store, blocks) = (ChainStore::open(&directory).unwrap().0, [Arc::new(block)]);
    finalize_each(&mut store, &blocks);
    assert_blocks_served(&store.get_reader(), &blocks);
    assert!(get_length(&disk, BLOCK_PATH) <= 95 * 12_000, "{}", get_length(&disk, BLOCK_PATH));

    IntakeLog::open(&directory, Slot(0), drop).unwrap().append(&blocks[0].payments, &[]).unwrap();
    assert!(get_length(&disk, "intake/000000000000.commits") <= 90 * 12_000);

    let mut writer = SnapshotStore::open(&directory).unwrap().create_snapshot(Height(1)).unwrap();
    writer.append_accounts(60_000, &encode_accounts(60_000..70_000)).unwrap();
    // The tables lack the last of these keys.
    writer.append_accounts(99_999, &encode_accounts(99_999..100_001)).unwrap();
    writer.commit(&[]).unwrap();
    assert!(get_length(&disk, "snapshots/000000000001.snapshot") <= 8 * 10_000 + 200);
    let snapshot = SnapshotStore::open(&directory).unwrap().open_snapshot(Height(1)).unwrap();
    let expected = [60_000..70_000, 99_999..100_001].map(|indexes| Some(encode_accounts(indexes)));
    assert!([0, 1].map(|index| snapshot.read_chunk(index)) == expected);
}

/// Counts the keys that are looked up.
struct CountingAccounts(TestAccounts, AtomicUsize);

impl AccountSource for CountingAccounts {
    fn get_extent(&self) -> (Height, u32) {
        self.0.get_extent()
    }

    fn find_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>> {
        self.1.fetch_add(keys.len(), Ordering::SeqCst);
        self.0.find_indexes(keys)
    }

    fn find_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>> {
        self.0.find_keys(indexes)
    }
}

#[test]
fn known_indexes_are_not_looked_up_and_give_the_same_files() {
    let block = make_child(&mut make_random(1), &make_spec().genesis_header, 1, 300);
    let ids = Vec::from_iter(list_expected_lookups(&block).iter().map(|(id, _)| *id));
    let known_senders = Vec::from_iter(
        block
            .payments
            .iter()
            .map(|payment| [TestAccounts::default().find_indexes(&[&payment.sender])[0], None]),
    );
    let known_count = known_senders.as_flattened().iter().flatten().count();
    assert!(known_count > 0);
    let [without, with] =
        [(&[][..], 600), (&known_senders[..], 600 - known_count)].map(|(known, expected_count)| {
            let disk = MemoryDisk::default();
            let source = Arc::new(CountingAccounts(TestAccounts::default(), AtomicUsize::new(0)));
            let directory = open_without_source(&disk);
            directory.set_account_source(source.clone());
            directory.update_account_keys().unwrap();
            let mut store = ChainStore::open(&directory).unwrap().0;
            store.stage_executed_blocks([(&*block, &ids[..], known)]).unwrap();
            let mut log = IntakeLog::open(&directory, Slot(0), drop).unwrap();
            log.append_indexed(&block.payments, known, &[]).unwrap();
            assert_eq!(source.1.load(Ordering::SeqCst), 2 * expected_count);
            let block_path = format!("staged/{}.block", block.header.compute_root());
            [&block_path, "intake/000000000000.commits"].map(|path| {
                let file = disk.open_file(path, OpenMode::Read).unwrap();
                file.read_at(0, get_length(&disk, path) as usize).unwrap()
            })
        });
    assert!(without == with);
}

#[test]
fn a_row_of_a_payroll_takes_40_bytes() {
    let (disk, mut random, spec) = (MemoryDisk::default(), make_random(1), make_spec());
    let directory =
        open_with_source(&disk, TestAccounts { count: 100_000, ..TestAccounts::default() });
    directory.update_account_keys().unwrap();
    let mut block = Block::clone(&make_child(&mut random, &spec.genesis_header, 1, 0));
    for lane_count in (0..6_200).step_by(62) {
        let operations = Vec::from_iter((0..62).map(|_| Operation::Transfer {
            recipient: derive_account(random.random_range(0..100_000)),
            amount: random.random_range(1..1_000_000),
            reference: Reference(random.random()),
        }));
        let (sender, lane_digest) = (derive_account(1), Hash(random.random()));
        let (lane, signers) = (LaneId([1; 16]), vec![sender]);
        let transaction = Transaction {
            sender,
            expiry_slot: 15,
            lane,
            lane_count,
            lane_digest,
            signers,
            operations,
        };
        let signed =
            SignedTransaction { transaction, signatures: vec![PaymentSignature(random.random())] };
        block.payments.extend(signed.encode_entries(&spec.chain_id));
    }
    block.outcomes.resize(block.payments.len(), Outcome::Paid);
    block.header.payment_count = block.payments.len() as u32;
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    let (mut store, blocks) = (ChainStore::open(&directory).unwrap().0, [Arc::new(block)]);
    finalize_each(&mut store, &blocks);
    assert_blocks_served(&store.get_reader(), &blocks);
    assert!(get_length(&disk, BLOCK_PATH) <= 40 * 6_200, "{}", get_length(&disk, BLOCK_PATH));
}

#[test]
fn one_intact_entry_of_each_key_suffices_and_the_state_repairs_the_other() {
    let populated = PopulatedDisk::new();
    let damages: [fn(&MemoryDisk, [&str; 2]); 5] = [
        |disk, [path, _]| disk.remove_file(path).unwrap(),
        |disk, [path, _]| disk.open_file(path, OpenMode::Update).unwrap().set_length(100).unwrap(),
        |disk, [path, _]| {
            disk.open_file(path, OpenMode::Update).unwrap().write_at(50_000, b"tail").unwrap()
        },
        |disk, [path, _]| install_foreign_table(disk, path),
        |disk, [path, other_path]| {
            corrupt_entries(disk, path, (0..ACCOUNT_COUNT).step_by(2));
            corrupt_entries(disk, other_path, (1..ACCOUNT_COUNT).step_by(2));
        },
    ];
    for (damage, paths) in damages
        .iter()
        .flat_map(|damage| [(damage, TABLE_PATHS), (damage, [TABLE_PATHS[1], TABLE_PATHS[0]])])
    {
        let disk = populated.disk.copy_deep();
        damage(&disk, paths);
        populated.assert_all_readable(&open_without_source(&disk));
        assert!(verify_disk(&disk).defects.concat().contains("account-keys/"));
        drop(open_directory(&disk).unwrap());
        assert_eq!(verify_disk(&disk).defects, [""; 0]);
    }
}

#[test]
fn without_a_right_table_nothing_is_served_or_discarded_until_the_state_is_loaded() {
    let populated = PopulatedDisk::new();
    for is_foreign in [false, true] {
        let disk = populated.disk.copy_deep();
        for path in TABLE_PATHS {
            if is_foreign {
                install_foreign_table(&disk, path)
            } else {
                disk.remove_file(path).unwrap()
            }
        }
        assert!(verify_disk(&disk).defects.concat().contains(BLOCK_PATH));
        let directory = open_without_source(&disk);
        let (mut store, mut stored) = ChainStore::open(&directory).unwrap();
        let (reader, (id, _)) = (store.get_reader(), list_expected_lookups(&populated.chain[2])[0]);
        assert_eq!(reader.read_block(Height(2)), Err(HistoryError::Missing));
        assert_eq!(reader.find_payment(&id), Err(HistoryError::Missing));
        assert_eq!(
            InclusionProver::new(reader.clone()).prove_inclusion(&id, Height(2)),
            Err(HistoryError::Missing)
        );
        let snapshot = SnapshotStore::open(&directory).unwrap().open_snapshot(Height(3)).unwrap();
        assert_eq!((snapshot.read_chunk(0), reader.get_missing_ranges()), (None, vec![]));
        IntakeLog::open(&directory, Slot(0), |_| panic!("a record is decoded without its keys"))
            .unwrap();

        directory.set_account_source(Arc::new(TestAccounts::default()));
        store.reload_staged_blocks(&mut stored).unwrap();
        assert_eq!(stored.unfinalized_blocks, populated.chain[4..]);
        assert_eq!(stored.lock, Some(certify_block(&populated.chain[4], 1)));
        populated.assert_all_readable(&directory);
    }
}

#[test]
fn a_locked_block_whose_keys_nothing_supplies_is_lost_data() {
    let disk = PopulatedDisk::new().disk;
    TABLE_PATHS.iter().for_each(|path| disk.remove_file(path).unwrap());
    let directory = open_without_source(&disk);
    let (mut store, mut stored) = ChainStore::open(&directory).unwrap();
    directory.set_account_source(Arc::new(TestAccounts { count: 1, ..TestAccounts::default() }));
    store.reload_staged_blocks(&mut stored).unwrap();
    assert_eq!((stored.lock, directory.get_data_loss()), (None, Some(DataLoss::Corrupt)));
}

#[test]
fn a_running_node_restores_tables_that_are_damaged_under_it() {
    let disk = MemoryDisk::default();
    let directory =
        open_with_source(&disk, TestAccounts { count: 70_000, ..TestAccounts::default() });
    directory.update_account_keys().unwrap();
    corrupt_entries(&disk, TABLE_PATHS[0], [5, 69_999].into_iter());
    (0..2).for_each(|_| directory.update_account_keys().unwrap());
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
    TABLE_PATHS.iter().for_each(|path| disk.remove_file(path).unwrap());
    directory.update_account_keys().unwrap();
    assert_eq!(TABLE_PATHS.map(|path| get_length(&disk, path)), [70_000 * ENTRY_BYTES; 2]);
}

#[test]
fn the_keys_of_a_loaded_snapshot_are_used_at_once_and_compared_in_steps() {
    const COUNT: u32 = 40 << 16;
    let disk = MemoryDisk::default();
    let start_process =
        || open_with_source(&disk, TestAccounts { count: COUNT, ..TestAccounts::default() });
    let write_snapshot = |directory: &DataDirectory, height| {
        directory.update_account_keys().unwrap();
        let mut writer = SnapshotStore::open(directory).unwrap().create_snapshot(height).unwrap();
        writer.append_accounts(COUNT - 1_000, &encode_accounts(COUNT - 1_000..COUNT)).unwrap();
        writer.commit(&[]).unwrap();
    };
    write_snapshot(&start_process(), Height(1));
    let indexes = [31 << 16, 33 << 16];
    let list_repaired = || {
        indexes.map(|index| {
            let [first, second] = TABLE_PATHS.map(|path| {
                let file = disk.open_file(path, OpenMode::Read).unwrap();
                file.read_at(u64::from(index) * ENTRY_BYTES, ENTRY_BYTES as usize).unwrap()
            });
            first == second
        })
    };
    corrupt_entries(&disk, TABLE_PATHS[1], indexes.into_iter());

    let directory = start_process();
    SnapshotStore::open(&directory).unwrap().open_snapshot(Height(1)).unwrap().record_load();
    write_snapshot(&directory, Height(2));
    assert!(get_length(&disk, "snapshots/000000000002.snapshot") < 9 * 1_000);
    assert_eq!(list_repaired(), [true, false]);
    directory.update_account_keys().unwrap();
    assert_eq!(list_repaired(), [true, true]);
}

#[test]
fn an_older_state_keeps_the_later_keys_of_the_tables() {
    let populated = PopulatedDisk::new();
    corrupt_entries(&populated.disk, TABLE_PATHS[0], [10].into_iter());
    let directory =
        open_with_source(&populated.disk, TestAccounts { count: 10, ..TestAccounts::default() });
    directory.update_account_keys().unwrap();
    assert_eq!(get_length(&populated.disk, TABLE_PATHS[0]), u64::from(ACCOUNT_COUNT) * ENTRY_BYTES);
    populated.assert_all_readable(&directory);
}

/// The block creates accounts 150 to 152, and declines a payment to account 199.
#[test]
fn a_backfilled_block_needs_only_the_accounts_of_its_parent() {
    let mut chain = make_chain(1, 0, 1);
    let mut block = Block::clone(&make_child(&mut make_random(1), &chain[0].header, 1, 5));
    let parties = [[3, 150], [4, 151], [150, 152], [5, 199], [6, 7]];
    for (payment, indexes) in block.payments.iter_mut().zip(parties) {
        [payment.sender, payment.recipient] = indexes.map(derive_account);
    }
    block.outcomes.fill(Outcome::Paid);
    block.outcomes[3] = Outcome::InsufficientFunds;
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    chain.extend([Arc::new(block.clone()), make_child(&mut make_random(2), &block.header, 1, 0)]);
    let disk = MemoryDisk::default();
    let directory =
        open_with_source(&disk, TestAccounts { height: Height(2), ..TestAccounts::default() });
    directory.update_account_keys().unwrap();
    let mut store = ChainStore::open(&directory).unwrap().0;
    store.finalize_after_gap(&certify_block(&chain[2], 1), &chain[2..]).unwrap();
    backfill_all(&mut store, &chain).unwrap();
    drop((store, directory));
    TABLE_PATHS.iter().for_each(|path| disk.remove_file(path).unwrap());
    for (count, expected) in [(7, Err(HistoryError::Missing)), (150, Ok(block))] {
        let directory = open_with_source(&disk, TestAccounts { count, ..TestAccounts::default() });
        assert_eq!(
            ChainStore::open(&directory).unwrap().0.get_reader().read_block(Height(1)),
            expected
        );
    }
}

/// Each process has more accounts than the last, and its first writeback may fail.
#[test]
fn acknowledged_records_are_readable_from_either_table_after_kills_and_power_losses() {
    for seed in 0..200 {
        let (disk, mut random, mut acknowledged) =
            (MemoryDisk::default(), make_random(seed), Vec::new());
        drop(open_without_source(&disk));
        for count in (20..=ACCOUNT_COUNT).step_by(20) {
            let directory =
                open_with_source(&disk, TestAccounts { count, ..TestAccounts::default() });
            let mut log = IntakeLog::open(&directory, Slot(0), drop).unwrap();
            disk.fail_after(random.random_range(0..16));
            directory.update_account_keys().unwrap();
            if random.random_ratio(1, 4) {
                disk.fail_writeback();
            }
            disk.fail_after(u64::MAX);
            let payments = Vec::from_iter((0..20).map(|_| make_payment(&mut random, 99)));
            log.append(&payments, &[]).unwrap();
            acknowledged.extend(payments);
            if random.random() {
                disk.lose_power(random.random());
            }
        }
        disk.lose_power(seed);
        disk.remove_file(TABLE_PATHS[seed as usize % 2]).unwrap();
        let mut replayed = Vec::new();
        IntakeLog::open(&open_without_source(&disk), Slot(0), |record| {
            replayed.extend(record.payments)
        })
        .unwrap();
        assert!(replayed == acknowledged, "seed {seed}");
    }
}

#[test]
fn a_table_that_cannot_be_read_costs_nothing_beside_an_intact_one() {
    let (populated, root) = (PopulatedDisk::new(), tempfile::tempdir().unwrap());
    let disk = Arc::new(RealDisk::new(root.path()));
    copy_directory(&populated.disk, disk.clone(), &make_spec(), None, &|_| true, &mut drop)
        .unwrap();
    disk.remove_file(TABLE_PATHS[0]).unwrap();
    std::os::unix::fs::symlink("0.keys", root.path().join(TABLE_PATHS[0])).unwrap();
    let directory = DataDirectory::open(disk, &make_spec()).unwrap();
    directory.set_data_loss(None).unwrap();
    populated.assert_all_readable(&directory);
}

#[test]
fn a_corrupt_key_is_repaired_while_accounts_are_being_created() {
    let disk = MemoryDisk::default();
    let directory = open_directory(&disk).unwrap();
    let file = disk.open_file("account-keys/0.keys", OpenMode::Update).unwrap();
    let expected = file.read_at(0, 36).unwrap();
    for count in ACCOUNT_COUNT + 1..ACCOUNT_COUNT + 4 {
        file.write_at(0, &[0; 36]).unwrap();
        directory.set_account_source(Arc::new(TestAccounts { count, ..Default::default() }));
        directory.update_account_keys().unwrap();
        assert_eq!(file.read_at(0, 36).unwrap(), expected);
    }
}
