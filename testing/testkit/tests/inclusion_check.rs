//! Check 6 fails exactly the acknowledged payments that had 5 slots with a quorum.

use slotfin_testkit::{
    check::{PaymentResult, check_inclusion},
    conditions::FaultWindow,
    history::{BlockSample, PaymentState, Submission, SubmissionOutcome},
    scenario::FaultKind,
    timeline::Timeline,
};
use slotfin_types::{Hash, Height, NodeIndex, Payment, SlotClock, Timing};

/// Node 0 acknowledged it at 10 s, and it expired.
fn create_result(expiry_slot: u32) -> PaymentResult {
    let submission = Submission {
        id: Payment { expiry_slot, ..Payment::default() }.compute_id(&Hash::default()),
        outcome: SubmissionOutcome::Acknowledged,
        scheduled_ms: 9_000,
        answer_delay_ms: 1_000,
        ..Submission::default()
    };
    PaymentResult {
        submission,
        second_entry_node: None,
        second_acknowledgement_delay_ms: None,
        state: PaymentState::Expired,
        height: Height(0),
    }
}

/// A fault from 12 s to 40 s, with the JSON `keys`.
fn create_window(keys: &str, nodes: &[u32]) -> serde_json::Result<FaultWindow> {
    let kind: FaultKind = serde_json::from_str(keys)?;
    let nodes = nodes.iter().copied().map(NodeIndex).collect();
    Ok(FaultWindow { start_ms: 12_000, end_ms: 40_000, nodes, kind })
}

/// Of four nodes, node 3 reports block 1 at `finalized_ms`.
fn is_overdue(result: PaymentResult, finalized_ms: u64, windows: &[FaultWindow]) -> bool {
    let clock = SlotClock { genesis_time_ms: 0, timing: Timing::DEFAULT };
    let timeline = Timeline::new(clock, 0..120_000, &[1; 4], windows.to_vec());
    let block = BlockSample {
        node: NodeIndex(3),
        time_ms: finalized_ms,
        height: Height(1),
        ..BlockSample::default()
    };
    let inclusion = check_inclusion(&[result], &[block], &timeline);
    assert_eq!(inclusion.violations.len() as u64, inclusion.overdue_count);
    inclusion.overdue_count == 1
}

#[test]
fn the_limit_is_five_slots_from_the_acknowledgement_or_from_the_end_of_an_outage() {
    let result =
        PaymentResult { state: PaymentState::Finalized, height: Height(1), ..create_result(20) };
    assert!(!is_overdue(result, 30_000, &[]) && is_overdue(result, 30_001, &[]));
    let outage = [create_window(r#"{"kind": "partition"}"#, &[0, 1]).unwrap()];
    assert!(!is_overdue(result, 60_000, &outage) && is_overdue(result, 60_001, &outage));
}

#[test]
fn only_an_expiry_before_the_limit_is_exempt() {
    assert!(!is_overdue(create_result(6), 0, &[]) && is_overdue(create_result(7), 0, &[]));
}

#[test]
fn a_fault_of_the_entry_node_is_no_exemption() {
    for kind in ["wipe", "pause", "partition"] {
        let window = create_window(&format!(r#"{{"kind": "{kind}"}}"#), &[0]).unwrap();
        assert!(is_overdue(create_result(9), 0, &[window]), "{kind}");
    }
}

#[test]
fn only_the_lost_disks_of_all_possible_holders_are_an_exemption() {
    for (kind, nodes, expected) in [
        ("wipe", &[0, 1, 2][..], false),
        ("wipe", &[0, 1], true),
        ("wipe", &[1, 2, 3], true),
        ("kill", &[0, 1, 2], true),
    ] {
        let window = create_window(&format!(r#"{{"kind": "{kind}"}}"#), nodes).unwrap();
        assert_eq!(is_overdue(create_result(20), 0, &[window]), expected, "{kind} {nodes:?}");
    }
}

#[test]
fn only_the_acknowledgement_of_an_honest_node_counts() {
    let windows =
        [create_window(r#"{"kind": "byzantine", "behavior": "withhold"}"#, &[0]).unwrap()];
    let mut result = create_result(20);
    assert!(!is_overdue(result, 0, &windows));
    result.second_entry_node = Some(NodeIndex(1));
    assert!(!is_overdue(result, 0, &windows));
    result.second_acknowledgement_delay_ms = Some(1_500);
    assert!(is_overdue(result, 0, &windows));

    let mut undecided = create_result(20);
    undecided.submission.outcome = SubmissionOutcome::Indeterminate;
    assert!(!is_overdue(undecided, 0, &[]));
}
