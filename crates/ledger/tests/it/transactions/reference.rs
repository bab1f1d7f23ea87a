//! The rules of payments and transactions, written naively: try a copy, and keep it if all succeeds.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::*;

use super::network::{COMPLIANCE, ISSUER};
use crate::fixture::derive_key;

#[derive(Clone, Default)]
pub struct ReferenceLedger {
    pub balances: BTreeMap<AccountKey, u64>,
    /// The applied operations of each lane, and its last transaction.
    pub lanes: BTreeMap<(AccountKey, LaneId), (Vec<Operation>, PaymentId)>,
    pub signer_sets: BTreeMap<AccountKey, SignerSet>,
    pub frozen: BTreeSet<AccountKey>,
    pub included: BTreeSet<PaymentId>,
}

fn require(condition: bool, outcome: Outcome) -> Result<(), Outcome> {
    if condition { Ok(()) } else { Err(outcome) }
}

impl ReferenceLedger {
    pub fn sum_balances(&self) -> u128 {
        self.balances.values().map(|balance| u128::from(*balance)).sum()
    }

    pub fn get_signer_set(&self, key: &AccountKey) -> SignerSet {
        self.signer_sets.get(key).cloned().unwrap_or(SignerSet { keys: vec![*key], threshold: 1 })
    }

    pub fn get_lane(&self, sender: AccountKey, lane: LaneId) -> LaneRecord {
        let (operations, id) = self.lanes.get(&(sender, lane)).cloned().unwrap_or_default();
        LaneRecord {
            count: operations.len() as u64,
            digest: operations.iter().fold(Hash::default(), |hash, next| next.extend_digest(&hash)),
            last_transaction_id: id,
        }
    }

    /// Applies one payment or one whole transaction.
    pub fn apply_unit(&mut self, chain_id: &Hash, unit: &[Payment]) -> Outcome {
        let id = unit[0].compute_id(chain_id);
        assert!(self.included.insert(id), "{id} is included twice");
        let mut next = self.clone();
        let result = match SignedTransaction::decode_entries(chain_id, unit) {
            Ok(signed) => next.apply_transaction(&signed.transaction, id),
            Err(_) => next.apply_payment(&unit[0]),
        };
        result.map(|()| *self = next).err().unwrap_or(Outcome::Paid)
    }

    fn debit_account(
        &mut self,
        key: &AccountKey,
        amount: u64,
        error: Outcome,
    ) -> Result<(), Outcome> {
        let balance = self.balances.get_mut(key).filter(|balance| **balance >= amount);
        *balance.ok_or(error)? -= amount;
        Ok(())
    }

    fn credit_account(&mut self, key: AccountKey, amount: u64) {
        *self.balances.entry(key).or_default() += amount;
    }

    fn are_unfrozen(&self, keys: [&AccountKey; 2]) -> bool {
        !keys.iter().any(|key| self.frozen.contains(key))
    }

    fn apply_payment(&mut self, payment: &Payment) -> Result<(), Outcome> {
        let Payment { sender, recipient, amount, .. } = payment;
        require(self.get_signer_set(sender).keys == [*sender], Outcome::Unauthorized)?;
        require(self.are_unfrozen([sender, recipient]), Outcome::Frozen)?;
        self.debit_account(sender, *amount, Outcome::InsufficientFunds)?;
        self.credit_account(*recipient, *amount);
        Ok(())
    }

    fn is_authorized(&self, transaction: &Transaction) -> bool {
        let Transaction { sender, lane, signers, operations, .. } = transaction;
        let mut sets = vec![self.get_signer_set(sender)];
        let has_roles = operations.iter().all(|operation| match operation {
            Operation::Transfer { .. } => true,
            Operation::SetSigners(set) => {
                sets.push(set.clone());
                true
            }
            Operation::Mint { .. } | Operation::Burn { .. } => *sender == derive_key(ISSUER),
            Operation::Seize { account, .. } => {
                *sender == derive_key(ISSUER) && self.frozen.contains(account)
            }
            Operation::SetFrozen { .. } => *sender == derive_key(COMPLIANCE),
        });
        has_roles
            && signers.iter().all(|key| sets.iter().any(|set| set.keys.contains(key)))
            && sets.iter().all(|SignerSet { keys, threshold }| {
                keys.iter().filter(|key| signers.contains(key)).count() >= usize::from(*threshold)
                    && (keys.len() == usize::from(*threshold) || *lane != LaneId::NONE)
            })
    }

    fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        id: PaymentId,
    ) -> Result<(), Outcome> {
        let Transaction { sender, lane, lane_count, lane_digest, operations, .. } = transaction;
        require(self.is_authorized(transaction), Outcome::Unauthorized)?;
        if *lane != LaneId::NONE {
            let LaneRecord { count, digest, .. } = self.get_lane(*sender, *lane);
            require((count, digest) == (*lane_count, *lane_digest), Outcome::LaneConflict)?;
            let (applied, last_id) = self.lanes.entry((*sender, *lane)).or_default();
            applied.extend_from_slice(operations);
            *last_id = id;
        }
        require(
            *sender == derive_key(COMPLIANCE) || !self.frozen.contains(sender),
            Outcome::Frozen,
        )?;
        if [ISSUER, COMPLIANCE].map(derive_key).contains(sender) {
            self.credit_account(*sender, 0);
        }
        require(self.balances.contains_key(sender), Outcome::InsufficientFunds)?;
        for (operation, index) in operations.iter().cloned().zip(0..) {
            let underfunded = Outcome::OperationUnderfunded(index);
            match operation {
                Operation::Transfer { recipient, amount, .. } => {
                    require(
                        self.are_unfrozen([sender, &recipient]),
                        Outcome::OperationFrozen(index),
                    )?;
                    self.debit_account(sender, amount, underfunded)?;
                    self.credit_account(recipient, amount);
                }
                Operation::SetSigners(set) => _ = self.signer_sets.insert(*sender, set),
                Operation::Mint { amount, .. } => {
                    let supply = self.sum_balances() + u128::from(amount);
                    require(supply <= u64::MAX.into(), Outcome::SupplyOverflow(index))?;
                    self.credit_account(*sender, amount);
                }
                Operation::Burn { amount, .. } => {
                    self.debit_account(sender, amount, underfunded)?
                }
                Operation::SetFrozen { account, is_frozen } => {
                    self.credit_account(account, 0);
                    self.frozen.remove(&account);
                    self.frozen.extend(is_frozen.then_some(account));
                }
                Operation::Seize { account, amount, .. } => {
                    self.debit_account(&account, amount, underfunded)?;
                    self.credit_account(*sender, amount);
                }
            }
        }
        Ok(())
    }
}
