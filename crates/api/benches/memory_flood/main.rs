//! Measures the memory of a running devnet while one wallet pays new accounts with the longest
//! expiry, and node 0 has stalled streams, unfinished headers and slow readers of old blocks.
//! Payments between existing accounts and a merchant's stream run beside them.

mod merchant;
mod payments;
mod slow_clients;

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, ensure};
use clap::Parser;
use parking_lot::Mutex;
use serde::Deserialize;
use slotfin_types::api::StatusResponse;
use tokio::task::JoinSet;

use slow_clients::StallKind;

const MAX_MEMORY_MIB: u64 = 1_024;
const MAX_P99: Duration = Duration::from_secs(8);
const REPORT_PERIOD_S: u64 = 30;
/// The time for the last payments to be finalized.
const DRAIN_DURATION: Duration = Duration::from_secs(20);

#[derive(Parser)]
struct Args {
    /// The devnet.json of a devnet on this machine with 100,000 wallets or more and no load
    manifest: PathBuf,
    /// The duration of the load
    #[arg(long, default_value_t = 1_200)]
    duration_s: u64,
    /// Only holds stalled connections. Each kind has a process, because of the open-file limit
    #[arg(long, hide = true)]
    stall: Option<StallKind>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    api_url: String,
    pid: u32,
}

impl Node {
    fn get_address(&self) -> anyhow::Result<SocketAddr> {
        let address: SocketAddr = self.api_url.trim_start_matches("http://").parse()?;
        ensure!(address.ip().is_loopback(), "api_url is {address}, expected a loopback address");
        Ok(address)
    }

    /// `field` is `VmRSS` for the resident memory, or `VmHWM` for its peak.
    fn read_memory_mib(&self, field: &str) -> anyhow::Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let line = status.lines().find(|line| line.starts_with(field));
        let value = line.and_then(|line| line.split_whitespace().nth(1));
        Ok(value.with_context(|| format!("process {} has exited", self.pid))?.parse::<u64>()? >> 10)
    }
}

/// What all tasks share.
struct Run {
    nodes: Vec<Node>,
    client: reqwest::Client,
    payments: Mutex<payments::Totals>,
    merchant: Mutex<merchant::Observations>,
}

impl Run {
    /// Asks the last node, which has no slow clients.
    async fn fetch_route(&self, path: &str) -> anyhow::Result<reqwest::Response> {
        let url = format!("{}{path}", self.nodes[self.nodes.len() - 1].api_url);
        Ok(self.client.get(url).send().await?.error_for_status()?)
    }

    async fn fetch_status(&self) -> anyhow::Result<StatusResponse> {
        Ok(self.fetch_route("/v1/status").await?.json().await?)
    }

    fn read_memory_mib(&self, field: &str) -> anyhow::Result<Vec<u64>> {
        self.nodes.iter().map(|node| node.read_memory_mib(field)).collect()
    }

    async fn print_progress(&self, elapsed_s: u64) -> anyhow::Result<()> {
        let metrics = self.fetch_route("/metrics").await?.text().await?;
        let [accounts, ids] = ["slotfin_state_accounts ", "slotfin_state_unexpired_ids "]
            .map(|name| metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("?"));
        let (resident, peak) = (self.read_memory_mib("VmRSS")?, self.read_memory_mib("VmHWM")?);
        println!(
            "{elapsed_s} s: MiB {resident:?}, peak {peak:?}, {accounts} accounts, {ids} ids\n  {:?}\n  {}",
            self.payments.lock(),
            self.merchant.lock(),
        );
        Ok(())
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let Manifest { nodes } = serde_json::from_slice(&std::fs::read(&args.manifest)?)?;
    let addresses = nodes.iter().map(Node::get_address).collect::<anyhow::Result<Vec<_>>>()?;
    if let Some(kind) = args.stall {
        slow_clients::hold_connections(addresses[0], kind).await;
        return Ok(());
    }
    let spawn_process = |kind| {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.arg(&args.manifest).args(["--stall", kind]).kill_on_drop(true).spawn()
    };
    let _stalled_clients = [spawn_process("streams")?, spawn_process("headers")?];
    let client = reqwest::Client::builder().no_proxy().build()?;
    let run =
        Arc::new(Run { nodes, client, payments: Mutex::default(), merchant: Mutex::default() });
    let mut load = JoinSet::new();
    load.spawn(payments::send_flood(run.clone()));
    load.spawn(payments::send_ordinary_payments(run.clone()));
    load.spawn(slow_clients::read_old_blocks(run.clone(), addresses[0]));
    load.spawn(merchant::resume_old_streams(run.clone()));
    tokio::spawn(merchant::follow_payments(run.clone()));

    let start = Instant::now();
    for _ in 0..args.duration_s.div_ceil(REPORT_PERIOD_S) {
        tokio::time::sleep(Duration::from_secs(REPORT_PERIOD_S)).await;
        load.try_join_next().transpose()?.transpose()?;
        run.print_progress(start.elapsed().as_secs()).await?;
    }
    load.shutdown().await;
    tokio::time::sleep(DRAIN_DURATION).await;
    run.print_progress(start.elapsed().as_secs()).await?;

    let peak_mib = run.read_memory_mib("VmHWM")?.into_iter().max().unwrap_or(0);
    ensure!(
        peak_mib <= MAX_MEMORY_MIB,
        "peak memory is {peak_mib} MiB, expected at most {MAX_MEMORY_MIB}"
    );
    run.merchant.lock().check_targets(MAX_P99)
}
