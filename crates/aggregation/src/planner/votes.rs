//! The votes of the live hosts in descending order of stake, from which a tree takes a prefix.

use std::{cmp::Reverse, ops::Range};

use slotfin_types::{Membership, NodeIndex, Roster, Stake};

use crate::TreeShape;

pub(super) struct LiveVotes<'a> {
    membership: &'a Membership,
    /// For each host, the stakes of its validators in descending order; empty if it is not live.
    host_stakes: Vec<Vec<Stake>>,
    /// Equal stakes alternate between hosts, so that every prefix loads the hosts evenly.
    ordered: Vec<(Stake, NodeIndex)>,
    live_stake: Stake,
}

impl<'a> LiveVotes<'a> {
    pub fn new(membership: &'a Membership, roster: &Roster) -> Self {
        let mut host_stakes = vec![Vec::new(); membership.node_count()];
        let mut ranked = Vec::new();
        for (host, stakes) in membership.iter_nodes().zip(&mut host_stakes) {
            if roster.job_time_percents[host.to_usize()] > 0 {
                let validators = membership.get_validators(host).iter();
                stakes.extend(validators.map(|index| membership.get_validator_stake(*index)));
                stakes.sort_by_key(|stake| Reverse(*stake));
                ranked.extend(stakes.iter().zip(0u32..).map(|(stake, rank)| (*stake, rank, host)));
            }
        }
        ranked.sort_by_key(|(stake, rank, _)| (Reverse(*stake), *rank));
        let ordered: Vec<_> = ranked.into_iter().map(|(stake, _, host)| (stake, host)).collect();
        let live_stake = ordered.iter().map(|(stake, _)| *stake).sum();
        Self { membership, host_stakes, ordered, live_stake }
    }

    /// Whether `stake` is a quorum, or all live stake if that is less.
    pub fn is_sufficient(&self, stake: Stake) -> bool {
        self.membership.is_quorum(stake) || stake == self.live_stake
    }

    /// Whether `stake` is at most one `divisor`-th of the live stake beyond a quorum.
    fn is_within_surplus(&self, stake: Stake, divisor: u64) -> bool {
        self.membership.is_quorum(self.live_stake - stake.0.saturating_mul(divisor))
    }

    /// Whether a round keeps most of its margin without the votes of `host`.
    pub fn is_dispensable(&self, host: NodeIndex) -> bool {
        self.is_within_surplus(self.membership.get_node_stake(host), 2)
    }

    /// The length of the shortest prefix that is sufficient.
    pub fn count_required(&self) -> usize {
        let mut total = Stake(0);
        let is_required = |(stake, _): &&(Stake, NodeIndex)| {
            let was_sufficient = self.is_sufficient(total);
            total = total + stake.0;
            !was_sufficient
        };
        self.ordered.iter().take_while(is_required).count()
    }

    /// The length of the prefix to prove if the provers have the capacity. A stake-aware tree
    /// omits votes below the mean stake, up to half of the stake beyond a quorum.
    pub fn count_preferred(&self, tree_shape: TreeShape) -> usize {
        if tree_shape == TreeShape::Uniform {
            return self.ordered.len();
        }
        let mean_stake = self.live_stake.0 / self.ordered.len().max(1) as u64;
        let mut omitted = Stake(0);
        let is_omitted = |(stake, _): &&(Stake, NodeIndex)| {
            omitted = omitted + stake.0;
            stake.0 < mean_stake && self.is_within_surplus(omitted, 2)
        };
        self.ordered.len() - self.ordered.iter().rev().take_while(is_omitted).count()
    }

    /// For each host, its number of votes among the first `prefix_length`.
    pub fn count_by_host(&self, prefix_length: usize) -> Vec<usize> {
        let mut counts = vec![0; self.host_stakes.len()];
        for (_, host) in self.ordered.iter().take(prefix_length) {
            counts[host.to_usize()] += 1;
        }
        counts
    }

    pub fn sum_stake(&self, host: NodeIndex, ranks: Range<usize>) -> Stake {
        self.host_stakes[host.to_usize()][ranks].iter().copied().sum()
    }
}
