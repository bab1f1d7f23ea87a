//! Recovery (R7): after any start, a node regains every lock that it may have voted from.
//!
//! By R6 a quorum held each such lock, and it shares more than a third of stake with the nodes
//! that answer here.

use slotfin_types::{MAX_CLOCK_SKEW_MS, Membership, NodeIndex, Round, Slot, SlotClock, UnixMs};

/// The lock rounds that peers gave in answer to this process's probes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    answered_lock_rounds: Vec<Option<Round>>,
}

impl Recovery {
    /// Starts with the answer of `node` itself.
    pub fn new(membership: &Membership, node: NodeIndex) -> Self {
        Self {
            answered_lock_rounds: membership
                .iter_nodes()
                .map(|peer| (peer == node).then_some(Round(0)))
                .collect(),
        }
    }

    /// Records a status that is bound to a nonce of this process. The lowest one stands, so that
    /// recovery does not chase an advancing chain.
    pub fn record_answer(&mut self, peer: NodeIndex, lock_round: Round) {
        if let Some(answer) = self.answered_lock_rounds.get_mut(peer.to_usize()) {
            *answer = Some(answer.map_or(lock_round, |earlier| earlier.min(lock_round)));
        }
    }

    /// Whether `own_lock_round` is at least the answers of more than two thirds of stake.
    pub fn is_complete(&self, membership: &Membership, own_lock_round: Round) -> bool {
        let stake = membership
            .iter_nodes()
            .zip(&self.answered_lock_rounds)
            .filter(|(_, answer)| answer.is_some_and(|round| round <= own_lock_round))
            .map(|(peer, _)| membership.get_node_stake(peer))
            .sum();
        membership.is_recovery_quorum(stake)
    }

    /// The last slot in which an earlier process may have signed, given that R9 holds at `now`.
    pub fn get_last_unsafe_slot(clock: &SlotClock, now: UnixMs) -> Slot {
        clock.get_slot(now + 2 * MAX_CLOCK_SKEW_MS)
    }
}
