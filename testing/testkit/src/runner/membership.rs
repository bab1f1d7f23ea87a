//! A machine's part of a scenario's changes: starts its joining nodes, replaces rotated keys, and
//! stops its leaving nodes. It acts on the clock and on each node's own status, as an operator does.

use std::time::Duration;

use futures_util::future::try_join_all;
use slotfin_types::{Epoch, NodeIndex, UnixMs, api::StatusResponse};

use super::injector::Injector;
use crate::{
    cluster::{Layout, edit_config, replace_key_file},
    load::{REQUEST_TIMEOUT, create_client},
    runtime::{create_interval, sleep_until},
    scenario::convert_to_ms,
};

const POLL_INTERVAL_MS: u64 = 200;
/// A node that may stop runs this much longer, so that its clients' requests can end.
const LEAVING_SLOTS: u64 = 2;

/// Returns once the node at `url` answers with a status for which `is_reached` holds.
async fn wait_for_status(
    client: &reqwest::Client,
    url: &str,
    is_reached: impl Fn(StatusResponse) -> bool,
) {
    let fetch_status = async || {
        let response = client.get(format!("{url}/v1/status")).timeout(REQUEST_TIMEOUT).send().await;
        response.ok()?.json::<StatusResponse>().await.ok()
    };
    let mut interval = create_interval(POLL_INTERVAL_MS);
    while !fetch_status().await.is_some_and(&is_reached) {
        interval.tick().await;
    }
}

fn may_stop(status: StatusResponse) -> bool {
    status.retirement.is_some_and(|retirement| retirement.may_stop)
}

impl Injector<'_> {
    /// Takes the local nodes through every change, with time 0 at `start_ms`. It does not return
    /// while a change or a node is stalled.
    pub(super) async fn follow_changes(&self, start_ms: UnixMs) -> anyhow::Result<()> {
        let (client, urls) = (create_client()?, self.cluster.borrow().list_api_urls());
        let tasks = (self.local_nodes.iter())
            .map(|&node| self.manage_node(node, &client, &urls[node.to_usize()], start_ms));
        try_join_all(tasks).await.map(drop)
    }

    async fn manage_node(
        &self,
        node: NodeIndex,
        client: &reqwest::Client,
        url: &str,
        start_ms: UnixMs,
    ) -> anyhow::Result<()> {
        let index = node.to_usize();
        let key_path = self.layout.resolve_path(Layout::get_key_file(index));
        for (epoch, change) in (0..).map(Epoch).zip(self.scenario.iter_effective_changes()) {
            sleep_until(start_ms + convert_to_ms(change.at_s)).await;
            match [epoch, epoch + 1].map(|epoch| self.epochs.get_members(epoch).get(&node)) {
                [None, Some(keys)] => {
                    replace_key_file(&key_path, &keys.derive_secrets())?;
                    self.set_presence(node, true)?;
                }
                [Some(old_keys), Some(keys)] if old_keys != keys => {
                    let secrets = keys.derive_secrets();
                    replace_key_file(
                        &self.layout.resolve_path(Layout::get_next_key_file(index)),
                        &secrets,
                    )?;
                    self.configure_next_key_file(index)?;
                    // A process that answers has installed its signal handler.
                    wait_for_status(client, url, |_| true).await;
                    self.cluster.borrow().reload_node(index)?;
                    wait_for_status(client, url, |status| status.finalized.epoch > epoch).await;
                    replace_key_file(&key_path, &secrets)?;
                }
                [Some(_), None] => {
                    wait_for_status(client, url, may_stop).await;
                    let leaving_ms = LEAVING_SLOTS * self.scenario.network.slot_duration_ms;
                    tokio::time::sleep(Duration::from_millis(leaving_ms)).await;
                    self.set_presence(node, false)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn configure_next_key_file(&self, index: usize) -> anyhow::Result<()> {
        edit_config(self.layout, index, |config| {
            config.insert("next_key_file".into(), Layout::get_next_key_file(index).into());
        })
    }
}
