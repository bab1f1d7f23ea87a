//! When two machines are connected. A session follows the state of its link with the delays of the
//! real transport: a stall timeout before it closes, a back-off and a handshake before it opens.

use std::{ops::Range, sync::Arc};

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_network::Verdict;
use slotfin_testkit::conditions::Conditions;
use slotfin_types::{
    Bitfield, Epoch, Height, NodeIdentity, NodeIndex, PeerSet, ProtocolVersion, UnixMs,
};

use super::{MIN_DELAY_MS, TransportEvent, boots::Boots};
use crate::{
    changes::derive_identity,
    context::Context,
    event_queue::EventQueue,
    machines::{MachineIndex, Machines},
};

pub(super) const STALL_TIMEOUT_MS: Range<u64> = 2_000..6_000;
const RECONNECT_BACKOFF_MS: Range<u64> = 0..1_000;
const HANDSHAKE_ROUND_TRIPS: u64 = 4;

#[derive(Clone, Copy, Default, PartialEq)]
enum SessionState {
    #[default]
    Closed,
    Open,
    /// One side's process ended, and the other side has not noticed yet.
    HalfOpen,
}

#[derive(Clone, Copy, Default)]
struct Session {
    state: SessionState,
    /// Both processes run, and packets pass in both directions.
    is_usable: bool,
    /// The round-trip time under the last conditions.
    round_trip_ms: u32,
    /// Counts the changes of conditions. A transition scheduled before the last one is void.
    version: u16,
}

struct Transition {
    nodes: [NodeIndex; 2],
    version: u16,
}

pub(super) struct Sessions {
    context: Arc<Context>,
    pub machines: Machines,
    rng: ChaCha8Rng,
    /// The lower triangle of the machine matrix.
    sessions: Vec<Session>,
    transitions: EventQueue<Transition>,
    boots: Boots,
    /// Whom each machine admits.
    peer_sets: Vec<Arc<PeerSet>>,
    /// The highest version that the build of each machine supports.
    max_versions: Vec<ProtocolVersion>,
}

fn compute_pair_index(left: NodeIndex, right: NodeIndex) -> usize {
    let (low, high) = (left.min(right).to_usize(), left.max(right).to_usize());
    high * (high + 1) / 2 + low
}

impl Sessions {
    pub fn new(context: Arc<Context>, seed: u64) -> Self {
        let machines @ Machines { machine_count, .. } = Machines::new(&context.scenario);
        let peer_set = Arc::new(PeerSet::new(&context.spec.clone().into(), None, Height(0)));
        Self {
            peer_sets: vec![peer_set; machine_count],
            max_versions: vec![context.scenario.get_build(0).get_max_version(); machine_count],
            machines,
            context,
            rng: ChaCha8Rng::seed_from_u64(seed),
            sessions: vec![Session::default(); machine_count * (machine_count + 1) / 2],
            transitions: EventQueue::default(),
            boots: Boots::new(machines),
        }
    }

    pub fn is_open(&self, left: NodeIndex, right: NodeIndex) -> bool {
        let session = self.sessions.get(compute_pair_index(left, right));
        session.is_some_and(|session| session.state == SessionState::Open)
    }

    /// The machine of the node `peer` with which `machine` has a session. It has at most one.
    pub fn find_open_peer(&self, machine: MachineIndex, peer: NodeIndex) -> Option<MachineIndex> {
        // A packet can name a node that the run does not have.
        let peer = Some(peer).filter(|peer| peer.to_usize() < self.machines.node_count)?;
        [peer]
            .into_iter()
            .chain(self.machines.find_twin(peer))
            .find(|peer| self.is_open(machine, *peer))
    }

    pub fn get_refusing_peers(&self, machine: MachineIndex) -> Option<&Bitfield> {
        self.boots.get_refusing_peers(machine)
    }

    pub fn get_next_time(&self) -> Option<UnixMs> {
        self.transitions.get_next_time()
    }

    pub fn apply_conditions(&mut self, now: UnixMs, conditions: &Conditions) {
        let nodes = (0..self.peer_sets.len() as u32).map(NodeIndex);
        let states: Vec<_> = nodes.map(|node| (node, conditions.get_node(node))).collect();
        for (left, left_state) in &states {
            self.boots.apply_conditions(now, *left, left_state);
            self.max_versions[left.to_usize()] =
                self.context.scenario.get_build(left_state.build_index).get_max_version();
            for (right, right_state) in &states[..left.to_usize()] {
                let is_down = left_state.is_down
                    || right_state.is_down
                    || self.machines.find_twin(*left) == Some(*right);
                let is_paused = left_state.is_paused || right_state.is_paused;
                self.update_session(now, conditions, [*left, *right], is_down, is_paused);
            }
        }
    }

    /// The identities that the two nodes present, if each admits the other's.
    fn get_admitted_identities(&self, [left, right]: [NodeIndex; 2]) -> Option<[NodeIdentity; 2]> {
        let get_identity = |machine: MachineIndex, peer: MachineIndex| {
            let node = self.machines.get_node(machine);
            let presented = self.peer_sets[machine.to_usize()]
                .get_identity(node)
                .unwrap_or_else(|| derive_identity(node, Epoch(0)));
            self.peer_sets[peer.to_usize()]
                .get_identity(node)
                .filter(|identity| *identity == presented)
        };
        Some([get_identity(left, right)?, get_identity(right, left)?])
    }

    /// Closes each session of `node` whose identities change, and starts a new handshake.
    pub fn set_peer_set(&mut self, now: UnixMs, node: NodeIndex, peer_set: PeerSet) {
        if *self.peer_sets[node.to_usize()] == peer_set {
            return;
        }
        let pairs = (0..self.peer_sets.len() as u32)
            .map(|peer| [node, NodeIndex(peer)])
            .filter(|pair| pair[1] != node);
        let previous: Vec<_> =
            pairs.map(|nodes| (nodes, self.get_admitted_identities(nodes))).collect();
        self.peer_sets[node.to_usize()] = Arc::new(peer_set);
        for (nodes, identities) in previous {
            if identities.is_some() && identities == self.get_admitted_identities(nodes) {
                continue;
            }
            let session = &mut self.sessions[compute_pair_index(nodes[0], nodes[1])];
            let mut delay_ms = HANDSHAKE_ROUND_TRIPS * u64::from(session.round_trip_ms);
            match session.state {
                SessionState::Open => session.state = SessionState::HalfOpen,
                SessionState::HalfOpen => {}
                SessionState::Closed => delay_ms += self.rng.random_range(RECONNECT_BACKOFF_MS),
            }
            if session.is_usable {
                session.version = session.version.wrapping_add(1);
                self.transitions
                    .push_event(now + delay_ms, Transition { nodes, version: session.version });
            }
        }
    }

    fn update_session(
        &mut self,
        now: UnixMs,
        conditions: &Conditions,
        nodes @ [left, right]: [NodeIndex; 2],
        is_down: bool,
        is_paused: bool,
    ) {
        let settings = &self.context.scenario.network;
        let links = [(left, right), (right, left)]
            .map(|(sender, receiver)| conditions.get_link(settings, sender, receiver));
        let is_blocked = links.iter().any(|link| link.is_blocked);
        let is_usable = !(is_down || is_paused || is_blocked);
        let session = &mut self.sessions[compute_pair_index(left, right)];
        if is_down && session.state == SessionState::Open {
            session.state = SessionState::HalfOpen;
        }
        let round_trip_ms: u64 =
            links.iter().map(|link| MIN_DELAY_MS + link.impairment.delay_ms).sum();
        // A handshake in progress becomes faster when a `delay` fault ends.
        let previous_ms = std::mem::replace(&mut session.round_trip_ms, round_trip_ms as u32);
        let is_handshake_faster =
            is_usable && session.state != SessionState::Open && round_trip_ms < previous_ms.into();
        if std::mem::replace(&mut session.is_usable, is_usable) == is_usable && !is_handshake_faster
        {
            return;
        }
        // A killed process closes its sockets; a machine that loses power does not.
        let delay_ms = if is_usable {
            self.rng.random_range(RECONNECT_BACKOFF_MS) + HANDSHAKE_ROUND_TRIPS * round_trip_ms
        } else if is_down && !is_blocked && self.rng.random() {
            round_trip_ms / 2
        } else {
            self.rng.random_range(STALL_TIMEOUT_MS)
        };
        session.version = session.version.wrapping_add(1);
        self.transitions.push_event(now + delay_ms, Transition { nodes, version: session.version });
    }

    /// Replaces the session, one of whose streams makes no progress, after the stall timeout.
    pub fn report_stall(&mut self, now: UnixMs, nodes @ [left, right]: [NodeIndex; 2]) {
        let version = self.sessions[compute_pair_index(left, right)].version;
        let timeout_ms = self.rng.random_range(STALL_TIMEOUT_MS);
        self.transitions.push_event(now + timeout_ms, Transition { nodes, version });
    }

    /// The verdict of `machine` on the hello of `peer`. An acceptance closes its session with the
    /// other process of that node, which then dials again.
    fn admit_peer(
        &mut self,
        now: UnixMs,
        (machine, peer): (MachineIndex, MachineIndex),
        deliver_event: &mut impl FnMut(MachineIndex, TransportEvent),
    ) -> Verdict {
        let has_session = |peer: &MachineIndex| {
            self.sessions[compute_pair_index(machine, *peer)].state != SessionState::Closed
        };
        let connected_twin = self.machines.find_twin(peer).filter(has_session);
        let is_connected = has_session(&peer) || connected_twin.is_some();
        let verdict = self.boots.admit_peer(now, machine, peer, is_connected);
        if let Some(twin) = connected_twin.filter(|_| verdict == Verdict::Accepted) {
            let session = &mut self.sessions[compute_pair_index(machine, twin)];
            (session.state, session.version) =
                (SessionState::Closed, session.version.wrapping_add(1));
            let delay_ms = self.rng.random_range(RECONNECT_BACKOFF_MS)
                + HANDSHAKE_ROUND_TRIPS * u64::from(session.round_trip_ms);
            self.transitions.push_event(
                now + delay_ms,
                Transition { nodes: [machine, twin], version: session.version },
            );
            for (receiver, other) in [(machine, twin), (twin, machine)] {
                deliver_event(
                    receiver,
                    TransportEvent::Disconnected(self.machines.get_node(other)),
                );
            }
        }
        verdict
    }

    /// Opens and closes the sessions that are due at `now`.
    pub fn run_due_transitions(
        &mut self,
        now: UnixMs,
        mut deliver_event: impl FnMut(NodeIndex, TransportEvent),
    ) {
        let Some((_, transitions)) = self.transitions.pop_due_events(now) else { return };
        for Transition { nodes: [left, right], version } in transitions {
            let identities = self.get_admitted_identities([left, right]);
            let is_admitted = identities.is_some();
            let session = self.sessions[compute_pair_index(left, right)];
            if session.version != version {
                continue;
            }
            let directions = [(left, right), (right, left)];
            let admit_peer = |direction| self.admit_peer(now, direction, &mut deliver_event);
            let is_accepted = session.is_usable
                && is_admitted
                && directions.map(admit_peer) == [Verdict::Accepted; 2];
            if session.is_usable && !is_accepted {
                // The handshake is repeated after the session of the previous process has timed out.
                let retry_time = now + self.rng.random_range(STALL_TIMEOUT_MS);
                self.transitions
                    .push_event(retry_time, Transition { nodes: [left, right], version });
            }
            for (node, peer) in directions {
                let [epoch, peer_epoch] =
                    [node, peer].map(|index| self.peer_sets[index.to_usize()].epoch);
                if session.is_usable && !is_admitted && epoch < peer_epoch {
                    deliver_event(node, TransportEvent::Handover(peer, None));
                }
                if session.state != SessionState::Closed {
                    deliver_event(node, TransportEvent::Disconnected(self.machines.get_node(peer)));
                }
                if let Some(identities) = identities.filter(|_| is_accepted) {
                    let identity = identities[usize::from(peer == right)];
                    let version =
                        self.max_versions[left.to_usize()].min(self.max_versions[right.to_usize()]);
                    deliver_event(
                        node,
                        TransportEvent::Connected(self.machines.get_node(peer), identity, version),
                    );
                }
            }
            self.sessions[compute_pair_index(left, right)].state =
                if is_accepted { SessionState::Open } else { SessionState::Closed };
        }
    }
}
