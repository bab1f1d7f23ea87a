//! Damage to the stored lock, which records the source of a confirm vote, allows no surround vote.

use std::sync::Arc;

use slotfin_consensus::SigningRefusal;
use slotfin_core::{Signer, SignerError};
use slotfin_replica::SignRequest;
use slotfin_storage::{
    CertifiedCheckpoint, ChainStore, DataDirectory, Disk as _, MemoryDisk, OpenMode,
};
use slotfin_types::{
    Block, BlockHeader, Certificate, Checkpoint, DataLoss, Hash, Height, Round, Slot, Vote,
    Watermarks,
};

use crate::{ConstantKeys, open_directory};

fn open_signer(directory: &DataDirectory) -> Signer {
    Signer::open(directory, Arc::new(ConstantKeys), Box::new(|_| Ok(()))).unwrap()
}

fn release_vote(signer: &mut Signer, rounds: [u64; 2]) -> Result<(), SignerError> {
    let [source, target] =
        rounds.map(|round| Checkpoint { round: Round(round), root: Hash([1; 32]) });
    let request = SignRequest::Vote(Vote { source, target });
    signer.release_signatures(Watermarks::default(), &request).map(drop)
}

/// Saves a lock of `round` on a child of genesis.
fn save_lock(store: &mut ChainStore, round: Round) -> slotfin_storage::Result<()> {
    let tip = store.get_reader().get_tip();
    let header =
        BlockHeader { parent_root: tip.compute_root(), height: Height(1), slot: Slot(1), ..tip };
    let lock = CertifiedCheckpoint {
        checkpoint: Checkpoint { round, root: header.compute_root() },
        certificate: Arc::new(Certificate { pieces: Vec::new() }),
    };
    store.save_lock(&lock, &[Arc::new(Block { header, ..Block::default() })])
}

/// Saves the lock of round 4, and releases the vote from it to round 6.
fn vote_in_round_6(disk: &MemoryDisk) -> (Signer, ChainStore) {
    let directory = open_directory(disk);
    directory.set_data_loss(None).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    let mut signer = open_signer(&directory);
    save_lock(&mut store, Round(4)).unwrap();
    release_vote(&mut signer, [4, 6]).unwrap();
    (signer, store)
}

/// The disk of a node that has stopped directly after its confirm vote from round 6 to round 7.
fn create_disk_after_confirm_vote() -> MemoryDisk {
    release_confirm_vote(MemoryDisk::default())
}

fn release_confirm_vote(disk: MemoryDisk) -> MemoryDisk {
    let (mut signer, mut store) = vote_in_round_6(&disk);
    save_lock(&mut store, Round(6)).unwrap();
    release_vote(&mut signer, [6, 7]).unwrap();
    disk
}

fn corrupt_file(disk: &MemoryDisk, path: &str) {
    disk.open_file(path, OpenMode::Update).unwrap().write_at(8, &[0xff; 4]).unwrap();
}

fn assert_surround_vote_is_refused(directory: &DataDirectory, path: &str) {
    let result = release_vote(&mut open_signer(directory), [4, 8]);
    assert!(
        matches!(result, Err(SignerError::Refused(SigningRefusal::SourceRound(Round(6))))),
        "the vote from round 4 to 8 returns {result:?} after damage to {path}"
    );
}

#[test]
fn a_confirm_vote_is_not_surrounded_after_damage_to_its_lock() {
    let damage_functions: [fn(&MemoryDisk, &str); 3] = [
        corrupt_file,
        |disk, path| drop(disk.open_file(path, OpenMode::Create).unwrap()),
        |disk, path| disk.remove_file(path).unwrap(),
    ];
    for path in ["lock.0", "lock.1", "lock.mirror.0", "lock.mirror.1"] {
        for damage_file in damage_functions {
            let disk = create_disk_after_confirm_vote();
            damage_file(&disk, path);
            let directory = open_directory(&disk);
            let (_, stored) = ChainStore::open(&directory).unwrap();
            assert_surround_vote_is_refused(&directory, path);
            assert_eq!(stored.lock.unwrap().checkpoint.round, Round(6), "{path}");
        }
    }
}

/// Damages each subset of the lock's files in a copy of `disk`, whose last lock has round 6.
fn assert_lock_is_kept_or_flag_is_set(disk: &MemoryDisk) {
    let paths = ["lock.0", "lock.1", "lock.mirror.0", "lock.mirror.1"];
    for mask in 0..1 << paths.len() {
        let disk = disk.copy_deep();
        let indexes = (0..paths.len()).filter(|index| mask & 1 << index != 0);
        let damaged_paths = Vec::from_iter(indexes.map(|index| paths[index]));
        damaged_paths.iter().for_each(|path| corrupt_file(&disk, path));
        let directory = open_directory(&disk);
        let lock = ChainStore::open(&directory).unwrap().1.lock;
        let round = lock.map(|lock| lock.checkpoint.round);
        assert!(
            round == Some(Round(6)) || directory.get_data_loss() == Some(DataLoss::Corrupt),
            "the lock is rolled back without the flag: {round:?} after damage to {damaged_paths:?}"
        );
    }
}

#[test]
fn damage_to_any_lock_files_after_a_kill_keeps_the_lock_or_sets_the_flag() {
    assert_lock_is_kept_or_flag_is_set(&create_disk_after_confirm_vote());
}

#[test]
fn damage_to_any_lock_files_of_a_fast_disk_after_a_power_loss_keeps_the_lock_or_sets_the_flag() {
    let disk = MemoryDisk::default();
    disk.set_sync_fast(true);
    assert_lock_is_kept_or_flag_is_set(&release_confirm_vote(disk).copy_durable_content());
}

#[test]
fn a_power_loss_at_any_step_of_a_fast_disks_save_sets_no_flag() {
    for (seed, operation_count) in (0..400).zip((0..8).cycle()) {
        let disk = MemoryDisk::default();
        disk.set_sync_fast(true);
        let (signer, mut store) = vote_in_round_6(&disk);
        disk.fail_after(operation_count);
        let min_round = if save_lock(&mut store, Round(6)).is_ok() { Round(6) } else { Round(4) };
        drop((signer, store));
        disk.lose_power(seed);
        let directory = open_directory(&disk);
        let lock = ChainStore::open(&directory).unwrap().1.lock.unwrap();
        assert!(lock.checkpoint.round >= min_round, "seed {seed}");
        assert_eq!(directory.get_data_loss(), None, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the lock is rolled back without the flag")]
fn known_issue_damage_to_two_lock_files_of_a_slow_disk_after_a_power_loss_keeps_the_lock_or_sets_the_flag()
 {
    assert_lock_is_kept_or_flag_is_set(&create_disk_after_confirm_vote().copy_durable_content());
}

#[test]
fn a_power_loss_after_a_confirm_vote_keeps_the_lock_and_sets_no_flag() {
    for seed in 0..200 {
        let disk = create_disk_after_confirm_vote();
        disk.lose_power(seed);
        let directory = open_directory(&disk);
        let lock = ChainStore::open(&directory).unwrap().1.lock.unwrap();
        assert_eq!((lock.checkpoint.round, directory.get_data_loss()), (Round(6), None), "{seed}");
    }
}

#[test]
fn a_confirm_vote_is_not_surrounded_after_its_lock_is_discarded() {
    let disk = create_disk_after_confirm_vote();
    let path = disk.list_paths().into_iter().find(|path| path.starts_with("staged/")).unwrap();
    corrupt_file(&disk, &path);
    let directory = open_directory(&disk);
    assert!(ChainStore::open(&directory).unwrap().1.lock.is_none());
    assert_eq!(directory.get_data_loss(), Some(DataLoss::Corrupt));
    let error = directory.accept_checkpoint(directory.read_tip().unwrap().compute_root());
    assert!(error.unwrap_err().to_string().contains("source round 6"));
    drop(directory);
    disk.lose_power(0);
    assert_surround_vote_is_refused(&open_directory(&disk), &path);
}

/// A source watermark above the lock on a third of the stake could halt the chain.
#[test]
fn a_torn_lock_sets_no_flag_and_allows_a_vote_from_the_stored_lock() {
    for (seed, operation_count) in (0..200).zip((0..5).cycle()) {
        let disk = MemoryDisk::default();
        let (signer, mut store) = vote_in_round_6(&disk);
        disk.fail_after(operation_count);
        assert!(save_lock(&mut store, Round(6)).is_err(), "seed {seed}");
        drop((signer, store));
        disk.lose_power(seed);
        let directory = open_directory(&disk);
        let lock = ChainStore::open(&directory).unwrap().1.lock.unwrap();
        assert_eq!(directory.get_data_loss(), None, "seed {seed}");
        release_vote(&mut open_signer(&directory), [lock.checkpoint.round.0, 8]).unwrap();
    }
}
