//! The votes of the live hosts in descending order of stake, from which a tree takes a prefix.
//!
//! Votes of one host and one stake are stored as a run, so with equal stakes the cost of a plan
//! depends on the node count alone.

use std::{cmp::Reverse, ops::Range};

use slotfin_types::{Membership, NodeIndex, Roster, Stake};

use crate::TreeShape;

/// The validators of `host` with `ranks`, each of which has `stake`.
#[derive(Clone, Debug)]
struct Run {
    stake: u64,
    host: NodeIndex,
    ranks: Range<u32>,
    /// The stake of the host's validators below `ranks`.
    preceding_stake: u64,
}

impl Run {
    fn sum_stake(&self) -> u64 {
        self.stake * self.ranks.len() as u64
    }

    fn count_below(&self, rank: usize) -> usize {
        rank.saturating_sub(self.ranks.start as usize).min(self.ranks.len())
    }
}

/// The smallest number up to `limit` that satisfies the monotonic `predicate`, or else `limit`.
fn find_first(limit: usize, predicate: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, limit);
    while low < high {
        let middle = usize::midpoint(low, high);
        (low, high) = if predicate(middle) { (low, middle) } else { (middle + 1, high) };
    }
    low
}

/// The votes of all hosts. They are sorted once for a validator set.
#[derive(Debug)]
pub(super) struct RankedVotes {
    /// In descending order of stake.
    runs: Vec<Run>,
    /// For each host, its indexes into `runs`.
    host_runs: Vec<Vec<u32>>,
}

impl RankedVotes {
    pub fn new(membership: &Membership) -> Self {
        let mut runs = Vec::new();
        for host in membership.iter_nodes() {
            let validators = membership.get_validators(host).iter();
            let mut stakes: Vec<_> =
                validators.map(|index| membership.get_validator_stake(*index).0).collect();
            stakes.sort_unstable_by_key(|stake| Reverse(*stake));
            let (mut ranks, mut preceding_stake) = (0..0, 0);
            for equal_stakes in stakes.chunk_by(u64::eq) {
                ranks = ranks.end..ranks.end + equal_stakes.len() as u32;
                let run =
                    Run { stake: equal_stakes[0], host, ranks: ranks.clone(), preceding_stake };
                preceding_stake += run.sum_stake();
                runs.push(run);
            }
        }
        runs.sort_unstable_by_key(|run| (Reverse(run.stake), run.host));
        let mut host_runs = vec![Vec::new(); membership.node_count()];
        for (index, run) in (0..).zip(&runs) {
            host_runs[run.host.to_usize()].push(index);
        }
        Self { runs, host_runs }
    }
}

pub(super) struct LiveVotes<'a> {
    membership: &'a Membership,
    ranked: &'a RankedVotes,
    /// The runs of the live hosts.
    runs: Vec<&'a Run>,
    live_stake: Stake,
    live_count: usize,
}

impl<'a> LiveVotes<'a> {
    pub fn new(membership: &'a Membership, ranked: &'a RankedVotes, roster: &Roster) -> Self {
        let is_live = |run: &&Run| roster.job_time_percents[run.host.to_usize()] > 0;
        let runs: Vec<_> = ranked.runs.iter().filter(is_live).collect();
        let live_stake = Stake(runs.iter().map(|run| run.sum_stake()).sum());
        let live_count = runs.iter().map(|run| run.ranks.len()).sum();
        Self { membership, ranked, runs, live_stake, live_count }
    }

    /// The number of validators, live or not.
    pub fn validator_count(&self) -> usize {
        self.membership.validator_count()
    }

    pub fn live_stake(&self) -> Stake {
        self.live_stake
    }

    pub fn live_count(&self) -> usize {
        self.live_count
    }

    pub fn count_host_votes(&self, host: NodeIndex) -> usize {
        self.membership.get_validators(host).len()
    }

    /// Whether `stake` is a quorum, or all live stake if that is less.
    pub fn is_sufficient(&self, stake: Stake) -> bool {
        self.membership.is_quorum(stake) || stake == self.live_stake
    }

    /// Whether a round keeps half of its margin, the live stake beyond a quorum, without `stake`.
    pub fn is_dispensable(&self, stake: Stake) -> bool {
        self.membership.is_quorum(self.live_stake - stake.0.saturating_mul(2))
    }

    /// Whether the votes beyond the first `host_counts` of each host are dispensable.
    pub fn is_remainder_dispensable(&self, host_counts: &[usize]) -> bool {
        let hosts = self.membership.iter_nodes().zip(host_counts);
        let stake: Stake = hosts.map(|(host, count)| self.sum_stake(host, 0..*count)).sum();
        self.is_dispensable(self.live_stake - stake.0)
    }

    /// The length of the shortest prefix that is sufficient.
    pub fn count_required(&self) -> usize {
        let (mut stake, mut count) = (Stake(0), 0);
        for run in &self.runs {
            let is_enough = |taken: usize| self.is_sufficient(stake + run.stake * taken as u64);
            if is_enough(run.ranks.len()) {
                return count + find_first(run.ranks.len(), is_enough);
            }
            (stake, count) = (stake + run.sum_stake(), count + run.ranks.len());
        }
        count
    }

    /// The length of the prefix to prove if the provers have the capacity. A stake-aware tree
    /// omits dispensable votes below the mean stake.
    pub fn count_preferred(&self, tree_shape: TreeShape) -> usize {
        if tree_shape == TreeShape::Uniform {
            return self.live_count;
        }
        let mean_stake = self.live_stake.0 / self.live_count.max(1) as u64;
        let (mut omitted, mut count) = (Stake(0), self.live_count);
        for run in self.runs.iter().rev().take_while(|run| run.stake < mean_stake) {
            let is_needed =
                |index: usize| !self.is_dispensable(omitted + run.stake * (index as u64 + 1));
            let omitted_count = find_first(run.ranks.len(), is_needed);
            (omitted, count) = (omitted + run.sum_stake(), count - omitted_count);
            if omitted_count < run.ranks.len() {
                break;
            }
        }
        count
    }

    /// For each host, its number of votes among the first `prefix_length`. Equal stakes are ordered
    /// by rank, so that every prefix loads the hosts evenly.
    pub fn count_by_host(&self, prefix_length: usize) -> Vec<usize> {
        let mut counts = vec![0; self.membership.node_count()];
        let mut remaining = prefix_length;
        for runs in self.runs.chunk_by(|left, right| left.stake == right.stake) {
            let count_below = |rank| runs.iter().map(|run| run.count_below(rank)).sum::<usize>();
            if count_below(usize::MAX) <= remaining {
                remaining -= count_below(usize::MAX);
                runs.iter().for_each(|run| counts[run.host.to_usize()] += run.ranks.len());
                continue;
            }
            let last_rank = find_first(self.live_count, |rank| count_below(rank + 1) > remaining);
            remaining -= count_below(last_rank);
            for run in runs {
                let has_last_rank = remaining > 0 && run.ranks.contains(&(last_rank as u32));
                counts[run.host.to_usize()] +=
                    run.count_below(last_rank) + usize::from(has_last_rank);
                remaining -= usize::from(has_last_rank);
            }
            break;
        }
        counts
    }

    pub fn sum_stake(&self, host: NodeIndex, ranks: Range<usize>) -> Stake {
        let indexes = &self.ranked.host_runs[host.to_usize()];
        let get_run = |index: &u32| &self.ranked.runs[*index as usize];
        let sum_below = |rank: usize| {
            let run_count =
                indexes.partition_point(|index| (get_run(index).ranks.start as usize) < rank);
            (indexes[..run_count].last().map(get_run))
                .map_or(0, |run| run.preceding_stake + run.stake * run.count_below(rank) as u64)
        };
        Stake(sum_below(ranks.end).saturating_sub(sum_below(ranks.start)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _};
    use slotfin_types::{ChainSpec, Genesis};

    use super::*;

    #[test]
    fn summing_a_range_does_not_read_all_runs_of_its_host() {
        let membership = Membership::from_hosts(1, (1..=4_096).map(|stake| (NodeIndex(0), stake)));
        let mut ranked = RankedVotes::new(&membership);
        // Reading one of these runs panics. Binary searches for the first and the last read none.
        ranked.host_runs[0][1_100..2_000].fill(u32::MAX);
        let roster = Roster { job_time_percents: vec![100], ..Roster::default() };
        let votes = LiveVotes::new(&membership, &ranked, &roster);
        assert_eq!(votes.sum_stake(NodeIndex(0), 1..4_096), Stake(4_095 * 4_096 / 2));
    }

    #[test]
    fn runs_agree_with_a_sorted_list_of_single_votes() {
        for seed in 0..200 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let validators: Vec<_> = (0..random.random_range(1..60))
                .map(|_| (NodeIndex(random.random_range(0..5)), random.random_range(1..5u64)))
                .collect();
            let spec = ChainSpec::new(Genesis::without_keys(5, validators.clone())).unwrap();
            let roster =
                Roster { job_time_percents: vec![0, 100, 100, 100, 100], ..Roster::default() };
            let ranked = RankedVotes::new(&spec.membership);
            let votes = LiveVotes::new(&spec.membership, &ranked, &roster);
            let live = validators.iter().filter(|(host, _)| host.0 > 0);
            let mut stakes: Vec<_> = live.map(|(_, stake)| Stake(*stake)).collect();
            stakes.sort_by_key(|stake| Reverse(*stake));
            for length in 0..=stakes.len() {
                let expected: Stake = stakes[..length].iter().copied().sum();
                let counts = (0..).map(NodeIndex).zip(votes.count_by_host(length));
                let stake: Stake =
                    counts.map(|(host, count)| votes.sum_stake(host, 0..count)).sum();
                assert_eq!(stake, expected, "seed {seed}");
                assert_eq!(votes.is_sufficient(stake), length >= votes.count_required());
            }
            let omitted = &stakes[votes.count_preferred(TreeShape::StakeAware)..];
            assert!(omitted.is_empty() || votes.is_dispensable(omitted.iter().copied().sum()));
        }
    }
}
