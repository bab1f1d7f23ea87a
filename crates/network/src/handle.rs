//! The public interface: [`Network`] sends from any thread, and [`NetworkService`] runs the sockets.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering},
};

use aws_lc_rs::signature::Ed25519KeyPair;
use slotfin_core::{Boot, is_supersession_proven};
use slotfin_types::{ChainSpec, NodeIdentity, NodeIndex, Outgoing, UnixMs};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    class::{CONNECTIONS_PER_PEER, PerClass, TrafficClass},
    error::{ServiceError, SetupError},
    fault::NetworkFaults,
    frame,
    inbox::{Inboxes, Quota, create_inboxes},
    listener::{accept_connections, register_listener},
    relay::sign_packet,
    send_budget::SendBudget,
    session::SessionTask,
    state::{NetworkState, Peer},
    statistics::NetworkStatistics,
    tls::{TlsEndpoint, derive_identity},
};

/// Everything that a transport starts from.
pub struct NetworkSetup {
    /// The chain's parameters.
    pub spec: Arc<ChainSpec>,
    /// The Ed25519 seed of this node's identity. An identity outside genesis makes an observer.
    pub identity_seed: [u8; 32],
    /// A random number that is new for each start of the process.
    pub boot_id: u64,
    /// When the process started. Of two processes with one identity, the later one survives.
    pub start_time_ms: UnixMs,
    /// The `host:port` of each genesis node that this node dials.
    pub peers: Vec<(NodeIdentity, String)>,
    /// The identities outside genesis that may connect. Their indexes follow the genesis nodes'.
    pub observers: Vec<NodeIdentity>,
    /// The memory for queued packets: half for those to send, half for received ones.
    pub memory_bytes: usize,
    /// The clock that decides which packets are stale.
    pub read_clock: Box<dyn Fn() -> UnixMs + Send + Sync>,
}

impl NetworkSetup {
    /// Returns the index of `identity`, and those of all nodes that it may connect to.
    fn assign_indexes(
        &self,
        identity: NodeIdentity,
    ) -> Result<(NodeIndex, HashMap<NodeIdentity, NodeIndex>), SetupError> {
        let identities = self.spec.genesis.nodes.iter().map(|node| node.identity);
        let mut indexes: HashMap<_, _> = identities.zip((0..).map(NodeIndex)).collect();
        if let Some(index) =
            self.peers.iter().position(|(peer, _)| *peer != identity && !indexes.contains_key(peer))
        {
            return Err(SetupError::UnknownPeer(index, self.peers[index].0));
        }
        let Some(&node) = indexes.get(&identity) else {
            if self.peers.is_empty() {
                return Err(SetupError::ObserverWithoutPeers(identity));
            }
            return Ok((NodeIndex(indexes.len() as u32), indexes));
        };
        for (index, observer) in self.observers.iter().enumerate() {
            if indexes.insert(*observer, NodeIndex(indexes.len() as u32)).is_some() {
                return Err(SetupError::DuplicateObserver(index, *observer));
            }
        }
        indexes.remove(&identity);
        Ok((node, indexes))
    }
}

/// The sending side of the transport. Clones share one transport.
#[derive(Clone)]
pub struct Network {
    state: Arc<NetworkState>,
}

impl Network {
    /// Creates a transport. It opens no socket before [`NetworkService::serve_peers`] runs.
    pub fn new(setup: NetworkSetup) -> Result<(Self, Inboxes, NetworkService), SetupError> {
        let (node, node_indexes) = setup.assign_indexes(derive_identity(&setup.identity_seed)?)?;
        let mut addresses: HashMap<_, _> = setup.peers.into_iter().collect();
        let peers: Vec<_> = node_indexes
            .iter()
            .map(|(identity, node)| Peer::new(*node, *identity, addresses.remove(identity)))
            .collect();
        let (inbox_senders, inboxes) = create_inboxes();
        let state = Arc::new(NetworkState {
            spec: setup.spec,
            node,
            start: Instant::now(),
            boot: Boot { start_time_ms: setup.start_time_ms, boot_id: setup.boot_id },
            tls: TlsEndpoint::new(&setup.identity_seed, node_indexes.keys().copied().collect())?,
            identity_key: Ed25519KeyPair::from_seed_unchecked(&setup.identity_seed)?,
            peers: peers.iter().map(|(peer, _)| (peer.node, peer.clone())).collect(),
            node_indexes,
            inboxes: inbox_senders,
            total_quotas: PerClass::from_fn(|_| {
                Quota::new(setup.memory_bytes / 2 / CONNECTIONS_PER_PEER)
            }),
            send_budget: SendBudget::new(setup.memory_bytes / 2),
            read_clock: setup.read_clock,
            supersession_reporters: Default::default(),
            upload_cap: Default::default(),
            is_relay_disabled: Default::default(),
            counters: Default::default(),
        });
        let sessions = peers
            .into_iter()
            .map(|(peer, accepted_connections)| SessionTask {
                state: state.clone(),
                peer,
                accepted_connections,
            })
            .collect();
        Ok((Self { state: state.clone() }, inboxes, NetworkService { state, sessions }))
    }

    /// This node's index. An observer's is the number of genesis nodes.
    pub fn get_node_index(&self) -> NodeIndex {
        self.state.node
    }

    /// Queues a packet for each connected recipient. Never blocks; delivery is best effort.
    pub fn send(&self, outgoing: Outgoing) {
        let (state, Outgoing { recipients, mut packet }) = (&self.state, outgoing);
        sign_packet(&state.identity_key, &state.spec.chain_id, &mut packet);
        if let Err(error) = frame::check_packet(&packet) {
            tracing::error!(%error, "dropped an outgoing packet");
            return state.counters.dropped_packets.add_count(recipients.len());
        }
        let class = TrafficClass::from_topic(packet.topic);
        let packet = state.send_budget.charge_packet(packet, recipients.len());
        let push_packet =
            |node| state.peers.get(node).map_or(1, |peer| peer.queues[class].push_packet(&packet));
        state.counters.dropped_packets.add_count(recipients.iter().map(push_packet).sum());
        state.enforce_send_budget();
    }

    /// Replaces the injected faults.
    pub fn set_faults(&self, faults: &NetworkFaults) {
        let links: HashMap<_, _> = faults.links.iter().map(|link| (link.peer, *link)).collect();
        for (node, peer) in &self.state.peers {
            peer.link.set_fault(links.get(node).copied());
        }
        self.state.upload_cap.set_rate(faults.upload_mbit_s);
        self.state.is_relay_disabled.store(faults.is_relay_disabled, Ordering::Relaxed);
    }

    /// The current counters.
    pub fn get_statistics(&self) -> NetworkStatistics {
        let NetworkState { counters, peers, .. } = &*self.state;
        let queues = peers.values().flat_map(|peer| peer.queues.iter());
        NetworkStatistics {
            sent_bytes: counters.sent_bytes.get_total(),
            received_bytes: counters.received_bytes.get_total(),
            dropped_packets: counters.dropped_packets.get_total(),
            stale_packets: counters.stale_packets.get_total(),
            queued_bytes: queues.map(|queue| queue.get_byte_count() as u64).sum(),
            connected_peers: peers.values().filter(|peer| peer.is_connected()).count() as u64,
            connections_opened: counters.connections_opened.get_total(),
        }
    }
}

/// The tasks of a [`Network`].
pub struct NetworkService {
    state: Arc<NetworkState>,
    sessions: Vec<SessionTask>,
}

impl NetworkService {
    /// Accepts and dials peers. The process must exit when this returns. Dropping the future
    /// closes all connections.
    pub async fn serve_peers(self, listener: std::net::TcpListener) -> ServiceError {
        let listener = match register_listener(listener) {
            Ok(listener) => listener,
            Err(error) => return ServiceError::Listener(error),
        };
        let Self { state, sessions } = self;
        let mut tasks: JoinSet<()> =
            sessions.into_iter().map(SessionTask::maintain_sessions).collect();
        tasks.spawn(accept_connections(state.clone(), listener));
        let mut reporters = state.supersession_reporters.subscribe();
        let is_proven =
            |reporters: &_| is_supersession_proven(&state.spec.membership, state.node, reporters);
        tokio::select! {
            Ok(reporters) = reporters.wait_for(is_proven) => ServiceError::Superseded(reporters.iter().collect()),
            _ = tasks.join_next() => ServiceError::TaskFailed,
        }
    }
}
