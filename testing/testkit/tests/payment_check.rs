//! Check 3 passes a good history, and fails each kind of bad one.

use slotfin_testkit::{
    check::{PaymentChecker, Violation, ViolationKind},
    history::{
        BalanceSample, BlockSample, ChainPayment, PaymentAnswer, PaymentKind, PaymentState,
        Submission, SubmissionOutcome,
    },
};
use slotfin_types::{AccountKey, Hash, Height, Payment, Slot};

const SENDER: AccountKey = AccountKey([1; 32]);
const RECIPIENT: AccountKey = AccountKey([2; 32]);

/// Block `h` has slot `h`, and each byte of its root is `h`.
struct History {
    blocks: Vec<Vec<ChainPayment>>,
    submissions: Vec<Submission>,
    answers: Vec<PaymentAnswer>,
    balances: Vec<BalanceSample>,
}

fn create_payment(amount: u64, expiry_slot: u32, is_paid: bool) -> ChainPayment {
    let (sender, recipient) = (SENDER, RECIPIENT);
    let payment = Payment { sender, recipient, amount, expiry_slot, ..Payment::default() };
    let id = payment.compute_id(&Hash::default());
    ChainPayment { id, sender, recipient, amount, reference: payment.reference, is_paid }
}

/// The sender opens with 100. One payment is finalized, one declined and one expired.
fn create_history() -> History {
    let payments =
        [create_payment(60, 9, true), create_payment(41, 9, false), create_payment(1, 3, true)];
    let create_answer = |index: usize, node_height, state, height: u8| PaymentAnswer {
        id: payments[index].id,
        node_height: Height(node_height),
        state,
        height: Height(height.into()),
        root_prefix: [height; 4],
        ..PaymentAnswer::default()
    };
    let balances = [(SENDER, 0, 100), (SENDER, 3, 40), (RECIPIENT, 1, 60)].map(
        |(account, height, balance)| BalanceSample {
            account,
            height: Height(height),
            balance,
            ..BalanceSample::default()
        },
    );
    let outcome = SubmissionOutcome::Acknowledged;
    History {
        blocks: vec![vec![payments[0]], vec![payments[1]], vec![]],
        submissions: payments
            .map(|item| Submission { id: item.id, outcome, ..Default::default() })
            .into(),
        answers: vec![
            create_answer(0, 0, PaymentState::Undecided, 0),
            create_answer(0, 0, PaymentState::Finalized, 1),
            create_answer(1, 3, PaymentState::Declined, 2),
            create_answer(2, 2, PaymentState::Undecided, 0),
            create_answer(2, 3, PaymentState::Expired, 0),
        ],
        balances: balances.into(),
    }
}

fn check_history(history: History) -> (Vec<PaymentState>, Vec<Violation>) {
    let get_opening_balance = |account: &AccountKey| if *account == SENDER { 100 } else { 0 };
    let mut checker = PaymentChecker::new(
        Hash::default(),
        history.submissions,
        history.balances,
        &get_opening_balance,
    );
    for (height, payments) in (1..).zip(&history.blocks) {
        let (slot, root) = (Slot(height), Hash([height as u8; 32]));
        checker.add_block(
            &BlockSample { height: Height(height), slot, root, ..Default::default() },
            payments,
            &[],
        );
    }
    history.answers.iter().for_each(|answer| checker.check_answer(answer));
    let (mut results, violations) = checker.finish();
    results.sort_by_key(|result| result.height);
    (results.iter().map(|result| result.state).collect(), violations)
}

#[test]
fn a_good_history_passes_with_a_refused_duplicate_and_an_unanswered_request() {
    let mut history = create_history();
    let duplicate = Submission { outcome: SubmissionOutcome::Refused, ..history.submissions[0] };
    history.submissions[1].outcome = SubmissionOutcome::Indeterminate;
    history.submissions.insert(0, duplicate);
    let expected = vec![PaymentState::Expired, PaymentState::Finalized, PaymentState::Declined];
    assert_eq!(check_history(history), (expected, vec![]));
}

#[track_caller]
fn assert_violation(expected: &str, edit: fn(&mut History)) {
    let mut history = create_history();
    edit(&mut history);
    let violations = check_history(history).1;
    assert!(violations.iter().any(|item| item.message.contains(expected)), "{violations:?}");
}

#[test]
fn an_invalid_chain_fails() {
    assert_violation("twice", |history| history.blocks[2] = history.blocks[1].clone());
    assert_violation("twice", |history| history.blocks[2] = vec![create_payment(1, 3, true); 2]);
    assert_violation("finalized with amount 41", |history| history.blocks[1][0].is_paid = true);
    assert_violation("declined with amount 60", |history| history.blocks[0][0].is_paid = false);
    assert_violation("do not hash to its id", |history| history.blocks[0][0].recipient = SENDER);
    assert_violation("expiry_slot 2", |history| history.blocks[2].push(create_payment(1, 2, true)));
    assert_violation("expiry_slot 154", |history| {
        history.blocks[2].push(create_payment(1, 154, true))
    });
}

#[test]
fn a_chain_that_contradicts_the_submissions_fails() {
    assert_violation("only ever refused", |history| {
        history.submissions[0].outcome = SubmissionOutcome::Refused
    });
    assert_violation("1 has an invalid signature", |history| {
        history.submissions[0].kind = PaymentKind::BadSignature
    });
    assert_violation("0, has an invalid signature", |history| {
        history.submissions[2].kind = PaymentKind::BadSignature
    });
    assert_violation("no terminal status", |history| history.blocks.truncate(2));
}

#[test]
fn a_status_that_contradicts_the_chain_fails() {
    assert_violation("as Expired in block 0, but", |history| {
        history.answers[0].state = PaymentState::Expired
    });
    assert_violation("as Expired in block 0, but", |history| history.blocks.truncate(2));
    assert_violation("as Finalized in block 2, but", |history| {
        history.answers[2].state = PaymentState::Finalized
    });
    assert_violation("as Finalized in block 2, but", |history| {
        history.answers[1].height = Height(2)
    });
    assert_violation("as Finalized in block 1, but", |history| {
        history.answers[1].root_prefix = [9; 4]
    });
    assert_violation("has it as Finalized", |history| history.answers[0].node_height = Height(1));
    assert_violation("has it as Expired", |history| history.answers[3].node_height = Height(3));
}

#[test]
fn a_balance_that_differs_from_the_replay_fails() {
    assert_violation("balance 61", |history| history.balances[2].balance += 1);
    assert_violation("expected 0", |history| history.balances[0].account = AccountKey([3; 32]));
    assert_violation("above the finalized chain", |history| history.balances[1].height = Height(4));
}

#[test]
fn many_unresolved_payments_do_not_hide_a_wrong_balance() {
    let mut history = create_history();
    history.submissions.extend((100..200).map(|amount| Submission {
        id: create_payment(amount, 9, true).id,
        outcome: SubmissionOutcome::Acknowledged,
        ..Submission::default()
    }));
    history.balances[1].height = Height(4);
    let mut violations = check_history(history).1;
    violations.retain(|violation| violation.kind != ViolationKind::UnresolvedPayment);
    assert!(
        matches!(violations[..], [Violation { kind: ViolationKind::Safety, .. }]),
        "{violations:?}"
    );
}
