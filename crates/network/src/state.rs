//! What the handle and all connection tasks share: the table of peers and the node-wide limits.

use std::{
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use slotfin_types::{
    Bitfield, ChainSpec, NodeIdentity, NodeIndex, Packet, ProtocolVersion, Slot, UnixMs,
    ValidatorSets,
};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{
    address_cache::AddressCache,
    addresses::{AddressState, OpenExchange, ReturnedRecord},
    boot_registry::{Boot, BootRegistry, Verdict},
    class::{
        CONNECTIONS_PER_PEER, PerClass, TrafficClass, get_peer_quota_bytes, get_relay_quota_bytes,
    },
    coding::{Endpoint, PathState},
    connection::Connection,
    dial_pacer::DialPacer,
    error::{ConnectionError, SetupError},
    fault::{Link, UploadCap},
    handovers::HandoverExchange,
    handshake_thread::HandshakeThread,
    inbox::{InboxSenders, Quota},
    peer_table::{AddedPeer, PeerSettings, PeerTable},
    pending_handshakes::convert_to_source,
    received_markers::ReceivedMarkers,
    redial_requests::RedialRequests,
    relay_filter::RelayFilter,
    statistics::{Counter, Counters, PeerRelease},
    uplink::Uplink,
};

/// The shortest time between two warnings about one peer.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Another node. This outlives its connections and its processes.
pub(crate) struct Peer {
    pub node: NodeIndex,
    pub identity: NodeIdentity,
    /// Its entry in `network.peers`.
    pub address: Mutex<Option<String>>,
    pub address_cache: AddressCache,
    pub address_exchange: OpenExchange,
    pub returned_record: ReturnedRecord,
    /// Where its last authenticated connection came from.
    pub last_source: Mutex<Option<IpAddr>>,
    /// Whether a later table lacks this peer, which ends its session task.
    pub is_removed: watch::Sender<bool>,
    pub received_markers: ReceivedMarkers,
    pub redial_requests: RedialRequests,
    pub quotas: PerClass<Quota>,
    /// The relayed packets whose origin is this peer.
    pub relay_filters: PerClass<Mutex<RelayFilter>>,
    /// The bytes of those packets that were forwarded in a slot of the local clock.
    forwarded_bytes: PerClass<Mutex<(Slot, usize)>>,
    pub boots: Mutex<BootRegistry>,
    pub link: Link,
    pub path: Mutex<PathState>,
    pub release: Mutex<Option<PeerRelease>>,
    pub connections_opened: Counter,
    /// Passes connections from the listener to the peer's session task.
    pub accepted_connections: mpsc::Sender<Connection>,
    is_connected: AtomicBool,
    last_warning: Mutex<Option<Instant>>,
}

impl Peer {
    pub fn new(node: NodeIndex, identity: NodeIdentity) -> (Arc<Self>, mpsc::Receiver<Connection>) {
        let (accepted_connections, receiver) = mpsc::channel(CONNECTIONS_PER_PEER);
        let peer = Self {
            node,
            identity,
            address: Mutex::default(),
            address_cache: AddressCache::default(),
            address_exchange: Mutex::default(),
            returned_record: ReturnedRecord::default(),
            last_source: Mutex::default(),
            is_removed: watch::Sender::default(),
            received_markers: ReceivedMarkers::default(),
            redial_requests: RedialRequests::default(),
            quotas: PerClass::from_fn(|class| Quota::new(get_peer_quota_bytes(class))),
            relay_filters: PerClass::default(),
            forwarded_bytes: PerClass::default(),
            boots: Mutex::default(),
            link: Link::default(),
            path: Mutex::default(),
            release: Mutex::default(),
            connections_opened: Counter::default(),
            accepted_connections,
            is_connected: AtomicBool::new(false),
            last_warning: Mutex::default(),
        };
        (Arc::new(peer), receiver)
    }

    pub async fn wait_until_removed(&self) {
        self.is_removed.subscribe().wait_for(|is_removed| *is_removed).await.ok();
    }

    /// Whether its connections are expected from `source`.
    pub fn has_source(&self, source: IpAddr) -> bool {
        *self.last_source.lock() == Some(source)
            || self.address_cache.has_address(|address| convert_to_source(address.ip()) == source)
    }

    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Relaxed)
    }

    /// Starts a session that has negotiated `version`, or ends the session if it is `None`.
    pub fn set_session(&self, state: &NetworkState, version: Option<ProtocolVersion>) {
        self.received_markers.take_markers();
        // The retransmissions of an outage say nothing about the next session.
        *self.path.lock() = PathState::for_new_session(state.read_uptime_ms());
        state.update_egress(|egress, _| match version {
            Some(version) => {
                egress.open_session(self.node);
                egress.set_session_version(self.node, version);
            }
            None => egress.close_session(self.node),
        });
        self.is_connected.store(version.is_some(), Ordering::Relaxed);
    }

    /// Counts `packet`, whose origin is this peer. Returns whether its quota permits forwarding it.
    fn admit_forwarding(&self, packet: &Packet, current_slot: Slot) -> bool {
        let class = TrafficClass::from_topic(packet.topic);
        let mut usage = self.forwarded_bytes[class].lock();
        let used_bytes = if usage.0 == current_slot { usage.1 } else { 0 };
        *usage = (current_slot, used_bytes + packet.get_wire_bytes());
        used_bytes < get_relay_quota_bytes(class)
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

    pub fn log_handshake_failure(&self, address: &dyn std::fmt::Display, error: &ConnectionError) {
        let peer = self.node;
        if error.needs_operator() && self.admit_warning() {
            tracing::warn!(%peer, %address, %error, "cannot connect to peer");
        } else {
            tracing::debug!(%peer, %address, %error, "cannot connect to peer");
        }
    }
}

pub(crate) struct NetworkState {
    /// Of any epoch, for the chain id and the clock.
    pub spec: Arc<ChainSpec>,
    pub sets: ValidatorSets,
    pub node: NodeIndex,
    /// What the next hello reports.
    pub boot: watch::Sender<Boot>,
    pub program_version: &'static str,
    pub max_version: ProtocolVersion,
    pub finalized_height: AtomicU64,
    /// Time 0 of the boot registries, the upload scheduler and the acknowledgements of markers.
    pub start: Instant,
    /// Its lock orders the replacements of `table`.
    pub settings: Mutex<PeerSettings>,
    pub table: RwLock<Arc<PeerTable>>,
    pub added_peers: mpsc::UnboundedSender<AddedPeer>,
    pub addresses: AddressState,
    pub handovers: HandoverExchange,
    pub handshake_thread: HandshakeThread,
    pub dial_pacer: DialPacer,
    pub inboxes: InboxSenders,
    pub total_quotas: PerClass<Quota>,
    pub uplink: Uplink,
    pub endpoint: Endpoint,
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

    pub fn read_uptime_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    pub fn get_table(&self) -> Arc<PeerTable> {
        self.table.read().clone()
    }

    /// Applies `edit_settings`, and starts and ends the sessions that this affects. After an error,
    /// nothing has changed.
    pub fn update_table(
        &self,
        edit_settings: impl FnOnce(&mut PeerSettings),
    ) -> Result<(), SetupError> {
        let mut settings = self.settings.lock();
        let (mut edited, previous) = (settings.clone(), self.get_table());
        edit_settings(&mut edited);
        edited.validate(self.node)?;
        let (table, added_peers) = PeerTable::new(&self.sets, self.node, &edited, Some(&previous))?;
        for (identity, peer) in &previous.peers_by_identity {
            if !table.peers_by_identity.get(identity).is_some_and(|kept| Arc::ptr_eq(kept, peer)) {
                peer.is_removed.send_replace(true);
            }
        }
        self.addresses.update_local_record(&table, &self.spec.chain_id, (self.read_clock)());
        (*settings, *self.table.write()) = (edited, Arc::new(table));
        added_peers.into_iter().for_each(|added| _ = self.added_peers.send(added));
        Ok(())
    }

    /// Queues a received packet for this node's children in its relay tree, if it has one.
    pub fn forward_packet(&self, packet: &Packet) {
        let Some(tree) = &packet.relay else { return };
        let children = tree.get_children(self.node);
        if !children.is_empty()
            && !self.is_relay_disabled.load(Ordering::Relaxed)
            && let Some(origin) = self.get_table().peers.get(&tree.origin)
            && origin.admit_forwarding(packet, self.get_current_slot())
        {
            self.queue_packet(children, packet.clone());
        }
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
