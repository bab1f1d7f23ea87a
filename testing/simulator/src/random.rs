//! Draws a scenario from a seed: a fleet shape, links, a load and overlapping faults.
//!
//! No drawn scenario exceeds the assumption on which safety rests: stake that lies, has two processes
//! or has lost data without the `data_loss` flag stays below a third together.

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use slotfin_adversary::Misbehavior;
use slotfin_testkit::{
    fleet::Distribution,
    scenario::{
        Duty, Fault, FaultKind, Impairment, LoadStep, NetworkSettings, Scenario, ScenarioChange,
        Selection, Target, TrafficSettings,
    },
};
use slotfin_types::{MAX_CLOCK_SKEW_MS, NetworkScale, NodeIndex, ProtocolVersion};

use crate::{Overrides, random_changes::draw_changes, random_losses::add_losses};

const BEHAVIORS: &[Misbehavior] = &[
    Misbehavior::Equivocate,
    Misbehavior::Withhold,
    Misbehavior::Invalid,
    Misbehavior::Replay,
    Misbehavior::FalseStatus,
    Misbehavior::FalsePrevote,
    Misbehavior::Flood,
    Misbehavior::ConflictingBatches,
    Misbehavior::Censor,
    Misbehavior::PoisonProofs,
    Misbehavior::InflateProofs,
];
const DURATION_S: f64 = 100.0;
/// Later faults would leave too little time to observe their effect.
const LAST_FAULT_START_S: f64 = 60.0;
const LAST_CHANGE_START_S: f64 = 45.0;
/// From the start of a change without faults to the first finality of its epoch.
pub(crate) const CHANGE_DURATION_S: f64 = 24.0;
/// Long enough for one set of nodes to recover before the next set loses its disks.
const DISK_LOSS_INTERVAL_S: f64 = 24.0;
/// Slow uplinks of all nodes. The lowest is what Ethereum asks of an attester (EIP-7870).
const FLEET_UPLINKS_MBIT_S: [u64; 3] = [25, 50, 100];
/// Slow uplinks of a minority.
const MINORITY_UPLINKS_MBIT_S: [u64; 3] = [5, 10, 25];

pub(crate) fn choose_item<T: Clone>(rng: &mut ChaCha8Rng, items: &[T]) -> T {
    items.choose(rng).expect("every list of choices has an item").clone()
}

/// A number of seconds below `max_s`, in whole milliseconds.
pub(crate) fn draw_seconds(rng: &mut ChaCha8Rng, max_s: f64) -> f64 {
    (rng.random_range(0.001..max_s) * 1e3).round() / 1e3
}

pub(crate) fn draw_disk_loss(rng: &mut ChaCha8Rng) -> FaultKind {
    let rollback_s = draw_seconds(rng, 30.0);
    let [undetected, detected] =
        [false, true].map(|detected| FaultKind::Rollback { rollback_s, detected });
    choose_item(rng, &[FaultKind::Wipe {}, detected, undetected, undetected])
}

fn draw_network(rng: &mut ChaCha8Rng) -> NetworkSettings {
    use Distribution::{Uniform, Zipf};
    let (nodes, validators_per_node) = match rng.random_range(0..100) {
        0..8 => (rng.random_range(1..=3), choose_item(rng, &[1, 16, 256])),
        8..75 => (rng.random_range(4..=9), choose_item(rng, &[1, 4, 64, 256, 450])),
        75..97 => (rng.random_range(10..=16), choose_item(rng, &[1, 16, 256])),
        _ => (rng.random_range(17..=48), choose_item(rng, &[1, 1, 64])),
    };
    NetworkSettings {
        nodes,
        validators: nodes * validators_per_node,
        wallets: 256,
        stake: choose_item(rng, &[Uniform, Uniform, Zipf(0.5), Zipf(1.1)]),
        placement: choose_item(rng, &[Uniform, Uniform, Uniform, Zipf(0.7), Zipf(2.0)]),
        sites: rng.random_range(1..=nodes.min(5)),
        site_rtt_ms: choose_item(rng, &[0, 0, 20, 80, 120, 200]),
        node_mbit_s: choose_item(rng, &[200, 1_000, 1_000, 10_000]),
        ..NetworkSettings::default()
    }
}

/// A small fleet whose uplinks carry the steady load, and a burst that they do not carry.
fn draw_uplink_burst(rng: &mut ChaCha8Rng, network: &mut NetworkSettings) -> Vec<LoadStep> {
    network.nodes = rng.random_range(4..=6);
    network.validators = network.nodes * choose_item(rng, &[1, 16, 64]);
    network.node_mbit_s = choose_item(rng, &[20, 50]);
    let steady_tps = choose_item(rng, &[500, 2_000]);
    let burst_s = draw_seconds(rng, LAST_FAULT_START_S).round();
    [(0.0, steady_tps), (burst_s, 45_000), (burst_s + 6.0, steady_tps)]
        .map(|(at_s, tps)| LoadStep { at_s, tps })
        .to_vec()
}

/// Gives a few seeds slow uplinks or another slot duration.
fn draw_rare_settings(seed: u64, network: &mut NetworkSettings, load_steps: &mut Vec<LoadStep>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(u64::MAX);
    match rng.random_range(0..100) {
        0..2 => *load_steps = draw_uplink_burst(&mut rng, network),
        // The proofs of a larger fleet do not fit into a short slot.
        2..8 if network.validators <= 256 => network.slot_duration_ms = 2_000,
        8..12 => network.slot_duration_ms = choose_item(&mut rng, &[6_500, 12_000]),
        12..18 => network.node_mbit_s = choose_item(&mut rng, &FLEET_UPLINKS_MBIT_S),
        _ => {}
    }
}

pub(crate) struct FaultGenerator {
    pub rng: ChaCha8Rng,
    /// The stake of each node in each epoch.
    pub epoch_stakes: Vec<Vec<u64>>,
    has_relays: bool,
}

impl FaultGenerator {
    pub fn new(rng: ChaCha8Rng, scenario: &Scenario) -> Self {
        let epoch_stakes = scenario.list_epoch_stakes();
        let size = epoch_stakes[0].len().max(scenario.network.forced_size.unwrap_or(0));
        Self { rng, epoch_stakes, has_relays: size > NetworkScale::MAX_DIRECT_MEMBERS }
    }

    /// A maximal random set of nodes with less than a third of stake, or exactly a third if
    /// `may_equal_third`. This holds in every epoch. It may be empty.
    fn draw_minority(&mut self, may_equal_third: bool) -> Vec<NodeIndex> {
        self.draw_minority_of(self.list_nodes(), may_equal_third)
    }

    /// [`FaultGenerator::draw_minority`] among `nodes`.
    pub fn draw_minority_of(
        &mut self,
        mut nodes: Vec<NodeIndex>,
        may_equal_third: bool,
    ) -> Vec<NodeIndex> {
        let total_stakes = self.epoch_stakes.iter().map(|stakes| stakes.iter().sum::<u64>());
        let mut spare_stakes: Vec<_> =
            total_stakes.map(|total| (total - u64::from(!may_equal_third)) / 3).collect();
        nodes.shuffle(&mut self.rng);
        nodes.retain(|node| {
            let remainders: Option<_> = (spare_stakes.iter().zip(&self.epoch_stakes))
                .map(|(spare, stakes)| spare.checked_sub(stakes[node.to_usize()]))
                .collect();
            remainders.map(|remainders| spare_stakes = remainders).is_some()
        });
        nodes
    }

    pub fn list_nodes(&self) -> Vec<NodeIndex> {
        (0..self.epoch_stakes[0].len() as u32).map(NodeIndex).collect()
    }

    /// All of `nodes` or a random subset; `None` if there are none.
    pub fn draw_subset(&mut self, nodes: &[NodeIndex], all_probability: f64) -> Option<Target> {
        nodes.first()?;
        let is_all = self.rng.random_bool(all_probability);
        let count = if is_all { nodes.len() } else { self.rng.random_range(1..=nodes.len()) };
        let mut subset: Vec<_> = nodes.choose_multiple(&mut self.rng, count).copied().collect();
        subset.sort_unstable();
        Some(Target::Nodes(subset))
    }

    fn draw_unrestricted_target(&mut self) -> Option<Target> {
        const SHARE: f64 = 0.33;
        let has_small_node = self.epoch_stakes.iter().all(|stakes| {
            let max_stake = stakes.iter().sum::<u64>() as f64 * SHARE;
            stakes.iter().any(|stake| *stake > 0 && (*stake as f64) < max_stake)
        });
        if !has_small_node || self.rng.random_bool(0.4) {
            return self.draw_subset(&self.list_nodes(), 0.1);
        }
        let selections = [
            Selection::Random,
            Selection::Largest,
            Selection::NextDuty(Duty::Proposer),
            Selection::NextDuty(Duty::Aggregator),
        ];
        Some(Target::Share(choose_item(&mut self.rng, &selections), SHARE))
    }

    fn draw_kind(&mut self) -> FaultKind {
        if self.has_relays && self.rng.random_bool(0.125) {
            return FaultKind::Byzantine { behavior: Misbehavior::FaultyRelay };
        }
        let rng = &mut self.rng;
        match rng.random_range(0..16) {
            0..2 => FaultKind::Kill {},
            2..4 => FaultKind::Pause {},
            4..6 => draw_disk_loss(rng),
            6..9 => FaultKind::Partition { one_way: rng.random_bool(0.3) },
            9 => FaultKind::Delay(Impairment {
                delay_ms: choose_item(rng, &[20, 100, 400, 1_500]),
                jitter_ms: choose_item(rng, &[0, 50, 500]),
                loss_percent: 0.0,
            }),
            10 => FaultKind::Loss(Impairment {
                loss_percent: choose_item(rng, &[1.0, 5.0, 30.0]),
                ..Impairment::default()
            }),
            11 => FaultKind::ClockSkew {
                skew_ms: choose_item(rng, &[-1, 1])
                    * choose_item(rng, &[100, 400, 900, 1_500, 5_000, 3_600_000]),
            },
            12 => FaultKind::SlowProver { slowdown: choose_item(rng, &[1.5, 3.0, 20.0]) },
            _ => FaultKind::Byzantine { behavior: choose_item(rng, BEHAVIORS) },
        }
    }

    /// One minority after another loses its disks, which only L2 to L4 make safe.
    fn draw_sequential_disk_losses(&mut self) -> Vec<Fault> {
        let faults = (0..4).filter_map(|index| {
            let minority = self.draw_minority(false);
            Some(Fault {
                at_s: f64::from(index) * DISK_LOSS_INTERVAL_S + draw_seconds(&mut self.rng, 4.0),
                duration_s: draw_seconds(&mut self.rng, 4.0),
                target: self.draw_subset(&minority, 1.0)?,
                kind: draw_disk_loss(&mut self.rng),
            })
        });
        faults.collect()
    }

    /// Kills all nodes at some step of a few of the changes that start at `times_s`.
    fn draw_kills_of_all(&mut self, times_s: &[f64]) -> Vec<Fault> {
        let rng = &mut self.rng;
        let faults =
            times_s.iter().filter(|_| rng.random_bool(0.15)).collect::<Vec<_>>().into_iter().map(
                |at_s| Fault {
                    at_s: at_s.round() + draw_seconds(rng, CHANGE_DURATION_S),
                    duration_s: draw_seconds(rng, 4.0),
                    target: Target::All,
                    kind: FaultKind::Kill {},
                },
            );
        faults.collect()
    }

    /// Gives a few seeds mixed uplinks, or a rate that falls and returns.
    fn draw_bandwidth_fault(&mut self) -> Option<Fault> {
        let (target, rates_mbit_s) = match self.rng.random_range(0..100) {
            0..2 => (Target::All, FLEET_UPLINKS_MBIT_S),
            2..8 => {
                let minority = self.draw_minority(false);
                (self.draw_subset(&minority, 0.6)?, MINORITY_UPLINKS_MBIT_S)
            }
            _ => return None,
        };
        let rng = &mut self.rng;
        let (at_s, duration_s) = match target != Target::All && rng.random() {
            true => (0.0, DURATION_S),
            false => (draw_seconds(rng, LAST_FAULT_START_S), draw_seconds(rng, 70.0)),
        };
        let kind = FaultKind::Bandwidth { mbit_s: choose_item(rng, &rates_mbit_s) };
        Some(Fault { at_s, duration_s, target, kind })
    }

    fn draw_overlapping_faults(&mut self) -> Vec<Fault> {
        let has_only_crash_faults = self.rng.random_bool(0.5);
        let keeps_quorum = self.rng.random_bool(0.4);
        let may_equal_third = keeps_quorum && self.rng.random_bool(0.3);
        let minority = self.draw_minority(may_equal_third);
        let faults = (0..self.rng.random_range(2..=8)).filter_map(|_| {
            let kind = self.draw_kind();
            let affects_safety = is_limited_to_minority(kind);
            if (has_only_crash_faults && !is_crash_fault(kind))
                || (affects_safety && may_equal_third)
            {
                return None;
            }
            let target = if affects_safety || keeps_quorum {
                self.draw_subset(&minority, 0.6)
            } else {
                self.draw_unrestricted_target()
            }?;
            let max_duration_s = choose_item(&mut self.rng, &[1.0, 8.0, 30.0, 70.0]);
            Some(Fault {
                at_s: draw_seconds(&mut self.rng, LAST_FAULT_START_S),
                duration_s: draw_seconds(&mut self.rng, max_duration_s),
                target,
                kind,
            })
        });
        faults.collect()
    }
}

/// Whether overlapping faults of `kind` affect less than a third of stake. `random_losses` has the
/// flagged losses and wrong clocks beyond that.
fn is_limited_to_minority(kind: FaultKind) -> bool {
    match kind {
        FaultKind::ClockSkew { skew_ms } => skew_ms.unsigned_abs() > 2 * MAX_CLOCK_SKEW_MS,
        FaultKind::Byzantine { .. } => true,
        _ => kind.is_disk_loss(),
    }
}

/// Whether `kind` is a kill, a disk loss, a pause or a partition.
fn is_crash_fault(kind: FaultKind) -> bool {
    kind.is_restart() || matches!(kind, FaultKind::Pause {} | FaultKind::Partition { .. })
}

/// Adds transactions, with a change that names the issuer. In a third of the seeds, an earlier change
/// activates them. Payments then have scale 1, so bursts and blocks are small.
fn add_transactions(scenario: &mut Scenario) {
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(u64::MAX - 64);
    scenario.traffic.transaction_jobs_per_s = choose_item(&mut rng, &[1, 3]);
    let min_block_size = slotfin_types::ChainParameters::MIN_TRANSACTION_BLOCK_PAYMENTS;
    scenario.network.max_block_payments =
        choose_item(&mut rng, &[min_block_size, min_block_size, 1_000]);
    scenario.load_steps.iter_mut().for_each(|step| step.tps = step.tps.min(20));
    scenario.changes.insert(0, ScenarioChange { set_roles: true, ..ScenarioChange::default() });
    let version = ProtocolVersion::TRANSACTIONS;
    match rng.random_ratio(1, 3) {
        true => scenario.changes.insert(
            0,
            ScenarioChange { protocol_version: Some(version), ..ScenarioChange::default() },
        ),
        false => scenario.network.protocol_version = version,
    }
}

/// The scenario of `seed`. Its faults are drawn for the fleet after `overrides`.
pub fn draw_scenario(
    seed: u64,
    overrides: &Overrides,
) -> Result<Scenario, slotfin_testkit::scenario::ScenarioError> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut network = draw_network(&mut rng);
    let mut load_steps = vec![LoadStep { at_s: 0.0, tps: choose_item(&mut rng, &[1, 2, 5]) }];
    if overrides.nodes.is_none() && overrides.validators.is_none() {
        draw_rare_settings(seed, &mut network, &mut load_steps);
    }
    overrides.apply_to_network(&mut network);
    network.validate()?;
    let change_count = if overrides.has_changes { rng.random_range(1..=3) } else { 0 };
    let mut times_s: Vec<_> = (0..change_count)
        .map(|_| {
            draw_seconds(
                &mut rng,
                LAST_CHANGE_START_S.min(overrides.duration_s.unwrap_or(DURATION_S)),
            )
        })
        .collect();
    times_s.sort_by(f64::total_cmp);
    let changes = draw_changes(&mut rng, &network, &times_s);
    let scenario =
        Scenario { seed, duration_s: DURATION_S, network, changes, ..Scenario::default() };
    scenario.validate()?;
    let mut generator = FaultGenerator::new(rng, &scenario);
    let mut faults = if generator.rng.random_bool(0.08) {
        generator.draw_sequential_disk_losses()
    } else {
        [generator.draw_overlapping_faults(), generator.draw_kills_of_all(&times_s)].concat()
    };
    faults.extend(generator.draw_bandwidth_fault());
    let mut scenario = Scenario {
        name: format!("random-{seed}"),
        traffic: TrafficSettings {
            sender_skew: 0.8,
            entry_skew: 0.7,
            duplicate_fraction: 0.1,
            double_spend_fraction: 0.02,
            invalid_fraction: 0.03,
            ..TrafficSettings::default()
        },
        load_steps,
        faults,
        ..scenario
    };
    add_losses(&mut scenario, overrides);
    if overrides.has_transactions {
        add_transactions(&mut scenario);
    }
    scenario.faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    overrides.apply_to_scenario(scenario)
}
