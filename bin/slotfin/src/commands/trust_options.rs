//! The options that name what a command trusts: genesis, and optionally a checkpoint.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context as _;
use serde::de::DeserializeOwned;
use slotfin_client::ReceiptVerifier;
use slotfin_node::{read_checkpoint, read_genesis};
use slotfin_types::{
    Handover, ValidatorSets,
    text::{MAX_JSON_FILE_BYTES, read_text_file},
};

/// The trusted files.
#[derive(clap::Args)]
pub struct TrustOptions {
    /// The chain's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A trusted checkpoint: a copy of /v1/handovers from a node that you trust
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
}

/// Parses the JSON file at `path`.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    Ok(serde_json::from_str(&read_text_file(path, MAX_JSON_FILE_BYTES)?)?)
}

fn describe_failure(checkpoint: &Path) -> String {
    format!("cannot load the checkpoint {}", checkpoint.display())
}

impl TrustOptions {
    /// The sets from genesis to the checkpoint.
    pub fn load_sets(&self) -> anyhow::Result<ValidatorSets> {
        let spec = Arc::new(read_genesis(&self.genesis)?);
        let Some(path) = &self.checkpoint else { return Ok(spec.into()) };
        read_checkpoint(spec, path).with_context(|| describe_failure(path))
    }

    /// A verifier that trusts no key that was retired before the checkpoint.
    pub fn create_receipt_verifier(&self) -> anyhow::Result<ReceiptVerifier> {
        let verifier =
            ReceiptVerifier::new(read_genesis(&self.genesis)?).context("invalid genesis")?;
        let Some(path) = &self.checkpoint else { return Ok(verifier) };
        read_json::<Vec<Handover>>(path)
            .and_then(|handovers| Ok(verifier.with_checkpoint(&handovers)?))
            .with_context(|| describe_failure(path))
    }
}
