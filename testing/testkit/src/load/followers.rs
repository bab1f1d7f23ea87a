//! Records when each follower's event stream reports each block.

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use slotfin_client::{Client, ClientOptions};
use slotfin_types::{AccountKey, NodeIndex};

use super::{NodeSet, READY_TIMEOUT_MS, nodes::create_block_sample};
use crate::{cluster::FollowerProcesses, records::Observation, runtime::read_clock_ms};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until each of `followers` is ready, and then records its blocks in the background.
pub(crate) async fn observe_followers(
    nodes: &Arc<NodeSet>,
    followers: &mut FollowerProcesses,
) -> anyhow::Result<()> {
    let deadline_ms = read_clock_ms() + READY_TIMEOUT_MS;
    for (index, url) in followers.urls.clone().into_iter().enumerate() {
        let client = Client::new([url], ClientOptions::default())?;
        let height = loop {
            let status = client.disable_retries().get_node_status().await.ok();
            if let Some(status) = status.filter(|status| status.is_ready()) {
                break status.finalized.height;
            }
            let messages = followers.list_exit_messages();
            ensure!(messages.is_empty(), "{}", messages.join("\n"));
            ensure!(
                read_clock_ms() < deadline_ms,
                "follower {index} was not ready within {READY_TIMEOUT_MS} ms"
            );
            tokio::time::sleep(RETRY_INTERVAL).await;
        };
        // As on the nodes' streams, nobody pays this recipient.
        let (mut stream, nodes) =
            (client.follow_payments(AccountKey::default(), height + 1), nodes.clone());
        tokio::spawn(async move {
            loop {
                match stream.receive_block().await {
                    Ok(block) => {
                        let sample = create_block_sample(NodeIndex(index as u32), &block);
                        nodes.recorder.append_observation(Observation::FollowerBlock(sample));
                    }
                    Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
        });
    }
    Ok(())
}
