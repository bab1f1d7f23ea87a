//! What the transport holds for each traffic class.

pub(crate) use slotfin_egress::TrafficClass;

/// The number of sockets that a connected peer takes.
pub const CONNECTIONS_PER_PEER: usize = TrafficClass::ALL.len();

/// The unprocessed bytes of `class` from one peer, beyond which its connection is not read.
pub(crate) fn get_peer_quota_bytes(class: TrafficClass) -> usize {
    if class == TrafficClass::Control { 2 << 20 } else { 16 << 20 }
}

/// The bytes of `class` from one origin after which a node forwards no more of them in that slot.
pub(crate) fn get_relay_quota_bytes(class: TrafficClass) -> usize {
    match class {
        TrafficClass::Control => 8 << 20,
        TrafficClass::Consensus | TrafficClass::Chain => 32 << 20,
        TrafficClass::Payments => 128 << 20,
    }
}

/// One value for each traffic class.
#[derive(Default)]
pub(crate) struct PerClass<T>([T; CONNECTIONS_PER_PEER]);

impl<T> PerClass<T> {
    pub fn from_fn(make_value: impl FnMut(TrafficClass) -> T) -> Self {
        Self(TrafficClass::ALL.map(make_value))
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
