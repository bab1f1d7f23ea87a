//! Nodes agree on a time after the last signed slot, and a liar cannot choose it.

use slotfin_model::{ClockAdvanceAblation::*, *};

#[test]
fn clocks_that_are_behind_the_chain_agree_on_a_time_just_after_its_last_slot() {
    let verdict = check_model(ClockAdvanceModel::new(None));
    assert_eq!(verdict.counterexample, None);
    assert!(verdict.has_progress);
}

#[test]
fn each_part_of_the_advance_is_needed() {
    for ablation in [NoAdvance, UnsupportedSlot, NoFollowing] {
        let verdict = check_model(ClockAdvanceModel::new(Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}
