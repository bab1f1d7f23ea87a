//! When the wait of a recovery starts (R7, R19).
//!
//! The wait skips the slots in which an earlier process of this node may have signed. That process
//! was superseded once a quorum had answered this one, whatever epoch either was in. So a recovery
//! that is repeated in a later epoch needs no second wait, if that epoch's quorum answered earlier.

use std::collections::BTreeMap;

use slotfin_types::{Membership, NodeIndex, Stake, UnixMs};

/// Times on one process's clock. It is reset when that clock has jumped or is skewed.
#[derive(Clone, Debug, Default)]
pub struct RecoveryWait {
    first_completion_time: Option<UnixMs>,
    /// The boot id of each peer, and when that process first answered a probe.
    first_answers: BTreeMap<NodeIndex, (u64, UnixMs)>,
}

impl RecoveryWait {
    /// Records an answer of `peer`, of any epoch.
    pub fn record_answer(&mut self, now: UnixMs, peer: NodeIndex, boot_id: u64) {
        if self.first_answers.get(&peer).is_none_or(|(known_id, _)| *known_id != boot_id) {
            self.first_answers.insert(peer, (boot_id, now));
        }
    }

    /// Records that R9 holds for a node without validators, which completes its recovery.
    pub fn complete_observer_recovery(&mut self, now: UnixMs) {
        self.first_completion_time.get_or_insert(now);
    }

    /// Records that `node` completes a recovery in the epoch of `membership`, and returns the start
    /// of its wait: the first completion, or the first answers of a quorum if those were later.
    pub fn complete_recovery(
        &mut self,
        now: UnixMs,
        membership: &Membership,
        node: NodeIndex,
    ) -> UnixMs {
        let peers = self.first_answers.iter().filter(|(peer, _)| **peer != node);
        let mut answers: Vec<_> =
            peers.map(|(peer, (_, time))| (*time, *peer)).chain([(0, node)]).collect();
        answers.sort_unstable();
        let mut stake = Stake(0);
        let quorum_answer = answers.into_iter().find(|(_, peer)| {
            stake = stake + membership.get_node_stake(*peer).0;
            membership.is_quorum(stake)
        });
        let quorum_time = quorum_answer.map_or(now, |(time, _)| time);
        quorum_time.max(*self.first_completion_time.get_or_insert(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_recovery_waits_from_the_answers_of_its_own_quorum() {
        let create_set =
            |nodes: [u32; 3]| Membership::from_hosts(5, nodes.map(|node| (NodeIndex(node), 1)));
        let (old_set, new_set, node) = (create_set([0, 1, 2]), create_set([0, 3, 4]), NodeIndex(0));
        let mut wait = RecoveryWait::default();
        wait.record_answer(100, NodeIndex(1), 7);
        assert_eq!(wait.complete_recovery(500, &old_set, node), 500);
        assert_eq!(wait.complete_recovery(9_000, &old_set, node), 500);
        assert_eq!(wait.complete_recovery(9_000, &new_set, node), 9_000);
        for (time, boot_id, expected_start) in [(700, 7, 700), (800, 7, 700), (8_000, 8, 8_000)] {
            wait.record_answer(time, NodeIndex(3), boot_id);
            assert_eq!(wait.complete_recovery(9_000, &new_set, node), expected_start);
        }
    }
}
