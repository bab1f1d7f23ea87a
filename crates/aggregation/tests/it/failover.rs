//! R11: every live vote counts, whatever happens to the nodes that should aggregate it.

use rand::{Rng as _, SeedableRng as _, seq::index::sample};
use rand_chacha::ChaCha8Rng;
use slotfin_aggregation::{AggregationConfig, BackupPolicy};
use slotfin_types::{Bitfield, ProverProfile, Slot};

use crate::{
    cluster::{Cluster, list_mergers, make_cluster},
    partials::{make_even_spec, make_spec},
};

#[test]
fn a_third_of_stake_can_fail_at_any_time_in_the_slot() {
    for seed in 0..60 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = make_cluster(4_095, 15);
        cluster.hop_ms = [1, 60][seed as usize % 2];
        cluster.run_until(1, random.random_range(0..2_500));
        cluster.kill_nodes(&sample(&mut random, 15, 5).into_vec(), random.random_range(0..=600));
        cluster.run_until(3, 0);
        let finalized = cluster.get_worst_quorum(Slot(1).to_confirm_round());
        assert!(finalized.time_ms <= 4_000, "seed {seed}: {finalized:?}");
        let justified = cluster.get_worst_quorum(Slot(2).to_vote_round());
        assert!(justified.min_depth >= Some(1), "seed {seed}: {justified:?}");
    }
}

#[test]
fn backups_merge_the_inputs_of_dead_mergers() {
    let mut cluster = make_cluster(16_384, 32);
    cluster.run_until(1, 900);
    cluster.kill_nodes(&list_mergers(&cluster)[..8], 0);
    cluster.run_until(2, 0);
    let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
    assert!(justified.time_ms <= 2_300, "{justified:?}");
    assert!(cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms <= 2_700);
    assert!(cluster.sum_counter(|counters| counters.failover_count) >= 8);
    assert_eq!(cluster.sum_counter(|counters| counters.fallback_broadcasts.leaves), 0);
}

#[test]
fn withholding_mergers_are_bypassed_and_reported() {
    let mut cluster = make_cluster(4_095, 15);
    let withholders: Bitfield = list_mergers(&cluster).into_iter().take(5).collect();
    withholders.iter().for_each(|index| cluster.nodes[index].faults.is_withholding = true);
    cluster.run_until(3, 0);
    assert!(cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms <= 4_000);
    for node in cluster.nodes.iter().filter(|node| !node.faults.is_withholding) {
        assert_eq!(node.blamed_peers, withholders);
    }
}

#[test]
fn a_withholding_root_prover_is_reported_and_a_dead_one_is_replaced() {
    let mut cluster = make_cluster(4_096, 16);
    let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
    let root_prover = positions.last().unwrap().node.to_usize();
    cluster.nodes[root_prover].faults.is_withholding = true;
    cluster.run_until(4, 500);
    assert!(cluster.nodes[0].blamed_peers.contains(root_prover));
    cluster.kill_nodes(&[root_prover], 0);
    cluster.run_until(5, 0);
    assert!(cluster.get_root_time_ms(Slot(4)) <= 4_000);
}

#[test]
fn pulls_repair_what_relays_withhold() {
    let mut cluster = make_cluster(4_096, 64);
    cluster.nodes.iter_mut().step_by(3).for_each(|node| node.faults.is_not_relaying = true);
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(Slot(1).to_vote_round()).min_depth >= Some(1));
    assert!(cluster.get_worst_quorum(Slot(1).to_confirm_round()).time_ms <= 4_000);
    assert!(cluster.get_root_time_ms(Slot(1)) <= 4_000);
    assert!(cluster.sum_counter(|counters| counters.pull_count) > 0);
}

#[test]
fn late_votes_add_no_tree_level() {
    let mut cluster = make_cluster(4_096, 16);
    cluster.nodes.iter_mut().step_by(4).for_each(|node| node.faults.vote_delay_ms = 700);
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(Slot(1).to_vote_round()).time_ms <= 1_600);
    let jobs = cluster.nodes.iter().flat_map(|node| node.aggregator.get_report().recent_jobs);
    let mut vote_jobs = jobs.filter(|job| job.class == slotfin_aggregation::JobClass::VoteRound);
    assert!(vote_jobs.all(|job| job.shape.depth <= 1));
}

#[test]
fn every_vote_of_a_split_round_is_counted_everywhere() {
    let mut cluster = make_cluster(4_096, 16);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.faults.fork = index as u8 % 3;
    }
    cluster.run_until(2, 0);
    for node in &cluster.nodes {
        let counted: Bitfield =
            node.counted.values().flatten().flat_map(|partial| partial.signers.iter()).collect();
        assert_eq!((counted.len(), node.quorums.len()), (4_096, 0));
    }
}

/// Uneven fleets in which up to a third of stake fails and the others limp. The single seeds once
/// ended after the slot.
#[test]
fn random_fleets_justify_whenever_a_quorum_votes() {
    for seed in (0..40).chain([100, 127, 134, 142, 221, 250, 266]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let node_count = random.random_range(2..=30);
        let (host_skew, stake_skew) = (random.random_range(1..=4), random.random_range(0..=1));
        let validators = (1..=random.random_range(1..=3_000u64)).map(|rank| {
            let host = random.random::<f64>().powi(host_skew) * node_count as f64;
            (host as usize, 1_000_000 / rank.pow(stake_skew))
        });
        let spec = make_spec(node_count, validators, ProverProfile::Reference);
        let mut cluster = Cluster::new(spec.clone(), &AggregationConfig::default());
        cluster.hop_ms = random.random_range(1..=100);
        let mut voters: Bitfield = (0..node_count).collect();
        let mut victims = Vec::new();
        for index in sample(&mut random, node_count, node_count) {
            let faults = &mut cluster.nodes[index].faults;
            voters.remove(index);
            if spec.membership.is_quorum(spec.membership.sum_node_stake(&voters)) {
                match random.random_range(0..4) {
                    0 => faults.is_withholding = true,
                    1 => faults.is_not_voting = true,
                    2 => faults.fork = 1,
                    _ => victims.push(index),
                }
            } else {
                voters.insert(index);
                match random.random_range(0..6) {
                    0 => faults.vote_delay_ms = random.random_range(0..=1_000),
                    1 => faults.prover_slowdown = Some(random.random_range(1.0..6.0)),
                    2 => faults.is_missing_rosters = true,
                    _ => {}
                }
            }
        }
        cluster.run_until(1, random.random_range(0..3_000));
        cluster.kill_nodes(&victims, 600);
        cluster.run_until(4, 0);
        for slot in [Slot(1), Slot(2)] {
            let justified = cluster.get_worst_quorum(slot.to_vote_round());
            assert!(justified.time_ms <= 3_900, "seed {seed}, slot {slot}: {justified:?}");
        }
    }
}

#[test]
fn proofs_are_sent_again_when_more_relays_die_than_pulls_can_replace() {
    let mut cluster = make_cluster(4_096, 256);
    cluster.run_until(1, 1_000);
    let mergers = list_mergers(&cluster);
    let victims: Vec<_> = (0..256).step_by(4).filter(|index| !mergers.contains(index)).collect();
    cluster.kill_nodes(&victims, 600);
    cluster.run_until(2, 0);
    assert!(cluster.get_worst_quorum(Slot(1).to_vote_round()).time_ms <= 2_000);
}

#[test]
fn fallback_traffic_is_bounded_when_every_host_loses_its_prover() {
    let mut cluster = make_cluster(4_096, 600);
    for position in cluster.nodes[0].aggregator.get_report().vote_plan.positions {
        cluster.nodes[position.node.to_usize()].faults.is_withholding = true;
    }
    cluster.run_until(2, 0);
    let justified = cluster.get_worst_quorum(Slot(1).to_vote_round());
    assert!(justified.time_ms <= 2_600 && justified.partial_count <= 32, "{justified:?}");
    let counts = cluster.nodes.iter().map(|node| node.sent_packet_count);
    let (mean_count, max_count) = (counts.clone().sum::<usize>() / 600, counts.max().unwrap());
    assert!(mean_count <= 300 && max_count <= 2_400, "mean {mean_count}, max {max_count}");
}

#[test]
fn raw_confirm_votes_replace_more_lost_leaves_than_there_are_spare_ones() {
    let mut cluster = make_cluster(4_092, 12);
    let leaves = cluster.nodes[0].aggregator.get_report().confirm_plan.positions;
    assert_eq!(leaves.len(), 10);
    cluster.run_until(1, 1_200);
    let victims: Vec<_> = leaves.iter().take(4).map(|leaf| leaf.node.to_usize()).collect();
    cluster.kill_nodes(&victims, 2_000);
    cluster.run_until(2, 0);
    let finalized = cluster.get_worst_quorum(Slot(1).to_confirm_round());
    assert!(finalized.min_depth.is_none() && finalized.time_ms <= 2_100, "{finalized:?}");
}

#[test]
fn redundant_jobs_end_a_round_on_proofs_although_every_planned_prover_is_silent() {
    let get_quorum = |backups: BackupPolicy| {
        let config = AggregationConfig { backups, ..AggregationConfig::default() };
        let mut cluster = Cluster::new(make_even_spec(4_096, 128), &config);
        cluster.run_until(1, 10);
        for position in cluster.nodes[0].aggregator.get_report().vote_plan.positions {
            cluster.nodes[position.node.to_usize()].faults.is_withholding = true;
        }
        cluster.run_until(2, 0);
        cluster.get_worst_quorum(Slot(1).to_vote_round())
    };
    let [single, redundant] = [BackupPolicy::OnSuspicion, BackupPolicy::Redundant].map(get_quorum);
    assert_eq!([single, redundant].map(|quorum| quorum.min_depth.is_some()), [false, true]);
    assert!(redundant.time_ms < single.time_ms, "{redundant:?} {single:?}");
}
