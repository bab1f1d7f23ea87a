//! Seeded chains, and operations on their files.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotfin_storage::*;
use slotfin_types::*;

pub fn make_random(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn make_spec() -> ChainSpec {
    ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap()
}

pub fn open_directory(disk: &MemoryDisk) -> Result<DataDirectory> {
    DataDirectory::open(Arc::new(disk.clone()), &make_spec())
}

pub fn open_store(disk: &MemoryDisk) -> (ChainStore, StoredChain) {
    ChainStore::open(&open_directory(disk).unwrap()).unwrap()
}

pub fn make_payment(random: &mut ChaCha8Rng, expiry_slot: u64) -> Payment {
    let reference = Reference(random.random());
    Payment { amount: 1, expiry_slot: expiry_slot as u32, reference, ..Payment::default() }
}

pub fn make_child(
    random: &mut ChaCha8Rng,
    parent: &BlockHeader,
    max_slot_step: u64,
    payment_count: u32,
) -> Arc<Block> {
    let slot = parent.slot + random.random_range(1..=max_slot_step);
    let header = BlockHeader {
        slot,
        height: parent.height + 1,
        parent_root: parent.compute_root(),
        payment_count,
        parent_state_root: Hash(random.random()),
        ..BlockHeader::default()
    };
    let mut block = Block { header, ..Block::default() };
    for index in 0..payment_count as usize {
        let lifetimes = [0, MAX_EXPIRY_SLOTS, random.random_range(0..=MAX_EXPIRY_SLOTS)];
        block.payments.push(make_payment(random, slot.0 + lifetimes[index % 3]));
        block.outcomes.push(if random.random() {
            Outcome::Paid
        } else {
            Outcome::InsufficientFunds
        });
    }
    block.header.payments_root = merkle::compute_root(block.compute_leaves());
    Arc::new(block)
}

/// Genesis and `tip_height` descendants, indexed by height.
pub fn make_chain(seed: u64, tip_height: usize, max_slot_step: u64) -> Vec<Arc<Block>> {
    let mut random = make_random(seed);
    let mut blocks =
        vec![Arc::new(Block { header: make_spec().genesis_header, ..Block::default() })];
    for parent_height in 0..tip_height {
        let (parent, payment_count) = (blocks[parent_height].header, random.random_range(0..6));
        blocks.push(make_child(&mut random, &parent, max_slot_step, payment_count));
    }
    blocks
}

/// An unsigned certificate with `piece_count` partials for `block`, in its own slot.
pub fn certify_block(block: &Block, piece_count: usize) -> CertifiedCheckpoint {
    let source =
        Checkpoint { round: block.header.slot.to_vote_round(), root: block.header.compute_root() };
    let vote = Vote { source, target: Checkpoint { round: source.round + 1, ..source } };
    let make_partial = |index| PartialCertificate {
        vote,
        signers: Bitfield::from_iter([index]),
        signatures: Signatures::Raw(vec![BlsSignature::default()]),
    };
    let certificate = Certificate { pieces: (0..piece_count).map(make_partial).collect() };
    CertifiedCheckpoint { checkpoint: source, certificate: Arc::new(certificate) }
}

/// Finalizes each of `blocks` with a proof of its own.
pub fn finalize_each(store: &mut ChainStore, blocks: &[Arc<Block>]) {
    for block in blocks.chunks(1) {
        store.finalize(&certify_block(&block[0], 2), block).unwrap();
    }
}

pub fn save_snapshot(directory: &DataDirectory, height: u64) -> Result<()> {
    let mut writer = SnapshotStore::open(directory)?.create_snapshot(Height(height))?;
    (0..3).try_for_each(|index| writer.append_chunk(&make_chunk(height, index)))?;
    writer.commit(&height.to_le_bytes())
}

pub fn make_chunk(height: u64, index: usize) -> Vec<u8> {
    vec![height as u8; 100 * index]
}

/// Each payment id of `block` with its expected look-up result.
pub fn list_expected_lookups(block: &Block) -> Vec<(PaymentId, PaymentLookup)> {
    let (chain_id, block_root) = (make_spec().chain_id, block.header.compute_root());
    let BlockHeader { height, slot, .. } = block.header;
    (block.payments.iter().zip(&block.outcomes).zip(0..))
        .map(|((payment, &outcome), index)| {
            let location = PaymentLocation { height, slot, block_root, index, outcome };
            (payment.compute_id(&chain_id), PaymentLookup::Included(location))
        })
        .collect()
}

/// Asserts that each of `blocks` is served with its payments and a linked proof.
pub fn assert_blocks_served(reader: &ChainReader, blocks: &[Arc<Block>]) {
    for block in blocks {
        assert_eq!(reader.read_block(block.header.height).as_ref(), Ok(&**block));
        for (id, expected) in list_expected_lookups(block) {
            assert_eq!(reader.find_payment(&id), Ok(expected));
        }
        let ProofPath { headers, finality } = reader.find_proof(block.header.height).unwrap();
        assert_eq!(headers[0], block.header);
        assert!(headers.is_sorted_by(|parent, child| child.parent_root == parent.compute_root()));
        assert_eq!(headers.last().unwrap().compute_root(), finality.checkpoint.root);
    }
}

/// Backfills every missing range from `chain`, which is indexed by height.
pub fn backfill_all(store: &mut ChainStore, chain: &[Arc<Block>]) -> Result<()> {
    while let Some(range) = store.get_reader().get_missing_ranges().pop() {
        assert!(store.backfill_block(&chain[range.last.0 as usize], None)?, "{range:?}");
    }
    Ok(())
}

pub fn verify_disk(disk: &MemoryDisk) -> VerificationReport {
    let directory = DataDirectory::open_existing(Arc::new(disk.copy_deep()), &make_spec());
    verify_directory(&directory.unwrap(), &|_| true, &mut |_| {}).unwrap()
}
