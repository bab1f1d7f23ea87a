//! Measures the upload estimate and the delay of proofs and batches on an emulated link.
//! `shaped_link.sh` builds the link, and starts this program once on each side.

#![allow(clippy::unwrap_used, reason = "a failed step fails the benchmark")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/transport/harness.rs"]
mod harness;

use std::{
    net::{IpAddr, SocketAddr, TcpListener},
    time::{Duration, Instant, SystemTime},
};

use harness::{TestNode, get_identity, make_spec};
use slotfin_network::ControlEvent;
use slotfin_types::{NodeIndex, Outgoing, PROOF_BYTES, Packet, Slot, Topic};

const PEER_COUNT: usize = 8;
const FIRST_PORT: u16 = 7_000;
/// A node has no duty in its first slots.
const FIRST_PROOF_MS: u64 = 8_000;
const PROOF_PERIOD_MS: u64 = 4_000;
const DURATION_MS: u64 = 40_000;
const STEP_MS: u64 = 50;

fn read_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn get_address(host: IpAddr, node: usize) -> SocketAddr {
    SocketAddr::new(host, FIRST_PORT + node as u16)
}

/// Sends every peer a probe each 400 ms, batches of 1 Mbit/s in all, and a proof in each period.
fn run_sender(host: IpAddr) {
    let peers = (1..=PEER_COUNT).map(|node| (get_identity(node), get_address(host, node)));
    let spec = make_spec(PEER_COUNT + 1);
    let node = TestNode::start_on_listener(
        &spec,
        0,
        TcpListener::bind("0.0.0.0:0").unwrap(),
        peers.collect(),
    );
    let (start, mut reports) = (Instant::now(), Vec::new());
    for time_ms in (0..DURATION_MS).step_by(STEP_MS as usize) {
        std::thread::sleep(Duration::from_millis(time_ms).saturating_sub(start.elapsed()));
        for (topic, byte_count, is_due) in [
            (Topic::Control, 100, time_ms % 400 == 0),
            (Topic::Payments, 780, true),
            (
                Topic::Partials,
                PROOF_BYTES,
                time_ms >= FIRST_PROOF_MS && time_ms % PROOF_PERIOD_MS == 0,
            ),
        ] {
            let recipients = (1..=PEER_COUNT as u32).map(NodeIndex).collect();
            let mut body = read_clock_ms().to_le_bytes().to_vec();
            body.resize(byte_count, 0);
            let packet = Packet { body: body.into(), ..Packet::new(topic, Slot(0), &0u8) };
            is_due.then(|| node.network.send(Outgoing { recipients, packet }));
        }
        for event in node.inboxes.control.try_iter() {
            if let ControlEvent::UploadRate(mbit_s) = event {
                let rate = mbit_s.map_or("unlimited".into(), |rate| rate.to_string());
                reports.push(format!("{rate} at {:.1} s", time_ms as f64 / 1e3));
            }
        }
    }
    println!("reported Mbit/s: [{}]", reports.join(", "));
    let statistics = node.network.get_statistics();
    println!(
        "{} MB sent, {} coded chunks, {} timeouts",
        statistics.sent_bytes / 1_000_000,
        statistics.coded_chunks,
        statistics.timed_out_chunks
    );
}

fn run_receivers(host: IpAddr) {
    let spec = make_spec(PEER_COUNT + 1);
    let nodes = Vec::from_iter((1..=PEER_COUNT).map(|node| {
        let listener = TcpListener::bind(get_address(host, node)).unwrap();
        TestNode::start_on_listener(&spec, node, listener, Vec::new())
    }));
    let (start, mut delays_ms) = (Instant::now(), [Vec::new(), Vec::new()]);
    while start.elapsed() < Duration::from_millis(DURATION_MS + PROOF_PERIOD_MS) {
        for inboxes in nodes.iter().map(|node| &node.inboxes) {
            inboxes.control.try_iter().for_each(drop);
            for (inbox, delays_ms) in
                [&inboxes.consensus, &inboxes.payments].iter().zip(&mut delays_ms)
            {
                delays_ms.extend(inbox.try_iter().map(|delivery| {
                    read_clock_ms()
                        - u64::from_le_bytes(*delivery.packet.body.first_chunk().unwrap())
                }));
            }
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    for (name, mut delays_ms) in ["proofs", "batches"].into_iter().zip(delays_ms) {
        delays_ms.sort_unstable();
        let count = delays_ms.len();
        let [p50, p90, max] = [count / 2, count * 9 / 10, count - 1].map(|index| delays_ms[index]);
        println!("{count} {name}: p50 {p50} ms, p90 {p90} ms, max {max} ms");
    }
}

fn main() {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [role, host] if role == "send" => run_sender(host.parse().unwrap()),
        [role, host] if role == "receive" => run_receivers(host.parse().unwrap()),
        _ => println!("run crates/network/benches/shaped_link.sh"),
    }
}
