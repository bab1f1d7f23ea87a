//! What the report says about the clients themselves: whether the load generator kept its schedule,
//! and when the merchants of `clients = "wallets"` learned their statuses.

use std::{collections::HashMap, fmt};

use serde::Serialize;
use slotfin_types::{PaymentId, UnixMs};

use super::History;
use crate::{
    records::{MerchantWait, Record as _, iter_records},
    report::Percentiles,
    scenario::ClientKind,
};

const MAX_SEND_DELAY_P99_MS: u64 = 100;
const MAX_STALLED_PERCENT: u64 = 1;

/// The load generator's own delays, which count toward the latencies.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct GeneratorReport {
    pub(super) fell_behind: bool,
    send_delay_p99_ms: u64,
    /// Summed over its runtimes.
    stalled_ms: u64,
}

impl GeneratorReport {
    pub(super) fn new(history: &History, send_delays: Percentiles) -> Self {
        let send_delay_p99_ms = send_delays.p99.unwrap_or(0);
        let stalled_ms = history.observations.generator_stalled_ms;
        let fell_behind = send_delay_p99_ms >= MAX_SEND_DELAY_P99_MS
            || 100 * stalled_ms > MAX_STALLED_PERCENT * history.run.scenario.get_duration_ms();
        Self { fell_behind, send_delay_p99_ms, stalled_ms }
    }
}

impl fmt::Display for GeneratorReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the load generator fell behind, so the latencies are too high: it sent {} ms late at \
             p99, and stalled for {} ms; give it more cores or more --generators",
            self.send_delay_p99_ms, self.stalled_ms
        )
    }
}

/// The waits of the merchants.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct MerchantReport {
    wait_count: u64,
    failed_wait_count: u64,
    /// The latency as a run with batches defines it: until a healthy node's stream has the block.
    pub(super) stream_latency_ms: Percentiles,
}

/// When each payment's merchant had its terminal status; the later one's time if it had two.
pub(super) type MerchantTimes = HashMap<PaymentId, UnixMs>;

/// `None` unless the run had wallets.
pub(super) fn read_merchant_waits(
    history: &History,
) -> anyhow::Result<Option<(MerchantReport, MerchantTimes)>> {
    let has_wallets = history.run.scenario.traffic.clients != ClientKind::Batches;
    // The records of commit 6266c6c lack the file.
    if !has_wallets && !history.directory.join(MerchantWait::FILE_NAME).exists() {
        return Ok(None);
    }
    let (mut report, mut times) = (MerchantReport::default(), MerchantTimes::new());
    for wait in iter_records(&history.directory)? {
        let MerchantWait { id, end_ms, has_failed } = wait?;
        report.wait_count += 1;
        report.failed_wait_count += u64::from(has_failed);
        if !has_failed {
            times.entry(id).and_modify(|time_ms| *time_ms = end_ms.max(*time_ms)).or_insert(end_ms);
        }
    }
    Ok(has_wallets.then_some((report, times)))
}
