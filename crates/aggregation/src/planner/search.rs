//! Searches the leaf layouts and the merge levels above them.
//!
//! Each candidate first gets an estimate from its counts alone. The best candidates are then built
//! and scored exactly: nearly all on a small network, and a few on a large one.

use std::collections::BTreeSet;

use slotfin_types::{JobShape, NodeIndex, Stake, Timing};

use super::{
    compute_max_partial_count,
    latency::LatencyModel,
    leaves::{Layout, Workload},
    tree::{EarlyMerges, Level, TreeBuilder},
    votes::LiveVotes,
};
use crate::{
    Plan,
    job::{MAX_CHILDREN, make_leaf_shape},
    plan::Output,
};

/// The time that one partial fewer is worth to a node with one verifier core: every node downloads
/// and verifies each partial.
const PARTIAL_COST_MS: f64 = 30.0;
/// The same for an extra partial that arrives while the verifiers and the links are idle.
const EARLY_PARTIAL_COST_MS: f64 = 10.0;
/// The time that it is worth for every leaf to depend on its own host alone.
const REMOTE_VOTES_COST_MS: f64 = 30.0;
/// The time that it is worth to keep no proof in reserve, and so to have the full margin.
const RESERVE_COST_MS: f64 = 30.0;
/// The number of candidates that a search builds, times the node count.
const BUILD_BUDGET: usize = 2_048;
const MIN_BUILD_COUNT: usize = 3;
/// Above this many proofs in a level, the treatment of a remainder changes too little to search.
const MAX_REMAINDER_SEARCH_COUNT: usize = 64;

/// What a round's tree should achieve. Among trees that achieve the same, the fastest wins.
pub(super) struct Goal {
    /// The smallest depth of a proof in the certificate. This has priority over `partial_limit`.
    pub min_depth: u8,
    pub partial_limit: usize,
    /// The time to a certificate beyond which `partial_limit` is not worth keeping.
    pub budget_ms: f64,
    /// The time to a certificate beyond which only speed counts.
    pub deadline_ms: f64,
    /// For each node, the time from which its prover is idle.
    pub idle_times_ms: Vec<f64>,
    pub allows_early_leaves: bool,
    /// For a vote round, the time from its certificate to the release of the confirm votes.
    pub confirm_delay_ms: Option<f64>,
}

/// Lower is better; the fields are in descending order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    is_oversized: bool,
    is_late: bool,
    is_too_shallow: bool,
    is_over_limit: bool,
    cost_ms: u64,
}

#[derive(Clone)]
struct Candidate<'a> {
    workload: &'a Workload,
    layout: Layout,
    has_remote_votes: bool,
    levels: Vec<Level>,
}

pub(super) struct TreeSearch<'a> {
    votes: &'a LiveVotes<'a>,
    latency: &'a LatencyModel<'a>,
    goal: Goal,
    required_count: usize,
    candidates: Vec<(Score, Candidate<'a>)>,
}

impl<'a> TreeSearch<'a> {
    pub fn new(votes: &'a LiveVotes<'a>, latency: &'a LatencyModel<'a>, goal: Goal) -> Self {
        Self {
            votes,
            latency,
            goal,
            required_count: votes.count_required(),
            candidates: Vec::new(),
        }
    }

    /// The best tree for any of `workloads`.
    pub fn find_best_plan(mut self, workloads: &'a [Workload]) -> Option<Plan> {
        // Early leaves start when two thirds of the provers are idle.
        let mut idle_times_ms = self.goal.idle_times_ms.clone();
        idle_times_ms.sort_by(f64::total_cmp);
        let early_start_ms = if self.goal.allows_early_leaves {
            idle_times_ms[idle_times_ms.len() * 2 / 3]
        } else {
            0.0
        };
        for workload in workloads {
            for layout in workload.list_layouts() {
                let has_remote_votes = workload.has_remote_votes(layout);
                let leaf_size = layout.even_size.midpoint(layout.local_size);
                let start_ms = if has_remote_votes {
                    self.latency.get_level_hop_ms(layout.leaf_count)
                        + self.latency.predict_vote_reception_ms(layout.even_size)
                } else {
                    early_start_ms
                };
                let end_ms =
                    (start_ms + workload.cost.estimate_ms(make_leaf_shape(leaf_size))).max(0.0);
                let candidate =
                    Candidate { workload, layout, has_remote_votes, levels: Vec::new() };
                self.add_candidates(candidate, layout.leaf_count, MAX_CHILDREN, end_ms);
            }
        }
        self.candidates.sort_by_key(|(estimate, _)| *estimate);
        let groupings: &[bool] = if self.latency.has_regions() { &[true, false] } else { &[false] };
        let build_count = (BUILD_BUDGET / self.goal.idle_times_ms.len()).max(MIN_BUILD_COUNT);
        let plans = self.candidates.iter().filter_map(|(_, candidate)| {
            (groupings.iter().filter_map(|is_regional| self.build_plan(candidate, *is_regional)))
                .min_by_key(|(score, _)| *score)
        });
        plans.take(build_count).min_by_key(|(score, _)| *score).map(|(_, plan)| plan)
    }

    /// Adds `candidate`, whose `top_count` top proofs end at about `end_ms`, and the trees above
    /// it. Fan-ins do not grow toward the top, where each child costs more.
    fn add_candidates(
        &mut self,
        candidate: Candidate<'a>,
        top_count: usize,
        max_fan_in: usize,
        end_ms: f64,
    ) {
        let Workload { cost, vote_count, .. } = *candidate.workload;
        let depth = candidate.levels.len() as u8;
        let partial_count = (top_count * self.required_count).div_ceil(vote_count);
        let certificate_ms =
            end_ms + self.latency.predict_publication_ms(partial_count, top_count, depth);
        let estimate = self.compute_score(&candidate, partial_count, certificate_ms, 0.0);

        let mut levels = BTreeSet::new();
        for fan_in in 2..=max_fan_in {
            levels.insert(Level { merge_count: top_count.div_ceil(fan_in), ..Level::default() });
            if top_count <= MAX_REMAINDER_SEARCH_COUNT || fan_in == 2 {
                levels.insert(Level { merge_count: top_count / fan_in, ..Level::default() });
            }
            if top_count <= MAX_REMAINDER_SEARCH_COUNT && depth == 0 {
                levels.insert(Level {
                    merge_count: top_count / fan_in,
                    reserve_count: top_count % fan_in,
                    ..Level::default()
                });
            }
        }
        for level in levels.into_iter().rev() {
            let child_count = top_count - level.reserve_count;
            if !(1..=child_count / 2).contains(&level.merge_count) {
                continue;
            }
            let make_shape = |children| JobShape {
                raw_votes: 0,
                children,
                signers_in_children: vote_count * children / top_count,
                depth: depth + 1,
            };
            let largest_fan_in = child_count.div_ceil(level.merge_count);
            // A quorum needs the larger groups only if they hold more than a third of the children.
            let larger_group_count = child_count % level.merge_count;
            let fan_in = child_count / level.merge_count
                + usize::from(3 * larger_group_count * largest_fan_in > child_count);
            let level_end_ms = end_ms
                + self.latency.get_level_hop_ms(level.merge_count)
                + self.latency.predict_proof_reception_ms(fan_in - 1, depth)
                + cost.estimate_ms(make_shape(fan_in));
            let mut higher = candidate.clone();
            higher.levels.push(level);
            if cost.is_within_limit(make_shape(largest_fan_in))
                && self.compute_score(&higher, 1, level_end_ms, 0.0) < estimate
            {
                if level.reserve_count == 0 && level.merge_count == top_count.div_ceil(fan_in) {
                    let child_ms =
                        cost.estimate_ms(make_shape(2)) - cost.estimate_ms(make_shape(1));
                    self.add_early_merges(&candidate, top_count, fan_in, child_ms, level_end_ms);
                }
                self.add_candidates(higher, level.merge_count, largest_fan_in, level_end_ms);
            }
        }
        self.candidates.push((estimate, candidate));
    }

    /// Adds the trees that merge the `top_count` tops of `candidate` in groups of `fan_in`, which end
    /// at `end_ms`, and in smaller groups, which end `child_ms` sooner for each child fewer.
    fn add_early_merges(
        &mut self,
        candidate: &Candidate<'a>,
        top_count: usize,
        fan_in: usize,
        child_ms: f64,
        end_ms: f64,
    ) {
        let depth = candidate.levels.len() as u8 + 1;
        let needed_count =
            (top_count * self.required_count).div_ceil(candidate.workload.vote_count);
        // A round that may end on the proofs of `candidate` verifies some before the first merge ends.
        let idle_ms = candidate.workload.cost.estimate_ms(make_leaf_shape(0)) + 2.0 * child_ms
            - Timing::UNMERGED_PROOF_DELAY_MS as f64 / 2.0;
        let unmerged_count = (depth > self.goal.min_depth)
            .then(|| self.latency.count_verifications(idle_ms, depth - 1).min(needed_count / 2));
        let variants = (2..fan_in).map(|min_fan_in| (0, min_fan_in));
        for (unmerged_count, min_fan_in) in variants.chain(unmerged_count.map(|count| (count, 2))) {
            let count_per_fan_in = (self.latency.count_verifications(child_ms, depth))
                .min((needed_count - unmerged_count) / (min_fan_in..=fan_in).sum::<usize>());
            if count_per_fan_in < self.latency.core_count() || self.latency.uplinks().are_limited()
            {
                continue;
            }
            let early_merges =
                EarlyMerges { unmerged_count, min_fan_in, end_fan_in: fan_in, count_per_fan_in };
            let early_child_count = early_merges.count_children();
            let late_count = (needed_count - early_child_count).div_ceil(fan_in);
            let merge_count = (top_count - early_child_count).div_ceil(fan_in);
            let mut higher = candidate.clone();
            higher.levels.push(Level { merge_count, reserve_count: 0, early_merges });
            let estimate = self.compute_score(
                &higher,
                early_merges.count_proofs() + late_count,
                end_ms + self.latency.predict_publication_ms(late_count, merge_count, depth),
                0.0,
            );
            self.candidates.push((estimate, higher));
        }
    }

    fn compute_score(
        &self,
        candidate: &Candidate,
        partial_count: usize,
        certificate_ms: f64,
        extra_cost_ms: f64,
    ) -> Score {
        let goal = &self.goal;
        let is_late = certificate_ms > goal.deadline_ms;
        let has_reserve = !self.list_early_confirmers(candidate.workload).is_empty()
            || candidate.levels.iter().any(|level| level.reserve_count > 0);
        let early_count =
            candidate.levels.last().map_or(0, |top| top.early_merges.count_extra_proofs());
        let partial_costs_ms = PARTIAL_COST_MS * partial_count.saturating_sub(early_count) as f64
            + EARLY_PARTIAL_COST_MS * early_count as f64;
        let side_costs_ms = partial_costs_ms / self.latency.core_count() as f64
            + REMOTE_VOTES_COST_MS * f64::from(candidate.has_remote_votes)
            + RESERVE_COST_MS * f64::from(has_reserve)
            + extra_cost_ms;
        Score {
            is_oversized: partial_count > compute_max_partial_count(self.votes.validator_count()),
            is_late,
            is_too_shallow: candidate.levels.len() < goal.min_depth.into(),
            is_over_limit: partial_count > goal.partial_limit || certificate_ms > goal.budget_ms,
            cost_ms: (certificate_ms + if is_late { 0.0 } else { side_costs_ms }) as u64,
        }
    }

    /// `None` if a job exceeds the limit, or the reserve holds too much stake.
    fn build_plan(&self, candidate: &Candidate, is_regional: bool) -> Option<(Score, Plan)> {
        let Self { votes, latency, goal, .. } = self;
        let workload = candidate.workload;
        let leaves = workload.assign_votes(candidate.layout, latency.regions());
        let mut idle_times_ms = goal.idle_times_ms.clone();
        for host in self.list_early_confirmers(workload) {
            idle_times_ms[host.to_usize()] = self.predict_confirm_leaf(workload, *host).0;
        }
        let mut tree = TreeBuilder::new(
            latency,
            workload,
            votes,
            leaves,
            idle_times_ms,
            goal.allows_early_leaves,
        );
        for level in &candidate.levels {
            tree.push_level(*level, is_regional)?;
        }
        let top_stake: Stake = tree.iter_tops().map(|top| top.stake).sum();
        if tree.positions().iter().any(|position| position.output == Output::Reserve)
            && !votes.is_dispensable(votes.live_stake() - top_stake.0)
        {
            return None;
        }
        let (partial_count, certificate_ms) = latency.predict_certificate(tree.iter_tops(), votes);
        let extra_cost_ms = goal.confirm_delay_ms.map_or(0.0, |confirm_delay_ms| {
            let leaves_end_ms = self.predict_confirm_leaves_end_ms(workload, &tree);
            let confirm_wait_ms = leaves_end_ms - certificate_ms - confirm_delay_ms;
            predict_proposer_delay_ms(workload, &tree, partial_count).max(confirm_wait_ms)
        });
        let score = self.compute_score(candidate, partial_count, certificate_ms, extra_cost_ms);
        let (positions, mut certificate_positions) = tree.into_parts();
        certificate_positions.truncate(partial_count);
        let plan = Plan {
            hop_ms: latency.hop_ms(),
            regions: latency.regions().clone(),
            positions,
            provers: workload.provers.clone(),
            certificate_positions,
            certificate_ms,
            ..Plan::default()
        };
        Some((score, plan))
    }

    /// The mergers of a vote round that have no leaf, and prove their early confirm leaf instead.
    fn list_early_confirmers<'b>(&self, workload: &'b Workload) -> &'b [NodeIndex] {
        if self.goal.confirm_delay_ms.is_some() { &workload.preferred_mergers } else { &[] }
    }

    /// The duration of the early confirm leaf of `host`, and the stake of its votes.
    fn predict_confirm_leaf(&self, workload: &Workload, host: NodeIndex) -> (f64, Stake) {
        let count = match workload.host_counts[host.to_usize()] {
            0 if workload.preferred_mergers.contains(&host) => self.votes.count_host_votes(host),
            count => count,
        };
        // A larger host sends the rest of its votes to other provers.
        let leaf_count = workload.provers.len() - workload.preferred_mergers.len();
        let leaf_size = count.min(workload.vote_count.div_ceil(leaf_count));
        (
            workload.cost.estimate_ms(make_leaf_shape(leaf_size)),
            self.votes.sum_stake(host, 0..count),
        )
    }

    /// When hosts with a quorum have proved their early confirm leaves, most of them after their last
    /// job in the vote round's `tree`. So a tree with few mergers can finalize sooner than a faster one.
    fn predict_confirm_leaves_end_ms(&self, workload: &Workload, tree: &TreeBuilder) -> f64 {
        if !self.goal.allows_early_leaves {
            return 0.0;
        }
        let mut start_times_ms = tree.idle_times_ms().to_vec();
        for host in self.list_early_confirmers(workload) {
            start_times_ms[host.to_usize()] = 0.0;
        }
        let mut leaves: Vec<(f64, Stake)> = ((0..).map(NodeIndex).zip(start_times_ms))
            .map(|(host, start_ms)| {
                let (duration_ms, stake) = self.predict_confirm_leaf(workload, host);
                (start_ms + duration_ms, stake)
            })
            .collect();
        leaves.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut total = Stake(0);
        let last_leaf = leaves.iter().find(|(_, stake)| {
            total = total + stake.0;
            self.votes.is_sufficient(total)
        });
        last_leaf.map_or(0.0, |(end_ms, _)| *end_ms)
    }
}

/// The proposer's leaf starts after its proposal job. This is the delay of a certificate of
/// `partial_count` top proofs, which then waits for that leaf or for one more top proof.
fn predict_proposer_delay_ms(workload: &Workload, tree: &TreeBuilder, partial_count: usize) -> f64 {
    let proposal_job_ms = workload.cost.estimate_ms(make_leaf_shape(1));
    let mut tops = tree.iter_tops().skip(partial_count - 1);
    match (tops.next(), tops.next()) {
        (Some(last), Some(next)) => proposal_job_ms.min(next.end_ms - last.end_ms),
        _ => proposal_job_ms,
    }
}
