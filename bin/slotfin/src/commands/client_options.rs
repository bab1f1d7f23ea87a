//! The options by which the wallet commands reach nodes and wait for a payment.

use std::time::Duration;

use slotfin_client::{Client, ClientOptions, SubmitError};
use slotfin_types::{
    Hash, PaymentId,
    api::{PaymentResponse, PaymentStatus},
};

/// Twice the lifetime of a payment.
const DEFAULT_TIMEOUT_SLOTS: u32 = 30;

/// The nodes to ask.
#[derive(clap::Args)]
pub struct NodeOptions {
    /// A node's API; repeat it, or separate URLs with commas, for failover
    #[arg(
        long = "node",
        env = "SLOTFIN_NODES",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:8100"
    )]
    urls: Vec<String>,
    /// Use nodes of this chain only [default: the chain of the first node that answers; a command that
    /// signs refuses another one than its sender last used]
    #[arg(long, env = "SLOTFIN_CHAIN_ID", value_name = "HEX")]
    pub chain_id: Option<Hash>,
    /// Stop retrying a request after this many seconds
    #[arg(long, value_name = "S", default_value_t = 10)]
    retry_timeout_s: u32,
}

impl NodeOptions {
    /// Runs `command` to completion with a client of the nodes.
    pub fn run_with_client<T>(
        &self,
        command: impl AsyncFnOnce(Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let options = ClientOptions {
            chain_id: self.chain_id,
            retry_timeout: Duration::from_secs(self.retry_timeout_s.into()),
            ..ClientOptions::default()
        };
        let client = Client::new(&self.urls, options)?;
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(command(client))
    }

    /// Uses only nodes of the chain `expected`.
    pub fn require_chain(&mut self, expected: Hash) -> anyhow::Result<()> {
        let actual = *self.chain_id.get_or_insert(expected);
        anyhow::ensure!(actual == expected, "--chain-id is {actual}, expected {expected}");
        Ok(())
    }

    /// The options of each node by itself. A question about a node must not fail over to another.
    pub fn split_nodes(&self) -> Vec<Self> {
        self.urls.iter().map(|url| Self { urls: vec![url.clone()], ..*self }).collect()
    }
}

/// How long to wait for a terminal status.
#[derive(clap::Args)]
pub struct TimeoutOption {
    /// Stop waiting after this many seconds without a finalized payment, with exit code 3 [default: 30 slots]
    #[arg(long, value_name = "S")]
    timeout_s: Option<u32>,
}

impl TimeoutOption {
    /// `None` for the default.
    pub fn get_timeout(&self) -> Option<Duration> {
        self.timeout_s.map(|seconds| Duration::from_secs(seconds.into()))
    }

    /// Sleeps for the timeout, and returns the message that reports it.
    async fn wait_for_timeout(&self, client: &Client) -> String {
        let start = tokio::time::Instant::now();
        loop {
            // The client learns the slot duration with its first answer.
            let default_timeout = client.get_slot_duration() * DEFAULT_TIMEOUT_SLOTS;
            let timeout = self.get_timeout().unwrap_or(default_timeout);
            match timeout.checked_sub(start.elapsed()) {
                Some(remaining) => {
                    tokio::time::sleep(remaining.min(client.get_slot_duration())).await
                }
                None => return format!("no terminal status within {} s", timeout.as_secs()),
            }
        }
    }

    /// The result of `status`, or the status `unknown` after the timeout.
    pub async fn apply_timeout<E>(
        &self,
        client: &Client,
        id: PaymentId,
        status: impl Future<Output = Result<PaymentResponse, E>>,
    ) -> Result<PaymentResponse, E> {
        tokio::select! {
            result = status => result,
            message = self.wait_for_timeout(client) => Ok(report_undecided(id, message)),
        }
    }
}

/// Warns that `cause` left the payment's outcome open, and returns the status `unknown`.
pub fn report_undecided(id: PaymentId, cause: impl std::fmt::Display) -> PaymentResponse {
    eprintln!(
        "warning: {cause}\nThe payment may still be finalized, or already is. Before you pay again, run: slotfin status {id} --wait"
    );
    PaymentResponse::without_block(id, PaymentStatus::Unknown)
}

/// `response`, or the status `unknown` if it is `finalized` and the other nodes of `--node` dispute it.
/// The client has already cross-checked any other terminal status.
pub async fn cross_check_status(client: &Client, response: PaymentResponse) -> PaymentResponse {
    if response.status != PaymentStatus::Finalized {
        return response;
    }
    (client.cross_check_status(response).await)
        .unwrap_or_else(|cause| report_undecided(response.id, cause))
}

/// [`cross_check_status`] for the result of a submission.
pub async fn cross_check_result(
    client: &Client,
    result: Result<PaymentResponse, SubmitError>,
) -> Result<PaymentResponse, SubmitError> {
    Ok(cross_check_status(client, result?).await)
}
