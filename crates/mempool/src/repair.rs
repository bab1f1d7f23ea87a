//! Announce-and-pull repair. Each node periodically tells one random peer which batches it holds,
//! so a batch that reached any live node reaches all, whatever happened to its origin or relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng as _;
use slotfin_ledger::PreparedPayment;
use slotfin_types::{NodeIndex, Outgoing, Slot, UnixMs};

use super::PoolState;
use super::message::{BatchId, BatchRange, PoolMessage, iter_batch_ids};

/// A younger batch is not announced, because it is probably still in transit.
const MIN_ANNOUNCED_AGE_MS: u64 = 400;
const MAX_ANNOUNCED_RANGES: usize = 256;
/// The largest number of batches considered in one announcement.
const MAX_ANNOUNCED_BATCHES: usize = 16_384;
/// The largest number of batches in one request.
pub(super) const MAX_REQUESTED_BATCHES: usize = 4_096;
/// An announced batch is requested again after this time.
const ANNOUNCED_RETRY_MS: u64 = 500;
/// A request is forgotten after this time, and its answer is then dropped.
const REQUEST_TIMEOUT_MS: u64 = 2_000;
const MAX_OPEN_REQUESTS: usize = 65_536;
/// A peer's further announcements and requests in a slot are ignored.
const MAX_MESSAGES_PER_SLOT: u32 = 64;

/// What one peer has used in the current slot.
#[derive(Default)]
struct PeerUsage {
    message_count: u32,
    served_payment_count: usize,
}

#[derive(Default)]
pub(super) struct RepairState {
    request_times: BTreeMap<BatchId, UnixMs>,
    usage_slot: Slot,
    usage: BTreeMap<NodeIndex, PeerUsage>,
}

impl RepairState {
    pub fn is_requested(&self, id: &BatchId) -> bool {
        self.request_times.contains_key(id)
    }

    pub fn complete_request(&mut self, id: &BatchId) {
        self.request_times.remove(id);
    }

    pub fn expire_requests(&mut self, now: UnixMs) {
        self.request_times.retain(|_, time| now.abs_diff(*time) < REQUEST_TIMEOUT_MS);
    }

    /// `None` if `peer` has exceeded its message quota.
    fn count_message(&mut self, slot: Slot, peer: NodeIndex) -> Option<&mut PeerUsage> {
        if std::mem::replace(&mut self.usage_slot, slot) != slot {
            self.usage.clear();
        }
        let usage = self.usage.entry(peer).or_default();
        usage.message_count += 1;
        (usage.message_count <= MAX_MESSAGES_PER_SLOT).then_some(usage)
    }
}

impl PoolState {
    pub(super) fn choose_peer(&mut self) -> Option<NodeIndex> {
        let rank = self.rng.random_range(0..self.peers.len().max(1));
        self.peers.find_nth(rank).map(|peer| NodeIndex(peer as u32))
    }

    pub(super) fn create_announcement(&mut self, now: UnixMs) -> Option<Outgoing> {
        let slot = self.spec.clock.get_slot(now);
        let ids = self.store.keys.iter().filter(|(_, key)| {
            let batch = &self.store.batches[**key];
            now.abs_diff(batch.arrival.time) >= MIN_ANNOUNCED_AGE_MS
                && batch.proposed_slot.is_none_or(|proposed_slot| proposed_slot < slot)
        });
        let mut ranges = BatchRange::from_ids(ids.map(|(id, _)| *id));
        // A random start lets successive announcements cover all ranges despite the limits.
        let first_index = self.rng.random_range(0..=ranges.len().checked_sub(1)?);
        ranges.rotate_left(first_index);
        ranges.truncate(MAX_ANNOUNCED_RANGES);
        Some(Outgoing::to_node(self.choose_peer()?, PoolMessage::Announce(ranges).to_packet(slot)))
    }

    pub(super) fn handle_announcement(
        &mut self,
        now: UnixMs,
        sender: NodeIndex,
        ranges: &[BatchRange],
    ) -> Option<Outgoing> {
        self.repair.count_message(self.spec.clock.get_slot(now), sender)?;
        // Half of the request table is reserved for manifests.
        if !self.has_memory_for(sender) || self.repair.request_times.len() > MAX_OPEN_REQUESTS / 2 {
            return None;
        }
        let ids = iter_batch_ids(ranges).take(MAX_ANNOUNCED_BATCHES);
        let missing_ids = self.find_missing_batches(ids);
        self.request_batches(now, sender, missing_ids, ANNOUNCED_RETRY_MS)
    }

    pub(super) fn find_missing_batches(&self, ids: impl Iterator<Item = BatchId>) -> Vec<BatchId> {
        ids.filter(|id| self.store.is_missing(id)).take(MAX_REQUESTED_BATCHES).collect()
    }

    /// Requests those of `ids` that were not requested in the last `retry_ms`.
    pub(super) fn request_batches(
        &mut self,
        now: UnixMs,
        peer: NodeIndex,
        mut ids: Vec<BatchId>,
        retry_ms: u64,
    ) -> Option<Outgoing> {
        let request_times = &mut self.repair.request_times;
        ids.retain(|id| request_times.get(id).is_none_or(|time| now.abs_diff(*time) >= retry_ms));
        if ids.is_empty() || request_times.len() >= MAX_OPEN_REQUESTS {
            return None;
        }
        request_times.extend(ids.iter().map(|id| (*id, now)));
        self.counters.requested_batches += ids.len() as u64;
        let request = PoolMessage::Request(BatchRange::from_ids(ids));
        Some(Outgoing::to_node(peer, request.to_packet(self.spec.clock.get_slot(now))))
    }

    /// The held batches among `ranges`, up to two blocks of payments for each peer and slot.
    pub(super) fn find_requested_batches(
        &mut self,
        slot: Slot,
        peer: NodeIndex,
        ranges: &[BatchRange],
    ) -> Vec<(BatchId, Arc<Vec<PreparedPayment>>)> {
        let max_payment_count = 2 * self.get_block_capacity();
        let Some(usage) = self.repair.count_message(slot, peer) else { return Vec::new() };
        ranges
            .iter()
            .flat_map(|range| self.store.keys.range(range.to_bounds()))
            .map(|(id, key)| (*id, self.store.batches[*key].payments.clone()))
            .take(MAX_REQUESTED_BATCHES)
            .take_while(|(_, payments)| {
                usage.served_payment_count += payments.len();
                usage.served_payment_count <= max_payment_count
            })
            .collect()
    }
}
