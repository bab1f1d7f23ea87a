//! The `[[fault]]` entries of a scenario.

use serde::{Deserialize, Serialize};
use slotfin_adversary::Misbehavior;

use super::{MAX_DURATION_S, Scenario, ScenarioError, Target, check_range, convert_to_ms};

/// A `[[fault]]` entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The start.
    #[serde(default)]
    pub at_s: f64,
    /// The duration. Every fault ends with the load at the latest, which is the default.
    #[serde(default = "get_max_duration_s")]
    pub duration_s: f64,
    /// The affected nodes.
    pub target: Target,
    /// The effect.
    #[serde(flatten)]
    pub kind: FaultKind,
}

fn get_max_duration_s() -> f64 {
    MAX_DURATION_S
}

fn get_default_rollback_s() -> f64 {
    30.0
}

/// The effect of a fault. Variants without keys have braces, so that serde refuses extra keys.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// SIGKILL, then a restart.
    Kill {},
    /// A kill, and a restart as another program, which the node runs from then on.
    SwitchBuild {
        /// An index of the scenario's `[[build]]` entries.
        build: usize,
    },
    /// A kill, and a restart at another peer port, of which no other configuration is told.
    Move {},
    /// SIGSTOP, then SIGCONT.
    Pause {},
    /// A kill, and a restart with an empty data directory.
    Wipe {},
    /// A kill, and a restart with an older copy of the data directory.
    Rollback {
        /// The age of the copy at the fault's start.
        #[serde(default = "get_default_rollback_s")]
        rollback_s: f64,
        /// Puts new files in place, which sets the `data_loss` flag, instead of overwriting the
        /// existing ones.
        #[serde(default)]
        detected: bool,
    },
    /// A second process with the target's keys, on a machine that no other fault targets. At the end,
    /// the first process is restarted, after `mark-restored` if it was superseded.
    Duplicate {
        /// The data directory of the second process.
        #[serde(default)]
        disk: SecondDisk,
        /// For how long the second process runs.
        #[serde(default = "get_max_duration_s")]
        second_s: f64,
    },
    /// Drops the packets between the target and the other nodes.
    Partition {
        /// Drops only what the target sends.
        #[serde(default)]
        one_way: bool,
    },
    /// Drops the packets between the nodes of the target, which still reach all others.
    Disconnect {},
    /// Impairs both directions of each link with an end in the target.
    Delay(Impairment),
    /// The same as [`FaultKind::Delay`].
    Loss(Impairment),
    /// Caps the upload of each node of the target.
    Bandwidth {
        /// The cap. The lowest of all such faults and `network.node_mbit_s` applies.
        mbit_s: u64,
    },
    /// Offsets the target's clock.
    ClockSkew {
        /// The offset.
        skew_ms: i64,
    },
    /// Multiplies the cost of proving.
    SlowProver {
        /// The factor.
        slowdown: f64,
    },
    /// The target deviates from the protocol.
    Byzantine {
        /// The deviation.
        behavior: Misbehavior,
    },
}

/// The data directory of a second process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SecondDisk {
    /// A new directory, which has the `data_loss` flag.
    #[default]
    Empty,
    /// A copy of the first one's files, which has the flag.
    Copy,
    /// A snapshot of the first one's machine, which has no flag.
    Snapshot,
}

/// Delay and loss on one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Impairment {
    /// The constant delay.
    pub delay_ms: u64,
    /// The upper bound of a uniform extra delay.
    pub jitter_ms: u64,
    /// The probability that a packet is lost.
    pub loss_percent: f64,
}

impl FaultKind {
    /// The value of the `kind` key.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Kill {} => "kill",
            Self::SwitchBuild { .. } => "switch_build",
            Self::Move {} => "move",
            Self::Pause {} => "pause",
            Self::Wipe {} => "wipe",
            Self::Rollback { .. } => "rollback",
            Self::Duplicate { .. } => "duplicate",
            Self::Partition { .. } => "partition",
            Self::Disconnect {} => "disconnect",
            Self::Delay(_) => "delay",
            Self::Loss(_) => "loss",
            Self::Bandwidth { .. } => "bandwidth",
            Self::ClockSkew { .. } => "clock_skew",
            Self::SlowProver { .. } => "slow_prover",
            Self::Byzantine { .. } => "byzantine",
        }
    }

    /// Whether the process is killed, and started again at the end.
    pub fn is_restart(&self) -> bool {
        matches!(self, Self::Kill {} | Self::SwitchBuild { .. } | Self::Move {})
            || self.is_disk_loss()
    }

    /// Whether the process is killed or paused.
    pub fn stops_process(&self) -> bool {
        matches!(self, Self::Pause {}) || self.is_restart()
    }

    /// Whether the peers of the target apply the fault too, each to what it sends.
    pub fn affects_links(&self) -> bool {
        matches!(
            self,
            Self::Partition { .. } | Self::Disconnect {} | Self::Delay(_) | Self::Loss(_)
        )
    }

    /// Whether the node loses data that it had synced, on either of its disks.
    pub fn is_disk_loss(&self) -> bool {
        matches!(self, Self::Wipe {} | Self::Rollback { .. } | Self::Duplicate { .. })
    }

    /// Whether the node must have the `data_loss` flag afterwards.
    pub fn is_detected_disk_loss(&self) -> bool {
        matches!(self, Self::Wipe {} | Self::Rollback { detected: true, .. })
    }

    fn validate(&self, scenario: &Scenario) -> Result<(), ScenarioError> {
        const MAX_SKEW_MS: i64 = 86_400_000;
        match *self {
            Self::SwitchBuild { build } => {
                check_range("build", build, 0..=scenario.builds.len().saturating_sub(1))
            }
            Self::Rollback { rollback_s, .. } => {
                check_range("rollback_s", rollback_s, 0.0..=MAX_DURATION_S)
            }
            Self::Duplicate { second_s, .. } => {
                check_range("second_s", second_s, 0.0..=MAX_DURATION_S)
            }
            Self::Delay(impairment) | Self::Loss(impairment) => {
                check_range("delay_ms", impairment.delay_ms, 0..=60_000)?;
                check_range("jitter_ms", impairment.jitter_ms, 0..=60_000)?;
                check_range("loss_percent", impairment.loss_percent, 0.0..=100.0)
            }
            Self::Bandwidth { mbit_s } => check_range("mbit_s", mbit_s, 1..=1_000_000),
            Self::ClockSkew { skew_ms } => {
                check_range("skew_ms", skew_ms, -MAX_SKEW_MS..=MAX_SKEW_MS)
            }
            Self::SlowProver { slowdown } => check_range("slowdown", slowdown, 1.0..=1_000.0),
            _ => Ok(()),
        }
    }
}

impl Fault {
    /// The start and the end, in milliseconds after time 0 of `scenario`.
    pub fn get_span_ms(&self, scenario: &Scenario) -> std::ops::Range<u64> {
        let end_s = (self.at_s + self.duration_s).min(scenario.duration_s);
        convert_to_ms(self.at_s)..convert_to_ms(end_s)
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), ScenarioError> {
        check_range("at_s", self.at_s, 0.0..=scenario.duration_s)?;
        check_range("duration_s", self.duration_s, 0.0..=MAX_DURATION_S)?;
        self.target.validate(scenario)?;
        self.kind.validate(scenario)
    }
}
