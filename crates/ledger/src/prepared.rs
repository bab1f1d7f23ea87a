//! The work on a payment that does not depend on its block. It is done on arrival, so that
//! building and validating a block hashes no payment and looks up almost no account key.

use slotfin_types::{Hash, Outcome, Payment, PaymentId};

use crate::state::{AccountIndex, StateReader};

/// The number of payments handled for each acquisition of a shared lock.
pub const PAYMENTS_PER_LOCK: usize = 2_048;

/// A payment with its hashes and account indexes.
#[derive(Clone, Copy, Debug)]
pub struct PreparedPayment {
    /// The payment as submitted.
    pub payment: Payment,
    /// The id on this chain.
    pub id: PaymentId,
    /// The Merkle leaf for [`Outcome::Paid`].
    pub paid_leaf: Hash,
    /// `None` if the account was not finalized on arrival. A finalized index never changes.
    pub(crate) sender: Option<AccountIndex>,
    pub(crate) recipient: Option<AccountIndex>,
}

impl PreparedPayment {
    /// A payment without account indexes; see [`resolve_accounts`].
    pub fn new(payment: Payment, id: PaymentId) -> Self {
        let paid_leaf = payment.compute_leaf(Outcome::Paid);
        Self { payment, id, paid_leaf, sender: None, recipient: None }
    }
}

/// Looks up the finalized accounts of each sender and recipient.
pub fn resolve_accounts(state: &StateReader, payments: &mut [PreparedPayment]) {
    for chunk in payments.chunks_mut(PAYMENTS_PER_LOCK) {
        let state = state.lock_state();
        let keys = chunk
            .iter()
            .flat_map(|prepared| [&prepared.payment.sender, &prepared.payment.recipient]);
        let accounts = state.find_accounts(&keys.collect::<Vec<_>>());
        for (prepared, [sender, recipient]) in chunk.iter_mut().zip(accounts.as_chunks().0) {
            (prepared.sender, prepared.recipient) = (*sender, *recipient);
        }
    }
}

/// Hashes `payments` and looks up their accounts.
pub fn prepare_payments(
    chain_id: &Hash,
    state: &StateReader,
    payments: &[Payment],
) -> Vec<PreparedPayment> {
    let mut prepared: Vec<_> = payments
        .iter()
        .map(|payment| PreparedPayment::new(*payment, payment.compute_id(chain_id)))
        .collect();
    resolve_accounts(state, &mut prepared);
    prepared
}
