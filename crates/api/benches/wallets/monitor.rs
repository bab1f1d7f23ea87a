//! Probes the node's own address as an orchestrator and Prometheus do, each time on a new connection.

use std::time::Duration;

use serde_json::Value;
use tokio::time::{Instant, interval};

use crate::{
    Run,
    http::{choose_client, fetch_json},
};

pub const POLL_PERIOD: Duration = Duration::from_millis(230);
const PEAK_METRICS: [&str; 4] = [
    "slotfin_http_waits",
    "slotfin_http_connections",
    "slotfin_http_request_bytes",
    "process_resident_memory_bytes",
];

async fn probe_route(run: &Run, path: &str) -> Value {
    let start = Instant::now();
    let result = fetch_json(run.args.node, choose_client(), path, &[], 5).await;
    let mut report = run.report.lock();
    report.count_result(path, &result);
    report.add_latency(path, result.is_ok().then(|| start.elapsed()));
    result.unwrap_or_default()
}

async fn sample_node(run: &Run) {
    let (_, _, metrics, slots) = tokio::join!(
        probe_route(run, "/health/serving"),
        probe_route(run, "/health/live"),
        probe_route(run, "/metrics"),
        fetch_json::<Value>(run.args.node, choose_client(), "/v1/slots", &[], 5),
    );
    let mut report = run.report.lock();
    let samples = metrics.as_str().unwrap_or_default().lines().filter_map(|line| {
        line.split_once(' ').and_then(|(name, value)| Some((name, value.parse::<f64>().ok()?)))
    });
    for (name, value) in samples {
        if name == "process_cpu_seconds_total" {
            report.node_cpu_s = value;
        } else if PEAK_METRICS.contains(&name) {
            let peak = report.peaks.entry(name.to_owned()).or_default();
            *peak = value.max(*peak);
        }
    }
    for record in slots.unwrap_or_default()["slots"].as_array().into_iter().flatten() {
        let slot = record["slot"].as_u64().map(|slot| slot as u32);
        report.finalized_ms.extend(slot.zip(record["finalized_ms"].as_u64()));
    }
}

pub async fn watch_node(run: &'static Run) {
    let mut interval = interval(POLL_PERIOD);
    loop {
        interval.tick().await;
        tokio::spawn(sample_node(run));
    }
}
