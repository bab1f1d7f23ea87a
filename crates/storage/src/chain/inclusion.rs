//! Merkle branches for receipts, at a cost that does not depend on the size of the block.
//!
//! Only the tree above a block's chunks of 32 payments stays in memory, 2 bytes for each payment. It
//! comes from the execution of a new block, or from one pass over an old one.
//! A branch then costs one chunk's read and hashes.

use std::{ops::Range, sync::Arc};

use quick_cache::{Weighter, sync::Cache};
use slotfin_types::{
    Change, Hash, Height, Outcome, Payment, PaymentId, SignedTransaction, Transaction,
    merkle::{self, MerkleTree},
};

use super::{
    ChainReader, HistoryError,
    block_file::{BlockFile, IndexDirectory},
    chunked_body::CHUNK_PAYMENT_COUNT,
};
use crate::{DataDirectory, Result, StorageError};

/// A larger block is hashed on several threads, so that its first receipt waits no longer.
const MAX_CHUNKS_PER_THREAD: u32 = 1_024;
/// Three hours of blocks at 3,000 payments a second.
const MAX_CACHE_BYTES: u64 = 64 << 20;
const ESTIMATED_CACHED_BLOCK_COUNT: usize = 256;
const ENTRY_OVERHEAD_BYTES: u64 = 1_024;

/// A payment with its path to the `payments_root` of its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InclusionProof {
    /// The payment.
    pub payment: Payment,
    /// The payment's effect.
    pub outcome: Outcome,
    /// The payment's index in its block.
    pub payment_index: u32,
    /// The siblings on the path, lowest first.
    pub merkle_branch: Vec<Hash>,
}

struct BlockTree {
    /// Its leaves are the roots of the chunks.
    upper_tree: MerkleTree,
    chunk_count: u32,
    index_directory: IndexDirectory,
}

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<Height, Arc<BlockTree>> for MemoryWeighter {
    fn weight(&self, _: &Height, tree: &Arc<BlockTree>) -> u64 {
        let tree_bytes = 2 * size_of::<Hash>() * tree.chunk_count as usize;
        ENTRY_OVERHEAD_BYTES + (tree_bytes + size_of_val(&*tree.index_directory.values)) as u64
    }
}

/// Proves the inclusion of payments in finalized blocks.
pub struct InclusionProver {
    reader: ChainReader,
    trees: Cache<Height, Arc<BlockTree>, MemoryWeighter>,
}

impl InclusionProver {
    /// A prover with an empty cache.
    pub fn new(reader: ChainReader) -> Self {
        let trees =
            Cache::with_weighter(ESTIMATED_CACHED_BLOCK_COUNT, MAX_CACHE_BYTES, MemoryWeighter);
        Self { reader, trees }
    }

    /// Whether a proof for the block at `height` needs no pass over the whole block.
    pub fn is_cached(&self, height: Height) -> bool {
        self.trees.contains_key(&height)
    }

    /// Caches the tree of the block at `height` from the `chunk_roots` of its execution, unless they
    /// are of another block.
    pub fn insert_tree(&self, height: Height, chunk_roots: &[Hash]) -> Result<(), HistoryError> {
        self.reader.read_file(height, |file| {
            if let Some(tree) = assemble_tree(file, chunk_roots.to_vec())? {
                self.trees.insert(height, Arc::new(tree));
            }
            Ok(())
        })
    }

    /// The transaction whose first entry is `entry`, at `index` of the block at `height`; `None` for
    /// any other entry, and for a payment.
    pub fn read_transaction(
        &self,
        height: Height,
        index: u32,
        entry: &Payment,
    ) -> Result<Option<Transaction>, HistoryError> {
        let Some(info) = entry.get_entry_info().filter(|_| entry.is_transaction_header()) else {
            return Ok(None);
        };
        self.reader.read_file(height, |file| {
            let indexes = index..index + u32::from(info.entry_count);
            let (entries, _) = file.read_part(&self.reader.directory, indexes)?;
            // The id serves as the checksum of this partial read.
            let signed =
                SignedTransaction::decode_entries(&self.reader.directory.chain_id, &entries);
            signed.map(|signed| Some(signed.transaction)).map_err(|_| create_mismatch_error(file))
        })
    }

    /// The proof for `id`; `None` unless the block at `height` holds that payment.
    pub fn prove_inclusion(
        &self,
        id: &PaymentId,
        height: Height,
    ) -> Result<Option<InclusionProof>, HistoryError> {
        let directory = &self.reader.directory;
        self.reader.read_file(height, |file| {
            let tree = self
                .trees
                .get_or_insert_with(&height, || build_tree(directory, file).map(Arc::new))?;
            let entry = file.find_payment(directory, &tree.index_directory, id)?;
            entry
                .map(|(payment_index, ..)| build_proof(directory, file, &tree, payment_index))
                .transpose()
        })
    }
}

struct Chunk {
    payments: Vec<Payment>,
    outcomes: Vec<Outcome>,
    leaves: Vec<Hash>,
}

fn read_chunk(directory: &DataDirectory, file: &BlockFile, chunk_index: u32) -> Result<Chunk> {
    let start = chunk_index * CHUNK_PAYMENT_COUNT;
    let indexes = start..file.summary.get_payment_count().min(start + CHUNK_PAYMENT_COUNT);
    let is_last_chunk = indexes.len() < CHUNK_PAYMENT_COUNT as usize;
    let change = if is_last_chunk { file.read_change()? } else { None };
    let (payments, outcomes) = file.read_part(directory, indexes)?;
    let leaves = payments
        .iter()
        .zip(&outcomes)
        .map(|(payment, outcome)| payment.compute_leaf(*outcome))
        .chain(change.map(|signed| Change::compute_leaf(&signed.change.compute_id())))
        .collect();
    Ok(Chunk { payments, outcomes, leaves })
}

fn build_tree(directory: &DataDirectory, file: &BlockFile) -> Result<BlockTree> {
    let chunk_count = file.summary.header.payment_count.div_ceil(CHUNK_PAYMENT_COUNT);
    let hash_chunks = |indexes: Range<u32>| -> Result<Vec<Hash>> {
        indexes
            .map(|index| Ok(merkle::compute_root(read_chunk(directory, file, index)?.leaves)))
            .collect()
    };
    // Unlike a shared pool, these threads inherit the caller's low priority. The caller hashes the
    // first part, and each part for which no thread can be created.
    let chunk_roots = std::thread::scope(|scope| {
        let parts: Vec<_> = (0..chunk_count)
            .step_by(MAX_CHUNKS_PER_THREAD as usize)
            .map(|start| {
                let hash_part =
                    move || hash_chunks(start..chunk_count.min(start + MAX_CHUNKS_PER_THREAD));
                let thread = (start > 0)
                    .then(|| std::thread::Builder::new().spawn_scoped(scope, hash_part).ok());
                (hash_part, thread.flatten())
            })
            .collect();
        (parts.into_iter())
            .map(|(hash_part, thread)| {
                thread.and_then(|thread| thread.join().ok()).unwrap_or_else(hash_part)
            })
            .collect::<Result<Vec<_>>>()
    })?;
    assemble_tree(file, chunk_roots.concat())?.ok_or_else(|| create_mismatch_error(file))
}

/// `None` unless `chunk_roots` lead to the block's `payments_root`.
fn assemble_tree(file: &BlockFile, chunk_roots: Vec<Hash>) -> Result<Option<BlockTree>> {
    let (chunk_count, upper_tree) = (chunk_roots.len() as u32, MerkleTree::new(chunk_roots));
    if upper_tree.get_root() != file.summary.header.payments_root {
        return Ok(None);
    }
    let index_directory = file.read_index_directory()?;
    Ok(Some(BlockTree { upper_tree, chunk_count, index_directory }))
}

fn build_proof(
    directory: &DataDirectory,
    file: &BlockFile,
    tree: &BlockTree,
    payment_index: u32,
) -> Result<InclusionProof> {
    let (chunk_index, offset) =
        (payment_index / CHUNK_PAYMENT_COUNT, (payment_index % CHUNK_PAYMENT_COUNT) as usize);
    let Chunk { payments, outcomes, leaves } = read_chunk(directory, file, chunk_index)?;
    let (header, leaf) = (&file.summary.header, leaves[offset]);
    let mut merkle_branch = merkle::build_branch(leaves, offset);
    merkle_branch.extend(tree.upper_tree.get_branch(chunk_index as usize));
    // The root serves as the checksum of the chunk.
    let leaf_count = header.payment_count as usize;
    if !merkle::verify_branch(
        leaf,
        payment_index as usize,
        leaf_count,
        &merkle_branch,
        header.payments_root,
    ) {
        return Err(create_mismatch_error(file));
    }
    Ok(InclusionProof {
        payment: payments[offset],
        outcome: outcomes[offset],
        payment_index,
        merkle_branch,
    })
}

fn create_mismatch_error(file: &BlockFile) -> StorageError {
    StorageError::from_corruption(
        file.file.get_path(),
        "its payments do not match payments_root".into(),
    )
}
