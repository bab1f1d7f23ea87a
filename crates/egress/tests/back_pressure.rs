//! Which blocked sockets lower the estimate, and which do not.
#![cfg(test)]

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use slotfin_egress::{ConnectionId, Egress, Frame, MarkerAcknowledgement, TrafficClass};
use slotfin_types::{ChainSpec, Genesis, NodeIndex, PROOF_BYTES, Packet, Slot, Topic};

const NODE_COUNT: u32 = 9;
const ROUND_TRIP_MS: u64 = 20;
const START_MS: u64 = 100;
const STATUS_PERIOD_MS: u64 = 100;
/// 24 Mbit/s.
const BYTES_PER_MS: u64 = 3_000;

/// In `times_ms`, node 0 sends to sockets that accept `BYTES_PER_MS` together.
/// No marker of that data is acknowledged, so the sockets are the only evidence.
struct Experiment {
    times_ms: Range<u64>,
    recipients: Range<u32>,
    is_answer: bool,
    /// The stake of each of nodes 5 to 8. The others have 100.
    last_stake: u64,
    /// What the link's queue adds to small packets.
    queue_delay_ms: u64,
    /// Whether the queue empties with the sockets, which a status in each `STATUS_PERIOD_MS` shows.
    can_drain: bool,
    /// The period in which the writers' threads run.
    timer_period_ms: u64,
}

const FULL_LINK: Experiment = Experiment {
    times_ms: START_MS..START_MS + 1_000,
    recipients: 5..9,
    is_answer: false,
    last_stake: 100,
    queue_delay_ms: 50,
    can_drain: false,
    timer_period_ms: 1,
};

fn push_packet(egress: &mut Egress, now_ms: u64, peers: Range<u32>, topic: Topic, size: usize) {
    let packet = Packet::new(topic, Slot(0), &now_ms).pad_to(size);
    egress.push_frame(now_ms, peers.map(NodeIndex).collect(), Frame::new(packet, size as u64));
}

impl Experiment {
    fn create_egress(&self) -> Egress {
        let stakes = (0..NODE_COUNT)
            .map(|node| (NodeIndex(node), if node < 5 { 100 } else { self.last_stake }));
        let spec = ChainSpec::new(Genesis::without_keys(NODE_COUNT as usize, stakes)).unwrap();
        let mut egress = Egress::new(NodeIndex(0), 64 << 20, None);
        egress.set_stakes(&spec.membership);
        for peer in (1..NODE_COUNT).map(NodeIndex) {
            egress.open_session(peer);
            for class in TrafficClass::ALL {
                egress.set_connection_open(ConnectionId { peer, class }, true);
            }
        }
        egress
    }

    /// The estimate at the end, and the bytes that were released and not written.
    fn measure_link(&self) -> (u32, u64) {
        let mut egress = self.create_egress();
        let (mut sockets, mut markers) = (BTreeMap::<ConnectionId, u64>::new(), VecDeque::new());
        if !self.can_drain {
            push_packet(&mut egress, 0, 1..NODE_COUNT, Topic::Control, 100);
        }
        for now_ms in 0..self.times_ms.end {
            if now_ms == self.times_ms.start {
                let packet = Packet::new(Topic::Partials, Slot(0), &now_ms).pad_to(4 << 20);
                let packet = Packet { is_answer: self.is_answer, ..packet };
                let peers = self.recipients.clone().map(NodeIndex).collect();
                egress.push_frame(now_ms, peers, Frame::new(packet, 4 << 20));
            }
            if self.can_drain && now_ms % STATUS_PERIOD_MS == 1 {
                push_packet(&mut egress, now_ms, 1..NODE_COUNT, Topic::Control, 100);
            }
            while let Some((_, peer, marker)) =
                markers.pop_front_if(|it: &mut (u64, _, _)| it.0 <= now_ms)
            {
                egress.record_acknowledgement(now_ms, peer, marker);
            }
            if now_ms.is_multiple_of(self.timer_period_ms) {
                egress.scan_sockets(now_ms);
            }
            while let Some(permit) = egress.poll_permit(now_ms, Slot(0)) {
                let (id, byte_count) = (permit.connection, permit.get_byte_count());
                if id.class == TrafficClass::Consensus {
                    *sockets.entry(id).or_default() += byte_count;
                    continue;
                }
                egress.record_write(id, byte_count);
                let has_queue = match self.can_drain {
                    true => sockets.values().any(|byte_count| *byte_count > 0),
                    false => self.times_ms.contains(&now_ms),
                };
                let delay_ms = if has_queue { self.queue_delay_ms } else { 0 };
                let receive_time_ms = now_ms + delay_ms;
                markers.extend(permit.marker_id.map(|marker_id| {
                    let marker = MarkerAcknowledgement { marker_id, receive_time_ms };
                    (receive_time_ms + ROUND_TRIP_MS, id.peer, marker)
                }));
            }
            let blocked_count = sockets.values().filter(|byte_count| **byte_count > 0).count();
            for (id, unwritten_bytes) in sockets.iter_mut().filter(|socket| *socket.1 > 0) {
                let byte_count = (BYTES_PER_MS / blocked_count as u64).min(*unwritten_bytes);
                *unwritten_bytes -= byte_count;
                egress.record_write(*id, byte_count);
            }
        }
        (egress.get_mbit_s(), sockets.values().sum())
    }
}

/// Only acknowledged markers would raise it again.
#[test]
fn sockets_that_are_blocked_behind_a_queue_lower_the_estimate_to_just_below_their_rate() {
    let (mbit_s, _) = FULL_LINK.measure_link();
    assert!((19..=22).contains(&mbit_s), "{mbit_s} Mbit/s");
}

/// The smallest delay to each peer includes the queue, until the node lets the link drain.
#[test]
fn a_link_that_is_full_from_the_start_of_its_sessions_is_measured() {
    let experiment =
        Experiment { times_ms: 0..2_500, is_answer: true, can_drain: true, ..FULL_LINK };
    let (mbit_s, _) = experiment.measure_link();
    assert!((19..=24).contains(&mbit_s), "{mbit_s} Mbit/s");
}

#[test]
fn sockets_that_slow_start_or_loss_blocks_lower_nothing_and_hold_little() {
    let (mbit_s, unwritten_bytes) = Experiment { queue_delay_ms: 0, ..FULL_LINK }.measure_link();
    assert_eq!(mbit_s, 1_000);
    assert!(unwritten_bytes <= 4 * (48 << 10), "{unwritten_bytes} bytes");
}

#[test]
fn blocked_peers_lower_nothing_without_a_third_of_the_stake_and_of_the_peers() {
    assert_eq!(Experiment { last_stake: 49, ..FULL_LINK }.measure_link().0, 1_000);
    for recipients in [7..9, 8..9] {
        let experiment = Experiment { recipients, last_stake: 1_000, ..FULL_LINK };
        assert_eq!(experiment.measure_link().0, 1_000);
    }
}

#[test]
fn writers_that_lack_cpu_time_lower_nothing() {
    assert_eq!(Experiment { timer_period_ms: 50, ..FULL_LINK }.measure_link().0, 1_000);
}

/// The delays of the markers grow as they would in a queue, but queue probes arrive at once.
#[test]
fn slow_start_on_a_long_path_lowers_nothing() {
    const LONG_ROUND_TRIP_MS: u64 = 200;
    const PROOF_TIME_MS: u64 = 300;
    const BUFFER_BYTES: u64 = 128 << 10;
    #[derive(Default)]
    struct Socket {
        released_bytes: u64,
        written_bytes: u64,
        /// Each after the bytes that precede it.
        marker_ids: VecDeque<(u64, u64)>,
    }
    let (mut egress, mut sockets) = (FULL_LINK.create_egress(), BTreeMap::<_, Socket>::new());
    let mut acknowledgements = BTreeMap::<u64, Vec<_>>::new();
    push_packet(&mut egress, 0, 1..NODE_COUNT, Topic::Control, 100);
    for now_ms in 0..2_000 {
        if now_ms == PROOF_TIME_MS {
            push_packet(&mut egress, now_ms, 1..NODE_COUNT, Topic::Partials, 2 * PROOF_BYTES);
        }
        for (peer, acknowledgement) in acknowledgements.remove(&now_ms).unwrap_or_default() {
            egress.record_acknowledgement(now_ms, peer, acknowledgement);
        }
        egress.scan_sockets(now_ms);
        while let Some(permit) = egress.poll_permit(now_ms, Slot(0)) {
            let socket = sockets.entry(permit.connection).or_default();
            socket.released_bytes += permit.get_byte_count();
            socket.marker_ids.extend(permit.marker_id.map(|id| (socket.released_bytes, id)));
        }
        // A window of ten segments doubles in each round trip.
        let round_count = now_ms.saturating_sub(PROOF_TIME_MS) as f64 / LONG_ROUND_TRIP_MS as f64;
        let sent_bytes = (14_480.0 * round_count.exp2()) as u64;
        for (id, socket) in &mut sockets {
            let written_bytes = socket.released_bytes.min(sent_bytes + BUFFER_BYTES);
            egress.record_write(*id, written_bytes - socket.written_bytes);
            socket.written_bytes = written_bytes;
            while let Some((_, marker_id)) = socket.marker_ids.pop_front_if(|it| it.0 <= sent_bytes)
            {
                let acknowledgement = MarkerAcknowledgement { marker_id, receive_time_ms: now_ms };
                let due = acknowledgements.entry(now_ms + LONG_ROUND_TRIP_MS).or_default();
                due.push((id.peer, acknowledgement));
            }
        }
        assert_eq!(egress.get_mbit_s(), 1_000, "at {now_ms} ms");
    }
}
