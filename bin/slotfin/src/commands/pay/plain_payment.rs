//! `slotfin pay --to` without a lane or a signer set.

use std::process::ExitCode;

use slotfin_client::{Client, ClientError, SignedPayment, SubmitError, WalletKey, check_account};
use slotfin_types::{AccountKey, Reference, api::PaymentResponse};

use super::Args;
use crate::commands::{
    client_options::report_undecided,
    transaction::{SettlementOptions, confirm_signature, is_unused_id},
};

impl Args {
    /// Whether an equal command in the same slot has the same id, although each of them must pay.
    fn needs_new_id(&self) -> bool {
        self.reference.is_some() && self.expiry_slot.is_none()
    }

    /// Only the finalized signature shows which of two equal commands has made the payment.
    fn needs_wait(&self) -> bool {
        self.wait || self.needs_new_id()
    }
}

/// Makes the payment and prints its status.
pub fn pay_recipient(recipient: AccountKey, amount: u64, args: &Args) -> anyhow::Result<ExitCode> {
    let signer = args.options.load_signer()?;
    check_account(&recipient).map_err(ClientError::InvalidRecipient)?;
    args.options.settlement.nodes.run_with_client(async |client| {
        settle_payment(&client, &signer.get_keys()[0], recipient, amount, args).await
    })
}

async fn settle_payment(
    client: &Client,
    wallet: &WalletKey,
    recipient: AccountKey,
    amount: u64,
    args: &Args,
) -> anyhow::Result<ExitCode> {
    let SettlementOptions { output, timeout, .. } = &args.options.settlement;
    let result = loop {
        let signed = match sign_payment(client, wallet, recipient, amount, args).await {
            Err(error) if args.expiry_slot.is_some() => {
                return output.report_undecided_error(error.context(
                    "nothing was sent, but an earlier command with this --expiry-slot may have \
                     paid; repeat the command unchanged",
                ));
            }
            result => result?,
        };
        // Printed first, so that an interrupted command leaves the id to ask about.
        eprintln!("submitting payment {}\nto {recipient} ({})", signed.id, recipient.to_address());
        let sending = send_payment(client, &signed, args);
        let result = if args.needs_wait() {
            timeout.apply_timeout(client, signed.id, sending).await
        } else {
            sending.await
        };
        if !args.needs_new_id() {
            break result;
        }
        let is_signature_finalized = async {
            Ok(client.fetch_receipt(signed.id).await?.payment.signature == signed.payment.signature)
        };
        if let Some(result) = confirm_signature(result, is_signature_finalized).await {
            break result;
        }
    };
    match result {
        Err(SubmitError::Undecided(id, cause)) => {
            output.print_payment(&report_undecided(id, cause), true)
        }
        result => output.print_payment(&result?, args.needs_wait()),
    }
}

async fn send_payment(
    client: &Client,
    signed: &SignedPayment,
    args: &Args,
) -> Result<PaymentResponse, SubmitError> {
    let state_directory = &args.options.settlement.state_directory;
    // Only with this flag can an earlier command have submitted the same payment.
    let submission = match args.expiry_slot {
        Some(_) => client.resubmit_payment(signed).await.map_err(|error| match error {
            // A node that this command does not reach may hold the earlier command's submission.
            SubmitError::NotAccepted(cause)
                if state_directory.iter_records::<SignedPayment>(signed.id).count() > 1 =>
            {
                SubmitError::Undecided(signed.id, cause)
            }
            error => error,
        }),
        None => client.submit_payment(signed).await,
    };
    match submission {
        Ok(response) if response.status.is_terminal() => Ok(response),
        Ok(_) | Err(SubmitError::Undecided(..)) if args.needs_wait() => {
            client.wait_for_submitted(signed).await
        }
        result => result,
    }
}

/// Signs and records the payment. With `--reference` and without `--expiry-slot`, an equal command in
/// this slot has the same id, so the expiry slot rises until neither a node nor a record has the id.
async fn sign_payment(
    client: &Client,
    wallet: &WalletKey,
    recipient: AccountKey,
    amount: u64,
    args: &Args,
) -> anyhow::Result<SignedPayment> {
    let reference = args.reference.unwrap_or_else(|| Reference(rand::random()));
    let (chain_id, default_expiry_slot) = client.choose_expiry_slot().await?;
    let (state_directory, needs_new_id) =
        (&args.options.settlement.state_directory, args.needs_new_id());
    for expiry_slot in args.expiry_slot.unwrap_or(default_expiry_slot)..=u32::MAX {
        let mut payment = wallet.sign_payment(&chain_id, recipient, amount, expiry_slot, reference);
        if needs_new_id {
            payment.signature = wallet.create_unique_signature(&chain_id, &payment);
        }
        let signed = SignedPayment::new(&chain_id, payment);
        if (!needs_new_id || is_unused_id(client, signed.id).await?)
            && state_directory.record_submission(signed.id, &signed, needs_new_id)
        {
            return Ok(signed);
        }
    }
    anyhow::bail!("no expiry slot gives a new payment id")
}
