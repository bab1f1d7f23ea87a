//! The requests about the validator set.

use std::time::Duration;

use slotfin_types::{
    ChainSpec, Epoch, Genesis, Handover, SignedChange,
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

    /// The chain in epoch 0. It needs no trust in the node, because genesis hashes to the chain id.
    pub(crate) async fn fetch_spec(&self) -> Result<ChainSpec, ClientError> {
        let expected_id = self.get_chain_id().await?;
        let request = self.try_nodes_from(self.get_preferred_index(), None, |node| async {
            let fetch_page = async |first_index: usize| {
                let path = format!("/v1/genesis?from_validator={first_index}");
                node.endpoint.get_json::<Genesis>(&path, Duration::ZERO).await
            };
            let mut genesis = fetch_page(0).await?;
            let mut page_length = genesis.validators.len();
            while page_length == Genesis::PAGE_VALIDATOR_COUNT
                && genesis.validators.len() < Genesis::MAX_VALIDATORS
            {
                let page = fetch_page(genesis.validators.len()).await?.validators;
                page_length = page.len();
                genesis.validators.extend(page);
            }
            let spec =
                ChainSpec::new(genesis).map_err(|error| node.endpoint.create_error(error))?;
            if spec.chain_id != expected_id {
                let cause =
                    format!("genesis has chain_id {}, expected {expected_id}", spec.chain_id);
                return Err(node.endpoint.create_error(cause));
            }
            Ok(spec)
        });
        Ok(request.await?.1)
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use axum::{Json, Router, extract::Query, routing::get};
    use serde_json::json;
    use slotfin_types::{Hash, NodeIndex};

    use super::*;
    use crate::ClientOptions;

    #[tokio::test]
    async fn the_pages_of_genesis_count_only_if_they_hash_to_the_chain_id() {
        let validator_count = 2 * Genesis::PAGE_VALIDATOR_COUNT + 1;
        let genesis = Genesis::without_keys(1, vec![(NodeIndex(0), 1); validator_count]);
        let true_id = ChainSpec::new(genesis.clone()).unwrap().chain_id;
        for chain_id in [true_id, Hash([7; 32])] {
            let block = json!({ "checkpoint_slot": 0, "slot": 0, "height": 0, "root": chain_id });
            let status = json!({
                "chain_id": chain_id, "genesis_time_ms": 0, "slot_duration_ms": 4000,
                "validator_count": 1, "node_count": 1, "prover_profile": "test", "time_ms": 0,
                "current_slot": 0, "sync_state": "ready", "head": block, "justified": block,
                "finalized": block, "live_stake": "1", "total_stake": "1", "clock_offset_ms": 0,
            });
            let genesis = genesis.clone();
            let serve_page = async move |Query(query): Query<HashMap<String, usize>>| {
                Json(genesis.copy_page(query["from_validator"]))
            };
            let router = Router::new()
                .route("/v1/status", get(Json(status)))
                .route("/v1/genesis", get(serve_page));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = listener.local_addr().unwrap().to_string();
            tokio::spawn(axum::serve(listener, router).into_future());
            let request_timeout = Duration::from_secs(60);
            let options = ClientOptions { request_timeout, ..ClientOptions::default() };
            let result = Client::new([url], options).unwrap().disable_retries().fetch_spec().await;
            match result.map(|spec| spec.genesis.validators.len()) {
                Ok(count) => assert_eq!((chain_id, count), (true_id, validator_count)),
                Err(error) => assert!(chain_id != true_id, "{error}"),
            }
        }
    }
}
