//! `slotfin receipt`: fetches a receipt from a node, or verifies one offline.

use std::{fmt::Display, path::PathBuf, process::ExitCode};

use anyhow::{Context as _, bail};
use serde_json::json;
use slotfin_client::VerificationError;
use slotfin_types::{
    AccountKey, Payment, PaymentId, Receipt, Reference, SignedTransaction, Transaction,
    api::{PaymentDetails, RowKind},
};

use super::{
    archive::fetch_archived_receipt,
    client_options::NodeOptions,
    output::Output,
    output_file::write_output_file,
    receipt_shrinking::{ShrinkArgs, shrink_receipt},
    transaction::describe_operation,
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
    /// Check offline that a receipt proves a payment; exit code 0 means that the money moved, or that
    /// the whole transaction applied
    Verify(VerifyArgs),
    /// Rewrite a valid receipt that is refused for the size of a proof; needs no node
    Shrink(ShrinkArgs),
}

#[derive(clap::Args)]
struct FetchArgs {
    /// The id of a payment, a transaction or one of its rows
    id: PaymentId,
    /// Write the receipt to this file, unless it has one of this id [default: standard output]
    #[arg(long = "out", value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// Build the receipt from this archive, a directory or URL, and ask no node; may be repeated
    #[arg(long = "archive", value_name = "LOCATION")]
    archives: Vec<String>,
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
    /// recipient and amount would pass. It needs --to and --amount, because anyone can copy a reference
    #[arg(long, value_name = "HEX", requires = "recipient", requires = "amount")]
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
    let receipt = match &args.archives[..] {
        [] => args.nodes.run_with_client(async |client| Ok(client.fetch_receipt(args.id).await?)),
        locations => fetch_archived_receipt(locations, args.nodes.chain_id, &args.id),
    }?;
    let text = serde_json::to_string_pretty(&receipt)?;
    let Some(path) = &args.output_file else { return output.print_result(&receipt, &text) };
    let file = path.display().to_string();
    // The new receipt is not verified, and the old one may be the only proof.
    let is_kept = path.is_file() && read_json(path).is_ok_and(|old: Receipt| old.id == args.id);
    if !is_kept {
        write_output_file(path, &(text + "\n"), "a receipt of this payment", |_| false)?;
    }
    let text = match is_kept {
        true => format!("kept {file}, which is a receipt of this id; delete it to get another"),
        false => format!("wrote {file}"),
    };
    output.print_result(&json!({ "id": args.id, "file": file }), &text)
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
    let verification = args.trust.run_verifier(&args.kept_checkpoint, |verifier| {
        match receipt.transaction.is_none() {
            true => verifier.verify_paid(&receipt).map(|_| None),
            false => verifier.verify_transaction(&receipt).map(Some),
        }
    });
    let transaction = match verification? {
        Err(error @ VerificationError::BeforeCheckpoint(..)) => bail!(
            "{file} is no proof of payment: {error}; for an old receipt from a source that you trust, \
             pass --allow-retired-keys and no later --checkpoint"
        ),
        result => result.with_context(|| format!("{file} is no proof of payment"))?,
    };
    match transaction {
        None => args
            .check_order(&receipt.payment)
            .and_then(|()| print_payment(&receipt, &receipt.payment, output)),
        Some(transaction) if args.reference.is_none() => {
            print_transaction(&receipt, &transaction, output)
        }
        Some(transaction) => {
            // Rows do not depend on the signatures.
            let signatures = vec![Default::default(); transaction.signers.len()];
            let entries =
                SignedTransaction { transaction, signatures }.encode_entries(&receipt.chain_id);
            let mut rows = entries.iter().filter(|entry| entry.is_row());
            let row = rows.find(|row| args.check_order(row).is_ok()).context(
                "the receipt is of another payment: no row of its transaction has these --to, --amount and --reference",
            )?;
            print_payment(&receipt, row, output)
        }
    }
}

impl VerifyArgs {
    fn check_order(&self, payment: &Payment) -> anyhow::Result<()> {
        check_field("recipient", payment.recipient, self.recipient)?;
        check_field("amount", payment.amount, self.amount)?;
        check_field("reference", payment.reference, self.reference)
    }
}

/// `receipt` is verified.
fn print_transaction(
    receipt: &Receipt,
    transaction: &Transaction,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let (Transaction { sender, operations, lane, lane_count, .. }, header) =
        (transaction, &receipt.headers[0]);
    let (id, height, sender_address) = (receipt.id, header.height, sender.to_address());
    let lines = operations
        .iter()
        .map(|operation| format!("applied    {}\n", describe_operation(operation)));
    output.print_result(
        &json!({
            "applied": true, "id": id, "chain_id": receipt.chain_id, "sender": sender,
            "sender_address": sender_address, "operations": operations, "lane": lane,
            "lane_count": lane_count, "height": height, "slot": header.slot,
        }),
        &format!(
            "{}sender     {sender}  {sender_address}\nid         {id}\nheight     {height}",
            String::from_iter(lines)
        ),
    )
}

/// `receipt` is verified, and has `payment`.
fn print_payment(receipt: &Receipt, payment: &Payment, output: Output) -> anyhow::Result<ExitCode> {
    let (Payment { sender, recipient, amount, reference, .. }, header) =
        (*payment, &receipt.headers[0]);
    let [sender_address, recipient_address] = [sender, recipient].map(|key| key.to_address());
    let (id, height) = (payment.compute_id(&receipt.chain_id), header.height);
    let PaymentDetails { kind, transaction_id, .. } = payment.into();
    // Only a payment and a transfer are signed for their sender.
    let label = match kind {
        None | Some(RowKind::Transfer) => "paid",
        Some(RowKind::Mint) => "minted",
        Some(RowKind::Burn) => "burned",
        Some(RowKind::Seize) => "seized",
    };
    let kind = kind.map_or("payment".into(), |kind| kind.to_string());
    output.print_result(
        &json!({
            "paid": true, "kind": kind, "id": id, "transaction_id": transaction_id,
            "chain_id": receipt.chain_id, "sender": sender,
            "recipient": recipient, "amount": amount.to_string(), "reference": reference,
            "height": height, "slot": header.slot, "sender_address": sender_address,
            "recipient_address": recipient_address,
        }),
        &format!(
            "{label:<11}{amount}\nsender     {sender}  {sender_address}\n\
             recipient  {recipient}  {recipient_address}\n\
             reference  {reference}\nid         {id}\nheight     {height}"
        ),
    )
}
