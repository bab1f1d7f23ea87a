//! A client's request on its way through the tasks.

use slotfin_ledger::{PreparedPayment, prepare_payments};
use slotfin_types::{Height, Payment, Slot};

use crate::admission::SenderHash;
use crate::view::SharedState;
use crate::{ClientId, Refusal};

/// A client's payment, with what the finalized state says about it.
pub(crate) struct Submission {
    pub prepared: PreparedPayment,
    pub sender: SenderHash,
    pub balance: u64,
    /// The highest balance that another node may have finalized: `u64::MAX` if this node lacks a
    /// block. It is `balance` if that covers the amount and the recipient has an account.
    pub max_balance: u64,
    pub has_recipient: bool,
    pub is_included: bool,
    /// Why the payment enters no new batch. A known id is still not refused for load.
    pub refusal: Option<Refusal>,
}

pub(crate) struct Request {
    /// Orders requests by arrival.
    pub number: u64,
    pub client: ClientId,
    /// The latest slot whose block the client may have seen finalized.
    finalizable_slot: Slot,
    /// The payments, until they become `submissions`.
    pub payments: Vec<Payment>,
    pub submissions: Vec<Submission>,
    /// The finalized block whose state `submissions` describe.
    pub tip_height: Height,
    pub tip_slot: Slot,
    /// The number of payments that were undecided when the signatures were verified.
    pub verified_count: Option<usize>,
}

impl Request {
    pub fn new(
        number: u64,
        client: ClientId,
        finalizable_slot: Slot,
        payments: Vec<Payment>,
    ) -> Self {
        let (submissions, tip_height, tip_slot, verified_count) = Default::default();
        Self {
            number,
            client,
            finalizable_slot,
            payments,
            submissions,
            tip_height,
            tip_slot,
            verified_count,
        }
    }

    pub fn payment_count(&self) -> usize {
        self.payments.len() + self.submissions.len()
    }

    pub fn count_undecided(&self) -> usize {
        self.submissions.iter().filter(|submission| submission.refusal.is_none()).count()
    }

    pub fn iter_undecided(&mut self) -> impl Iterator<Item = &mut Submission> {
        self.submissions.iter_mut().filter(|submission| submission.refusal.is_none())
    }

    fn read_state(&mut self, shared: &SharedState) {
        let state = shared.state.lock_state();
        (self.tip_height, self.tip_slot) = (state.get_header().height, state.get_header().slot);
        // Each stage is its own loop, so that its cache misses overlap.
        for submission in &mut self.submissions {
            submission.balance = state.get_sender_balance(&submission.prepared);
            submission.has_recipient = state.has_recipient(&submission.prepared);
        }
        let unfinalized = shared.state.get_unfinalized_blocks();
        let lacks_block = unfinalized.get_head_slot(&state) < self.finalizable_slot;
        for submission in &mut self.submissions {
            let Payment { sender, amount, .. } = &submission.prepared.payment;
            submission.is_included = state.is_included(&submission.prepared.id);
            submission.max_balance = match submission.balance {
                balance if balance >= *amount && submission.has_recipient => balance,
                _ if lacks_block => u64::MAX,
                _ => unfinalized.find_max_balance(&state, sender).unwrap_or(0),
            };
        }
    }
}

pub(super) fn prepare_requests(shared: &SharedState, requests: &mut [Request]) {
    let payments = Vec::from_iter(requests.iter().flat_map(|request| &request.payments).copied());
    let mut prepared = prepare_payments(&shared.chain_id, &shared.state, &payments).into_iter();
    for request in requests {
        let payment_count = std::mem::take(&mut request.payments).len();
        request.submissions.extend(prepared.by_ref().take(payment_count).map(|prepared| {
            Submission {
                sender: SenderHash::new(&shared.hasher, &prepared.payment.sender),
                prepared,
                balance: 0,
                max_balance: 0,
                has_recipient: false,
                is_included: false,
                refusal: None,
            }
        }));
        request.read_state(shared);
    }
}

pub(super) fn verify_requests(shared: &SharedState, requests: &mut [Request]) {
    for request in requests.iter_mut() {
        request.verified_count = Some(request.count_undecided());
    }
    let undecided = Vec::from_iter(requests.iter_mut().flat_map(Request::iter_undecided));
    let entries = undecided.iter().map(|entry| (entry.prepared.id, &entry.prepared.payment));
    let checks = shared.verify_signatures(&Vec::from_iter(entries));
    for (submission, check) in undecided.into_iter().zip(checks) {
        submission.refusal = (!check.is_valid).then_some(Refusal::BadSignature);
    }
    let tip_height = shared.state.get_finalized_header().height;
    for request in requests.iter_mut().filter(|request| request.tip_height != tip_height) {
        request.read_state(shared);
    }
}
