//! From batches to a block's manifest and back, and what the chain tells the pool about blocks.
//!
//! A manifest names batches, or their first payments. The body is their concatenation in the order of their positions,
//! without the payments that the block may not hold, so duplicates and expired payments need no
//! encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use parking_lot::MutexGuard;
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{BlockError, ExecutedBlock, FinalizedState, Ledger, PreparedPayment};
use slotfin_types::{BlockHeader, Hash, Outgoing, Slot, UnixMs, hash_parts};
use ssz::Encode as _;

use super::{PaymentPool, PoolParts};
use crate::availability::Availability;
use crate::sealer::compute_batch_capacity;
use crate::selection::{BlockBudget, Candidate};
use crate::store::{Batch, BatchKey, SealedBatch};
use crate::wire::{BatchRange, Manifest, Position};

/// The expected number of nodes that ask the proposer first for a missing batch.
const PROPOSER_REQUESTER_COUNT: usize = 64;
/// The number of missing batches of one manifest that are requested at a time.
const MAX_MISSING_POSITIONS: usize = 8_192;
/// An acknowledgement takes the lock several times, so each wait for it must be short.
const REMOVALS_PER_LOCK: usize = 1_024;
/// Larger blocks are removed in chunks of this size. They mean a heavy load, under which each
/// release of the lock makes the chain wait for threads of lower priority.
const LARGE_BLOCK_PAYMENTS: usize = 65_536;

/// The result of [`PaymentPool::resolve_manifest`].
pub enum Resolution {
    /// The pool holds every batch.
    Ready(Candidates),
    /// Batches are missing. The caller sends the requests and tries again.
    Missing {
        /// The requests that are due.
        requests: Vec<Outgoing>,
        /// Whether earlier requests are being answered at a useful rate.
        is_arriving: bool,
    },
    /// The manifest cannot describe the header's body.
    Malformed,
}

/// Batches of verified payments, in the order of their positions, from which a body is derived.
pub struct Candidates(Vec<BatchPart>);

/// Consecutive payments of a batch.
struct BatchPart {
    batch: SealedBatch,
    offsets: Range<usize>,
}

impl BatchPart {
    fn as_slice(&self) -> &[PreparedPayment] {
        &self.batch.payments[self.offsets.clone()]
    }
}

/// Orders `parts` by position, and joins those of each batch into one that starts at offset 0.
fn join_prefixes(mut parts: Vec<BatchPart>) -> Vec<BatchPart> {
    parts.sort_by_cached_key(|part| (part.batch.seal.header.position, part.offsets.start));
    parts.dedup_by(|next, previous| {
        let is_same_batch = next.batch.seal.id == previous.batch.seal.id;
        if is_same_batch && next.offsets.start == previous.offsets.end {
            previous.offsets.end = next.offsets.end;
        }
        is_same_batch
    });
    parts.retain(|part| part.offsets.start == 0);
    parts
}

impl Candidates {
    /// The payments of each batch, for [`Ledger::import_candidates`].
    pub fn to_groups(&self) -> Vec<&[PreparedPayment]> {
        self.0.iter().map(BatchPart::as_slice).collect()
    }
}

impl PaymentPool {
    /// Builds and imports this node's block of `slot`, and returns it with its manifest. A block
    /// that is built late in its slot is smaller.
    pub fn build_block(
        &self,
        now: UnixMs,
        ledger: &mut Ledger,
        slot: Slot,
        parent_root: Hash,
    ) -> Result<(ExecutedBlock, Vec<u8>), BlockError> {
        let (spec, node) = (self.get_spec(), self.0.node);
        let max_count = self.get_block_limit_at(now, slot);
        let budget = BlockBudget { max_count, block_limit: self.get_block_limit() };
        let mut candidates = self.lock_pool().list_candidates(now);
        let mut selected = Candidates(Vec::new());
        let select_groups = |is_includable: &dyn Fn(&PreparedPayment) -> bool| {
            if !budget.has_capacity_for(&candidates) {
                for Candidate { batch, payment_count, .. } in &mut candidates {
                    *payment_count =
                        batch.as_slice().iter().filter(|copy| is_includable(copy)).count();
                }
                let decided = candidates.extract_if(.., |candidate| candidate.payment_count == 0);
                selected.0.extend(decided.map(|candidate| candidate.batch));
                budget.select_batches(&spec.membership, &mut candidates);
            }
            selected.0.extend(candidates.into_iter().map(|candidate| candidate.batch));
            selected.0 = join_prefixes(std::mem::take(&mut selected.0));
            selected.to_groups()
        };
        let (executed, is_used) =
            ledger.build_block(slot, node, parent_root, max_count, select_groups)?;

        let used = selected.0.iter().zip(&is_used).filter(|(_, is_used)| **is_used);
        let prefixes = (0..).zip(used.clone()).filter_map(|(index, (part, _))| {
            (part.offsets.end < part.batch.payments.len())
                .then_some((index, part.offsets.end as u16))
        });
        let (seals, mut pool) = (used.map(|(part, _)| &part.batch.seal), self.lock_pool());
        pool.block_limit.record_proposal(slot, executed.ids.len());
        for seal in seals.clone() {
            if let Some(key) = pool.store.find_batch(&seal.id).map(|batch| batch.handle.key) {
                pool.store.mark_proposed(key, slot);
            }
        }
        let manifest =
            Manifest { ranges: BatchRange::from_seals(seals), prefixes: prefixes.collect() };
        Ok((executed, manifest.as_ssz_bytes()))
    }

    /// Looks up the batches of a proposed block, and requests the missing ones.
    pub fn resolve_manifest(
        &self,
        now: UnixMs,
        header: &BlockHeader,
        manifest: &[u8],
    ) -> Resolution {
        let Some(Manifest { ranges, prefixes }) = Manifest::decode(manifest, header.payment_count)
        else {
            return Resolution::Malformed;
        };
        let mut pool = self.lock_pool();
        let (keys, missing_positions) = pool.resolve_ranges(&ranges);
        if !missing_positions.is_empty() {
            return pool.request_proposed(now, header, &missing_positions);
        }
        let held_count: usize = keys.iter().map(|key| pool.store[*key].pending_count).sum();
        pool.block_limit
            .record_proposal(header.slot, held_count.min(header.payment_count as usize));
        keys.iter().for_each(|key| pool.store.mark_proposed(*key, header.slot));
        let batches = keys.into_iter().filter_map(|key| pool.store[key].share_contents());
        let mut parts = Vec::from_iter(
            batches.map(|batch| BatchPart { offsets: 0..batch.payments.len(), batch }),
        );
        for (index, payment_count) in prefixes {
            let offsets = &mut parts[index as usize].offsets;
            offsets.end = offsets.end.min(payment_count.into());
        }
        Resolution::Ready(Candidates(parts))
    }

    /// Whether an imported block is under half of this node's limit, and yet omits a payment that a
    /// quorum reported well before the block's slot. Limits differ between nodes, hence the half.
    pub fn omits_payments(&self, now: UnixMs, ledger: &Ledger, executed: &ExecutedBlock) -> bool {
        let header = &executed.block.header;
        if 2 * header.payment_count as usize >= self.get_block_limit_at(now, header.slot) {
            return false;
        }
        let pool = self.lock_pool();
        let is_expected = |batch: &&Batch| pool.is_expected_in_block(batch, header.slot);
        let expected = Vec::from_iter(
            pool.store.iter_retained().filter(is_expected).map(|batch| batch.payments.clone()),
        );
        drop(pool);
        ledger
            .omits_any_payment(&executed.root, expected.iter().flat_map(|payments| payments.iter()))
    }

    /// Removes a finalized block's payments, and those that expire with it. Call it after
    /// `Ledger::finalize_block`, and only once status queries see the block: a payment is then
    /// never `unknown` between `pending` and its terminal status.
    pub fn remove_finalized(&self, executed: &ExecutedBlock) {
        let mut pool = self.lock_pool();
        let is_large = executed.ids.len() > LARGE_BLOCK_PAYMENTS;
        let chunk_size = if is_large { LARGE_BLOCK_PAYMENTS } else { REMOVALS_PER_LOCK };
        for ids in executed.ids.chunks(chunk_size) {
            ids.iter().for_each(|id| pool.store.remove_payment(id));
            MutexGuard::bump(&mut pool);
        }
        pool.sweep_batches(&self.0.state.lock_state(), executed.block.header.slot);
        pool.record_finalized_block(executed.block.header.slot, executed.ids.len());
    }

    /// Removes the payments that the finalized state has decided, after `Ledger::apply_difference`.
    pub fn rescan_state(&self) {
        self.with_pool_and_state(|pool, state| {
            pool.store.remove_terminal(|id| state.is_terminal(id));
            pool.sweep_batches(state, state.get_header().slot);
        });
    }

    /// Adapts the block limit to the time that a block of `payment_count` payments took from the
    /// start of its execution until it was durable.
    pub fn record_block_processing(&self, payment_count: usize, duration_ms: u64) {
        self.lock_pool().block_limit.record_processing(payment_count, duration_ms);
    }

    /// The largest number of payments for a block that this node builds on time.
    pub fn get_block_limit(&self) -> usize {
        self.lock_pool().block_limit.get_payment_count()
    }

    fn get_block_limit_at(&self, now: UnixMs, slot: Slot) -> usize {
        let delay_ms = now.saturating_sub(self.0.clock.get_slot_start(slot));
        self.lock_pool().block_limit.get_delayed_payment_count(delay_ms)
    }

    /// Sets the slot of the latest finalized checkpoint, from which admission derives the lag.
    pub fn set_finalized_checkpoint(&self, checkpoint_slot: Slot) {
        self.lock_pool().admission.set_checkpoint_slot(checkpoint_slot);
    }
}

impl PoolParts {
    /// The batches that this node would propose, oldest first.
    ///
    /// Voters must fetch what they lack before they vote. A batch that is not yet reported widely is
    /// therefore omitted if an earlier one of its origin never spread, or if it is this node's own
    /// and may still be in the send queue. A replicated one may be acknowledged, so it is kept,
    /// unless this node cannot deliver even its own batches and so could not serve the voters.
    fn list_candidates(&mut self, now: UnixMs) -> Vec<Candidate<BatchPart>> {
        self.retry_unresolved_ranges(now);
        let mut batches = Vec::from_iter(self.store.iter_retained());
        batches.retain(|batch| !batch.status.has_unknown_sender);
        batches.sort_by_cached_key(|batch| batch.handle);
        let mut owner_counts = BTreeMap::new();
        batches.retain(|batch| {
            !self.penalties.is_faulty(batch.owner) || {
                let count = owner_counts.entry(batch.owner).or_insert(0);
                std::mem::replace(count, *count + batch.pending_count)
                    < self.get_reserved_count(batch.owner)
            }
        });
        let stalled = batches.iter().filter(|batch| {
            batch.status.availability == Availability::Stalled && batch.proposed_slot.is_none()
        });
        let is_uplink_stalled =
            self.window.is_stalled(now, self.spec.clock.timing.replication_timeout_ms());
        let stalled_owners = BTreeSet::from_iter(stalled.map(|batch| batch.owner));
        // A batch may have been sealed under a larger `max_block_payments`.
        let (part_size, mut candidates) = (compute_batch_capacity(&self.spec), Vec::new());
        for batch in batches {
            let is_widely_held = self.availability.is_widely_held(now, &batch.status);
            let is_suspect = !self.is_batch_replicated(batch)
                && (self.is_own(batch) || stalled_owners.contains(&batch.owner));
            let (owner, payment_count) = (batch.owner, batch.payments.len());
            if (is_widely_held || !(is_suspect || is_uplink_stalled))
                && let Some(batch) = batch.share_contents()
            {
                candidates.extend((0..payment_count).step_by(part_size).map(|start| {
                    let offsets = start..payment_count.min(start + part_size);
                    let payment_count = offsets.len();
                    let batch = BatchPart { batch: batch.clone(), offsets };
                    Candidate { batch, owner, payment_count, is_widely_held }
                }));
            }
        }
        candidates
    }

    /// The held batches of `ranges`, and the positions to request. Both ascend.
    fn resolve_ranges(&self, ranges: &[BatchRange]) -> (Vec<BatchKey>, Vec<Position>) {
        let (mut keys, mut missing_positions) = (Vec::new(), Vec::new());
        let is_held = |position| self.store.iter_at(position).next().is_some();
        for range in ranges {
            let (range_keys, remainder) = self.store.resolve_range(*range);
            keys.extend(range_keys.into_iter().rev());
            if let Some(remainder) = remainder {
                // After one conflicting batch, the held predecessors probably conflict too.
                let has_conflict = is_held(remainder.last);
                let positions = remainder
                    .iter_positions()
                    .filter(|position| has_conflict || !is_held(*position));
                missing_positions
                    .extend(positions.take(MAX_MISSING_POSITIONS - missing_positions.len()));
            }
        }
        (keys, missing_positions)
    }

    /// Only the proposer certainly holds the batches, but in a large network it cannot serve all.
    fn request_proposed(
        &mut self,
        now: UnixMs,
        header: &BlockHeader,
        positions: &[Position],
    ) -> Resolution {
        // Repeated calls for one block choose the same holders.
        let seed = hash_parts(&[&header.compute_root().0, &self.node.0.to_le_bytes()]);
        let mut rng = ChaCha8Rng::from_seed(seed.0);
        let mut holders = Vec::from_iter((0..2).filter_map(|_| self.peers.choose_peer(&mut rng)));
        let rank = rng.random_range(0..self.spec.membership.node_count());
        if header.proposer != self.node {
            let index = usize::from(rank >= PROPOSER_REQUESTER_COUNT).min(holders.len());
            holders.insert(index, header.proposer);
        }
        for position in positions {
            self.proposed.add_position(now, header.slot, *position, &holders);
        }
        let is_usable = |position, peer| !self.links.is_request_futile(now, position, peer);
        let requests = self.proposed.poll_requests(now, header.slot, positions, is_usable);
        let is_arriving = self.proposed.is_arriving(now, header.slot)
            || positions
                .iter()
                .any(|position| !holders.iter().any(|peer| is_usable(*position, *peer)));
        let requests = self.address_requests(self.spec.clock.get_slot(now), requests);
        Resolution::Missing { requests, is_arriving }
    }

    fn record_finalized_block(&mut self, slot: Slot, payment_count: usize) {
        let remaining =
            self.store.iter_retained().filter(|batch| self.is_expected_in_block(batch, slot));
        let remaining_count = remaining.map(|batch| batch.pending_count).sum();
        let max_block_payments = self.spec.set.parameters.max_block_payments as usize;
        self.drain_rate.record_block(slot, payment_count, remaining_count, max_block_payments);
        self.block_limit.record_finalized(slot, payment_count);
    }

    /// Whether an honest proposer of `slot` with capacity left would include `batch`.
    fn is_expected_in_block(&self, batch: &Batch, slot: Slot) -> bool {
        let clock = self.spec.clock;
        let cutoff_time =
            clock.get_slot_start(slot).saturating_sub(clock.timing.inclusion_margin_ms());
        matches!(batch.status.availability, Availability::Quorum(time) if time <= cutoff_time)
            && !self.penalties.is_faulty(batch.owner)
            && !batch.status.has_unknown_sender
    }

    fn sweep_batches(&mut self, state: &FinalizedState, slot: Slot) {
        self.store.sweep_batches(slot, |id| state.is_terminal(id));
        self.commit.retain_batches(|handle| self.store.get_batch(*handle).is_some());
        self.window.retain_batches(|handle| self.store.get_batch(*handle).is_some());
        // An honest origin may have finalized the sender's account before this node.
        let funded = self.store.iter_retained().filter(|batch| {
            batch.status.has_unknown_sender
                && batch.payments.iter().all(|copy| state.has_sender(copy))
        });
        for key in Vec::from_iter(funded.map(|batch| batch.handle.key)) {
            self.store.get_status_mut(key).has_unknown_sender = false;
        }
        // It cannot have finalized a block of a slot that began after the batch arrived.
        self.finalized_slot = slot;
        let slot_start = self.spec.clock.get_slot_start(slot);
        let unfunded = self.store.iter_retained().filter(|Batch { status, .. }| {
            status.has_unknown_sender && status.arrival_time < slot_start
        });
        self.penalties.set_faulty_owners(slot, unfunded.map(|batch| batch.owner).collect());
    }
}
