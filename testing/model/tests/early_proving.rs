//! Early proving (R5) holds, and each simpler draft fails.

use slotfin_model::{EarlyProvingAblation::*, EarlyProvingFailure::*, *};

fn has_failure(
    ablation: EarlyProvingAblation,
    failure: EarlyProvingFailure,
    max_wipes: usize,
) -> bool {
    let model = EarlyProvingModel { max_wipes, ablation: Some((ablation, failure)) };
    check_model(model).counterexample.is_some()
}

#[test]
fn early_proving_allows_no_fork_no_conflicting_votes_and_no_deadlock() {
    let verdict = check_model(EarlyProvingModel { max_wipes: 1, ablation: None });
    assert_eq!((verdict.counterexample, verdict.has_progress), (None, true));
}

#[test]
fn preparing_through_the_guard_deadlocks() {
    assert!(has_failure(ApprovedPreparation, Deadlock, 0));
}

#[test]
fn saving_the_watermarks_before_the_lock_deadlocks() {
    assert!(has_failure(WatermarksBeforeLock, Deadlock, 0));
}

#[test]
fn a_leaked_discard_forks() {
    assert!(has_failure(LeakedDiscard, Fork, 0));
}

#[test]
fn releasing_before_the_witness_forks_after_two_wipes() {
    assert!(has_failure(ReleaseBeforeWitness, Fork, 2));
}

#[test]
fn dropping_the_second_exchange_allows_a_surround_vote() {
    assert!(has_failure(NoSecondExchange, ConflictingVotes, 2));
}
