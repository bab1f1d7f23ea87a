//! Who may connect, and how sessions end and resume.

use std::{io::Write as _, net::TcpStream, sync::Arc, time::Duration};

use slotfin_network::{
    CONNECTIONS_PER_PEER, LinkFault, MAX_RESTORED_START_TIME_MS, NetworkFaults, ServiceError,
};
use slotfin_types::{ChainSpec, NodeIndex, Topic};

use crate::harness::{
    TestNode, bind_listener, get_identity, make_packet, make_spec, receive_item, start_mesh,
    wait_until,
};

fn assert_delivery(sender: &TestNode, recipient: &TestNode) {
    let packet = make_packet(Topic::Blocks, 5, 1_000);
    sender.send_packet(recipient.network.get_node_index().0, &packet);
    assert_eq!(recipient.receive_packet(Topic::Blocks), packet);
}

#[test]
fn a_one_way_partition_ends_the_session_by_timeout_and_a_heal_restores_it() {
    let nodes = start_mesh(2);
    for (sender, recipient) in [(0, 1), (1, 0)] {
        nodes[sender].set_link_fault(LinkFault {
            peer: NodeIndex(recipient),
            blocked: true,
            ..LinkFault::default()
        });
        nodes[sender].send_packet(recipient, &make_packet(Topic::Control, 0, 8));
        // The other direction works until the timeout, so the onset closed nothing.
        assert_delivery(&nodes[recipient as usize], &nodes[sender]);
        nodes[0].assert_events(&["Disconnected(NodeIndex(1))"]);
        nodes[1].assert_events(&["Disconnected(NodeIndex(0))"]);
        nodes[sender].network.set_faults(&NetworkFaults::default());
        nodes[0].assert_events(&["Connected(NodeIndex(1))"]);
        nodes[1].assert_events(&["Connected(NodeIndex(0))"]);
        assert_delivery(&nodes[sender], &nodes[recipient as usize]);
    }
}

#[test]
fn crossed_dials_end_in_one_working_session() {
    let spec = make_spec(2);
    for delay_ms in [0, 20, 30, 40, 80] {
        let listeners = [bind_listener(), bind_listener()];
        let peers: Vec<_> = (0..2)
            .map(|node| (get_identity(node), listeners[node].local_addr().unwrap()))
            .collect();
        let start_node = |(index, listener)| {
            let node = TestNode::start_on_listener(&spec, index, listener, peers.clone());
            node.set_link_fault(LinkFault {
                peer: NodeIndex(1 - index as u32),
                delay_ms,
                ..LinkFault::default()
            });
            node
        };
        let nodes: Vec<_> = listeners.into_iter().enumerate().map(start_node).collect();
        wait_until(|| {
            nodes[0].send_packet(1, &make_packet(Topic::Sync, 0, 8));
            nodes[1].send_packet(0, &make_packet(Topic::Sync, 0, 8));
            nodes.iter().all(|node| !node.inboxes.sync.is_empty())
        });
    }
}

#[test]
fn a_node_that_restarts_at_a_new_address_reconnects() {
    let mut nodes = start_mesh(2);
    drop(nodes.remove(0));
    let restarted = TestNode::start_node(&make_spec(2), 0, &nodes);
    nodes[0].assert_events(&["Disconnected(NodeIndex(0))", "Connected(NodeIndex(0))"]);
    assert_delivery(&nodes[0], &restarted);
    assert!(restarted.service_errors.is_empty());
}

#[test]
fn the_earlier_of_two_processes_with_one_identity_stops() {
    // Node 0 dials nobody and node 3 dials everybody, so both roles learn the verdict.
    for cloned_node in [0, 3] {
        let nodes = start_mesh(4);
        let clone = TestNode::start_node(&make_spec(4), cloned_node, &nodes);
        wait_until(|| clone.network.get_statistics().connected_peers == 3);
        assert!(clone.service_errors.is_empty());
        drop(clone);
        assert!(matches!(
            receive_item(&nodes[cloned_node].service_errors),
            ServiceError::Superseded(_)
        ));
    }
}

#[test]
fn a_peer_learns_a_replaced_start_time_without_losing_its_session() {
    let (spec, original_start_ms) = (make_spec(2), MAX_RESTORED_START_TIME_MS + 1);
    let peer = TestNode::start_node(&spec, 0, []);
    let start_process = |start_time_ms| {
        let (sets, peers) = (Arc::new(spec.clone()).into(), vec![(get_identity(0), peer.address)]);
        TestNode::start_with_setup(sets, NodeIndex(1), 1, bind_listener(), peers, |setup| {
            setup.start_time_ms = start_time_ms
        })
    };
    let wait_for_connections = |count: usize| {
        wait_until(|| peer.network.get_statistics().connections_opened >= count as u64)
    };
    let restored = start_process(0);
    peer.assert_events(&["Connected(NodeIndex(1))"]);
    wait_for_connections(CONNECTIONS_PER_PEER);
    restored.network.replace_restored_start_time(original_start_ms + 1);
    wait_for_connections(CONNECTIONS_PER_PEER + 1);
    assert_delivery(&restored, &peer);

    let original = start_process(original_start_ms);
    assert!(matches!(receive_item(&original.service_errors), ServiceError::Superseded(_)));
    assert!(restored.service_errors.is_empty());
}

/// The peer has restarted since the replacement started, so it has never seen the original.
#[test]
fn a_replaced_process_does_not_displace_its_disconnected_replacement() {
    let spec = make_spec(2);
    let original = TestNode::start_node(&spec, 1, []);
    // Two handshake timeouts, so that no handshake's duration hides the order of the starts.
    std::thread::sleep(Duration::from_secs(11));
    let replacement = TestNode::start_node(&spec, 1, []);
    let peer = TestNode::start_node(&spec, 0, []);
    let dial_peer = |node: &TestNode| {
        let addresses = vec![(get_identity(0), peer.address.to_string())];
        node.network.set_configured_peers(addresses, Vec::new()).unwrap();
    };
    let wait_for_verdict = |node: &TestNode| {
        wait_until(|| {
            node.network.get_statistics().connected_peers == 1 || !node.service_errors.is_empty()
        })
    };
    dial_peer(&replacement);
    wait_for_verdict(&replacement);
    peer.assert_events(&["Connected(NodeIndex(1))"]);
    replacement.set_link_fault(LinkFault {
        peer: NodeIndex(0),
        blocked: true,
        ..LinkFault::default()
    });
    wait_until(|| {
        [&peer, &replacement].iter().all(|node| node.network.get_statistics().connected_peers == 0)
    });

    dial_peer(&original);
    wait_for_verdict(&original);
    replacement.network.set_faults(&NetworkFaults::default());
    wait_for_verdict(&replacement);
    assert!(replacement.service_errors.is_empty(), "the peer refuses the replacement");
    assert!(matches!(receive_item(&original.service_errors), ServiceError::Superseded(_)));
}

#[test]
fn an_observer_connects_despite_idle_sockets_and_no_unlisted_or_foreign_node_does() {
    let spec = make_spec(2);
    let node = TestNode::start_node(&spec, 0, []);
    let mut sockets: Vec<_> = (0..200).map(|_| TcpStream::connect(node.address).unwrap()).collect();
    sockets[199].write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let mut foreign_genesis = spec.genesis.clone();
    foreign_genesis.validators[1].stake += 1;
    let refused = [
        TestNode::start_node(&ChainSpec::new(foreign_genesis).unwrap(), 1, [&node]),
        TestNode::start_node(&spec, 3, [&node]),
    ];

    let observer = TestNode::start_node(&spec, 2, [&node]);
    node.assert_events(&["Connected(NodeIndex(2))"]);
    observer.assert_events(&["Connected(NodeIndex(0))"]);
    let packet = make_packet(Topic::Blocks, 5, 1_000);
    node.send_packet(2, &packet);
    assert_eq!(observer.receive_packet(Topic::Blocks), packet);
    assert_delivery(&observer, &node);
    std::thread::sleep(Duration::from_millis(300));
    assert!(node.inboxes.control.is_empty());
    assert!(refused.iter().all(|node| node.network.get_statistics().connections_opened == 0));
}
