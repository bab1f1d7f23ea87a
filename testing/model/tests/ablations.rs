//! The models hold at small bounds, and fail when any one rule is left out.

use slotfin_model::*;
use slotfin_types::NodeIndex;

fn assert_safe(verdict: Verdict) {
    assert_eq!(verdict.counterexample, None);
    assert!(verdict.has_progress);
}

#[test]
fn recovered_signer_never_surrounds_a_forgotten_vote() {
    assert_safe(check_model(LockTransferModel::new(&[1; 4], None, 1, None)));
    assert_safe(check_model(LockTransferModel::new(&[1, 1, 2, 3], Some(NodeIndex(1)), 1, None)));
}

#[test]
fn each_part_of_r6_and_r7_is_needed_to_exclude_surround_votes() {
    use LockTransferAblation::*;
    for (ablation, wipe_count) in
        [(NoWitness, 1), (NoLockTransfer, 1), (StaleStatuses, 1), (PlainReports, 2), (NoBootIds, 2)]
    {
        let verdict =
            check_model(LockTransferModel::new(&[1; 4], None, wipe_count, Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}

#[test]
fn no_conflicting_blocks_are_finalized() {
    assert_safe(check_model(VotingModel::new(3, 1, 0, None)));
    assert_safe(check_model(VotingModel::new(2, 0, 3, None)));
}

#[test]
fn each_voting_rule_is_needed_to_exclude_conflicting_finality() {
    use VotingAblation::*;
    for model in [
        VotingModel::new(2, 1, 0, Some(NoSourceMonotonicity)),
        VotingModel::new(4, 1, 0, Some(DistantSuccessor)),
        VotingModel::new(2, 0, 2, Some(ForgottenLock)),
        VotingModel::new(2, 2, 0, None),
    ] {
        assert!(check_model(model.clone()).counterexample.is_some(), "{model:?}");
    }
}
