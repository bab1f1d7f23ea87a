//! What sets and clears the `data_loss` flag, and the owner of a directory.

use std::sync::Arc;

use slotfin_storage::*;
use slotfin_types::*;

use crate::{fixtures::*, handovers::*};

/// A disk without the flag that has finalized 3 blocks and locked a fourth.
fn create_intact_disk() -> MemoryDisk {
    let (disk, chain) = (MemoryDisk::default(), make_chain(1, 4, 2));
    assert_eq!(read_flag(&disk), Some(DataLoss::Empty));
    let directory = open_directory(&disk).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    finalize_each(&mut store, &chain[1..=3]);
    store.save_lock(&certify_block(&chain[4], 1), &chain[4..]).unwrap();
    directory.set_data_loss(None).unwrap();
    disk.copy_deep()
}

fn read_flag(disk: &MemoryDisk) -> Option<DataLoss> {
    let directory = open_directory(disk).unwrap();
    ChainStore::open(&directory).unwrap();
    directory.get_data_loss()
}

fn overwrite_files(disk: &MemoryDisk, prefix: &str, bytes: &[u8]) {
    for path in disk.list_paths().iter().filter(|path| path.starts_with(prefix)) {
        disk.open_file(path, OpenMode::Create).unwrap().write_at(0, bytes).unwrap();
    }
}

#[test]
fn a_detected_loss_sets_the_flag_until_the_finalized_block_is_accepted() {
    type Damage = fn(&MemoryDisk);
    let cases: [(Damage, _); 11] = [
        (|disk| overwrite_files(disk, "tip.1", b"torn"), None),
        (|disk| disk.remove_file("node-record").unwrap(), Some(DataLoss::Corrupt)),
        (|disk| disk.renew_file_ids(), Some(DataLoss::Replaced)),
        (|disk| disk.remove_file("watermarks.1").unwrap(), Some(DataLoss::Replaced)),
        (|disk| overwrite_files(disk, "watermarks.", b"corrupt"), Some(DataLoss::Corrupt)),
        (|disk| overwrite_files(disk, "lock.", b"corrupt"), Some(DataLoss::Corrupt)),
        (|disk| overwrite_files(disk, "watermarks.", b""), Some(DataLoss::Corrupt)),
        (|disk| overwrite_files(disk, "lock.", b""), Some(DataLoss::Corrupt)),
        (|disk| overwrite_files(disk, "staged/", b"corrupt"), Some(DataLoss::Corrupt)),
        (|disk| overwrite_files(disk, "node-record", b"corrupt"), Some(DataLoss::Corrupt)),
        (|disk| overwrite_files(disk, "node-record", b""), Some(DataLoss::Corrupt)),
    ];
    let roots = Vec::from_iter(make_chain(1, 4, 2).iter().map(|block| block.header.compute_root()));
    for (index, (damage_disk, expected)) in cases.into_iter().enumerate() {
        let disk = create_intact_disk();
        damage_disk(&disk);
        assert_eq!(read_flag(&disk), expected, "case {index}");
        disk.lose_power(1);
        assert!(open_directory(&disk).unwrap().accept_checkpoint(roots[2]).is_err());
        assert_eq!(read_flag(&disk), expected, "case {index}");
        open_directory(&disk).unwrap().accept_checkpoint(roots[3]).unwrap();
        assert_eq!(read_flag(&disk), None, "case {index}");
    }
}

#[test]
fn a_lost_commit_record_keeps_the_lock_and_its_finalized_ancestors() {
    type Damage = fn(&MemoryDisk);
    let cases: [Damage; 3] = [
        |disk| disk.remove_file("tip.0").unwrap(),
        |disk| overwrite_files(disk, "tip.0", b"corrupt"),
        |disk| overwrite_files(disk, "tip.", b"corrupt"),
    ];
    let chain = make_chain(1, 4, 2);
    for (damage_disk, lock_height) in cases.into_iter().flat_map(|case| [(case, 3), (case, 4)]) {
        let (disk, lock) = (MemoryDisk::default(), certify_block(&chain[lock_height], 1));
        let directory = open_directory(&disk).unwrap();
        let (mut store, _) = ChainStore::open(&directory).unwrap();
        store.save_lock(&lock, &chain[1..=lock_height]).unwrap();
        finalize_each(&mut store, &chain[1..=3]);
        let (source_round, target_round) = (lock.checkpoint.round, lock.checkpoint.round + 2);
        let watermarks = Watermarks { source_round, target_round, ..Watermarks::default() };
        WatermarkFile::open(&directory).unwrap().save(watermarks).unwrap();
        directory.set_data_loss(None).unwrap();
        let disk = disk.copy_deep();
        damage_disk(&disk);

        assert_eq!(read_flag(&disk), Some(DataLoss::Corrupt));
        open_directory(&disk).unwrap().accept_checkpoint(chain[2].header.compute_root()).unwrap();
        assert_eq!(read_flag(&disk), None);
        let (mut store, stored) = open_store(&disk);
        assert_eq!(stored.lock.as_ref(), Some(&lock));
        assert_eq!(stored.unfinalized_blocks, chain[3..=lock_height]);
        store.finalize(&lock, &[]).unwrap();
        assert_blocks_served(&store.get_reader(), &chain[..=lock_height]);
    }
}

#[test]
fn blocks_without_a_commit_record_do_not_pass_for_genesis() {
    let disk = create_intact_disk();
    overwrite_files(&disk, "tip.", b"");
    assert_eq!(read_flag(&disk), Some(DataLoss::Corrupt));
    let genesis_root = make_spec().genesis_header.compute_root();
    assert!(open_directory(&disk).unwrap().accept_checkpoint(genesis_root).is_err());
}

#[test]
fn a_directory_keeps_its_node_unless_an_observer_joins_after_genesis() {
    let [genesis_node, later_node] = [0, 1].map(|index| Some(NodeIndex(index)));
    for (first, second, is_accepted) in [
        (genesis_node, genesis_node, true),
        (genesis_node, later_node, false),
        (genesis_node, None, false),
        (None, genesis_node, false),
        (None, later_node, true),
    ] {
        let disk = MemoryDisk::default();
        open_directory(&disk).unwrap().bind_to_node(first).unwrap();
        let result = open_directory(&disk).unwrap().bind_to_node(second);
        assert_eq!(result.is_ok(), is_accepted, "{first:?}, then {second:?}");
    }
}

/// The identity of node 0 in genesis, the one that a rotation gives it, and that of a joining node.
const IDENTITIES: [NodeIdentity; 3] =
    [NodeIdentity([0; 32]), NodeIdentity([1; 32]), NodeIdentity([2; 32])];

/// The sets of genesis and, if `is_rotated`, of an epoch in which node 0 has its second identity.
fn make_sets(is_rotated: bool) -> ValidatorSets {
    let spec = Arc::new(make_spec());
    let sets = ValidatorSets::from(spec.clone());
    if is_rotated {
        let validator = ValidatorEntry {
            public_key: BlsPublicKey(std::array::from_fn(|_| 1)),
            proof_of_possession: BlsSignature::default(),
            stake: 1,
        };
        let update = NodeUpdate {
            node: NodeIndex(0),
            name: Name("node-0".into()),
            identity: IDENTITIES[1],
            operator_key: OperatorKey([1; 32]),
            validators: vec![validator],
        };
        let signed = sign_change(&spec, Change { nodes: vec![update], ..Change::default() });
        let block = make_child(&mut make_random(1), &spec.genesis_header, 1, 0);
        sets.append_spec(end_epoch(&spec, &append_change(&block, signed)));
    }
    sets
}

/// Binds `disk` as a process with `identities` does, which then becomes ready. Returns the flag that
/// it had until then.
fn run_process(
    disk: &MemoryDisk,
    identities: &[NodeIdentity],
    sets: &ValidatorSets,
) -> Option<DataLoss> {
    let directory = open_directory(disk).unwrap();
    directory.bind_to_identities(identities.to_vec(), sets).unwrap();
    let flag = directory.get_data_loss();
    directory.set_data_loss(None).unwrap();
    flag
}

#[test]
fn the_directory_of_a_follower_is_intact_for_no_keys() {
    for identity in IDENTITIES {
        let (disk, sets) = (create_intact_disk(), make_sets(false));
        // The second follower runs on a directory that these keys have used.
        for _ in 0..2 {
            open_directory(&disk).unwrap().bind_to_follower().unwrap();
            assert_eq!(run_process(&disk, &[identity], &sets), Some(DataLoss::Replaced));
            assert_eq!(run_process(&disk, &[identity], &sets), None);
        }
    }
}

#[test]
fn the_directory_of_a_member_is_intact_only_for_the_keys_that_wrote_it_last() {
    let [old, new, other] = IDENTITIES;
    // The earlier process's identities, the epoch of its last vote, the next identity, and the result.
    let cases: [(&[NodeIdentity], _, _, _); 9] = [
        (&[old], 0, old, true),
        (&[old, new], 0, new, true),
        // The new keys may have run on another directory since.
        (&[old], 0, new, false),
        (&[old], 0, other, false),
        (&[other], 0, old, false),
        // Release 0.2.0 did not record the next keys of a reload.
        (&[old], 1, new, true),
        // Data formats 1 and 2 have no identities.
        (&[], 0, old, true),
        (&[], 0, new, false),
        (&[], 0, other, false),
    ];
    for (index, (identities, epoch, identity, is_intact)) in cases.into_iter().enumerate() {
        for is_rotated in [epoch > 0, true] {
            let (disk, sets) = (create_intact_disk(), make_sets(is_rotated));
            open_directory(&disk).unwrap().bind_to_node(Some(NodeIndex(0))).unwrap();
            run_process(&disk, identities, &sets);
            let target_round = Epoch(epoch).get_vote_round(Slot(9));
            let watermarks = Watermarks { target_round, ..Watermarks::default() };
            WatermarkFile::open(&open_directory(&disk).unwrap()).unwrap().save(watermarks).unwrap();
            let expected = (!is_intact).then_some(DataLoss::Replaced);
            assert_eq!(run_process(&disk, &[identity], &sets), expected, "case {index}");
        }
    }
}

/// A disk that is intact for the first identity, and its directory in a process with the second, which
/// has no index.
fn start_with_unknown_keys() -> (MemoryDisk, DataDirectory) {
    let ([old, new, _], disk, sets) = (IDENTITIES, create_intact_disk(), make_sets(false));
    open_directory(&disk).unwrap().bind_to_node(Some(NodeIndex(0))).unwrap();
    assert_eq!(run_process(&disk, &[old], &sets), None);
    let directory = open_directory(&disk).unwrap();
    directory.bind_to_identities(vec![new], &sets).unwrap();
    assert_eq!(directory.get_data_loss(), Some(DataLoss::Replaced));
    (disk, directory)
}

#[test]
fn other_keys_that_never_become_ready_leave_a_directory_intact() {
    let ([old, new, _], (disk, directory)) = (IDENTITIES, start_with_unknown_keys());
    directory.bind_to_identities(vec![new], &make_sets(false)).unwrap();
    WatermarkFile::open(&directory).unwrap().save(Watermarks::from_open_slot(Slot(9))).unwrap();
    drop(directory);
    let flag = run_process(&disk.copy_deep(), &[old], &make_sets(false));
    assert_eq!(flag, None, "a start with other keys has flagged the directory");
    for is_rotated in [false, true] {
        let flag = run_process(&disk.copy_deep(), &[new], &make_sets(is_rotated));
        assert_eq!(flag, Some(DataLoss::Replaced));
    }
}

#[test]
fn other_keys_that_get_an_index_or_become_ready_take_a_directory_from_its_member() {
    let ([old, new, _], replaced) = (IDENTITIES, Some(DataLoss::Replaced));
    let save_round = |directory: &DataDirectory, epoch| {
        let target_round = Epoch(epoch).get_vote_round(Slot(9));
        WatermarkFile::open(directory)?.save(Watermarks { target_round, ..Watermarks::default() })
    };
    type Step<'a> = &'a dyn Fn(&DataDirectory) -> Result<()>;
    // A step of the process with the new keys, and the flag at their next start.
    let cases: [(Step, _); 5] = [
        (&|directory| directory.bind_to_identities(vec![new], &make_sets(true)), replaced),
        (&|directory| save_round(directory, 0), replaced),
        (&|directory| save_round(directory, 1), replaced),
        (&|directory| directory.set_data_loss(replaced), replaced),
        (&|directory| directory.set_data_loss(None), None),
    ];
    for (index, (run_step, expected)) in cases.into_iter().enumerate() {
        let (disk, directory) = start_with_unknown_keys();
        run_step(&directory).unwrap();
        drop(directory);
        let flags = [(old, false), (new, true)].map(|(identity, is_rotated)| {
            run_process(&disk.copy_deep(), &[identity], &make_sets(is_rotated))
        });
        assert_eq!(flags, [replaced, expected], "case {index}");
    }
}

#[test]
fn a_running_observer_that_becomes_a_node_has_lost_no_data() {
    let (disk, sets) = (create_intact_disk(), make_sets(false));
    open_directory(&disk).unwrap().bind_to_node(None).unwrap();
    run_process(&disk, &IDENTITIES[2..], &sets);
    let directory = open_directory(&disk).unwrap();
    directory.bind_to_identities(IDENTITIES[2..].to_vec(), &sets).unwrap();
    directory.bind_to_node(Some(NodeIndex(1))).unwrap();
    assert_eq!(directory.get_data_loss(), None);
}

#[test]
fn no_interruption_of_its_upgrade_flags_a_directory_of_the_release_without_a_record() {
    let old_disk = create_intact_disk();
    let [old_marker, marker] =
        [1, 4].map(|version| format!("format-{version}-chain-{}", make_spec().chain_id));
    old_disk.rename_file(&marker, &old_marker).unwrap();
    old_disk.remove_file("node-record").unwrap();
    old_disk.sync_directory("").unwrap();
    for operation_count in 0.. {
        let disk = old_disk.copy_deep();
        disk.fail_after(operation_count);
        let is_complete = open_directory(&disk).is_ok();
        disk.lose_power(operation_count);
        assert_eq!(run_process(&disk, &IDENTITIES[..1], &make_sets(false)), None);
        if is_complete {
            break;
        }
    }
}

#[test]
fn a_lost_commit_record_is_rebuilt_from_the_highest_block_with_a_proof() {
    let (disk, chain) = (MemoryDisk::default(), make_chain(1, 9, 2));
    let (mut store, _) = open_store(&disk);
    finalize_each(&mut store, &chain[1..=2]);
    store.finalize_after_gap(&certify_block(&chain[6], 2), &chain[6..=6]).unwrap();
    finalize_each(&mut store, &chain[7..]);
    let expected_ranges = store.get_reader().get_missing_ranges();
    drop(store);
    overwrite_files(&disk, "tip.", b"corrupt");
    assert_eq!(read_flag(&disk), Some(DataLoss::Corrupt));
    let reader = open_store(&disk).0.get_reader();
    assert_eq!((reader.get_tip(), reader.get_missing_ranges()), (chain[8].header, expected_ranges));
}

#[test]
fn no_checkpoint_is_accepted_from_which_the_watermarks_forbid_every_vote() {
    let (disk, chain) = (create_intact_disk(), make_chain(1, 4, 2));
    let (directory, root) = (open_directory(&disk).unwrap(), chain[3].header.compute_root());
    let lock_round = certify_block(&chain[4], 1).checkpoint.round;
    for (source_round, is_accepted) in [(lock_round, true), (lock_round + 2, false)] {
        let watermarks = Watermarks { source_round, ..Watermarks::default() };
        WatermarkFile::open(&directory).unwrap().save(watermarks).unwrap();
        assert_eq!(directory.accept_checkpoint(root).is_ok(), is_accepted);
    }
}

#[test]
fn no_checkpoint_is_accepted_whose_state_a_lost_block_prevents_rebuilding() {
    let (disk, chain) = (create_intact_disk(), make_chain(1, 4, 2));
    overwrite_files(&disk, "blocks/00000000/000000000002", b"corrupt");
    disk.renew_file_ids();
    let (directory, root) = (open_directory(&disk).unwrap(), chain[3].header.compute_root());
    save_snapshot(&directory, 1).unwrap();
    save_snapshot(&directory, 2).unwrap();
    overwrite_files(&disk, "snapshots/000000000002", b"corrupt");
    let message = directory.accept_checkpoint(root).unwrap_err().to_string();
    assert!(message.contains("block 2 is missing or corrupt"), "{message}");
    assert_eq!(directory.get_data_loss(), Some(DataLoss::Replaced));
    save_snapshot(&directory, 2).unwrap();
    directory.accept_checkpoint(root).unwrap();
}
