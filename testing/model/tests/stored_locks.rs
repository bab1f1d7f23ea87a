//! The saved lock as a watermark (R5) survives stops and damage, and each of its parts is needed.

use slotfin_model::{StoredLockAblation::*, StoredLockModel, check_model};

#[test]
fn a_restart_with_a_damaged_file_releases_no_conflicting_vote() {
    for (last_slot, max_stop_count) in [(2, 1), (1, 2)] {
        let verdict = check_model(StoredLockModel::new(last_slot, max_stop_count, None));
        assert_eq!((verdict.counterexample, verdict.has_progress), (None, true));
    }
}

#[test]
fn each_part_of_the_stored_lock_has_a_counterexample() {
    for (ablation, max_stop_count) in [
        (NoMirror, 1),
        (NoMirrorRepair, 2),
        (DiscardWithoutSource, 1),
        (SourceBeforeLock, 1),
        (TwoDamagedFiles, 1),
    ] {
        let verdict = check_model(StoredLockModel::new(1, max_stop_count, Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}
