//! Two processes of one node never sign for one slot.

use slotfin_model::{LeaseAblation::*, *};

const STEP_COUNT: usize = 7;

#[test]
fn two_processes_sign_for_different_slots_whatever_their_peers_forget() {
    let verdict = check_model(LeaseModel::new(STEP_COUNT, None));
    assert_eq!(verdict.counterexample, None);
    assert!(verdict.has_progress);
}

#[test]
fn each_part_of_the_lease_rule_is_needed_to_exclude_a_double_vote() {
    for ablation in [IgnoredIds, NoConfirmation, EarlyAnswers, NoSecondWait, IgnoredPeerEpoch] {
        let verdict = check_model(LeaseModel::new(STEP_COUNT, Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}
