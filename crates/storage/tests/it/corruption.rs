//! Fuzzes every file format: damage is detected, never served, and repairable.

use std::sync::Arc;

use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

/// A disk with every kind of file. The last block of `chain` is locked but not finalized.
fn populate_disk(chain: &[Arc<Block>], payments: &[Payment]) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let directory = open_directory(&disk).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    let (finalized, locked) = chain.split_at(chain.len() - 1);
    finalize_each(&mut store, &finalized[1..]);
    store.save_lock(&certify_block(&locked[0], 1), locked).unwrap();
    save_snapshot(&directory, 2).unwrap();
    WatermarkFile::open(&directory).unwrap().save(Watermarks::default()).unwrap();
    let mut log = IntakeLog::open(&directory, Slot(0), drop).unwrap();
    payments.chunks(2).for_each(|group| _ = log.append(group, &[]).unwrap());
    disk
}

fn flip_bit(file: &dyn DiskFile, offset: u64) {
    let byte = file.read_at(offset, 1).unwrap()[0];
    file.write_at(offset, &[byte ^ 1 << (offset % 8)]).unwrap();
}

fn damage_random_file(disk: &MemoryDisk, random: &mut ChaCha8Rng) {
    let mut paths = disk.list_paths();
    paths.retain(|path| !path.starts_with("format-"));
    let path = paths.choose(random).unwrap();
    let file = disk.open_file(path, OpenMode::Update).unwrap();
    let length = file.get_length().unwrap();
    let offset = random.random_range(0..=length);
    match random.random_range(0..5) {
        0 if offset < length => flip_bit(&*file, offset),
        1 => file.set_length(offset).unwrap(),
        2 => disk.remove_file(path).unwrap(),
        3 => file.write_at(offset, &[0; 300]).unwrap(),
        _ => file.write_at(offset, &random.random::<[u8; 300]>()).unwrap(),
    }
}

/// Reads everything, which also makes the store notice the damage.
fn assert_no_wrong_answer(reader: &ChainReader, blocks: &[Arc<Block>]) {
    for block in blocks {
        for (id, expected) in list_expected_lookups(block) {
            assert!([Ok(expected), Err(HistoryError::Missing)].contains(&reader.find_payment(&id)));
        }
        let allowed = [Ok(Block::clone(block)), Err(HistoryError::Missing)];
        assert!(allowed.contains(&reader.read_block(block.header.height)));
        let proof = reader.read_own_proof(block.header.height);
        assert!(proof.is_none_or(|proof| proof == certify_block(block, 2)));
    }
}

#[test]
fn damaged_files_are_never_served_and_are_repaired() {
    let (chain, mut random) = (make_chain(1, 9, 2), make_random(0));
    let payments: Vec<_> = (0..6).map(|_| make_payment(&mut random, 99)).collect();
    let intact_disk = populate_disk(&chain, &payments);
    for seed in 0..3_000 {
        println!("seed {seed}");
        let (disk, mut random) = (intact_disk.copy_deep(), make_random(seed));
        (0..=seed % 8).for_each(|_| damage_random_file(&disk, &mut random));
        verify_disk(&disk);
        let directory = open_directory(&disk).unwrap();

        let (mut store, stored) = ChainStore::open(&directory).unwrap();
        let (finalized, rest) = chain[1..].split_at(stored.finalized_header.height.0 as usize);
        // After a lost commit record, `rest` also has finalized ancestors of the lock.
        assert!(rest.starts_with(&stored.unfinalized_blocks));
        assert_no_wrong_answer(&store.get_reader(), finalized);
        // One damaged file can hide another from a look-up, so each pass repairs at least one.
        for _ in 0..=seed % 8 {
            store.rebuild_indexes().unwrap();
            backfill_all(&mut store, &chain).unwrap();
            assert_no_wrong_answer(&store.get_reader(), finalized);
        }
        finalize_each(&mut store, rest);
        assert_blocks_served(&store.get_reader(), &chain);

        assert_eq!(
            WatermarkFile::open(&directory).unwrap().get_watermarks(),
            Watermarks::default()
        );
        let mut replayed = Vec::new();
        IntakeLog::open(&directory, Slot(0), |group| replayed.extend(group.payments)).unwrap();
        assert!(payments.starts_with(&replayed));
        let snapshots = SnapshotStore::open(&directory).unwrap();
        let chunks = snapshots.open_snapshot(Height(2)).and_then(|snapshot| {
            (0..3).map(|index| snapshot.read_chunk(index)).collect::<Option<Vec<_>>>()
        });
        assert_eq!(snapshots.list_heights().unwrap().is_empty(), chunks.is_none());
        assert!(chunks.is_none_or(|chunks| chunks == [0, 1, 2].map(|index| make_chunk(2, index))));
    }
}

#[test]
fn a_lost_index_is_rebuilt_without_peers() {
    let disk = MemoryDisk::default();
    let (mut store, stored) = open_store(&disk);
    let blocks = [make_child(&mut make_random(1), &stored.finalized_header, 1, 300)];
    finalize_each(&mut store, &blocks);
    let file = disk.open_file("blocks/00000000/000000000001.block", OpenMode::Update).unwrap();
    file.set_length(file.get_length().unwrap() - 300 * 4).unwrap();
    let (id, _) = list_expected_lookups(&blocks[0])[0];
    assert_eq!(store.get_reader().find_payment(&id), Err(HistoryError::Missing));
    store.rebuild_indexes().unwrap();
    assert_blocks_served(&store.get_reader(), &blocks);
}

#[test]
fn verification_names_the_file_of_any_flipped_bit() {
    let chain = make_chain(2, 4, 1);
    let disk = populate_disk(&chain, &[make_payment(&mut make_random(0), 99)]);
    let report = verify_disk(&disk);
    assert_eq!((report.defect_count, report.block_count, report.proof_count), (0, 3, 3));
    // Nothing depends on the cache, whose damage the tests of look-ups cover.
    for path in disk.list_paths().into_iter().filter(|path| !path.starts_with("expiry-cache/")) {
        let file = disk.open_file(&path, OpenMode::Update).unwrap();
        for offset in 0..file.get_length().unwrap() {
            flip_bit(&*file, offset);
            let defects = verify_disk(&disk).defects;
            assert!(
                matches!(&defects[..], [defect] if defect.starts_with(&path)),
                "{path} at {offset}: {defects:?}"
            );
            flip_bit(&*file, offset);
        }
    }
    let report = verify_directory(&open_directory(&disk).unwrap(), &|_| false, &mut |_| {});
    assert_eq!(report.unwrap().defect_count, 3);
}

#[test]
fn what_a_restart_reads_after_a_failed_fsync_is_durable() {
    let chain = make_chain(3, 2, 1);
    for (operation_count, seed) in (0..16).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let disk = MemoryDisk::default();
        let (mut store, _) = open_store(&disk);
        disk.fail_after(operation_count);
        let mut blocks = chain[1..].chunks(1);
        let _ = blocks.try_for_each(|block| store.finalize(&certify_block(&block[0], 2), block));
        disk.fail_writeback();
        disk.fail_after(u64::MAX);
        drop(store);

        let (_, expected) = open_store(&disk);
        disk.lose_power(seed);
        let (_, stored) = open_store(&disk);
        assert_eq!(stored.finalized_header, expected.finalized_header);
        assert_eq!(stored.unfinalized_blocks, expected.unfinalized_blocks);
    }
}

#[test]
fn intake_segments_are_intact_with_and_without_prewritten_zeros() {
    let (disk, mut random) = (MemoryDisk::default(), make_random(0));
    let payments: Vec<_> = (0..100).map(|_| make_payment(&mut random, 99)).collect();
    let mut log = IntakeLog::open(&open_directory(&disk).unwrap(), Slot(0), drop).unwrap();
    let mut sizes = Vec::from_iter(payments.chunks(1).map(|group| {
        log.append(group, &[]).unwrap();
        disk.get_used_bytes()
    }));
    sizes.dedup();
    assert_eq!(sizes.len(), 7);
    drop(log);

    let file = disk.open_file("intake/000000000000.commits", OpenMode::Update).unwrap();
    let read_length =
        |offset| u32::from_le_bytes(file.read_at(offset, 4).unwrap().try_into().unwrap());
    let records_end = (0..100).fold(0, |offset, _| offset + u64::from(read_length(offset)) + 8);
    flip_bit(&*file, records_end + 7);
    assert_eq!(verify_disk(&disk).defect_count, 1);
    flip_bit(&*file, records_end + 7);
    for length in [file.get_length().unwrap(), records_end + 3, records_end] {
        file.set_length(length).unwrap();
        assert_eq!(verify_disk(&disk).defect_count, 0);
        let (directory, mut replayed) = (open_directory(&disk).unwrap(), Vec::new());
        IntakeLog::open(&directory, Slot(0), |group| replayed.extend(group.payments)).unwrap();
        assert_eq!(replayed, payments);
    }
}

#[test]
fn only_closed_intake_segments_without_pending_batches_are_dropped() {
    let (disk, payment) = (MemoryDisk::default(), make_payment(&mut make_random(0), 99));
    let mut log = IntakeLog::open(&open_directory(&disk).unwrap(), Slot(0), drop).unwrap();
    let seals = [vec![1; 16 << 20], vec![2; 16 << 20], vec![3]];
    let numbers = seals.each_ref().map(|seals| log.append(&[payment], seals).unwrap());
    assert_eq!(numbers, [0, 1, 2]);
    log.drop_unneeded(|number| number == 1).unwrap();
    drop(log);
    let mut records = Vec::new();
    IntakeLog::open(&open_directory(&disk).unwrap(), Slot(0), |record| {
        records.push((record.segment_number, record.seals))
    })
    .unwrap();
    assert!(records == [1, 2].map(|number| (number, seals[number as usize].clone())));
}
