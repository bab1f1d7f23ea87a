//! The files that `slotfin load` writes and `slotfin check` reads.
//!
//! Frequent records are fixed-size SSZ values after a versioned header. Rare ones are JSON lines.
//! `run.json` is written last, so its presence shows that the others are complete.

mod reader;
mod remote;
mod writer;

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_types::{AccountKey, Hash, Height, NodeIndex, PaymentId, SlotClock, UnixMs};

use crate::{
    check::Violation,
    conditions::FaultWindow,
    files::{read_json, write_json},
    history::{
        BalanceSample, BlockSample, ChainPayment, ChainTransaction, PaymentAnswer, SlotSample,
        StatusSample, Submission, SupplySample,
    },
    scenario::Scenario,
    timeline::{EpochSpan, Timeline},
};
pub(crate) use reader::{Observations, iter_records, read_records};
pub(crate) use remote::{RecordCopier, create_record_routes};
pub(crate) use writer::Recorder;

pub(crate) const FORMAT_VERSION: u32 = 2;
/// The subdirectory of an output directory that holds the records.
pub(crate) const RECORDS_DIRECTORY: &str = "records";
const RUN_FILE: &str = "run.json";
const OBSERVATIONS_FILE: &str = "observations.jsonl";
const BINARY_HEADER: &[u8; 19] = b"slotfin-records-v1\n";
const BINARY_FILES: [&str; 6] = [
    MerchantWait::FILE_NAME,
    StatusSample::FILE_NAME,
    Submission::FILE_NAME,
    ChainPayment::FILE_NAME,
    PaymentAnswer::FILE_NAME,
    BalanceSample::FILE_NAME,
];

/// A fixed-size value with a file of its own.
pub(crate) trait Record: ssz::Encode + ssz::Decode {
    const FILE_NAME: &str;
}

impl Record for StatusSample {
    const FILE_NAME: &str = "statuses.bin";
}
impl Record for Submission {
    const FILE_NAME: &str = "submissions.bin";
}
impl Record for ChainPayment {
    const FILE_NAME: &str = "chain-payments.bin";
}
impl Record for PaymentAnswer {
    const FILE_NAME: &str = "answers.bin";
}
impl Record for BalanceSample {
    const FILE_NAME: &str = "balances.bin";
}

impl Record for MerchantWait {
    const FILE_NAME: &str = "waits.bin";
}

/// A merchant's wait for the terminal status of a payment.
#[derive(Clone, Copy, Debug, ssz_derive::Encode, ssz_derive::Decode)]
pub(crate) struct MerchantWait {
    pub(crate) id: PaymentId,
    pub(crate) end_ms: UnixMs,
    pub(crate) has_failed: bool,
}

/// A line of `observations.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Observation {
    /// A block from an event stream, or from the final read of a node's chain.
    Block(BlockSample),
    /// A block from the event stream of a follower, whose index is its `node`.
    FollowerBlock(BlockSample),
    /// The block of the next `payment_count` records of `chain-payments.bin`.
    ListedBlock {
        block: BlockSample,
        payment_count: usize,
    },
    /// Those of the listed block at this height.
    Transactions(Height, Vec<ChainTransaction>),
    Supply(SupplySample),
    FilteredEvent(FilteredEvent),
    LongPoll(LongPoll),
    Slot(SlotSample),
    Usage(UsageSample),
    LongestJob(LongestJob),
    /// A timer of the load generator fired this late.
    GeneratorStall {
        delay_ms: u64,
    },
    /// An answer that breaks the public interface by itself.
    Violation(Violation),
}

/// An event of a stream with a `recipient` filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FilteredEvent {
    pub(crate) block: BlockSample,
    pub(crate) recipient: AccountKey,
    pub(crate) payment_count: usize,
}

/// A request with `wait_ms` that returned a payment in a finalized block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LongPoll {
    pub(crate) node: NodeIndex,
    pub(crate) height: Height,
    pub(crate) scheduled_ms: UnixMs,
    pub(crate) time_ms: UnixMs,
}

/// One reading of a node's metrics. The counters restart with the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct UsageSample {
    pub(crate) node: NodeIndex,
    pub(crate) time_ms: UnixMs,
    pub(crate) rss_bytes: f64,
    pub(crate) cpu_seconds: f64,
    pub(crate) open_files: f64,
    pub(crate) sent_bytes: f64,
}

/// Two counters of `GET /v1/aggregation`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LongestJob {
    /// In wall time.
    pub(crate) longest_job_ms: u64,
    /// In CPU time under the profile.
    pub(crate) longest_modelled_job_ms: u64,
}

/// When the load generator saw each step of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeTimes {
    /// The submission with approvals.
    pub(crate) approved_ms: UnixMs,
    /// The submission with acceptances.
    pub(crate) accepted_ms: UnixMs,
    /// The first status in the next epoch.
    pub(crate) handover_ms: UnixMs,
    /// The first status with a finalized checkpoint of that epoch.
    pub(crate) finality_ms: UnixMs,
}

/// The bytes in each node's data directory, at time 0 and after each quarter of the load.
pub(crate) type DiskSizes = [Vec<u64>; 5];

/// The contents of `run.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    pub(crate) format_version: u32,
    pub(crate) scenario: Scenario,
    pub(crate) overrides: Vec<String>,
    #[serde(default)]
    pub(crate) follower_urls: Vec<String>,
    pub(crate) capacity_tps: u32,
    pub(crate) chain_id: Hash,
    pub(crate) genesis_time_ms: UnixMs,
    /// Time 0.
    pub(crate) start_ms: UnixMs,
    /// The end of the drain phase.
    pub(crate) end_ms: UnixMs,
    /// The failed attempts of valid payments, by error code.
    pub(crate) failed_attempts: BTreeMap<String, u64>,
    /// The same attempts, by the second after time 0 in which they failed.
    #[serde(default)]
    pub(crate) failed_attempts_by_second: BTreeMap<u64, u64>,
    pub(crate) fault_windows: Vec<FaultWindow>,
    /// The scenario's changes that took effect.
    #[serde(default)]
    pub(crate) changes: Vec<ChangeTimes>,
    /// The exits of nodes that no fault caused, and the results that a host did not deliver.
    pub(crate) exit_messages: Vec<String>,
    /// The growth of the median data directory, if a scenario command started the nodes.
    pub(crate) disk_growth_bytes: Option<u64>,
    /// Each list is in ascending order, or empty if the sizes are unknown.
    #[serde(default)]
    pub(crate) disk_sizes: DiskSizes,
}

impl RunDescription {
    /// A run of `scenario` on the chain of `spec`, whose time 0 is `start_ms`.
    pub fn new(
        scenario: Scenario,
        spec: &slotfin_types::ChainSpec,
        start_ms: UnixMs,
        capacity_tps: u32,
    ) -> Self {
        let (chain_id, genesis_time_ms) = (spec.chain_id, spec.genesis.genesis_time_ms);
        Self { scenario, capacity_tps, chain_id, genesis_time_ms, start_ms, ..Self::default() }
    }

    pub(crate) fn write_file(&self, records_directory: &Path) -> anyhow::Result<()> {
        write_json(&records_directory.join(RUN_FILE), self)
    }

    pub(crate) fn read_file(records_directory: &Path) -> anyhow::Result<Self> {
        let path = records_directory.join(RUN_FILE);
        let value: serde_json::Value = read_json(&path).context("found no finished run")?;
        let version = &value["format_version"];
        ensure!(
            *version == FORMAT_VERSION,
            "{} has format_version {version}, expected {FORMAT_VERSION}",
            path.display()
        );
        let run: Self = serde_json::from_value(value)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        run.scenario.validate()?;
        Ok(run)
    }

    /// Replaces the fault windows with those of a JSON file that an outside injector wrote.
    pub(crate) fn read_fault_windows(&mut self, path: &Path) -> anyhow::Result<()> {
        self.fault_windows = read_json(path)?;
        let node_count = self.scenario.get_total_node_count();
        for (index, window) in self.fault_windows.iter().enumerate() {
            let FaultWindow { start_ms, end_ms, nodes, .. } = window;
            ensure!(
                start_ms <= end_ms && *start_ms <= self.end_ms && *end_ms >= self.genesis_time_ms,
                "window {index} of {} is {start_ms} to {end_ms}, expected ascending Unix \
                 milliseconds near the run's {} to {}",
                path.display(),
                self.start_ms,
                self.end_ms
            );
            ensure!(
                !nodes.is_empty() && nodes.iter().all(|node| node.to_usize() < node_count),
                "window {index} of {} must list nodes, each below {node_count}",
                path.display()
            );
        }
        Ok(())
    }

    pub(crate) fn get_clock(&self) -> SlotClock {
        SlotClock {
            genesis_time_ms: self.genesis_time_ms,
            timing: self.scenario.network.get_timing(),
        }
    }

    pub(crate) fn get_load_end_ms(&self) -> UnixMs {
        self.start_ms.saturating_add(self.scenario.get_duration_ms())
    }

    /// Whether the offered rate at `time_ms` exceeds the stated capacity.
    pub(crate) fn is_above_capacity(&self, time_ms: UnixMs) -> bool {
        self.scenario.get_offered_tps(time_ms.saturating_sub(self.start_ms)) > self.capacity_tps
    }

    pub(crate) fn build_timeline(&self) -> Timeline {
        let starts = [0].into_iter().chain(self.changes.iter().map(|times| times.handover_ms));
        let ends = self.changes.iter().map(|times| times.finality_ms).chain([UnixMs::MAX]);
        let epochs = (starts.zip(ends).zip(self.scenario.list_epoch_stakes())).map(
            |((start_ms, end_ms), node_stakes)| EpochSpan { span: start_ms..end_ms, node_stakes },
        );
        let run_span = self.start_ms..self.end_ms;
        Timeline::from_epochs(
            self.get_clock(),
            run_span,
            epochs.collect(),
            self.fault_windows.clone(),
        )
        .with_forced_size(self.scenario.network.forced_size)
    }
}
