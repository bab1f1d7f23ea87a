//! The uplink's sharing, and the rate that `Egress` measures on it, under synthetic traffic.

use std::ops::Range;

use slotfin_testkit::{
    conditions::FaultWindow,
    scenario::{FaultKind, Impairment, NetworkSettings, Scenario},
};
use slotfin_types::{PROOF_BYTES, Packet, Slot, Topic};

use super::*;
use crate::{Options, context::GENESIS_TIME_MS};

const SENDER: NodeIndex = NodeIndex(0);
/// All sessions are open by then.
const START_MS: UnixMs = GENESIS_TIME_MS + 4_000;

/// Node 0 sends, and the others only acknowledge. Times count from `START_MS`.
struct Bench {
    network: Network,
    windows: Vec<FaultWindow>,
    node_count: u32,
    now_ms: u64,
    packet_count: u64,
    reports: Vec<Option<u32>>,
    /// The topic, the send time and the arrival time of each delivered packet.
    arrivals: Vec<(Topic, u64, u64)>,
}

impl Bench {
    fn new(node_count: u32, node_mbit_s: u64, site_rtt_ms: u64) -> Self {
        let nodes = node_count as usize;
        let network = NetworkSettings {
            nodes,
            validators: nodes,
            wallets: 2,
            sites: nodes.min(3),
            site_rtt_ms,
            node_mbit_s,
            ..NetworkSettings::default()
        };
        let scenario = Scenario { network, duration_s: 1.0, ..Scenario::default() };
        let context = Arc::new(Context::new(&scenario, &Options::default()).unwrap());
        let (mut network, conditions) = (Network::new(context, 1), Conditions::new(&[], 0));
        network.apply_conditions(GENESIS_TIME_MS, &conditions);
        (GENESIS_TIME_MS..START_MS).for_each(|now| network.run_session_transitions(now, |_, _| ()));
        let (windows, reports, arrivals) = Default::default();
        Self { network, windows, node_count, now_ms: 0, packet_count: 0, reports, arrivals }
    }

    /// Replaces the fault.
    fn set_fault(&mut self, nodes: Range<u32>, kind: FaultKind) {
        let nodes = nodes.map(NodeIndex).collect();
        self.windows = vec![FaultWindow { start_ms: 0, end_ms: UnixMs::MAX, nodes, kind }];
        self.network.apply_conditions(START_MS + self.now_ms, &Conditions::new(&self.windows, 0));
    }

    fn send_packet(&mut self, topic: Topic, byte_count: usize, peers: impl Iterator<Item = u32>) {
        self.packet_count += 1;
        let packet = Packet::new(topic, Slot(u32::MAX.into()), &(self.now_ms, self.packet_count));
        let recipients = peers.map(NodeIndex).collect();
        let outgoing = Outgoing { recipients, packet: packet.pad_to(byte_count) };
        let conditions = Conditions::new(&self.windows, 0);
        self.network.send_packets(
            START_MS + self.now_ms,
            &conditions,
            vec![(SENDER, vec![outgoing])],
        );
    }

    /// Calls `send_traffic` each millisecond, beside a probe to every peer each 400 ms.
    fn run_traffic(&mut self, duration_ms: u64, send_traffic: impl Fn(&mut Self)) {
        for _ in 0..duration_ms {
            let (now_ms, conditions) = (self.now_ms, Conditions::new(&self.windows, 0));
            let mut inboxes = Vec::from_iter((0..self.node_count).map(|_| Vec::new()));
            self.network.run_session_transitions(START_MS + now_ms, |_, _| ());
            self.network.deliver_due_events(
                START_MS + now_ms,
                &conditions,
                &mut inboxes,
                Vec::push,
            );
            for event in inboxes.into_iter().flatten() {
                match event {
                    TransportEvent::UploadRate(mbit_s) => self.reports.push(mbit_s.map(u32::from)),
                    TransportEvent::Packet(_, frame) => {
                        let send_ms = u64::from_le_bytes(*frame.packet.body.first_chunk().unwrap());
                        self.arrivals.push((frame.packet.topic, send_ms, now_ms));
                    }
                    _ => {}
                }
            }
            if now_ms.is_multiple_of(400) {
                self.send_packet(Topic::Control, 100, 1..self.node_count);
            }
            send_traffic(self);
            self.now_ms += 1;
        }
    }

    /// A proof each 2 s: to all peers, or to 8 relays that rotate.
    fn send_proofs(&mut self) {
        let peer_count = self.node_count - 1;
        let (first, fanout) = (self.now_ms as u32, if peer_count > 20 { 8 } else { peer_count });
        if self.now_ms % 2_000 == 1_000 {
            let peers = (first..first + fanout).map(|index| 1 + index % peer_count);
            self.send_packet(Topic::Partials, PROOF_BYTES, peers);
        }
    }

    /// A batch to all peers each 50 ms, at `mbit_s` in total.
    fn send_batches(&mut self, mbit_s: u32) {
        if self.now_ms.is_multiple_of(50) {
            let byte_count = 50 * 125 * mbit_s / (self.node_count - 1);
            self.send_packet(Topic::Payments, byte_count as usize, 1..self.node_count);
        }
    }

    fn get_mbit_s(&self) -> u32 {
        self.network.shards[0].uplinks[0].egress.get_mbit_s()
    }

    /// The longest delay of the packets of `topic` that were sent from `start_ms` on.
    fn get_max_delay_ms(&self, topic: Topic, start_ms: u64) -> u64 {
        let arrivals = self.arrivals.iter().filter(|item| item.0 == topic && item.1 >= start_ms);
        arrivals.map(|(_, send_ms, arrival_ms)| arrival_ms - send_ms).max().unwrap()
    }

    #[track_caller]
    fn assert_rate(&self, expected_mbit_s: u64, case: impl std::fmt::Debug) {
        let (mbit_s, reports) = (u64::from(self.get_mbit_s()), &self.reports);
        assert!(
            mbit_s.abs_diff(expected_mbit_s) <= expected_mbit_s.div_ceil(5),
            "measured {mbit_s} of {expected_mbit_s} Mbit/s in {case:?}, after {reports:?}"
        );
    }
}

#[test]
fn sockets_share_a_link_equally_whatever_their_class() {
    // The scheduler has measured nothing yet, so it passes all three packets at once.
    let mut bench = Bench::new(4, 8, 0);
    bench.network.shards[0].uplinks[0].egress.set_initial_probe(false);
    bench.send_packet(Topic::Payments, 150_000, 1..2);
    bench.send_packet(Topic::Sync, 100_000, 1..2);
    bench.send_packet(Topic::Partials, 100_000, 1..2);
    bench.run_traffic(390, |_| ());
    assert!((340..360).contains(&bench.get_max_delay_ms(Topic::Partials, 0)));
    assert!((50..60).contains(&bench.get_max_delay_ms(Topic::Control, 0)));
}

#[test]
fn the_initial_probe_measures_a_slow_link_before_the_first_proof() {
    for case @ (node_count, mbit_s, round_trip_ms) in
        [(2, 20, 20), (4, 10, 0), (16, 25, 200), (16, 100, 30), (64, 50, 80)]
    {
        let mut bench = Bench::new(node_count, mbit_s, round_trip_ms);
        bench.run_traffic(4_000, |_| ());
        bench.assert_rate(mbit_s, case);
    }
    let mut bench = Bench::new(16, 1_000, 200);
    bench.run_traffic(4_000, |_| ());
    assert_eq!(bench.reports, []);
}

#[test]
fn bursts_of_proofs_measure_the_link() {
    for case @ (node_count, mbit_s, round_trip_ms) in [
        (4, 5, 0),
        (4, 20, 120),
        (16, 20, 0),
        (16, 30, 200),
        (16, 100, 30),
        (64, 10, 80),
        (64, 50, 0),
    ] {
        let mut bench = Bench::new(node_count, mbit_s, round_trip_ms);
        bench.run_traffic(4_900, Bench::send_proofs);
        for _ in 0..20 {
            bench.assert_rate(mbit_s, case);
            bench.run_traffic(2_000, Bench::send_proofs);
        }
    }
}

#[test]
fn small_batches_alone_measure_a_rate_that_falls_and_returns() {
    for case @ (node_count, round_trip_ms) in [(4, 0), (16, 30), (16, 200), (64, 80)] {
        let mut bench = Bench::new(node_count, 1_000, round_trip_ms);
        bench.run_traffic(2_000, |bench| bench.send_batches(10));
        bench.set_fault(0..1, FaultKind::Bandwidth { mbit_s: 5 });
        bench.run_traffic(4_000, |bench| bench.send_batches(10));
        bench.assert_rate(5, case);
        bench.run_traffic(12_000, |bench| bench.send_batches(1));
        bench.assert_rate(5, case);
        bench.set_fault(0..1, FaultKind::Bandwidth { mbit_s: 100 });
        bench.run_traffic(12_000, |bench| bench.send_batches(1));
        bench.assert_rate(100, case);
    }
}

#[test]
fn on_a_full_link_votes_pass_and_answers_get_fifteen_sixteenths() {
    for round_trip_ms in [0, 120] {
        let mut bench = Bench::new(4, 40, round_trip_ms);
        bench.run_traffic(20_000, |bench| {
            bench.send_proofs();
            bench.send_batches(24);
            if bench.now_ms.is_multiple_of(10) {
                bench.send_packet(Topic::Sync, 50_000, 1..2);
            }
        });
        bench.assert_rate(40, round_trip_ms);
        // Three copies take 141 ms.
        let delay_ms = bench.get_max_delay_ms(Topic::Partials, 5_000) - round_trip_ms / 2;
        assert!(delay_ms < 300, "{delay_ms}");
        let [sync_count, batch_count] = [Topic::Sync, Topic::Payments].map(|topic| {
            bench.arrivals.iter().filter(|item| item.0 == topic && item.2 >= 10_000).count()
        });
        // The link carries 1,000 such packets in 10 s, less 70 for the proofs.
        assert!(sync_count > 820 && batch_count > 50, "{sync_count} and {batch_count}");
    }
}

#[test]
fn a_third_of_the_peers_cannot_lower_the_estimate() {
    for node_count in [4, 16, 64] {
        let mut bench = Bench::new(node_count, 1_000, 30);
        // Their delay grows as that of a full link would.
        for delay_ms in (0..20).flat_map(|_| (0..1_000).step_by(20)) {
            let impairment = Impairment { delay_ms, ..Impairment::default() };
            bench.set_fault(1..1 + (node_count - 1) / 3, FaultKind::Delay(impairment));
            bench.run_traffic(20, |bench| {
                bench.send_batches(10);
                if bench.now_ms.is_multiple_of(100) {
                    bench.send_packet(Topic::Sync, 100_000, 1..1 + (node_count - 1) / 3);
                }
            });
        }
        assert_eq!(bench.reports, [], "{node_count} nodes");
    }
}

#[test]
fn loss_jitter_and_a_longer_route_do_not_throttle_a_fast_link() {
    for round_trip_ms in [0, 30, 200] {
        for (delay_ms, jitter_ms, loss_percent) in
            [(0, 0, 1.0), (0, 0, 5.0), (20, 50, 0.0), (200, 0, 0.0), (1_500, 0, 0.0)]
        {
            let mut bench = Bench::new(16, 1_000, round_trip_ms);
            let send_traffic = |bench: &mut Bench| {
                bench.send_proofs();
                bench.send_batches(10);
            };
            bench.run_traffic(4_000, send_traffic);
            let impairment = Impairment { delay_ms, jitter_ms, loss_percent };
            bench.set_fault(0..1, FaultKind::Delay(impairment));
            bench.run_traffic(60_000, send_traffic);
            assert_eq!(bench.reports, [], "{impairment:?}, round trip of {round_trip_ms} ms");
        }
    }
}

#[test]
fn one_download_reaches_ten_gigabits_within_a_second() {
    let mut bench = Bench::new(4, 10_000, 20);
    bench.run_traffic(500, |_| ());
    bench.run_traffic(1_000, |bench| bench.send_packet(Topic::Sync, 1_200_000, 1..2));
    bench.assert_rate(10_000, ());
}

#[test]
fn heavy_loss_and_jitter_leave_a_usable_rate_that_soon_recovers() {
    let mut failures = Vec::new();
    for (node_count, round_trip_ms) in [(4, 0), (7, 200), (16, 30), (16, 200)] {
        for (jitter_ms, loss_percent, has_proofs) in
            [(500, 0.0, true), (500, 0.0, false), (0, 30.0, true), (0, 30.0, false)]
        {
            let mut bench = Bench::new(node_count, 1_000, round_trip_ms);
            let send_traffic = |bench: &mut Bench| {
                has_proofs.then(|| bench.send_proofs());
                bench.send_batches(1);
            };
            bench.run_traffic(2_000, send_traffic);
            let impairment = Impairment { delay_ms: 0, jitter_ms, loss_percent };
            bench.set_fault(0..1, FaultKind::Delay(impairment));
            bench.run_traffic(60_000, send_traffic);
            bench.set_fault(0..0, FaultKind::Delay(impairment));
            bench.run_traffic(8_000, send_traffic);
            let min_mbit_s = bench.reports.iter().flatten().min().copied().unwrap_or(1_000);
            if min_mbit_s < node_count.max(10) || bench.get_mbit_s() < 200 {
                failures.push((
                    node_count,
                    round_trip_ms,
                    jitter_ms,
                    has_proofs,
                    min_mbit_s,
                    bench.get_mbit_s(),
                ));
            }
        }
    }
    assert_eq!(failures, []);
}

/// Each burst waits long enough to start a probe, and ends before that probe does.
#[test]
fn short_bursts_on_a_lossy_path_do_not_keep_an_estimate_low() {
    for case @ (node_count, burst_bytes) in [(2, 150_000), (2, 220_000), (4, 60_000), (16, 12_000)]
    {
        let mut bench = Bench::new(node_count, 1_000, 60);
        bench.set_fault(0..1, FaultKind::Bandwidth { mbit_s: 20 });
        bench.run_traffic(4_000, |_| ());
        bench.assert_rate(20, case);
        let impairment = Impairment { delay_ms: 0, jitter_ms: 0, loss_percent: 2.0 };
        bench.set_fault(0..1, FaultKind::Delay(impairment));
        while bench.get_mbit_s() < 192 {
            assert!(bench.now_ms < 16_000, "{case:?}: {:?}", bench.reports);
            bench.send_packet(Topic::Payments, burst_bytes, 1..node_count);
            bench.run_traffic(200, |_| ());
        }
    }
}

#[test]
fn heavy_loss_and_jitter_do_not_make_a_fast_link_limited() {
    for (node_count, round_trip_ms) in [(4, 0), (7, 200), (16, 200)] {
        for (jitter_ms, loss_percent) in [(500, 0.0), (0, 30.0)] {
            let mut bench = Bench::new(node_count, 1_000, round_trip_ms);
            let impairment = Impairment { delay_ms: 0, jitter_ms, loss_percent };
            bench.set_fault(0..1, FaultKind::Delay(impairment));
            bench.run_traffic(120_000, |bench| {
                bench.send_proofs();
                bench.send_batches(1);
            });
            let min_mbit_s = bench.reports.iter().flatten().min().copied().unwrap_or(1_000);
            assert!(min_mbit_s >= 192, "a fast link is measured as limited: {min_mbit_s} Mbit/s");
        }
    }
}

#[test]
fn a_loaded_fast_link_with_the_tolerated_delay_and_loss_is_not_limited() {
    for case @ (node_count, round_trip_ms) in [(4, 0), (7, 0), (7, 60), (11, 0)] {
        let mut bench = Bench::new(node_count, 1_000, round_trip_ms);
        bench.run_traffic(1_000, |_| ());
        let impairment = Impairment { delay_ms: 200, jitter_ms: 0, loss_percent: 5.0 };
        bench.set_fault(0..node_count, FaultKind::Delay(impairment));
        bench.run_traffic(240_000, |bench| {
            bench.send_batches(3);
            (0..4).for_each(|_| bench.send_proofs());
        });
        assert_eq!(bench.reports, [], "{case:?}");
    }
}

#[test]
fn a_fall_to_a_third_is_measured_within_a_slot_and_without_undershoot() {
    for case @ (node_count, round_trip_ms) in [(4, 0), (7, 30), (16, 200), (64, 80)] {
        let mut bench = Bench::new(node_count, 30, round_trip_ms);
        let send_traffic = |bench: &mut Bench| {
            bench.send_batches(12);
            bench.send_proofs();
        };
        bench.run_traffic(8_000, send_traffic);
        bench.assert_rate(30, case);
        bench.set_fault(0..1, FaultKind::Bandwidth { mbit_s: 10 });
        bench.run_traffic(4_000, send_traffic);
        for _ in 0..40 {
            bench.assert_rate(10, case);
            bench.run_traffic(250, send_traffic);
        }
    }
}

#[test]
#[should_panic(expected = "a slow link with loss counts as fast")]
fn known_issue_a_slow_link_with_loss_is_measured_within_two_slots() {
    for (node_count, mbit_s) in [(4, 20), (7, 20), (7, 50), (64, 20)] {
        let mut bench = Bench::new(node_count, mbit_s, 80);
        let impairment = Impairment { delay_ms: 200, jitter_ms: 0, loss_percent: 5.0 };
        bench.set_fault(0..1, FaultKind::Delay(impairment));
        bench.run_traffic(8_000, Bench::send_proofs);
        assert!(bench.get_mbit_s() < 192, "a slow link with loss counts as fast");
    }
}

/// The estimate of a fast link with `impairment`, 40 s after a cap of 3 Mbit/s has ended.
fn measure_recovered_mbit_s(impairment: Impairment) -> u32 {
    let mut bench = Bench::new(4, 1_000, 0);
    bench.set_fault(0..1, FaultKind::Bandwidth { mbit_s: 3 });
    bench.run_traffic(12_000, Bench::send_proofs);
    bench.assert_rate(3, impairment);
    bench.set_fault(0..4, FaultKind::Delay(impairment));
    bench.run_traffic(40_000, |bench| {
        bench.send_proofs();
        bench.send_batches(2);
    });
    bench.get_mbit_s()
}

/// An estimate below 192 Mbit/s disables coding, as blocked UDP does.
#[test]
#[should_panic(expected = "a low estimate recovers beside the tolerated delay and loss")]
fn known_issue_a_low_estimate_lasts_as_long_as_the_tolerated_loss() {
    let [control_mbit_s, mbit_s] = [0.0, 5.0].map(|loss_percent| {
        measure_recovered_mbit_s(Impairment { delay_ms: 200, jitter_ms: 0, loss_percent })
    });
    assert!(control_mbit_s >= 192, "{control_mbit_s} Mbit/s without loss");
    assert!(mbit_s >= 192, "a low estimate recovers beside the tolerated delay and loss");
}
