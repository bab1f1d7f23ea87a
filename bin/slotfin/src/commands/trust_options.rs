//! The options that name what a command trusts: genesis, and optionally a checkpoint.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context as _;
use serde::de::DeserializeOwned;
use slotfin_client::ReceiptVerifier;
use slotfin_crypto::{EpochKeys, ValidatorKeys};
use slotfin_node::{read_checkpoint, read_genesis};
use slotfin_types::{
    Handover, Hash, ValidatorSets,
    directories::create_directories_with_mode,
    text::{MAX_JSON_FILE_BYTES, read_text_file},
};

use super::{output_file::write_output_file, state_directory::StateDirectory};

/// The trusted files.
#[derive(clap::Args)]
pub struct TrustOptions {
    /// The chain's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// A trusted checkpoint: a copy of /v1/handovers from a node that you trust
    #[arg(long, value_name = "FILE")]
    pub checkpoint: Option<PathBuf>,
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

    /// The keys of the trusted epochs.
    pub fn load_keys(&self) -> anyhow::Result<EpochKeys> {
        let sets = self.load_sets()?;
        let keys = ValidatorKeys::from_trusted_genesis(&sets.get_latest())?;
        Ok(EpochKeys::new(sets, keys))
    }

    /// Calls `verify_receipt` with a verifier that trusts no key that was retired before the
    /// checkpoint, or before the one that `kept` has.
    pub fn run_verifier<T>(
        &self,
        kept: &KeptCheckpoint,
        verify_receipt: impl FnOnce(&ReceiptVerifier) -> T,
    ) -> anyhow::Result<T> {
        let spec = read_genesis(&self.genesis)?;
        let kept_path = kept.find_path(spec.chain_id);
        let mut verifier = ReceiptVerifier::new(spec).context("invalid genesis")?;
        for path in self.checkpoint.iter().chain(kept_path.iter().filter(|path| path.exists())) {
            verifier = read_json::<Vec<Handover>>(path)
                .and_then(|handovers| Ok(verifier.with_checkpoint(&handovers)?))
                .with_context(|| describe_failure(path))?;
        }
        let trusted_epoch = verifier.get_trusted_epoch();
        let result = verify_receipt(&verifier);
        // The verdict holds without the file, and an exit code of 1 would deny the payment.
        if let Some(path) = kept_path.filter(|_| verifier.get_trusted_epoch() > trusted_epoch)
            && let Err(error) = save_checkpoint(&path, &verifier.export_checkpoint())
        {
            eprintln!("warning: {error:#}; check --state-dir");
        }
        Ok(result)
    }
}

/// The checkpoint that earlier commands have advanced, by the handovers that they checked.
#[derive(clap::Args)]
pub struct KeptCheckpoint {
    #[command(flatten)]
    state: StateDirectory,
    /// For an old receipt: ignore the checkpoint in the state directory, which refuses each epoch
    /// that had ended a day before a verified receipt. Retired keys can then forge the receipt
    #[arg(long)]
    allow_retired_keys: bool,
}

impl KeptCheckpoint {
    /// The checkpoint in `state`, without retired keys.
    pub fn new(state: StateDirectory) -> Self {
        Self { state, allow_retired_keys: false }
    }

    fn find_path(&self, chain_id: Hash) -> Option<PathBuf> {
        let directory = self.state.get_path().ok().filter(|_| !self.allow_retired_keys)?;
        std::path::absolute(directory.join(format!("checkpoint-{chain_id}.json"))).ok()
    }
}

fn save_checkpoint(path: &Path, handovers: &[Handover]) -> anyhow::Result<()> {
    create_directories_with_mode(path.parent().unwrap_or(path), 0o700)
        .with_context(|| format!("cannot write {}", path.display()))?;
    write_output_file(path, &serde_json::to_string(handovers)?, "an earlier checkpoint", |text| {
        serde_json::from_str(text).is_ok_and(|old: Vec<Handover>| old.len() <= handovers.len())
    })
}
