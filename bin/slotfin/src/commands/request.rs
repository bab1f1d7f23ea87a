//! `slotfin request`: prints the payment URI for an order.

use std::process::ExitCode;

use serde_json::json;
use slotfin_client::{PaymentUri, check_account};
use slotfin_types::{Hash, Reference};

use super::{balance::Owner, output::Output};

/// The arguments of `slotfin request`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    recipient: Owner,
    /// The price [default: the payer chooses]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: Option<u64>,
    /// The order's reference: 32 hex digits [default: random]
    #[arg(long, value_name = "HEX")]
    reference: Option<Reference>,
    /// The only chain on which a wallet may pay
    #[arg(long, env = "SLOTFIN_CHAIN_ID", value_name = "HEX")]
    chain_id: Option<Hash>,
    #[command(flatten)]
    output: Output,
}

/// Prints the URI.
pub fn run(
    Args { recipient, amount, reference, chain_id, output }: Args,
) -> anyhow::Result<ExitCode> {
    output.report_error(recipient.resolve_account().and_then(|recipient| {
        check_account(&recipient)?;
        let reference = reference.or_else(|| Some(Reference(rand::random())));
        let uri = PaymentUri { recipient, amount, reference, chain_id }.to_string();
        output.print_result(&json!({ "uri": uri, "reference": reference }), &uri)
    }))
}
