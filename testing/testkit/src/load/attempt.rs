//! The retry policy of one client with one payment. It does no I/O.

use slotfin_types::{Payment, UnixMs, api::ErrorCode};

use crate::{
    history::{PaymentKind, Submission, SubmissionOutcome},
    records::RunDescription,
};

/// These attempts follow one another without a pause. Above the stated capacity there are no
/// others, because retries would multiply the offered load.
const IMMEDIATE_ATTEMPTS: u32 = 3;
const MIN_BACKOFF_MS: u64 = 250;
const MAX_BACKOFF_MS: u64 = 4_000;

/// How one request ended for one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AttemptResult {
    /// The node accepted the payment.
    Acknowledged,
    /// The node answered with this error.
    Refused(ErrorCode),
    /// The request was not sent.
    NoConnection,
    /// The request may have taken effect.
    NoAnswer,
    /// The node answered 504: it holds the payment, but could not replicate it in time.
    Undecided,
}

impl AttemptResult {
    pub(super) fn get_name(self) -> String {
        match self {
            Self::Acknowledged => "acknowledged".to_owned(),
            Self::Refused(code) => code.to_string(),
            Self::NoConnection => "no_connection".to_owned(),
            Self::NoAnswer => "no_answer".to_owned(),
            Self::Undecided => "undecided".to_owned(),
        }
    }
}

/// A payment that no node has acknowledged to this client yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attempt {
    /// The payment.
    pub payment: Payment,
    /// The record of the attempts so far.
    pub submission: Submission,
    /// The number of failed attempts.
    pub failure_count: u32,
}

impl Attempt {
    pub(super) fn compute_delay_ms(&self, now_ms: UnixMs) -> u32 {
        now_ms.saturating_sub(self.submission.scheduled_ms).try_into().unwrap_or(u32::MAX)
    }

    /// Returns the time of the next attempt, or `None` if the submission is complete.
    pub fn handle_result(
        &mut self,
        result: AttemptResult,
        now_ms: UnixMs,
        run: &RunDescription,
    ) -> Option<UnixMs> {
        let is_rejected = matches!(result, AttemptResult::Refused(code) if !code.is_retryable());
        self.submission.answer_delay_ms = self.compute_delay_ms(now_ms);
        self.submission.outcome = match (result, self.submission.outcome) {
            (AttemptResult::Acknowledged, _) => SubmissionOutcome::Acknowledged,
            (AttemptResult::NoAnswer | AttemptResult::Undecided, _)
            | (_, SubmissionOutcome::Indeterminate) => SubmissionOutcome::Indeterminate,
            _ if is_rejected => SubmissionOutcome::Rejected,
            _ => SubmissionOutcome::Refused,
        };
        let Submission { kind, outcome, .. } = &mut self.submission;
        if is_rejected
            && (*kind, *outcome) == (PaymentKind::DoubleSpend, SubmissionOutcome::Indeterminate)
        {
            *kind = PaymentKind::RejectedDoubleSpend;
        }
        // A valid payment is retried after any refusal: that node's clock may be wrong.
        let is_valid = self.submission.kind == PaymentKind::Valid;
        if result == AttemptResult::Acknowledged || (is_rejected && !is_valid) {
            return None;
        }
        self.failure_count += 1;
        let Some(backoff_count) = self.failure_count.checked_sub(IMMEDIATE_ATTEMPTS) else {
            return Some(now_ms);
        };
        let retry_ms = now_ms + (MIN_BACKOFF_MS << backoff_count.min(16)).min(MAX_BACKOFF_MS);
        let expiry_ms = run.get_clock().get_slot_start(self.submission.id.get_expiry_slot());
        (retry_ms < expiry_ms && !run.is_above_capacity(self.submission.scheduled_ms))
            .then_some(retry_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::LoadStep;

    const OVERLOADED: AttemptResult = AttemptResult::Refused(ErrorCode::Overloaded);

    fn create_attempt(kind: PaymentKind) -> Attempt {
        let payment = Payment { expiry_slot: 3, ..Payment::default() };
        let id = payment.compute_id(&Default::default());
        Attempt { submission: Submission { id, kind, ..Default::default() }, ..Default::default() }
    }

    fn list_retry_times(run: &RunDescription) -> Vec<UnixMs> {
        let mut attempt = create_attempt(PaymentKind::Valid);
        std::iter::successors(Some(0), |&now_ms| attempt.handle_result(OVERLOADED, now_ms, run))
            .collect()
    }

    #[test]
    fn retries_continue_until_expiry_unless_the_load_exceeds_the_capacity() {
        let mut run = RunDescription { capacity_tps: 10, ..RunDescription::default() };
        assert_eq!(list_retry_times(&run), [0, 0, 0, 250, 750, 1_750, 3_750, 7_750, 11_750]);
        run.scenario.load_steps.push(LoadStep { at_s: 0.0, tps: 11 });
        assert_eq!(list_retry_times(&run), [0, 0, 0]);
    }

    #[test]
    fn an_undecided_attempt_is_retried_and_may_take_effect() {
        let (run, mut attempt) = (RunDescription::default(), create_attempt(PaymentKind::Valid));
        assert_eq!(attempt.handle_result(AttemptResult::Undecided, 800, &run), Some(800));
        assert_eq!(attempt.handle_result(OVERLOADED, 801, &run), Some(801));
        assert_eq!(attempt.submission.outcome, SubmissionOutcome::Indeterminate);
    }

    #[test]
    fn a_later_refusal_does_not_hide_an_unanswered_request() {
        let (run, mut attempt) =
            (RunDescription::default(), create_attempt(PaymentKind::DoubleSpend));
        assert_eq!(attempt.handle_result(AttemptResult::NoAnswer, 5, &run), Some(5));
        assert_eq!(attempt.submission.kind, PaymentKind::DoubleSpend);
        let rejection = AttemptResult::Refused(ErrorCode::InsufficientFunds);
        assert_eq!(attempt.handle_result(rejection, 6, &run), None);
        assert_eq!(attempt.submission.outcome, SubmissionOutcome::Indeterminate);
        assert_eq!(attempt.submission.kind, PaymentKind::RejectedDoubleSpend);
    }
}
