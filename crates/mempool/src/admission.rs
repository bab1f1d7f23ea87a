//! Admission control (R15): refuses submissions without finality and under a backlog.

use slotfin_ledger::{KeyedHasher, KeyedMap};
use slotfin_types::{AccountKey, Slot, UnixMs};

use crate::refusal::{ClientId, FinalityLoss, Overload};

/// The largest clock lag that the protocol promises with a connected quorum.
pub(crate) const MAX_LAG_SLOTS: u64 = 3;
/// A shorter loss of the quorum is assumed to be a false suspicion.
const QUORUM_LOSS_TIMEOUT_MS: u64 = 250;

/// The backlogs, in blocks, from which busy senders, busy clients and everybody are refused. The
/// capacity between the thresholds is thus reserved for the less busy.
const SENDER_THRESHOLD_BLOCKS: f64 = 1.0;
const CLIENT_THRESHOLD_BLOCKS: f64 = 1.25;
const FULL_THRESHOLD_BLOCKS: f64 = 1.5;
/// The payments in unfinalized blocks count toward the backlog above this many blocks.
const UNFINALIZED_ALLOWANCE_BLOCKS: f64 = 1.5;
/// The part of each block that is shared by stake. A node within its share of it refuses nobody for
/// the backlog, because the next block takes its payments whatever the others send.
pub(crate) const RESERVED_BLOCKS: f64 = 0.5;
/// A sender is busy with this fraction of a block in recent admissions.
const BUSY_SENDER_DIVISOR: usize = 4_096;
const MIN_BUSY_SENDER_COUNT: usize = 4;

/// The pool's payments, without those that no honest proposer would take.
pub(crate) struct Backlog {
    pub block_limit: usize,
    pub pending_count: usize,
    /// The pending payments that no block holds.
    pub waiting_count: usize,
    /// The waiting payments that this node admitted.
    pub own_waiting_count: usize,
    /// This node's fraction of shared resources.
    pub own_share: f64,
}

impl Backlog {
    fn to_blocks(&self, payment_count: usize) -> f64 {
        payment_count as f64 / self.block_limit as f64
    }

    fn is_within_share(&self) -> bool {
        self.to_blocks(self.own_waiting_count) < self.own_share * RESERVED_BLOCKS
    }

    fn count_blocks(&self) -> f64 {
        let excess_blocks = self.to_blocks(self.pending_count) - UNFINALIZED_ALLOWANCE_BLOCKS;
        self.to_blocks(self.waiting_count).max(excess_blocks)
    }

    /// From half a block of pending payments on, refuses one that may expire before its block.
    pub fn check_expiry_margin(&self, slot: Slot, expiry_slot: Slot) -> Result<(), Overload> {
        let pending_blocks = self.to_blocks(self.pending_count);
        let earlier_blocks = if self.is_within_share() { 0 } else { pending_blocks as u64 };
        match pending_blocks >= 0.5 && expiry_slot < slot + 1 + earlier_blocks {
            true => Err(Overload::Expiry),
            false => Ok(()),
        }
    }
}

pub(crate) struct AdmissionControl {
    checkpoint_slot: Slot,
    quorum_loss_time: Option<UnixMs>,
    /// Recent admissions by the hash of the sender's key. All counts halve at each slot.
    sender_counts: KeyedMap<u64, u32>,
    client_counts: KeyedMap<u64, u32>,
    total_count: usize,
    decay_slot: Slot,
}

impl AdmissionControl {
    pub fn new(hasher: KeyedHasher, checkpoint_slot: Slot) -> Self {
        Self {
            checkpoint_slot,
            quorum_loss_time: None,
            sender_counts: KeyedMap::with_hasher(hasher.clone()),
            client_counts: KeyedMap::with_hasher(hasher),
            total_count: 0,
            decay_slot: Slot(0),
        }
    }

    pub fn set_checkpoint_slot(&mut self, checkpoint_slot: Slot) {
        self.checkpoint_slot = checkpoint_slot;
    }

    pub fn set_quorum(&mut self, now: UnixMs, has_quorum: bool) {
        self.quorum_loss_time = (!has_quorum).then(|| self.quorum_loss_time.unwrap_or(now));
    }

    pub fn has_quorum(&self) -> bool {
        self.quorum_loss_time.is_none()
    }

    /// Whether one more slot without finality would break the lag promise.
    pub fn is_at_lag_limit(&self, slot: Slot) -> bool {
        slot == self.checkpoint_slot + MAX_LAG_SLOTS && self.has_quorum()
    }

    pub fn check_finality(&self, now: UnixMs, current_slot: Slot) -> Result<(), FinalityLoss> {
        let checkpoint_slot = self.checkpoint_slot;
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

    pub fn check_load(
        &self,
        backlog: &Backlog,
        sender: &AccountKey,
        client: ClientId,
    ) -> Result<(), Overload> {
        let block_count = if backlog.is_within_share() { 0.0 } else { backlog.count_blocks() };
        if block_count >= SENDER_THRESHOLD_BLOCKS && self.is_busy_sender(backlog, sender) {
            Err(Overload::SenderShare)
        } else if block_count >= FULL_THRESHOLD_BLOCKS {
            Err(Overload::Backlog)
        } else if block_count >= CLIENT_THRESHOLD_BLOCKS && self.is_busy_client(client) {
            Err(Overload::ClientShare)
        } else {
            Ok(())
        }
    }

    fn hash_sender(&self, sender: &AccountKey) -> u64 {
        self.sender_counts.hasher().hash_one(sender)
    }

    fn is_busy_sender(&self, backlog: &Backlog, sender: &AccountKey) -> bool {
        let limit = (backlog.block_limit / BUSY_SENDER_DIVISOR).max(MIN_BUSY_SENDER_COUNT);
        let count = self.sender_counts.get(&self.hash_sender(sender));
        count.is_some_and(|count| *count as usize >= limit)
    }

    /// Whether `client` is above an equal share, with one share reserved for a new client.
    fn is_busy_client(&self, client: ClientId) -> bool {
        let share = self.total_count / (self.client_counts.len() + 1);
        self.client_counts.get(&client.0).is_some_and(|count| *count as usize > share)
    }

    pub fn record_admission(&mut self, sender: &AccountKey, client: ClientId) {
        *self.sender_counts.entry(self.hash_sender(sender)).or_default() += 1;
        *self.client_counts.entry(client.0).or_default() += 1;
        self.total_count += 1;
    }

    pub fn decay_counts(&mut self, slot: Slot) {
        if std::mem::replace(&mut self.decay_slot, slot) != slot {
            for counts in [&mut self.sender_counts, &mut self.client_counts] {
                counts.retain(|_, count| {
                    *count /= 2;
                    *count > 0
                });
            }
            self.total_count /= 2;
        }
    }
}
