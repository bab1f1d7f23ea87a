//! Measures the transport over loopback on Linux: throughput, round trips, the accuracy of the
//! upload cap, and the time from a heal to the first packet.

#![allow(clippy::unwrap_used, reason = "a failed step fails the benchmark")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/transport/harness.rs"]
mod harness;
#[allow(dead_code, reason = "the other benchmark uses the rest")]
mod usage;

use std::time::{Duration, Instant};

use harness::{make_packet, start_mesh, wait_until};
use slotfin_network::{LinkFault, NetworkFaults};
use slotfin_types::{NodeIndex, Outgoing, PROOF_BYTES, Packet, Topic};
use usage::read_cpu_seconds;

fn measure_throughput(name: &str, packet: &Packet, batch_size: usize, upload_mbit_s: Option<f64>) {
    let nodes = start_mesh(2);
    nodes[0].network.set_faults(&NetworkFaults { upload_mbit_s, ..NetworkFaults::default() });
    let (cpu_seconds, start, mut packet_count) = (read_cpu_seconds(), Instant::now(), 0);
    while start.elapsed() < Duration::from_secs(2) {
        // Equal packets would be sent only once.
        for index in packet_count..packet_count + batch_size {
            let body = [&usize::to_le_bytes(index), &packet.body[8..]].concat().into();
            nodes[0].send_packet(1, &Packet { body, ..packet.clone() });
        }
        (0..batch_size).for_each(|_| drop(nodes[1].receive_packet(packet.topic)));
        packet_count += batch_size;
    }
    let mbit_s =
        (packet_count * packet.get_wire_bytes()) as f64 * 8e-6 / start.elapsed().as_secs_f64();
    let cpu_us = (read_cpu_seconds() - cpu_seconds) * 1e6 / packet_count as f64;
    println!("{name}: {mbit_s:.0} Mbit/s, {cpu_us:.1} us of CPU for each packet, both ends");
}

/// The difference between the two results is one verification and half a signature.
fn measure_relay_cost() {
    const PACKET_COUNT: u32 = 4_000;
    for (name, fanout) in [("direct", 2), ("relayed", 1)] {
        let (nodes, members) = (start_mesh(3), (0..3).collect());
        let cpu_seconds = read_cpu_seconds();
        for index in 0..PACKET_COUNT {
            let packet = Packet::new(Topic::Payments, Default::default(), &vec![index; 64]);
            nodes[0].network.send(Outgoing::to_members(NodeIndex(0), &members, fanout, 0, packet));
            nodes[1..].iter().for_each(|node| drop(node.receive_packet(Topic::Payments)));
        }
        let cpu_us = (read_cpu_seconds() - cpu_seconds) * 1e6 / f64::from(2 * PACKET_COUNT);
        println!("256-byte packets to two nodes, {name}: {cpu_us:.0} us of CPU for each delivery");
    }
}

fn measure_round_trips() {
    let (nodes, packet) = (start_mesh(2), make_packet(Topic::Control, 0, 100));
    let measure_round_trip = |_| {
        let start = Instant::now();
        for (sender, recipient) in [(0, 1), (1, 0)] {
            nodes[sender].send_packet(recipient, &packet);
            nodes[recipient as usize].receive_packet(Topic::Control);
        }
        start.elapsed()
    };
    let mut times: Vec<_> = (0..900).map(measure_round_trip).collect();
    times.sort();
    println!("round trip: p50 {:.0?}, p99 {:.0?}", times[450], times[891]);
}

fn measure_heal(delay_ms: u64, outage: Duration) {
    let nodes = start_mesh(2);
    let set_blocked = |blocked| {
        for (node, peer) in nodes.iter().zip([NodeIndex(1), NodeIndex(0)]) {
            node.set_link_fault(LinkFault { peer, blocked, delay_ms, ..LinkFault::default() });
        }
    };
    let send_packets = || {
        for topic in [Topic::Control, Topic::Partials] {
            nodes[0].send_packet(1, &make_packet(topic, 0, 100));
        }
    };
    set_blocked(true);
    let start = Instant::now();
    wait_until(|| {
        send_packets();
        start.elapsed() > outage
    });
    set_blocked(false);
    let heal = Instant::now();
    wait_until(|| {
        send_packets();
        !nodes[1].inboxes.consensus.is_empty()
    });
    println!(
        "first piece after {outage:?} of partition, {delay_ms} ms each way: {:.0?}",
        heal.elapsed()
    );
}

fn main() {
    let proof = make_packet(Topic::Partials, 0, 700).pad_to(PROOF_BYTES);
    measure_throughput("proofs", &proof, 64, None);
    measure_throughput("proofs under a cap of 1,000 Mbit/s", &proof, 64, Some(1_000.0));
    measure_throughput(
        "256-byte packets, batched",
        &make_packet(Topic::Payments, 0, 256),
        1_000,
        None,
    );
    measure_throughput("256-byte packets, singly", &make_packet(Topic::Payments, 0, 256), 1, None);
    measure_relay_cost();
    measure_round_trips();
    for (delay_ms, outage_s) in [(0, 1), (0, 3), (0, 12), (100, 12)] {
        measure_heal(delay_ms, Duration::from_secs(outage_s));
    }
}
