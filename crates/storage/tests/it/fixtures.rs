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

/// Payments also name a few keys above this index, which have no account.
pub const ACCOUNT_COUNT: u32 = 200;

pub fn derive_account(index: u32) -> AccountKey {
    AccountKey(std::array::from_fn(|offset| (!index).to_le_bytes()[offset % 4]))
}

/// A state whose account `index` has the key `derive_account(first_key + index)`.
pub struct TestAccounts {
    pub height: Height,
    pub count: u32,
    pub first_key: u32,
}

impl Default for TestAccounts {
    fn default() -> Self {
        Self { height: Height(0), count: ACCOUNT_COUNT, first_key: 0 }
    }
}

impl AccountSource for TestAccounts {
    fn get_extent(&self) -> (Height, u32) {
        (self.height, self.count)
    }

    fn find_indexes(&self, keys: &[&AccountKey]) -> Vec<Option<u32>> {
        let find_index = |key: &&AccountKey| {
            let number = !u32::from_le_bytes(key.0.as_chunks().0[0]);
            let index = number.checked_sub(self.first_key)?;
            (index < self.count && derive_account(number) == **key).then_some(index)
        };
        keys.iter().map(find_index).collect()
    }

    fn find_keys(&self, indexes: &[u32]) -> Vec<Option<AccountKey>> {
        let find_key =
            |index: &u32| (*index < self.count).then(|| derive_account(self.first_key + index));
        indexes.iter().map(find_key).collect()
    }
}

/// Opens the directory as a running node has it, so that its files name accounts by index.
pub fn open_directory(disk: &MemoryDisk) -> Result<DataDirectory> {
    let directory = DataDirectory::open(Arc::new(disk.clone()), &make_spec())?;
    directory.set_account_source(Arc::new(TestAccounts::default()));
    directory.update_account_keys()?;
    Ok(directory)
}

pub fn copy_file(source: &MemoryDisk, destination: &MemoryDisk, path: &str) {
    let file = source.open_file(path, OpenMode::Read).unwrap();
    let bytes = file.read_at(0, file.get_length().unwrap() as usize).unwrap();
    destination.open_file(path, OpenMode::Create).unwrap().write_at(0, &bytes).unwrap();
}

pub fn open_store(disk: &MemoryDisk) -> (ChainStore, StoredChain) {
    ChainStore::open(&open_directory(disk).unwrap()).unwrap()
}

pub fn make_payment(random: &mut ChaCha8Rng, expiry_slot: u64) -> Payment {
    let [sender, recipient] =
        [(); 2].map(|()| derive_account(random.random_range(0..ACCOUNT_COUNT + 20)));
    let (reference, signature) = (Reference(random.random()), PaymentSignature(random.random()));
    Payment { sender, recipient, amount: 1, expiry_slot: expiry_slot as u32, reference, signature }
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
            let location =
                PaymentLocation { height, slot, block_root, index, payment: *payment, outcome };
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
