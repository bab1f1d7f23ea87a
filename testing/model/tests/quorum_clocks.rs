//! A recovery skips every slot that R9 let an earlier process sign.

use slotfin_model::{QuorumClockAblation::*, *};

#[test]
fn a_recovery_skips_the_signed_slot_whatever_the_clocks_and_delays() {
    let verdict = check_model(QuorumClockModel::new(None));
    assert_eq!(verdict.counterexample, None);
    assert!(verdict.has_progress);
}

#[test]
fn each_part_of_the_clock_rule_is_needed_to_exclude_a_double_vote() {
    for ablation in
        [ConnectedMedian, NoReportedClocks, NoClockLag, NoSkewMargin, EarlyVote, ShortProposalWait]
    {
        let verdict = check_model(QuorumClockModel::new(Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}
