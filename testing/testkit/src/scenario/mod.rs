//! The scenario file: a network, its load and its faults. Real and simulated runs share it.

mod build;
mod change;
mod fault;
mod follower;
mod target;

use std::{fmt::Display, ops::RangeInclusive, path::Path};

use serde::{Deserialize, Serialize};
use slotfin_types::{Genesis, ProtocolVersion, ProverProfile, Timing, text::decode_text};

use crate::fleet::Distribution;
pub use build::Build;
pub use change::{PlannedChange, ScenarioChange};
pub use fault::{Fault, FaultKind, Impairment, SecondDisk};
pub use follower::FollowerSettings;
pub use target::{Duty, Selection, Target};

/// The largest time or duration in a scenario: one week.
pub const MAX_DURATION_S: f64 = 604_800.0;
/// The largest offered rate.
pub const MAX_TPS: u32 = 2_000_000;
/// The largest number of wallets.
pub const MAX_WALLETS: u64 = 200_000_000;

/// A scenario that cannot run. The message names the key and its value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(pub(crate) String);

/// The contents of a scenario file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// A label for reports.
    pub name: String,
    /// Seeds the stake ranks, the traffic and random targets.
    pub seed: u64,
    /// The duration of the load.
    pub duration_s: f64,
    /// The nodes and their links.
    #[serde(default)]
    pub network: NetworkSettings,
    /// The mix of requests.
    #[serde(default)]
    pub traffic: TrafficSettings,
    /// The offered rate, in ascending `at_s`. It is 0 before the first step.
    #[serde(default, rename = "load")]
    pub load_steps: Vec<LoadStep>,
    /// The faults, which may overlap.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// The changes of the validator set, in ascending `at_s`.
    #[serde(default, rename = "change", skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<ScenarioChange>,
    /// The programs of `switch_build` faults. All nodes start as the first.
    #[serde(default, rename = "build", skip_serializing_if = "Vec::is_empty")]
    pub builds: Vec<Build>,
    /// The followers of a run on one machine. The simulator ignores them.
    #[serde(default, rename = "follower", skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerSettings>,
}

/// The `[network]` table. Its default is the customer's size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkSettings {
    /// The number of nodes.
    pub nodes: usize,
    /// Makes the nodes take the protocol paths of a network of this many nodes, if they are fewer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forced_size: Option<usize>,
    /// The number of validators.
    pub validators: usize,
    /// The number of funded wallets.
    pub wallets: u64,
    /// Stake over validators.
    pub stake: Distribution,
    /// Validators over nodes.
    pub placement: Distribution,
    /// Node `i` is in site `i mod sites`.
    pub sites: usize,
    /// The round-trip time between two sites.
    pub site_rtt_ms: u64,
    /// The upload cap of each node.
    pub node_mbit_s: u64,
    /// How many nodes, from index 0, each node's `network.peers` lists; `None` for all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seed_nodes: Option<usize>,
    /// The cost model of proofs.
    pub profile: ProverProfile,
    /// The version of epoch 0.
    #[serde(skip_serializing_if = "ProtocolVersion::is_base")]
    pub protocol_version: ProtocolVersion,
    /// The duration of a slot.
    pub slot_duration_ms: u64,
    /// The largest number of payments in a block.
    pub max_block_payments: u32,
    /// The chain parameter, or `None` for its default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_accounts: Option<u64>,
    /// The chain parameter, or `None` for its default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_new_accounts_per_slot: Option<u64>,
    /// The chain parameter, or `None` for its default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_unexpired_ids: Option<u64>,
}

impl Default for NetworkSettings {
    fn default() -> Self {
        Self {
            nodes: 16,
            forced_size: None,
            validators: 4_096,
            wallets: 2_000_000,
            stake: Distribution::Uniform,
            placement: Distribution::Uniform,
            sites: 1,
            site_rtt_ms: 0,
            node_mbit_s: 1_000,
            seed_nodes: None,
            profile: ProverProfile::Reference,
            protocol_version: ProtocolVersion::BASE,
            slot_duration_ms: Timing::DEFAULT.slot_ms(),
            max_block_payments: Genesis::DEFAULT_MAX_BLOCK_PAYMENTS,
            max_accounts: None,
            max_new_accounts_per_slot: None,
            max_unexpired_ids: None,
        }
    }
}

/// The `[traffic]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrafficSettings {
    /// The Zipf exponent over senders.
    pub sender_skew: f64,
    /// The Zipf exponent over recipients.
    pub recipient_skew: f64,
    /// The Zipf exponent over entry nodes; node 0 is the busiest.
    pub entry_skew: f64,
    /// The share of payments that are sent to two nodes.
    pub duplicate_fraction: f64,
    /// The share that is a pair which together exceeds its sender's balance.
    pub double_spend_fraction: f64,
    /// The share that is badly signed, unfunded or expired.
    pub invalid_fraction: f64,
    /// The rate of jobs with transactions, beside the load.
    #[serde(skip_serializing_if = "is_zero")]
    pub transaction_jobs_per_s: u32,
    /// The rate of payment status queries, over all nodes.
    pub status_queries_per_s: u32,
    /// How the clients of real processes send and wait.
    #[serde(skip_serializing_if = "ClientKind::is_default")]
    pub clients: ClientKind,
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

/// The value of `traffic.clients`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientKind {
    /// Batches on a few connections. Latency ends on the stream of a healthy node.
    #[default]
    Batches,
    /// One connection and one merchant for each payment. Latency ends when the merchant knows.
    Wallets,
    /// Like `Wallets`, but each merchant waits on an HTTP/1.1 connection of its own.
    DirectWallets,
}

impl ClientKind {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl std::str::FromStr for ClientKind {
    type Err = serde_json::Error;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_value(text.trim().to_lowercase().into())
    }
}

impl Default for TrafficSettings {
    fn default() -> Self {
        Self {
            sender_skew: 0.0,
            recipient_skew: 1.1,
            entry_skew: 0.0,
            duplicate_fraction: 0.0,
            double_spend_fraction: 0.0,
            invalid_fraction: 0.0,
            transaction_jobs_per_s: 0,
            status_queries_per_s: 0,
            clients: ClientKind::Batches,
        }
    }
}

/// A `[[load]]` entry. It holds until the next one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadStep {
    /// The start.
    pub at_s: f64,
    /// Payments offered each second.
    pub tps: u32,
}

/// Converts a scenario's seconds to milliseconds.
pub fn convert_to_ms(seconds: f64) -> u64 {
    (seconds * 1e3).round() as u64
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ScenarioError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ScenarioError(format!("{key} is {value}, expected {} to {}", range.start(), range.end())))
}

impl NetworkSettings {
    /// Checks each value's range.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        check_range("network.nodes", self.nodes, 1..=Genesis::MAX_NODES)?;
        check_range("network.forced_size", self.forced_size.unwrap_or(1), 1..=Genesis::MAX_NODES)?;
        check_range("network.validators", self.validators, self.nodes..=Genesis::MAX_VALIDATORS)?;
        check_range("network.wallets", self.wallets, 2..=MAX_WALLETS)?;
        check_range("network.sites", self.sites, 1..=self.nodes)?;
        check_range("network.seed_nodes", self.seed_nodes.unwrap_or(1), 1..=self.nodes)?;
        check_range("network.site_rtt_ms", self.site_rtt_ms, 0..=10_000)?;
        check_range("network.node_mbit_s", self.node_mbit_s, 1..=1_000_000)?;
        check_range("network.slot_duration_ms", self.slot_duration_ms, Timing::SLOT_MS_RANGE)?;
        check_range("network.protocol_version", self.protocol_version, ProtocolVersion::SUPPORTED)?;
        for (key, limit, min_limit) in [
            ("network.max_accounts", self.max_accounts, self.wallets),
            ("network.max_new_accounts_per_slot", self.max_new_accounts_per_slot, 1),
            ("network.max_unexpired_ids", self.max_unexpired_ids, 1),
        ] {
            check_range(key, limit.unwrap_or(min_limit), min_limit..=1 << 31)?;
        }
        check_range("network.max_block_payments", self.max_block_payments, 1..=1 << 20)
    }

    /// The protocol's times. The settings must be valid.
    pub fn get_timing(&self) -> Timing {
        Timing::new(self.slot_duration_ms).expect("`validate` checked slot_duration_ms")
    }
}

impl TrafficSettings {
    fn validate(&self) -> Result<(), ScenarioError> {
        let fraction_sum =
            self.duplicate_fraction + self.double_spend_fraction + self.invalid_fraction;
        for (key, value, max_value) in [
            ("traffic.sender_skew", self.sender_skew, 10.0),
            ("traffic.recipient_skew", self.recipient_skew, 10.0),
            ("traffic.entry_skew", self.entry_skew, 10.0),
            ("traffic.duplicate_fraction", self.duplicate_fraction, 1.0),
            ("traffic.double_spend_fraction", self.double_spend_fraction, 1.0),
            ("traffic.invalid_fraction", self.invalid_fraction, 1.0),
            ("the sum of the traffic fractions", fraction_sum, 1.0),
        ] {
            check_range(key, value, 0.0..=max_value)?;
        }
        check_range("traffic.transaction_jobs_per_s", self.transaction_jobs_per_s, 0..=1_000)?;
        check_range("traffic.status_queries_per_s", self.status_queries_per_s, 0..=MAX_TPS)
    }
}

impl Scenario {
    /// Parses and validates the text of a scenario file.
    pub fn from_toml(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| ScenarioError(error.to_string()))?;
        scenario.validate().map(|()| scenario)
    }

    /// Reads and validates the scenario file at `path`.
    pub fn from_file(path: &Path) -> Result<Self, ScenarioError> {
        std::fs::read(path)
            .map_err(|error| ScenarioError(error.to_string()))
            .and_then(|bytes| Self::from_toml(&decode_text(&bytes)))
            .map_err(|error| ScenarioError(format!("scenario {}: {error}", path.display())))
    }

    /// Checks each value's range.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        check_range("duration_s", self.duration_s, 1.0..=MAX_DURATION_S)?;
        self.network.validate()?;
        self.traffic.validate()?;
        self.validate_builds()?;
        self.plan_changes()?;
        self.validate_followers()?;
        let mut previous_s = 0.0;
        for (index, step) in self.load_steps.iter().enumerate() {
            check_range(&format!("load[{index}].at_s"), step.at_s, previous_s..=MAX_DURATION_S)?;
            check_range(&format!("load[{index}].tps"), step.tps, 0..=MAX_TPS)?;
            previous_s = step.at_s;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault
                .validate(self)
                .map_err(|error| ScenarioError(format!("fault[{index}].{error}")))?;
        }
        Ok(())
    }

    /// Whether nodes can find each other only by their address records.
    pub fn needs_address_records(&self) -> bool {
        self.network.seed_nodes.is_some()
            || self.faults.iter().any(|fault| fault.kind == FaultKind::Move {})
    }

    /// The duration of the load.
    pub fn get_duration_ms(&self) -> u64 {
        convert_to_ms(self.duration_s)
    }

    /// The offered rate at `elapsed_ms` after time 0.
    pub fn get_offered_tps(&self, elapsed_ms: u64) -> u32 {
        let step = self.load_steps.iter().rfind(|step| convert_to_ms(step.at_s) <= elapsed_ms);
        step.map_or(0, |step| step.tps)
    }

    /// The number of payments that are scheduled in the first `elapsed_ms` of the run.
    pub fn count_scheduled_payments(&self, elapsed_ms: u64) -> u64 {
        let mut end_ms = elapsed_ms.min(self.get_duration_ms());
        let mut milli_count = 0;
        for step in self.load_steps.iter().rev() {
            let start_ms = convert_to_ms(step.at_s).min(end_ms);
            milli_count += (end_ms - start_ms) * u64::from(step.tps);
            end_ms = start_ms;
        }
        milli_count / 1_000
    }
}
