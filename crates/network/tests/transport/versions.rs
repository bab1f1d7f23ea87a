//! Sessions between releases that support different protocol versions.

use std::sync::Arc;

use slotfin_network::{ControlEvent, PeerRelease};
use slotfin_types::{NodeIndex, Outgoing, ProtocolVersion, Topic};

use crate::harness::{TestNode, bind_listener, get_identity, make_packet, make_spec, wait_until};

/// Node `i` supports the versions up to `max_versions[i]`. Only node 0 is dialed.
fn start_star(max_versions: &[u32]) -> Vec<TestNode> {
    let (spec, mut nodes) = (Arc::new(make_spec(max_versions.len())), Vec::<TestNode>::new());
    for (index, max_version) in max_versions.iter().enumerate() {
        let peers = Vec::from_iter(nodes.first().map(|hub| (get_identity(0), hub.address)));
        nodes.push(TestNode::start_with_setup(
            spec.clone().into(),
            NodeIndex(index as u32),
            index,
            bind_listener(),
            peers,
            |setup| setup.max_version = ProtocolVersion(*max_version),
        ));
    }
    nodes
}

fn receive_session_version(node: &TestNode) -> u32 {
    match node.receive_event() {
        ControlEvent::Connected(.., version) => version.0,
        event => panic!("expected a session, found {event:?}"),
    }
}

/// Version 7 stands for a later release.
#[test]
fn a_session_has_the_highest_common_version() {
    for (max_versions, expected) in
        [([5, 6], 5), ([6, 5], 5), ([6, 6], 6), ([7, 6], 6), ([6, 7], 6)]
    {
        let nodes = start_star(&max_versions);
        assert_eq!([&nodes[0], &nodes[1]].map(receive_session_version), [expected; 2]);
        let release = PeerRelease::Compatible {
            program_version: "1.2.3 (abcdef0)".into(),
            max_version: ProtocolVersion(max_versions[1]),
        };
        assert_eq!(nodes[0].network.list_peer_releases(), [(NodeIndex(1), release)]);
    }
}

#[test]
fn an_optional_message_reaches_only_the_sessions_that_support_it() {
    let nodes = start_star(&[6, 5, 6]);
    wait_until(|| nodes[0].network.list_connected_peers().len() == 2);
    let [optional, ordinary] = [8, 9].map(|length| make_packet(Topic::Blocks, 0, length));
    let recipients = vec![NodeIndex(1), NodeIndex(2)];
    let version = ProtocolVersion(6);
    nodes[0].network.send(Outgoing::to_supporting_nodes(recipients, version, optional.clone()));
    nodes[0].send_packet(1, &ordinary);
    assert_eq!(nodes[2].receive_packet(Topic::Blocks), optional);
    assert_eq!(nodes[1].receive_packet(Topic::Blocks), ordinary);
}

/// With a `max_version` of 4, a node offers no ALPN name, like the releases up to 353a9c9.
#[test]
fn a_release_without_alpn_is_refused_and_named_whichever_side_dials() {
    for (max_versions, index) in [([6, 4], 0), ([4, 6], 1)] {
        let network = &start_star(&max_versions)[index].network;
        let expected = [(NodeIndex(1 - index as u32), PeerRelease::Incompatible)];
        wait_until(|| network.list_peer_releases() == expected);
        assert_eq!(network.get_statistics().connections_opened, 0);
    }
}
