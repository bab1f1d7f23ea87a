//! Two processes of a node with a third of stake, which is outside the fault model.
#![cfg(test)]

use slotfin_consensus::{DiskReport, Recovery, RecoveryAnswer, RecoveryProgress};
use slotfin_types::{Membership, NodeIndex};

/// Each process reaches another peer, so neither lease ever ends.
#[test]
#[should_panic(expected = "both processes may sign")]
fn known_issue_two_processes_with_a_third_of_stake_and_disjoint_peers_do_not_both_sign() {
    let membership = Membership::from_hosts(3, (0..3).map(|index| (NodeIndex(index), 1)));
    let progress = [1, 2].map(|peer| {
        let (mut recovery, report) =
            (Recovery::new(&membership, NodeIndex(0)), DiskReport::default());
        for nonce in 0..2 {
            let answer = RecoveryAnswer { boot_id: 1, nonce, report };
            recovery.record_answer(NodeIndex(peer), answer, nonce + 1, report.lock_round);
        }
        recovery.compute_progress(&membership, report)
    });
    assert_ne!(progress, [RecoveryProgress::Complete; 2], "both processes may sign");
}
