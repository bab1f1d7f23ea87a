//! Fetches receipts of the newest block from one node of a running devnet, and verifies each.
//!
//! After a phase without receipts, one client sends requests at a fixed rate, and each latency
//! counts from the request's scheduled time. Then that client sends as many as it can, while a
//! second one, with another address, sends 100 a second. A remote node must list this machine in
//! `api.trusted_proxies`.

use std::{net::IpAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context as _, ensure};
use clap::Parser;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use rand::seq::IndexedRandom as _;
use reqwest::header::HeaderName;
use serde::de::DeserializeOwned;
use slotfin_client::{EventParser, ReceiptVerifier};
use slotfin_types::{ChainSpec, PaymentId, Receipt, api::StatusResponse};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

const CONNECTION_COUNT: usize = 256;
const PHASE_DURATION: Duration = Duration::from_secs(20);

#[derive(Parser)]
struct Args {
    /// The node, such as http://127.0.0.1:8100
    url: String,
    /// The devnet's genesis.json
    genesis_file: PathBuf,
    /// Receipts a second
    #[arg(long, default_value_t = 9_000)]
    rate: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone)]
struct ReceiptClient {
    http: reqwest::Client,
    url: Arc<str>,
    verifier: Arc<ReceiptVerifier>,
    newest_ids: watch::Receiver<Vec<PaymentId>>,
}

impl ReceiptClient {
    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        Ok(self
            .http
            .get(format!("{}{path}", self.url))
            .send()
            .await?
            .error_for_status()?
            .json()
            .await?)
    }

    async fn read_node_cpu_seconds(&self) -> anyhow::Result<f64> {
        let text = self.http.get(format!("{}/metrics", self.url)).send().await?.text().await?;
        let value = text.lines().find_map(|line| line.strip_prefix("process_cpu_seconds_total "));
        Ok(value.context("no CPU metric")?.parse()?)
    }

    async fn check_receipt(self, scheduled_time: Instant) -> anyhow::Result<Duration> {
        let id = *self.newest_ids.borrow().choose(&mut rand::rng()).context("no payments")?;
        let receipt: Receipt = self.get_json(&format!("/v1/payments/{id}/receipt")).await?;
        let latency = scheduled_time.elapsed();
        self.verifier.verify_paid(&receipt)?;
        ensure!(receipt.id == id);
        Ok(latency)
    }

    /// Without a `rate`, each connection sends its next request as soon as it has an answer.
    async fn run_load(&self, name: &str, rate: Option<u32>) -> anyhow::Result<()> {
        let start = Instant::now();
        let mut latencies: Vec<_> = stream::iter(0..)
            .map(|index| {
                rate.map_or_else(Instant::now, |rate| start + Duration::from_secs(index) / rate)
            })
            .take_while(|time| std::future::ready(*time < start + PHASE_DURATION))
            .map(async |time| {
                if time > Instant::now() {
                    sleep_until(time).await;
                }
                tokio::spawn(self.clone().check_receipt(time)).await?
            })
            .buffer_unordered(CONNECTION_COUNT)
            .try_collect()
            .await?;
        let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
        latencies.sort();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("receipts, {name}: {rate:.0} a second, p50 {p50:.1?}, p99 {p99:.1?}");
        Ok(())
    }

    async fn report_finality(&self) -> anyhow::Result<()> {
        let status: StatusResponse = self.get_json("/v1/status").await?;
        let records: serde_json::Value = self.get_json("/v1/slots").await?;
        let slots = (status.current_slot - 4).0..status.current_slot.0;
        let times: Vec<_> = (records["slots"].as_array().context("no slots")?.iter())
            .filter(|record| record["slot"].as_u64().is_some_and(|slot| slots.contains(&slot)))
            .map(|record| record["finalized_ms"].to_string())
            .collect();
        let payment_count = self.newest_ids.borrow().len();
        let cpu_seconds = self.read_node_cpu_seconds().await?;
        println!("  node CPU so far: {cpu_seconds} s; last block: {payment_count} payments");
        println!("  finalized_ms of the last slots: {}", times.join(", "));
        Ok(())
    }
}

/// Publishes the finalized ids of each new block that has any.
async fn follow_ids(
    mut events: reqwest::Response,
    sender: watch::Sender<Vec<PaymentId>>,
) -> anyhow::Result<()> {
    let mut parser = EventParser::default();
    while let Some(mut chunk) = events.chunk().await? {
        while let Some(block) = tokio::task::block_in_place(|| parser.parse_block(&mut chunk))? {
            let paid = block.payments.iter().flatten().filter(|payment| payment.reason.is_none());
            let ids: Vec<_> = paid.map(|payment| payment.id).collect();
            if !ids.is_empty() {
                sender.send(ids)?;
            }
        }
    }
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let spec = ChainSpec::from_json(&std::fs::read_to_string(&args.genesis_file)?)?;
    let create_http = |host| {
        let address = IpAddr::from([127, 0, 0, host]);
        let header = (HeaderName::from_static("x-forwarded-for"), address.to_string().parse()?);
        let builder = reqwest::Client::builder()
            .no_proxy()
            .local_address(args.url.contains("//127.").then_some(address));
        anyhow::Ok(builder.default_headers([header].into_iter().collect()).build()?)
    };
    let (http, verifier) = (create_http(1)?, Arc::new(ReceiptVerifier::new(spec)?));
    let (sender, mut newest_ids) = watch::channel(Vec::new());
    tokio::spawn(follow_ids(http.get(format!("{}/v1/events", args.url)).send().await?, sender));
    newest_ids.changed().await?;
    let client = ReceiptClient { http, url: args.url.as_str().into(), verifier, newest_ids };
    let second_client = ReceiptClient { http: create_http(2)?, ..client.clone() };

    println!("no receipts");
    sleep(PHASE_DURATION).await;
    client.report_finality().await?;
    client.run_load("fixed rate", Some(args.rate)).await?;
    client.report_finality().await?;
    tokio::try_join!(
        client.run_load("unlimited", None),
        second_client.run_load("beside the unlimited client", Some(100))
    )?;
    client.report_finality().await
}
