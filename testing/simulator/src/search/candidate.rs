//! A point of the search space: a network, and faults whose targets are roles.

use rand::Rng as _;
use rand_chacha::ChaCha8Rng;
use slotfin_testkit::{
    fleet::Distribution::{Uniform, Zipf},
    scenario::{
        Fault, FaultKind, LoadStep, NetworkSettings, Scenario, ScenarioError, Target,
        TrafficSettings,
    },
};

use super::{SearchRun, selection::Selector};
use crate::{
    Options, Overrides, random::choose_item, random_changes::draw_changes,
    simulation::run_simulation,
};

/// No schedule has an outage, so a run needs no time for a recovery.
const MIN_DRAIN_SLOTS: u64 = 1;

/// A fault whose nodes are selected when it starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct PlannedFault {
    /// The start, after time 0.
    pub at_ms: u64,
    pub duration_ms: u64,
    pub kind: FaultKind,
    pub selector: Selector,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Candidate {
    /// Everything but the faults.
    pub scenario: Scenario,
    pub faults: Vec<PlannedFault>,
}

impl Candidate {
    /// A network without faults. Most are small, because a run's cost grows with its links.
    pub fn draw_network(
        seed: u64,
        overrides: &Overrides,
        rng: &mut ChaCha8Rng,
    ) -> Result<Self, ScenarioError> {
        let nodes = match rng.random_range(0..100) {
            0..76 => rng.random_range(4..=7),
            76..94 => rng.random_range(8..=10),
            94..99 => rng.random_range(11..=16),
            // Only these are large enough to relay.
            _ => rng.random_range(22..=25),
        };
        let network = NetworkSettings {
            nodes,
            validators: nodes * choose_item(rng, &[1, 16, 256, 256]).min(4_096 / nodes),
            wallets: 16,
            stake: choose_item(rng, &[Uniform, Uniform, Zipf(0.5)]),
            placement: choose_item(rng, &[Uniform, Uniform, Uniform, Zipf(0.5)]),
            sites: rng.random_range(2..=nodes.min(5)),
            site_rtt_ms: choose_item(rng, &[0, 20, 80, 120, 200, 300, 300]),
            ..NetworkSettings::default()
        };
        // A change that starts at once has its handover in the middle of the run.
        let changes = draw_changes(rng, &network, overrides.has_changes.then_some(0.0).as_slice());
        let scenario = overrides.apply_to_scenario(Scenario {
            changes,
            name: format!("search-{seed}"),
            seed,
            duration_s: if rng.random_bool(0.9) { 28.0 } else { 60.0 },
            network,
            traffic: TrafficSettings { entry_skew: 1.0, ..TrafficSettings::default() },
            load_steps: vec![LoadStep { at_s: 0.0, tps: 4 }],
            ..Scenario::default()
        })?;
        Ok(Self { scenario, faults: Vec::new() })
    }

    /// The run's scenario lists the selected nodes, and omits the faults that selected none.
    pub fn simulate_schedule(&self, options: &Options) -> anyhow::Result<SearchRun> {
        let faults = self.faults.iter().map(|fault| Fault {
            at_s: fault.at_ms as f64 / 1e3,
            duration_s: fault.duration_ms as f64 / 1e3,
            target: Target::Nodes(Vec::new()),
            kind: fault.kind,
        });
        let scenario = Scenario { faults: faults.collect(), ..self.scenario.clone() };
        let mut faults = scenario.faults.clone();
        let report = run_simulation(&scenario, options, MIN_DRAIN_SLOTS, &mut |start| {
            let nodes = self.faults[start.fault_index].selector.select_nodes(start);
            faults[start.fault_index].target = Target::Nodes(nodes.clone());
            Ok(nodes)
        })?;
        faults.retain(|fault| fault.target != Target::Nodes(Vec::new()));
        Ok(SearchRun::new(Scenario { faults, ..scenario }, &report.summary))
    }
}
