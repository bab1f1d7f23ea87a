//! Admission control (R15) and the pool's memory bounds. Admission scales with the adaptive block
//! limit, and memory with `max_block_payments`.

use slotfin_ledger::{KeyedHasher, KeyedMap};
use slotfin_types::{AccountKey, NodeIndex, Slot, UnixMs};

use super::PoolState;
use super::refusal::{ClientId, FinalityLoss, Overload};
use super::store::PAYMENT_BYTES;

/// The largest clock lag that the protocol promises with a connected quorum.
const MAX_LAG_SLOTS: u64 = 3;
/// A shorter loss of the quorum is taken for a false suspicion.
const QUORUM_LOSS_TIMEOUT_MS: u64 = 250;

/// Counts this node's admissions by sender and by client. The counts halve at each slot.
pub(super) struct RecentAdmissions {
    slot: Slot,
    /// Keyed by the hash of the sender's key.
    senders: KeyedMap<u64, u32>,
    clients: KeyedMap<u64, u32>,
    total_count: usize,
}

impl RecentAdmissions {
    pub fn new(hasher: KeyedHasher) -> Self {
        let senders = KeyedMap::with_hasher(hasher);
        Self { slot: Slot(0), clients: senders.clone(), senders, total_count: 0 }
    }

    pub fn decay_counts(&mut self, slot: Slot) {
        if std::mem::replace(&mut self.slot, slot) != slot {
            for counts in [&mut self.senders, &mut self.clients] {
                counts.retain(|_, count| {
                    *count /= 2;
                    *count > 0
                });
            }
            self.total_count /= 2;
        }
    }

    pub fn record_admission(&mut self, sender: &AccountKey, client: ClientId) {
        *self.senders.entry(self.hash_sender(sender)).or_default() += 1;
        *self.clients.entry(client.0).or_default() += 1;
        self.total_count += 1;
    }

    fn hash_sender(&self, sender: &AccountKey) -> u64 {
        self.senders.hasher().hash_one(sender)
    }

    fn get_sender_count(&self, sender: &AccountKey) -> usize {
        self.senders.get(&self.hash_sender(sender)).map_or(0, |count| *count as usize)
    }

    /// Whether `client` is above an equal share, with one share reserved for a new client.
    fn exceeds_client_share(&self, client: ClientId) -> bool {
        let share = self.total_count / (self.clients.len() + 1);
        self.clients.get(&client.0).is_some_and(|count| *count as usize > share)
    }
}

impl PoolState {
    pub(super) fn get_block_capacity(&self) -> usize {
        self.spec.genesis.max_block_payments as usize
    }

    /// The memory of one full block's payments, with a floor for chains of very small blocks.
    fn get_block_bytes(&self) -> usize {
        self.get_block_capacity().max(1_024) * PAYMENT_BYTES
    }

    pub(super) fn check_finality(&self, now: UnixMs) -> Result<(), FinalityLoss> {
        let (checkpoint_slot, current_slot) = (self.checkpoint_slot, self.spec.clock.get_slot(now));
        // A checkpoint far ahead means that the clock is wrong, and with it the expiry checks.
        if checkpoint_slot.0.abs_diff(current_slot.0) > MAX_LAG_SLOTS {
            return Err(FinalityLoss::Lag { checkpoint_slot, current_slot });
        }
        match self.quorum_loss_time {
            Some(time) if now.abs_diff(time) >= QUORUM_LOSS_TIMEOUT_MS => {
                Err(FinalityLoss::NoQuorum)
            }
            _ => Ok(()),
        }
    }

    /// Lowers the block limit when one more slot without finality would break the lag promise.
    pub(super) fn adapt_to_lag(&mut self, now: UnixMs) {
        let slot = self.spec.clock.get_slot(now);
        if slot == self.checkpoint_slot + MAX_LAG_SLOTS && self.quorum_loss_time.is_none() {
            self.block_limit.record_lag(slot, self.store.pending_count - self.store.waiting_count);
        }
    }

    /// As the backlog passes 1, 1.25 and 1.5 blocks, refuses busy senders, then busy clients, then
    /// everybody. The capacity between the thresholds is thus reserved for the less busy.
    pub(super) fn check_load(&self, sender: &AccountKey, client: ClientId) -> Result<(), Overload> {
        let max_sender_count = (self.block_limit.get_payment_count() / 4_096).max(4);
        if self.has_backlog_of(4) && self.recent.get_sender_count(sender) >= max_sender_count {
            return Err(Overload::SenderShare);
        }
        let is_limited = !self.is_within_reserve(self.node);
        if !self.has_memory_for(self.node) || (is_limited && self.has_backlog_of(6)) {
            Err(Overload::Backlog)
        } else if is_limited && self.has_backlog_of(5) && self.recent.exceeds_client_share(client) {
            Err(Overload::ClientShare)
        } else {
            Ok(())
        }
    }

    /// From half a block of pending payments on, refuses one that may expire before its turn.
    pub(super) fn check_expiry_margin(
        &self,
        now: UnixMs,
        expiry_slot: Slot,
    ) -> Result<(), Overload> {
        let (pending_count, limit) =
            (self.store.pending_count, self.block_limit.get_payment_count());
        let last_slot = self.spec.clock.get_slot(now) + 1 + (pending_count / limit) as u64;
        match 2 * pending_count >= limit && expiry_slot < last_slot {
            true => Err(Overload::Expiry),
            false => Ok(()),
        }
    }

    /// The backlog is the waiting payments, plus those in unfinalized blocks beyond 1.5 blocks.
    fn has_backlog_of(&self, block_quarters: usize) -> bool {
        let capacity = self.block_limit.get_payment_count();
        let excess_count = self.store.pending_count.saturating_sub(capacity * 3 / 2);
        4 * self.store.waiting_count.max(excess_count) >= block_quarters * capacity
    }

    /// The nodes share half a block that the others' traffic cannot use, so that a flood at one
    /// node, or from one node, does not close them all.
    fn is_within_reserve(&self, source: NodeIndex) -> bool {
        let reserved_bytes = self.block_limit.get_payment_count() * PAYMENT_BYTES / 2;
        self.store.get_source_bytes(source) <= reserved_bytes / self.spec.membership.node_count()
    }

    /// An honest node admits at most 3 blocks of payments, and all together at most 3.5.
    pub(super) fn has_memory_for(&self, source: NodeIndex) -> bool {
        let block_bytes = self.get_block_bytes();
        let max_block_count = if self.is_within_reserve(source) { 6 } else { 5 };
        self.store.get_source_bytes(source) < block_bytes * 7 / 2
            && self.store.stored_bytes < block_bytes * max_block_count
    }
}
