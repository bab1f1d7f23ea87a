//! `slotfin pay`: signs and submits one payment.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Context as _;
use slotfin_client::{Client, SignedPayment, SubmitError, WalletKey};
use slotfin_types::{AccountKey, Reference};

use super::{
    client_options::{NodeOptions, WaitOptions, report_undecided},
    output::Output,
};

/// The arguments of `slotfin pay`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    payer: Payer,
    /// The recipient's account: 64 hex digits
    #[arg(long = "to", value_name = "ACCOUNT")]
    recipient: AccountKey,
    /// The amount: an integer of at least 1
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    /// The invoice number: 32 hex digits [default: random]
    #[arg(long, value_name = "HEX")]
    reference: Option<Reference>,
    /// The last slot that may hold the payment; with it, a repeated command pays only once
    /// [default: 15 slots from now]
    #[arg(long, value_name = "SLOT", requires = "reference")]
    expiry_slot: Option<u32>,
    #[command(flatten)]
    waiting: WaitOptions,
    #[command(flatten)]
    nodes: NodeOptions,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Payer {
    /// The payer's wallet file, from `slotfin keygen wallet`
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Pay from this devnet wallet
    #[arg(long, value_name = "N")]
    devnet_wallet: Option<u64>,
}

/// The wallet that `--key-file` or `--devnet-wallet` selects.
pub fn load_wallet(
    key_file: Option<&PathBuf>,
    devnet_wallet: Option<u64>,
) -> anyhow::Result<WalletKey> {
    match key_file {
        Some(path) => Ok(WalletKey::read_file(path)?),
        None => devnet_wallet
            .map(WalletKey::derive_devnet)
            .context("expected --key-file or --devnet-wallet"),
    }
}

/// Makes the payment and prints its status.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.report_error(args.nodes.run_with_client(async |client| {
        let signed = sign_payment(&client, &args).await?;
        // Printed first, so that an interrupted command leaves the id to ask about.
        eprintln!("submitting payment {}", signed.id);
        let result = if args.waiting.wait {
            args.waiting.apply_timeout(signed.id, client.settle_payment(&signed)).await
        } else {
            client.submit_payment(&signed).await
        };
        match result {
            Err(SubmitError::Undecided(id, cause)) => {
                args.output.print_payment(&report_undecided(id, cause), true)
            }
            result => args.output.print_payment(&result?, args.waiting.wait),
        }
    }))
}

async fn sign_payment(client: &Client, args: &Args) -> anyhow::Result<SignedPayment> {
    let wallet = load_wallet(args.payer.key_file.as_ref(), args.payer.devnet_wallet)?;
    let reference = args.reference.unwrap_or_else(|| Reference(rand::random()));
    let Some(expiry_slot) = args.expiry_slot else {
        return Ok(client.sign_payment(&wallet, args.recipient, args.amount, reference).await?);
    };
    let chain_id = client.get_node_status().await?.chain_id;
    let payment =
        wallet.sign_payment(&chain_id, args.recipient, args.amount, expiry_slot, reference);
    Ok(SignedPayment::new(&chain_id, payment))
}
