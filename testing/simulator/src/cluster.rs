//! The event loop over all hosts and the network between them.
//!
//! No packet arrives in the millisecond in which it was sent. The hosts of one millisecond are
//! therefore independent, and running them in parallel does not change the outcome.

use std::sync::Arc;

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use slotfin_mempool::Answer;
use slotfin_testkit::conditions::{Conditions, FaultWindow};
use slotfin_types::{Bitfield, NodeIndex, UnixMs};

use crate::{
    context::{Context, GENESIS_TIME_MS},
    event_queue::EventQueue,
    host::Host,
    network::Network,
    process::RequestId,
};

/// With fewer active hosts, a millisecond is too short to divide among threads.
const MIN_PARALLEL_HOSTS: usize = 64;

pub(crate) struct Cluster {
    pub now: UnixMs,
    pub hosts: Vec<Host>,
    pub network: Network,
    /// The faults that have started.
    pub fault_windows: Vec<FaultWindow>,
    /// The first hops of the latest broadcast over a relay tree.
    pub latest_relays: Vec<NodeIndex>,
    /// The answers that hosts sent at `now`, until the clients take them.
    pub answers: Vec<(RequestId, Answer)>,
    timers: EventQueue<NodeIndex>,
    /// Each host's next step. A timer for another time is void.
    wakeups: Vec<Option<UnixMs>>,
}

impl Cluster {
    /// Hosts that all start at genesis.
    pub fn new(context: &Arc<Context>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(context.scenario.seed);
        let nodes = context.spec.membership.iter_nodes();
        let mut cluster = Self {
            now: GENESIS_TIME_MS,
            hosts: nodes.map(|node| Host::new(context.clone(), node, rng.random())).collect(),
            network: Network::new(context.clone(), rng.random()),
            fault_windows: Vec::new(),
            latest_relays: Vec::new(),
            answers: Vec::new(),
            timers: EventQueue::default(),
            wakeups: vec![None; context.scenario.network.nodes],
        };
        cluster.apply_faults();
        cluster
    }

    /// Applies the windows that are active now. Due at the start and the end of each window.
    pub fn apply_faults(&mut self) {
        let conditions = Conditions::new(&self.fault_windows, self.now);
        self.network.apply_conditions(self.now, &conditions);
        for host in &mut self.hosts {
            host.set_conditions(self.now, conditions.get_node(host.node));
        }
        (0..self.hosts.len() as u32).for_each(|index| self.wake_host(NodeIndex(index)));
    }

    pub fn wake_host(&mut self, node: NodeIndex) {
        self.wakeups[node.to_usize()] = Some(self.now);
        self.timers.push_event(self.now, node);
    }

    /// Runs all events up to and including `end_ms`, or until there are `answers`.
    pub fn run_until(&mut self, end_ms: UnixMs) {
        while let Some(time_ms) = self.get_next_time().filter(|time_ms| *time_ms <= end_ms) {
            self.now = time_ms;
            self.run_millisecond();
            if !self.answers.is_empty() {
                return;
            }
        }
        self.now = end_ms;
    }

    fn get_next_time(&self) -> Option<UnixMs> {
        self.timers.get_next_time().into_iter().chain(self.network.get_next_time()).min()
    }

    /// Fills the inboxes, and returns the hosts that have an event or a timer.
    fn collect_active_hosts(&mut self) -> Bitfield {
        let timers = self.timers.pop_due_events(self.now).into_iter().flat_map(|(_, nodes)| nodes);
        let mut active: Bitfield = (timers.map(NodeIndex::to_usize))
            .filter(|index| self.wakeups[*index] == Some(self.now))
            .collect();
        let conditions = Conditions::new(&self.fault_windows, self.now);
        self.network.deliver_due_events(self.now, &conditions, |node, event| {
            self.hosts[node.to_usize()].inbox.push(event);
            active.insert(node.to_usize());
        });
        active
    }

    fn run_millisecond(&mut self) {
        let (now, active) = (self.now, self.collect_active_hosts());
        let wakeups: Vec<_> = if active.len() < MIN_PARALLEL_HOSTS {
            active.iter().map(|index| self.hosts[index].run_step(now)).collect()
        } else {
            let hosts = self.hosts.par_iter_mut().enumerate();
            let hosts = hosts.filter(|(index, _)| active.contains(*index));
            hosts.map(|(_, host)| host.run_step(now)).collect()
        };
        let conditions = Conditions::new(&self.fault_windows, now);
        for (index, wakeup) in active.iter().zip(wakeups) {
            let host = &mut self.hosts[index];
            if std::mem::replace(&mut self.wakeups[index], wakeup) != wakeup
                && let Some(time_ms) = wakeup
            {
                self.timers.push_event(time_ms, host.node);
            }
            self.answers.append(&mut host.effects.answers);
            for outgoing in host.effects.packets.drain(..) {
                if outgoing.packet.relay.as_ref().is_some_and(|tree| tree.origin == host.node) {
                    self.latest_relays.clone_from(&outgoing.recipients);
                }
                self.network.send_packet(now, &conditions, host.node, outgoing);
            }
        }
    }
}
