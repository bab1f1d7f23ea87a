//! An HTTP proxy before a node, through which a test changes or delays answers.

use axum::{
    Router,
    http::{Method, StatusCode, Uri},
};
use serde_json::{Value, from_str, json};
use slotfin_types::{Hash, Payment, PaymentId, SignedTransaction, api::ErrorCode};
use tokio::runtime::Runtime;

pub type Answer = (StatusCode, String);

pub struct Request {
    pub uri: Uri,
    pub body: String,
    method: Method,
    node_address: String,
}

impl Request {
    pub fn is_submission(&self) -> bool {
        self.method == Method::POST
            && matches!(self.uri.path(), "/v1/payments" | "/v1/payments/batch" | "/v1/transactions")
    }

    /// The id of the payment or the first transaction that this request submits or asks about.
    pub fn find_id(&self, chain_id: &Hash) -> Option<PaymentId> {
        match self.uri.path() {
            "/v1/payments" => Some(from_str::<Payment>(&self.body).ok()?.compute_id(chain_id)),
            "/v1/transactions" => {
                let transactions: Vec<SignedTransaction> = from_str(&self.body).ok()?;
                Some(transactions.first()?.transaction.compute_id(chain_id))
            }
            path => path.strip_prefix("/v1/payments/")?.parse().ok(),
        }
    }

    pub async fn forward_to_node(self) -> Answer {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let url = format!("http://{}{}", self.node_address, self.uri);
        match client.request(self.method, url).body(self.body).send().await {
            Ok(response) => (response.status(), response.text().await.unwrap_or_default()),
            Err(error) => (StatusCode::BAD_GATEWAY, error.to_string()),
        }
    }
}

pub fn create_refusal(code: ErrorCode) -> Answer {
    let body = json!({ "error": { "code": code, "message": "" } });
    (StatusCode::from_u16(code.to_http_status()).unwrap(), body.to_string())
}

/// Replaces each field of the answer's JSON object that `fields` has too.
pub fn replace_fields((status, text): Answer, fields: Value) -> Answer {
    let mut body: Value = text.parse().unwrap_or_default();
    for (name, value) in fields.as_object().unwrap() {
        if let Some(field) = body.get_mut(name) {
            *field = value.clone();
        }
    }
    (status, body.to_string())
}

/// Serves until it is dropped.
pub struct Proxy {
    /// The `--node` flag with the proxy's address.
    pub node_flag: String,
    _runtime: Runtime,
}

impl Proxy {
    pub fn start<F: Future<Output = Answer> + Send + 'static>(
        node_address: &str,
        handle_request: impl FnOnce(Request) -> F + Clone + Send + Sync + 'static,
    ) -> Self {
        let (runtime, node_address) = (Runtime::new().unwrap(), node_address.to_owned());
        let router = Router::new().fallback(move |method: Method, uri: Uri, body: String| {
            handle_request(Request { uri, body, method, node_address })
        });
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let node_flag = format!("--node {}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { node_flag, _runtime: runtime }
    }
}
