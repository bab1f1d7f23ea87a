//! A client's request on its way through the tasks.

use slotfin_ledger::{PreparedPayment, prepare_payments};
use slotfin_types::{
    AccountKey, ChainParameters, Height, LaneId, Operation, Payment, SignedTransaction, Slot,
    Transaction, split_units,
};

use super::declines::DeclineCheck;
use crate::admission::SenderHash;
use crate::units::{StateItem, list_new_items};
use crate::view::SharedState;
use crate::{ClientId, Refusal};

/// The check of a key in a new signer set takes as long as this many valid signatures.
const NEW_KEY_COST: usize = 3;

/// A client's payment or transaction, with what the finalized state says about it.
pub(crate) struct Submission {
    /// The payment, or the header of the transaction. Either has the id, the sender and the expiry.
    pub prepared: PreparedPayment,
    /// With all of its entries.
    transaction: Option<Box<(Transaction, Vec<PreparedPayment>)>>,
    pub sender: SenderHash,
    pub balance: u64,
    /// The highest balance that another node may have finalized: `u64::MAX` if this node lacks a
    /// block. It is `balance` if that covers the amount and `new_items` is empty.
    pub max_balance: u64,
    pub new_items: Vec<StateItem>,
    pub is_included: bool,
    /// Whether the finalized state allows it.
    pub state_check: Result<(), Refusal>,
    /// Why it enters no new batch. A known id is still not refused for load.
    pub refusal: Option<Refusal>,
}

impl Submission {
    fn new(shared: &SharedState, unit: &[PreparedPayment]) -> Self {
        let prepared = unit[0];
        let decoded = (prepared.payment.is_transaction_entry())
            .then(|| SignedTransaction::decode_entries(&shared.chain_id, unit));
        Self {
            prepared,
            refusal: matches!(decoded, Some(Err(_))).then_some(Refusal::BadSignature),
            transaction: (decoded.and_then(Result::ok))
                .map(|signed| Box::new((signed.transaction, unit.to_vec()))),
            sender: SenderHash::new(&shared.hasher, &prepared.payment.sender),
            balance: 0,
            max_balance: 0,
            new_items: Vec::new(),
            is_included: false,
            state_check: Ok(()),
        }
    }

    /// The unit that a batch would hold.
    pub fn get_entries(&self) -> &[PreparedPayment] {
        self.transaction.as_ref().map_or(std::slice::from_ref(&self.prepared), |pair| &pair.1)
    }

    /// The CPU time of its verification in units of one valid signature, or 0 if it is refused already.
    pub fn estimate_cost(&self) -> usize {
        let operations =
            self.get_transaction().into_iter().flat_map(|transaction| &transaction.operations);
        let key_counts = operations.map(|operation| match operation {
            Operation::SetSigners(set) => set.keys.len(),
            _ => 0,
        });
        match self.refusal {
            None => self.get_entries().len() + NEW_KEY_COST * key_counts.sum::<usize>(),
            Some(_) => 0,
        }
    }

    pub fn get_transaction(&self) -> Option<&Transaction> {
        self.transaction.as_ref().map(|pair| &pair.0)
    }

    /// The lane with its sender, and the transaction's `lane_count`.
    pub fn get_lane_position(&self) -> Option<((AccountKey, LaneId), u64)> {
        let &Transaction { sender, lane, lane_count, .. } = self.get_transaction()?;
        (lane != LaneId::NONE).then_some(((sender, lane), lane_count))
    }
}

/// What the pool knew of the chain when it started a task for clients' requests.
#[derive(Clone, Copy)]
pub(crate) struct EpochParameters {
    pub current: ChainParameters,
    /// Those of an accepted change.
    pub next: Option<ChainParameters>,
}

#[derive(Default)]
pub(crate) struct Request {
    /// Orders requests by arrival.
    pub number: u64,
    /// Orders the parts of a request while it is divided for its verification.
    pub part_index: usize,
    pub client: ClientId,
    /// The latest slot whose block the client may have seen finalized.
    finalizable_slot: Slot,
    /// Whether the quorum may have chosen a block of that slot which this node does not hold.
    pub lacks_agreement: bool,
    pub entry_count: usize,
    /// The entries, until they become `submissions`.
    payments: Vec<Payment>,
    pub submissions: Vec<Submission>,
    /// The finalized block whose state `submissions` describe.
    pub tip_height: Height,
    pub tip_slot: Slot,
    /// Whether some of `submissions` describe a later state.
    pub has_mixed_states: bool,
    /// The number of entries that were undecided when the signatures were verified.
    pub verified_count: Option<usize>,
}

impl Request {
    pub fn new(
        number: u64,
        client: ClientId,
        finalizable_slot: Slot,
        payments: Vec<Payment>,
    ) -> Self {
        let entry_count = payments.len();
        Self { number, client, finalizable_slot, entry_count, payments, ..Self::default() }
    }

    /// The state must be read again afterwards.
    pub fn update_agreement(&mut self, agreed_slot: Option<Slot>) {
        self.lacks_agreement = agreed_slot.is_some_and(|slot| slot < self.finalizable_slot);
    }

    /// Moves the prepared units from `unit_index` on into the part `part_index`.
    pub fn split_off(&mut self, unit_index: usize, part_index: usize) -> Self {
        let submissions = self.submissions.split_off(unit_index);
        Self { part_index, submissions, payments: Vec::new(), ..*self }
    }

    /// Reverses [`Self::split_off`].
    pub fn append_part(mut self, mut part: Self) -> Self {
        self.submissions.append(&mut part.submissions);
        self.has_mixed_states |= self.tip_height != part.tip_height;
        self.verified_count = self.verified_count.or(part.verified_count);
        self
    }

    /// The sum of [`Submission::estimate_cost`].
    pub fn estimate_cost(&self) -> usize {
        self.submissions.iter().map(Submission::estimate_cost).sum()
    }

    /// The number of entries without a refusal.
    pub fn count_undecided(&self) -> usize {
        let undecided = self.submissions.iter().filter(|submission| submission.refusal.is_none());
        undecided.map(|submission| submission.get_entries().len()).sum()
    }

    pub fn iter_undecided(&mut self) -> impl Iterator<Item = &mut Submission> {
        self.submissions.iter_mut().filter(|submission| submission.refusal.is_none())
    }

    fn read_state(&mut self, shared: &SharedState, parameters: &EpochParameters) {
        let state = shared.state.lock_state();
        (self.tip_height, self.tip_slot) = (state.get_header().height, state.get_header().slot);
        self.has_mixed_states = false;
        // Each stage is its own loop, so that its cache misses overlap.
        for submission in &mut self.submissions {
            submission.balance = state.get_sender_balance(&submission.prepared);
        }
        state.prefetch_ids(self.submissions.iter().map(|submission| &submission.prepared.id));
        let unfinalized = shared.state.get_unfinalized_blocks();
        let check = DeclineCheck {
            state: &state,
            unfinalized: &unfinalized,
            lacks_block: self.lacks_agreement
                || unfinalized.get_head_slot(&state) < self.finalizable_slot,
            parameters: &parameters.current,
            next_parameters: parameters.next.as_ref(),
        };
        for submission in &mut self.submissions {
            submission.new_items = list_new_items(&state, submission.get_entries());
            let Payment { sender, amount, .. } = &submission.prepared.payment;
            submission.is_included = state.is_included(&submission.prepared.id);
            submission.max_balance = match submission.balance {
                balance if balance >= *amount && submission.new_items.is_empty() => balance,
                _ => check.find_max_balance(sender),
            };
            submission.state_check = check.check_submission(submission);
        }
    }
}

pub(super) fn prepare_requests(
    shared: &SharedState,
    parameters: &EpochParameters,
    requests: &mut [Request],
) {
    let payments = Vec::from_iter(requests.iter().flat_map(|request| &request.payments).copied());
    let prepared = prepare_payments(&shared.chain_id, &shared.state, &payments);
    let mut remaining = &prepared[..];
    for request in requests {
        let entry_count = std::mem::take(&mut request.payments).len();
        let units = split_units(remaining.split_off(..entry_count).unwrap_or_default());
        request.submissions.reserve_exact(entry_count);
        request.submissions.extend(units.map(|unit| Submission::new(shared, unit)));
        request.submissions.shrink_to_fit();
        request.read_state(shared, parameters);
    }
}

pub(super) fn verify_requests(
    shared: &SharedState,
    parameters: &EpochParameters,
    requests: &mut [Request],
) {
    for request in requests.iter_mut() {
        request.verified_count = Some(request.count_undecided());
    }
    let undecided = Vec::from_iter(requests.iter_mut().flat_map(Request::iter_undecided));
    let units =
        undecided.iter().map(|submission| (submission.prepared.id, submission.get_entries()));
    let checks = shared.verify_signatures(&Vec::from_iter(units));
    for (submission, check) in undecided.into_iter().zip(checks) {
        submission.refusal = (!check.is_valid).then_some(Refusal::BadSignature);
    }
    let tip_height = shared.state.get_finalized_header().height;
    for request in requests.iter_mut().filter(|request| request.tip_height != tip_height) {
        request.read_state(shared, parameters);
    }
}
