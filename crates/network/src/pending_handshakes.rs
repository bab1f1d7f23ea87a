//! Chooses the incoming handshake that gives way to a new one, so that hosts without keys cannot
//! keep a peer from completing its own.

use std::{
    cmp::Reverse,
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::task::AbortHandle;

/// Concurrent handshakes beyond those that all peers together can need.
pub(crate) const SPARE_HANDSHAKES: usize = 128;

/// How far the other side has got.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HandshakeStage {
    Silent,
    Started,
    Authenticated,
}

pub(crate) struct PendingHandshake {
    pub source: IpAddr,
    /// Whether a peer is configured at `source`, or has authenticated from it.
    pub is_known_source: bool,
    pub stage: Arc<Mutex<HandshakeStage>>,
    pub task: AbortHandle,
}

/// An IPv4 address, or the /64 network of an IPv6 one, which is what one host can use.
pub(crate) fn convert_to_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// The index of the least advanced, then the oldest, handshake of the source that has the most.
/// Known sources are spared while the others have more than half of `SPARE_HANDSHAKES`.
/// `handshakes` is ordered oldest first.
pub(crate) fn select_evicted_index(handshakes: &[PendingHandshake]) -> Option<usize> {
    let mut source_counts = HashMap::<_, usize>::new();
    handshakes.iter().for_each(|pending| *source_counts.entry(pending.source).or_default() += 1);
    let unknown_count = handshakes.iter().filter(|pending| !pending.is_known_source).count();
    (0..handshakes.len()).min_by_key(|&index| {
        let PendingHandshake { source, is_known_source, stage, .. } = &handshakes[index];
        let is_spared = *is_known_source && unknown_count > SPARE_HANDSHAKES / 2;
        (is_spared, Reverse(source_counts[source]), *stage.lock())
    })
}

#[cfg(test)]
mod tests {
    use super::{HandshakeStage::*, *};

    fn create_handshake(host: u8, stage: HandshakeStage) -> PendingHandshake {
        PendingHandshake {
            source: [10, 0, 0, host].into(),
            is_known_source: host == 0,
            stage: Arc::new(stage.into()),
            task: tokio::spawn(async {}).abort_handle(),
        }
    }

    #[tokio::test]
    async fn a_flood_evicts_its_own_oldest_handshake() {
        type HandshakeFactory = fn(u8) -> PendingHandshake;
        let floods: [(u8, HandshakeFactory); 4] = [
            (0, |_| create_handshake(0, Silent)),
            (0, |host| create_handshake(host, Started)),
            (1, |_| create_handshake(2, Started)),
            (1, |_| create_handshake(0, Authenticated)),
        ];
        for (peer_host, create_flood_handshake) in floods {
            let handshakes: Vec<_> = (0..3)
                .map(|_| create_handshake(peer_host, Started))
                .chain((2..140).map(create_flood_handshake))
                .collect();
            assert_eq!(select_evicted_index(&handshakes), Some(3));
        }
    }
}
