//! Two processes of one node sign no conflicting votes, and each signs again once it is alone.

use slotfin_model::{LeaseAblation::*, LeaseFaults::*, LeaseInvariant::*, *};

fn check_leases(
    faults: LeaseFaults,
    invariant: LeaseInvariant,
    ablation: Option<LeaseAblation>,
) -> Verdict {
    let step_count = match (invariant, faults) {
        (SigningResumes, _) => 4,
        (_, SecondProcessOnly | Handover) => 7,
        (_, HandoverBeforeReady) => 6,
        (_, DiskLosses | Liar) => 5,
    };
    check_model(LeaseModel::new(faults, invariant, step_count, ablation))
}

#[test]
fn two_processes_sign_for_different_slots_whatever_their_peers_forget() {
    for (faults, invariant) in [
        (SecondProcessOnly, NoConflictingVotes),
        (Handover, NoConflictingVotes),
        (Liar, NoConflictingVotes),
        (DiskLosses, NoConflictingVotes),
    ] {
        let verdict = check_leases(faults, invariant, None);
        assert_eq!(verdict.counterexample, None, "{faults:?}");
        assert!(verdict.has_progress, "{faults:?}");
    }
}

#[test]
fn each_part_of_the_lease_rule_is_needed_to_exclude_a_double_vote() {
    for (faults, ablation) in [
        (SecondProcessOnly, IgnoredIds),
        (SecondProcessOnly, NoConfirmation),
        (SecondProcessOnly, EarlyAnswers),
        (SecondProcessOnly, NoSecondWait),
        (Handover, IgnoredPeerEpoch),
        (Liar, RenewalIgnoresLocks),
        (Liar, UnleasedWitness),
    ] {
        let verdict = check_leases(faults, NoConflictingVotes, Some(ablation));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}

#[test]
fn a_remaining_process_signs_again_with_any_recovered_quorum() {
    for faults in [SecondProcessOnly, Handover, HandoverBeforeReady, DiskLosses, Liar] {
        assert_eq!(check_leases(faults, SigningResumes, None).counterexample, None, "{faults:?}");
    }
}

#[test]
fn each_part_of_the_renewal_is_needed_to_exclude_a_halt() {
    for (faults, ablation) in [(DiskLosses, LastingPeerFlag), (Liar, RenewalByReachability)] {
        let verdict = check_leases(faults, SigningResumes, Some(ablation));
        assert!(verdict.counterexample.is_some(), "{ablation:?}");
    }
}

/// The wait of R19 counts from a quorum of leases, one of which has ended since.
#[test]
#[should_panic(expected = "both processes vote in one slot")]
fn known_issue_two_processes_do_not_vote_in_one_slot_after_a_handover() {
    let verdict = check_leases(HandoverBeforeReady, NoDoubleVotes, None);
    assert_eq!(verdict.counterexample, None, "both processes vote in one slot");
}
