//! Compares the verdict of the stop check with what the protocol does after the stop.
#![cfg(test)]

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use slotfin_replica::PeerReport;
use slotfin_testkit::{conditions::FaultWindow, scenario::FaultKind};
use slotfin_types::{Bitfield, NodeIndex, UnixMs, session_graph::has_signing_quorum};

use crate::{
    cluster::Cluster,
    recovery_tests::{get_status, run_fault, start_ready_cluster},
};

/// The answers of node 0 keep clocks plausible for 3 slots. In these seeds, the last round of those
/// slots ends over 12 s after the stop.
const LATE_HALT_SEEDS: [u64; 2] = [1_639, 4_502];

/// The verdict of node 0, from its view of its peers and the nodes that each of them reaches.
fn check_stop(cluster: &Cluster) -> bool {
    let list_peers = |node: usize, is_selected: fn(&PeerReport) -> bool| -> Bitfield {
        let reports = cluster.hosts[node].get_running_process().unwrap().replica.get_peer_reports();
        reports.into_iter().filter(is_selected).map(|peer| peer.node.to_usize()).collect()
    };
    let list_sessions = |node| (node, list_peers(node, |peer| peer.is_reachable));
    let graph = list_sessions(0).1.iter().map(list_sessions).collect();
    let is_quorum = |nodes: &Bitfield| cluster.spec.membership.is_node_quorum(nodes);
    has_signing_quorum(is_quorum, &graph, &list_peers(0, |peer| peer.is_live))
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
    let may_stop = check_stop(cluster);
    let mut run_without_node = |duration_ms| {
        run_fault(cluster, FaultKind::Kill {}, &[0], duration_ms);
        (1..node_count as usize).map(|node| get_status(cluster, node).finalized.round).max()
    };
    let rounds = [12_000, 8_000, 16_000, 8_000].map(&mut run_without_node);
    let is_finalizing = rounds[3] > rounds[1];
    let is_expected = is_finalizing || LATE_HALT_SEEDS.contains(&seed);
    assert_eq!(rounds[2] > rounds[0], is_expected, "seed {seed}, from 12 to 36 s: {rounds:?}");
    (may_stop, is_finalizing)
}

/// In the last seeds, a node's quorum includes a peer that signs nothing. The chain survives three of
/// those stops.
#[test]
fn the_stop_check_refuses_exactly_the_stops_that_halt_the_chain() {
    let results: Vec<_> = (0..24)
        .into_par_iter()
        .chain([192, 201, 230])
        .chain(LATE_HALT_SEEDS)
        .map(run_stop)
        .collect();
    let count_results = |expected| results.iter().filter(|result| **result == expected).count();
    assert_eq!(count_results((true, false)), 0, "{results:?}");
    assert_eq!(count_results((false, true)), 0, "{results:?}");
    assert!(count_results((true, true)) >= 6 && count_results((false, false)) >= 6, "{results:?}");
}
