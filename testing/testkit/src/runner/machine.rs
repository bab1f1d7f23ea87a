//! A host or a generator, as the other machines of a run see it.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use serde::de::DeserializeOwned;
use slotfin_types::UnixMs;

use super::host_interface::{DESCRIPTION_PATH, HostDescription, HostGroup, RunPlan};
use crate::{
    records::{Record, RecordCopier, Recorder},
    runtime::{adjust_clock, read_clock_ms},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// Above the audit log of a week with 256 validators.
const MAX_RESPONSE_BYTES: u64 = 1 << 30;
/// Fault times and statuses are on the hosts' clocks, and the other observations on that of host 0.
pub(super) const MAX_CLOCK_OFFSET_MS: u64 = 250;
const CLOCK_SAMPLE_COUNT: usize = 20;

/// Returns the first success of `attempt`, or its last error before `deadline_ms`.
pub(super) async fn retry_until<T, F: Future<Output = anyhow::Result<T>>>(
    deadline_ms: UnixMs,
    attempt: impl Fn() -> F,
) -> anyhow::Result<T> {
    loop {
        match attempt().await {
            Err(_) if read_clock_ms() < deadline_ms => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

pub(super) struct Machine {
    client: reqwest::Client,
    url: String,
    copier: RecordCopier,
}

impl Machine {
    pub(super) fn new(client: &reqwest::Client, name: &str, port: u16) -> Self {
        let url = format!("http://{}:{port}", name.trim());
        Self { client: client.clone(), url, copier: RecordCopier::default() }
    }

    pub(super) fn from_host(client: &reqwest::Client, group: &HostGroup, index: usize) -> Self {
        Self::new(client, &group.hosts[index], group.get_results_port(index))
    }

    pub(super) async fn fetch_bytes(&self, path: &str) -> anyhow::Result<Vec<u8>> {
        let url = format!("{}{path}", self.url);
        let request = self.client.get(&url).timeout(RESPONSE_TIMEOUT);
        let response = request.send().await?.error_for_status()?;
        ensure!(
            response.content_length().is_some_and(|length| length <= MAX_RESPONSE_BYTES),
            "{url} has no Content-Length of at most {MAX_RESPONSE_BYTES}"
        );
        Ok(response.bytes().await?.into())
    }

    pub(super) async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_slice(&self.fetch_bytes(path).await?)?)
    }

    /// Appends the machine's new records of one type to `recorder`, and returns them.
    pub(super) async fn copy_records<T: Record>(
        &self,
        recorder: &Recorder,
    ) -> anyhow::Result<Vec<T>> {
        self.copier.copy_records(recorder, async |path| self.fetch_bytes(&path).await).await
    }

    /// Appends all of the machine's new records to `recorder`.
    pub(super) async fn copy_all_records(&self, recorder: &Recorder) -> anyhow::Result<()> {
        self.copier.copy_all(recorder, async |path| self.fetch_bytes(&path).await).await
    }

    /// The plan of this machine, which is host `index` of `group`.
    pub(super) async fn wait_for_plan(
        &self,
        group: &HostGroup,
        index: usize,
    ) -> anyhow::Result<RunPlan> {
        let plan = retry_until(group.start_time_ms, || self.fetch_plan(group)).await;
        plan.with_context(|| format!("host {index} was not ready at time 0"))
    }

    async fn fetch_plan(&self, group: &HostGroup) -> anyhow::Result<RunPlan> {
        let request_ms = read_clock_ms();
        let HostDescription { time_ms, plan } = self.fetch_json(DESCRIPTION_PATH).await?;
        ensure!(plan.group == *group, "it runs {:?}, expected {group:?}", plan.group);
        let offset_ms =
            request_ms.saturating_sub(time_ms).max(time_ms.saturating_sub(read_clock_ms()));
        ensure!(
            offset_ms <= MAX_CLOCK_OFFSET_MS,
            "its clock differs from the client's by {offset_ms} ms, limit {MAX_CLOCK_OFFSET_MS}"
        );
        Ok(plan)
    }

    /// Makes this process follow the clock of this host, within half of the shortest round trip. A
    /// latency starts on a generator and ends on the client, so both need one clock.
    pub(super) async fn adopt_clock(&self) -> anyhow::Result<()> {
        let mut best = (u64::MAX, 0);
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let request_ms = read_clock_ms();
            let HostDescription { time_ms, .. } = self.fetch_json(DESCRIPTION_PATH).await?;
            let round_trip_ms = read_clock_ms().saturating_sub(request_ms);
            best =
                best.min((round_trip_ms, time_ms as i64 - (request_ms + round_trip_ms / 2) as i64));
        }
        let (round_trip_ms, offset_ms) = best;
        eprintln!(
            "the clock of host 0 is {offset_ms} ms ahead, by a round trip of {round_trip_ms} ms"
        );
        adjust_clock(offset_ms);
        Ok(())
    }
}
