//! Reads the node's last vote from the audit log, which reveals a rollback of the data directory.

use std::{io::ErrorKind, path::Path};

use anyhow::Context as _;
use slotfin_types::{NodeIndex, Round, ValidatorIndex, ValidatorSets};

use crate::{NodeConfig, audit_log::read_tail};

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
    let read_file = || match path.metadata() {
        Ok(metadata) if metadata.is_file() => read_tail(&std::fs::File::open(path)?),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(Vec::new()),
    };
    let tail = read_file().with_context(|| format!("cannot read audit_log {}", path.display()))?;
    let mut votes =
        tail.rsplit(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    Ok(votes.find(is_own).map(|vote| vote.target_round))
}

/// The target round of the last vote of `node` in `audit_log`.
pub fn read_audited_round(
    config: &NodeConfig,
    sets: &ValidatorSets,
    node: NodeIndex,
) -> anyhow::Result<Option<Round>> {
    let Some(path) = &config.audit_log else { return Ok(None) };
    let is_own = |vote: &AuditedVote| {
        let spec = sets.get_for_round(vote.target_round);
        spec.is_none_or(|spec| spec.membership.get_validators(node) == vote.validators)
    };
    match find_last_round(path, is_own)? {
        None => find_last_round(&path.with_added_extension(ROTATED_EXTENSION), is_own),
        round => Ok(round),
    }
}
