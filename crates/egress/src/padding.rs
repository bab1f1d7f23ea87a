//! The padding with which a node tests its link.

use slotfin_types::{NodeIndex, Topic};

use crate::{Egress, Frame, MAX_PERMIT_BYTES, TrafficClass, class::Priority};

/// A probe of an idle link goes to this many peers, so that it does not measure a single path.
const IDLE_RECIPIENT_COUNT: usize = 4;
/// The initial probe goes to this many, of which two thirds suffice as evidence in any network.
const INITIAL_RECIPIENT_COUNT: usize = 8;
/// The initial probe has this size, and this much more for each millisecond of the round trip. It
/// then outlasts slow start on a link of 50 Mbit/s.
const MIN_INITIAL_BYTES: u64 = 4 << 20;
const INITIAL_BYTES_PER_MS: u64 = 32 << 10;
const MAX_INITIAL_BYTES: u64 = 16 << 20;
/// What has not left after this time is dropped.
const INITIAL_TIMEOUT_MS: u64 = 2_000;
/// Lets the other peers connect, so that their delays without a queue are known.
const INITIAL_DELAY_MS: u64 = 700;
const QUEUE_PROBE_BYTES: u64 = 32;

pub(crate) enum InitialProbe {
    WaitingForPeers,
    DueAt(u64),
    Done,
}

pub(crate) fn is_queue_probe(frame: &Frame) -> bool {
    frame.byte_count == QUEUE_PROBE_BYTES && Frame::is_padding(&frame.packet)
}

impl Egress {
    /// Sends a small packet to the next peer in ring order whose chain connection is idle.
    pub(crate) fn push_queue_probe(&mut self, now_ms: u64) {
        let idle_peers = (self.sessions.iter())
            .filter(|(_, it)| it.connections[TrafficClass::Chain as usize].is_idle(now_ms))
            .map(|(peer, _)| *peer);
        let first_index = self.last_queue_probe_peer.0.wrapping_add(1);
        let Some(peer) = idle_peers.min_by_key(|peer| peer.0.wrapping_sub(first_index)) else {
            return;
        };
        self.last_queue_probe_peer = peer;
        let frame = Frame::from_padding(Topic::Sync, QUEUE_PROBE_BYTES, Priority::Control);
        self.push_frame(now_ms, vec![peer], frame);
    }

    /// Loads the link at the lowest priority, once enough peers have answered to show a full link.
    /// It uses the consensus connections, which have carried nothing yet, and opens their windows.
    pub(crate) fn push_initial_probe_if_due(&mut self, now_ms: u64) {
        if matches!(self.initial_probe, InitialProbe::Done)
            || matches!(self.initial_probe, InitialProbe::DueAt(time_ms) if now_ms < time_ms)
        {
            return;
        }
        let sessions = self.sessions.iter();
        let mut paths =
            Vec::from_iter(sessions.filter_map(|(peer, it)| Some((*peer, it.round_trip_ms?))));
        if paths.len() < (self.stakes.count_members() / 2).clamp(1, INITIAL_RECIPIENT_COUNT) {
            return;
        }
        paths.sort_by_key(|(peer, _)| peer.0.wrapping_sub(self.node.0));
        paths.truncate(INITIAL_RECIPIENT_COUNT);
        let peers = paths.iter().map(|(peer, _)| *peer).collect();
        if !self.stakes.is_representative(&peers, peers.iter(), &self.sessions) {
            return;
        }
        if matches!(self.initial_probe, InitialProbe::WaitingForPeers) {
            self.initial_probe = InitialProbe::DueAt(now_ms + INITIAL_DELAY_MS);
            return;
        }
        self.initial_probe = InitialProbe::Done;
        let round_trip_ms = paths.iter().map(|(_, round_trip_ms)| *round_trip_ms).max();
        let byte_count = MIN_INITIAL_BYTES + round_trip_ms.unwrap_or(0) * INITIAL_BYTES_PER_MS;
        for _ in 0..byte_count.min(MAX_INITIAL_BYTES) / MAX_PERMIT_BYTES / peers.len() as u64 {
            let mut frame =
                Frame::from_padding(Topic::Certificates, MAX_PERMIT_BYTES, Priority::Batches);
            (frame.backlog_level, frame.timeout_ms) = (1, Some(INITIAL_TIMEOUT_MS));
            self.push_frame(now_ms, Vec::from_iter(peers.iter().copied()), frame);
        }
    }

    /// Divides `byte_count` bytes of padding among a few peers, which vary from probe to probe.
    pub(crate) fn push_idle_probe(&mut self, now_ms: u64, byte_count: u64) {
        let mut peers: Vec<NodeIndex> = self.sessions.keys().copied().collect();
        peers.sort_unstable();
        let start_index = self.sequence as usize % peers.len();
        peers.rotate_left(start_index);
        peers.truncate(IDLE_RECIPIENT_COUNT);
        let frame =
            Frame::from_padding(Topic::Sync, byte_count / peers.len() as u64, Priority::Control);
        self.push_frame(now_ms, peers, frame);
    }
}
