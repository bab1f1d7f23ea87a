//! Slots without faults. All times are virtual.

use slotfin_aggregation::{AggregationConfig, JobClass};
use slotfin_types::{Pacing, ProverProfile, Slot};

use crate::{
    cluster::{Cluster, SIGNING_MS},
    partials::{make_even_spec, make_spec},
};

#[test]
fn customer_network_justifies_on_merged_proofs_and_builds_its_root_in_time() {
    let mut cluster = Cluster::new(make_even_spec(4_096, 16), &AggregationConfig::default());
    cluster.run_until(17, 0);
    for slot in (1..=16).map(Slot) {
        let justified = cluster.get_worst_quorum(slot.to_vote_round());
        assert!(justified.min_depth >= Some(1) && justified.time_ms <= 1_250, "{justified:?}");
        assert!(cluster.get_worst_quorum(slot.to_confirm_round()).time_ms <= 1_600);
        assert!(cluster.get_root_time_ms(slot) <= 3_200);
    }
    assert_eq!(cluster.sum_counter(|counters| counters.shed_job_count + counters.pull_count), 0);
    assert!(cluster.nodes.iter().all(|node| node.blamed_peers.is_empty()));
}

#[test]
fn nodes_verify_no_more_partials_than_a_quorum_needs() {
    let mut cluster = Cluster::new(make_even_spec(4_096, 16), &AggregationConfig::default());
    cluster.run_until(2, 0);
    for node in &cluster.nodes {
        // One child, 6 of the 7 top partials, 11 confirm leaves, and the root.
        assert!(node.aggregator.get_report().counters.verification_count <= 19);
    }
}

#[test]
fn predictions_match_the_runs_within_15_percent() {
    for (validator_count, node_count) in [(512, 16), (2_048, 16), (4_096, 8), (8_192, 32)] {
        let spec = make_even_spec(validator_count, node_count);
        let mut cluster = Cluster::new(spec, &AggregationConfig::default());
        cluster.run_until(2, 0);
        let actual_ms = cluster.get_worst_quorum(Slot(1).to_vote_round()).time_ms - SIGNING_MS;
        let plan = cluster.nodes[0].aggregator.get_report().vote_plan;
        assert!(plan.predicted_certificate_ms.abs_diff(actual_ms) * 100 <= actual_ms * 15);
    }
}

#[test]
fn partial_limits_select_the_certificate() {
    for (partial_limit, min_depth) in [(0, None), (1, Some(2)), (4, Some(1))] {
        let config = AggregationConfig { vote_piece_limit: partial_limit, ..Default::default() };
        let mut cluster = Cluster::new(make_even_spec(4_096, 16), &config);
        cluster.run_until(2, 0);
        let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
        assert_eq!(justified.min_depth, min_depth);
        assert!(partial_limit == 0 || justified.partial_count <= partial_limit, "{justified:?}");
    }
}

#[test]
fn every_profile_and_small_network_finalizes_in_the_slot() {
    use ProverProfile::{LeanMultisig, LeanVm, Reference, Test};
    for profile in [Reference, LeanVm, LeanMultisig, Test] {
        for (validator_count, node_count) in [(1, 1), (2, 3), (64, 4), (4_096, 1), (4_096, 16)] {
            let validators = (0..validator_count).map(|index| (index % node_count, 1));
            let spec = make_spec(node_count, validators, profile);
            let mut cluster = Cluster::new(spec, &AggregationConfig::default());
            cluster.run_until(2, 0);
            assert!(cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms < 4_000);
        }
    }
}

#[test]
fn interval_pacing_starts_each_job_in_its_interval() {
    let config = AggregationConfig { pacing: Pacing::Interval, ..Default::default() };
    let mut cluster = Cluster::new(make_even_spec(4_096, 16), &config);
    cluster.run_until(6, 0);
    let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
    assert!(justified.min_depth >= Some(1) && justified.time_ms <= 3_200, "{justified:?}");
    assert!(cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms <= 4_000);
    for job in cluster.nodes.iter().flat_map(|node| node.aggregator.get_report().recent_jobs) {
        let interval_start_ms = match (job.class, job.shape.depth) {
            (JobClass::VoteRound, 0) => 1_600,
            (JobClass::VoteRound, _) => 2_400,
            (JobClass::ConfirmRound, _) => 3_200,
            _ => 0,
        };
        assert!(job.start_ms >= interval_start_ms, "{job:?}");
    }
    assert!(cluster.nodes.iter().all(|node| node.blamed_peers.is_empty()));
}

#[test]
fn upload_does_not_grow_with_the_node_count() {
    let [small, large] = [32, 128].map(|node_count| {
        let mut cluster = Cluster::new(make_even_spec(4_096, node_count), &Default::default());
        cluster.run_until(2, 0);
        cluster.get_worst_quorum(Slot(1).to_confirm_round());
        cluster.nodes.iter().map(|node| node.sent_bytes).max().unwrap()
    });
    assert!(large <= small * 3 / 2, "{large} bytes on 128 nodes, {small} bytes on 32");
}

#[test]
fn a_large_confirm_round_verifies_leaves_while_its_merges_run() {
    let mut cluster = Cluster::new(make_even_spec(32_768, 128), &AggregationConfig::default());
    cluster.run_until(2, 0);
    let [justified, finalized] = [Slot(1).to_vote_round(), Slot(1).to_confirm_round()]
        .map(|round| cluster.get_worst_quorum(round));
    assert_eq!((justified.min_depth, finalized.min_depth), (Some(1), Some(0)));
    // Merges of four alone would take 739 ms, plus 440 ms of verification on two cores.
    assert!(
        finalized.time_ms - justified.time_ms - SIGNING_MS < 1_100,
        "{justified:?}, {finalized:?}"
    );
    assert!(finalized.partial_count < 60, "{finalized:?}");
    assert_eq!(cluster.sum_counter(|counters| counters.fallback_broadcasts.leaves), 0);
}
