//! `slotfin receipt`: fetches a receipt from a node, or verifies one offline.

use std::{fmt::Display, path::PathBuf, process::ExitCode};

use anyhow::{Context as _, bail};
use serde_json::json;
use slotfin_client::VerificationError;
use slotfin_types::{AccountKey, Payment, PaymentId, Receipt, Reference};

use super::{
    client_options::NodeOptions,
    output::Output,
    output_file::write_output_file,
    receipt_shrinking::{ShrinkArgs, shrink_receipt},
    trust_options::{KeptCheckpoint, TrustOptions, read_json},
};

/// The arguments of `slotfin receipt`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Download the receipt of a finalized or declined payment, without verifying it
    Fetch(FetchArgs),
    /// Check offline that a receipt proves a payment; exit code 0 means that the money moved
    Verify(VerifyArgs),
    /// Rewrite a valid receipt that is refused for the size of a proof; needs no node
    Shrink(ShrinkArgs),
}

#[derive(clap::Args)]
struct FetchArgs {
    /// The payment's id
    id: PaymentId,
    /// Write the receipt to this new file [default: standard output]
    #[arg(long = "out", value_name = "FILE")]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    nodes: NodeOptions,
}

#[derive(clap::Args)]
struct VerifyArgs {
    /// The receipt
    file: PathBuf,
    #[command(flatten)]
    trust: TrustOptions,
    #[command(flatten)]
    kept_checkpoint: KeptCheckpoint,
    /// Require this recipient
    #[arg(long = "to", value_name = "ACCOUNT", requires = "reference")]
    recipient: Option<AccountKey>,
    /// Require this amount
    #[arg(long, requires = "reference")]
    amount: Option<u64>,
    /// Require the order's reference. Without it, the receipt of an earlier order with the same
    /// recipient and amount would pass
    #[arg(long, value_name = "HEX")]
    reference: Option<Reference>,
}

/// Fetches or verifies the receipt.
pub fn run(Args { action, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(match action {
        Action::Fetch(args) => fetch_receipt(&args, output),
        Action::Shrink(args) => shrink_receipt(&args, output),
        Action::Verify(args) => verify_receipt(&args, output),
    })
}

fn fetch_receipt(args: &FetchArgs, output: Output) -> anyhow::Result<ExitCode> {
    args.nodes.run_with_client(async |client| {
        let receipt = client.fetch_receipt(args.id).await?;
        let text = serde_json::to_string_pretty(&receipt)?;
        let Some(path) = &args.output_file else { return output.print_result(&receipt, &text) };
        let file = path.display().to_string();
        write_output_file(path, &(text + "\n"), "a receipt of this payment", |old_text| {
            serde_json::from_str(old_text).is_ok_and(|old: Receipt| old.id == args.id)
        })?;
        output.print_result(&json!({ "id": args.id, "file": file }), &format!("wrote {file}"))
    })
}

fn check_field<T: PartialEq + Display>(
    name: &str,
    actual: T,
    expected: Option<T>,
) -> anyhow::Result<()> {
    match expected {
        Some(expected) if expected != actual => {
            bail!("the receipt is of another payment: {name} is {actual}, expected {expected}")
        }
        _ => Ok(()),
    }
}

fn verify_receipt(args: &VerifyArgs, output: Output) -> anyhow::Result<ExitCode> {
    let file = args.file.display();
    let receipt: Receipt =
        read_json(&args.file).with_context(|| format!("cannot load the receipt {file}"))?;
    let header = match args.trust.verify_paid(&receipt, &args.kept_checkpoint)? {
        Err(error @ VerificationError::BeforeCheckpoint(..)) => bail!(
            "{file} is no proof of payment: {error}; for an old receipt from a source that you trust, \
             pass --allow-retired-keys and no later --checkpoint"
        ),
        result => result.with_context(|| format!("{file} is no proof of payment"))?,
    };
    let Payment { sender, recipient, amount, reference, .. } = receipt.payment;
    check_field("recipient", recipient, args.recipient)?;
    check_field("amount", amount, args.amount)?;
    check_field("reference", reference, args.reference)?;
    let [sender_address, recipient_address] = [sender, recipient].map(|key| key.to_address());
    let (id, height) = (receipt.id, header.height);
    output.print_result(
        &json!({
            "paid": true, "id": id, "chain_id": receipt.chain_id, "sender": sender,
            "recipient": recipient, "amount": amount.to_string(), "reference": reference,
            "height": height, "slot": header.slot, "sender_address": sender_address,
            "recipient_address": recipient_address,
        }),
        &format!(
            "paid       {amount}\nsender     {sender}  {sender_address}\n\
             recipient  {recipient}  {recipient_address}\n\
             reference  {reference}\nid         {id}\nheight     {height}"
        ),
    )
}
