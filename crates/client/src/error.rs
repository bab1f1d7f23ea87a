//! The client's errors, and which of them another attempt can resolve.

use std::error::Error;

use slotfin_crypto::InvalidAccount;
use slotfin_types::{
    Hash, Height, PaymentId, TransactionError,
    api::{ErrorCode, ErrorDetail},
};

use crate::signed_ids::MAX_EQUAL_PAYMENTS;

/// A refusal for longer than this is not retried.
const MAX_RETRY_AFTER_S: u32 = 30;

/// Why a request failed, after all retries.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum ClientError {
    #[error("invalid client configuration: {0}")]
    InvalidConfiguration(String),
    #[error("cannot connect to {node}: {cause}")]
    Unreachable { node: String, cause: String },
    #[error("no valid response from {node}: {cause}")]
    NoResponse { node: String, cause: String },
    #[error("{node} has chain_id {actual}, expected {expected}")]
    WrongChain { node: String, actual: Hash, expected: Hash },
    #[error("{node} answered {detail}")]
    Refused { node: String, detail: ErrorDetail },
    #[error("the recipient is invalid: {0}")]
    InvalidRecipient(InvalidAccount),
    #[error("the transaction is invalid: {0}")]
    InvalidTransaction(#[from] TransactionError),
    #[error(
        "equal payments have the next {MAX_EQUAL_PAYMENTS} expiry slots; give each its own reference"
    )]
    TooManyEqualPayments,
    #[error(
        "the finalized chain has forked: {node} has another block at height {height} than the \
         delivered {expected}; release nothing until the books are reconciled"
    )]
    Fork { node: String, height: Height, expected: Hash },
}

impl ClientError {
    pub(crate) fn from_http(node: &str, error: &reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(error as &dyn Error), |&cause| cause.source());
        let (node, cause) = (node.to_owned(), causes.last().unwrap_or(error).to_string());
        if error.is_connect() {
            Self::Unreachable { node, cause }
        } else {
            Self::NoResponse { node, cause }
        }
    }

    /// The API's error code, if a node answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused { detail, .. } => Some(detail.code),
            _ => None,
        }
    }

    /// The seconds for which a state limit refuses the payment, if that outlasts the next block.
    pub fn get_retry_after_s(&self) -> Option<u32> {
        match self {
            Self::Refused { detail, .. } => detail.retry_after_s,
            _ => None,
        }
    }

    fn is_exhausted_limit(&self) -> bool {
        self.get_retry_after_s() > Some(MAX_RETRY_AFTER_S)
    }

    /// Whether the same node may succeed soon.
    pub(crate) fn is_transient(&self) -> bool {
        let is_retryable =
            |code: ErrorCode| code.is_retryable() || code == ErrorCode::RequestTimeout;
        matches!(self, Self::Unreachable { .. } | Self::NoResponse { .. })
            || (self.get_code().is_some_and(is_retryable) && !self.is_exhausted_limit())
    }

    /// Whether other calls would get this error from the node too. `overloaded` may be about one sender.
    pub(crate) fn affects_other_calls(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::NoResponse { .. } | Self::WrongChain { .. })
            || matches!(self.get_code(), Some(ErrorCode::Syncing | ErrorCode::NoFinality))
    }

    /// Whether the error is about the request rather than about the node.
    pub(crate) fn is_conclusive(&self) -> bool {
        !self.is_transient()
            && self
                .get_code()
                .is_some_and(|code| !matches!(code, ErrorCode::Pruned | ErrorCode::NotIndexed))
    }

    /// Whether a node refuses a submission in this way only if its chain lacks the payment.
    pub(crate) fn follows_lookup(&self) -> bool {
        use ErrorCode::{ExpiryTooFar, InsufficientFunds, WouldDecline};
        matches!(self.get_code(), Some(InsufficientFunds | WouldDecline | ExpiryTooFar))
            || self.is_exhausted_limit()
    }
}

/// Why a payment has no status. Only the status `expired` or `declined` proves that a payment will
/// never move money.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// Every request of this call was refused or never sent. Earlier calls are not covered.
    #[error("the payment was not accepted: {0}")]
    NotAccepted(ClientError),
    /// A node may hold the payment, or have finalized it. Submit the same payment again, or wait
    /// for its status.
    #[error("payment {0} may still be finalized, or already is, so do not sign a replacement: {1}")]
    Undecided(PaymentId, ClientError),
}

impl SubmitError {
    /// This error for the payment `id`, which an earlier call may have submitted. It stays
    /// `NotAccepted` only if a node has looked `id` up in its chain and then refused the payment.
    pub fn cover_earlier_calls(self, id: PaymentId) -> Self {
        match self {
            Self::NotAccepted(cause) if !cause.follows_lookup() => Self::Undecided(id, cause),
            error => error,
        }
    }
}
