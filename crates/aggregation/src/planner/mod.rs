//! The planner: a pure function from the validator set, a roster and the settings to the proof
//! trees of a slot.
//!
//! It selects the votes to prove ([`votes`]), tries several ways to cut them into leaves
//! ([`leaves`]), searches the fan-ins above each ([`search`]), and keeps the tree that is predicted
//! ([`timing`]) to reach a quorum first.

mod leaves;
mod search;
mod timing;
mod votes;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use slotfin_types::{
    ChainSpec, INTERVAL_MS, NodeIndex, PROOF_BYTES, RAW_VOTE_BYTES, Roster, SLOT_MS, hash_parts,
};
use ssz::Encode as _;

use self::{
    search::{Goal, TreeSearch},
    timing::Timing,
    votes::LiveVotes,
};
use crate::{
    AggregationConfig, Plan, Plans,
    job::{JobCost, make_parent_shape},
    lane::quantize_percent,
    plan::RootPlan,
    round::MAX_RAW_CONFIRM_VOTES,
};

/// The number of rosters whose plans are kept.
const CACHE_CAPACITY: usize = 4;
/// A prover whose largest leaf is smaller than this saves too few bytes to be worth a job.
const MIN_USEFUL_LEAF_SIZE: usize = 3 * PROOF_BYTES / (2 * RAW_VOTE_BYTES);
/// The most consecutive leaves of one round on one lane.
const MAX_LEAVES_PER_PROVER: usize = 3;
/// Bounds the timeouts that a proposer's roster can cause.
const MAX_HOP_MS: u16 = 200;
/// The end of the merge interval, after the slot's start.
const MERGE_DEADLINE_MS: f64 = 4.0 * INTERVAL_MS as f64;
/// A root that is predicted later than this gets a lane that the confirm round does not use.
const ROOT_TARGET_MS: f64 = MERGE_DEADLINE_MS - 500.0;

/// Derives plans from rosters, and caches the latest.
#[derive(Debug)]
pub struct Planner {
    spec: Arc<ChainSpec>,
    config: AggregationConfig,
    /// Normalized rosters with their plans, most recently used first.
    cache: VecDeque<(Roster, Plans)>,
}

impl Planner {
    /// A planner for the validators and the prover profile of `spec`.
    pub fn new(spec: Arc<ChainSpec>, config: AggregationConfig) -> Self {
        Self { spec, config, cache: VecDeque::new() }
    }

    /// The plans for `roster`. Nodes that it omits count as live, at the modelled speed.
    pub fn get_plans(&mut self, roster: &Roster) -> Plans {
        let roster = self.normalize_roster(roster);
        let cached_index = self.cache.iter().position(|(cached, _)| *cached == roster);
        let plans = match cached_index.and_then(|index| self.cache.remove(index)) {
            Some((_, plans)) => plans,
            None => self.plan_slot(&roster),
        };
        self.cache.push_front((roster, plans.clone()));
        self.cache.truncate(CACHE_CAPACITY);
        plans
    }

    pub(crate) fn find_cached_plans(&self, plan_id: u64) -> Option<&Plans> {
        self.cache.iter().map(|(_, plans)| plans).find(|plans| plans.vote.id == plan_id)
    }

    /// Rounds the measurements in `roster`, so that their noise does not change the plan.
    fn normalize_roster(&self, roster: &Roster) -> Roster {
        let percents = roster.job_time_percents.iter().copied().chain(std::iter::repeat(100));
        Roster {
            hop_ms: ((roster.hop_ms.min(MAX_HOP_MS) + 10) / 20 * 20).max(2),
            job_time_percents: percents
                .take(self.spec.membership.node_count())
                .map(|percent| if percent == 0 { 0 } else { quantize_percent(percent) })
                .collect(),
        }
    }

    fn compute_plan_id(&self, roster: &Roster) -> u64 {
        let config = &self.config;
        let settings = vec![
            config.vote_piece_limit as u64,
            config.confirm_piece_limit as u64,
            config.tree_shape as u64,
            config.link_mbit_s.get().into(),
            config.verifier_core_count.get().into(),
        ];
        let digest = hash_parts(&[&settings.as_ssz_bytes(), &roster.as_ssz_bytes()]);
        u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
    }

    fn plan_slot(&self, roster: &Roster) -> Plans {
        let votes = LiveVotes::new(&self.spec.membership, roster);
        let timing = Timing::new(self.spec.genesis.prover_profile, &self.config, roster);
        let raw_plan = Plan {
            hop_ms: roster.hop_ms.into(),
            certificate_ms: timing.predict_raw_certificate_ms(&votes),
            ..Plan::default()
        };
        let signing_delay_ms = raw_plan.get_signing_delay_ms() as f64;

        let vote_goal = Goal {
            piece_limit: self.config.vote_piece_limit,
            min_depth: 1,
            budget_ms: 3.0 * INTERVAL_MS as f64,
        };
        let mut vote = self
            .plan_round(roster, &votes, &timing, vote_goal)
            .filter(|plan| signing_delay_ms + plan.certificate_ms <= SLOT_MS as f64)
            .unwrap_or_else(|| raw_plan.clone());

        let confirm_start_ms = vote.certificate_ms + signing_delay_ms;
        let confirm_goal = Goal {
            piece_limit: self.config.confirm_piece_limit,
            min_depth: 0,
            budget_ms: SLOT_MS as f64 - signing_delay_ms - confirm_start_ms,
        };
        let is_raw_allowed = self.spec.membership.validator_count() <= MAX_RAW_CONFIRM_VOTES;
        let plan_confirm_round = |roster: &Roster, votes: &LiveVotes| {
            self.plan_round(roster, votes, &timing, confirm_goal)
                .filter(|plan| plan.certificate_ms <= confirm_goal.budget_ms || !is_raw_allowed)
        };
        let mut confirm = plan_confirm_round(roster, &votes).unwrap_or(raw_plan);

        if let Some(root_prover) = vote.provers.first().copied() {
            let lane_free_ms = confirm
                .find_last_job_end_ms(root_prover)
                .map_or(vote.certificate_ms, |end_ms| confirm_start_ms + end_ms);
            vote.root = self.plan_root(roster, &timing, &vote, lane_free_ms);
            let is_late = |root: &RootPlan| signing_delay_ms + root.verified_ms > ROOT_TARGET_MS;
            if vote.root.as_ref().is_none_or(is_late)
                && votes.is_dispensable(root_prover)
                && let Some(root) = self.plan_root(roster, &timing, &vote, vote.certificate_ms)
            {
                let mut others = roster.clone();
                others.job_time_percents[root_prover.to_usize()] = 0;
                let other_votes = LiveVotes::new(&self.spec.membership, &others);
                if let Some(plan) = plan_confirm_round(&others, &other_votes)
                    && plan.certificate_ms <= 1.02 * confirm.certificate_ms
                {
                    (confirm, vote.root) = (plan, Some(root));
                }
            }
        }
        let id = self.compute_plan_id(roster);
        Plans { vote: Arc::new(Plan { id, ..vote }), confirm: Arc::new(Plan { id, ..confirm }) }
    }

    /// The best tree for `goal`; `None` if the provers cannot prove a quorum.
    fn plan_round(
        &self,
        roster: &Roster,
        votes: &LiveVotes,
        timing: &Timing,
        goal: Goal,
    ) -> Option<Plan> {
        if goal.piece_limit == 0 {
            return None;
        }
        let membership = &self.spec.membership;
        let preferred_count = votes.count_preferred(self.config.tree_shape);
        let mut search = TreeSearch::new(votes, timing, goal);
        let percents: BTreeSet<u16> = roster.job_time_percents.iter().copied().collect();
        // Each pass uses the provers up to one job time, and plans as if all were that slow.
        for &job_time_percent in percents.range(1..) {
            let cost = JobCost { profile: self.spec.genesis.prover_profile, job_time_percent };
            let max_leaf_size = cost.find_max_leaf_size();
            if max_leaf_size < MIN_USEFUL_LEAF_SIZE {
                break;
            }
            let is_usable = |node: &NodeIndex| {
                (1..=job_time_percent).contains(&roster.job_time_percents[node.to_usize()])
            };
            let mut provers: Vec<_> = membership.iter_nodes().filter(is_usable).collect();
            provers.sort_by_key(|node| (membership.get_node_stake(*node), Reverse(*node)));
            let parallel_capacity = provers.len() * max_leaf_size;
            let leaves_per_prover = votes.count_required().div_ceil(parallel_capacity);
            if !(1..=MAX_LEAVES_PER_PROVER).contains(&leaves_per_prover) {
                continue;
            }
            let host_counts =
                votes.count_by_host(preferred_count.min(leaves_per_prover * parallel_capacity));
            for layout in leaves::list_layouts(&host_counts, &provers, max_leaf_size) {
                search.try_layout(cost, &provers, layout);
            }
        }
        search.into_best_plan()
    }

    /// The root merge of `vote` that starts at `start_ms`; `None` if it cannot end in the slot.
    fn plan_root(
        &self,
        roster: &Roster,
        timing: &Timing,
        vote: &Plan,
        start_ms: f64,
    ) -> Option<RootPlan> {
        let job_time_percent = roster.job_time_percents[vote.provers.first()?.to_usize()];
        let cost = JobCost { profile: self.spec.genesis.prover_profile, job_time_percent };
        let tops = vote.certificate_positions.iter().map(|index| vote.positions[*index].shape);
        let jobs = cost.schedule_root(tops.map(make_parent_shape))?;
        let Some(last_job) = jobs.last() else {
            return Some(RootPlan { jobs, start_ms, verified_ms: vote.certificate_ms });
        };
        let end_ms = start_ms + jobs.iter().map(|job| job.duration_ms).sum::<f64>();
        let verified_ms = end_ms + timing.predict_publication_ms(last_job.shape.depth);
        (vote.get_signing_delay_ms() as f64 + end_ms <= SLOT_MS as f64).then_some(RootPlan {
            jobs,
            start_ms,
            verified_ms,
        })
    }
}
