//! Who may connect, under which index, and which identity this node presents. A table is immutable;
//! a handover, a pending change or a reload replaces it.

use std::{collections::HashMap, sync::Arc};

use aws_lc_rs::signature::Ed25519KeyPair;
use slotfin_types::{NodeIdentity, NodeIndex, PeerSet, ProtocolVersion, ValidatorSets};
use tokio::sync::mpsc;

use crate::{
    addresses::AddressSettings,
    connection::Connection,
    error::SetupError,
    fault::NetworkFaults,
    state::Peer,
    timeouts::Timeouts,
    tls::{TlsEndpoint, WireRevision, derive_identity},
};

/// The inputs of a [`PeerTable`].
#[derive(Clone)]
pub(crate) struct PeerSettings {
    pub peer_set: PeerSet,
    /// The first is presented unless `peer_set` names another.
    pub identity_seeds: Vec<[u8; 32]>,
    pub addresses: Vec<(NodeIdentity, String)>,
    pub observers: Vec<NodeIdentity>,
    pub address_settings: AddressSettings,
    pub faults: NetworkFaults,
    pub max_version: ProtocolVersion,
    pub max_revision: WireRevision,
}

/// A peer that needs a session task.
pub(crate) struct AddedPeer {
    pub peer: Arc<Peer>,
    pub accepted_connections: mpsc::Receiver<Connection>,
    /// The removed peer with the same index, whose last event must come first.
    pub predecessor: Option<Arc<Peer>>,
}

pub(crate) struct PeerTable {
    pub peer_set: PeerSet,
    pub address_settings: AddressSettings,
    pub identity: NodeIdentity,
    pub tls: TlsEndpoint,
    pub timeouts: Timeouts,
    /// Signs this node's packets that have a relay tree.
    pub identity_key: Ed25519KeyPair,
    /// The nodes that get a session: those of the peer set and the configured observers.
    pub peers: HashMap<NodeIndex, Arc<Peer>>,
    /// `peers`, and the configured addresses of unknown identities, which are asked for handovers.
    pub peers_by_identity: HashMap<NodeIdentity, Arc<Peer>>,
}

impl PeerSettings {
    /// Compares with no validator set: settings that were valid at a reload must be valid at each
    /// later start.
    pub fn validate(&self, node: NodeIndex) -> Result<(), SetupError> {
        if node == NodeIndex::OBSERVER && self.addresses.is_empty() {
            return Err(SetupError::ObserverWithoutPeers(derive_identity(
                &self.identity_seeds[0],
            )?));
        }
        Ok(())
    }

    /// Observers follow the peer set. One that a change admits has its index from that change.
    fn assign_indexes(&self, node: NodeIndex) -> HashMap<NodeIdentity, NodeIndex> {
        let observers = self.observers.iter().filter(|_| node != NodeIndex::OBSERVER);
        let observers = observers.copied().zip(self.peer_set.identities.len() as u32..);
        let members = self
            .peer_set
            .identities
            .iter()
            .zip(0..)
            .filter_map(|(identity, index)| Some(((*identity)?, index)));
        observers.chain(members).map(|(identity, index)| (identity, NodeIndex(index))).collect()
    }

    fn select_seed(&self, node: NodeIndex) -> &[u8; 32] {
        let is_current =
            |seed: &&[u8; 32]| derive_identity(seed).ok() == self.peer_set.get_identity(node);
        self.identity_seeds.iter().find(is_current).unwrap_or(&self.identity_seeds[0])
    }
}

impl PeerTable {
    /// Keeps the peers of `previous` whose index and identity are unchanged, unless this node's own
    /// identity changes.
    pub fn new(
        sets: &ValidatorSets,
        node: NodeIndex,
        settings: &PeerSettings,
        previous: Option<&Self>,
    ) -> Result<(Self, Vec<AddedPeer>), SetupError> {
        let (seed, mut indexes) = (settings.select_seed(node), settings.assign_indexes(node));
        let mut known_indexes = sets.map_identities();
        known_indexes.extend(&indexes);
        let mut table = Self {
            peer_set: settings.peer_set.clone(),
            address_settings: settings.address_settings.clone(),
            identity: derive_identity(seed)?,
            tls: TlsEndpoint::new(
                seed,
                Some(known_indexes.keys().copied().collect()),
                (settings.max_version, settings.max_revision),
            )?,
            timeouts: Timeouts { node_count: indexes.len() as u32 },
            identity_key: Ed25519KeyPair::from_seed_unchecked(seed)?,
            peers: HashMap::new(),
            peers_by_identity: HashMap::new(),
        };
        // An address stays with its node's index across a rotation.
        let mut addresses = HashMap::new();
        for ((identity, address), offset) in settings.addresses.iter().zip(1..) {
            let index = known_indexes.get(identity).copied().unwrap_or_else(|| {
                *indexes.entry(*identity).or_insert(NodeIndex::OBSERVER + offset)
            });
            addresses.insert(index, address.clone());
        }
        let mut added_peers = Vec::new();
        // Nodes share their lists, so a removed node finds itself among the observers.
        indexes.retain(|identity, index| *index != node && *identity != table.identity);
        for (identity, index) in indexes {
            let kept_peer = (previous.filter(|previous| previous.identity == table.identity))
                .and_then(|previous| previous.peers_by_identity.get(&identity))
                .filter(|peer| peer.node == index);
            let peer = kept_peer.cloned().unwrap_or_else(|| {
                let (peer, accepted_connections) = Peer::new(index, identity);
                let predecessor = previous.and_then(|previous| previous.peers.get(&index).cloned());
                peer.link.set_fault(
                    settings.faults.links.iter().find(|link| link.peer == index).copied(),
                );
                added_peers.push(AddedPeer {
                    peer: peer.clone(),
                    accepted_connections,
                    predecessor,
                });
                peer
            });
            *peer.address.lock() = addresses.remove(&index);
            if known_indexes.contains_key(&identity) {
                table.peers.insert(index, peer.clone());
            }
            table.peers_by_identity.insert(identity, peer);
        }
        Ok((table, added_peers))
    }

    /// Whether `peer` is in the peer set. The others are observers, or unknown.
    pub fn is_member(&self, peer: &Peer) -> bool {
        self.peer_set.get_identity(peer.node) == Some(peer.identity)
    }

    /// The peer that gets a session under `identity`.
    pub fn find_peer(&self, identity: NodeIdentity) -> Option<&Arc<Peer>> {
        self.peers.get(&self.peers_by_identity.get(&identity)?.node)
    }
}
