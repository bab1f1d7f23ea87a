//! One wait for two recoveries (R19) skips every slot of an earlier process.

use slotfin_model::{RecoveryWaitAblation::*, *};

#[test]
fn a_repeated_recovery_skips_every_slot_of_an_earlier_process() {
    for is_joining in [false, true] {
        let verdict = check_model(RecoveryWaitModel::new(is_joining, 2, None));
        assert_eq!(verdict.counterexample, None, "is_joining {is_joining}");
        assert!(verdict.has_progress, "is_joining {is_joining}");
    }
}

#[test]
fn each_part_of_the_wait_is_needed_to_exclude_a_double_vote() {
    for ablation in [IgnoredNewSet, UnconfirmedClock, IgnoredBootIds, NoCommonNonce, ShortWait] {
        let verdict = check_model(RecoveryWaitModel::new(false, 2, Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}
