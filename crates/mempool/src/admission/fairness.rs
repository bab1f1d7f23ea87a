//! Shares block space, memory, unexpired ids and new accounts by balance, because payments have no fees.
//!
//! A sender's *rank* is its use of a resource divided by its share of all money. The higher the
//! rank, the lower the fill level of the resource at which the sender is refused. A flood thus fills
//! a resource only up to its own level, and leaves the rest to senders of a better rank. Splitting a
//! balance divides the use and the share alike, and gains nothing. Neither does moving it: use is
//! counted between two finalized blocks, during which no finalized balance changes.
//!
//! Accounts are never freed, so their creation also has a lasting limit: see [`super::allowance`].

use std::collections::HashSet;

use slotfin_ledger::{FlatIndex, KeyHash, KeyedHasher};
use slotfin_types::AccountKey;

use crate::memory::Owner;
use crate::node_map::NodeMap;

/// The part of each resource that is shared between origins by stake. A node can use its share of
/// it whatever the other nodes admit.
pub(crate) const RESERVED_FRACTION: f64 = 0.5;
/// Nobody is refused below this fill level of a resource that lasts for many blocks.
pub(crate) const MIN_LEVEL: f64 = 0.125;
/// The level falls from 1 to 0 over this many doublings of the rank. The busiest of two million
/// equal wallets, with 1% of the traffic, can then still fill a block.
const LEVEL_DOUBLINGS: f64 = 45.0;
/// Up to this level, a wallet of any balance may pay once in `RESERVE_BLOCKS` blocks.
const RESERVE_LEVEL: f64 = 0.75;
const RESERVE_BLOCKS: u64 = 16;

/// The keyed hash of an account key. A collision has a probability of 2^-64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SenderHash(u64);

impl SenderHash {
    /// Takes the charges of the units whose signers do not act for their senders.
    pub const UNAUTHORIZED: Self = Self(0);

    pub fn new(hasher: &KeyedHasher, key: &AccountKey) -> Self {
        Self(hasher.hash_one(key))
    }
}

/// The fill level below which a sender may use `usage`, if its balance entitles it to `fair_usage`.
pub(super) fn compute_level(usage: f64, fair_usage: f64, doubling_count: f64) -> f64 {
    (1.0 - (usage / fair_usage).log2() / doubling_count).clamp(MIN_LEVEL, 1.0)
}

/// The use of each resource.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub payments: u32,
    /// An id stays in the state until its expiry, so a payment is charged its lifetime in slots. A
    /// charge of `x` in every slot occupies `x` ids.
    pub id_slots: u32,
    pub accounts: u32,
}

impl std::ops::Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            payments: self.payments.saturating_add(other.payments),
            id_slots: self.id_slots.saturating_add(other.id_slots),
            accounts: self.accounts.saturating_add(other.accounts),
        }
    }
}

impl std::ops::Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            payments: self.payments - other.payments,
            id_slots: self.id_slots - other.id_slots,
            accounts: self.accounts - other.accounts,
        }
    }
}

/// One resource, as one origin sees it.
pub(crate) struct Resource {
    pub capacity: f64,
    /// Nobody is refused below this fill level.
    pub min_level: f64,
    /// What all origins use.
    pub total_usage: f64,
    pub origin_usage: f64,
    /// The origin's fraction of stake.
    pub origin_share: f64,
}

/// How a sender may use a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    ByBalance,
    /// Only through the reserve for wallets that seldom pay.
    ByReserve,
    /// The rest is kept for senders of a better rank.
    Outranked,
    Full,
}

impl Resource {
    /// The total usage, or less while the origin has used a smaller fraction of its reserved share.
    pub fn get_effective_usage(&self) -> f64 {
        self.total_usage.min(self.origin_usage / (self.origin_share * RESERVED_FRACTION))
    }

    /// A sender with `earlier_usage` asks for `charge` more. The origin's reserved share protects a
    /// sender from others' use at other nodes, but not from its own.
    pub fn grant_access(&self, (earlier_usage, charge): (u32, u32), money_share: f64) -> Access {
        let own_usage = f64::from(earlier_usage).min(self.total_usage);
        let fill = self.get_effective_usage().max(own_usage) / self.capacity;
        let sender_usage = earlier_usage.saturating_add(charge);
        let fair_usage = money_share * self.capacity;
        if fill < self.min_level
            || fill < compute_level(sender_usage.into(), fair_usage, LEVEL_DOUBLINGS)
        {
            Access::ByBalance
        } else if fill < RESERVE_LEVEL {
            Access::ByReserve
        } else if fill < 1.0 {
            Access::Outranked
        } else {
            Access::Full
        }
    }
}

/// The use by each sender and each origin since the last finalized block, at all entry nodes.
pub(crate) struct UsageTable {
    senders: Vec<(SenderHash, Usage)>,
    /// The positions in `senders`.
    sender_index: FlatIndex,
    origins: NodeMap<Owner, Usage>,
    total: Usage,
    reserve_users: HashSet<SenderHash, KeyedHasher>,
    /// The entries that `reserve_users` have sent through the reserve.
    reserve_entry_count: usize,
    period_count: u64,
}

impl UsageTable {
    pub fn new(hasher: &KeyedHasher) -> Self {
        Self {
            senders: Vec::new(),
            sender_index: FlatIndex::default(),
            origins: NodeMap::default(),
            total: Usage::default(),
            reserve_users: HashSet::with_hasher(hasher.clone()),
            reserve_entry_count: 0,
            period_count: 0,
        }
    }

    pub fn total(&self) -> Usage {
        self.total
    }

    /// Loads the index cells of `senders`, so that their cache misses overlap.
    pub fn prefetch_senders(&self, senders: impl Iterator<Item = SenderHash>) {
        let hashes = senders.map(|sender| KeyHash::from_keyed_hash(sender.0));
        self.sender_index.prefetch_cells(&Vec::from_iter(hashes));
    }

    fn find_sender(&self, sender: SenderHash) -> Option<usize> {
        let is_match = |position| self.senders[position as usize].0 == sender;
        let position =
            self.sender_index.find_position(KeyHash::from_keyed_hash(sender.0), is_match);
        position.map(|position| position as usize)
    }

    fn insert_sender(&mut self, sender: SenderHash) -> usize {
        let (hash, position) = (KeyHash::from_keyed_hash(sender.0), self.senders.len());
        self.sender_index.reserve_total(position + 1);
        self.sender_index.insert_if_absent(hash, position as u32, |_| false);
        self.senders.push((sender, Usage::default()));
        position
    }

    pub fn get_sender_usage(&self, sender: SenderHash) -> Usage {
        self.find_sender(sender).map(|position| self.senders[position].1).unwrap_or_default()
    }

    pub fn get_origin_usage(&self, origin: Owner) -> Usage {
        self.origins.get(origin).copied().unwrap_or_default()
    }

    pub fn add_usage(
        &mut self,
        origin: Owner,
        charges: impl IntoIterator<Item = (SenderHash, Usage)>,
    ) {
        let mut sum = Usage::default();
        for (sender, charge) in charges {
            let position = self.find_sender(sender).unwrap_or_else(|| self.insert_sender(sender));
            for usage in [&mut self.senders[position].1, &mut sum] {
                *usage = *usage + charge;
            }
        }
        for usage in [self.origins.get_or_insert_default(origin), &mut self.total] {
            *usage = *usage + sum;
        }
    }

    /// Whether `sender` may use a reserve of `max_entry_count` entries.
    pub fn has_reserve_for(&self, sender: SenderHash, max_entry_count: usize) -> bool {
        self.reserve_entry_count < max_entry_count
            && !self.reserve_users.contains(&sender)
            && self.find_sender(sender).is_none()
    }

    pub fn use_reserve(&mut self, sender: SenderHash, entry_count: usize) {
        self.reserve_users.insert(sender);
        self.reserve_entry_count += entry_count;
    }

    /// Follows a finalized block.
    pub fn start_period(&mut self) {
        let sender_count = self.senders.len();
        self.senders.clear();
        self.senders.shrink_to(2 * sender_count);
        self.sender_index = FlatIndex::with_capacity(sender_count);
        (self.origins, self.total) = Default::default();
        self.period_count += 1;
        if self.period_count.is_multiple_of(RESERVE_BLOCKS) {
            self.reserve_users.clear();
            self.reserve_entry_count = 0;
        }
    }
}
