//! Measures the acknowledgement latency of single-payment POSTs into one node of a running devnet
//! with 100,000 wallets or more. Its own load must have no double spends, which empty those wallets.
//!
//! The load is open-loop: arrivals are a Poisson process, a request that finds no idle connection
//! opens one, and latency runs from the scheduled send. Each answer must be a 202 with the
//! payment's id, and each payment must then be finalized.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, ensure};
use clap::Parser;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use parking_lot::Mutex;
use rand::Rng as _;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use slotfin_crypto::WalletKey;
use slotfin_types::{
    PaymentId,
    api::{PaymentResponse, PaymentStatus, StatusResponse},
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};

const WALLET_COUNT: u64 = 100_000;
const EXPIRY_SLOTS: u32 = 40;
const INITIAL_CONNECTION_COUNT: usize = 512;
const CONCURRENT_STATUS_QUERIES: usize = 64;

#[derive(Parser)]
struct Args {
    /// The API address of the node, such as 127.0.0.1:8100
    address: SocketAddr,
    /// Requests per second
    #[arg(long, default_value_t = 9_000, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    tps: u32,
    /// The duration of the load
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=120))]
    duration_s: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

struct Submission {
    send_offset: Duration,
    id: PaymentId,
    request: String,
}

/// Sends pre-encoded requests, so that the client's one thread stays mostly idle.
struct ConnectionPool {
    address: SocketAddr,
    /// Used in FIFO order, so that none reaches the node's idle timeout.
    idle_connections: Mutex<VecDeque<TcpStream>>,
}

impl ConnectionPool {
    async fn open_connection(&self) -> anyhow::Result<TcpStream> {
        let result = TcpStream::connect(self.address).await;
        let connection = result.with_context(|| format!("cannot connect to {}", self.address))?;
        connection.set_nodelay(true)?;
        Ok(connection)
    }

    async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: &str,
        expected_code: u16,
    ) -> anyhow::Result<T> {
        let idle_connection = self.idle_connections.lock().pop_front();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => self.open_connection().await?,
        };
        connection.write_all(request.as_bytes()).await?;
        let mut bytes = Vec::with_capacity(1_024);
        loop {
            ensure!(connection.read_buf(&mut bytes).await? > 0, "the node closed a connection");
            if let Some((code, body)) = parse_response(&bytes)? {
                ensure!(
                    code == expected_code,
                    "status is {code}, expected {expected_code}: {body}"
                );
                self.idle_connections.lock().push_back(connection);
                return Ok(serde_json::from_str(body)?);
            }
        }
    }
}

fn encode_request(method: &str, path: &str, body: &str) -> String {
    let length = body.len();
    format!("{method} {path} HTTP/1.1\r\nhost: devnet\r\ncontent-length: {length}\r\n\r\n{body}")
}

/// The status code and the body; `None` if `bytes` is incomplete.
fn parse_response(bytes: &[u8]) -> anyhow::Result<Option<(u16, &str)>> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(bytes)? else { return Ok(None) };
    let header = response.headers.iter().find(|header| header.name == "content-length");
    let length: usize = str::from_utf8(header.context("no content-length")?.value)?.parse()?;
    let body = bytes[head_length..].get(..length).map(str::from_utf8).transpose()?;
    Ok(response.code.zip(body))
}

/// Senders are uniform. Recipients are log-uniform, which is Zipf's law with exponent 1.
fn sign_submissions(args: &Args, status: &StatusResponse) -> Vec<Submission> {
    let wallets: Vec<_> = (0..WALLET_COUNT).into_par_iter().map(WalletKey::derive_devnet).collect();
    let (chain_id, expiry_slot) = (&status.chain_id, status.current_slot.0 as u32 + EXPIRY_SLOTS);
    let sign_submission = |_| {
        let mut rng = rand::rng();
        let sender = &wallets[rng.random_range(0..wallets.len())];
        let recipient =
            wallets[(WALLET_COUNT as f64).powf(rng.random()) as usize - 1].get_account();
        let reference = slotfin_types::Reference(rng.random());
        let payment = sender.sign_payment(chain_id, recipient, 1, expiry_slot, reference);
        Submission {
            send_offset: Duration::from_secs(args.duration_s.into()).mul_f64(rng.random()),
            id: payment.compute_id(chain_id),
            request: encode_request(
                "POST",
                "/v1/payments",
                &serde_json::json!(payment).to_string(),
            ),
        }
    };
    let mut submissions: Vec<_> =
        (0..args.tps * args.duration_s).into_par_iter().map(sign_submission).collect();
    submissions.sort_unstable_by_key(|submission| submission.send_offset);
    submissions
}

/// The times from each scheduled send to the actual send, and to the acknowledgement.
async fn send_submissions(
    pool: &Arc<ConnectionPool>,
    submissions: Vec<Submission>,
) -> anyhow::Result<(Vec<Duration>, Vec<Duration>)> {
    let (start, mut tasks) = (Instant::now(), Vec::with_capacity(submissions.len()));
    for Submission { send_offset, id, request } in submissions {
        let (pool, send_time) = (pool.clone(), start + send_offset);
        tokio::time::sleep_until(send_time.into()).await;
        tasks.push(tokio::spawn(async move {
            let send_delay = send_time.elapsed();
            let response: PaymentResponse = pool.fetch_json(&request, 202).await?;
            let expected = PaymentResponse::without_block(id, PaymentStatus::Pending);
            ensure!(response == expected, "response is {response:?}, expected {expected:?}");
            Ok((send_delay, send_time.elapsed()))
        }));
    }
    stream::iter(tasks).then(|task| async { task.await? }).try_collect().await
}

async fn check_finalized(pool: &ConnectionPool, id: PaymentId) -> anyhow::Result<()> {
    let request = encode_request("GET", &format!("/v1/payments/{id}?wait_ms=30000"), "");
    let PaymentResponse { status, .. } = pool.fetch_json(&request, 200).await?;
    ensure!(status == PaymentStatus::Finalized, "id {id} is {status:?}, expected Finalized");
    Ok(())
}

fn print_percentiles(name: &str, mut durations: Vec<Duration>) {
    durations.sort_unstable();
    let [p50, p90, p99, p999, max] = [500, 900, 990, 999, 1_000].map(|permille| {
        durations[(durations.len() * permille).div_ceil(1_000) - 1].as_secs_f64() * 1e3
    });
    println!("{name}, ms: p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1}");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let pool =
        Arc::new(ConnectionPool { address: args.address, idle_connections: Mutex::default() });
    let status = pool.fetch_json(&encode_request("GET", "/v1/status", ""), 200).await?;
    let submissions = sign_submissions(&args, &status);
    let ids: Vec<_> = submissions.iter().map(|submission| submission.id).collect();
    let connections = stream::iter(0..INITIAL_CONNECTION_COUNT).then(|_| pool.open_connection());
    *pool.idle_connections.lock() = connections.try_collect().await?;

    let (send_delays, latencies) = send_submissions(&pool, submissions).await?;
    let checks = stream::iter(&ids).map(|id| check_finalized(&pool, *id));
    checks.buffer_unordered(CONCURRENT_STATUS_QUERIES).try_collect::<()>().await?;
    println!("{} payments at {} tx/s, all acknowledged and finalized", ids.len(), args.tps);
    print_percentiles("send delay", send_delays);
    print_percentiles("acknowledgement", latencies);
    Ok(())
}
