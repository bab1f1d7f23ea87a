//! The verification that each source of batches may cause before its packets count as excess.
//!
//! A source has its own share by stake, and those of the origins that it relays. An origin's share
//! follows its latest verified batch to one relay, so all shares add up to at most twice the total,
//! and no claim in an unverified packet raises one.

use std::collections::BTreeMap;

use slotfin_types::{Membership, NodeIndex};

use crate::memory::Owner;

/// In a report period, sources share this fraction of a default block: 32,768 payments a second.
const SHARED_BLOCK_DIVISOR: usize = 32;
/// The answers for pending proposals have this fraction together.
const PROPOSAL_BLOCK_DIVISOR: usize = 8;

/// The order in which packets are verified.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// A pending proposal waits for the packet.
    Proposed,
    WithinShare,
    Excess,
}

pub(crate) struct SourceShares {
    default_block_size: usize,
    /// For each origin, the relay of its latest batch and the share that it adds to that relay's.
    relays: BTreeMap<NodeIndex, (NodeIndex, usize)>,
    /// The sum of those shares for each relay.
    relayed_shares: BTreeMap<NodeIndex, usize>,
    /// The payments that each source has used in this report period. `None` is for proposals.
    used_counts: BTreeMap<Option<NodeIndex>, usize>,
}

impl SourceShares {
    pub fn new(default_block_size: usize) -> Self {
        let (relays, relayed_shares, used_counts) = Default::default();
        Self { default_block_size, relays, relayed_shares, used_counts }
    }

    /// Starts a report period.
    pub fn reset_usage(&mut self) {
        self.used_counts.clear();
    }

    fn compute_own_share(&self, membership: &Membership, node: NodeIndex) -> usize {
        let total_count = self.default_block_size / SHARED_BLOCK_DIVISOR;
        (Owner::Node(node).get_share(membership) * total_count as f64).ceil() as usize
    }

    /// Records that `source` was the first to broadcast a verified batch of `origin`.
    pub fn record_broadcast(
        &mut self,
        membership: &Membership,
        origin: NodeIndex,
        source: NodeIndex,
    ) {
        let share = if origin == source { 0 } else { self.compute_own_share(membership, origin) };
        let previous = self.relays.insert(origin, (source, share));
        if previous != Some((source, share)) {
            *self.relayed_shares.entry(source).or_default() += share;
            if let Some((relay, share)) = previous {
                self.relayed_shares.entry(relay).and_modify(|sum| *sum -= share);
            }
        }
    }

    /// Charges a packet with `payment_count` payments to the first share that it fits.
    pub fn charge_packet(
        &mut self,
        membership: &Membership,
        source: NodeIndex,
        payment_count: usize,
        is_proposed: bool,
    ) -> Priority {
        let source_share = self.compute_own_share(membership, source)
            + self.relayed_shares.get(&source).unwrap_or(&0);
        let proposal_share = self.default_block_size / PROPOSAL_BLOCK_DIVISOR;
        let mut charge_share = |key, share| {
            let used_count = self.used_counts.entry(key).or_default();
            let fits = *used_count + payment_count <= share;
            *used_count += if fits { payment_count } else { 0 };
            fits
        };
        if is_proposed && charge_share(None, proposal_share) {
            Priority::Proposed
        } else if charge_share(Some(source), source_share) {
            Priority::WithinShare
        } else {
            Priority::Excess
        }
    }
}
