//! The failure detector: what round-trip probes have shown about each peer and its clock.

use slotfin_types::{Bitfield, Membership, NodeIndex, Round, SLOT_MS, Slot, Stake, UnixMs};

use crate::message::{Answer, Status};

/// Probe period for peers whose duty matters to this node.
const FAST_PROBE_PERIOD_MS: u64 = 200;
/// The other peers are probed at a constant total rate, up to the longest period.
const PROBE_PERIOD_MS_PER_PEER: u64 = 15;
const MAX_PROBE_PERIOD_MS: u64 = 6_000;
/// A peer is unreachable after this much silence beyond twice its round-trip time.
const PROBE_TIMEOUT_MS: u64 = 350;
/// A slower peer gets no duties.
const MAX_LIVE_ROUND_TRIP_MS: u64 = 1_000;
/// For how long an answer counts toward the connected quorum of R9.
const CLOCK_SAMPLE_LIFETIME_MS: u64 = 3 * SLOT_MS;

#[derive(Clone, Debug, Default)]
pub(crate) struct Peer {
    pub status: Status,
    pub is_reachable: bool,
    pub round_trip_ms: u64,
    /// The peer's clock minus the local clock.
    pub clock_offset_ms: i64,
    /// The peer gets no duties before this slot, because it misbehaved.
    pub excluded_until: Slot,
    answered_at: Option<UnixMs>,
    probed_at: Option<UnixMs>,
    unanswered_since: Option<UnixMs>,
}

impl Peer {
    /// Whether the peer can do the duties of `slot`. One below `settled_lock_round` is catching up.
    pub fn is_live(&self, slot: Slot, settled_lock_round: Round) -> bool {
        self.is_reachable
            && self.round_trip_ms <= MAX_LIVE_ROUND_TRIP_MS
            && self.status.first_duty_slot <= slot
            && self.status.progress.lock_round >= settled_lock_round
    }

    pub fn record_probe(&mut self, now: UnixMs) {
        self.probed_at = Some(now);
        self.unanswered_since.get_or_insert(now);
    }

    /// An answer that took longer than a slot shows neither liveness nor the peer's clock.
    pub fn record_answer(&mut self, now: UnixMs, answer: &Answer) {
        let Some(round_trip_ms) =
            now.checked_sub(answer.probe.sent_at).filter(|elapsed| *elapsed <= SLOT_MS)
        else {
            return;
        };
        // A quick answer replaces the estimate, so one queued answer does not cost a peer its duties.
        let is_first_sample = self.answered_at.is_none();
        self.round_trip_ms = if is_first_sample {
            round_trip_ms
        } else {
            round_trip_ms.min((3 * self.round_trip_ms + round_trip_ms).div_ceil(4))
        };
        self.clock_offset_ms = answer.clock.wrapping_sub(now - round_trip_ms / 2).cast_signed();
        self.answered_at = Some(now);
        self.unanswered_since = None;
        self.is_reachable = true;
    }

    /// Makes the next scan probe the peer.
    pub fn request_probe(&mut self) {
        self.probed_at = None;
    }
}

/// All peers by node index. The entry of the node itself stays unreachable.
pub(crate) struct Peers {
    node: NodeIndex,
    peers: Vec<Peer>,
}

impl Peers {
    pub fn new(membership: &Membership, node: NodeIndex) -> Self {
        Self { node, peers: vec![Peer::default(); membership.node_count()] }
    }

    /// Adds an observer on its first contact. The transport's allow-list bounds the index.
    pub fn get_mut(&mut self, peer: NodeIndex) -> &mut Peer {
        if self.peers.len() <= peer.to_usize() {
            self.peers.resize_with(peer.to_usize() + 1, Peer::default);
        }
        &mut self.peers[peer.to_usize()]
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeIndex, &Peer)> {
        (0..).map(NodeIndex).zip(&self.peers).filter(|(index, _)| *index != self.node)
    }

    pub fn select(&self, predicate: impl Fn(&Peer) -> bool) -> Bitfield {
        self.iter().filter(|(_, peer)| predicate(peer)).map(|(index, _)| index.to_usize()).collect()
    }

    /// Discards every time that was read before a pause or a step of the local clock.
    pub fn discard_samples(&mut self) {
        for peer in &mut self.peers {
            (peer.answered_at, peer.probed_at, peer.unanswered_since) = (None, None, None);
        }
    }

    pub fn expire_probes(&mut self, now: UnixMs) {
        for peer in &mut self.peers {
            let timeout_ms = PROBE_TIMEOUT_MS + 2 * peer.round_trip_ms;
            peer.is_reachable &=
                peer.unanswered_since.is_none_or(|since| now.abs_diff(since) <= timeout_ms);
        }
    }

    pub fn list_due_probes(&self, now: UnixMs, watched: &Bitfield) -> Vec<NodeIndex> {
        let slow_period_ms = (self.peers.len() as u64 * PROBE_PERIOD_MS_PER_PEER)
            .clamp(FAST_PROBE_PERIOD_MS, MAX_PROBE_PERIOD_MS);
        let is_due = |(index, peer): &(NodeIndex, &Peer)| {
            let period_ms = if watched.contains(index.to_usize()) {
                FAST_PROBE_PERIOD_MS
            } else {
                slow_period_ms
            };
            peer.probed_at.is_none_or(|probed_at| now.abs_diff(probed_at) >= period_ms)
        };
        self.iter().filter(is_due).map(|(index, _)| index).collect()
    }

    /// The stake-weighted median clock minus the local clock; `None` without a connected quorum.
    pub fn find_median_clock_offset(&self, membership: &Membership, now: UnixMs) -> Option<i64> {
        let mut samples: Vec<(i64, Stake)> = self
            .iter()
            .filter(|(_, peer)| {
                peer.answered_at.is_some_and(|time| now.abs_diff(time) <= CLOCK_SAMPLE_LIFETIME_MS)
            })
            .map(|(index, peer)| (peer.clock_offset_ms, membership.get_node_stake(index)))
            .chain([(0, membership.get_node_stake(self.node))])
            .collect();
        let connected_stake: Stake = samples.iter().map(|(_, stake)| *stake).sum();
        if !membership.is_quorum(connected_stake) {
            return None;
        }
        samples.sort_unstable();
        let mut stake_so_far = 0;
        samples.into_iter().find_map(|(offset_ms, stake)| {
            stake_so_far += stake.0;
            (stake_so_far >= connected_stake.0.div_ceil(2)).then_some(offset_ms)
        })
    }

    /// Half of the median round-trip time to the reachable peers.
    pub fn estimate_hop_ms(&self) -> u64 {
        let mut round_trips: Vec<_> = self
            .peers
            .iter()
            .filter(|peer| peer.is_reachable)
            .map(|peer| peer.round_trip_ms)
            .collect();
        round_trips.sort_unstable();
        round_trips
            .get(round_trips.len() / 2)
            .map_or(0, |median| median.min(&MAX_LIVE_ROUND_TRIP_MS) / 2)
    }
}
