//! The cases in which the rules do not keep two processes of one node apart.
#![cfg(test)]

use slotfin_consensus::{DiskReport, Recovery, RecoveryAnswer, RecoveryProgress, RecoveryWait};
use slotfin_types::{DataLoss, Membership, NodeIndex};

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

/// The replacement of node 0 has finalized with nodes 1 and 2. Node 2 is wiped, and hears only the
/// original process of node 0, and node 3, which was down.
#[test]
fn a_wiped_node_does_not_recover_from_a_replaced_process_and_a_stale_node() {
    let membership = Membership::from_hosts(4, (0..4).map(|index| (NodeIndex(index), 1)));
    let (mut recovery, report) = (Recovery::new(&membership, NodeIndex(2)), DiskReport::default());
    for (peer, nonce) in [(0, 0), (3, 0), (0, 1), (3, 1)] {
        let answer = RecoveryAnswer { boot_id: 1, nonce, report };
        recovery.record_answer(NodeIndex(peer), answer, nonce + 1, report.lock_round);
    }
    let progress = recovery
        .compute_progress(&membership, DiskReport { data_loss: Some(DataLoss::Empty), ..report });
    assert_ne!(progress, RecoveryProgress::Complete, "a wiped node recovers without its lock");
}

/// Node 0 recovers with nodes 1 and 2 at time 200. Another process then votes in the next epoch with
/// nodes 2 and 3, until node 3 answers the first one at time 8,000.
#[test]
#[should_panic(expected = "the wait starts before the other process has lost its quorum")]
fn known_issue_an_ended_lease_does_not_shorten_the_wait_after_a_handover() {
    let membership = Membership::from_hosts(4, (0..4).map(|index| (NodeIndex(index), 1)));
    let mut wait = RecoveryWait::default();
    let [_, wait_start] = [([100, 200], [1, 2]), ([8_000, 8_100], [1, 3])].map(|(times, peers)| {
        for (time, peer) in times.into_iter().flat_map(|time| peers.map(|peer| (time, peer))) {
            let answer = RecoveryAnswer { boot_id: 1, nonce: time, report: DiskReport::default() };
            wait.record_answer(time, NodeIndex(peer), answer, time + 1);
        }
        wait.complete_recovery(times[1], &membership, NodeIndex(0))
    });
    assert!(wait_start >= 8_000, "the wait starts before the other process has lost its quorum");
}
