//! Nodes find each other by their address records.

use std::{
    net::{SocketAddr, TcpListener},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use slotfin_network::{AddressSettings, NetworkSetup, SavedAddresses, WireRevision};
use slotfin_types::{NodeIndex, Topic};

use crate::harness::{TestNode, bind_listener, get_identity, make_packet, make_spec, wait_until};

fn create_settings(advertised: &[SocketAddr]) -> AddressSettings {
    AddressSettings {
        advertised: advertised.iter().map(|it| format!("localhost:{}", it.port())).collect(),
        private_networks: vec!["127.0.0.0/8".parse().unwrap()],
    }
}

/// Starts `node` of `node_count`, or an observer, which advertises its listener and dials `seeds`.
fn start_node(
    (node, node_count): (usize, usize),
    seeds: &[TestNode],
    edit_setup: impl FnOnce(&mut NetworkSetup),
) -> TestNode {
    let listener = bind_listener();
    let settings = create_settings(&[listener.local_addr().unwrap()]);
    let get_entry =
        |it: &TestNode| (get_identity(it.network.get_node_index().to_usize()), it.address);
    let index = if node < node_count { NodeIndex(node as u32) } else { NodeIndex::OBSERVER };
    let (sets, peers) = (Arc::new(make_spec(node_count)).into(), seeds.iter().map(get_entry));
    TestNode::start_with_setup(sets, index, node, listener, peers.collect(), |setup| {
        setup.address_settings = settings;
        edit_setup(setup);
    })
}

/// Node 0 is the only seed.
fn start_nodes(node_count: usize, edit_setup: impl Fn(&mut NetworkSetup)) -> Vec<TestNode> {
    let mut nodes = Vec::new();
    for node in 0..node_count {
        nodes.push(start_node((node, node_count), &nodes[..node.min(1)], &edit_setup));
    }
    nodes
}

fn count_peers(node: &TestNode) -> usize {
    node.network.list_connected_peers().len()
}

#[track_caller]
fn wait_for_mesh(nodes: &[TestNode]) {
    wait_until(|| nodes.iter().all(|node| count_peers(node) >= nodes.len() - 1));
}

/// What `node` would save, once that includes each of `addresses`.
fn wait_for_saved_addresses(node: &TestNode, addresses: &[SocketAddr]) -> SavedAddresses {
    let mut saved = SavedAddresses::default();
    wait_until(|| {
        saved = node.network.take_address_changes().unwrap_or(saved.clone());
        let targets = saved.list_probe_targets(&[]);
        let expected = create_settings(addresses).advertised;
        expected.iter().all(|address| targets.iter().any(|target| target.address == *address))
    });
    saved
}

#[test]
fn members_and_an_observer_connect_from_one_seed() {
    let nodes = start_nodes(5, |_| {});
    wait_for_mesh(&nodes);
    let observer = start_node((5, 5), &nodes[..1], |_| {});
    wait_until(|| count_peers(&observer) == 5);
}

#[test]
fn half_of_the_nodes_move_at_once_without_any_configured_peer() {
    let mut nodes = start_nodes(4, |_| {});
    wait_for_mesh(&nodes);
    let addresses = [nodes[0].address, nodes[1].address];
    let saved = [2, 3].map(|node| wait_for_saved_addresses(&nodes[node], &addresses));
    nodes.truncate(2);
    wait_until(|| nodes.iter().all(|node| count_peers(node) == 1));
    for (node, saved) in (2..).zip(saved) {
        nodes.push(start_node((node, 4), &[], |setup| {
            (setup.saved_addresses, setup.read_clock) = (saved, Box::new(|| 1_000))
        }));
    }
    wait_for_mesh(&nodes);
}

/// Node 2 advertises nothing, so only it can dial.
#[test]
fn a_reloaded_record_connects_despite_silent_foreign_and_repeated_addresses() {
    let nodes = start_nodes(3, |setup| setup.address_settings.advertised.clear());
    wait_until(|| count_peers(&nodes[0]) == 2);
    let silent_listener = bind_listener();
    let [silent, foreign, live] =
        [silent_listener.local_addr().unwrap(), nodes[0].address, nodes[1].address];
    let mut settings = create_settings(&[silent, foreign, live]);
    settings.advertised.push(live.to_string());
    // Node 2 may hold the empty record, which only a later one replaces.
    nodes[1].clock_ms.store(1_000, Ordering::Relaxed);
    nodes[1].network.set_address_settings(settings).unwrap();
    wait_until(|| {
        nodes[2].send_packet(1, &make_packet(Topic::Blocks, 0, 8));
        !nodes[1].inboxes.blocks.is_empty()
    });
}

/// Only node 1 advertises, and node 2 has saved its record.
fn start_with_one_record(
    edit_settings: impl FnOnce(&mut AddressSettings),
) -> (Vec<TestNode>, TcpListener) {
    let (mut nodes, listener) = (Vec::new(), bind_listener());
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    // Otherwise node 0 would dial `listener` after a lost session.
    nodes.push(start_node((0, 3), &[], |setup| setup.address_settings.private_networks.clear()));
    nodes.push(start_node((1, 3), &nodes, |setup| {
        setup.address_settings = create_settings(&[address])
    }));
    nodes.push(start_node((2, 3), &nodes[..1], |setup| {
        setup.address_settings.advertised.clear();
        edit_settings(&mut setup.address_settings);
    }));
    wait_for_saved_addresses(&nodes[2], &[address]);
    (nodes, listener)
}

#[test]
fn a_name_that_resolves_to_loopback_is_dialed_only_with_an_allowance() {
    let (nodes, listener) = start_with_one_record(|settings| settings.private_networks.clear());
    // Longer than the dialer's back-off.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(listener.accept().is_err());
    nodes[2].network.set_address_settings(create_settings(&[])).unwrap();
    wait_until(|| listener.accept().is_ok());
}

/// Only the resolver understands the short form `127.1`, so it stands for a name.
#[test]
fn the_private_range_of_a_named_peer_needs_no_allowance() {
    let edit_setup = |setup: &mut NetworkSetup| {
        setup.address_settings.private_networks.clear();
        for (_, address) in &mut setup.peers {
            *address = address.replace("localhost", "127.1");
        }
    };
    wait_for_mesh(&start_nodes(3, edit_setup));
}

#[test]
fn a_record_from_the_future_does_not_block_a_later_one() {
    let nodes = start_nodes(3, |setup| setup.address_settings.advertised.clear());
    let dead_listener = bind_listener();
    nodes[1].clock_ms.store(3_600_000, Ordering::Relaxed);
    let settings = create_settings(&[dead_listener.local_addr().unwrap()]);
    nodes[1].network.set_address_settings(settings).unwrap();
    wait_until(|| count_peers(&nodes[0]) == 2);
    // Node 2 requests the record several times meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(2));
    nodes[1].network.set_address_settings(create_settings(&[nodes[1].address])).unwrap();
    // Later than the empty record, which node 2 may hold.
    nodes[1].clock_ms.store(1_000, Ordering::Relaxed);
    wait_for_mesh(&nodes);
}

/// An address message would end the connection of that release.
/// Node 2 advertises nothing, and learns only from node 0 where node 1 has moved.
#[test]
fn a_moved_node_is_found_although_its_earlier_record_has_a_higher_sequence() {
    const NOW_MS: u64 = 3_600_000;
    for (clock_before_ms, clock_after_ms) in [(NOW_MS + 300_000, NOW_MS), (NOW_MS, 1)] {
        let mut nodes = vec![start_node((0, 3), &[], |it| it.read_clock = Box::new(|| NOW_MS))];
        nodes.push(start_node((2, 3), &nodes, |setup| {
            setup.read_clock = Box::new(|| NOW_MS);
            setup.address_settings.advertised.clear();
        }));
        let silent_listener = bind_listener();
        let old_address = silent_listener.local_addr().unwrap();
        let original = start_node((1, 3), &nodes[..1], |setup| {
            setup.read_clock = Box::new(move || clock_before_ms);
            setup.address_settings = create_settings(&[old_address]);
        });
        for node in &nodes {
            wait_for_saved_addresses(node, &[old_address]);
        }
        drop(original);
        wait_until(|| count_peers(&nodes[0]) == 1);

        let clock_ms = Arc::new(AtomicU64::new(clock_after_ms));
        let clock = clock_ms.clone();
        nodes.push(start_node((1, 3), &nodes[..1], |setup| {
            setup.read_clock = Box::new(move || clock.load(Ordering::Relaxed));
        }));
        wait_until(|| count_peers(&nodes[0]) == 2);
        clock_ms.store(NOW_MS, Ordering::Relaxed);
        wait_for_mesh(&nodes);
    }
}

#[test]
fn a_release_without_records_keeps_its_sessions_with_those_that_exchange_them() {
    let mut nodes = vec![start_node((0, 5), &[], |_| {})];
    nodes.push(start_node((1, 5), &nodes, |setup| setup.max_revision = WireRevision(0)));
    for node in [2, 3] {
        nodes.push(start_node((node, 5), &nodes[..2], |_| {}));
    }
    wait_for_mesh(&nodes);
    for node in [0, 2, 3] {
        let packet = make_packet(Topic::Blocks, node as u64, 8);
        wait_until(|| {
            nodes[node].send_packet(1, &packet);
            nodes[1].inboxes.blocks.try_iter().any(|delivery| delivery.packet == packet)
        });
    }
    let saved = nodes[1].network.take_address_changes().unwrap();
    assert!(saved.list_probe_targets(&[]).iter().all(|it| !it.address.starts_with("localhost")));
}
