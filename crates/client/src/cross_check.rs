//! Asks the other nodes about one node's answer, for a caller that has no genesis to verify it with.

use std::time::Duration;

use futures_util::{StreamExt as _, stream};
use tokio::time::{sleep, timeout};

use crate::{Client, ClientError};

/// The node that has answered, and another one.
const MIN_CONFIRMATION_COUNT: usize = 2;
const MAX_CONCURRENT_NODES: usize = 8;
/// A ready node finalizes the current slot well within this time, and any other one becomes stale.
const MAX_NODE_DURATION: Duration = Duration::from_secs(30);
const POLLS_PER_SLOT: u32 = 8;

impl Client {
    /// Whether fewer than two nodes confirm a finalized result, and one denies it. `has_result` asks a
    /// client of one node. A node that fails or lags denies nothing, so one healthy node suffices. One
    /// of another chain denies every result, unless the options have a `chain_id`.
    pub async fn is_result_disputed(
        &self,
        has_result: impl AsyncFn(&Self) -> Result<bool, ClientError>,
    ) -> bool {
        let nodes = self.disable_retries().split_by_node();
        if nodes.len() < MIN_CONFIRMATION_COUNT {
            return false;
        }
        let mut answers = stream::iter(&nodes)
            .map(|node| timeout(MAX_NODE_DURATION, node.poll_result(&has_result)))
            .buffer_unordered(MAX_CONCURRENT_NODES);
        let (mut confirmation_count, mut is_denied) = (0, false);
        while let Some(answer) = answers.next().await {
            let answer = answer.ok().flatten();
            confirmation_count += usize::from(answer == Some(true));
            is_denied |= answer == Some(false);
            if confirmation_count == MIN_CONFIRMATION_COUNT {
                return false;
            }
        }
        is_denied
    }

    /// On this chain, `false` only once this client's node has finalized the slot in which the question began.
    async fn poll_result(
        &self,
        has_result: &impl AsyncFn(&Self) -> Result<bool, ClientError>,
    ) -> Option<bool> {
        let mut first_slot = None;
        loop {
            let status = match self.get_node_status().await {
                // Only the first node to answer has chosen the chain, so it could silence all others.
                Err(ClientError::WrongChain { .. }) if self.options.chain_id.is_none() => {
                    return Some(false);
                }
                result => result.ok()?,
            };
            if has_result(self).await.ok()? {
                return Some(true);
            } else if !status.is_ready() || status.is_stale {
                return None;
            } else if status.finalized.checkpoint_slot
                >= *first_slot.get_or_insert(status.current_slot)
            {
                return Some(false);
            }
            sleep(self.get_slot_duration() / POLLS_PER_SLOT).await;
        }
    }
}
