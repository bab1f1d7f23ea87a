//! The HTTP exchanges with one upstream.

use std::{error::Error, time::Duration};

use reqwest::RequestBuilder;
use slotfin_chain::{MAX_FRAME_BYTES, SyncRequest, count_unpadded_bytes};
use slotfin_types::{Packet, Round, api::ErrorResponse};
use tokio::sync::Semaphore;

/// More than the chain's download windows hold.
const MAX_OPEN_REQUESTS: usize = 64;
/// Those and the poll.
pub(super) const SOCKETS_PER_UPSTREAM: usize = MAX_OPEN_REQUESTS + 1;
/// For the answers of one upstream: the largest, and the chain's window beside it.
const MAX_BUFFERED_BYTES: usize = 24 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The time for an exchange, without its `wait_ms`. The chain asks another upstream much earlier.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Below the default of the upstream's `api.header_timeout_ms`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Finds a dead HTTP/2 connection, which all requests would share.
const PING_INTERVAL: Duration = Duration::from_secs(4);

pub(super) struct Upstream {
    /// `reqwest` turns the credentials in it into an `Authorization` header.
    secret_url: String,
    http: reqwest::Client,
    open_requests: Semaphore,
    /// For the answers to those requests.
    answer_bytes: Semaphore,
}

/// The last cause, which has no URL.
fn describe_error(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
    causes.last().unwrap_or(&error).to_string()
}

/// Keeps no padding. Fails once the unfinished responses that share `budget` have used its permits,
/// one for each byte.
async fn fetch_frame(request: RequestBuilder, budget: &Semaphore) -> Result<Vec<u8>, String> {
    let mut response = request.send().await.map_err(describe_error)?;
    let refuse = |_| format!("the open responses have more than {MAX_BUFFERED_BYTES} bytes");
    let (mut frame, mut permits) = (Vec::new(), budget.try_acquire_many(0).map_err(refuse)?);
    let mut received_bytes = 0;
    while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
        received_bytes += chunk.len();
        if received_bytes > MAX_FRAME_BYTES {
            return Err(format!("the response has more than {MAX_FRAME_BYTES} bytes"));
        }
        let kept_bytes = chunk.len().min(count_unpadded_bytes(&frame).saturating_sub(frame.len()));
        permits.merge(budget.try_acquire_many(kept_bytes as u32).map_err(refuse)?);
        frame.extend_from_slice(&chunk[..kept_bytes]);
    }
    let status = response.status();
    if status.is_success() {
        return Ok(frame);
    }
    Err(match serde_json::from_slice(&frame) {
        Ok(ErrorResponse { error }) => {
            format!("HTTP status {status}: {:?}", format!("{:.200}", error.message))
        }
        Err(_) => format!("HTTP status {status}"),
    })
}

impl Upstream {
    pub fn new(secret_url: String) -> reqwest::Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(REQUEST_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_INTERVAL)
            .build()?;
        Ok(Self {
            secret_url,
            http,
            open_requests: Semaphore::new(MAX_OPEN_REQUESTS),
            answer_bytes: Semaphore::new(MAX_BUFFERED_BYTES),
        })
    }

    /// The frame of the upstream's report, once it has a proof after `round`, or after `wait`.
    /// If `accepts_candidate`, it may be that of a candidate instead.
    pub async fn fetch_report(
        &self,
        round: Round,
        wait: Duration,
        accepts_candidate: bool,
    ) -> Result<Vec<u8>, String> {
        let query = [("after_round", round.0), ("wait_ms", wait.as_millis() as u64)];
        let mut request = self.http.get(format!("{}/v1/finality", self.secret_url)).query(&query);
        if accepts_candidate {
            request = request.header("prefer", "candidate");
        }
        fetch_frame(request.timeout(wait + REQUEST_TIMEOUT), &Semaphore::new(MAX_BUFFERED_BYTES))
            .await
    }

    /// The answer to `request`, which `packet` encodes. Every failure is a refusal.
    pub async fn fetch_answer(&self, request: SyncRequest, packet: Packet) -> Packet {
        let exchange = async {
            let _permit = self.open_requests.try_acquire().map_err(|error| error.to_string())?;
            let post = self.http.post(format!("{}/v1/sync", self.secret_url)).body(packet.body);
            let answer = request.decode_answer(&fetch_frame(post, &self.answer_bytes).await?);
            answer.ok_or_else(|| "the response does not answer the request".to_owned())
        };
        exchange.await.unwrap_or_else(|cause| {
            tracing::debug!(?request, "a sync request failed: {cause}");
            request.create_refusal()
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt as _, AsyncWriteExt as _, BufReader},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn padding_takes_no_memory_and_bodies_share_one_budget() {
        const MIB: usize = 1 << 20;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (http, budget) =
            (reqwest::Client::builder().no_proxy().build().unwrap(), Semaphore::new(2 * MIB));
        for (body_bytes, frame_bytes, expected_error) in [
            (10, 8 * MIB, None),
            (3 * MIB, 4 * MIB, Some("the open responses")),
            (10, MAX_FRAME_BYTES + 1, Some("the response has more")),
        ] {
            let serve_frame = async {
                let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
                while !lines.next_line().await.unwrap().unwrap().is_empty() {}
                let head = format!(
                    "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {frame_bytes}\r\n\r\n"
                );
                let mut response = [head.as_bytes(), &(body_bytes as u32).to_le_bytes()].concat();
                response.resize(head.len() + frame_bytes, 0);
                let mut socket = lines.into_inner();
                tokio::spawn(async move { socket.write_all(&response).await });
            };
            let (result, ()) = tokio::join!(fetch_frame(http.get(&url), &budget), serve_frame);
            match expected_error {
                None => assert!(result.unwrap().len() < 2 * MIB),
                Some(expected) => assert!(result.unwrap_err().contains(expected)),
            }
            assert_eq!(budget.available_permits(), 2 * MIB);
        }
    }
}
