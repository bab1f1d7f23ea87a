//! Coded datagrams on long paths with injected loss.

use std::{
    net::{SocketAddr, TcpListener, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use slotfin_network::{CONNECTIONS_PER_PEER, LinkFault, NetworkStatistics};
use slotfin_types::{NodeIndex, Topic};

use crate::{
    forwarder::{Forwarder, Mode},
    harness::{TestNode, bind_listener, get_identity, make_packet, make_spec, wait_until},
};

/// Two nodes whose traffic passes a proxy. So the listener sees another port than the dialer's own.
struct ProxiedPair {
    nodes: [TestNode; 2],
    /// The share of datagrams that the proxy drops.
    drop_percent: Arc<AtomicU32>,
    next_slot: u64,
    forwarder: Forwarder,
    /// The only path of a node is also its uplink, whose measured rate depends on the machine and can
    /// disable coding. Beside this idle peer, one path cannot lower that rate.
    _third_node: TestNode,
}

fn forward_datagrams(socket: UdpSocket, addresses: [SocketAddr; 2], drop_percent: Arc<AtomicU32>) {
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut buffer = [0; 2_048];
    while Arc::strong_count(&drop_percent) > 1 {
        if let Ok((byte_count, source)) = socket.recv_from(&mut buffer)
            && !rand::random_ratio(drop_percent.load(Ordering::Relaxed), 100)
        {
            let target = addresses[usize::from(source == addresses[0])];
            socket.send_to(&buffer[..byte_count], target).unwrap();
        }
    }
}

impl ProxiedPair {
    fn start_nodes(drop_percent: u32) -> Self {
        let spec = make_spec(3);
        // The dialer refuses datagrams from this IP address, so none can bypass the proxy.
        let socket = TcpListener::bind("127.0.0.2:0").unwrap();
        let listener = TestNode::start_on_listener(&spec, 0, socket, Vec::new());
        let forwarder = Forwarder::new(listener.address, Mode::Forwarding);
        let peers = vec![(get_identity(0), forwarder.address)];
        let nodes = [listener, TestNode::start_on_listener(&spec, 1, bind_listener(), peers)];
        let socket = UdpSocket::bind(forwarder.address).unwrap();
        let (addresses, drop_percent) =
            (nodes.each_ref().map(|node| node.address), Arc::new(AtomicU32::new(drop_percent)));
        let shared_percent = drop_percent.clone();
        std::thread::spawn(move || forward_datagrams(socket, addresses, shared_percent));
        let _third_node = TestNode::start_node(&spec, 2, &nodes);
        let pair = Self { nodes, drop_percent, next_slot: 0, forwarder, _third_node };
        wait_until(|| {
            let is_connected = |it: &NetworkStatistics| it.connected_peers == 2;
            pair.get_statistics().iter().all(is_connected)
                && pair.forwarder.count_connections() == CONNECTIONS_PER_PEER
        });
        pair
    }

    fn get_statistics(&self) -> [NetworkStatistics; 2] {
        self.nodes.each_ref().map(|node| node.network.get_statistics())
    }

    fn set_link_faults(&self, loss_percent: f64) {
        for (node, peer) in self.nodes.iter().zip([1, 0].map(NodeIndex)) {
            node.set_link_fault(LinkFault {
                peer,
                delay_ms: 30,
                loss_percent,
                ..LinkFault::default()
            });
        }
    }

    /// Sends packets of several sizes in both directions until `is_done` holds. Each must arrive once,
    /// whole and in order.
    fn exchange_packets(&mut self, is_done: impl Fn([NetworkStatistics; 2]) -> bool) {
        wait_until(|| {
            let kinds =
                [(Topic::PaymentControl, 100), (Topic::Payments, 5_000), (Topic::Payments, 70_000)];
            let packets = Vec::from_iter(kinds.repeat(3).into_iter().map(|(topic, byte_count)| {
                self.next_slot += 1;
                make_packet(topic, self.next_slot, byte_count)
            }));
            for (node, recipient) in self.nodes.iter().zip([1, 0]) {
                packets.iter().for_each(|packet| node.send_packet(recipient, packet));
            }
            for (node, packet) in
                self.nodes.iter().flat_map(|node| packets.iter().map(move |it| (node, it)))
            {
                assert!(node.receive_packet(packet.topic) == *packet, "in slot {}", packet.slot);
            }
            is_done(self.get_statistics())
        });
    }
}

#[test]
fn a_long_path_carries_datagrams_only_once_it_has_loss() {
    let mut pair = ProxiedPair::start_nodes(0);
    pair.exchange_packets(|_| true);
    assert_eq!(pair.get_statistics().map(|it| it.coded_chunks + it.timed_out_chunks), [0, 0]);
    pair.set_link_faults(2.0);
    pair.exchange_packets(|statistics| statistics.iter().all(|it| it.coded_chunks > 0));
}

#[test]
fn chunks_whose_datagrams_never_arrive_are_delivered_over_tcp() {
    let mut pair = ProxiedPair::start_nodes(100);
    pair.set_link_faults(2.0);
    pair.exchange_packets(|[_, dialer]| dialer.timed_out_chunks > 0);
}

#[test]
fn chunks_are_delivered_over_tcp_once_too_many_of_their_datagrams_are_lost() {
    for drop_percent in [30, 100] {
        let mut pair = ProxiedPair::start_nodes(0);
        pair.set_link_faults(2.0);
        pair.exchange_packets(|[_, dialer]| dialer.coded_chunks > 0);
        pair.drop_percent.store(drop_percent, Ordering::Relaxed);
        let timeout_count = pair.get_statistics()[1].timed_out_chunks;
        pair.exchange_packets(|[_, dialer]| dialer.timed_out_chunks > timeout_count);
        pair.exchange_packets(|_| true);
    }
}

#[test]
fn foreign_datagrams_are_counted_and_change_nothing() {
    let (mut pair, reserved_port) = (ProxiedPair::start_nodes(0), bind_listener());
    let socket = UdpSocket::bind(reserved_port.local_addr().unwrap()).unwrap();
    wait_until(|| {
        for byte_count in [0, 1, 8, 32, 1_200, 60_000] {
            socket.send_to(&vec![7; byte_count], pair.nodes[0].address).unwrap();
        }
        pair.get_statistics()[0].refused_datagrams >= 5
    });
    pair.exchange_packets(|_| true);
}
