//! Starts and ends a scenario's faults, and resolves their targets at their start.

use std::collections::BTreeMap;

use slotfin_consensus::rank_proposers;
use slotfin_storage::MemoryDisk;
use slotfin_testkit::{
    conditions::FaultWindow,
    scenario::{Duty, FaultKind, ScenarioError, SecondDisk, convert_to_ms},
};
use slotfin_types::{NodeIndex, UnixMs};

use crate::{cluster::Cluster, context::Context, event_queue::EventQueue, host::Host};

/// For how long the first process of a duplicated node is down at the fault's end.
const RESTART_MS: u64 = 100;

/// Each variant holds the index of a fault.
enum FaultStep {
    /// Copies all disks for a later rollback, whose target is not known yet.
    CopyDisks(usize),
    Start(usize),
    /// Kills the second processes of a `duplicate`.
    StopSecond(usize),
    /// Kills its first processes until its end.
    RestartFirst(usize),
    End(usize),
}

/// A fault that is about to start, and the state from which its target is resolved.
pub(crate) struct FaultStart<'a> {
    pub context: &'a Context,
    pub cluster: &'a Cluster,
    /// Time 0 of the scenario.
    pub run_start_ms: UnixMs,
    pub fault_index: usize,
}

/// Returns the nodes of a fault. A fault without nodes leaves the run unchanged.
pub(crate) type TargetResolver<'a> =
    &'a mut dyn FnMut(&FaultStart) -> Result<Vec<NodeIndex>, ScenarioError>;

pub(crate) struct FaultInjector<'a> {
    resolve_target: TargetResolver<'a>,
    /// The nodes of each fault that has started and not ended.
    active_faults: BTreeMap<usize, Vec<NodeIndex>>,
    context: &'a Context,
    start_ms: UnixMs,
    steps: EventQueue<FaultStep>,
    disk_copies: BTreeMap<usize, Vec<MemoryDisk>>,
}

impl<'a> FaultInjector<'a> {
    /// `start_ms` is time 0 of the scenario.
    pub fn new(context: &'a Context, start_ms: UnixMs, resolve_target: TargetResolver<'a>) -> Self {
        let mut steps = EventQueue::default();
        for (index, fault) in context.scenario.faults.iter().enumerate() {
            let span = fault.get_span_ms(&context.scenario);
            if let FaultKind::Rollback { rollback_s, .. } = fault.kind {
                let copy_ms = span.start.saturating_sub(convert_to_ms(rollback_s));
                steps.push_event(start_ms + copy_ms, FaultStep::CopyDisks(index));
            }
            steps.push_event(start_ms + span.start, FaultStep::Start(index));
            if let FaultKind::Duplicate { second_s, .. } = fault.kind {
                let restart_ms = span.end.saturating_sub(RESTART_MS).max(span.start);
                let stop_ms = restart_ms.min(span.start + convert_to_ms(second_s));
                steps.push_event(start_ms + stop_ms, FaultStep::StopSecond(index));
                steps.push_event(start_ms + restart_ms, FaultStep::RestartFirst(index));
            }
            steps.push_event(start_ms + span.end, FaultStep::End(index));
        }
        Self {
            resolve_target,
            active_faults: BTreeMap::new(),
            context,
            start_ms,
            steps,
            disk_copies: BTreeMap::new(),
        }
    }

    pub fn get_next_time(&self) -> Option<UnixMs> {
        self.steps.get_next_time()
    }

    pub fn run_due_steps(&mut self, cluster: &mut Cluster) -> Result<(), ScenarioError> {
        let Some((now, steps)) = self.steps.pop_due_events(cluster.now) else { return Ok(()) };
        let clock = self.context.spec.clock;
        let slot = clock.get_slot(now);
        let _span =
            tracing::error_span!("at", %slot, ms = now - clock.get_slot_start(slot)).entered();
        let mut has_changed = false;
        for step in steps {
            match step {
                FaultStep::CopyDisks(index) => {
                    let copies = cluster.hosts.iter().map(|host| host.disk.copy_deep());
                    self.disk_copies.insert(index, copies.collect());
                }
                FaultStep::Start(index) => has_changed |= self.start_fault(index, cluster)?,
                FaultStep::StopSecond(index) => {
                    let (machines, nodes) = (cluster.machines, self.active_faults.get(&index));
                    let twins =
                        nodes.into_iter().flatten().filter_map(|node| machines.find_twin(*node));
                    cluster.stopped_machines.extend(twins);
                    has_changed = true;
                }
                FaultStep::RestartFirst(index) => {
                    self.restart_first_processes(index, cluster);
                    has_changed = true;
                }
                FaultStep::End(index) if self.active_faults.remove(&index).is_some() => {
                    tracing::warn!("fault {index} ends");
                    has_changed = true;
                }
                FaultStep::End(_) => {}
            }
        }
        if has_changed {
            cluster.apply_faults();
        }
        Ok(())
    }

    fn restart_first_processes(&self, index: usize, cluster: &mut Cluster) {
        let nodes = self.active_faults.get(&index).cloned().unwrap_or_default();
        for node in &nodes {
            cluster.hosts[node.to_usize()].restore_if_superseded();
            cluster.stopped_machines.remove(node);
        }
        let scenario = &self.context.scenario;
        let end_ms = self.start_ms + scenario.faults[index].get_span_ms(scenario).end;
        let (start_ms, kind) = (cluster.now, FaultKind::Kill {});
        cluster.fault_windows.push(FaultWindow { start_ms, end_ms, nodes, kind });
    }

    /// Returns whether the fault has a target.
    fn start_fault(&mut self, index: usize, cluster: &mut Cluster) -> Result<bool, ScenarioError> {
        let (context, scenario) = (self.context, &self.context.scenario);
        let start =
            FaultStart { context, cluster, run_start_ms: self.start_ms, fault_index: index };
        let nodes = (self.resolve_target)(&start)?;
        if nodes.is_empty() {
            return Ok(false);
        }
        self.active_faults.insert(index, nodes.clone());
        let (kind, span) =
            (scenario.faults[index].kind, scenario.faults[index].get_span_ms(scenario));
        tracing::warn!(?kind, ?nodes, "fault {index} starts");
        if let FaultKind::Duplicate { disk, .. } = kind {
            start_second_processes(cluster, &nodes, disk);
        } else if kind.is_disk_loss() {
            let copies = self.disk_copies.remove(&index).unwrap_or_default();
            for node in &nodes {
                let disk = copies.get(node.to_usize()).cloned().unwrap_or_default();
                let host = &mut cluster.hosts[node.to_usize()];
                host.replace_disk(disk, kind.is_detected_disk_loss());
                host.restore_if_superseded();
            }
        }
        let [start_ms, end_ms] = [span.start, span.end].map(|offset_ms| self.start_ms + offset_ms);
        if let FaultKind::SwitchBuild { .. } = kind {
            // Only the exit of a node without the active version has no end.
            (cluster.fault_windows.iter_mut())
                .filter(|window| window.end_ms == UnixMs::MAX && nodes.contains(&window.nodes[0]))
                .for_each(|window| window.end_ms = end_ms);
        }
        cluster.fault_windows.push(FaultWindow { start_ms, end_ms, nodes, kind });
        Ok(true)
    }
}

/// A second process of an overlapping fault is replaced.
fn start_second_processes(cluster: &mut Cluster, nodes: &[NodeIndex], second_disk: SecondDisk) {
    let machines = cluster.machines;
    let twins = Vec::from_iter(nodes.iter().filter_map(|node| machines.find_twin(*node)));
    cluster.stopped_machines.extend(&twins);
    cluster.apply_faults();
    for (node, twin) in nodes.iter().zip(twins) {
        let disk = match second_disk {
            SecondDisk::Empty => MemoryDisk::default(),
            _ => cluster.hosts[node.to_usize()].disk.copy_deep(),
        };
        let host = cluster.get_host_mut(twin);
        host.replace_disk(disk, second_disk != SecondDisk::Snapshot);
        host.restore_if_superseded();
        cluster.stopped_machines.remove(&twin);
    }
}

impl FaultStart<'_> {
    /// The nodes that the fault's `target` names.
    pub fn resolve_target(&self) -> Result<Vec<NodeIndex>, ScenarioError> {
        let scenario = &self.context.scenario;
        let node_stakes = &self.cluster.epochs[self.cluster.spec.epoch.0 as usize].node_stakes;
        scenario.resolve_target(self.fault_index, node_stakes, |duty| self.list_duty_holders(duty))
    }

    pub fn list_duty_holders(&self, duty: Duty) -> Vec<NodeIndex> {
        let (spec, cluster) = (&self.cluster.spec, self.cluster);
        match duty {
            Duty::Proposer => (1..=cluster.hosts.len() as u64)
                .map(|offset| rank_proposers(spec, spec.clock.get_slot(cluster.now) + offset)[0])
                .collect(),
            Duty::Aggregator => (cluster.hosts.iter().filter_map(Host::get_running_process))
                .max_by_key(|process| process.replica.get_status().justified.round)
                .map(|process| process.replica.get_aggregation_report().vote_plan)
                .map(|plan| plan.positions.iter().rev().map(|position| position.node).collect())
                .unwrap_or_default(),
        }
    }
}
