//! The handover holds at small bounds, and each simpler draft breaks an invariant.

use slotfin_model::{HandoverDraft::*, HandoverInvariant::*, *};

fn assert_violation(draft: HandoverDraft, invariant: HandoverInvariant, slot_count: usize) {
    let model = HandoverModel {
        change: SetChange::Replacement,
        slot_count,
        has_byzantine_node: false,
        has_rival_blocks: matches!(draft, RetainedKeys | ReadyWithoutFloor),
        draft: Some(draft),
        invariant,
    };
    assert!(check_model(model).counterexample.is_some());
}

#[test]
fn a_handover_neither_forks_nor_halts() {
    for (slot_count, has_byzantine_node, has_rival_blocks) in [(3, true, true), (2, false, false)] {
        for invariant in [NoFork, NoSurroundVote, NoHalt] {
            let verdict = check_model(HandoverModel {
                change: SetChange::Replacement,
                slot_count,
                has_byzantine_node,
                has_rival_blocks,
                draft: None,
                invariant,
            });

            assert_eq!((verdict.counterexample, verdict.has_progress), (None, true));
        }
    }
}

#[test]
fn one_recovery_in_an_ended_epoch_forks() {
    assert_violation(SingleRecovery, NoFork, 3);
}

#[test]
fn leaving_once_a_quorum_reports_the_new_epoch_halts() {
    assert_violation(LeavingOnReports, NoHalt, 1);
}

#[test]
fn an_anchor_without_a_witness_halts() {
    assert_violation(UnwitnessedAnchor, NoHalt, 2);
}

#[test]
fn skipping_recovery_by_the_clock_allows_a_surround_vote() {
    assert_violation(RecoveryByClock, NoSurroundVote, 3);
}

#[test]
fn becoming_ready_below_the_recovered_lock_allows_a_surround_vote() {
    assert_violation(ReadyWithoutFloor, NoSurroundVote, 3);
}

#[test]
fn retained_keys_revive_the_first_epoch() {
    assert_violation(RetainedKeys, NoFork, 3);
}

#[test]
fn recovering_without_the_terminal_block_halts() {
    assert_violation(RecoveryWithoutAnchor, NoHalt, 1);
}

#[test]
fn wipes_of_an_outgrown_genesis_set_fork_only_if_empty_disks_may_start() {
    for draft in [None, Some(StartFromEmptyDisks)] {
        let verdict = check_model(HandoverModel {
            change: SetChange::Growth,
            slot_count: 2,
            has_byzantine_node: false,
            has_rival_blocks: true,
            draft,
            invariant: NoFork,
        });
        assert_eq!(verdict.counterexample.is_some(), draft.is_some(), "{verdict:?}");
        assert!(verdict.has_progress || draft.is_some());
    }
}
