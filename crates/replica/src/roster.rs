//! Builds a proposal's roster from the statuses of the nodes.

use std::cmp::Reverse;

use slotfin_types::{Bitfield, Membership, NodeIndex, Regions, Roster, Stake};

use crate::message::Status;

/// `statuses` has the last status of each node, and the default for a node that has sent none.
pub(crate) fn build_roster(
    membership: &Membership,
    statuses: &[Status],
    live_nodes: &Bitfield,
    hop_ms: u64,
) -> Roster {
    let get_job_time_percent = |(index, status): (usize, &Status)| {
        if live_nodes.contains(index) { status.job_time_percent } else { 0 }
    };
    let get_anchor = |(node, status): (NodeIndex, &Status)| {
        if *status == Status::default() { node } else { status.region_anchor }
    };
    let anchors: Vec<_> = membership.iter_nodes().zip(statuses).map(get_anchor).collect();
    let rate_count =
        statuses.iter().rposition(|status| status.upload_mbit_s > 0).map_or(0, |last| last + 1);
    Roster {
        hop_ms: hop_ms as u16,
        job_time_percents: statuses.iter().enumerate().map(get_job_time_percent).collect(),
        regions: Regions::from_anchors(&anchors),
        verifier_core_count: find_quorum_core_count(membership, statuses),
        upload_mbit_s: statuses[..rate_count].iter().map(|status| status.upload_mbit_s).collect(),
    }
}

/// `live_nodes` without `absent_hosts`. An absence can be mistaken, so it never takes away the quorum.
pub(crate) fn omit_absent_hosts(
    membership: &Membership,
    live_nodes: &Bitfield,
    absent_hosts: Option<&Bitfield>,
) -> Bitfield {
    (absent_hosts.map(|hosts| live_nodes.difference(hosts)))
        .filter(|nodes| membership.is_quorum(membership.sum_node_stake(nodes)))
        .unwrap_or_else(|| live_nodes.clone())
}

/// The largest `verifier_core_count` that nodes with a quorum of stake reach.
fn find_quorum_core_count(membership: &Membership, statuses: &[Status]) -> u8 {
    let mut nodes: Vec<_> = membership.iter_nodes().zip(statuses).collect();
    nodes.sort_by_key(|(_, status)| Reverse(status.verifier_core_count));
    let mut stake = Stake(0);
    let last_node = nodes.into_iter().find(|(node, _)| {
        stake = stake + membership.get_node_stake(*node).0;
        membership.is_quorum(stake)
    });
    last_node.map_or(0, |(_, status)| status.verifier_core_count)
}

#[cfg(test)]
mod tests {
    use slotfin_types::{ChainSpec, Genesis};

    use super::*;

    #[test]
    fn a_roster_omits_absent_hosts_unless_the_quorum_needs_them() {
        let membership = Membership::from_hosts(7, (0..7).map(|index| (NodeIndex(index), 1)));
        let live_nodes: Bitfield = (0..6).collect();
        for (absent_count, expected) in [(1, 1..6), (2, 0..6)] {
            let hosts: Bitfield = (0..absent_count).collect();
            let expected: Bitfield = expected.collect();
            assert_eq!(omit_absent_hosts(&membership, &live_nodes, Some(&hosts)), expected);
        }
    }

    #[test]
    fn a_roster_has_the_cores_of_a_quorum_and_no_region_for_an_unknown_node() {
        let genesis = Genesis::without_keys(6, (0..6).map(|index| (NodeIndex(index), 1)));
        let make_status = |(verifier_core_count, anchor)| Status {
            job_time_percent: 100,
            verifier_core_count,
            region_anchor: NodeIndex(anchor),
            ..Status::default()
        };
        let mut statuses = [(8, 0), (1, 1), (4, 0), (255, 1), (4, 0)].map(make_status).to_vec();
        statuses.push(Status::default());
        statuses[1].upload_mbit_s = 30;
        let spec = ChainSpec::new(genesis).unwrap();
        let expected = Roster {
            hop_ms: 61,
            job_time_percents: vec![100, 100, 100, 100, 0, 0],
            regions: [1, 2, 1, 2, 1, 0].into_iter().collect(),
            verifier_core_count: 4,
            upload_mbit_s: vec![0, 30],
        };
        assert_eq!(build_roster(&spec.membership, &statuses, &(0..4).collect(), 61), expected);
    }
}
