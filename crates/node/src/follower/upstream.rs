//! The HTTP exchanges with one upstream.

use std::{error::Error, time::Duration};

use parking_lot::Mutex;
use reqwest::RequestBuilder;
use slotfin_chain::{MAX_FRAME_BYTES, SyncRequest, count_unpadded_bytes};
use slotfin_types::{
    Packet, Round, UnixMs,
    api::{ErrorResponse, TIME_HEADER},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout},
};

/// More than the chain's download windows hold.
const MAX_OPEN_REQUESTS: usize = 64;
/// Those, the poll and the probe.
pub(super) const SOCKETS_PER_UPSTREAM: usize = MAX_OPEN_REQUESTS + 2;
/// For the answers of one upstream: the largest, and the chain's window beside it.
const MAX_BUFFERED_BYTES: usize = 24 << 20;
const MAX_STATUS_BYTES: usize = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The time for an exchange, without its `wait_ms`. The chain asks another upstream much earlier.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Below the default of the upstream's `api.header_timeout_ms`.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Finds a dead HTTP/2 connection, which all requests would share.
const PING_INTERVAL: Duration = Duration::from_secs(4);
/// During a waiting poll, an upstream is probed once it has sent nothing for this long.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// It is down if it then sends nothing for this long. Waits end a slot later.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A host that has rebooted resets the connection of a waiting poll only once it gets a segment.
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Lets a connection outlast `REQUEST_TIMEOUT` without an acknowledgement.
const TCP_KEEPALIVE_RETRY_COUNT: u32 = 20;

/// A successful response.
#[derive(Debug)]
pub(super) struct Answer {
    pub frame: Vec<u8>,
    /// The upstream's clock, which only a report has.
    pub time_ms: Option<UnixMs>,
}

pub(super) struct Upstream {
    /// `reqwest` turns the credentials in it into an `Authorization` header.
    secret_url: String,
    http: reqwest::Client,
    open_requests: Semaphore,
    /// For the answers to those requests.
    answer_bytes: Semaphore,
    /// When the last bytes of any response arrived.
    receive_time: Mutex<Instant>,
}

/// The last cause, which has no URL.
fn describe_error(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
    causes.last().unwrap_or(&error).to_string()
}

/// Keeps no padding. Fails once the unfinished responses that share `budget` have used its permits,
/// one for each byte. Sets `receive_time` with each chunk.
async fn fetch_frame(
    request: RequestBuilder,
    budget: &Semaphore,
    receive_time: &Mutex<Instant>,
) -> Result<Answer, String> {
    let mut response = request.send().await.map_err(describe_error)?;
    let refuse = |_| format!("the open responses have more than {MAX_BUFFERED_BYTES} bytes");
    let (mut frame, mut permits) = (Vec::new(), budget.try_acquire_many(0).map_err(refuse)?);
    let mut received_bytes = 0;
    while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
        *receive_time.lock() = Instant::now();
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
        let time_ms =
            response.headers().get(TIME_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        return Ok(Answer { frame, time_ms });
    }
    Err(match serde_json::from_slice(&frame) {
        Ok(ErrorResponse { error }) => {
            format!("HTTP status {status}: {:?}", format!("{:.200}", error.message))
        }
        Err(_) => format!("HTTP status {status}"),
    })
}

/// Returns once a `probe` gets no response, and `receive_time` does not advance meanwhile: on a
/// slow link, the response can queue behind others.
async fn wait_for_silence<F: Future>(receive_time: &Mutex<Instant>, probe: impl Fn() -> F) {
    let mut probe_end_time = Instant::now();
    loop {
        let idle_start_time = probe_end_time.max(*receive_time.lock());
        sleep_until(idle_start_time + PROBE_INTERVAL).await;
        let is_idle = || *receive_time.lock() <= idle_start_time;
        if is_idle() {
            if timeout(PROBE_TIMEOUT, probe()).await.is_err() && is_idle() {
                return;
            }
            probe_end_time = Instant::now();
        }
    }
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
            .tcp_keepalive(TCP_KEEPALIVE_INTERVAL)
            .tcp_keepalive_interval(TCP_KEEPALIVE_INTERVAL)
            .tcp_keepalive_retries(TCP_KEEPALIVE_RETRY_COUNT)
            .build()?;
        Ok(Self {
            secret_url,
            http,
            open_requests: Semaphore::new(MAX_OPEN_REQUESTS),
            answer_bytes: Semaphore::new(MAX_BUFFERED_BYTES),
            receive_time: Mutex::new(Instant::now()),
        })
    }

    /// The frame of the upstream's report, once it has a proof after `round`, or after `wait`.
    /// If `accepts_candidate`, it may be that of a candidate instead. A wait also ends if the upstream
    /// falls silent, which closes no socket.
    pub async fn fetch_report(
        &self,
        round: Round,
        wait: Duration,
        accepts_candidate: bool,
    ) -> Result<Answer, String> {
        let query = [("after_round", round.0), ("wait_ms", wait.as_millis() as u64)];
        let mut request = self.http.get(format!("{}/v1/finality", self.secret_url)).query(&query);
        if accepts_candidate {
            request = request.header("prefer", "candidate");
        }
        let (request, budget) =
            (request.timeout(wait + REQUEST_TIMEOUT), Semaphore::new(MAX_BUFFERED_BYTES));
        // Any status shows that the upstream runs. The route has no queue.
        let probe = || self.http.head(format!("{}/health/live", self.secret_url)).send();
        tokio::select! {
            biased;
            answer = fetch_frame(request, &budget, &self.receive_time) => answer,
            () = wait_for_silence(&self.receive_time, probe), if !wait.is_zero() => {
                Err(format!("no response to a probe within {PROBE_TIMEOUT:?}"))
            }
        }
    }

    /// The upstream's clock from its status, for an earlier release, whose reports have no time.
    /// `None` if a proxy does not expose the route.
    pub async fn fetch_time(&self) -> Result<Option<UnixMs>, String> {
        #[derive(serde::Deserialize)]
        struct Status {
            time_ms: UnixMs,
        }
        let request = self.http.get(format!("{}/v1/status", self.secret_url));
        let mut response = request.send().await.map_err(describe_error)?;
        if matches!(response.status().as_u16(), 401 | 403 | 404) {
            return Ok(None);
        }
        response.error_for_status_ref().map_err(describe_error)?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(describe_error)? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_STATUS_BYTES {
                return Err(format!("the status has more than {MAX_STATUS_BYTES} bytes"));
            }
        }
        let status: Status = serde_json::from_slice(&body).map_err(|error| error.to_string())?;
        Ok(Some(status.time_ms))
    }

    /// The answer to `request`, which `packet` encodes. `None` if the exchange fails.
    pub async fn fetch_answer(&self, request: SyncRequest, packet: Packet) -> Option<Packet> {
        let exchange = async {
            let _permit = self.open_requests.try_acquire().map_err(|error| error.to_string())?;
            let post = self.http.post(format!("{}/v1/sync", self.secret_url)).body(packet.body);
            let answer = fetch_frame(post, &self.answer_bytes, &self.receive_time).await?;
            request
                .decode_answer(&answer.frame)
                .ok_or_else(|| "the response does not answer the request".to_owned())
        };
        exchange
            .await
            .inspect_err(|cause| tracing::debug!(?request, "a sync request failed: {cause}"))
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt as _, AsyncWriteExt as _, BufReader},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upstream_is_silent_2_s_after_its_last_probe_response_or_bytes() {
        for (probe_duration_s, data_duration_s, expected_s) in [(10, 0, 12), (0, 20, 22)] {
            let start = Instant::now();
            let receive_time = Mutex::new(start);
            let probe = async || {
                if start.elapsed() > Duration::from_secs(probe_duration_s) {
                    std::future::pending().await
                }
            };
            let receive_data = async {
                for second in 1..=data_duration_s {
                    sleep_until(start + Duration::from_secs(second)).await;
                    *receive_time.lock() = Instant::now();
                }
            };
            tokio::join!(wait_for_silence(&receive_time, probe), receive_data);
            assert_eq!(start.elapsed().as_secs(), expected_s);
        }
    }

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
            let receive_time = Mutex::new(Instant::now());
            let (result, ()) =
                tokio::join!(fetch_frame(http.get(&url), &budget, &receive_time), serve_frame);
            match expected_error {
                None => assert!(result.unwrap().frame.len() < 2 * MIB),
                Some(expected) => assert!(result.unwrap_err().contains(expected)),
            }
            assert_eq!(budget.available_permits(), 2 * MIB);
        }
    }
}
