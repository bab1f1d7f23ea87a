//! A server on a free port, with request helpers.

use std::{
    net::{SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use reqwest::{Body, Client, Method, RequestBuilder, Response};
use serde_json::Value;
use slotfin_api::{ApiConfig, ApiServer, Listeners, ThreadHooks};
use slotfin_replica::SyncState;
use slotfin_types::api::{ErrorCode, ErrorResponse};

use crate::fake_node::FakeNode;

/// Only turns a hang into a failure.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestServer {
    pub node: Arc<FakeNode>,
    pub address: SocketAddr,
    client: Client,
    _server: ApiServer,
}

impl TestServer {
    pub fn start() -> Self {
        Self::with_config(ApiConfig::default())
    }

    pub fn with_config(config: ApiConfig) -> Self {
        Self::with_listeners(config, TcpListener::bind("127.0.0.1:0").unwrap().into())
    }

    pub fn with_node(node: FakeNode) -> Self {
        Self::serve_node(
            node,
            ApiConfig::default(),
            TcpListener::bind("127.0.0.1:0").unwrap().into(),
        )
    }

    pub fn with_listeners(config: ApiConfig, listeners: Listeners) -> Self {
        Self::serve_node(FakeNode::new(), config, listeners)
    }

    fn serve_node(node: FakeNode, config: ApiConfig, listeners: Listeners) -> Self {
        let (address, node) = (listeners.plain.local_addr().unwrap(), Arc::new(node));
        let client = Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(TEST_TIMEOUT);
        let server =
            ApiServer::start(config, listeners, node.clone(), ThreadHooks::default()).unwrap();
        Self { node, address, client: client.build().unwrap(), _server: server }
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("http://{}{path}", self.address))
    }

    pub async fn get(&self, path: &str) -> Response {
        self.build_request(Method::GET, path).send().await.unwrap()
    }

    pub async fn get_json(&self, path: &str) -> Value {
        self.get(path).await.error_for_status().unwrap().json().await.unwrap()
    }

    /// Uses the content type that `curl -d` sends.
    pub async fn post(&self, path: &str, body: impl Into<Body>) -> Response {
        let request = self.build_request(Method::POST, path).body(body);
        request.header("content-type", "application/x-www-form-urlencoded").send().await.unwrap()
    }

    pub async fn has_metric_line(&self, expected_line: &str) -> bool {
        self.get("/metrics").await.text().await.unwrap().lines().any(|line| line == expected_line)
    }

    pub async fn wait_for_metric(&self, name: &str, expected_value: usize) {
        wait_until(async || self.has_metric_line(&format!("{name} {expected_value}")).await).await;
    }

    pub fn set_sync_state(&self, sync_state: SyncState) {
        self.node.status.send_modify(|status| status.sync_state = sync_state);
    }
}

/// Checks the status, the code, `Retry-After`, and that the message contains `expected_parts`.
pub async fn assert_error(
    response: Response,
    status: u16,
    code: ErrorCode,
    expected_parts: &[&str],
) {
    assert_eq!(response.status(), status, "{}", response.url());
    assert_eq!(response.headers()["content-type"], "application/json");
    assert_eq!(response.headers().contains_key("retry-after"), matches!(status, 429 | 503));
    let error = response.json::<ErrorResponse>().await.unwrap().error;
    assert_eq!(error.code, code, "{error}");
    for part in expected_parts {
        assert!(error.message.contains(part), "{:?} lacks {part:?}", error.message);
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll).await.unwrap();
}
