//! Acts as the operators of a scenario's changes: submits each, starts the joining nodes, collects
//! the acceptances, and stops the nodes that have left.

use std::{collections::VecDeque, sync::Arc};

use anyhow::Context as _;
use slotfin_chain::{ChainError, ChangeRefusal, EpochRegistry};
use slotfin_testkit::{
    check::{Check, Violation},
    conditions::FaultWindow,
    scenario::{FaultKind, PlannedChange},
    timeline::EpochSpan,
};
use slotfin_types::{
    BlsPublicKey, ChainSpec, Change, Epoch, Name, NodeIdentity, NodeIndex, NodeUpdate, OperatorKey,
    SignedChange, UnixMs, ValidatorEntry, hash_parts,
};

use crate::{
    cluster::Cluster, context::Context, host::Host, operators::Operators, signatures::sign_change,
};

/// Longer than any simulation, and than any injected clock skew.
const CHANGE_LIFETIME_SLOTS: u64 = 100_000;
/// A node that has left is stopped this long after the next epoch's first finality at the latest.
const MAX_LEAVING_SLOTS: u64 = 8;

/// The identity of `node` from its rotation into `rotation_epoch`. A joining node has that of epoch 0.
pub(crate) fn derive_identity(node: NodeIndex, rotation_epoch: Epoch) -> NodeIdentity {
    NodeIdentity(
        hash_parts(&[&node.0.to_le_bytes(), &rotation_epoch.0.to_le_bytes(), b"identity"]).0,
    )
}

fn build_update(
    node: NodeIndex,
    rotation_epoch: Epoch,
    stakes: impl Iterator<Item = u64>,
) -> NodeUpdate {
    let identity = derive_identity(node, rotation_epoch);
    let validators = stakes.zip(0u32..).map(|(stake, index)| {
        let mut public_key = BlsPublicKey::default();
        public_key.0[..32].copy_from_slice(&identity.0);
        public_key.0[32..36].copy_from_slice(&index.to_le_bytes());
        ValidatorEntry { public_key, proof_of_possession: Default::default(), stake }
    });
    NodeUpdate {
        node,
        name: Name(format!("node-{node}")),
        identity,
        operator_key: OperatorKey(identity.0),
        validators: validators.collect(),
    }
}

/// The change that ends the epoch of `spec`, with the approvals of all members.
pub(crate) fn build_change(spec: &ChainSpec, planned: &PlannedChange, now: UnixMs) -> SignedChange {
    let membership = &spec.membership;
    let rotated = planned.rotated_nodes.iter().map(|node| {
        let stakes = membership
            .get_validators(*node)
            .iter()
            .map(|index| membership.get_validator_stake(*index).0);
        build_update(*node, spec.epoch + 1, stakes)
    });
    let stakes = std::iter::repeat_n(planned.validator_stake, planned.validators_per_node);
    let added =
        planned.added_nodes.iter().map(|node| build_update(*node, Epoch(0), stakes.clone()));
    let change = Change {
        chain_id: spec.chain_id,
        epoch: spec.epoch,
        expiry_slot: spec.clock.get_slot(now) + CHANGE_LIFETIME_SLOTS,
        removed_nodes: planned.removed_nodes.clone(),
        nodes: rotated.chain(added).collect(),
        parameters: planned.parameters.clone(),
    };
    let digest = Change::compute_approval_digest(&change.compute_id());
    let approvals = spec.set.iter_members().map(|(node, _)| sign_change(node, digest)).collect();
    SignedChange { change, approvals, acceptances: Vec::new() }
}

/// An accepted change that gives half of the stake to a node that never starts.
pub(crate) fn build_deferred_change(spec: &ChainSpec, now: UnixMs) -> SignedChange {
    let mut change = build_change(spec, &PlannedChange::default(), now).change;
    let (node, stake) = (NodeIndex(spec.set.nodes.len() as u32), spec.membership.total_stake().0);
    change.nodes.push(build_update(node, Epoch(u32::MAX), [stake].into_iter()));
    let (id, members) = (change.compute_id(), || spec.set.iter_members().map(|(node, _)| node));
    let approvals = members().map(|node| sign_change(node, Change::compute_approval_digest(&id)));
    let acceptances = members()
        .chain([node])
        .map(|node| sign_change(node, Change::compute_acceptance_digest(&id)));
    SignedChange { change, approvals: approvals.collect(), acceptances: acceptances.collect() }
}

fn has_finalized_in(host: &Host, epoch: Epoch) -> bool {
    host.get_running_process()
        .is_some_and(|process| process.replica.get_status().finalized.round.to_epoch() >= epoch)
}

/// The ready hosts whose latest epoch is `epoch`.
fn iter_ready_hosts(
    cluster: &Cluster,
    epoch: Epoch,
) -> impl Iterator<Item = (&Host, &EpochRegistry)> {
    (cluster.hosts.iter())
        .filter_map(|host| Some((host, host.get_ready_process()?.view.get_epochs())))
        .filter(move |(_, epochs)| epochs.get_sets().get_latest().epoch == epoch)
}

/// A node that has exited because it lacks the active version is down until its next `switch_build`.
fn record_unsupported_exits(cluster: &mut Cluster) {
    let is_unsupported = |error: &mut anyhow::Error| {
        matches!(error.downcast_ref(), Some(ChainError::UnsupportedVersion { .. }))
    };
    let (start_ms, window_count) = (cluster.now, cluster.fault_windows.len());
    for host in &mut cluster.hosts {
        if host.get_max_version() < cluster.spec.get_protocol_version()
            && host.exit_error.take_if(is_unsupported).is_some()
        {
            let (nodes, kind) = (vec![host.node], FaultKind::Kill {});
            cluster.fault_windows.push(FaultWindow { start_ms, end_ms: UnixMs::MAX, nodes, kind });
        }
    }
    if cluster.fault_windows.len() > window_count {
        cluster.apply_faults();
    }
}

pub(crate) struct ChangeDriver {
    /// Time 0 of the scenario.
    start_ms: UnixMs,
    /// The changes that are to take effect, by the epoch that they end.
    planned_changes: Vec<PlannedChange>,
    /// The changes with `expect_refused` that no node has refused yet.
    unrefused_changes: VecDeque<PlannedChange>,
    /// The change that ends the latest epoch.
    signed: Option<Arc<SignedChange>>,
    submission_count: usize,
    operators: Option<Operators>,
}

impl ChangeDriver {
    pub fn new(context: &Context, start_ms: UnixMs) -> anyhow::Result<Self> {
        let (unrefused_changes, planned_changes): (Vec<_>, _) =
            context.scenario.plan_changes()?.into_iter().partition(|change| change.expect_refused);
        Ok(Self {
            start_ms,
            planned_changes,
            unrefused_changes: unrefused_changes.into(),
            signed: None,
            submission_count: 0,
            operators: context.options.has_operators.then(|| Operators::new(context.scenario.seed)),
        })
    }

    /// The number of changes whose epoch has finalized a checkpoint.
    pub fn count_completed(&self, cluster: &Cluster) -> usize {
        cluster.epochs.iter().filter(|epoch| epoch.span.end <= cluster.now).count()
    }

    pub fn check_completion(&self, cluster: &Cluster) -> Option<Violation> {
        let incomplete_change = self.planned_changes.get(self.count_completed(cluster));
        let change = self.unrefused_changes.front().or(incomplete_change)?;
        let outcome = if change.expect_refused { "was not refused" } else { "did not take effect" };
        Some(Violation::new(Check::Run, format!("change[{}] {outcome}", change.index)))
    }

    /// A loss of the quorum that a guard should have prevented.
    pub fn take_guard_violation(&mut self) -> Option<Violation> {
        self.operators.as_mut()?.violation.take()
    }

    pub fn run_step(&mut self, cluster: &mut Cluster) -> anyhow::Result<()> {
        self.submit_refusable_changes(cluster)?;
        if self.planned_changes.is_empty() {
            return Ok(());
        }
        self.observe_epochs(cluster);
        self.stop_leaving_nodes(cluster);
        record_unsupported_exits(cluster);
        self.operators.iter_mut().for_each(|operators| operators.run_step(cluster));
        let index = self.count_completed(cluster);
        let is_due = (self.planned_changes.get(index))
            .is_some_and(|change| cluster.now >= self.start_ms + change.at_ms);
        if !is_due || index != cluster.spec.epoch.0 as usize {
            return Ok(());
        }
        let planned = &self.planned_changes[index];
        if let Some(operators) = &mut self.operators
            && let Some(deferred) = operators.poll_deferred_change(cluster, planned)
        {
            return match self.submit_change(cluster, deferred) {
                Err(ChangeRefusal::NotViable(_)) => Ok(()),
                result => result.context("cannot submit the deferred change"),
            };
        }
        let signed = self.signed.get_or_insert_with(|| {
            tracing::warn!(?planned, "change {index} starts");
            cluster.set_absent(&planned.added_nodes, false);
            Arc::new(build_change(&cluster.spec, planned, cluster.now))
        });
        // The conditions of `slotfin change accept`.
        let version = signed.change.get_activated_version();
        let is_ready = |node: &NodeIndex| {
            let host = &cluster.hosts[node.to_usize()];
            host.get_ready_process().is_some_and(|process| {
                slotfin_core::queries::get_sync_progress(&process.view).is_none()
                    && version <= Some(host.get_max_version())
            })
        };
        if signed.acceptances.is_empty() && planned.added_nodes.iter().all(is_ready) {
            let (next_set, signed) =
                (signed.change.compute_next_set(&cluster.spec)?, Arc::make_mut(signed));
            let digest = Change::compute_acceptance_digest(&signed.change.compute_id());
            let ready_nodes =
                next_set.iter_members().map(|(node, _)| node).filter(is_ready).filter(|node| {
                    !self
                        .operators
                        .as_ref()
                        .is_some_and(|operators| operators.lacks_next_keys(*node))
                });
            signed.acceptances = ready_nodes.map(|node| sign_change(node, digest)).collect();
            if signed.check_accepting_stake(&next_set).is_err() {
                signed.acceptances.clear();
            }
        }
        let signed = signed.clone();
        if let Some(operators) = self.operators.as_mut().filter(|_| !signed.acceptances.is_empty())
            && !operators.poll_submission(cluster, &signed)
        {
            return Ok(());
        }
        self.submit_change(cluster, signed)
            .with_context(|| format!("cannot submit change[{index}]"))
    }

    /// Submits the due changes with `expect_refused`. Fails unless each is refused as not viable.
    fn submit_refusable_changes(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        while let Some(change) = self.unrefused_changes.front()
            && change.epoch == cluster.spec.epoch
            && cluster.now >= self.start_ms + change.at_ms
            && let Some((host, epochs)) = iter_ready_hosts(cluster, change.epoch).next()
        {
            let signed = Arc::new(build_change(&cluster.spec, change, cluster.now));
            let slot = cluster.spec.clock.get_slot(host.read_clock(cluster.now));
            match epochs.submit_change(signed, slot) {
                Err(ChangeRefusal::NotViable(_)) => self.unrefused_changes.pop_front(),
                Err(error) => return Err(error.into()),
                Ok(_) => anyhow::bail!(
                    "node {} admitted change[{}], expected a refusal",
                    host.node,
                    change.index
                ),
            };
        }
        Ok(())
    }

    /// Submits to another node in each slot, because any one may be faulty.
    fn submit_change(
        &mut self,
        cluster: &mut Cluster,
        signed: Arc<SignedChange>,
    ) -> Result<(), ChangeRefusal> {
        let clock = cluster.spec.clock;
        let offset_ms = cluster.now - clock.get_slot_start(clock.get_slot(cluster.now));
        if offset_ms != crate::simulation::SAMPLE_PERIOD_MS {
            return Ok(());
        }
        let ready_hosts: Vec<_> = iter_ready_hosts(cluster, signed.change.epoch).collect();
        self.submission_count += 1;
        if let Some((host, epochs)) = ready_hosts.iter().cycle().nth(self.submission_count) {
            epochs.submit_change(signed, clock.get_slot(host.read_clock(cluster.now)))?;
            cluster.wake_host(host.node);
        }
        Ok(())
    }

    fn observe_epochs(&mut self, cluster: &mut Cluster) {
        let mut processes = cluster.hosts.iter().filter_map(Host::get_running_process);
        if let Some(spec) = processes.find_map(|process| {
            process.view.get_epochs().get_sets().get_for_epoch(cluster.spec.epoch + 1)
        }) {
            let node_stakes =
                self.planned_changes[cluster.spec.epoch.0 as usize].node_stakes.clone();
            cluster.epochs.push(EpochSpan { span: cluster.now..UnixMs::MAX, node_stakes });
            let previous = std::mem::replace(&mut cluster.spec, spec);
            self.signed = None;
            if let Some(operators) = &mut self.operators {
                operators.handle_handover(cluster, &previous.membership);
            }
        }
        if let [.., previous, _] = &mut cluster.epochs[..]
            && cluster.hosts.iter().any(|host| has_finalized_in(host, cluster.spec.epoch))
        {
            previous.span.end = previous.span.end.min(cluster.now);
        }
    }

    fn stop_leaving_nodes(&self, cluster: &mut Cluster) {
        let timeout_ms = MAX_LEAVING_SLOTS * cluster.spec.clock.timing.slot_ms();
        for (index, planned) in
            self.planned_changes[..self.count_completed(cluster)].iter().enumerate()
        {
            let is_overdue = cluster.now >= cluster.epochs[index].span.end + timeout_ms;
            let mut nodes = planned.removed_nodes.clone();
            nodes.retain(|node| is_overdue || cluster.hosts[node.to_usize()].may_leave());
            cluster.set_absent(&nodes, true);
        }
    }
}
