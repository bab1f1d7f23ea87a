//! The transport's counters, for metrics.

use std::sync::atomic::{AtomicU64, Ordering};

use slotfin_types::{NodeIndex, ProtocolVersion};

use crate::sent_traffic::SentTraffic;

/// Totals since the start of the process, and current levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkStatistics {
    /// Frame bytes written, padding and repair shards included.
    pub sent_bytes: u64,
    /// Frame bytes read, padding included.
    pub received_bytes: u64,
    /// Packets that were too large, met a full queue, or were addressed to a disconnected peer,
    /// and relayed packets that were unsigned, replayed or over their origin's limit.
    pub dropped_packets: u64,
    /// Packets dropped by age, on either side (R13).
    pub stale_packets: u64,
    /// Packets that were not queued because an equal one was on its way to the same peer.
    pub duplicate_packets: u64,
    /// The estimated rate of the uplink, at which packets are released.
    pub upload_mbit_s: u32,
    /// Bytes now in the send queues.
    pub queued_bytes: u64,
    /// Peers that now have a session.
    pub connected_peers: u64,
    /// Completed handshakes.
    pub connections_opened: u64,
    /// Chunks that were sent as datagrams, and acknowledged in time.
    pub coded_chunks: u64,
    /// Chunks that were sent as datagrams, and passed to TCP after their timeout.
    pub timed_out_chunks: u64,
    /// Received datagrams that belong to no connection, or are not authentic.
    pub refused_datagrams: u64,
}

/// What a peer's last handshake showed of its program.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerRelease {
    /// It negotiates no protocol version, and gets no session.
    Incompatible,
    /// The unverified claims of its hello.
    Compatible {
        /// The output of its `--version`.
        program_version: String,
        /// The highest protocol version that it supports.
        max_version: ProtocolVersion,
    },
}

/// The transport's state for one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerStatistics {
    /// The peer.
    pub node: NodeIndex,
    /// `None` before its first handshake.
    pub release: Option<PeerRelease>,
    /// Bytes now in its send queues.
    pub queued_bytes: u64,
    /// Completed handshakes.
    pub connections_opened: u64,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add_count(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn get_total(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// The totals in [`NetworkStatistics`].
#[derive(Default)]
pub(crate) struct Counters {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub dropped_packets: Counter,
    pub stale_packets: Counter,
    pub connections_opened: Counter,
    pub coded_chunks: Counter,
    pub timed_out_chunks: Counter,
    pub refused_datagrams: Counter,
    pub sent_traffic: SentTraffic,
}
