//! Samples what the nodes say about themselves: resource use, slot timings and proving jobs.
//! These feed the report's measures, and none of the checks.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde::Deserialize;
use slotfin_types::{NodeIndex, Slot};

use super::{
    NodeSet, Session,
    nodes::{REQUEST_TIMEOUT, send_request},
};
use crate::{
    history::SlotSample,
    records::{LongestJob, Observation, UsageSample},
    runtime::{create_interval, read_clock_ms, sleep_until},
};

const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MIN_STALL_MS: u64 = 100;
const USAGE_INTERVAL_MS: u64 = 1_000;
/// The shortest slot, so that the last record is sampled in the shortest drain phase.
const SLOT_RECORD_INTERVAL_MS: u64 = *slotfin_types::Timing::SLOT_MS_RANGE.start();

/// The body of `GET /v1/slots`.
#[derive(Deserialize)]
pub(crate) struct SlotsResponse<T> {
    pub(crate) slots: Vec<T>,
}

#[derive(Deserialize)]
struct AggregationResponse {
    counters: LongestJob,
}

/// The sum of all series of the Prometheus metric `name`.
fn sum_metric(text: &str, name: &str) -> f64 {
    let series = text.lines().filter_map(|line| line.strip_prefix(name));
    let values = series.filter(|rest| rest.starts_with([' ', '{']));
    values.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

/// Records when a timer of the calling runtime is late during the load, as its requests then are.
pub(super) async fn record_stalls(session: Arc<Session>) {
    sleep_until(session.run.start_ms).await;
    while read_clock_ms() < session.run.get_load_end_ms() {
        let due_time = Instant::now() + STALL_PROBE_INTERVAL;
        tokio::time::sleep_until(due_time.into()).await;
        if let delay_ms @ MIN_STALL_MS.. = due_time.elapsed().as_millis() as u64 {
            session.get_recorder().append_observation(Observation::GeneratorStall { delay_ms });
        }
    }
}

/// Starts to record the resource use of `node`, and its slots from `first_slot`.
pub(crate) fn start_diagnostics(nodes: &Arc<NodeSet>, node: NodeIndex, first_slot: Slot) {
    tokio::spawn(sample_usage(nodes.clone(), node));
    tokio::spawn(sample_slots(nodes.clone(), node, first_slot));
}

async fn sample_usage(nodes: Arc<NodeSet>, node: NodeIndex) {
    let mut interval = create_interval(USAGE_INTERVAL_MS);
    loop {
        interval.tick().await;
        let request = nodes.build_get(node, "/metrics").timeout(REQUEST_TIMEOUT);
        let Ok(response) = send_request(request).await else { continue };
        let Ok(text) = response.text().await else { continue };
        nodes.recorder.append_observation(Observation::Usage(UsageSample {
            node,
            time_ms: read_clock_ms(),
            rss_bytes: sum_metric(&text, "process_resident_memory_bytes"),
            cpu_seconds: sum_metric(&text, "process_cpu_seconds_total"),
            open_files: sum_metric(&text, "process_open_fds"),
            sent_bytes: sum_metric(&text, "slotfin_network_sent_bytes_total"),
        }));
    }
}

/// Records each slot record from `first_slot` on whenever it has changed.
async fn sample_slots(nodes: Arc<NodeSet>, node: NodeIndex, first_slot: Slot) {
    let mut interval = create_interval(SLOT_RECORD_INTERVAL_MS);
    let (mut previous_slots, mut previous_job) = (Vec::new(), LongestJob::default());
    loop {
        interval.tick().await;
        let response = nodes.get_json(node, "/v1/slots", REQUEST_TIMEOUT).await;
        let Some(SlotsResponse::<SlotSample> { slots }) = response else { continue };
        for sample in &slots {
            if sample.slot >= first_slot && !previous_slots.contains(sample) {
                let sample = SlotSample { node, ..sample.clone() };
                nodes.recorder.append_observation(Observation::Slot(sample));
            }
        }
        previous_slots = slots;
        if let Some(AggregationResponse { counters }) =
            nodes.get_json(node, "/v1/aggregation", REQUEST_TIMEOUT).await
            && std::mem::replace(&mut previous_job, counters) != counters
        {
            nodes.recorder.append_observation(Observation::LongestJob(counters));
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_metric_is_summed_over_its_labels_only() {
        let text = "# HELP sent 9\nsent{class=\"a b\"} 1.5\nsent 2e3\nsent_total 7\nsent x\n";
        assert_eq!(super::sum_metric(text, "sent"), 2_001.5);
    }
}
