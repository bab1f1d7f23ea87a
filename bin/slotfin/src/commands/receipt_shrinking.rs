//! `slotfin receipt shrink`: brings the proofs of an earlier release's receipt within the size limits.

use std::{path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::Context as _;
use serde_json::json;
use slotfin_client::{ReceiptVerifier, VerificationError};
use slotfin_crypto::{EpochKeys, StandInProver, ValidatorKeys};
use slotfin_node::{read_genesis, shrink_certificate};
use slotfin_types::{Certificate, ChainSpec, ChangeVerifier as _, Receipt, ValidatorSets};

use super::{output::Output, output_file::write_output_file, trust_options::read_json};

/// The arguments of `slotfin receipt shrink`.
#[derive(clap::Args)]
pub struct ShrinkArgs {
    /// The receipt
    file: PathBuf,
    /// The chain's genesis.json
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Write the result to this new file
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
}

fn shrink_proofs(spec: &ChainSpec, receipt: &mut Receipt) -> anyhow::Result<()> {
    let sets = ValidatorSets::from(Arc::new(spec.clone().ignore_unknown_parameters()));
    let keys = Arc::new(EpochKeys::new(sets.clone(), ValidatorKeys::new(spec)?));
    let prover = StandInProver::new(keys.clone(), spec.genesis.prover_profile);
    let shrink_proof = |proof: &mut Certificate| {
        if let Some(smaller) = shrink_certificate(&sets.get_latest().membership, &prover, proof) {
            *proof = smaller;
        }
    };
    for (index, handover) in receipt.handovers.iter_mut().enumerate() {
        shrink_proof(&mut handover.finality_proof);
        let next = keys.verify_handover(&sets.get_latest(), Arc::new(handover.clone()));
        sets.append_spec(Arc::new(next.with_context(|| format!("handover {index} is invalid"))?));
    }
    shrink_proof(&mut receipt.finality_proof);
    match ReceiptVerifier::new(spec.clone())?.verify_paid(receipt) {
        Ok(_) | Err(VerificationError::Declined(_) | VerificationError::NoPayment(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Writes the result only if it verifies.
pub fn shrink_receipt(args: &ShrinkArgs, output: Output) -> anyhow::Result<ExitCode> {
    let source = args.file.display();
    let mut receipt: Receipt =
        read_json(&args.file).with_context(|| format!("cannot load the receipt {source}"))?;
    shrink_proofs(&read_genesis(&args.genesis)?, &mut receipt)
        .with_context(|| format!("{source} is no valid receipt"))?;
    let text = serde_json::to_string_pretty(&receipt)? + "\n";
    write_output_file(&args.output_file, &text, "this receipt", |old_text| old_text == text)?;
    let file = args.output_file.display().to_string();
    output.print_result(&json!({ "id": receipt.id, "file": file }), &format!("wrote {file}"))
}
