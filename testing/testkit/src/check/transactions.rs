//! The part of check 3 that decides the outcome of each transaction again. It shares no rule with the
//! ledger: it applies operations to a draft, and keeps the draft only if all of them apply.

use std::collections::{HashMap, HashSet};

use slotfin_types::{AccountKey, Hash, LaneId, Operation, Outcome, SignerSet, Transaction};

/// The state besides balances and ids.
#[derive(Default)]
pub(super) struct Records {
    pub issuer: Option<AccountKey>,
    pub compliance: Option<AccountKey>,
    pub supply: i128,
    /// The accounts that blocks have created, and perhaps others.
    pub created_accounts: HashSet<AccountKey>,
    lanes: HashMap<(AccountKey, LaneId), (u64, Hash)>,
    signer_sets: HashMap<AccountKey, SignerSet>,
    frozen_accounts: HashSet<AccountKey>,
}

/// The effects of the operations so far.
#[derive(Default)]
pub(super) struct Draft {
    pub balances: HashMap<AccountKey, i128>,
    freezes: HashMap<AccountKey, bool>,
    supply: i128,
}

impl Records {
    /// Whether no signer set or freeze declines a plain payment.
    pub fn allows_payment(&self, sender: &AccountKey, recipient: &AccountKey) -> bool {
        self.signer_sets.get(sender).is_none_or(|set| set.keys == [*sender])
            && ![sender, recipient].iter().any(|key| self.frozen_accounts.contains(key))
    }

    fn is_authorized(&self, transaction: &Transaction) -> bool {
        let Transaction { sender, signers, operations, lane, .. } = transaction;
        let own_set = SignerSet { keys: vec![*sender], threshold: 1 };
        let mut sets = vec![self.signer_sets.get(sender).unwrap_or(&own_set)];
        let has_roles = operations.iter().all(|operation| match operation {
            Operation::Transfer { .. } => true,
            Operation::SetSigners(set) => {
                sets.push(set);
                true
            }
            Operation::Mint { .. } | Operation::Burn { .. } => self.issuer == Some(*sender),
            Operation::Seize { account, .. } => {
                self.issuer == Some(*sender) && self.frozen_accounts.contains(account)
            }
            Operation::SetFrozen { .. } => self.compliance == Some(*sender),
        });
        let is_met = |set: &&SignerSet| {
            let threshold = usize::from(set.threshold);
            set.keys.iter().filter(|key| signers.contains(key)).count() >= threshold
                && (threshold == set.keys.len() || *lane != LaneId::NONE)
        };
        has_roles
            && sets.iter().all(is_met)
            && signers.iter().all(|key| sets.iter().any(|set| set.keys.contains(key)))
    }

    /// The effects of `transaction`, or the outcome that declines it.
    pub fn execute_transaction(
        &self,
        transaction: &Transaction,
        mut get_balance: impl FnMut(AccountKey) -> i128,
    ) -> Result<Draft, Outcome> {
        let &Transaction { sender, lane, lane_count, lane_digest, .. } = transaction;
        let has_role = [self.issuer, self.compliance].contains(&Some(sender));
        if !self.is_authorized(transaction) {
            return Err(Outcome::Unauthorized);
        } else if self.lanes.get(&(sender, lane)).copied().unwrap_or_default()
            != (lane_count, lane_digest)
        {
            return Err(Outcome::LaneConflict);
        } else if self.frozen_accounts.contains(&sender) && self.compliance != Some(sender) {
            return Err(Outcome::Frozen);
        } else if !has_role && get_balance(sender) == 0 && !self.created_accounts.contains(&sender)
        {
            return Err(Outcome::InsufficientFunds);
        }
        let mut draft = Draft { supply: self.supply, ..Draft::default() };
        for (operation, index) in transaction.operations.iter().zip(0..) {
            let (debited, credited, amount) = match *operation {
                Operation::Transfer { recipient, amount, .. } => {
                    let is_frozen = |key| {
                        draft
                            .freezes
                            .get(&key)
                            .copied()
                            .unwrap_or(self.frozen_accounts.contains(&key))
                    };
                    if is_frozen(sender) || is_frozen(recipient) {
                        return Err(Outcome::OperationFrozen(index));
                    }
                    (Some(sender), Some(recipient), amount)
                }
                Operation::Mint { amount, .. } => (None, Some(sender), amount),
                Operation::Burn { amount, .. } => (Some(sender), None, amount),
                Operation::Seize { account, amount, .. } => (Some(account), Some(sender), amount),
                Operation::SetFrozen { account, is_frozen } => {
                    draft.freezes.insert(account, is_frozen);
                    continue;
                }
                Operation::SetSigners(_) => continue,
            };
            for (account, change) in [(debited, -i128::from(amount)), (credited, amount.into())] {
                let Some(account) = account else { continue };
                let balance = draft.balances.entry(account).or_insert_with(|| get_balance(account));
                *balance += change;
                draft.supply += change;
                if *balance < 0 {
                    return Err(Outcome::OperationUnderfunded(index));
                }
            }
            if draft.supply > u64::MAX.into() {
                return Err(Outcome::SupplyOverflow(index));
            }
        }
        Ok(draft)
    }

    /// Keeps the effects of `transaction` other than the balances of `draft`.
    pub fn commit_draft(&mut self, transaction: &Transaction, draft: &Draft) {
        let sender = transaction.sender;
        self.supply = draft.supply;
        self.created_accounts
            .extend(draft.balances.keys().chain(draft.freezes.keys()).chain([&sender]));
        for (account, is_frozen) in &draft.freezes {
            match is_frozen {
                true => self.frozen_accounts.insert(*account),
                false => self.frozen_accounts.remove(account),
            };
        }
        for operation in &transaction.operations {
            if let Operation::SetSigners(set) = operation {
                self.signer_sets.insert(sender, set.clone());
            }
            if transaction.lane != LaneId::NONE {
                let (count, digest) = self.lanes.entry((sender, transaction.lane)).or_default();
                (*count, *digest) = (*count + 1, operation.extend_digest(digest));
            }
        }
    }
}
