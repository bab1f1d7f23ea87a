//! Fits the vote round, the confirm round and the root merge of one slot onto the provers' lanes.

use std::{cmp::Reverse, collections::BTreeSet};

use slotfin_types::{ChainSpec, NodeIndex, PROOF_BYTES, RAW_VOTE_BYTES, Roster, Timing};

use super::{
    latency::LatencyModel,
    leaves,
    search::{Goal, TreeSearch},
    votes::LiveVotes,
};
use crate::{
    AggregationConfig, Plan,
    job::{JobCost, make_parent_shape},
    plan::RootPlan,
    round::MAX_RAW_FALLBACK_VOTES,
};

/// A prover whose largest leaf is smaller than this saves too few bytes to be worth a job.
const MIN_USEFUL_LEAF_SIZE: usize = 3 * PROOF_BYTES / (2 * RAW_VOTE_BYTES);
/// The delay of the vote round's certificate that a timely root is worth.
const MAX_ROOT_PENALTY_MS: f64 = 80.0;

/// When a plan has its root proof, best first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum RootTiming {
    WithSlack,
    ByDeadline,
    InSlot,
    Absent,
}

/// The inputs from which the trees of one slot are derived.
pub(super) struct SlotPlanner<'a> {
    spec: &'a ChainSpec,
    config: &'a AggregationConfig,
    roster: &'a Roster,
    votes: LiveVotes<'a>,
    latency: LatencyModel,
    timing: Timing,
    /// The plan without positions, in which every host broadcasts its votes.
    raw_plan: Plan,
    signing_delay_ms: f64,
}

impl<'a> SlotPlanner<'a> {
    pub fn new(spec: &'a ChainSpec, config: &'a AggregationConfig, roster: &'a Roster) -> Self {
        let votes = LiveVotes::new(&spec.membership, roster);
        let latency = LatencyModel::new(spec.genesis.prover_profile, config, roster);
        let raw_plan = Plan {
            hop_ms: roster.hop_ms.into(),
            certificate_ms: latency.predict_raw_certificate_ms(&votes),
            ..Plan::default()
        };
        let signing_delay_ms = raw_plan.get_signing_delay_ms() as f64;
        Self {
            spec,
            config,
            roster,
            votes,
            latency,
            timing: spec.clock.timing,
            raw_plan,
            signing_delay_ms,
        }
    }

    /// The trees of the vote round and the confirm round. More partials justify sooner but take
    /// longer to merge, so a late root is traded against fewer partials.
    pub fn plan_slot(&self) -> (Plan, Plan) {
        let mut best = self.plan_rounds(self.config.vote_piece_limit);
        let max_certificate_ms = best.0.certificate_ms + MAX_ROOT_PENALTY_MS;
        let mut partial_count = best.0.get_partial_count();
        while partial_count > 1 && self.classify_root(&best.0) != RootTiming::WithSlack {
            let plans = self.plan_rounds(partial_count - 1);
            if plans.0.get_partial_count() >= partial_count
                || plans.0.certificate_ms > max_certificate_ms
            {
                break;
            }
            partial_count = plans.0.get_partial_count();
            best = std::cmp::min_by_key(best, plans, |(vote, _)| self.classify_root(vote));
        }
        best
    }

    fn classify_root(&self, vote: &Plan) -> RootTiming {
        match vote.root.as_ref().map(|root| self.signing_delay_ms + root.verified_ms) {
            Some(time_ms) if time_ms <= self.timing.root_target_ms() as f64 => {
                RootTiming::WithSlack
            }
            Some(time_ms) if time_ms <= self.timing.merge_deadline_ms() as f64 => {
                RootTiming::ByDeadline
            }
            Some(_) => RootTiming::InSlot,
            None => RootTiming::Absent,
        }
    }

    /// The best tree for the vote round, even if it misses the deadline.
    pub fn plan_vote_tree(&self, partial_limit: usize) -> Option<Plan> {
        self.plan_round(Goal {
            partial_limit,
            min_depth: 1,
            budget_ms: 3.0 * self.timing.interval_ms() as f64,
            deadline_ms: self.timing.merge_deadline_ms() as f64 - self.signing_delay_ms,
        })
    }

    /// The tree of a confirm round that starts at `start_ms`; `None` if raw votes serve better.
    fn plan_confirm_tree(&self, start_ms: f64) -> Option<Plan> {
        let budget_ms = self.timing.slot_ms() as f64 - self.signing_delay_ms - start_ms;
        let is_raw_allowed = self.spec.membership.validator_count() <= MAX_RAW_FALLBACK_VOTES;
        let deadline_ms = if is_raw_allowed { budget_ms } else { f64::INFINITY };
        let partial_limit = self.config.confirm_piece_limit;
        self.plan_round(Goal { partial_limit, min_depth: 0, budget_ms, deadline_ms })
            .filter(|plan| plan.certificate_ms <= deadline_ms)
    }

    fn plan_rounds(&self, vote_piece_limit: usize) -> (Plan, Plan) {
        let max_certificate_ms = self
            .raw_plan
            .certificate_ms
            .max(self.timing.merge_deadline_ms() as f64 - self.signing_delay_ms);
        let mut vote = self
            .plan_vote_tree(vote_piece_limit)
            .filter(|plan| plan.certificate_ms <= max_certificate_ms)
            .unwrap_or_else(|| self.raw_plan.clone());
        let confirm_start_ms = vote.certificate_ms + self.signing_delay_ms;
        let mut confirm =
            self.plan_confirm_tree(confirm_start_ms).unwrap_or_else(|| self.raw_plan.clone());
        let Some(root_prover) = vote.provers.first().copied() else { return (vote, confirm) };
        let lane_free_ms = confirm
            .find_last_job_end_ms(root_prover)
            .map_or(vote.certificate_ms, |end_ms| confirm_start_ms + end_ms);
        vote.root = self.plan_root(&vote, lane_free_ms);

        // The root starts sooner if the confirm round can do without its prover.
        if self.classify_root(&vote) != RootTiming::WithSlack
            && self.votes.is_dispensable(root_prover)
            && let Some(root) = self.plan_root(&vote, vote.certificate_ms)
        {
            let mut others = self.roster.clone();
            others.job_time_percents[root_prover.to_usize()] = 0;
            let planner = SlotPlanner::new(self.spec, self.config, &others);
            if let Some(plan) = planner.plan_confirm_tree(confirm_start_ms)
                && plan.certificate_ms <= 1.02 * confirm.certificate_ms
            {
                (confirm, vote.root) = (plan, Some(root));
            }
        }
        (vote, confirm)
    }

    /// The best tree for `goal`; `None` if the provers cannot prove a quorum.
    fn plan_round(&self, goal: Goal) -> Option<Plan> {
        let Self { roster, votes, latency, .. } = self;
        let required_count = votes.count_required();
        if goal.partial_limit == 0 || required_count == 0 {
            return None;
        }
        let membership = &self.spec.membership;
        let preferred_count = votes.count_preferred(self.config.tree_shape);
        let mut search = TreeSearch::new(votes, latency, goal);
        let percents: BTreeSet<u16> = roster.job_time_percents.iter().copied().collect();
        // Each pass uses the provers up to one job time, and plans as if all were that slow.
        for &job_time_percent in percents.range(1..) {
            let cost = JobCost { job_time_percent, ..JobCost::from_spec(self.spec) };
            let max_leaf_size = cost.find_max_leaf_size();
            if max_leaf_size < MIN_USEFUL_LEAF_SIZE {
                break;
            }
            let is_usable = |node: &NodeIndex| {
                (1..=job_time_percent).contains(&roster.job_time_percents[node.to_usize()])
            };
            let mut provers: Vec<_> = membership.iter_nodes().filter(is_usable).collect();
            provers.sort_by_key(|node| (membership.get_node_stake(*node), Reverse(*node)));
            // A lane runs several leaves in turn only if the quorum needs that.
            let capacity = required_count.next_multiple_of(provers.len() * max_leaf_size);

            let host_counts = votes.count_by_host(preferred_count.min(capacity));
            for layout in leaves::list_layouts(&host_counts, &provers, max_leaf_size) {
                search.try_layout(cost, &provers, layout);
            }
        }
        search.into_best_plan()
    }

    /// The root merge of `vote` that starts at `start_ms`; `None` if it cannot end in the slot.
    fn plan_root(&self, vote: &Plan, start_ms: f64) -> Option<RootPlan> {
        let job_time_percent = self.roster.job_time_percents[vote.provers.first()?.to_usize()];
        let cost = JobCost { job_time_percent, ..JobCost::from_spec(self.spec) };
        let tops = vote.certificate_positions.iter().map(|index| vote.positions[*index].shape);
        let jobs = cost.schedule_root(tops.map(make_parent_shape))?;
        let Some(last_job) = jobs.last() else {
            return Some(RootPlan { jobs, start_ms, verified_ms: vote.certificate_ms });
        };
        let end_ms = start_ms + jobs.iter().map(|job| job.duration_ms).sum::<f64>();
        let verified_ms = end_ms + self.latency.predict_publication_ms(last_job.shape.depth);
        (self.signing_delay_ms + end_ms <= self.timing.slot_ms() as f64).then_some(RootPlan {
            jobs,
            start_ms,
            verified_ms,
        })
    }
}
