//! Block files in the format of earlier releases, beside current ones. The fixtures in
//! `bin/slotfin/tests` have the files that those releases really wrote.

use slotfin_storage::*;
use slotfin_types::*;
use ssz::Encode as _;

use crate::fixtures::*;

const BLOCK_PATH: &str = "blocks/00000000/000000000001.block";

fn encode_record(payload: &[u8]) -> Vec<u8> {
    let covered = [&(payload.len() as u32).to_le_bytes(), payload].concat();
    [&covered[..], &crc32fast::hash(&covered).to_le_bytes()].concat()
}

/// Replaces the file of `block` by its legacy summary and body. The store rebuilds the index.
fn write_legacy_file(disk: &MemoryDisk, block: &Block) {
    let mut expiry_bits = [0u8; 32];
    for Payment { expiry_slot, .. } in &block.payments {
        expiry_bits[*expiry_slot as usize / 8 % 32] |= 1 << (expiry_slot % 8);
    }
    let records = [(block.header, expiry_bits).as_ssz_bytes(), block.as_ssz_bytes()];
    let file = disk.open_file(BLOCK_PATH, OpenMode::Create).unwrap();
    file.write_at(0, &records.map(|payload| encode_record(&payload)).concat()).unwrap();
    let mut store = open_store(disk).0;
    store.get_reader().scrub_block(Height(1)).unwrap();
    store.rebuild_indexes().unwrap();
}

#[test]
fn a_legacy_file_is_served_and_so_is_the_current_one_that_repairs_it() {
    let (disk, mut chain) = (MemoryDisk::default(), make_chain(1, 0, 1));
    for parent_height in 0..2 {
        chain.push(make_child(
            &mut make_random(parent_height as u64),
            &chain[parent_height].header,
            1,
            300,
        ));
    }
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    write_legacy_file(&disk, &chain[1]);
    assert_eq!(verify_disk(&disk).defects, [""; 0]);
    let mut store = open_store(&disk).0;
    let (reader, prover) = (store.get_reader(), InclusionProver::new(store.get_reader()));
    let assert_served = || {
        assert_blocks_served(&reader, &chain);
        for ((id, _), payment) in list_expected_lookups(&chain[1]).iter().zip(&chain[1].payments) {
            assert_eq!(prover.prove_inclusion(id, Height(1)).unwrap().unwrap().payment, *payment);
        }
        assert_eq!(
            reader.read_unverified_part(Height(1), 30..70).unwrap().payments,
            chain[1].payments[30..70]
        );
    };
    assert_served();

    // The caches of the reader and the prover stay.
    disk.open_file(BLOCK_PATH, OpenMode::Update).unwrap().write_at(1_000, b"damage").unwrap();
    assert_eq!(reader.read_block(Height(1)), Err(HistoryError::Missing));
    backfill_all(&mut store, &chain).unwrap();
    assert_served();
}
