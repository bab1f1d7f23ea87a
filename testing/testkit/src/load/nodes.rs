//! The HTTP client, and the latest status of each node.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, bail};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, StatusCode};
use serde::de::DeserializeOwned;
use slotfin_client::{normalize_url, redact_url};
use slotfin_types::{
    Height, NodeIndex, UnixMs,
    api::{BlockResponse, StatusResponse},
};

use crate::{
    check::{Check, Violation},
    history::{BlockSample, StatusSample},
    records::{Observation, Recorder},
    runtime::{create_interval, read_clock_ms, wait_until},
};

const STATUS_INTERVAL_MS: u64 = 100;
/// The limit over all nodes, for statuses that only steer requests.
const MAX_UNRECORDED_STATUSES_PER_S: u64 = 1_000;
/// After this long without an answer, a client tries another node.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Below the server's idle timeout, so that no request races with the closing of its connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL_MS: u64 = 15_000;

#[derive(Debug, thiserror::Error)]
pub(crate) enum RequestError {
    #[error("no answer")]
    Transport(#[from] reqwest::Error),
    #[error("HTTP status {0}")]
    Status(StatusCode),
    #[error("a malformed body: {0}")]
    Body(#[from] serde_json::Error),
}

impl RequestError {
    /// Whether a correct node may cause this error in a valid request.
    pub(super) fn is_permitted(&self) -> bool {
        match self {
            Self::Transport(_) => true,
            Self::Status(status) => matches!(status.as_u16(), 408 | 410 | 429 | 503),
            Self::Body(_) => false,
        }
    }
}

/// Whose statuses, metrics and slots a process records.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Sampling {
    /// Those of all nodes.
    All,
    /// Those of a host's own nodes. It asks no others.
    Local(Vec<NodeIndex>),
    /// None, because the hosts do. It reads statuses at a bounded rate, to choose nodes.
    Delegated,
}

/// The nodes of a network, as a client sees them.
pub(crate) struct NodeSet {
    pub(super) recorder: Arc<Recorder>,
    pub(super) sampling: Sampling,
    client: reqwest::Client,
    /// Its connections belong to the sender's runtime.
    submission_client: reqwest::Client,
    pub(super) urls: Vec<String>,
    /// The nodes that clients use now, in ascending order. It is never empty.
    entry_nodes: Mutex<Arc<[NodeIndex]>>,
    /// `None` if the last request failed.
    statuses: Vec<Mutex<Option<Arc<StatusResponse>>>>,
    /// The last height on each node's event stream.
    streamed_heights: Vec<Mutex<Height>>,
    /// The result of [`NodeSet::list_ready_nodes`], until a change invalidates it.
    ready_nodes: Mutex<Option<Arc<[NodeIndex]>>>,
}

pub(super) fn create_block_sample(node: NodeIndex, block: &BlockResponse) -> BlockSample {
    let &BlockResponse { height, slot, root, parent_root, .. } = block;
    BlockSample { node, time_ms: read_clock_ms(), height, slot, root, parent_root }
}

/// Fails unless the response has status 200.
pub(super) async fn send_request(
    request: RequestBuilder,
) -> Result<reqwest::Response, RequestError> {
    let response = request.send().await?;
    let status = response.status();
    if status == StatusCode::OK {
        return Ok(response);
    }
    // Reading the body returns the connection to the pool.
    response.bytes().await?;
    Err(RequestError::Status(status))
}

pub(crate) fn create_client() -> reqwest::Result<reqwest::Client> {
    configure_client().build()
}

pub(super) fn configure_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(REQUEST_TIMEOUT)
        .pool_idle_timeout(IDLE_TIMEOUT)
}

impl NodeSet {
    /// Starts to sample and record the status of each node. `urls` are in index order, and the
    /// first `genesis_count` of them are the entry nodes.
    pub(crate) fn start(
        urls: &[String],
        genesis_count: usize,
        recorder: Recorder,
    ) -> anyhow::Result<Arc<Self>> {
        Self::with_sampling(urls, genesis_count, Arc::new(recorder), Sampling::All)
    }

    /// [`NodeSet::start`] for one of several machines.
    pub(crate) fn with_sampling(
        urls: &[String],
        genesis_count: usize,
        recorder: Arc<Recorder>,
        sampling: Sampling,
    ) -> anyhow::Result<Arc<Self>> {
        let nodes = Arc::new(Self {
            recorder,
            sampling,
            streamed_heights: urls.iter().map(|_| Mutex::default()).collect(),
            ready_nodes: Mutex::default(),
            client: create_client()?,
            submission_client: create_client()?,
            urls: urls.iter().map(|url| normalize_url(url)).collect::<Result<_, _>>()?,
            entry_nodes: Mutex::new((0..genesis_count as u32).map(NodeIndex).collect()),
            statuses: urls.iter().map(|_| Mutex::default()).collect(),
        });
        for node in nodes.iter_nodes() {
            if !matches!(&nodes.sampling, Sampling::Local(local) if !local.contains(&node)) {
                tokio::spawn(nodes.clone().sample_status(node));
            }
        }
        Ok(nodes)
    }

    pub(super) fn get_status_interval_ms(&self) -> u64 {
        let paced_count = if self.sampling == Sampling::Delegated { self.urls.len() } else { 0 };
        STATUS_INTERVAL_MS.max(paced_count as u64 * 1_000 / MAX_UNRECORDED_STATUSES_PER_S)
    }

    async fn sample_status(self: Arc<Self>, node: NodeIndex) {
        let interval_ms = self.get_status_interval_ms();
        // The requests of a large network would otherwise delay the payments of one tick.
        let phase_ms = interval_ms * u64::from(node.0) / self.urls.len() as u64;
        tokio::time::sleep(Duration::from_millis(phase_ms)).await;
        let mut interval = create_interval(interval_ms);
        loop {
            interval.tick().await;
            let status = self.get_json(node, "/v1/status", REQUEST_TIMEOUT).await;
            let sample = status.as_ref().map(|status: &StatusResponse| StatusSample {
                node,
                time_ms: read_clock_ms(),
                is_ready: status.is_ready(),
                is_recovering_from_loss: status.data_loss.is_some()
                    && status.sync_state == "recovering",
                current_slot: status.current_slot,
                head_slot: status.head.slot,
                finalized_checkpoint_slot: status.finalized.checkpoint_slot,
                finalized_slot: status.finalized.slot,
                finalized_height: status.finalized.height,
                finalized_root: status.finalized.root,
            });
            self.recorder.append_records(sample.filter(|_| self.sampling != Sampling::Delegated));
            let was_ready = self.get_ready_height(node).is_some();
            *self.statuses[node.to_usize()].lock() = status.map(Arc::new);
            if was_ready != self.get_ready_height(node).is_some() {
                self.set_streamed_height(node, Height(0));
                *self.ready_nodes.lock() = None;
            }
        }
    }

    pub(crate) fn iter_nodes(&self) -> impl ExactSizeIterator<Item = NodeIndex> + use<> {
        (0..self.urls.len() as u32).map(NodeIndex)
    }

    pub(super) fn get_entry_nodes(&self) -> Arc<[NodeIndex]> {
        self.entry_nodes.lock().clone()
    }

    pub(super) fn set_entry_nodes(&self, nodes: Arc<[NodeIndex]>) {
        *self.entry_nodes.lock() = nodes;
        *self.ready_nodes.lock() = None;
    }

    pub(super) fn set_streamed_height(&self, node: NodeIndex, height: Height) {
        *self.streamed_heights[node.to_usize()].lock() = height;
    }

    pub(crate) fn get_status(&self, node: NodeIndex) -> Option<Arc<StatusResponse>> {
        self.statuses[node.to_usize()].lock().clone()
    }

    /// The finalized height of `node`, if it is ready.
    pub(super) fn get_ready_height(&self, node: NodeIndex) -> Option<Height> {
        let status = self.get_status(node).filter(|status| status.is_ready())?;
        Some(status.finalized.height.max(*self.streamed_heights[node.to_usize()].lock()))
    }

    /// The entry nodes that are ready.
    pub(crate) fn list_ready_nodes(&self) -> Arc<[NodeIndex]> {
        let is_ready = |node: &NodeIndex| self.get_ready_height(*node).is_some();
        let list_nodes = || self.get_entry_nodes().iter().copied().filter(is_ready).collect();
        self.ready_nodes.lock().get_or_insert_with(list_nodes).clone()
    }

    pub(super) fn are_all_ready(&self) -> bool {
        self.list_ready_nodes().len() == self.get_entry_nodes().len()
    }

    /// Waits until every node is ready, and prints which ones are not.
    pub(crate) async fn wait_until_ready(&self, timeout_ms: u64) -> anyhow::Result<()> {
        let deadline_ms = read_clock_ms() + timeout_ms;
        let get_report_time = || deadline_ms.min(read_clock_ms() + PROGRESS_INTERVAL_MS);
        while !wait_until(get_report_time(), || self.are_all_ready()).await {
            let entry_nodes = self.get_entry_nodes();
            let states = entry_nodes.iter().filter_map(|&node| match self.get_status(node) {
                Some(status) if status.is_ready() => None,
                Some(status) => Some(format!("{node} ({:?})", status.sync_state)),
                None => Some(format!(
                    "{node} (no status at {})",
                    redact_url(&self.urls[node.to_usize()])
                )),
            });
            let states = states.collect::<Vec<_>>().join(", ");
            if read_clock_ms() >= deadline_ms {
                bail!("these nodes were not ready within {} s: {states}", timeout_ms / 1_000);
            }
            eprintln!("waiting for nodes {states}");
        }
        Ok(())
    }

    /// Waits until every node is ready or, shortly before `start_ms`, over two thirds of them. A node
    /// that is not ready by `start_ms` fails the run, which still measures the others.
    pub(crate) async fn wait_until_mostly_ready(
        self: &Arc<Self>,
        start_ms: UnixMs,
    ) -> anyhow::Result<()> {
        /// The time that the machines of a run need between readiness and time 0.
        const PREPARATION_MS: u64 = 5_000;
        let get_timeout_ms = |time_ms: UnixMs| time_ms.saturating_sub(read_clock_ms());
        let early_ms = start_ms.saturating_sub(PREPARATION_MS);
        if self.wait_until_ready(get_timeout_ms(early_ms)).await.is_ok() {
            return Ok(());
        }
        let nodes = self.clone();
        let wait_for_all = async move {
            let readiness = nodes.wait_until_ready(get_timeout_ms(start_ms)).await;
            readiness.context("not every node was ready at time 0; choose a later --start-time-ms")
        };
        let are_most_ready =
            || self.list_ready_nodes().len() * 3 > self.get_entry_nodes().len() * 2;
        if !wait_until(start_ms, are_most_ready).await {
            return wait_for_all.await;
        }
        let nodes = self.clone();
        tokio::spawn(async move {
            if let Err(error) = wait_for_all.await {
                nodes.report_violation(Check::Run, format!("{error:#}"));
            }
        });
        Ok(())
    }

    pub(super) fn build_get(&self, node: NodeIndex, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.urls[node.to_usize()]))
    }

    pub(super) fn build_post(&self, node: NodeIndex, path: &str) -> RequestBuilder {
        self.submission_client.post(format!("{}{path}", self.urls[node.to_usize()]))
    }

    /// Reads a resource that must exist. Records an answer that no correct node gives.
    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        node: NodeIndex,
        path: &str,
        timeout: Duration,
    ) -> Option<T> {
        /// Parsing a larger body would delay the other tasks of a worker thread.
        const MAX_INLINE_BYTES: usize = 1 << 18;
        let result = async {
            let response = send_request(self.build_get(node, path).timeout(timeout)).await?;
            let body = response.bytes().await?;
            let parse_body = || serde_json::from_slice(&body).map_err(RequestError::from);
            if body.len() <= MAX_INLINE_BYTES {
                return parse_body();
            }
            tokio::task::block_in_place(parse_body)
        };
        result.await.inspect_err(|error| self.report_error(node, path, error)).ok()
    }

    pub(super) fn report_error(&self, node: NodeIndex, path: &str, error: &RequestError) {
        if !error.is_permitted() {
            self.report_violation(Check::Run, format!("node {node} answered {path} with {error}"));
        }
    }

    pub(super) fn report_violation(&self, check: Check, message: String) {
        self.recorder.append_observation(Observation::Violation(Violation::new(check, message)));
    }
}
