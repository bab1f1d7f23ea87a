//! Above 131 hosts, lateness must not add work for every node.

use slotfin_aggregation::{
    JobClass,
    message::{Announcement, Message},
};
use slotfin_types::Slot;

use crate::cluster::{Cluster, Quorum, list_mergers, make_cluster};

fn list_announcements(cluster: &Cluster) -> Vec<Announcement> {
    let decode_packet = |packet| match Message::from_packet(packet, 4_096)? {
        Message::Announce(announcement) => Some(announcement),
        _ => None,
    };
    cluster.sent_packets.iter().filter_map(decode_packet).collect()
}

#[test]
fn announcements_follow_a_proof_in_groups_that_all_pull_it_at_the_same_time() {
    let mut cluster = make_cluster(4_096, 200);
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
    let mut cluster = make_cluster(4_096, 200);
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
fn leaves_wait_for_a_few_late_hosts_only_in_a_bare_quorum() {
    for (dead_count, expected_delays_ms) in [(0, 0..=80), (128, 180..=260)] {
        let [prompt, late] = [0, 250].map(|delay_ms| find_quorum(dead_count, delay_ms));
        let case = format!("{dead_count} dead: {prompt:?}, {late:?}");
        assert!(expected_delays_ms.contains(&(late.time_ms - prompt.time_ms)), "{case}");
        assert_eq!(late.min_depth, prompt.min_depth, "{case}");
    }
}
