//! Whether the finalized state would decline a client's payment or transaction.

use slotfin_ledger::{FinalizedState, UnfinalizedBlocks};
use slotfin_types::{AccountKey, ChainParameters, Outcome, Payment, Transaction};

use super::Submission;
use crate::{Decline, Refusal};

/// A refusal is final only if no block that another node may have finalized removes its cause.
pub(super) struct DeclineCheck<'a> {
    pub state: &'a FinalizedState,
    pub unfinalized: &'a UnfinalizedBlocks,
    /// Whether another node may have finalized a block that this one has not even imported.
    pub lacks_block: bool,
    pub parameters: &'a ChainParameters,
    /// Those of an accepted change.
    pub next_parameters: Option<&'a ChainParameters>,
}

impl DeclineCheck<'_> {
    /// The highest balance of `key` that another node may have finalized.
    pub fn find_max_balance(&self, key: &AccountKey) -> u64 {
        match self.lacks_block {
            true => u64::MAX,
            false => self.unfinalized.find_max_balance(self.state, key).unwrap_or(0),
        }
    }

    pub fn check_submission(&self, submission: &Submission) -> Result<(), Refusal> {
        let Submission { prepared, balance, max_balance, .. } = *submission;
        let (decline, to_refusal): (_, fn(_) -> _) = match submission.get_transaction() {
            Some(transaction) => {
                self.check_activation()?;
                (self.find_decline(submission, transaction), Refusal::DeclinedTransaction)
            }
            None => {
                let Payment { sender, recipient, amount, .. } = prepared.payment;
                let decline = match self.state.check_payment(&prepared) {
                    Ok(()) if amount <= balance => return Ok(()),
                    Ok(()) if amount <= max_balance => {
                        return Err(Refusal::UnfinalizedFunds { amount, balance });
                    }
                    Ok(()) => return Err(Refusal::InsufficientFunds { amount, balance }),
                    Err(Outcome::Unauthorized) => Decline::ReplacedKey,
                    Err(_) => self.describe_freeze(sender, recipient, None),
                };
                (Some(decline), Refusal::DeclinedPayment)
            }
        };
        decline.map_or(Ok(()), |decline| match self.is_final(submission, decline) {
            true => Err(to_refusal(decline)),
            false => Err(Refusal::UnfinalizedDecline(decline)),
        })
    }

    fn check_activation(&self) -> Result<(), Refusal> {
        let is_active =
            |parameters: &ChainParameters| parameters.protocol_version.has_transactions();
        if is_active(self.parameters) {
            Ok(())
        } else if self.next_parameters.is_some_and(is_active) {
            Err(Refusal::PendingActivation)
        } else {
            Err(Refusal::NotActivated)
        }
    }

    fn find_decline(&self, submission: &Submission, transaction: &Transaction) -> Option<Decline> {
        let Transaction { sender, lane, lane_count, .. } = *transaction;
        if let Err(cause) = self.state.check_authorization(transaction, self.parameters) {
            return Some(Decline::Unauthorized(cause));
        }
        Some(match self.state.check_transaction(transaction, self.parameters).err()? {
            Outcome::InsufficientFunds => Decline::UnknownSender,
            Outcome::LaneConflict => Decline::LaneConflict {
                lane_count,
                count: self.state.get_lane(&sender, &lane).count,
            },
            Outcome::OperationUnderfunded(index) => Decline::Underfunded(index),
            Outcome::SupplyOverflow(index) => Decline::SupplyOverflow(index),
            outcome => {
                let index = outcome.get_operation_index();
                let row =
                    submission.get_entries().iter().map(|entry| &entry.payment).find(|entry| {
                        entry.is_row()
                            && entry.get_entry_info().map(|info| info.operation_index) == index
                    });
                let credited = row.and_then(Payment::get_credited_account).unwrap_or(&sender);
                self.describe_freeze(sender, *credited, index)
            }
        })
    }

    fn describe_freeze(
        &self,
        sender: AccountKey,
        recipient: AccountKey,
        operation_index: Option<u8>,
    ) -> Decline {
        let account = if self.state.is_frozen(&recipient) { recipient } else { sender };
        Decline::Frozen { account, operation_index }
    }

    fn is_final(&self, submission: &Submission, decline: Decline) -> bool {
        let entries = submission.get_entries().iter().map(|entry| &entry.payment);
        let sender = &submission.prepared.payment.sender;
        let mut debited = entries.filter_map(Payment::get_debited_account).chain([sender]);
        let has_new_controls = |key: &AccountKey| self.unfinalized.changes_controls(key);
        let has_new_roles = self.next_parameters.is_some_and(|next| {
            (next.issuer, next.compliance) != (self.parameters.issuer, self.parameters.compliance)
        });
        match decline {
            // A lane never moves back.
            Decline::LaneConflict { .. } | Decline::RefusedPredecessor => true,
            _ if self.lacks_block => false,
            Decline::ReplacedKey => !has_new_controls(sender),
            Decline::Frozen { account, .. } => !has_new_controls(&account),
            Decline::Unauthorized(_) => !has_new_roles && !debited.any(has_new_controls),
            Decline::Underfunded(_) => submission.get_transaction().is_some_and(|transaction| {
                self.state.is_underfunded_after(self.unfinalized, transaction, self.parameters)
            }),
            Decline::UnknownSender => {
                self.unfinalized.find_max_balance(self.state, sender).is_none()
            }
            Decline::SupplyOverflow(_) => !self.unfinalized.changes_balance(self.state, sender),
        }
    }
}
