//! What a client submits. Payments and transactions share their retries, failover and waits.

use slotfin_types::{Hash, PaymentId};

use crate::{SignedPayment, TransactionWithId};

#[derive(Clone, Copy)]
pub(crate) enum Submission<'a> {
    Payment(&'a SignedPayment),
    Transaction(&'a TransactionWithId),
}

impl Submission<'_> {
    pub(crate) fn get_id(self) -> PaymentId {
        match self {
            Self::Payment(signed) => signed.id,
            Self::Transaction(transaction) => transaction.id,
        }
    }

    pub(crate) fn compute_id(self, chain_id: &Hash) -> PaymentId {
        match self {
            Self::Payment(signed) => signed.payment.compute_id(chain_id),
            Self::Transaction(with_id) => with_id.signed.transaction.compute_id(chain_id),
        }
    }
}
