//! Above 131 hosts, lateness must not add work for every node.

use std::collections::BTreeSet;

use slotfin_aggregation::{
    AggregationConfig, BackupPolicy, JobClass,
    message::{Announcement, Message},
};
use slotfin_types::{Round, Slot};

use crate::{
    cluster::{Cluster, Quorum, list_mergers, make_cluster},
    partials::make_even_spec,
};

fn make_cluster_without_second_provers(node_count: usize) -> Cluster {
    let config = AggregationConfig { backups: BackupPolicy::OnSuspicion, ..Default::default() };
    Cluster::new(make_even_spec(4_096, node_count), &config)
}

fn make_cluster_with_second_provers(node_count: usize) -> Cluster {
    let config = AggregationConfig { backups: BackupPolicy::Redundant, ..Default::default() };
    Cluster::new(make_even_spec(4_096, node_count), &config)
}

fn list_announcements(cluster: &Cluster) -> Vec<Announcement> {
    let decode_packet = |packet| match Message::from_packet(packet, 4_096)? {
        Message::Announce(announcement) => Some(announcement),
        _ => None,
    };
    cluster.sent_packets.iter().filter_map(decode_packet).collect()
}

#[test]
fn announcements_follow_a_proof_in_groups_that_all_pull_it_at_the_same_time() {
    let mut cluster = make_cluster_without_second_provers(200);
    cluster.hop_ms = 60;
    cluster.run_until(1, 0);
    let mut groups = Vec::new();
    for offset_ms in 1..2_500 {
        cluster.run_until(1, offset_ms);
        groups.extend(list_announcements(&cluster).into_iter().map(|group| (offset_ms, group)));
        cluster.sent_packets.clear();
    }
    let first_id = groups[0].1.id;
    groups.retain(|(_, group)| group.id == first_id);
    let get_pull_time =
        |(time_ms, group): &(u64, Announcement)| time_ms + u64::from(group.timeout_ms);
    assert_eq!(groups.len(), 4);
    assert!(groups.is_sorted_by(|left, right| left.0 + 16 == right.0), "{groups:?}");
    assert!(groups.iter().all(|group| get_pull_time(group) == get_pull_time(&groups[0])));
}

#[test]
fn fallbacks_reach_all_nodes_without_announcements_although_a_third_relays_nothing() {
    let mut cluster = make_cluster_without_second_provers(200);
    cluster.nodes.iter_mut().step_by(3).for_each(|node| node.faults.is_not_relaying = true);
    for position in cluster.nodes[0].aggregator.get_report().vote_plan.positions {
        cluster.nodes[position.node.to_usize()].faults.prover_slowdown = Some(100.0);
    }
    cluster.run_until(2, 0);
    let round = Slot(1).to_vote_round();
    let justified = cluster.get_worst_quorum(round);
    assert!(justified.min_depth.is_none() && justified.time_ms <= 3_200, "{justified:?}");
    let mut announcements = list_announcements(&cluster).into_iter();
    assert!(announcements.all(|announcement| announcement.id.round != round));
}

#[test]
fn a_slow_prover_without_duties_runs_few_jobs_and_returns_when_it_has_recovered() {
    let mut cluster = make_cluster(4_096, 140);
    cluster.run_until(1, 100);
    let slow_index = list_mergers(&cluster)[0];
    cluster.nodes[slow_index].faults.prover_slowdown = Some(3.0);
    cluster.run_until(4, 0);
    let report = cluster.nodes[slow_index].aggregator.get_report();
    assert!(report.job_time_percent > 100);
    assert!(report.recent_jobs.iter().all(|job| job.class != JobClass::Background));
    cluster.nodes[slow_index].faults.prover_slowdown = None;
    cluster.run_until(7, 0);
    assert_eq!(cluster.nodes[slow_index].aggregator.get_job_time_percent(), 100);
}

/// The quorum of slot 2 among 400 hosts, if `dead_count` are dead, and every 31st that proves nothing
/// votes `delay_ms` late.
fn find_quorum(dead_count: usize, delay_ms: u64) -> Quorum {
    let mut cluster = make_cluster(4_096, 400);
    cluster.kill_nodes(&Vec::from_iter((0..dead_count).map(|index| index * 3)), 0);
    cluster.run_until(1, 3_000);
    let positions = cluster.nodes[1].aggregator.get_report().vote_plan.positions;
    for index in (1..400).step_by(31) {
        if positions.iter().all(|position| position.node.to_usize() != index) {
            cluster.nodes[index].faults.vote_delay_ms = delay_ms;
        }
    }
    cluster.run_until(3, 0);
    cluster.get_worst_quorum(Slot(2).to_vote_round())
}

#[test]
fn leaves_do_not_wait_for_a_few_late_hosts_even_in_a_bare_quorum() {
    for dead_count in [0, 128] {
        let [prompt, late] = [0, 250].map(|delay_ms| find_quorum(dead_count, delay_ms));
        let case = format!("{dead_count} dead: {prompt:?}, {late:?}");
        assert!(late.time_ms <= prompt.time_ms + 80, "{case}");
        assert_eq!(late.min_depth, prompt.min_depth, "{case}");
    }
}

/// The number of proofs of `round`, without its root, that origins have sent into relay trees.
fn count_broadcast_proofs(cluster: &Cluster, round: Round) -> usize {
    let proofs = cluster.sent_packets.iter().filter_map(|packet| {
        let Message::Broadcast(partial) = Message::from_packet(packet, 4_096)? else { return None };
        let (tree, is_root) = (packet.relay.as_ref()?, 3 * partial.signers.len() >= 2 * 4_096);
        (partial.vote.target.round == round && partial.get_depth().is_some() && !is_root)
            .then(|| (tree.origin, tree.members.len(), packet.body.clone()))
    });
    BTreeSet::from_iter(proofs).len()
}

#[test]
fn second_provers_broadcast_only_the_proofs_of_silent_mergers() {
    let [healthy, faulty] = [false, true].map(|is_silent| {
        let mut cluster = make_cluster_with_second_provers(200);
        cluster.run_until(1, 50);
        let mergers = list_mergers(&cluster);
        for index in &mergers {
            cluster.nodes[*index].faults.is_withholding = is_silent;
        }
        cluster.run_until(2, 0);
        let round = Slot(1).to_vote_round();
        assert!(count_broadcast_proofs(&cluster, round) <= mergers.len());
        cluster.get_worst_quorum(round)
    });
    assert_eq!(faulty.min_depth, healthy.min_depth);
    assert!(faulty.time_ms <= healthy.time_ms + 200, "{healthy:?} {faulty:?}");
}

#[test]
fn subscriptions_alone_repair_the_trees_of_relays_whose_failure_is_noticed_late() {
    let [healthy, faulty] = [false, true].map(|has_failures| {
        let mut cluster = make_cluster_without_second_provers(600);
        cluster.hop_ms = 60;
        cluster.run_until(1, 400);
        let positions = cluster.nodes[0].aggregator.get_report().vote_plan.positions;
        let is_victim = |index: &usize| {
            has_failures
                && index % 10 < 3
                && positions.iter().all(|job| job.node.to_usize() != *index)
        };
        cluster.kill_nodes(&Vec::from_iter((0..600).filter(is_victim)), 3_000);
        cluster.run_until(2, 0);
        let round = Slot(1).to_vote_round();
        (cluster.get_worst_quorum(round), count_broadcast_proofs(&cluster, round))
    });
    assert!(faulty.0.time_ms <= healthy.0.time_ms + 650, "{healthy:?} {faulty:?}");
    assert_eq!(faulty.1, healthy.1);
}

#[test]
fn a_confirm_round_that_starts_at_the_end_of_its_slot_ends_on_proofs() {
    let mut cluster = make_cluster(4_096, 200);
    cluster.hop_ms = 60;
    cluster.nodes.iter_mut().for_each(|node| node.faults.confirm_delay_ms = 2_100);
    cluster.run_until(2, 2_000);
    let finalized = cluster.get_worst_quorum(Slot(1).to_confirm_round());
    assert!(finalized.time_ms > 4_000 && finalized.min_depth.is_some(), "{finalized:?}");
}

#[test]
fn a_bare_quorum_does_not_wait_for_a_slow_confirm_leaf() {
    let [healthy, slow] = [None, Some(1.9)].map(|prover_slowdown| {
        let mut cluster = make_cluster_without_second_provers(200);
        cluster.kill_nodes(&Vec::from_iter((0..60).map(|index| index * 3)), 0);
        cluster.run_until(1, 50);
        let report = cluster.nodes[1].aggregator.get_report();
        while cluster.nodes[1].quorums.is_empty() {
            cluster.run_until(1, cluster.now % 4_000 + 10);
        }
        let leaf = &report.confirm_plan.positions[0];
        cluster.nodes[leaf.node.to_usize()].faults.prover_slowdown = prover_slowdown;
        cluster.run_until(2, 0);
        cluster.get_worst_quorum(Slot(1).to_confirm_round())
    });
    assert!(slow.time_ms <= healthy.time_ms + 200, "{healthy:?} {slow:?}");
}

/// 100 hosts after slot 1, in which every fourth has sent no partial.
fn make_cluster_with_withholders() -> Cluster {
    let mut cluster = make_cluster(4_096, 100);
    for node in cluster.nodes.iter_mut().skip(3).step_by(4) {
        (node.faults.is_withholding, node.faults.is_not_relaying) = (true, true);
    }
    cluster.run_until(2, 0);
    cluster
}

#[test]
fn hosts_without_a_vote_in_a_failed_tree_are_absent_and_delay_no_later_round() {
    let mut cluster = make_cluster_with_withholders();
    let absent_hosts = cluster.nodes[0].aggregator.get_absent_hosts();
    assert!((3..100).step_by(4).all(|index| absent_hosts.contains(index)), "{absent_hosts:?}");
    cluster.run_until(3, 0);
    let [first, second] = [1, 2].map(|slot| cluster.get_worst_quorum(Slot(slot).to_vote_round()));
    assert!(first.time_ms > 2_000 && second.time_ms <= 1_400, "{first:?} {second:?}");
    assert!(cluster.get_worst_quorum(Slot(2).to_confirm_round()).time_ms <= 3_000);
    let mut blamed_peers = cluster.nodes.iter().flat_map(|node| node.blamed_peers.iter());
    assert!(blamed_peers.all(|index| index % 4 == 3));
}

#[test]
fn one_vote_ends_the_absence_of_a_host_that_the_plan_omits() {
    let mut cluster = make_cluster_with_withholders();
    cluster.run_until(3, 0);
    assert!(cluster.nodes[0].aggregator.get_absent_hosts().len() >= 25);
    cluster.nodes.iter_mut().for_each(|node| node.faults = Default::default());
    cluster.run_until(5, 0);
    assert!(cluster.nodes.iter().all(|node| node.aggregator.get_absent_hosts().is_empty()));
}

/// Nodes that differ in `backups` derive the same plans, apart from their second provers.
#[test]
fn hosts_with_and_without_second_provers_finalize_together() {
    let [uniform, mixed] = [false, true].map(|is_mixed| {
        let mut cluster = make_cluster_without_second_provers(200);
        if is_mixed {
            let new_nodes =
                make_cluster_with_second_provers(200).nodes.into_iter().enumerate().step_by(2);
            new_nodes.for_each(|(index, node)| cluster.nodes[index] = node);
        }
        cluster.hop_ms = 60;
        cluster.run_until(4, 0);
        assert!(cluster.nodes.iter().all(|node| node.blamed_peers.is_empty()));
        cluster.get_worst_quorum(Slot(3).to_confirm_round())
    });
    assert!(mixed.time_ms <= uniform.time_ms + 100, "{uniform:?} {mixed:?}");
    assert_eq!(mixed.min_depth, uniform.min_depth);
}
