//! The validity of transactions apart from any state.

use slotfin_types::{
    AccountKey, Hash, Operation, Payment, PaymentSignature, SignedTransaction, Transaction,
    TransactionError, split_units,
};

use super::{SignatureBackend, SignedMessage, check_account, verify_payments};

/// Whether `signature` is that of `key` over `transaction`.
pub fn verify_signer(
    chain_id: &Hash,
    transaction: &Transaction,
    key: &AccountKey,
    signature: &PaymentSignature,
) -> bool {
    let message = &transaction.encode_message(chain_id);
    let signed = SignedMessage { key: &key.0, signature: &signature.0, message };
    SignatureBackend::select_for_cpu().verify_messages(&[signed]) == [true]
}

/// Checks the structure, each signature, and that each key of a new signer set has prime order.
pub fn verify_transaction(
    chain_id: &Hash,
    signed: &SignedTransaction,
) -> Result<(), TransactionError> {
    verify_transactions(chain_id, std::slice::from_ref(signed)).remove(0)
}

/// The result of [`verify_transaction`] for each of `transactions`, from batch checks.
pub fn verify_transactions(
    chain_id: &Hash,
    transactions: &[SignedTransaction],
) -> Vec<Result<(), TransactionError>> {
    let messages = Vec::from_iter(transactions.iter().map(|signed| {
        signed.check_structure().map(|()| signed.transaction.encode_message(chain_id))
    }));
    let mut signed_messages = Vec::new();
    for (signed, message) in transactions.iter().zip(&messages) {
        let Ok(message) = message else { continue };
        let pairs = signed.transaction.signers.iter().zip(&signed.signatures);
        signed_messages.extend(pairs.map(|(key, signature)| SignedMessage {
            key: &key.0,
            signature: &signature.0,
            message,
        }));
    }
    let validity = SignatureBackend::select_for_cpu().verify_messages(&signed_messages);
    let mut remaining = validity.as_slice();
    Vec::from_iter(transactions.iter().zip(messages).map(|(signed, message)| {
        message?;
        let own;
        (own, remaining) = remaining.split_at(signed.signatures.len());
        match own.iter().position(|is_valid| !is_valid) {
            Some(index) => Err(TransactionError::InvalidSignature(index)),
            None => check_new_keys(&signed.transaction),
        }
    }))
}

/// Checks that each key of a new signer set has prime order.
pub fn check_new_keys(transaction: &Transaction) -> Result<(), TransactionError> {
    transaction.operations.iter().enumerate().try_for_each(|(index, operation)| match operation {
        Operation::SetSigners(set) => (set.keys.iter().try_for_each(check_account))
            .map_err(|error| TransactionError::InvalidSignerSet(index, error.to_string())),
        _ => Ok(()),
    })
}

/// For each of `entries`, whether it is a valid payment, or part of a whole transaction in `entries`
/// that passes [`verify_transaction`].
pub fn verify_entries(chain_id: &Hash, entries: &[Payment]) -> Vec<bool> {
    if !entries.iter().any(Payment::is_transaction_entry) {
        return verify_payments(chain_id, entries);
    }
    let (mut payments, mut transactions, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
    let (mut payment_indexes, mut start) = (Vec::new(), 0);
    for unit in split_units(entries) {
        if !unit[0].is_transaction_entry() {
            payments.push(unit[0]);
            payment_indexes.push(start);
        } else if let Ok(signed) = SignedTransaction::decode_entries(chain_id, unit) {
            transactions.push(signed);
            ranges.push(start..start + unit.len());
        }
        start += unit.len();
    }
    let mut validity = vec![false; entries.len()];
    for (index, is_valid) in payment_indexes.into_iter().zip(verify_payments(chain_id, &payments)) {
        validity[index] = is_valid;
    }
    for (range, result) in ranges.into_iter().zip(verify_transactions(chain_id, &transactions)) {
        validity[range].fill(result.is_ok());
    }
    validity
}
