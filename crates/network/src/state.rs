//! What the handle and all connection tasks share: the table of peers and the node-wide limits.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use aws_lc_rs::signature::Ed25519KeyPair;
use parking_lot::Mutex;
use slotfin_core::{Boot, BootRegistry, RelayFilter, Verdict};
use slotfin_types::{Bitfield, ChainSpec, NodeIdentity, NodeIndex, Packet, Slot, UnixMs};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{
    class::{CONNECTIONS_PER_PEER, PerClass, TrafficClass},
    connection::Connection,
    error::ConnectionError,
    fault::{Link, UploadCap},
    inbox::{InboxSenders, Quota},
    send_budget::SendBudget,
    send_queue::SendQueue,
    statistics::Counters,
    tls::TlsEndpoint,
};

/// The shortest time between two warnings about one peer.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Another node. This outlives its connections and its processes.
pub(crate) struct Peer {
    pub node: NodeIndex,
    pub identity: NodeIdentity,
    pub address: Option<String>,
    pub queues: PerClass<SendQueue>,
    pub quotas: PerClass<Quota>,
    /// The relayed packets whose origin is this peer.
    pub relay_filters: PerClass<Mutex<RelayFilter>>,
    pub boots: Mutex<BootRegistry>,
    pub link: Link,
    /// Passes connections from the listener to the peer's session task.
    pub accepted_connections: mpsc::Sender<Connection>,
    is_connected: AtomicBool,
    last_warning: Mutex<Option<Instant>>,
}

impl Peer {
    pub fn new(
        node: NodeIndex,
        identity: NodeIdentity,
        address: Option<String>,
    ) -> (Arc<Self>, mpsc::Receiver<Connection>) {
        let (accepted_connections, receiver) = mpsc::channel(CONNECTIONS_PER_PEER);
        let peer = Self {
            node,
            identity,
            address,
            queues: PerClass::from_fn(|class| SendQueue::new(class.get_limits().send_queue_bytes)),
            quotas: PerClass::from_fn(|class| Quota::new(class.get_limits().peer_quota_bytes)),
            relay_filters: PerClass::default(),
            boots: Mutex::default(),
            link: Link::default(),
            accepted_connections,
            is_connected: AtomicBool::new(false),
            last_warning: Mutex::default(),
        };
        (Arc::new(peer), receiver)
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Relaxed)
    }

    pub fn set_connected(&self, is_connected: bool) {
        self.queues.iter().for_each(|queue| queue.reset_contents(is_connected));
        self.is_connected.store(is_connected, Ordering::Relaxed);
    }

    /// Whether a warning may be logged now. At most one is in each `WARNING_INTERVAL`.
    fn admit_warning(&self) -> bool {
        let mut last_warning = self.last_warning.lock();
        let is_due = last_warning.is_none_or(|time| time.elapsed() > WARNING_INTERVAL);
        if is_due {
            *last_warning = Some(Instant::now());
        }
        is_due
    }

    pub fn log_relay_failure(&self, error: &dyn std::fmt::Display) {
        if self.admit_warning() {
            tracing::warn!(peer = %self.node, %error, "cannot relay a packet from peer");
        }
    }

    pub fn log_handshake_failure(&self, error: &ConnectionError) {
        let (peer, address) = (self.node, self.address.as_deref());
        if error.needs_operator() && self.admit_warning() {
            tracing::warn!(%peer, address, %error, "cannot connect to peer");
        } else {
            tracing::debug!(%peer, address, %error, "cannot connect to peer");
        }
    }
}

pub(crate) struct NetworkState {
    pub spec: Arc<ChainSpec>,
    pub node: NodeIndex,
    pub boot: Boot,
    /// Time 0 of the boot registries.
    pub start: Instant,
    pub tls: TlsEndpoint,
    /// Signs this node's packets that have a relay tree.
    pub identity_key: Ed25519KeyPair,
    /// All genesis nodes and allow-listed observers, except this node.
    pub peers: HashMap<NodeIndex, Arc<Peer>>,
    pub node_indexes: HashMap<NodeIdentity, NodeIndex>,
    pub inboxes: InboxSenders,
    pub total_quotas: PerClass<Quota>,
    pub send_budget: SendBudget,
    pub read_clock: Box<dyn Fn() -> UnixMs + Send + Sync>,
    /// The peers whose last verdict on this process was `Superseded`.
    pub supersession_reporters: watch::Sender<Bitfield>,
    pub upload_cap: UploadCap,
    pub is_relay_disabled: AtomicBool,
    pub counters: Counters,
}

impl NetworkState {
    pub fn get_current_slot(&self) -> Slot {
        self.spec.clock.get_slot((self.read_clock)())
    }

    pub fn find_peer(&self, identity: NodeIdentity) -> Option<&Arc<Peer>> {
        self.peers.get(self.node_indexes.get(&identity)?)
    }

    /// Queues a received packet for this node's children in its relay tree, if it has one.
    pub fn forward_packet(&self, packet: &Packet) {
        let Some(tree) = &packet.relay else { return };
        if self.is_relay_disabled.load(Ordering::Relaxed) {
            return;
        }
        let children = tree.get_children(self.node);
        let queued = self.send_budget.charge_packet(packet.clone(), children.len());
        for child in children.iter().filter_map(|node| self.peers.get(node)) {
            let queue = &child.queues[TrafficClass::from_topic(packet.topic)];
            let dropped_count =
                if queue.has_relay_capacity(packet) { queue.push_packet(&queued) } else { 1 };
            self.counters.dropped_packets.add_count(dropped_count);
        }
        self.enforce_send_budget();
    }

    pub fn enforce_send_budget(&self) {
        let queues = self.peers.values().flat_map(|peer| peer.queues.iter());
        self.counters.dropped_packets.add_count(self.send_budget.trim_queues(queues));
    }

    /// Records what `peer` answered to this process's hello.
    pub fn record_verdict(&self, peer: NodeIndex, verdict: Verdict) {
        self.supersession_reporters.send_modify(|reporters| {
            if verdict == Verdict::Superseded {
                reporters.insert(peer.to_usize());
            } else {
                reporters.remove(peer.to_usize());
            }
        });
    }
}
