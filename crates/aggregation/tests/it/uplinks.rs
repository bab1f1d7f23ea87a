//! Plans, relay trees and fallbacks on limited and slow uplinks.

use slotfin_aggregation::{Planner, Plans};
use slotfin_types::{ChainSpec, NodeIndex, PROOF_BYTES, ProverProfile, Roster, Shedding, Slot};

use crate::{
    cluster::{list_mergers, make_cluster},
    partials::make_even_spec,
};

fn plan_slot(validator_count: usize, upload_mbit_s: &[u16]) -> Plans {
    let spec = make_even_spec(validator_count, upload_mbit_s.len());
    let upload_mbit_s = upload_mbit_s.to_vec();
    let roster = Roster { hop_ms: 15, verifier_core_count: 4, upload_mbit_s, ..Roster::default() };
    Planner::new(spec, Default::default()).get_plans(&roster)
}

/// The rates of 16 nodes, of which the first `count` have `first_mbit_s`.
fn mix_rates(count: usize, first_mbit_s: u16, other_mbit_s: u16) -> [u16; 16] {
    std::array::from_fn(|index| if index < count { first_mbit_s } else { other_mbit_s })
}

#[test]
fn shrinking_uplinks_take_the_steps_of_shedding_in_order() {
    for (mbit_s, expected) in [
        (1_000, Shedding::None),
        (50, Shedding::None),
        (30, Shedding::FewerProofs),
        (10, Shedding::NoConfirmRound),
    ] {
        let plans = plan_slot(4_096, &[mbit_s; 16]);
        assert_eq!(plans.shedding, expected, "{mbit_s} Mbit/s");
        assert_eq!(plans.confirm.is_shed(), expected >= Shedding::NoConfirmRound);
        assert!(plans.vote.get_certificate_depth() >= Some(1));
        assert!(plans.upload_bytes <= usize::from(mbit_s) * 500_000 * 3 / 10);
    }
    assert!((1..=60).rev().is_sorted_by_key(|mbit_s| plan_slot(4_096, &[mbit_s; 16]).shedding));

    // A root proof crosses more links in turn than a 4 s slot has time for.
    let membership = make_even_spec(3_072, 12).membership.clone();
    let spec = ChainSpec::for_planning(ProverProfile::Reference, 12_000, membership).unwrap();
    let mut planner = Planner::new(spec.into(), Default::default());
    let plans = planner.get_plans(&Roster { upload_mbit_s: vec![3; 16], ..Roster::default() });
    assert_eq!((plans.shedding, plans.vote.get_partial_count()), (Shedding::RootOnly, 1));
    assert!(plans.upload_bytes <= 5 * PROOF_BYTES / 2);
}

#[test]
fn a_few_validators_send_raw_votes_once_proofs_exceed_the_budget() {
    let plans = plan_slot(6, &[2; 6]);
    assert_eq!((plans.vote.get_partial_count(), plans.confirm.is_shed()), (0, false));
}

#[test]
fn false_rates_of_a_third_neither_force_shedding_nor_attract_duties() {
    for mbit_s in [30, 50, 1_000] {
        let truthful = plan_slot(4_096, &[mbit_s; 16]);
        for claim in [0, 2 * mbit_s, u16::MAX] {
            assert!(plan_slot(4_096, &mix_rates(5, claim, mbit_s)) == truthful);
        }
        for claim in [1, 5, mbit_s * 2 / 3] {
            let plans = plan_slot(4_096, &mix_rates(5, claim, mbit_s));
            assert!(plans.shedding <= truthful.shedding, "{claim} among {mbit_s} Mbit/s");
        }
    }
}

#[test]
fn slow_nodes_neither_merge_nor_relay() {
    for (slow_count, other_mbit_s) in [(5, 1_000), (7, 1_000), (5, 30), (7, 30)] {
        let mut cluster = make_cluster(4_096, 16);
        cluster.set_uplinks(&mix_rates(slow_count, 5, other_mbit_s));
        cluster.run_until(2, 0);
        let quorum = cluster.get_worst_quorum(Slot(1).to_vote_round());
        assert!(quorum.min_depth >= Some(1) && quorum.time_ms <= 2_800, "{quorum:?}");
        for (index, node) in cluster.nodes.iter().enumerate().take(slow_count) {
            let jobs = node.aggregator.get_report().recent_jobs;
            assert!(jobs.iter().all(|job| job.shape.children == 0), "{jobs:?}");
            // At most one copy of its leaf in each round.
            assert!(node.sent_bytes < 5 * PROOF_BYTES / 2);
            let mut trees = cluster.sent_packets.iter().filter_map(|packet| packet.relay.as_ref());
            let node = NodeIndex(index as u32);
            assert!(trees.all(|tree| tree.origin == node || tree.get_children(node).is_empty()));
        }
    }
}

#[test]
fn the_leaves_of_slow_nodes_replace_a_failed_node() {
    let mut cluster = make_cluster(4_096, 16);
    cluster.set_uplinks(&mix_rates(5, 5, 1_000));
    cluster.run_until(1, 100);
    cluster.kill_nodes(&[9], 500);
    cluster.run_until(2, 0);
    let quorum = cluster.get_worst_quorum(Slot(1).to_vote_round() + 1);
    assert!(quorum.min_depth.is_some() && quorum.time_ms <= 3_000, "{quorum:?}");
}

#[test]
fn limited_links_share_the_copies_evenly_and_repeat_none() {
    for (node_count, mbit_s) in [(16, 50), (16, 30), (16, 10), (64, 50), (64, 20)] {
        let rates = vec![mbit_s; node_count];
        let mut cluster = make_cluster(4_096, node_count);
        cluster.set_uplinks(&rates);
        cluster.run_until(4, 0);
        let quorum = cluster.get_worst_quorum(Slot(3).to_vote_round());
        let predicted_ms =
            cluster.nodes[0].aggregator.get_report().vote_plan.predicted_certificate_ms;
        assert!(quorum.min_depth >= Some(1), "{rates:?}: {quorum:?}");
        assert!(quorum.time_ms <= 300 + predicted_ms * 11 / 10, "{rates:?}: {quorum:?}");
        assert_eq!(cluster.sum_counter(|counters| counters.pull_count), 0, "{rates:?}");
        let max_bytes = cluster.nodes.iter().map(|node| node.sent_bytes).max().unwrap() / 3;
        assert!(max_bytes <= usize::from(mbit_s) * 500_000 * 2 / 5, "{rates:?}: {max_bytes}");
    }
}

#[test]
fn the_fallbacks_of_a_failed_tree_leave_the_links_before_the_next_votes() {
    for mbit_s in [10, 30] {
        let mut cluster = make_cluster(4_096, 16);
        cluster.set_uplinks(&[mbit_s; 16]);
        cluster.run_until(1, 100);
        let mergers = list_mergers(&cluster);
        mergers.iter().for_each(|index| cluster.nodes[*index].faults.is_withholding = true);
        // A replica withholds its next votes until then.
        let repair_end =
            cluster.nodes[0].aggregator.find_repair_end(Slot(1).to_vote_round()).unwrap();
        cluster.nodes.iter_mut().for_each(|node| node.faults.is_not_voting = true);
        cluster.run_until(4, 0);
        assert!(cluster.sum_counter(|counters| counters.pull_count) > 0);
        for node in &cluster.nodes {
            assert!(node.upload_end_ms as u64 <= repair_end, "{} ms", node.upload_end_ms);
        }
    }
}
