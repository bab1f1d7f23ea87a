//! `slotfin pay --to` without a lane or a signer set.

use std::process::ExitCode;

use slotfin_client::{Client, ClientError, SignedPayment, SubmitError, WalletKey, check_account};
use slotfin_types::{
    AccountKey, Reference,
    api::{PaymentResponse, PaymentStatus},
};

use crate::commands::{
    client_options::{cross_check_result, report_undecided},
    transaction::{SettlementOptions, SigningAttempts, TransactionCommand},
};

/// Whether an equal command signs the same payment.
#[derive(Clone, Copy)]
pub enum PaymentIdentity {
    /// It does not.
    RandomReference,
    /// It can in the same slot, although each of them must pay.
    NewExpirySlot(Reference),
    /// It does, with this expiry slot, so that they pay once.
    Fixed(Reference, u32),
}

/// The payment to make.
pub struct PlainPayment {
    pub recipient: AccountKey,
    pub amount: u64,
    pub identity: PaymentIdentity,
    pub has_wait: bool,
}

impl PlainPayment {
    /// Only the finalized signature shows which of two equal commands has made the payment.
    pub fn needs_wait(&self) -> bool {
        self.has_wait || matches!(self.identity, PaymentIdentity::NewExpirySlot(_))
    }

    /// Makes the payment and prints its status.
    pub fn pay_recipient(&self, command: &TransactionCommand) -> anyhow::Result<ExitCode> {
        let signer = command.load_signer()?;
        check_account(&self.recipient).map_err(ClientError::InvalidRecipient)?;
        command.settlement.nodes.run_with_client(async |client| {
            self.settle_payment(&client, &signer.get_keys()[0], command).await
        })
    }

    async fn settle_payment(
        &self,
        client: &Client,
        wallet: &WalletKey,
        command: &TransactionCommand,
    ) -> anyhow::Result<ExitCode> {
        let options = &command.settlement;
        let (SettlementOptions { output, timeout, .. }, recipient) = (options, self.recipient);
        let report_unsent = |error: anyhow::Error| match self.identity {
            PaymentIdentity::Fixed(..) => output.report_undecided_error(error.context(
                "nothing was sent, but an earlier command with this --expiry-slot may have paid; \
                 repeat the command with the same --reference and --expiry-slot",
            )),
            _ => Err(error),
        };
        if let Err(error) = command.check_chain(client, wallet.get_account(), None, true).await {
            return report_unsent(error);
        }
        let mut attempts = SigningAttempts::default();
        let result = loop {
            let signed = match self.sign_payment(client, wallet, options, &attempts).await {
                Ok(signed) => signed,
                Err(error) => return report_unsent(error),
            };
            // Printed first, so that an interrupted command leaves the id to ask about.
            eprintln!(
                "submitting payment {}\nto {recipient} ({})",
                signed.id,
                recipient.to_address()
            );
            let sending = self.send_payment(client, &signed, options);
            let result = if self.needs_wait() {
                timeout.apply_timeout(client, signed.id, sending).await
            } else {
                sending.await
            };
            let PaymentIdentity::NewExpirySlot(_) = self.identity else {
                break cross_check_result(client, result).await;
            };
            let is_own =
                async |client: &Client| client.is_payment_signature_finalized(&signed).await;
            if let Some(result) = attempts.confirm_signature(client, result, is_own).await {
                break result;
            }
        };
        match result {
            Err(SubmitError::Undecided(id, cause)) => {
                output.print_payment(&report_undecided(id, cause), true)
            }
            result => {
                let response = result?;
                output.print_payment(
                    &response,
                    self.needs_wait() || response.status == PaymentStatus::Unknown,
                )
            }
        }
    }

    async fn send_payment(
        &self,
        client: &Client,
        signed: &SignedPayment,
        SettlementOptions { state_directory, .. }: &SettlementOptions,
    ) -> Result<PaymentResponse, SubmitError> {
        let submission = match self.identity {
            // Only then can an earlier command have submitted the same payment.
            PaymentIdentity::Fixed(..) => {
                client.resubmit_payment(signed).await.map_err(|error| match error {
                    // A node that this command does not reach may hold the earlier submission.
                    SubmitError::NotAccepted(cause)
                        if state_directory.iter_records::<SignedPayment>(signed.id).count() > 1 =>
                    {
                        SubmitError::Undecided(signed.id, cause)
                    }
                    error => error,
                })
            }
            _ => client.submit_payment(signed).await,
        };
        match submission {
            Ok(response) if response.status.is_terminal() => Ok(response),
            Ok(_) | Err(SubmitError::Undecided(..)) if self.needs_wait() => {
                client.wait_for_submitted(signed).await
            }
            result => result,
        }
    }

    /// Signs and records the payment.
    async fn sign_payment(
        &self,
        client: &Client,
        wallet: &WalletKey,
        SettlementOptions { state_directory, .. }: &SettlementOptions,
        attempts: &SigningAttempts,
    ) -> anyhow::Result<SignedPayment> {
        let Self { recipient, amount, .. } = *self;
        let (reference, expiry_slot) = match self.identity {
            PaymentIdentity::RandomReference => (Reference(rand::random()), None),
            PaymentIdentity::Fixed(reference, expiry_slot) => (reference, Some(expiry_slot)),
            PaymentIdentity::NewExpirySlot(reference) => {
                let signing = attempts.sign_new_id(client, state_directory, |chain_id, slot| {
                    let mut payment =
                        wallet.sign_payment(chain_id, recipient, amount, slot, reference);
                    payment.signature = wallet.create_unique_signature(chain_id, &payment);
                    let signed = SignedPayment::new(chain_id, payment);
                    Ok((signed.id, signed))
                });
                return signing.await;
            }
        };
        let (chain_id, default_expiry_slot) = client.choose_expiry_slot().await?;
        let expiry_slot = expiry_slot.unwrap_or(default_expiry_slot);
        let payment = wallet.sign_payment(&chain_id, recipient, amount, expiry_slot, reference);
        let signed = SignedPayment::new(&chain_id, payment);
        state_directory.record_submission(signed.id, &signed, false);
        Ok(signed)
    }
}
