//! What faulty nodes with less than a third of stake can still do. Each test first shows that its
//! property holds without the attack.

use crate::cluster::{Cluster, list_mergers, make_cluster};

pub fn get_root_prover(cluster: &Cluster) -> usize {
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    positions[positions.len() - 1].node.to_usize()
}

pub fn is_blamed(cluster: &Cluster, peer: usize) -> bool {
    cluster.nodes.iter().any(|node| node.blamed_peers.contains(peer))
}

#[test]
#[should_panic(expected = "the withholding root prover keeps its duty")]
fn known_issue_an_inflated_proof_depth_does_not_excuse_a_withholding_root_prover() {
    let is_root_prover_blamed = |claimed_depth: Option<u8>| {
        let mut cluster = make_cluster(4_096, 16);
        let root_prover = get_root_prover(&cluster);
        cluster.nodes[root_prover].faults.is_withholding_root = true;
        for merger in list_mergers(&cluster).into_iter().filter(|node| *node != root_prover).take(2)
        {
            cluster.nodes[merger].faults.claimed_depth = claimed_depth;
        }
        cluster.run_until(5, 0);
        is_blamed(&cluster, root_prover)
    };
    assert!(is_root_prover_blamed(None));
    assert!(is_root_prover_blamed(Some(200)), "the withholding root prover keeps its duty");
}

#[test]
#[should_panic(expected = "a withholder keeps its duties during a stall")]
fn known_issue_a_withholder_is_excluded_during_a_stall() {
    let is_withholder_blamed = |abstaining_node_count: usize| {
        let mut cluster = make_cluster(4_096, 16);
        let withholder = list_mergers(&cluster)[0];
        cluster.nodes[withholder].faults.is_withholding = true;
        for node in (0..16).filter(|node| *node != withholder).take(abstaining_node_count) {
            cluster.nodes[node].faults.is_not_voting = true;
        }
        cluster.run_until(5, 0);
        is_blamed(&cluster, withholder)
    };
    assert!(is_withholder_blamed(0));
    assert!(is_withholder_blamed(5), "a withholder keeps its duties during a stall");
}
