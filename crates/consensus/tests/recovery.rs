//! The conditions of R7, one at a time. `testing/model` explores their combinations.
#![cfg(test)]

use slotfin_consensus::{DiskReport, Recovery, RecoveryAnswer, RecoveryProgress::*};
use slotfin_types::{ChainSpec, DataLoss, Genesis, Membership, NodeIndex, Round};

const EMPTY: DiskReport = DiskReport { lock_round: Round(0), data_loss: Some(DataLoss::Empty) };

fn create_intact_report(lock_round: u64) -> DiskReport {
    DiskReport { lock_round: Round(lock_round), data_loss: None }
}

/// The recovery of node 0 among equal nodes.
fn start_recovery(node_count: u32) -> (Membership, Recovery) {
    let validators = (0..node_count).map(|index| (NodeIndex(index), 1));
    let spec = ChainSpec::new(Genesis::without_keys(node_count as usize, validators)).unwrap();
    let recovery = Recovery::new(&spec.membership, NodeIndex(0));
    (spec.membership, recovery)
}

/// Each answer arrives before the next nonce is sent.
fn record_answers(recovery: &mut Recovery, peer: u32, nonces: &[u64], report: DiskReport) {
    for &nonce in nonces {
        let answer = RecoveryAnswer { boot_id: 1, nonce, report };
        recovery.record_answer(NodeIndex(peer), answer, nonce + 1, Round(0));
    }
}

#[test]
fn a_plain_quorum_is_enough_once_its_first_reported_locks_are_held() {
    let (membership, mut recovery) = start_recovery(3);
    record_answers(&mut recovery, 1, &[0, 1], create_intact_report(4));
    record_answers(&mut recovery, 1, &[2], create_intact_report(6));
    let [behind, caught_up] =
        [2, 4].map(|round| recovery.compute_progress(&membership, create_intact_report(round)));
    assert_eq!([behind, caught_up], [AwaitingQuorum, Complete]);
}

#[test]
fn answers_count_together_only_with_a_common_nonce_and_unchanged_boot_ids() {
    let (membership, mut recovery) = start_recovery(4);
    let report = create_intact_report(0);
    record_answers(&mut recovery, 1, &[0, 1], report);
    assert_eq!(recovery.list_challenged_peers(&membership, Round(0)), []);
    record_answers(&mut recovery, 2, &[1, 2], report);
    assert_eq!(recovery.compute_progress(&membership, report), AwaitingQuorum);
    assert_eq!(recovery.list_challenged_peers(&membership, Round(0)), [NodeIndex(1)]);
    for (boot_id, expected) in [(1, Complete), (2, AwaitingQuorum)] {
        let (mut recovery, answer) =
            (recovery.clone(), RecoveryAnswer { boot_id, nonce: 2, report });
        recovery.record_answer(NodeIndex(1), answer, 3, Round(0));
        assert_eq!(recovery.compute_progress(&membership, report), expected);
    }
}

#[test]
fn nodes_without_the_flag_must_be_a_quorum() {
    let (membership, mut recovery) = start_recovery(6);
    let intact = create_intact_report(0);
    for (peer, report, expected) in [
        (1, EMPTY, AwaitingQuorum),
        (2, intact, AwaitingQuorum),
        (3, intact, AwaitingIntactStake),
        (4, intact, AwaitingIntactStake),
        (5, intact, Complete),
    ] {
        record_answers(&mut recovery, peer, &[0, 1], report);
        assert_eq!(recovery.compute_progress(&membership, EMPTY), expected, "peer {peer}");
    }
}

#[test]
fn empty_disks_never_recover_from_each_other() {
    let (membership, mut recovery) = start_recovery(3);
    record_answers(&mut recovery, 1, &[0, 1], EMPTY);
    record_answers(&mut recovery, 2, &[0, 1], EMPTY);
    assert_eq!(recovery.compute_progress(&membership, EMPTY), AwaitingIntactStake);
}
