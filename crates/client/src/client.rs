//! Failover between nodes, and the queries that need nothing else.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use reqwest::{RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use slotfin_types::{
    AccountKey, Hash, PaymentId, Receipt, SLOT_MS,
    api::{AccountResponse, ErrorResponse, PaymentResponse, StatusResponse},
};
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;

/// The settings of a [`Client`].
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// Nodes of any other chain are skipped. Default: the chain of the first node that answers.
    pub chain_id: Option<Hash>,
    /// The time that one node gets to answer. Default: 5 s.
    pub request_timeout: Duration,
    /// A request starts no new pass over the nodes after this time. Default: 30 s.
    pub retry_timeout: Duration,
    /// The delay between two passes. Default: 1 s.
    pub retry_delay: Duration,
    /// The time without a block or a terminal status after which the next node is asked.
    /// Default: 12 s, the bound on finality lag.
    pub stall_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            chain_id: None,
            request_timeout: Duration::from_secs(5),
            retry_timeout: Duration::from_secs(30),
            retry_delay: Duration::from_secs(1),
            stall_timeout: Duration::from_millis(3 * SLOT_MS),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Node {
    pub(crate) index: usize,
    pub(crate) url: String,
    pub(crate) http: reqwest::Client,
    /// Reset after a failure, because the process behind `url` may have been replaced.
    is_chain_checked: AtomicBool,
}

impl Node {
    pub(crate) fn build_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    pub(crate) fn create_error(&self, cause: impl ToString) -> ClientError {
        ClientError::NoResponse { node: self.url.clone(), cause: cause.to_string() }
    }

    /// Returns a successful response, whose body is not yet read.
    pub(crate) async fn send_request(
        &self,
        request: RequestBuilder,
        max_duration: Duration,
    ) -> Result<Response, ClientError> {
        let exchange = async {
            let response =
                request.send().await.map_err(|error| ClientError::from_http(&self.url, &error))?;
            let status = response.status();
            if status.is_success() {
                return Ok(response);
            }
            Err(match response.json::<ErrorResponse>().await {
                Ok(body) => ClientError::Refused { node: self.url.clone(), detail: body.error },
                Err(_) => self.create_error(format!("HTTP status {status}")),
            })
        };
        timeout(max_duration, exchange)
            .await
            .map_err(|_| self.create_error(format!("timeout of {max_duration:?}")))?
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        max_duration: Duration,
    ) -> Result<T, ClientError> {
        let response = self.send_request(request.timeout(max_duration), max_duration).await?;
        response.json().await.map_err(|error| ClientError::from_http(&self.url, &error))
    }
}

/// Sends each request to the node that last worked, and to the others in turn if that fails.
/// Clones share their connections. It needs a Tokio runtime.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) options: ClientOptions,
    nodes: Arc<[Node]>,
    preferred_index: Arc<AtomicUsize>,
    chain_id: Arc<OnceLock<Hash>>,
}

/// The base URL of a node, without a trailing slash. `text` may omit `http://`.
pub fn normalize_url(text: &str) -> Result<String, ClientError> {
    let text = text.trim();
    let url =
        Url::parse(&if text.contains("://") { text.to_owned() } else { format!("http://{text}") });
    url.ok()
        .filter(|url| {
            matches!(url.scheme(), "http" | "https") && url.query().or(url.fragment()).is_none()
        })
        .map(|url| url.as_str().trim_end_matches('/').to_owned())
        .ok_or_else(|| {
            ClientError::InvalidConfiguration(format!(
                "node URL is {text:?}, expected http(s)://host:port"
            ))
        })
}

impl Client {
    /// A client of the nodes at `urls`. Sends nothing yet.
    pub fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let http = (reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .build())
        .map_err(|error| ClientError::InvalidConfiguration(error.to_string()))?;
        let nodes = urls.into_iter().enumerate().map(|(index, url)| {
            let url = normalize_url(url.as_ref())?;
            Ok(Node { index, url, http: http.clone(), is_chain_checked: false.into() })
        });
        let nodes: Arc<[Node]> = nodes.collect::<Result<_, ClientError>>()?;
        if nodes.is_empty() {
            return Err(ClientError::InvalidConfiguration("urls is empty".into()));
        }
        let chain_id = Arc::new(options.chain_id.map(OnceLock::from).unwrap_or_default());
        Ok(Self { options, nodes, preferred_index: Arc::default(), chain_id })
    }

    /// The status of the first node that answers, ready or not.
    pub async fn get_node_status(&self) -> Result<StatusResponse, ClientError> {
        self.try_nodes(|node| self.fetch_checked_status(node)).await
    }

    /// The finalized balance of `account`.
    pub async fn get_balance(&self, account: AccountKey) -> Result<AccountResponse, ClientError> {
        self.get_json(&format!("/v1/accounts/{account}")).await
    }

    /// The current status of a payment.
    pub async fn get_payment_status(&self, id: PaymentId) -> Result<PaymentResponse, ClientError> {
        self.get_json(&format!("/v1/payments/{id}")).await
    }

    /// The receipt of a finalized or declined payment. It proves nothing until
    /// [`ReceiptVerifier::verify_paid`](crate::ReceiptVerifier::verify_paid) accepts it.
    pub async fn fetch_receipt(&self, id: PaymentId) -> Result<Receipt, ClientError> {
        self.try_nodes(|node| async move {
            let request = node.build_get(&format!("/v1/payments/{id}/receipt"));
            let receipt: Receipt = node.fetch_json(request, self.options.request_timeout).await?;
            if receipt.id != id {
                return Err(
                    node.create_error(format!("the receipt has id {}, expected {id}", receipt.id))
                );
            }
            Ok(receipt)
        })
        .await
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.try_nodes(|node| node.fetch_json(node.build_get(path), self.options.request_timeout))
            .await
    }

    /// A node of another chain would report this chain's finalized payments as `expired`.
    async fn fetch_checked_status(&self, node: &Node) -> Result<StatusResponse, ClientError> {
        let status: StatusResponse =
            node.fetch_json(node.build_get("/v1/status"), self.options.request_timeout).await?;
        let (actual, expected) = (status.chain_id, *self.chain_id.get_or_init(|| status.chain_id));
        if actual != expected {
            return Err(ClientError::WrongChain { node: node.url.clone(), actual, expected });
        }
        node.is_chain_checked.store(true, Relaxed);
        Ok(status)
    }

    pub(crate) fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Relaxed)
    }

    pub(crate) async fn try_nodes<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        send_request: impl Fn(&'a Node) -> F,
    ) -> Result<T, ClientError> {
        Ok(self.try_nodes_from(self.get_preferred_index(), send_request).await?.1)
    }

    /// Makes passes over all nodes from `first_index`, and returns the index of the node that
    /// succeeded with its answer. Even a refusal ends the call only after its pass, because a node
    /// that lags refuses what the others accept.
    pub(crate) async fn try_nodes_from<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        first_index: usize,
        send_request: impl Fn(&'a Node) -> F,
    ) -> Result<(usize, T), ClientError> {
        let start = Instant::now();
        loop {
            let mut errors = Vec::new();
            for offset in 0..self.nodes.len() {
                let node = &self.nodes[(first_index + offset) % self.nodes.len()];
                match self.run_on_checked_node(node, send_request(node)).await {
                    Ok(answer) => return Ok((node.index, answer)),
                    Err(error) => errors.push(error),
                }
            }
            let error = (errors.into_iter())
                .max_by_key(|error| (error.is_conclusive(), error.is_transient(), error.get_code()))
                .expect("a client has at least one node");
            if !error.is_transient() || start.elapsed() >= self.options.retry_timeout {
                return Err(error);
            }
            sleep(self.options.retry_delay).await;
        }
    }

    async fn run_on_checked_node<T>(
        &self,
        node: &Node,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        if !node.is_chain_checked.load(Relaxed) {
            self.fetch_checked_status(node).await?;
        }
        (request.await)
            .inspect(|_| self.preferred_index.store(node.index, Relaxed))
            .inspect_err(|_| node.is_chain_checked.store(false, Relaxed))
    }
}
