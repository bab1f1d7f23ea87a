//! Traffic classes, which select a packet's connection, and priorities, which select its turn.

use slotfin_types::{NodeIndex, Packet, Topic};
use ssz_derive::{Decode, Encode};

/// A packet of the chain up to this size is a request or a few headers.
const MAX_REQUEST_BYTES: u64 = 2_048;

/// A group of topics that share a connection, so that none waits behind another class's frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub enum TrafficClass {
    /// Probes, statuses, proposals and announcements.
    Control,
    /// Votes, proofs and certificates.
    Consensus,
    /// Payment batches.
    Payments,
    /// Unfinalized blocks, finalized history and snapshots.
    Chain,
}

impl TrafficClass {
    /// In the order of their indexes.
    pub const ALL: [Self; 4] = [Self::Control, Self::Consensus, Self::Payments, Self::Chain];

    /// The classes that carry the copies of a redundant packet of `topic`.
    fn list_copy_classes(topic: Topic) -> &'static [Self] {
        match topic {
            Topic::Control => &[Self::Chain, Self::Consensus],
            Topic::Partials => &[Self::Payments],
            _ => &[],
        }
    }

    /// The class that carries `topic`.
    pub fn from_topic(topic: Topic) -> Self {
        match topic {
            Topic::Control | Topic::PartialControl | Topic::PaymentControl => Self::Control,
            Topic::Partials | Topic::Certificates => Self::Consensus,
            Topic::Payments => Self::Payments,
            Topic::Blocks | Topic::Sync => Self::Chain,
        }
    }

    /// The classes that carry `packet`.
    pub(crate) fn iter_for_packet(packet: &Packet) -> impl Iterator<Item = Self> + use<> {
        let copy_classes =
            if packet.is_redundant { Self::list_copy_classes(packet.topic) } else { &[] };
        std::iter::once(Self::from_topic(packet.topic)).chain(copy_classes.iter().copied())
    }

    /// Whether a packet of `topic` may arrive on this class's connection.
    pub fn accepts_topic(self, topic: Topic) -> bool {
        self == Self::from_topic(topic) || Self::list_copy_classes(topic).contains(&self)
    }

    /// The wire bytes that may be queued for one peer.
    pub(crate) fn get_queue_capacity_bytes(self) -> u64 {
        match self {
            Self::Control => 8 << 20,
            Self::Consensus => 64 << 20,
            Self::Payments | Self::Chain => 32 << 20,
        }
    }
}

/// One ordered byte stream to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// The receiver.
    pub peer: NodeIndex,
    /// What the stream carries.
    pub class: TrafficClass,
}

/// The order in which frames get the link, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Statuses, proposals, acknowledgements and every request. They are never paced.
    Control,
    /// Votes and proofs.
    Votes,
    /// What a peer has requested: blocks, history, certificates, and missed batches and proofs.
    Answers,
    /// New batches, and the answers that no vote waits for. Their delay closes the pool's send window, which refuses new payments.
    Batches,
}

impl Priority {
    pub fn from_packet(packet: &Packet, byte_count: u64) -> Self {
        match packet.topic {
            Topic::Control | Topic::PartialControl | Topic::PaymentControl => Self::Control,
            _ if packet.is_background => Self::Batches,
            _ if packet.is_answer => Self::Answers,
            Topic::Partials | Topic::Certificates => Self::Votes,
            Topic::Payments => Self::Batches,
            Topic::Blocks | Topic::Sync if byte_count <= MAX_REQUEST_BYTES => Self::Control,
            Topic::Blocks | Topic::Sync => Self::Answers,
        }
    }
}
