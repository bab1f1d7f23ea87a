//! Starts and ends a scenario's faults, and resolves their targets at their start.

use std::collections::BTreeMap;

use slotfin_consensus::rank_proposers;
use slotfin_storage::MemoryDisk;
use slotfin_testkit::{
    conditions::FaultWindow,
    scenario::{Duty, FaultKind, ScenarioError, convert_to_ms},
};
use slotfin_types::{NodeIndex, UnixMs};

use crate::{cluster::Cluster, context::Context, event_queue::EventQueue, host::Host};

/// Each variant holds the index of a fault.
enum FaultStep {
    /// Copies all disks for a later rollback, whose target is not known yet.
    CopyDisks(usize),
    Start(usize),
    End(usize),
}

pub(crate) struct FaultInjector<'a> {
    context: &'a Context,
    start_ms: UnixMs,
    steps: EventQueue<FaultStep>,
    disk_copies: BTreeMap<usize, Vec<MemoryDisk>>,
}

impl<'a> FaultInjector<'a> {
    /// `start_ms` is time 0 of the scenario.
    pub fn new(context: &'a Context, start_ms: UnixMs) -> Self {
        let mut steps = EventQueue::default();
        for (index, fault) in context.scenario.faults.iter().enumerate() {
            let span = fault.get_span_ms(&context.scenario);
            if let FaultKind::Rollback { rollback_s } = fault.kind {
                let copy_ms = span.start.saturating_sub(convert_to_ms(rollback_s));
                steps.push_event(start_ms + copy_ms, FaultStep::CopyDisks(index));
            }
            steps.push_event(start_ms + span.start, FaultStep::Start(index));
            steps.push_event(start_ms + span.end, FaultStep::End(index));
        }
        Self { context, start_ms, steps, disk_copies: BTreeMap::new() }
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
        for step in steps {
            match step {
                FaultStep::CopyDisks(index) => {
                    let copies = cluster.hosts.iter().map(|host| host.disk.copy_deep());
                    self.disk_copies.insert(index, copies.collect());
                }
                FaultStep::Start(index) => self.start_fault(index, cluster)?,
                FaultStep::End(index) => tracing::warn!("fault {index} ends"),
            }
        }
        cluster.apply_faults();
        Ok(())
    }

    fn start_fault(&mut self, index: usize, cluster: &mut Cluster) -> Result<(), ScenarioError> {
        let Context { scenario, node_stakes, .. } = self.context;
        let nodes = scenario
            .resolve_target(index, node_stakes, |duty| self.list_duty_holders(duty, cluster))?;
        let (kind, span) =
            (scenario.faults[index].kind, scenario.faults[index].get_span_ms(scenario));
        tracing::warn!(?kind, ?nodes, "fault {index} starts");
        if kind.is_disk_loss() {
            let copies = self.disk_copies.remove(&index).unwrap_or_default();
            for node in &nodes {
                let disk = copies.get(node.to_usize()).cloned().unwrap_or_default();
                cluster.hosts[node.to_usize()].replace_disk(disk);
            }
        }
        let [start_ms, end_ms] = [span.start, span.end].map(|offset_ms| self.start_ms + offset_ms);
        cluster.fault_windows.push(FaultWindow { start_ms, end_ms, nodes, kind });
        Ok(())
    }

    fn list_duty_holders(&self, duty: Duty, cluster: &Cluster) -> Vec<NodeIndex> {
        let spec = &self.context.spec;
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
