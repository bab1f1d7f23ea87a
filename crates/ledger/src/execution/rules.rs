//! Decides the outcome of a transaction on any state. Blocks and the pool's checks share this code.

use slotfin_types::{
    AccountKey, AuthorizationError, ChainParameters, LaneId, LaneRecord, Operation, Outcome,
    Payment, SignerSet, Transaction,
};

use crate::state::RecordSource;

/// The state just before a transaction.
pub(crate) trait StateView: RecordSource {
    /// The balance of the transaction's sender, or of an account that it seizes from.
    fn find_balance(&self, key: &AccountKey) -> Option<u64>;

    fn get_supply(&self) -> u64;
}

/// Which lane positions pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LaneRule {
    Exact,
    /// Also those that earlier transactions may still reach.
    AllowsAhead,
}

/// Checks the records that bind a plain payment.
pub(crate) fn check_controls(state: &impl RecordSource, payment: &Payment) -> Result<(), Outcome> {
    if state.read_signer_set(&payment.sender) != SignerSet::from_account(payment.sender) {
        Err(Outcome::Unauthorized)
    } else if state.has_freeze(&payment.sender) || state.has_freeze(&payment.recipient) {
        Err(Outcome::Frozen)
    } else {
        Ok(())
    }
}

/// Checks the signers, and that the sender may use each operation.
pub(crate) fn check_authorization(
    state: &impl RecordSource,
    transaction: &Transaction,
    parameters: &ChainParameters,
) -> Result<(), AuthorizationError> {
    state.read_signer_set(&transaction.sender).check_signers(transaction)?;
    let sender = Some(transaction.sender);
    transaction.operations.iter().enumerate().try_for_each(|(index, operation)| match operation {
        Operation::Mint { .. } | Operation::Burn { .. } | Operation::Seize { .. }
            if sender != parameters.issuer =>
        {
            Err(AuthorizationError::NotIssuer(index))
        }
        Operation::Seize { account, .. } if !state.has_freeze(account) => {
            Err(AuthorizationError::NotFrozen(index))
        }
        Operation::SetFrozen { .. } if sender != parameters.compliance => {
            Err(AuthorizationError::NotCompliance(index))
        }
        _ => Ok(()),
    })
}

/// Fails with the outcome of a declined transaction. Authorization comes first, because statements
/// list the rows of every other decline.
pub(crate) fn check_transaction(
    state: &impl StateView,
    transaction: &Transaction,
    parameters: &ChainParameters,
    lane_rule: LaneRule,
) -> Result<(), Outcome> {
    let Transaction { sender, lane, lane_count, lane_digest, .. } = transaction;
    check_authorization(state, transaction, parameters).map_err(|_| Outcome::Unauthorized)?;
    if *lane != LaneId::NONE {
        let LaneRecord { count, digest, .. } = state.read_lane(sender, lane);
        let is_allowed_ahead = lane_rule == LaneRule::AllowsAhead && *lane_count > count;
        if (*lane_count, *lane_digest) != (count, digest) && !is_allowed_ahead {
            return Err(Outcome::LaneConflict);
        }
    }
    let is_compliance = parameters.compliance == Some(*sender);
    if !is_compliance && state.has_freeze(sender) {
        return Err(Outcome::Frozen);
    }
    // Any key can sign, so only these two may create their own account, and records with it.
    let has_role = is_compliance || parameters.issuer == Some(*sender);
    let balance = state.find_balance(sender).or(has_role.then_some(0));
    check_operations(state, transaction, balance.ok_or(Outcome::InsufficientFunds)?)
}

/// Follows the sender's `balance` and the supply through the operations. The supply bounds each sum,
/// unless `state` combines the balances of several blocks.
fn check_operations(
    state: &impl StateView,
    Transaction { sender, operations, .. }: &Transaction,
    mut balance: u64,
) -> Result<(), Outcome> {
    let mut supply = state.get_supply();
    let (mut freezes, mut seizures) = (Vec::new(), Vec::<(&AccountKey, u64)>::new());
    for (operation, index) in operations.iter().zip(0..) {
        let underfunded = Outcome::OperationUnderfunded(index);
        match operation {
            Operation::Transfer { recipient, amount, .. } => {
                let is_frozen = |key| match freezes.iter().rfind(|(other, _)| *other == key) {
                    Some((_, is_frozen)) => *is_frozen,
                    None => state.has_freeze(key),
                };
                if is_frozen(sender) || is_frozen(recipient) {
                    return Err(Outcome::OperationFrozen(index));
                }
                let remainder = balance.checked_sub(*amount).ok_or(underfunded)?;
                balance = if recipient == sender { balance } else { remainder };
            }
            Operation::Mint { amount, .. } => {
                supply = supply.checked_add(*amount).ok_or(Outcome::SupplyOverflow(index))?;
                balance = balance.saturating_add(*amount);
            }
            Operation::Burn { amount, .. } => {
                balance = balance.checked_sub(*amount).ok_or(underfunded)?;
                supply = supply.saturating_sub(*amount);
            }
            // The account is frozen, so no transfer has credited it, and it is not the sender.
            Operation::Seize { account, amount, .. } => {
                let earlier = seizures.iter().filter(|(other, _)| *other == account);
                let seized: u64 = earlier.map(|(_, amount)| amount).sum();
                if state.find_balance(account).unwrap_or(0) - seized < *amount {
                    return Err(underfunded);
                }
                seizures.push((account, *amount));
                balance = balance.saturating_add(*amount);
            }
            Operation::SetFrozen { account, is_frozen } => freezes.push((account, *is_frozen)),
            Operation::SetSigners(_) => {}
        }
    }
    Ok(())
}
