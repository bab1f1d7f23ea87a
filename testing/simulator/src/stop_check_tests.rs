//! Compares the verdict of the stop check with what the protocol does after the stop.
#![cfg(test)]

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use slotfin_testkit::{conditions::FaultWindow, scenario::FaultKind};
use slotfin_types::{
    NodeIndex, UnixMs,
    session_graph::{SessionGraph, find_connected_quorum},
};

use crate::{
    cluster::Cluster,
    recovery_tests::{get_status, run_fault, start_ready_cluster},
};

/// What node 0 learns: the peers that are live in its view, each with the nodes that it reaches.
fn query_sessions(cluster: &Cluster) -> SessionGraph {
    let list_peers =
        |node: usize| cluster.hosts[node].get_running_process().unwrap().replica.get_peer_reports();
    let live_peers = list_peers(0).into_iter().filter(|peer| peer.is_live);
    let list_sessions = |node| {
        let peers = list_peers(node).into_iter().filter(|peer| peer.is_reachable);
        (node, peers.map(|peer| peer.node.to_usize()).collect())
    };
    live_peers.map(|peer| list_sessions(peer.node.to_usize())).collect()
}

/// Whether the check lets node 0 stop, and whether the others then finalize.
fn run_stop(seed: u64) -> (bool, bool) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (node_count, probability) = (random.random_range(4..=10), random.random_range(0.0..0.4));
    let cluster = &mut start_ready_cluster(node_count as usize);
    // Node 0 keeps its sessions, because it can judge only the nodes that it reaches.
    let pairs =
        (1..node_count).flat_map(|node| (node + 1..node_count).map(move |peer| [node, peer]));
    for pair in pairs.filter(|_| random.random_bool(probability)) {
        let (nodes, kind) = (pair.map(NodeIndex).into(), FaultKind::Disconnect {});
        let window = FaultWindow { start_ms: cluster.now, end_ms: UnixMs::MAX, nodes, kind };
        cluster.fault_windows.push(window);
    }
    run_fault(cluster, FaultKind::Kill {}, &[], 16_000);
    let spec = cluster.spec.clone();
    let may_stop = !find_connected_quorum(&spec.membership, &query_sessions(cluster)).is_empty();
    let mut run_without_node = |duration_ms| {
        run_fault(cluster, FaultKind::Kill {}, &[0], duration_ms);
        (1..node_count as usize).map(|node| get_status(cluster, node).finalized.round).max()
    };
    let [first_round, last_round] = [12_000, 24_000].map(&mut run_without_node);
    (may_stop, last_round > first_round)
}

/// The check is conservative if a node's quorum includes a peer that signs nothing, as in seed 192.
#[test]
fn the_stop_check_refuses_exactly_the_stops_that_halt_the_chain() {
    let results: Vec<_> = (0..24).into_par_iter().map(run_stop).collect();
    let count_results = |expected| results.iter().filter(|result| **result == expected).count();
    assert_eq!(count_results((true, false)), 0, "{results:?}");
    assert_eq!(count_results((false, true)), 0, "{results:?}");
    assert!(count_results((true, true)) >= 6 && count_results((false, false)) >= 6, "{results:?}");
}
