//! Payment look-ups against a model: an answer is right or withheld, and `Expired` is never a guess.

use std::sync::Arc;

use rand::Rng;
use slotfin_storage::*;
use slotfin_types::*;

use crate::fixtures::*;

/// Stores `chain` with random gaps, then prunes up to a random height or not at all.
fn store_with_gaps(seed: u64, chain: &[Arc<Block>]) -> ChainStore {
    let (directory, mut random) =
        (open_directory(&MemoryDisk::default()).unwrap(), make_random(seed));
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    let mut height = 0;
    while height + 1 < chain.len() {
        let step = if random.random_ratio(1, 40) { random.random_range(2..30) } else { 1 };
        height = (height + step).min(chain.len() - 1);
        let finality = certify_block(&chain[height], 1);
        store.finalize_after_gap(&finality, &chain[height..=height]).unwrap();
    }
    if random.random() {
        save_snapshot(&directory, height as u64).unwrap();
        store.prune_below(Height(random.random_range(0..200))).unwrap();
    }
    store
}

fn assert_lookups_match_model(reader: &ChainReader, chain: &[Arc<Block>]) {
    let errors: Vec<_> =
        chain.iter().map(|block| reader.read_block(block.header.height).err()).collect();
    for (block, error) in chain.iter().zip(&errors) {
        for (id, expected) in list_expected_lookups(block) {
            assert_eq!(reader.find_payment(&id).ok(), error.is_none().then_some(expected));
        }
    }
    let (chain_id, tip_slot, mut random) =
        (make_spec().chain_id, reader.get_tip().slot, make_random(99));
    for expiry in (0..tip_slot.0 + 200).chain([u32::MAX.into()]).map(Slot) {
        let start = chain.partition_point(|block| block.header.slot < expiry - MAX_EXPIRY_SLOTS);
        let end = chain.partition_point(|block| block.header.slot <= expiry);
        let absent = Payment { amount: 2, ..make_payment(&mut random, expiry.0) };
        match reader.find_payment(&absent.compute_id(&chain_id)) {
            Ok(lookup) => {
                assert!(errors[start..end].iter().all(Option::is_none), "expiry {expiry}");
                let is_expired = expiry <= tip_slot;
                assert_eq!(
                    lookup,
                    if is_expired { PaymentLookup::Expired } else { PaymentLookup::Undecided }
                );
            }
            // An unavailable block next to the window has an unknown slot, so it may be inside.
            Err(error) => {
                let nearby = &errors[start.saturating_sub(1)..chain.len().min(end + 1)];
                assert!(nearby.iter().any(Option::is_some), "expiry {expiry}: {error}");
                assert!(errors.contains(&Some(error)), "expiry {expiry}: {error}");
            }
        }
    }
}

#[test]
fn answers_are_right_and_withheld_only_for_unavailable_history() {
    for seed in 0..24 {
        println!("seed {seed}");
        let chain = make_chain(seed, 400, [1, 3, 20][seed as usize % 3]);
        let mut store = store_with_gaps(seed, &chain);
        assert_lookups_match_model(&store.get_reader(), &chain);
        backfill_all(&mut store, &chain).unwrap();
        assert_lookups_match_model(&store.get_reader(), &chain);
    }
}

#[test]
fn payments_are_found_at_every_page_boundary() {
    let ((mut store, stored), mut random) = (open_store(&MemoryDisk::default()), make_random(1));
    let mut parent = stored.finalized_header;
    for payment_count in [0, 1, 127, 128, 129, 256, 5_000] {
        let blocks = [make_child(&mut random, &parent, 1, payment_count)];
        finalize_each(&mut store, &blocks);
        assert_blocks_served(&store.get_reader(), &blocks);
        parent = blocks[0].header;
    }
}

/// A third of the payments expire in their block's own slot, where a stale index would say
/// `Expired`.
#[test]
fn a_reader_that_races_finalization_never_sees_expired() {
    let (root, chain) = (tempfile::tempdir().unwrap(), make_chain(1, 40, 1));
    let directory = DataDirectory::open(Arc::new(RealDisk::new(root.path())), &make_spec());
    let (mut store, _) = ChainStore::open(&directory.unwrap()).unwrap();
    let reader = store.get_reader();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| finalize_each(&mut store, &chain[1..]));
        for (id, expected) in chain.iter().flat_map(|block| list_expected_lookups(block)) {
            let lookup = loop {
                match (writer.is_finished(), reader.find_payment(&id)) {
                    (false, Ok(PaymentLookup::Undecided)) => std::thread::yield_now(),
                    (_, lookup) => break lookup,
                }
            };
            assert_eq!(lookup, Ok(expected));
        }
    });
}

const EXPIRY_CACHE_PATH: &str = "expiry-cache/00000000.bits";

/// Each block's payments expire 15 slots after it, so one block can hold a given id.
fn create_uniform_chain(seed: u64) -> (MemoryDisk, Vec<Arc<Block>>) {
    let (disk, mut chain, mut random) =
        (MemoryDisk::default(), make_chain(1, 0, 1), make_random(seed));
    for parent_height in 0..500 {
        let mut block = Block::clone(&make_child(&mut random, &chain[parent_height].header, 1, 1));
        block.payments[0].expiry_slot = (block.header.slot.0 + 15 + seed) as u32;
        block.header.payments_root = merkle::compute_root(block.compute_leaves());
        chain.push(Arc::new(block));
    }
    finalize_each(&mut open_store(&disk).0, &chain[1..]);
    (disk, chain)
}

#[test]
fn the_look_up_of_an_old_id_opens_only_the_blocks_with_its_expiry_slot() {
    let (intact_disk, _) = create_uniform_chain(0);
    let id = make_payment(&mut make_random(1), 200).compute_id(&make_spec().chain_id);
    for is_cache_lost in [false, true] {
        let disk = intact_disk.copy_deep();
        let reader = open_store(&disk).0.get_reader();
        if is_cache_lost {
            disk.remove_file(EXPIRY_CACHE_PATH).unwrap();
            assert_eq!(reader.find_payment(&id), Ok(PaymentLookup::Expired));
        }
        let remove_block =
            |height: u64| disk.remove_file(&format!("blocks/00000000/{height:012}.block")).unwrap();
        (1..240).filter(|height| *height != 185).for_each(remove_block);
        assert_eq!(reader.find_payment(&id), Ok(PaymentLookup::Expired));
        remove_block(185);
        assert_eq!(reader.find_payment(&id), Err(HistoryError::Missing));
    }
}

#[test]
fn damaged_or_foreign_expiry_and_header_records_change_no_answer() {
    let ((intact_disk, chain), (foreign_disk, _)) =
        (create_uniform_chain(0), create_uniform_chain(1));
    let headers_path = "headers/00000000.headers";
    let stretched_disk = MemoryDisk::default();
    finalize_each(&mut open_store(&stretched_disk).0, &make_chain(1, 500, 3)[1..]);
    let overwrite_bytes = |disk: &MemoryDisk, path| {
        let file = disk.open_file(path, OpenMode::Update).unwrap();
        (0..file.get_length().unwrap())
            .step_by(301)
            .for_each(|offset| file.write_at(offset, &[0; 36]).unwrap());
    };
    let damages: [&dyn Fn(&MemoryDisk); 5] = [
        &|disk| copy_file(&foreign_disk, disk, EXPIRY_CACHE_PATH),
        &|disk| {
            [EXPIRY_CACHE_PATH, headers_path]
                .iter()
                .for_each(|path| copy_file(&foreign_disk, disk, path))
        },
        &|disk| copy_file(&stretched_disk, disk, headers_path),
        &|disk| overwrite_bytes(disk, EXPIRY_CACHE_PATH),
        &|disk| overwrite_bytes(disk, headers_path),
    ];
    for damage in damages {
        let disk = intact_disk.copy_deep();
        damage(&disk);
        let reader = open_store(&disk).0.get_reader();
        for (id, expected) in chain.iter().step_by(7).flat_map(|block| list_expected_lookups(block))
        {
            assert_eq!(reader.find_payment(&id), Ok(expected));
        }
    }
}
