//! Divides the pool's memory between the origins of batches.

use slotfin_ledger::PreparedPayment;
use slotfin_types::{ChainSpec, Membership, NodeIndex};

use crate::node_map::{NodeKey, NodeMap};

/// The memory of one stored payment with its index entry.
pub(crate) const PAYMENT_BYTES: usize = size_of::<PreparedPayment>() + 16;
/// The memory of a batch without its payments.
pub(crate) const BATCH_OVERHEAD_BYTES: usize = 768;
/// The default limit, in blocks of `max_block_payments`.
const DEFAULT_BLOCK_COUNT: usize = 6;
/// The smallest block size from which the default limit is derived.
const MIN_BLOCK_PAYMENTS: usize = 1_024;
/// An equal share of the limit is over a block for this many nodes.
const NODES_PER_BLOCK: usize = 3;
/// The sum of one minimum share for each node of the validator set.
pub(crate) const MIN_SHARES_FRACTION: f64 = 0.25;

/// The block size from which the limit is derived. A client may send its payments to every node, so
/// each node's share must hold a block, as far as the memory of `default_block_size` allows.
pub(crate) fn compute_memory_block_size(spec: &ChainSpec, default_block_size: usize) -> usize {
    let block_size = spec.set.parameters.max_block_payments as usize;
    let copies_size = block_size * (spec.membership.node_count() / NODES_PER_BLOCK);
    copies_size.min(default_block_size).max(block_size)
}

/// The party to which a batch's memory and block space are charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    /// The origin, which the transport or the batch's signature has authenticated.
    Node(NodeIndex),
    /// All observers together, for batches that a member served. Their keys are not in genesis.
    UnknownObserver,
    /// The proposals, for batches that were accepted only because a manifest names them. Such a
    /// batch is neither confirmed, reported nor proposed, and is dropped when its slot is decided.
    Proposals,
}

impl NodeKey for Owner {
    fn get_node(self) -> Option<NodeIndex> {
        match self {
            Self::Node(node) => Some(node),
            Self::UnknownObserver | Self::Proposals => None,
        }
    }
}

impl Owner {
    /// The owner's fraction of a shared resource: its stake, but at least a quarter of an equal
    /// share, so that observers and the smallest members can submit payments too.
    pub fn get_share(self, membership: &Membership) -> f64 {
        self.get_stake_share(membership).max(MIN_SHARES_FRACTION / membership.member_count() as f64)
    }

    /// The owner's fraction of all stake.
    pub fn get_stake_share(self, membership: &Membership) -> f64 {
        let stake = match self {
            Self::Node(node) => membership.get_node_stake(node).0,
            Self::UnknownObserver | Self::Proposals => 0,
        };
        stake as f64 / membership.total_stake().0 as f64
    }
}

/// A sixth of the limit is for [`Owner::Proposals`]. Any origin may use the first half of the rest.
/// The second half is for origins within their share, so a third of stake cannot exhaust it.
pub(crate) struct MemoryQuota {
    configured_bytes: Option<usize>,
    max_block_payments: usize,
    stored_bytes: usize,
    /// The bytes above the first half that may have been stored under a higher limit. Confirmed
    /// batches cannot be dropped, so these bytes do not count against the second half.
    surplus_bytes: usize,
    owner_bytes: NodeMap<Owner, usize>,
}

impl MemoryQuota {
    pub fn new(configured_bytes: Option<usize>, max_block_payments: usize) -> Self {
        Self {
            configured_bytes,
            max_block_payments,
            stored_bytes: 0,
            surplus_bytes: 0,
            owner_bytes: NodeMap::default(),
        }
    }

    /// Applies the limit to further batches, whatever is stored.
    pub fn set_max_block_payments(&mut self, max_block_payments: usize) {
        self.max_block_payments = max_block_payments;
        self.surplus_bytes = self.count_bytes_above_half();
    }

    /// The bytes that origins use, and their limit.
    fn compute_origin_bytes(&self) -> (usize, usize) {
        let proposal_bytes = self.owner_bytes.get(Owner::Proposals).unwrap_or(&0);
        (self.stored_bytes - proposal_bytes, self.get_max_bytes() - self.get_max_bytes() / 6)
    }

    fn count_bytes_above_half(&self) -> usize {
        let (used_bytes, max_bytes) = self.compute_origin_bytes();
        used_bytes.saturating_sub(max_bytes / 2)
    }

    fn get_max_bytes(&self) -> usize {
        let block_bytes = self.max_block_payments.max(MIN_BLOCK_PAYMENTS) * PAYMENT_BYTES;
        self.configured_bytes.unwrap_or(usize::MAX).min(DEFAULT_BLOCK_COUNT * block_bytes)
    }

    pub fn stored_bytes(&self) -> usize {
        self.stored_bytes
    }

    pub fn add_bytes(&mut self, owner: Owner, byte_count: usize) {
        self.stored_bytes += byte_count;
        *self.owner_bytes.get_or_insert_default(owner) += byte_count;
    }

    pub fn remove_bytes(&mut self, owner: Owner, byte_count: usize) {
        self.stored_bytes -= byte_count;
        *self.owner_bytes.get_or_insert_default(owner) -= byte_count;
        self.surplus_bytes = self.surplus_bytes.min(self.count_bytes_above_half());
    }

    /// The number of payments that one origin may store while the others store none, at least.
    pub fn get_shared_payment_count(&self) -> usize {
        self.compute_origin_bytes().1 / 2 / PAYMENT_BYTES
    }

    /// The used fraction of what `owner` may store.
    pub fn compute_fill(&self, membership: &Membership, owner: Owner) -> f64 {
        let owner_bytes = self.owner_bytes.get(owner).copied().unwrap_or(0) as f64;
        let (used_bytes, max_bytes) = self.compute_origin_bytes();
        if owner == Owner::Proposals {
            return owner_bytes / (self.get_max_bytes() - max_bytes) as f64;
        }
        let total_fill = (used_bytes - self.surplus_bytes) as f64 / max_bytes as f64;
        let share_fill = owner_bytes / (owner.get_share(membership) * max_bytes as f64);
        (used_bytes as f64 / (max_bytes / 2) as f64).min(total_fill.max(share_fill))
    }

    /// Whether `owner` may store one more batch.
    pub fn has_capacity(&self, membership: &Membership, owner: Owner) -> bool {
        self.compute_fill(membership, owner) < 1.0
    }
}
