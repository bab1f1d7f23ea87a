//! The one rule behind every signal that an operator waits for before the next node stops, or before
//! a node gets stake: `/health`, the exit code of `slotfin status`, `slotfin_healthy` and
//! `slotfin change accept`.

use super::{Diagnosis, StatusResponse};

/// The `signing_blocker` of a node that has nothing to sign.
const OBSERVER_BLOCKER: &str = "no_validators";

/// Why a node does not yet replace what its stop took from the network.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HealthError {
    /// It is recovering or syncing.
    #[error("sync_state is {0:?}")]
    NotReady(String),
    /// It has stopped finalizing.
    #[error("the node is stale")]
    Stale,
    /// It has validators, which sign nothing.
    #[error("signing_blocker is {0:?}")]
    NotSigning(String),
    /// It has fallen behind its peers.
    #[error("the node is syncing {0} from its peers")]
    CatchingUp(String),
    /// It lacks more finalized blocks and headers than the caller tolerates.
    #[error("the node lacks {0} finalized blocks and headers, and backfill is fetching them")]
    MissingHistory(u64),
    /// It has another problem.
    #[error("{}: {}", .0.code, .0.message)]
    Diagnosed(Diagnosis),
}

impl StatusResponse {
    /// Succeeds if the node follows the chain, signs if it has validators, and holds its history
    /// except for `max_missing_blocks`.
    pub fn check_participation(&self, max_missing_blocks: u64) -> Result<(), HealthError> {
        if !self.is_ready() {
            return Err(HealthError::NotReady(self.sync_state.clone()));
        }
        if self.is_stale {
            return Err(HealthError::Stale);
        }
        if let Some(blocker) = self.signing_blocker.clone().filter(|name| name != OBSERVER_BLOCKER)
        {
            return Err(HealthError::NotSigning(blocker));
        }
        let Some(progress) = &self.sync_progress else { return Ok(()) };
        if !progress.is_backfill() {
            return Err(HealthError::CatchingUp(progress.stage.clone()));
        }
        match progress.total_count.saturating_sub(progress.completed_count).max(1) {
            count if count > max_missing_blocks => Err(HealthError::MissingHistory(count)),
            _ => Ok(()),
        }
    }

    /// Like [`StatusResponse::check_participation`], and fails on any `diagnosis`.
    pub fn check_health(&self, max_missing_blocks: u64) -> Result<(), HealthError> {
        match &self.diagnosis {
            Some(diagnosis) => Err(HealthError::Diagnosed(diagnosis.clone())),
            None => self.check_participation(max_missing_blocks),
        }
    }
}
