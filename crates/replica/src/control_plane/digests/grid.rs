//! Which nodes collect a report, and to which nodes each collector passes it on.
//!
//! The hosts of a region form rows. A host sends its report to its whole row, and the live hosts of
//! the row divide all other hosts among themselves. Only a row's own hosts must agree on that
//! division, and a disagreement about one collector changes only that collector's share.

use slotfin_types::{Bitfield, Membership, NodeIndex, Regions, Round, Stake};

/// Every node with stake.
pub(super) fn list_hosts(membership: &Membership) -> Bitfield {
    let hosts = membership.iter_nodes().filter(|node| membership.get_node_stake(*node) > Stake(0));
    hosts.map(NodeIndex::to_usize).collect()
}

/// The row of `node` among `hosts`; empty if it is none of them. A node sends one packet to each host
/// of its row, and two or three digests for each other row, so rows are longer than they are many.
pub(super) fn find_row(hosts: &Bitfield, regions: &Regions, node: NodeIndex) -> Bitfield {
    let region = regions.get_region(node);
    let neighbors =
        Vec::from_iter(hosts.iter().filter(|host| regions.get_region(to_node(*host)) == region));
    let Ok(rank) = neighbors.binary_search(&node.to_usize()) else { return Bitfield::default() };
    let row_size = (5 * hosts.len() / 2).isqrt();
    let row_count = ((neighbors.len() + row_size / 2) / row_size).max(1);
    neighbors.into_iter().skip(rank % row_count).step_by(row_count).collect()
}

/// The `hosts` that `node` serves in `round`: those for which it has the highest weight among
/// `collectors`, which contains `node`.
pub(super) fn list_recipients(
    hosts: &Bitfield,
    collectors: &Bitfield,
    node: NodeIndex,
    round: Round,
) -> Vec<NodeIndex> {
    let is_served = |host: &usize| {
        let compute_weight =
            |collector| mix_bits(mix_bits(round.0) ^ (host << 32 | collector) as u64);
        let own_weight = compute_weight(node.to_usize());
        collectors.iter().all(|collector| compute_weight(collector) <= own_weight)
    };
    hosts.iter().filter(is_served).map(to_node).collect()
}

pub(super) fn to_node(index: usize) -> NodeIndex {
    NodeIndex(index as u32)
}

/// The SplitMix64 finalizer, which is a bijection.
pub(super) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_partition_the_hosts_and_stay_inside_a_region() {
        let hosts: Bitfield = (0..1_001).filter(|index| *index != 7).collect();
        let regions: Regions = (0..1_001).map(|index| (index % 5 + 1) as u8).collect();
        for host in hosts.iter() {
            let row = find_row(&hosts, &regions, to_node(host));
            assert!(row.contains(host) && (49..=51).contains(&row.len()), "{row:?}");
            assert!(row.iter().all(|other| other % 5 == host % 5));
            assert_eq!(find_row(&hosts, &regions, to_node(row.iter().next().unwrap())), row);
        }
        assert!(find_row(&hosts, &regions, NodeIndex(7)).is_empty());
    }

    #[test]
    fn each_host_has_one_collector_and_a_missing_collector_changes_only_its_share() {
        let hosts: Bitfield = (50..1_000).collect();
        let list_shares = |collectors: Bitfield| {
            let list_share = |node| list_recipients(&hosts, &collectors, to_node(node), Round(6));
            Vec::from_iter(collectors.iter().map(list_share))
        };
        let (shares, later_shares) =
            (list_shares((0..50).collect()), list_shares((0..49).collect()));
        for shares in [&shares, &later_shares] {
            let mut recipients = shares.concat();
            recipients.sort_unstable();
            assert!(recipients.into_iter().eq(hosts.iter().map(to_node)));
            assert!(shares.iter().all(|share| share.len() <= 40));
        }
        for (share, later_share) in shares.iter().zip(&later_shares) {
            assert!(share.iter().all(|host| later_share.contains(host)));
        }
    }
}
