//! Detects a data directory that was returned to an earlier state, by the audit log outside it.

use std::path::Path;

use anyhow::Context as _;
use slotfin_storage::{DataDirectory, ValueFile, WatermarkFile};
use slotfin_types::{DataLoss, NodeIndex, Round, ValidatorIndex, ValidatorSets};

use crate::{NodeConfig, audit_log::read_tail};

/// Holds the last vote round that revealed a rollback, which thus sets the flag only once.
const DETECTED_ROUND_NAME: &str = "rollback";
/// What logrotate appends to the previous log. The current one is empty until the next vote.
const ROTATED_EXTENSION: &str = "1";

#[derive(serde::Deserialize)]
struct AuditedVote {
    validators: Vec<ValidatorIndex>,
    target_round: Round,
}

/// The target round of the last vote in the log at `path` that satisfies `is_own`.
fn find_last_round(
    path: &Path,
    is_own: impl Fn(&AuditedVote) -> bool,
) -> anyhow::Result<Option<Round>> {
    if !path.is_file() {
        return Ok(None);
    }
    let tail = (std::fs::File::open(path).and_then(|file| read_tail(&file)))
        .with_context(|| format!("cannot read audit_log {}", path.display()))?;
    let mut votes =
        tail.rsplit(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    Ok(votes.find(is_own).map(|vote| vote.target_round))
}

/// Sets the `data_loss` flag if the last vote of `node` in `audit_log` is above the watermarks of
/// `directory`. A vote is logged only after its watermarks are durable.
pub fn detect_rollback(
    config: &NodeConfig,
    directory: &DataDirectory,
    sets: &ValidatorSets,
    node: NodeIndex,
) -> anyhow::Result<()> {
    let Some(path) = &config.audit_log else { return Ok(()) };
    let is_own = |vote: &AuditedVote| {
        let spec = sets.get_for_round(vote.target_round);
        spec.is_none_or(|spec| spec.membership.get_validators(node) == vote.validators)
    };
    let last_round = match find_last_round(path, is_own)? {
        None => find_last_round(&path.with_added_extension(ROTATED_EXTENSION), is_own)?,
        round => round,
    };
    let watermark = WatermarkFile::open(directory)?.get_watermarks().target_round;
    let Some(round) = last_round.filter(|round| *round > watermark) else { return Ok(()) };
    let (mut file, detected_round) = ValueFile::open(directory, DETECTED_ROUND_NAME)?;
    if detected_round != Some(round) {
        tracing::warn!(%round, %watermark, "audit_log has a vote above the watermarks of data_dir");
        directory.set_data_loss(directory.get_data_loss().or(Some(DataLoss::Restored)))?;
        file.save_value(&round)?;
    }
    Ok(())
}
