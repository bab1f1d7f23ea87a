//! R7 holds with unbounded disk losses, and allows a fork when any one part is left out.

use slotfin_model::{DiskFaults::*, RecoveryAblation::*, *};
use slotfin_types::NodeIndex;

const NO_LIAR: DiskFaults = Undetected { liar: None };

#[test]
fn no_recovery_completes_without_a_witnessed_lock() {
    let with_liar = Undetected { liar: Some(NodeIndex(0)) };
    for (stakes, faults, nonce_count) in [
        (&[1; 7][..], NO_LIAR, 2),
        (&[1; 7], with_liar, 2),
        (&[1; 6], NO_LIAR, 3),
        (&[1, 1, 1, 2, 2, 3], with_liar, 2),
        (&[1, 1, 2, 3], NO_LIAR, 3),
        (&[1; 3], Detected, 3),
        (&[1, 1, 2, 2], Detected, 2),
        (&[1; 4], Mixed { liar: None }, 2),
        (&[1, 1, 2, 2], Mixed { liar: Some(NodeIndex(0)) }, 2),
    ] {
        let verdict = check_model(RecoveryModel::new(stakes, faults, nonce_count, None));
        assert_eq!(verdict.counterexample, None, "{stakes:?} {faults:?}");
        assert!(verdict.has_progress, "{stakes:?} {faults:?}");
    }
}

#[test]
fn each_part_of_r7_is_needed_to_exclude_a_fork() {
    for (ablation, node_count, faults, nonce_count) in [
        (OneExchange, 7, NO_LIAR, 1),
        (NoCommonNonce, 7, NO_LIAR, 3),
        (IgnoredBootIds, 7, NO_LIAR, 2),
        (IgnoredLocks, 4, NO_LIAR, 2),
        (ReplayedAnswers, 7, NO_LIAR, 2),
        (SmallQuorum, 7, NO_LIAR, 2),
        (IgnoredPeerFlags, 4, Detected, 2),
        (IgnoredOwnFlag, 3, Detected, 2),
        (VolatileFlag, 4, Detected, 2),
        (FlaggedQuorum, 4, Mixed { liar: None }, 2),
        (FlaggedQuorum, 4, Mixed { liar: Some(NodeIndex(0)) }, 2),
    ] {
        let model = RecoveryModel::new(&vec![1; node_count], faults, nonce_count, Some(ablation));
        assert!(check_model(model).counterexample.is_some(), "{ablation:?}");
    }
}
