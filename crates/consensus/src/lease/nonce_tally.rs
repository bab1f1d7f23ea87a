//! The quorum query of L3 and L4: whether a quorum counts for one and the same nonce.
//!
//! The fault model bounds the faulty stake at one instant, so a quorum must have held at one
//! instant: the sending of a nonce. A peer counts for a nonce if its state was known before that
//! nonce was sent, and its answer to that nonce or a later one shows that the state has lasted.

use std::collections::BTreeMap;

use slotfin_types::{Membership, Stake};

use super::Nonce;

/// The nonces for which one peer counts. It is empty until the peer has answered `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct NonceRange {
    pub first: Nonce,
    pub last: Nonce,
}

/// How far the peers meet a requirement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QuorumProgress {
    /// The peers that have a [`NonceRange`] are no quorum.
    AwaitingStake,
    /// They are, but no nonce is in the ranges of a quorum.
    AwaitingNonce,
    Complete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Bound {
    First,
    Last,
}

/// The stake of a set of [`NonceRange`]s. Peers are probed in batches, so they share few bounds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct NonceTally {
    /// Includes the empty ranges.
    total_stake: u64,
    /// The stake of the other ranges, at each of their bounds.
    stake_by_bound: BTreeMap<(Nonce, Bound), u64>,
}

impl NonceTally {
    pub fn insert_range(&mut self, range: NonceRange, stake: Stake) {
        self.update_stake(range, |sum| sum + stake.0);
    }

    pub fn remove_range(&mut self, range: NonceRange, stake: Stake) {
        self.update_stake(range, |sum| sum - stake.0);
    }

    fn update_stake(&mut self, range: NonceRange, update_sum: impl Fn(u64) -> u64) {
        self.total_stake = update_sum(self.total_stake);
        if range.first > range.last {
            return;
        }
        for bound in [(range.first, Bound::First), (range.last, Bound::Last)] {
            match update_sum(self.stake_by_bound.get(&bound).copied().unwrap_or(0)) {
                0 => self.stake_by_bound.remove(&bound),
                sum => self.stake_by_bound.insert(bound, sum),
            };
        }
    }

    /// Whether the ranges and `own_stake` are a quorum for one nonce of at least `min_nonce`.
    pub fn compute_progress(
        &self,
        membership: &Membership,
        own_stake: Stake,
        min_nonce: Nonce,
    ) -> QuorumProgress {
        if membership.is_quorum(own_stake) {
            return QuorumProgress::Complete;
        }
        if !membership.is_quorum(own_stake + self.total_stake) {
            return QuorumProgress::AwaitingStake;
        }
        let mut stake = own_stake;
        for (&(nonce, bound), &bound_stake) in &self.stake_by_bound {
            stake = match bound {
                Bound::First => stake + bound_stake,
                Bound::Last if nonce >= min_nonce && membership.is_quorum(stake) => {
                    return QuorumProgress::Complete;
                }
                Bound::Last => stake - bound_stake,
            };
        }
        QuorumProgress::AwaitingNonce
    }
}
