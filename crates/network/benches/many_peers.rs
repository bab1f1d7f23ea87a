//! Measures one transport with 999 peers over loopback on Linux: start-up, all-to-all control
//! messages, memory, a heal, and peers that are down. The measured node is a child process on two
//! cores, which it shares with `BUSY_THREADS` spinning threads (default 2), as with a prover.

#![allow(clippy::unwrap_used, reason = "a failed step fails the benchmark")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/transport/harness.rs"]
mod harness;
mod usage;

use std::{
    collections::HashSet,
    io::{BufRead as _, BufReader, Write as _},
    net::SocketAddr,
    process::{Child, Command, Stdio},
    thread::{sleep, spawn},
    time::{Duration, Instant},
};

use harness::{TestNode, bind_listener, get_identity, make_packet};
use rayon::prelude::*;
use slotfin_network::{ControlEvent, LinkFault, NetworkFaults};
use slotfin_types::{
    ChainSpec, Genesis, Height, NodeIndex, Outgoing, PROOF_BYTES, Packet, PeerSet, Slot, Topic,
};
use usage::{read_cpu_seconds, read_resident_kib};

/// The allocator of the node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODE_COUNT: usize = 1_000;
const MEASURED_NODE: usize = 500;
const PARTITIONED_PEER_COUNT: usize = 700;
/// The peers inject all of it, so that it costs the measured node nothing.
const ROUND_TRIP_MS: u64 = 120;
const DATA_TOPICS: [Topic; 3] = [Topic::Partials, Topic::Payments, Topic::Sync];
/// Four control messages for each peer and slot, in each direction.
const PROBES_PER_MS: u128 = 1;
/// The batches of 1,000 origins at 3,000 to 9,000 payments a second, in each direction.
const BATCHES_PER_MS: u128 = 2;
const BATCH_BYTES: usize = 500;
const PHASE_TIMEOUT: Duration = Duration::from_secs(20);

/// The harness gives each process its own chain id, but these processes share one.
fn make_spec(node_count: usize) -> ChainSpec {
    let genesis = harness::make_spec(node_count).genesis;
    ChainSpec::new(Genesis { accounts_hash: Default::default(), ..genesis }).unwrap()
}

fn list_peers() -> impl Iterator<Item = usize> + Clone {
    (0..NODE_COUNT).filter(|node| *node != MEASURED_NODE)
}

fn choose_peer() -> usize {
    (MEASURED_NODE + rand::random_range(1..NODE_COUNT)) % NODE_COUNT
}

/// Returns each probe. Answers a new session and a `PartialControl` packet with a packet in each
/// data class, which is as large as a proof if the request has a body.
fn spawn_responder(peer: &TestNode) {
    let (network, events) = (peer.network.clone(), peer.inboxes.control.clone());
    let send_packet =
        move |packet| network.send(Outgoing::to_node(NodeIndex(MEASURED_NODE as u32), packet));
    spawn(move || {
        for event in events {
            let is_large = match event {
                ControlEvent::Connected(..) => false,
                ControlEvent::Packet(delivery) if delivery.packet.topic == Topic::Control => {
                    send_packet(delivery.packet);
                    continue;
                }
                ControlEvent::Packet(delivery) => !delivery.packet.body.is_empty(),
                ControlEvent::Disconnected(_) | ControlEvent::UploadRate(_) => continue,
            };
            for topic in DATA_TOPICS {
                send_packet(match (is_large, topic) {
                    (false, _) => make_packet(topic, 0, 100),
                    (true, Topic::Payments) => make_packet(topic, 0, 20_000),
                    (true, _) => make_packet(topic, 0, 100).pad_to(PROOF_BYTES),
                });
            }
        }
    });
}

fn spawn_pinned_process(role: &str) -> Child {
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", "0,1"]).arg(std::env::current_exe().unwrap()).arg(role);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

fn run_peers() {
    let spec = make_spec(NODE_COUNT);
    let all_nodes = PeerSet::new(&std::sync::Arc::new(spec.clone()).into(), None, Height(0));
    let start_peer = |node| {
        let (peer, mut peer_set) = (TestNode::start_node(&spec, node, []), all_nodes.clone());
        list_peers()
            .filter(|other| *other != node)
            .for_each(|other| peer_set.identities[other] = None);
        peer.network.set_peer_set(peer_set).unwrap();
        peer.set_link_fault(LinkFault {
            peer: NodeIndex(MEASURED_NODE as u32),
            delay_ms: ROUND_TRIP_MS,
            ..LinkFault::default()
        });
        spawn_responder(&peer);
        peer
    };
    let peers: Vec<_> = Vec::from_iter(list_peers()).into_par_iter().map(start_peer).collect();
    let [mut node, mut load] = ["node", "load"].map(spawn_pinned_process);
    let mut lines = BufReader::new(node.stdout.take().unwrap()).lines();
    let addresses = vec![(get_identity(MEASURED_NODE), lines.next().unwrap().unwrap())];
    for peer in &peers {
        writeln!(node.stdin.as_ref().unwrap(), "{}", peer.address).unwrap();
    }
    peers.par_iter().for_each(|peer| {
        peer.network.set_configured_peers(addresses.clone(), Vec::new()).unwrap();
    });
    let (stop_request, start, mut batch_count) = (spawn(move || lines.next()), Instant::now(), 0);
    while !stop_request.is_finished() {
        sleep(Duration::from_millis(1));
        while batch_count < start.elapsed().as_millis() * BATCHES_PER_MS {
            let peer = &peers[rand::random_range(0..peers.len())];
            peer.send_packet(MEASURED_NODE as u32, &make_packet(Topic::Payments, 0, BATCH_BYTES));
            peer.inboxes.payments.try_iter().for_each(drop);
            batch_count += 1;
        }
    }
    std::thread::scope(|scope| peers.into_iter().for_each(|peer| _ = scope.spawn(|| drop(peer))));
    node.wait().unwrap();
    load.wait().unwrap();
}

/// Sends probes and batches for `duration_s`, or else until each connection has delivered a packet,
/// and prints the cost.
fn measure_phase(name: &str, node: &TestNode, duration_s: Option<u64>) {
    let (start, cpu_seconds) = (Instant::now(), read_cpu_seconds());
    let opened_count = node.network.get_statistics().connections_opened;
    let (mut peers, mut send_times, mut round_trips) =
        (list_peers().cycle(), Vec::<Instant>::new(), Vec::new());
    let (mut batch_count, mut disconnection_count) = (0, 0);
    let mut pending_connections: HashSet<_> = (list_peers().filter(|_| duration_s.is_none()))
        .flat_map(|peer| DATA_TOPICS.map(|topic| (peer, topic as u8)))
        .collect();
    while start.elapsed() < duration_s.map_or(PHASE_TIMEOUT, Duration::from_secs)
        && (duration_s.is_some() || !pending_connections.is_empty())
    {
        sleep(Duration::from_millis(10));
        for event in node.inboxes.control.try_iter() {
            disconnection_count += usize::from(matches!(event, ControlEvent::Disconnected(_)));
            if let ControlEvent::Packet(delivery) = event
                && delivery.packet.body == name
            {
                round_trips
                    .push(delivery.arrival_time - send_times[delivery.packet.slot.0 as usize]);
            }
        }
        for inbox in [&node.inboxes.consensus, &node.inboxes.payments, &node.inboxes.sync] {
            for delivery in inbox.try_iter() {
                pending_connections
                    .remove(&(delivery.sender.to_usize(), delivery.packet.topic as u8));
            }
        }
        while (send_times.len() as u128) < start.elapsed().as_millis() * PROBES_PER_MS {
            let (peer, slot) = (peers.next().unwrap(), Slot(send_times.len() as u64));
            send_times.push(Instant::now());
            node.send_packet(peer as u32, &Packet::new(Topic::Control, slot, &Vec::from(name)));
            if DATA_TOPICS.iter().any(|topic| pending_connections.contains(&(peer, *topic as u8))) {
                node.send_packet(peer as u32, &make_packet(Topic::PartialControl, 0, 0));
            }
        }
        while batch_count < start.elapsed().as_millis() * BATCHES_PER_MS {
            node.send_packet(choose_peer() as u32, &make_packet(Topic::Payments, 0, BATCH_BYTES));
            batch_count += 1;
        }
    }
    round_trips.sort();
    let statistics = node.network.get_statistics();
    eprintln!(
        "{name}: {:.1?}, {:.2} s of CPU, {} connections opened, {disconnection_count} sessions ended, \
         probe p99 {} ms, {:.0} MiB, {} peers",
        start.elapsed(),
        read_cpu_seconds() - cpu_seconds,
        statistics.connections_opened - opened_count,
        round_trips.get(round_trips.len() * 99 / 100).map_or(0, Duration::as_millis),
        read_resident_kib() / 1024.0,
        statistics.connected_peers,
    );
}

fn run_measured_node() {
    let (spec, listener) = (make_spec(NODE_COUNT), bind_listener());
    println!("{}", listener.local_addr().unwrap());
    let addresses =
        std::io::stdin().lines().map(|line| line.unwrap().parse::<SocketAddr>().unwrap());
    let peers = list_peers().map(|peer| spec.genesis.nodes[peer].identity).zip(addresses).collect();
    let node = TestNode::start_on_listener(&spec, MEASURED_NODE, listener, peers);
    measure_phase("start-up", &node, None);
    measure_phase("steady state", &node, Some(8));
    for peer in list_peers() {
        node.send_packet(peer as u32, &make_packet(Topic::PartialControl, 0, 1));
        node.inboxes.payments.try_iter().for_each(drop);
        sleep(Duration::from_millis(2));
    }
    measure_phase("after a large packet on each connection", &node, Some(1));
    let block_link =
        |peer| LinkFault { peer: NodeIndex(peer as u32), blocked: true, ..LinkFault::default() };
    let links = list_peers().take(PARTITIONED_PEER_COUNT).map(block_link).collect();
    node.network.set_faults(&NetworkFaults { links, ..NetworkFaults::default() });
    measure_phase("partition from 700 peers", &node, Some(8));
    node.network.set_faults(&NetworkFaults::default());
    measure_phase("heal", &node, None);
    println!("stop the peers");
    harness::wait_until(|| node.network.get_statistics().connected_peers == 0);
    sleep(Duration::from_secs(2));
    measure_phase("all peers down", &node, Some(6));
}

/// Spins until the standard input ends.
fn run_busy_threads() {
    for _ in 0..std::env::var("BUSY_THREADS").map_or(2, |count| count.parse().unwrap()) {
        spawn(|| {
            loop {
                std::hint::black_box(())
            }
        });
    }
    std::io::stdin().lines().next();
}

fn main() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    match std::env::args().nth(1).as_deref() {
        Some("node") => run_measured_node(),
        Some("load") => run_busy_threads(),
        _ => run_peers(),
    }
}
