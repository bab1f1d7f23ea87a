//! Cuts the hosts' votes into leaves. A leaf takes its prover's own votes first, because those
//! need no network hop, and then votes of its region; large hosts are split and small ones grouped.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use slotfin_types::{NodeIndex, Regions, Uplinks};

use crate::job::JobCost;

/// Beyond this count, leaves are made larger instead of more numerous, while they have room: a
/// merge level costs more than a small leaf saves.
const MAX_SMALL_LEAF_COUNT: usize = 32;
/// The size below which a leaf counts as small.
const SMALL_LEAF_SIZE: usize = 100;

pub(super) struct Leaf {
    pub node: NodeIndex,
    /// Hosts, each with a range of its validators' ranks.
    pub segments: Vec<(NodeIndex, Range<usize>)>,
    pub vote_count: usize,
}

impl Leaf {
    /// Moves ranks of `host` from `unassigned` into the leaf, until it has `leaf_size` votes.
    fn take_votes(&mut self, host: NodeIndex, unassigned: &mut Range<usize>, leaf_size: usize) {
        let count = unassigned.len().min(leaf_size.saturating_sub(self.vote_count));
        if count > 0 {
            self.segments.push((host, unassigned.start..unassigned.start + count));
            self.vote_count += count;
            unassigned.start += count;
        }
    }
}

/// One way to cut the votes: `leaf_count` leaves take up to `local_size` of their prover's own
/// votes, and are then filled up to `even_size` with the remaining votes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Layout {
    pub leaf_count: usize,
    pub local_size: usize,
    pub even_size: usize,
}

/// The votes to prove, and the provers that are available for them.
#[derive(Clone)]
pub(super) struct Workload {
    pub cost: JobCost,
    /// In ascending order of stake, and those with slow uplinks last.
    pub provers: Vec<NodeIndex>,
    /// The number of votes of each host. At least one is above 0.
    pub host_counts: Vec<usize>,
    pub vote_count: usize,
    /// The provers in the order in which they get leaves: the hosts of the most votes first, and
    /// from each region in proportion to its votes.
    leaf_provers: Vec<NodeIndex>,
    /// Whether whole hosts are in the reserve, so that every other host proves its own votes.
    has_reserve_hosts: bool,
    /// Provers that take a merge in place of a child's prover, last first.
    pub preferred_mergers: Vec<NodeIndex>,
}

impl Workload {
    pub fn new(
        cost: JobCost,
        provers: Vec<NodeIndex>,
        host_counts: Vec<usize>,
        regions: &Regions,
        uplinks: &Uplinks,
    ) -> Self {
        let mut region_votes = [0; Regions::MAX_COUNT as usize + 1];
        for (host, count) in (0..).map(NodeIndex).zip(&host_counts) {
            region_votes[usize::from(regions.get_region(host))] += count;
        }
        let mut leaf_provers = provers.clone();
        leaf_provers.sort_by_key(|node| (Reverse(host_counts[node.to_usize()]), *node));
        // The Sainte-Laguë method of apportionment.
        let mut region_ranks = region_votes.map(|_| 0);
        let mut quotients = vec![0; host_counts.len()];
        for node in &leaf_provers {
            let region = usize::from(regions.get_region(*node));
            quotients[node.to_usize()] =
                (region_votes[region] << 16) / (2 * region_ranks[region] + 1);
            region_ranks[region] += 1;
        }
        leaf_provers
            .sort_by_key(|node| (uplinks.is_slow(*node), Reverse(quotients[node.to_usize()])));
        Self {
            cost,
            provers,
            vote_count: host_counts.iter().sum(),
            host_counts,
            leaf_provers,
            has_reserve_hosts: false,
            preferred_mergers: Vec::new(),
        }
    }

    /// The variant in which each leaf holds one host's votes. The reserve takes the votes of hosts
    /// that are no provers, and of the first `merger_count` provers, which only merge. `None` if no
    /// host is omitted, or if a host exceeds a leaf.
    pub fn omit_hosts(&self, merger_count: usize) -> Option<Self> {
        let (mergers, hosts) = self.provers.split_at_checked(merger_count)?;
        let mut host_counts = vec![0; self.host_counts.len()];
        for host in hosts {
            host_counts[host.to_usize()] = self.host_counts[host.to_usize()];
        }
        let (vote_count, max_leaf_size) =
            (host_counts.iter().sum(), self.cost.find_max_leaf_size());
        if !(1..self.vote_count).contains(&vote_count)
            || host_counts.iter().any(|count| *count > max_leaf_size)
        {
            return None;
        }
        let leaf_provers = self.leaf_provers.iter().copied();
        Some(Self {
            cost: self.cost,
            provers: self.provers.clone(),
            vote_count,
            leaf_provers: leaf_provers.filter(|node| host_counts[node.to_usize()] > 0).collect(),
            host_counts,
            has_reserve_hosts: true,
            preferred_mergers: mergers.to_vec(),
        })
    }

    /// The layouts worth comparing, with the most leaves first.
    pub fn list_layouts(&self) -> Vec<Layout> {
        let (vote_count, max_leaf_size) = (self.vote_count, self.cost.find_max_leaf_size());
        let largest_count = self.host_counts.iter().copied().max().unwrap_or(0).min(max_leaf_size);
        if self.has_reserve_hosts {
            let leaf_count = self.leaf_provers.len();
            let even_size = vote_count.div_ceil(leaf_count);
            return vec![Layout { leaf_count, local_size: largest_count, even_size }];
        }
        let min_count = vote_count.div_ceil(max_leaf_size);
        let max_count = min_count.next_multiple_of(self.provers.len()).min(vote_count);
        let first_count = MAX_SMALL_LEAF_COUNT.max(vote_count.div_ceil(SMALL_LEAF_SIZE));
        let leaf_counts = std::iter::successors(Some(first_count.min(max_count)), |count| {
            Some(count - count.div_ceil(16))
        });
        let mut layouts = BTreeSet::new();
        // One leaf for every prover is always tried, since it may need no votes from other hosts.
        for leaf_count in leaf_counts.take_while(|count| *count >= min_count).chain([max_count]) {
            let even_size = vote_count.div_ceil(leaf_count);
            for local_size in [even_size, even_size.max(largest_count)] {
                layouts.insert(Layout { leaf_count, local_size, even_size });
            }
        }
        layouts.into_iter().rev().collect()
    }

    /// Whether a leaf of `layout` needs votes of another host.
    pub fn has_remote_votes(&self, layout: Layout) -> bool {
        let prover_count = self.leaf_provers.len();
        let count_local_votes = |(index, node): (usize, &NodeIndex)| {
            let leaf_count = layout.leaf_count.saturating_sub(index).div_ceil(prover_count);
            self.host_counts[node.to_usize()].min(leaf_count * layout.local_size)
        };
        self.leaf_provers.iter().enumerate().map(count_local_votes).sum::<usize>() < self.vote_count
    }

    pub fn assign_votes(&self, layout: Layout, regions: &Regions) -> Vec<Leaf> {
        let mut unassigned: Vec<_> = self.host_counts.iter().map(|count| 0..*count).collect();
        let nodes = self.leaf_provers.iter().cycle().take(layout.leaf_count);
        let mut leaves: Vec<_> =
            nodes.map(|node| Leaf { node: *node, segments: Vec::new(), vote_count: 0 }).collect();
        for leaf in &mut leaves {
            leaf.take_votes(leaf.node, &mut unassigned[leaf.node.to_usize()], layout.local_size);
        }
        // Votes stay in their region while its leaves have room. The last pass places the others.
        for region in (1..=Regions::MAX_COUNT).map(Some).chain([None]) {
            let is_member = |node| region.is_none_or(|region| regions.get_region(node) == region);
            let hosts = (0..).map(NodeIndex).zip(&mut unassigned);
            let mut hosts = hosts.filter(|(host, _)| is_member(*host)).peekable();
            for leaf in leaves.iter_mut().rev().filter(|leaf| is_member(leaf.node)) {
                while let Some((host, ranks)) = hosts.peek_mut() {
                    leaf.take_votes(*host, ranks, layout.even_size);
                    if hosts.next_if(|(_, ranks)| Range::is_empty(ranks)).is_none() {
                        break;
                    }
                }
            }
        }
        leaves.retain(|leaf| leaf.vote_count > 0);
        leaves
    }
}
