//! The requests about the validator set.

use std::time::Duration;

use slotfin_types::{
    Epoch, Handover, SignedChange,
    set_summary::{PendingChange, ValidatorsResponse},
};

use crate::{Client, ClientError};

/// A change can have megabytes, and a node checks each new key's proof of possession.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);

impl Client {
    /// The current set and the pending change, from the first node that answers, ready or not.
    pub async fn get_validators(&self) -> Result<ValidatorsResponse, ClientError> {
        self.get_json("/v1/validators").await
    }

    /// The handovers that end `first_epoch` and the later epochs. They are not verified.
    pub async fn fetch_handovers(&self, first_epoch: Epoch) -> Result<Vec<Handover>, ClientError> {
        let path = &format!("/v1/handovers?from_epoch={first_epoch}");
        let request = self.try_nodes_from(self.get_preferred_index(), None, |node| async {
            node.endpoint.extend_timeout(CHANGE_TIMEOUT).get_json(path, Duration::ZERO).await
        });
        Ok(request.await?.1)
    }

    /// Makes `signed` the pending change of a node, which passes it to all others.
    pub async fn submit_change(&self, signed: &SignedChange) -> Result<PendingChange, ClientError> {
        let request = self.try_nodes_from(self.get_preferred_index(), None, |node| async {
            let endpoint = node.endpoint.extend_timeout(CHANGE_TIMEOUT);
            endpoint.post_json("/v1/changes", signed, Duration::ZERO).await
        });
        Ok(request.await?.1)
    }
}
