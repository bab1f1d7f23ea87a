//! From batches to a block's manifest, and back.
//!
//! A manifest names whole batches. The body is their concatenation in the order of their names,
//! without the payments that the block may not hold, so duplicates and expired payments need no
//! encoding.

use std::sync::Arc;

use rand::Rng as _;
use slotfin_ledger::{BlockError, ExecutedBlock, Ledger, PreparedPayment};
use slotfin_types::{BlockHeader, Hash, NodeIndex, Outgoing, Slot, UnixMs};
use ssz::Encode as _;

use super::message::{BatchId, BatchRange, decode_manifest, iter_batch_ids};
use super::store::Batch;
use super::{PaymentPool, PoolState};

/// A manifest's missing batch is requested again after this time.
const MANIFEST_RETRY_MS: u64 = 100;
/// The expected number of nodes that ask the proposer, and not a random peer, in one attempt.
const PROPOSER_REQUESTER_COUNT: usize = 64;
/// Bounds a manifest to 224 KiB, however fragmented the names of the batches are.
const MAX_MANIFEST_RANGES: usize = 16_384;

/// The result of [`PaymentPool::resolve_manifest`].
pub enum Resolution {
    /// The pool holds every batch.
    Ready(Candidates),
    /// Batches are missing. The caller sends these requests and tries again.
    Missing(Vec<Outgoing>),
    /// The manifest cannot describe the header's body.
    Malformed,
}

struct CandidateBatch {
    id: BatchId,
    arrival_number: u64,
    payments: Arc<Vec<PreparedPayment>>,
}

impl CandidateBatch {
    fn new(id: BatchId, batch: &Batch) -> Self {
        Self { id, arrival_number: batch.arrival_number, payments: batch.payments.clone() }
    }
}

/// Batches of verified payments, in the order of their names, from which a body is derived.
#[derive(Default)]
pub struct Candidates(Vec<CandidateBatch>);

impl Candidates {
    /// The payments of each batch, for [`Ledger::import_candidates`].
    pub fn to_groups(&self) -> Vec<&[PreparedPayment]> {
        self.0.iter().map(|batch| batch.payments.as_slice()).collect()
    }

    /// Keeps the oldest batches that fit in a block of `max_count` payments and in a manifest.
    fn select_oldest(
        &mut self,
        max_count: usize,
        is_includable: impl Fn(&PreparedPayment) -> bool,
    ) {
        let total_count: usize = self.0.iter().map(|batch| batch.payments.len()).sum();
        if total_count <= max_count && self.0.len() <= MAX_MANIFEST_RANGES {
            return;
        }
        self.0.sort_unstable_by_key(|batch| batch.arrival_number);
        let (mut payment_count, mut range_count) = (0, 0);
        let mut selected_ids = std::collections::BTreeSet::new();
        self.0.retain(|batch| {
            if payment_count >= max_count || range_count >= MAX_MANIFEST_RANGES {
                return false;
            }
            let count = batch.payments.iter().filter(|prepared| is_includable(prepared)).count();
            payment_count += count;
            let is_selected = count > 0 && payment_count <= max_count;
            if is_selected {
                range_count += usize::from(!selected_ids.contains(&batch.id.get_previous()));
                selected_ids.insert(batch.id);
            }
            is_selected
        });
        self.0.sort_unstable_by_key(|batch| batch.id);
    }
}

impl PaymentPool {
    /// Builds and imports a block of at most `max_count` payments from the oldest batches. Returns
    /// it with its manifest.
    pub fn build_block(
        &self,
        ledger: &mut Ledger,
        slot: Slot,
        proposer: NodeIndex,
        parent_root: Hash,
        max_count: usize,
    ) -> Result<(ExecutedBlock, Vec<u8>), BlockError> {
        let mut candidates = self.list_batches();
        let (executed, used_groups) =
            ledger.build_block(slot, proposer, parent_root, max_count, |is_includable| {
                candidates.select_oldest(
                    max_count.min(self.0.setup.spec.genesis.max_block_payments as usize),
                    is_includable,
                );
                candidates.to_groups()
            })?;
        Ok((executed, self.create_manifest(slot, &candidates, &used_groups)))
    }

    fn list_batches(&self) -> Candidates {
        let store = &self.lock_pool().store;
        let batches =
            store.keys.iter().map(|(id, key)| CandidateBatch::new(*id, &store.batches[*key]));
        Candidates(batches.collect())
    }

    fn create_manifest(&self, slot: Slot, batches: &Candidates, used: &[bool]) -> Vec<u8> {
        let used_batches = batches.0.iter().zip(used).filter(|(_, is_used)| **is_used);
        let ranges = BatchRange::from_ids(used_batches.map(|(batch, _)| batch.id));
        self.lock_pool().propose_batches(slot, &ranges);
        ranges.as_ssz_bytes()
    }

    /// Looks up the batches of a proposed block, and requests the missing ones.
    pub fn resolve_manifest(
        &self,
        now: UnixMs,
        header: &BlockHeader,
        manifest: &[u8],
    ) -> Resolution {
        let Some(ranges) = decode_manifest(manifest, header.payment_count) else {
            return Resolution::Malformed;
        };
        let mut pool = self.lock_pool();
        let missing_ids = pool.find_missing_batches(iter_batch_ids(&ranges));
        if missing_ids.is_empty() {
            return Resolution::Ready(pool.propose_batches(header.slot, &ranges));
        }
        let holder = pool.choose_holder(header.proposer);
        let request =
            holder.and_then(|peer| pool.request_batches(now, peer, missing_ids, MANIFEST_RETRY_MS));
        Resolution::Missing(Vec::from_iter(request))
    }
}

impl PoolState {
    /// Takes the held batches among `ranges` out of the backlog until `slot` is decided.
    fn propose_batches(&mut self, slot: Slot, ranges: &[BatchRange]) -> Candidates {
        let entries = ranges.iter().flat_map(|range| self.store.keys.range(range.to_bounds()));
        let entries: Vec<_> = entries.map(|(id, key)| (*id, *key)).collect();
        let batches = entries.into_iter().map(|(id, key)| {
            self.store.mark_proposed(key, slot);
            CandidateBatch::new(id, &self.store.batches[key])
        });
        Candidates(batches.collect())
    }

    fn choose_holder(&mut self, proposer: NodeIndex) -> Option<NodeIndex> {
        let rank = self.rng.random_range(0..self.spec.membership.node_count());
        match rank < PROPOSER_REQUESTER_COUNT && proposer != self.node {
            true => Some(proposer),
            false => self.choose_peer(),
        }
    }
}
