//! What a node knows of the addresses of the nodes in its `PeerSet`. It does no I/O.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
};

use ipnet::IpNet;
use rand::{
    Rng,
    seq::{IteratorRandom as _, SliceRandom as _},
};
use slotfin_types::{NodeIdentity, NodeIndex, UnixMs};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};

use super::{MAX_MESSAGE_BYTES, record::AddressRecord};
use crate::history_probe::ProbeTarget;

/// A record whose sequence is further ahead is dropped, so none becomes irreplaceable.
pub(super) const MAX_SEQUENCE_LEAD_MS: u64 = 600_000;
pub(super) const MAX_REQUEST_ENTRIES: usize = 1_024;

/// Requests the record of `node`, if its sequence is higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct RequestEntry {
    pub node: NodeIndex,
    pub sequence: UnixMs,
}

/// These stay with an index across a rotation of its identity.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KnownAddresses {
    pub record: Option<AddressRecord>,
    /// Where this node last dialed the peer with success.
    pub working_address: Option<SocketAddr>,
    /// Where the peer last dialed this node from.
    pub source: Option<IpAddr>,
}

impl KnownAddresses {
    pub fn list_advertised(&self) -> Vec<String> {
        self.record.iter().flat_map(AddressRecord::list_addresses).collect()
    }

    /// Whether the host of `address` has proved the peer's identity.
    pub fn is_proven(&self, address: &SocketAddr) -> bool {
        self.iter_proven_hosts().any(|host| host.to_canonical() == address.ip().to_canonical())
    }

    fn iter_proven_hosts(&self) -> impl Iterator<Item = IpAddr> {
        self.source.into_iter().chain(self.working_address.map(|working| working.ip()))
    }

    pub(super) fn find_record(&self, identity: NodeIdentity) -> Option<&AddressRecord> {
        self.record.as_ref().filter(|record| record.identity == identity)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct SavedEntry {
    node: NodeIndex,
    record: Option<AddressRecord>,
    /// Both are text, which is empty for `None`.
    working_address: Vec<u8>,
    source: Vec<u8>,
}

fn encode_text(value: Option<impl ToString>) -> Vec<u8> {
    value.map(|value| value.to_string()).unwrap_or_default().into()
}

fn decode_text<T: std::str::FromStr>(bytes: &[u8]) -> Option<T> {
    str::from_utf8(bytes).ok()?.parse().ok()
}

/// The records and the working addresses of the members, for a node's next start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SavedAddresses {
    entries: Vec<SavedEntry>,
}

impl SavedAddresses {
    /// The addresses that a node would dial, if it allows `private_networks`.
    pub fn list_probe_targets(&self, private_networks: &[IpNet]) -> Vec<ProbeTarget> {
        let working = (self.entries.iter())
            .filter_map(|entry| decode_text::<SocketAddr>(&entry.working_address))
            .map(|address| ProbeTarget::from(address.to_string()));
        let records = self.entries.iter().flat_map(|entry| &entry.record);
        let advertised = records.flat_map(AddressRecord::list_addresses).map(|address| {
            ProbeTarget { address, private_networks: Some(private_networks.to_vec()) }
        });
        working.chain(advertised).collect()
    }
}

#[derive(Default)]
pub(crate) struct AddressBook {
    entries: BTreeMap<NodeIndex, KnownAddresses>,
    /// Whether it has changed since the last [`AddressBook::take_changes`].
    is_changed: bool,
}

impl AddressBook {
    pub fn from_saved(saved: SavedAddresses, now_ms: UnixMs) -> Self {
        let entries = saved.entries.into_iter().map(|entry| {
            let known = KnownAddresses {
                record: entry.record.filter(|record| !is_in_future(record.sequence, now_ms)),
                working_address: decode_text(&entry.working_address),
                source: decode_text(&entry.source),
            };
            (entry.node, known)
        });
        Self { entries: entries.collect(), is_changed: false }
    }

    /// The entries that satisfy `is_member`, unless nothing has changed since the last call.
    pub fn take_changes(
        &mut self,
        is_member: impl Fn(NodeIndex) -> bool,
    ) -> Option<SavedAddresses> {
        std::mem::take(&mut self.is_changed).then(|| {
            self.entries.retain(|node, _| is_member(*node));
            let entries = self.entries.iter().map(|(node, known)| SavedEntry {
                node: *node,
                record: known.record.clone(),
                working_address: encode_text(known.working_address),
                source: encode_text(known.source),
            });
            SavedAddresses { entries: entries.collect() }
        })
    }

    /// Whether a host that has proved the identity of any peer satisfies `predicate`.
    pub fn has_proven_host(&self, predicate: impl Fn(IpAddr) -> bool) -> bool {
        self.entries.values().flat_map(KnownAddresses::iter_proven_hosts).any(predicate)
    }

    pub fn get_entry(&self, node: NodeIndex) -> KnownAddresses {
        self.entries.get(&node).cloned().unwrap_or_default()
    }

    pub fn update_entry(&mut self, node: NodeIndex, edit_entry: impl FnOnce(&mut KnownAddresses)) {
        let entry = self.entries.entry(node).or_default();
        let previous = entry.clone();
        edit_entry(entry);
        self.is_changed |= *entry != previous;
    }

    /// Whether `record`, which has the identity of `node`, replaces the stored one. The record that
    /// `node` itself sends does so at any sequence, because its clock may have been set back.
    pub fn is_update(
        &self,
        node: NodeIndex,
        record: &AddressRecord,
        is_from_signer: bool,
        now_ms: UnixMs,
    ) -> bool {
        let stored = self.entries.get(&node).and_then(|known| known.find_record(record.identity));
        !is_in_future(record.sequence, now_ms)
            && stored.is_none_or(|stored| {
                stored.sequence < record.sequence || is_from_signer && stored != record
            })
    }

    /// Requests the records of `members`, or of a sample if they are too many.
    pub fn create_request(
        &self,
        members: impl Iterator<Item = (NodeIndex, NodeIdentity)>,
        random: &mut impl Rng,
    ) -> Vec<RequestEntry> {
        let entries = members.map(|(node, identity)| {
            let stored = self.entries.get(&node).and_then(|known| known.find_record(identity));
            RequestEntry { node, sequence: stored.map_or(0, |record| record.sequence) }
        });
        entries.choose_multiple(random, MAX_REQUEST_ENTRIES)
    }

    /// As many of the requested records as fit into a message. They are drawn at random, so records
    /// that the requester drops cannot keep it from the others.
    pub fn answer_request(
        &self,
        mut request: Vec<RequestEntry>,
        get_identity: impl Fn(NodeIndex) -> Option<NodeIdentity>,
        random: &mut impl Rng,
    ) -> Vec<AddressRecord> {
        request.shuffle(random);
        let records = request.iter().filter_map(|RequestEntry { node, sequence }| {
            let record = self.entries.get(node)?.find_record(get_identity(*node)?)?;
            (record.sequence > *sequence).then_some(record)
        });
        // The message's kind takes one byte.
        let mut byte_count = 1;
        let fits = |record: &&AddressRecord| {
            byte_count += ssz::BYTES_PER_LENGTH_OFFSET + record.ssz_bytes_len();
            byte_count <= MAX_MESSAGE_BYTES
        };
        records.take_while(fits).cloned().collect()
    }
}

pub(super) fn is_in_future(sequence: UnixMs, now_ms: UnixMs) -> bool {
    sequence > now_ms.saturating_add(MAX_SEQUENCE_LEAD_MS)
}
