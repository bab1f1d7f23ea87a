//! A merchant's streams from node 0, the node with the slow clients.

use std::{
    collections::HashMap,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, ensure};
use slotfin_crypto::WalletKey;
use slotfin_types::{AccountKey, Height, PaymentId, api::BlockResponse};

use crate::Run;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const RESUME_PERIOD: Duration = Duration::from_secs(5);
/// A resumed stream must deliver this many old blocks within `RESUME_TIMEOUT`.
const RESUMED_BLOCK_COUNT: u64 = 10;
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Observations {
    /// The scheduled send times of the timed payments that the stream has not yet reported.
    pub send_times: HashMap<PaymentId, Instant>,
    latencies: Vec<Duration>,
    resume_durations: Vec<Duration>,
    failed_connection_count: usize,
}

fn compute_quantile(durations: &[Duration], fraction: f64) -> Duration {
    let mut sorted = durations.to_vec();
    sorted.sort_unstable();
    let rank = (sorted.len() as f64 * fraction).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

impl Observations {
    pub fn check_targets(&self, max_p99: Duration) -> anyhow::Result<()> {
        let (p99, missing_count) = (compute_quantile(&self.latencies, 0.99), self.send_times.len());
        ensure!(missing_count == 0, "{missing_count} timed payments were not finalized");
        ensure!(p99 <= max_p99, "p99 is {p99:?}, expected at most {max_p99:?}");
        Ok(())
    }
}

impl fmt::Display for Observations {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{} timed payments, {} pending, p50/p99/p99.9 {:.2?}; {} resumes, p50/max {:.2?}; {} failed connections",
            self.latencies.len(),
            self.send_times.len(),
            [0.5, 0.99, 0.999].map(|fraction| compute_quantile(&self.latencies, fraction)),
            self.resume_durations.len(),
            [0.5, 1.0].map(|fraction| compute_quantile(&self.resume_durations, fraction)),
            self.failed_connection_count,
        )
    }
}

pub fn get_merchant_account() -> AccountKey {
    WalletKey::derive_devnet(1).get_account()
}

async fn read_stream(
    run: &Run,
    next_height: &mut Height,
    end_height: Height,
) -> anyhow::Result<()> {
    let (api, account) = (&run.nodes[0].api_url, get_merchant_account());
    let url = format!("{api}/v1/events?recipient={account}&from_height={next_height}");
    // A client of its own makes this a new connection.
    let request = reqwest::Client::builder().no_proxy().build()?.get(url);
    let (mut response, mut buffer) = (request.send().await?.error_for_status()?, String::new());
    while *next_height < end_height {
        let Some(line_end) = buffer.find('\n') else {
            buffer += str::from_utf8(&response.chunk().await?.context("the stream ended")?)?;
            continue;
        };
        let line = String::from_iter(buffer.drain(..=line_end));
        let Some(data) = line.strip_prefix("data: ") else { continue };
        let block: BlockResponse = serde_json::from_str(data)?;
        ensure!(block.height == *next_height, "height is {}, expected {next_height}", block.height);
        *next_height = block.height + 1;
        let Observations { send_times, latencies, .. } = &mut *run.merchant.lock();
        let times =
            block.payments.iter().flatten().filter_map(|payment| send_times.remove(&payment.id));
        latencies.extend(times.map(|time| time.elapsed()));
    }
    Ok(())
}

async fn read_blocks(run: &Run, mut next_height: Height, end_height: Height) {
    while read_stream(run, &mut next_height, end_height).await.is_err() {
        run.merchant.lock().failed_connection_count += 1;
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

pub async fn follow_payments(run: Arc<Run>) {
    read_blocks(&run, Height(0), Height(u64::MAX)).await;
}

pub async fn resume_old_streams(run: Arc<Run>) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(RESUME_PERIOD).await;
        let (tip_height, start) = (run.fetch_status().await?.finalized.height, Instant::now());
        let blocks = read_blocks(&run, tip_height - RESUMED_BLOCK_COUNT, tip_height);
        tokio::time::timeout(RESUME_TIMEOUT, blocks).await.context("a stream did not resume")?;
        run.merchant.lock().resume_durations.push(start.elapsed());
    }
}
