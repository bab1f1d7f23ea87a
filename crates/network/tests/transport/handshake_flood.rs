//! Connections without keys beside a peer's handshakes.

use std::{collections::VecDeque, net::TcpStream};

use slotfin_network::LinkFault;
use slotfin_types::{NodeIndex, Topic};

use crate::harness::{TestNode, make_packet, make_spec, wait_until};

#[test]
fn a_distant_peer_connects_during_a_flood_of_silent_sockets() {
    let spec = make_spec(2);
    let node = TestNode::start_node(&spec, 0, []);
    node.set_link_fault(LinkFault { peer: NodeIndex(1), delay_ms: 300, ..LinkFault::default() });
    let (peer, mut sockets) = (TestNode::start_node(&spec, 1, [&node]), VecDeque::new());
    wait_until(|| {
        sockets.extend((0..5).map(|_| TcpStream::connect(node.address).unwrap()));
        sockets.drain(..sockets.len().saturating_sub(200));
        peer.send_packet(0, &make_packet(Topic::Sync, 0, 8));
        !node.inboxes.sync.is_empty()
    });
}
