//! The activation of a protocol version (R21) is safe and keeps a quorum, and each of its parts is needed.

use slotfin_model::{ActivationAblation::*, ActivationModel, check_model};

#[test]
fn an_activation_is_safe_and_survives_a_sixth_that_is_stopped_or_rolled_back() {
    let verdict = check_model(ActivationModel::new(None));
    assert_eq!((verdict.counterexample, verdict.has_progress), (None, true));
}

#[test]
fn each_part_of_the_activation_has_a_counterexample() {
    for ablation in [
        NoSupportThreshold,
        NoSixthLimit,
        NoPreVoteRule,
        ImportWithoutSupport,
        FormatAtImport,
        FormatAtHandover,
        ExitWithoutProof,
    ] {
        let verdict = check_model(ActivationModel::new(Some(ablation)));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}
