//! The order, the limits and the bookkeeping of the upload scheduler. The simulator's tests of its
//! network cover the measured rate.
#![cfg(test)]

use std::{collections::BTreeMap, num::NonZeroU32};

use rand::{Rng as _, SeedableRng as _};
use slotfin_egress::{
    ConnectionId, Egress, Frame, MarkerAcknowledgement, QueueTotals, TrafficClass, WritePermit,
};
use slotfin_types::{ChainSpec, Genesis, NodeIndex, Outgoing, Packet, Slot, Topic};

const NODE: NodeIndex = NodeIndex(2);

/// A driver whose sockets accept everything, except those of `stalled_peers`.
struct Driver {
    egress: Egress,
    now_ms: u64,
    slot: Slot,
    stalled_peers: std::ops::Range<u32>,
}

fn make_packet(topic: Topic, label: u64, wire_bytes: usize) -> Packet {
    Packet::new(topic, Slot(0), &label).pad_to(wire_bytes)
}

fn get_label(permit: &WritePermit) -> u64 {
    u64::from_le_bytes(*permit.frame.packet.body.first_chunk().unwrap())
}

impl Driver {
    /// A ceiling of 8 Mbit/s is 1,000 bytes a millisecond.
    fn new(node_count: u32, max_mbit_s: u32) -> Self {
        let egress = Egress::new(NODE, 16 << 20, NonZeroU32::new(max_mbit_s));
        let mut driver = Self { egress, now_ms: 0, slot: Slot(0), stalled_peers: 0..0 };
        (0..node_count).filter(|peer| *peer != NODE.0).for_each(|peer| driver.open_session(peer));
        driver
    }

    fn open_session(&mut self, peer: u32) {
        let peer = NodeIndex(peer);
        self.egress.open_session(peer);
        for class in TrafficClass::ALL {
            self.egress.set_connection_open(ConnectionId { peer, class }, true);
        }
    }

    fn send_packet(&mut self, peers: impl IntoIterator<Item = u32>, packet: &Packet) {
        let frame = Frame::new(packet.clone(), packet.get_wire_bytes() as u64);
        self.egress.push_frame(self.now_ms, peers.into_iter().map(NodeIndex).collect(), frame);
    }

    /// The permits of the next `duration_ms`, with their times.
    fn collect_permits(&mut self, duration_ms: u64) -> Vec<(u64, WritePermit)> {
        let (mut permits, end_ms) = (Vec::new(), self.now_ms + duration_ms);
        while self.now_ms < end_ms {
            // Stalled sockets would start queue probes, which `back_pressure.rs` tests.
            if self.stalled_peers.is_empty() {
                self.egress.scan_sockets(self.now_ms);
            }
            while let Some(permit) = self.egress.poll_permit(self.now_ms, self.slot) {
                if !self.stalled_peers.contains(&permit.connection.peer.0) {
                    self.egress.record_write(permit.connection, permit.get_byte_count());
                }
                permits.push((self.now_ms, permit));
            }
            self.now_ms = self.egress.get_next_wakeup(self.now_ms).unwrap_or(end_ms).min(end_ms);
        }
        permits
    }

    /// The labels of the frames that end in the next `duration_ms`.
    fn collect_labels(&mut self, duration_ms: u64) -> Vec<u64> {
        let permits = self.collect_permits(duration_ms).into_iter().map(|(_, permit)| permit);
        permits.filter(WritePermit::is_last).map(|permit| get_label(&permit)).collect()
    }
}

#[test]
fn frames_leave_by_priority_and_control_is_never_paced() {
    let mut driver = Driver::new(4, 8);
    for (topic, label, wire_bytes) in [
        (Topic::Payments, 6, 20_000),
        (Topic::Sync, 5, 20_000),
        (Topic::Blocks, 4, 20_000),
        (Topic::Partials, 3, 20_000),
        (Topic::Control, 1, 200_000),
        (Topic::Sync, 2, 100),
    ] {
        driver.send_packet([0], &make_packet(topic, label, wire_bytes));
    }
    assert_eq!(driver.collect_labels(1), [1, 2]);
    assert_eq!(driver.collect_labels(199), [0; 0]);
    assert_eq!(driver.collect_labels(80), [3, 4, 5, 6]);
}

#[test]
fn a_background_answer_follows_other_answers_and_earlier_batches() {
    let mut driver = Driver::new(4, 8);
    driver.send_packet([0], &make_packet(Topic::Payments, 2, 20_000));
    for (peer, topic, label) in [(0, Topic::Sync, 3), (1, Topic::Payments, 4)] {
        let packet = make_packet(topic, label, 20_000).into_answer();
        driver.send_packet([peer], &Packet { is_background: true, ..packet });
    }
    driver.send_packet([0], &make_packet(Topic::Sync, 1, 4_000));
    assert_eq!(driver.collect_labels(100), [1, 2, 3, 4]);
}

#[test]
fn copies_leave_one_at_a_time_in_ring_order_at_the_ceiling() {
    let mut driver = Driver::new(5, 8);
    driver.send_packet([0, 1, 3, 4], &make_packet(Topic::Partials, 0, 200_000));
    let permits = driver.collect_permits(1_000).into_iter().filter(|(_, permit)| permit.is_last());
    let ends =
        permits.map(|(time_ms, permit)| (time_ms.div_ceil(10) * 10, permit.connection.peer.0));
    assert_eq!(Vec::from_iter(ends), [(200, 3), (400, 4), (600, 0), (800, 1)]);
}

#[test]
fn peers_take_turns_with_whole_answers() {
    let mut driver = Driver::new(4, 8);
    for (peer, label) in [(0, 1), (0, 3), (1, 2), (1, 4)] {
        driver.send_packet([peer], &make_packet(Topic::Sync, label, 100_000));
    }
    assert_eq!([(); 4].map(|()| driver.collect_labels(100)), [[1], [2], [3], [4]]);
}

#[test]
fn a_frame_is_not_queued_again_until_its_copy_is_acknowledged_or_old() {
    let (mut driver, proof) = (Driver::new(4, 8), make_packet(Topic::Partials, 1, 100_000));
    let answer = proof.clone().into_answer();
    driver.send_packet([0], &proof);
    driver.send_packet([0], &answer);
    let (_, last_permit) = driver.collect_permits(300).pop().unwrap();
    driver.send_packet([0], &answer);
    assert_eq!(driver.egress.get_totals().duplicate_count, 2);

    let marker_id = last_permit.marker_id.unwrap();
    let acknowledgement = MarkerAcknowledgement { marker_id, receive_time_ms: 0 };
    driver.egress.record_acknowledgement(driver.now_ms, NodeIndex(0), acknowledgement);
    for _ in 0..2 {
        driver.send_packet([0], &answer);
        assert_eq!(driver.collect_labels(5_000), [1]);
    }
}

#[test]
fn late_answers_and_stale_votes_are_dropped_unless_they_have_started() {
    let mut driver = Driver::new(4, 8);
    driver.send_packet([0, 1], &make_packet(Topic::Partials, 1, 1_100_000));
    driver.send_packet([3], &make_packet(Topic::Certificates, 2, 100).into_answer());
    driver.collect_permits(1);
    driver.slot = Slot(2);
    assert_eq!(driver.collect_labels(3_000), [1]);
    let expected = QueueTotals { dropped_count: 1, stale_count: 1, ..QueueTotals::default() };
    assert_eq!(driver.egress.get_totals(), expected);
}

#[test]
fn unrequested_batches_are_dropped_after_2_slots() {
    let mut driver = Driver::new(4, 8);
    for (label, slot, is_answer) in [(1, 0, false), (2, 0, true), (3, 1, false)] {
        let packet = make_packet(Topic::Payments, label, 100);
        driver.send_packet([0], &Packet { slot: Slot(slot), is_answer, ..packet });
    }
    driver.slot = Slot(3);
    assert_eq!(driver.collect_labels(100), [2, 3]);
}

#[test]
fn a_full_queue_drops_its_oldest_frames_and_a_peer_without_a_session_gets_none() {
    let mut driver = Driver::new(2, 1_000);
    (1..=5)
        .for_each(|label| driver.send_packet([0, 9], &make_packet(Topic::Sync, label, 10 << 20)));
    assert_eq!(driver.collect_labels(1_000), [3, 4, 5]);
    assert_eq!(driver.egress.get_totals().dropped_count, 2 + 5);
}

#[test]
fn an_origin_leaves_relay_capacity_for_other_origins() {
    let mut driver = Driver::new(2, 1_000);
    for _ in 0..2 {
        for origin in [5, 5, 6, 7].into_iter().flat_map(|origin| [origin; 20]) {
            let packet = make_packet(Topic::Partials, origin.into(), (2 << 20) - 256);
            let outgoing = Outgoing::to_members(NodeIndex(origin), &(0..9).collect(), 2, 0, packet);
            driver.send_packet([0], &outgoing.packet);
        }
        let mut labels = driver.collect_labels(1_000);
        labels.sort_unstable();
        assert_eq!(labels, [&[5; 8][..], &[6; 4], &[7; 2]].concat());
    }
}

#[test]
fn stalled_peers_stay_within_the_memory_budget_and_a_reading_peer_loses_nothing() {
    let mut driver = Driver { stalled_peers: 1..1_000, ..Driver::new(1_000, 1_000) };
    let mut delivered_count = 0;
    for index in 3..500 {
        let [own, shared] = [0, 1]
            .map(|tag| Packet::new(Topic::Payments, Slot(0), &vec![(tag as u32, index); 12_500]));
        driver.send_packet([index], &own);
        driver.send_packet(0..1_000, &shared);
        assert!(driver.egress.get_totals().memory_bytes <= 16 << 20);
        let permits = driver.collect_permits(1_000).into_iter().map(|(_, permit)| permit);
        delivered_count += permits.filter(|it| it.is_last() && it.connection.peer.0 == 0).count();
    }
    assert_eq!(delivered_count, 497);
}

#[test]
fn any_sequence_of_calls_keeps_frames_whole_and_leaves_nothing_behind() {
    let topics = [Topic::Control, Topic::Partials, Topic::Payments, Topic::Blocks, Topic::Sync];
    for seed in 0..20 {
        let (mut driver, mut rng) =
            (Driver::new(6, 200), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let mut offsets = BTreeMap::<ConnectionId, u64>::new();
        for _ in 0..1_000 {
            let (peer, topic) = (rng.random_range(3..6), topics[rng.random_range(0..topics.len())]);
            let id = ConnectionId { peer: NodeIndex(peer), class: TrafficClass::from_topic(topic) };
            match rng.random_range(0..20) {
                0 => driver.egress.close_session(id.peer),
                1 | 2 => {
                    driver.open_session(peer);
                    offsets.retain(|other, _| other.peer != id.peer);
                }
                3 => {
                    driver.egress.set_connection_open(id, true);
                    offsets.remove(&id);
                }
                _ => {
                    let packet = make_packet(topic, rng.random(), 1 << rng.random_range(4..20));
                    driver.send_packet(0..=peer, &Packet { is_answer: rng.random(), ..packet });
                }
            }
            for (_, permit) in driver.collect_permits(rng.random_range(0..5)) {
                let next_offset = if permit.is_last() { 0 } else { permit.range.end };
                let offset = offsets.insert(permit.connection, next_offset).unwrap_or(0);
                assert_eq!(permit.range.start, offset, "seed {seed}");
                let marker_id = permit.marker_id.unwrap_or(rng.random());
                let lie = MarkerAcknowledgement { marker_id, receive_time_ms: rng.random() };
                driver.egress.record_acknowledgement(driver.now_ms, permit.connection.peer, lie);
            }
        }
        driver.collect_permits(10_000_000);
        let totals = driver.egress.get_totals();
        assert_eq!((totals.queued_bytes, totals.memory_bytes), (0, 0), "seed {seed}");
    }
}

fn make_relayed_packet(origin: u32, packet: Packet) -> Packet {
    Outgoing::to_members(NodeIndex(origin), &(0..9).collect(), 2, 0, packet).packet
}

#[test]
fn own_frames_and_other_origins_precede_the_backlog_of_a_flooding_origin() {
    for (flood_topic, topic) in [
        (Topic::Partials, Topic::Partials),
        (Topic::Control, Topic::Partials),
        (Topic::Payments, Topic::Payments),
    ] {
        for (wire_bytes, slot) in [(1 << 20, Slot(0)), (200_000, Slot(0)), (200_000, Slot(2))] {
            let mut driver = Driver::new(2, 40);
            let flood = Packet { slot, ..make_packet(flood_topic, 0, wire_bytes) };
            (0..8).for_each(|index| {
                driver.send_packet([index % 2], &make_relayed_packet(5, flood.clone()))
            });
            let mut labels = driver.collect_labels(1);
            driver.send_packet([0], &make_packet(topic, 1, 200_000));
            driver.send_packet([1], &make_relayed_packet(6, make_packet(topic, 2, 200_000)));
            labels.extend(driver.collect_labels(4_000));
            assert!(
                labels[..4].contains(&1) && labels[..4].contains(&2),
                "{flood_topic:?}: {labels:?}"
            );
        }
    }
}

/// Sends batches to `peers` over a link of `mbit_s` for 10 s. `make_acknowledgement` gets a marker's
/// id, its permit time and its arrival time. Returns the lowest estimate, and the highest after that.
fn measure_link(
    driver: &mut Driver,
    peers: &[u32],
    mbit_s: u64,
    make_acknowledgement: impl Fn(u32, u64, [u64; 2]) -> MarkerAcknowledgement,
) -> [u32; 2] {
    let (mut markers, mut link_bytes, mut estimates) =
        (std::collections::VecDeque::new(), 0, Vec::new());
    for now_ms in 0..10_000 {
        if now_ms % 500 == 0 {
            // The first packet measures the delay without a queue.
            let wire_bytes = if now_ms == 0 { 100 } else { 500_000 };
            driver.send_packet(
                peers.iter().copied(),
                &make_packet(Topic::Payments, now_ms, wire_bytes),
            );
        }
        for (_, permit) in driver.collect_permits(1) {
            link_bytes = link_bytes.max(now_ms * 125 * mbit_s) + permit.get_byte_count();
            let times_ms = [now_ms, link_bytes / (125 * mbit_s) + 20];
            markers.extend(permit.marker_id.map(|id| (permit.connection.peer, id, times_ms)));
        }
        while let Some((peer, id, times_ms)) = markers.pop_front_if(|marker| marker.2[1] <= now_ms)
        {
            let acknowledgement = make_acknowledgement(peer.0, id, times_ms);
            driver.egress.record_acknowledgement(driver.now_ms, peer, acknowledgement);
        }
        estimates.push(driver.egress.get_mbit_s());
    }
    let lowered = estimates.iter().skip_while(|mbit_s| **mbit_s >= 1_000);
    [lowered.clone().min(), lowered.max()].map(|mbit_s| mbit_s.copied().unwrap_or(1_000))
}

#[test]
fn most_peers_cannot_lower_the_estimate_without_a_third_of_the_stake() {
    for (small_stake, is_lowered) in [(1, false), (100, true)] {
        let stakes = (0..7).map(|node| (NodeIndex(node), if node < 3 { 100 } else { small_stake }));
        let spec = ChainSpec::new(Genesis::without_keys(7, stakes)).unwrap();
        let mut driver = Driver::new(7, 0);
        driver.egress.set_stakes(&spec.membership);
        let [min_mbit_s, _] =
            measure_link(&mut driver, &[3, 4, 5, 6], 8, |_, marker_id, times_ms| {
                MarkerAcknowledgement { marker_id, receive_time_ms: times_ms[1] }
            });
        assert_eq!(min_mbit_s < 1_000, is_lowered, "{min_mbit_s} Mbit/s");
    }
}

#[test]
fn false_receive_times_at_most_double_the_estimate() {
    let [_, max_mbit_s] =
        measure_link(&mut Driver::new(4, 0), &[0, 1, 3], 30, |peer, marker_id, times_ms| {
            MarkerAcknowledgement { marker_id, receive_time_ms: times_ms[usize::from(peer != 3)] }
        });
    assert!(max_mbit_s <= 60, "{max_mbit_s} Mbit/s");
}

#[test]
fn a_guessed_marker_id_acknowledges_nothing() {
    let drivers = [1, 2].map(|key| {
        let mut driver = Driver { now_ms: 100, ..Driver::new(2, 0) };
        driver.egress.set_marker_key([key; 4]);
        driver.send_packet([0], &make_packet(Topic::Control, 0, 4 << 20));
        (driver.collect_permits(1), driver)
    });
    let guesses = Vec::from_iter(drivers[0].0.iter().filter_map(|(_, permit)| permit.marker_id));
    let is_raised = drivers.map(|(_, mut driver)| {
        for &marker_id in &guesses {
            let guess = MarkerAcknowledgement { marker_id, receive_time_ms: 0 };
            driver.egress.record_acknowledgement(101, NodeIndex(0), guess);
        }
        driver.egress.get_mbit_s() > 1_000
    });
    assert_eq!(is_raised, [true, false]);
}

#[test]
#[should_panic(expected = "peers with little stake have lowered the estimate")]
fn known_issue_the_only_recipients_of_a_broadcast_cannot_lower_the_estimate_without_stake() {
    let stakes = (0..9).map(|node| (NodeIndex(node), if node < 3 { 100 } else { 1 }));
    let spec = ChainSpec::new(Genesis::without_keys(9, stakes)).unwrap();
    let mut driver = Driver::new(9, 0);
    driver.egress.set_stakes(&spec.membership);
    let [min_mbit_s, _] =
        measure_link(&mut driver, &[3, 4, 5, 6, 7, 8], 8, |_, marker_id, times_ms| {
            MarkerAcknowledgement { marker_id, receive_time_ms: times_ms[1] }
        });
    assert_eq!(min_mbit_s, 1_000, "peers with little stake have lowered the estimate");
}

#[test]
fn small_batches_to_many_peers_have_few_markers() {
    let mut driver = Driver::new(1_000, 0);
    let marker_counts = [0, 1].map(|label| {
        driver.send_packet(100..300, &make_packet(Topic::Payments, label, 5_000));
        let permits = driver.collect_permits(1_000);
        permits.iter().filter(|(_, permit)| permit.marker_id.is_some()).count()
    });
    assert_eq!(marker_counts, [200, 0]);
}
