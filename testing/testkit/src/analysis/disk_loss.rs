//! Attributes expired payments to lost disks.
//!
//! An acknowledgement does not wait for a peer's receipt of the payment. A wipe or a rollback just
//! after it can thus destroy the only copy.

use crate::{
    check::PaymentResult,
    conditions::FaultWindow,
    history::{PaymentState, Submission, SubmissionOutcome},
};

/// The allowance from an acknowledgement until the payment is written to a peer's socket. It covers
/// a network thread that waits for a core.
const MAX_SEND_DELAY_MS: u64 = 250;

fn is_acknowledged_at_disk_loss(submission: &Submission, window: &FaultWindow) -> bool {
    let answer_ms = submission.scheduled_ms.saturating_add(submission.answer_delay_ms.into());
    submission.outcome == SubmissionOutcome::Acknowledged
        && window.kind.is_disk_loss()
        && window.nodes.contains(&submission.entry_node)
        // A client can read the answer after the node has stopped.
        && (window.start_ms.saturating_sub(MAX_SEND_DELAY_MS)..window.end_ms).contains(&answer_ms)
}

/// The expired payments that a node acknowledged just before one of `windows` destroyed its disk.
pub(super) fn count_expired_with_disk(results: &[PaymentResult], windows: &[FaultWindow]) -> usize {
    let has_lost_disk =
        |submission| windows.iter().any(|window| is_acknowledged_at_disk_loss(submission, window));
    let expired = results.iter().filter(|result| result.state == PaymentState::Expired);
    expired.filter(|result| has_lost_disk(&result.submission)).count()
}

#[cfg(test)]
mod tests {
    use slotfin_types::{Height, NodeIndex};

    use super::*;
    use crate::scenario::FaultKind;

    #[test]
    fn only_the_last_acknowledgements_of_a_node_that_loses_its_disk_count() {
        for (kind, node, scheduled_ms, state, expected_count) in [
            (FaultKind::Wipe {}, 1, 9_740, PaymentState::Expired, 1),
            (FaultKind::Wipe {}, 1, 9_739, PaymentState::Expired, 0),
            (FaultKind::Wipe {}, 1, 11_990, PaymentState::Expired, 0),
            (FaultKind::Wipe {}, 0, 9_900, PaymentState::Expired, 0),
            (FaultKind::Wipe {}, 1, 9_900, PaymentState::Finalized, 0),
            (FaultKind::Kill {}, 1, 9_900, PaymentState::Expired, 0),
        ] {
            let window =
                FaultWindow { start_ms: 10_000, end_ms: 12_000, nodes: vec![NodeIndex(1)], kind };
            let submission = Submission {
                outcome: SubmissionOutcome::Acknowledged,
                entry_node: NodeIndex(node),
                scheduled_ms,
                answer_delay_ms: 10,
                ..Submission::default()
            };
            let result = PaymentResult {
                submission,
                second_entry_node: None,
                second_acknowledgement_delay_ms: None,
                state,
                height: Height(0),
            };
            assert_eq!(count_expired_with_disk(&[result], &[window]), expected_count, "{result:?}");
        }
    }
}
