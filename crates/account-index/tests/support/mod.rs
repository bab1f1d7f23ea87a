//! A stored chain of random payments, in which a few accounts are far busier than the rest.

use std::{path::PathBuf, sync::Arc};

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use slotfin_account_index::AccountIndex;
use slotfin_storage::{CertifiedCheckpoint, ChainStore, DataDirectory, RealDisk};
use slotfin_types::{
    AccountKey, Block, BlockHeader, ChainSpec, Checkpoint, Genesis, NodeIndex, Outcome, Payment,
    hash_parts,
};

pub fn create_account(rank: u64) -> AccountKey {
    AccountKey(hash_parts(&[&rank.to_le_bytes()]).0)
}

pub fn certify_block(block: &Block) -> CertifiedCheckpoint {
    let checkpoint =
        Checkpoint { round: block.header.slot.to_vote_round(), root: block.header.compute_root() };
    CertifiedCheckpoint { checkpoint, certificate: Arc::default() }
}

pub struct TestChain {
    pub store: ChainStore,
    pub directory: tempfile::TempDir,
    last_header: BlockHeader,
    generator: ChaCha8Rng,
    account_ranks: Zipf<f64>,
}

impl TestChain {
    /// The accounts have the ranks 1 to `account_count`.
    pub fn new(seed: u64, account_count: u64) -> Self {
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let data = DataDirectory::open(Arc::new(RealDisk::new(directory.path())), &spec).unwrap();
        Self {
            store: ChainStore::open(&data).unwrap().0,
            directory,
            last_header: spec.genesis_header,
            generator: ChaCha8Rng::seed_from_u64(seed),
            account_ranks: Zipf::new(account_count as f64, 1.0).unwrap(),
        }
    }

    /// The next block, which is not yet stored.
    pub fn create_block(&mut self, payment_count: u32) -> Arc<Block> {
        let parent = self.last_header;
        let (slot, height, parent_root) =
            (parent.slot + 1, parent.height + 1, parent.compute_root());
        self.last_header = BlockHeader { slot, height, parent_root, payment_count, ..parent };
        let mut block = Block { header: self.last_header, ..Block::default() };
        for _ in 0..payment_count {
            let [sender, recipient] =
                [(); 2].map(|()| create_account(self.generator.sample(self.account_ranks) as u64));
            let amount = self.generator.random();
            block.payments.push(Payment { sender, recipient, amount, ..Payment::default() });
            block.outcomes.push(if amount % 9 == 0 {
                Outcome::InsufficientFunds
            } else {
                Outcome::Paid
            });
        }
        Arc::new(block)
    }

    pub fn finalize_block(&mut self, payment_count: u32) -> Arc<Block> {
        let block = self.create_block(payment_count);
        self.store.finalize(&certify_block(&block), std::slice::from_ref(&block)).unwrap();
        block
    }

    pub fn get_index_directory(&self) -> PathBuf {
        self.directory.path().join("account-index")
    }

    pub fn create_index(&self) -> AccountIndex {
        AccountIndex::new(self.get_index_directory(), self.store.get_reader())
    }
}
