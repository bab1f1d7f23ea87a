//! Traffic classes and their limits. Each class has its own connection, so none waits behind another.

use slotfin_types::Topic;
use ssz_derive::{Decode, Encode};

/// The number of sockets that a connected peer takes.
pub const CONNECTIONS_PER_PEER: usize = 4;

const MIB: usize = 1 << 20;

/// A group of topics that share a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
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

/// The limits of one traffic class.
pub(crate) struct ClassLimits {
    /// Wire bytes queued for one peer. Beyond this the oldest packets are dropped.
    pub send_queue_bytes: usize,
    /// Unprocessed bytes from one peer. Beyond this its connection is not read.
    pub peer_quota_bytes: usize,
}

impl TrafficClass {
    pub(crate) const ALL: [Self; CONNECTIONS_PER_PEER] =
        [Self::Control, Self::Consensus, Self::Payments, Self::Chain];

    /// The class that carries `topic`.
    pub fn from_topic(topic: Topic) -> Self {
        match topic {
            Topic::Control | Topic::PartialControl | Topic::PaymentControl => Self::Control,
            Topic::Partials | Topic::Certificates => Self::Consensus,
            Topic::Payments => Self::Payments,
            Topic::Blocks | Topic::Sync => Self::Chain,
        }
    }

    pub(crate) fn get_limits(self) -> ClassLimits {
        let (send_queue_mib, peer_quota_mib) = match self {
            Self::Control => (8, 2),
            Self::Consensus => (64, 16),
            Self::Payments | Self::Chain => (32, 16),
        };
        ClassLimits {
            send_queue_bytes: send_queue_mib * MIB,
            peer_quota_bytes: peer_quota_mib * MIB,
        }
    }
}

/// One value for each traffic class.
#[derive(Default)]
pub(crate) struct PerClass<T>([T; CONNECTIONS_PER_PEER]);

impl<T> PerClass<T> {
    pub fn from_fn(make_value: impl FnMut(TrafficClass) -> T) -> Self {
        Self(TrafficClass::ALL.map(make_value))
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter()
    }
}

impl<T> std::ops::Index<TrafficClass> for PerClass<T> {
    type Output = T;
    fn index(&self, class: TrafficClass) -> &T {
        &self.0[class as usize]
    }
}

impl<T> std::ops::IndexMut<TrafficClass> for PerClass<T> {
    fn index_mut(&mut self, class: TrafficClass) -> &mut T {
        &mut self.0[class as usize]
    }
}
