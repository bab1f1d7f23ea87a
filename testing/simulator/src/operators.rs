//! Draws what operators do beside a change: they replace a deferred one, lack a rotation's keys, crash
//! after their acceptance, and stop nodes that the stop check allows. None of it may cost a quorum
//! where the nodes could have known that.

use std::sync::Arc;

use rand::{
    Rng as _, SeedableRng as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use rand_chacha::ChaCha8Rng;
use slotfin_replica::StopView;
use slotfin_testkit::{
    check::{Check, Violation},
    conditions::FaultWindow,
    scenario::{FaultKind, PlannedChange},
};
use slotfin_types::{
    Bitfield, Membership, NodeIndex, SignedChange, UnixMs, session_graph::SessionAnswer,
};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::{changes::build_deferred_change, cluster::Cluster};

/// For how long a crashed, stopped or keyless node is down.
const OUTAGE_SLOTS: u64 = 5;
/// The most by which the actions and their outages delay one change.
pub(crate) const MAX_DELAY_SLOTS: u64 = 4 + 3 * OUTAGE_SLOTS;
/// The proposers know of a crash after this time.
const DETECTION_SLOTS: u64 = 2;

/// The course of the change that ends the latest epoch.
struct ChangePlan {
    /// An accepted change whose set has no quorum, and the time at which the real one replaces it.
    deferred: Option<(Arc<SignedChange>, UnixMs)>,
    /// Rotated nodes that do not accept, and exit at the handover.
    keyless_nodes: Bitfield,
    /// When the acceptances are submitted; `None` until they suffice.
    submission_time: Option<UnixMs>,
}

struct StopCheck {
    node: NodeIndex,
    start_time: UnixMs,
    /// `None` until `start_time`.
    answers: Option<UnboundedReceiver<SessionAnswer>>,
}

/// A stop that the check of `query_time` has allowed.
struct AllowedStop {
    query_time: UnixMs,
    window: FaultWindow,
}

pub(crate) struct Operators {
    rng: ChaCha8Rng,
    plan: Option<ChangePlan>,
    stop_checks: Vec<StopCheck>,
    allowed_stops: Vec<AllowedStop>,
    pub violation: Option<Violation>,
}

/// The fault windows do not show whether such a node was present at a given time.
fn has_second_process(cluster: &Cluster, node: NodeIndex) -> bool {
    (cluster.fault_windows.iter()).any(|window| {
        matches!(window.kind, FaultKind::Duplicate { .. }) && window.nodes.contains(&node)
    })
}

/// The nodes that do not run from `start_time` through `end_time`.
fn list_down_nodes(cluster: &Cluster, start_time: UnixMs, end_time: UnixMs) -> Bitfield {
    let windows = cluster.fault_windows.iter().filter(|window| {
        matches!(window.kind, FaultKind::Kill {} | FaultKind::Pause {})
            && window.start_ms <= start_time
            && end_time < window.end_ms
    });
    let nodes = windows
        .flat_map(|window| &window.nodes)
        .filter(|node| !has_second_process(cluster, **node));
    nodes.map(|node| node.to_usize()).collect()
}

fn exceeds_one_third(membership: &Membership, nodes: &Bitfield) -> bool {
    membership.exceeds_one_third(membership.sum_node_stake(nodes))
}

fn start_outage(cluster: &mut Cluster, nodes: Vec<NodeIndex>) -> FaultWindow {
    let end_ms = cluster.now + OUTAGE_SLOTS * cluster.spec.clock.timing.slot_ms();
    let window = FaultWindow { start_ms: cluster.now, end_ms, nodes, kind: FaultKind::Kill {} };
    cluster.fault_windows.push(window.clone());
    cluster.apply_faults();
    window
}

impl Operators {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(u64::MAX - 65);
        let (stop_checks, allowed_stops) = Default::default();
        Self { rng, plan: None, stop_checks, allowed_stops, violation: None }
    }

    fn draw_plan(&mut self, cluster: &Cluster, planned: &PlannedChange) -> ChangePlan {
        let (rng, slot_ms) = (&mut self.rng, cluster.spec.clock.timing.slot_ms());
        // The index of the node that never starts could be that of a second machine.
        let deferred = (rng.random_bool(0.4) && cluster.second_hosts.is_empty()).then(|| {
            let signed = build_deferred_change(&cluster.spec, cluster.now);
            (Arc::new(signed), cluster.now + rng.random_range(2..=4) * slot_ms)
        });
        let mut spare_stake = (planned.node_stakes.iter().sum::<u64>() - 1) / 3;
        let keyless_nodes =
            planned.rotated_nodes.iter().map(|node| node.to_usize()).filter(|node| {
                let remainder = spare_stake.checked_sub(planned.node_stakes[*node]);
                rng.random_bool(0.7) && remainder.map(|stake| spare_stake = stake).is_some()
            });
        ChangePlan { deferred, keyless_nodes: keyless_nodes.collect(), submission_time: None }
    }

    /// The change that is to be submitted before `planned`, which is due, may begin.
    pub fn poll_deferred_change(
        &mut self,
        cluster: &Cluster,
        planned: &PlannedChange,
    ) -> Option<Arc<SignedChange>> {
        let plan = self.plan.take().unwrap_or_else(|| self.draw_plan(cluster, planned));
        let (signed, end_time) = self.plan.insert(plan).deferred.as_ref()?;
        (cluster.now < *end_time).then(|| signed.clone())
    }

    pub fn lacks_next_keys(&self, node: NodeIndex) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.keyless_nodes.contains(node.to_usize()))
    }

    /// Whether `accepted` is to be submitted yet. Until then, one of its nodes may crash.
    pub fn poll_submission(&mut self, cluster: &mut Cluster, accepted: &SignedChange) -> bool {
        let Some(plan) = &mut self.plan else { return true };
        let (rng, slot_ms) = (&mut self.rng, cluster.spec.clock.timing.slot_ms());
        let submission_time = plan.submission_time.get_or_insert_with(|| {
            let has_crash = rng.random_bool(0.4);
            if let Some(acceptance) = accepted.acceptances.choose(rng).filter(|_| has_crash) {
                start_outage(cluster, vec![acceptance.node]);
            }
            let time = cluster.now + u64::from(has_crash) * DETECTION_SLOTS * slot_ms;
            let (start_time, count) =
                (time + rng.random_range(0..2 * slot_ms), rng.random_range(0..=3));
            let hosts = cluster.iter_present_hosts().choose_multiple(rng, count);
            (self.stop_checks).extend(hosts.iter().map(|host| StopCheck {
                node: host.node,
                start_time,
                answers: None,
            }));
            time
        });
        cluster.now >= *submission_time
    }

    /// Due when `cluster.spec` has become the next epoch after `previous`.
    pub fn handle_handover(&mut self, cluster: &mut Cluster, previous: &Membership) {
        let Some(ChangePlan { keyless_nodes, .. }) = self.plan.take() else { return };
        let (spec, slot) = (cluster.spec.clone(), cluster.spec.get_anchor_header().slot);
        let [start_time, end_time] =
            [slot - DETECTION_SLOTS, slot + 1].map(|slot| spec.clock.get_slot_start(slot));
        let mut nodes = list_down_nodes(cluster, start_time, end_time);
        let had_quorum = !exceeds_one_third(previous, &nodes);
        nodes.insert_all(&keyless_nodes);
        if had_quorum && exceeds_one_third(&spec.membership, &nodes) {
            let text =
                format!("epoch {} began without nodes {nodes:?}, and so a quorum", spec.epoch);
            self.violation.get_or_insert(Violation::new(Check::Run, text));
        }
        if !keyless_nodes.is_empty() {
            tracing::warn!(?keyless_nodes, "nodes exit for lack of their keys");
            start_outage(
                cluster,
                keyless_nodes.iter().map(|node| NodeIndex(node as u32)).collect(),
            );
        }
    }

    /// Whether the stop check of the node allows its stop; `None` while it runs.
    fn poll_stop_check(cluster: &mut Cluster, check: &mut StopCheck) -> Option<bool> {
        let (node, query_ms) = (check.node, cluster.spec.clock.timing.stop_query_ms());
        let Some(receiver) = &mut check.answers else {
            if cluster.now >= check.start_time {
                let (sender, receiver) = unbounded_channel();
                (check.start_time, check.answers) = (cluster.now, Some(receiver));
                cluster.hosts[node.to_usize()].query_sessions(sender);
                cluster.wake_host(node);
            }
            return None;
        };
        if cluster.now < check.start_time + query_ms {
            return None;
        }
        let host = &cluster.hosts[node.to_usize()];
        let Some(process) = host.get_ready_process() else { return Some(false) };
        let epochs = process.view.get_epochs();
        let slot = cluster.spec.clock.get_slot(host.read_clock(cluster.now));
        let (pending, spec) = (epochs.get_pending_change(slot), epochs.get_sets().get_latest());
        let peers = process.replica.get_peer_reports();
        let view = StopView { node, spec: &spec, pending: pending.as_deref(), peers: &peers };
        let answers = Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()));
        let answers = answers.iter().filter(|answer| !answer.may_be_stopping);
        Some(view.requires_query() && view.check_stop(answers).is_ok())
    }

    pub fn run_step(&mut self, cluster: &mut Cluster) {
        for mut check in std::mem::take(&mut self.stop_checks) {
            match Self::poll_stop_check(cluster, &mut check) {
                None => self.stop_checks.push(check),
                Some(false) => tracing::warn!(node = %check.node, "the stop check refuses"),
                Some(true) => {
                    let window = start_outage(cluster, vec![check.node]);
                    self.allowed_stops.push(AllowedStop { query_time: check.start_time, window });
                    tracing::warn!(node = %check.node, "the stop check allows the stop");
                }
            }
        }
        self.check_allowed_stops(cluster);
        // The injector of faults knows only the ends of its own windows.
        let period =
            cluster.now.saturating_sub(crate::simulation::SAMPLE_PERIOD_MS) + 1..=cluster.now;
        if cluster.fault_windows.iter().any(|window| period.contains(&window.end_ms)) {
            cluster.apply_faults();
        }
    }

    /// Faults that began after a check are not its to foresee.
    fn check_allowed_stops(&mut self, cluster: &Cluster) {
        self.allowed_stops.retain(|stop| {
            cluster.now < stop.window.end_ms && !has_second_process(cluster, stop.window.nodes[0])
        });
        let Some(query_time) = self.allowed_stops.iter().map(|stop| stop.query_time).max() else {
            return;
        };
        let stopped_nodes: Bitfield =
            self.allowed_stops.iter().map(|stop| stop.window.nodes[0].to_usize()).collect();
        let mut nodes =
            list_down_nodes(cluster, query_time, cluster.now).difference(&stopped_nodes);
        let had_quorum = !exceeds_one_third(&cluster.spec.membership, &nodes);
        nodes.insert_all(&stopped_nodes);
        if had_quorum && exceeds_one_third(&cluster.spec.membership, &nodes) {
            let epoch = cluster.spec.epoch;
            let text = format!(
                "the allowed stops of nodes {stopped_nodes:?} cost epoch {epoch} its quorum"
            );
            self.violation.get_or_insert(Violation::new(Check::Run, text));
        }
    }
}
