//! A branch-and-bound search over the merge levels above a layout of leaves.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use slotfin_types::NodeIndex;

use super::{latency::LatencyModel, leaves::Leaf, votes::LiveVotes};
use crate::{
    Plan,
    job::{JobCost, MAX_CHILDREN, combine_shapes, make_leaf_shape, make_parent_shape},
    plan::{PlannedInput, Position, Route, Source},
};

/// The time that one partial fewer is worth: every node downloads and verifies each partial.
const PARTIAL_COST_MS: f64 = 15.0;
/// The time that it is worth for every leaf to depend on its own host alone.
const REMOTE_VOTES_COST_MS: f64 = 30.0;

/// What a round's tree should achieve. Among trees that achieve the same, the fastest wins.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    /// The smallest depth of a proof in the certificate. This has priority over `partial_limit`.
    pub min_depth: u8,
    pub partial_limit: usize,
    /// The time to a certificate beyond which `partial_limit` is not worth keeping.
    pub budget_ms: f64,
    /// The time to a certificate beyond which `min_depth` is not worth keeping either.
    pub deadline_ms: f64,
}

/// Lower is better; the fields are in descending order of priority.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Score {
    is_late: bool,
    is_too_shallow: bool,
    is_over_limit: bool,
    cost_ms: f64,
}

/// The end of the last planned job on each lane that has one.
type LaneEnds = BTreeMap<NodeIndex, f64>;

pub(super) struct TreeSearch<'a> {
    votes: &'a LiveVotes<'a>,
    latency: &'a LatencyModel,
    goal: Goal,
    /// The tree under construction.
    positions: Vec<Position>,
    has_remote_votes: bool,
    best: Option<(Score, Plan)>,
}

impl<'a> TreeSearch<'a> {
    pub fn new(votes: &'a LiveVotes<'a>, latency: &'a LatencyModel, goal: Goal) -> Self {
        Self { votes, latency, goal, positions: Vec::new(), has_remote_votes: false, best: None }
    }

    /// Evaluates the trees whose leaves are `layout`.
    pub fn try_layout(&mut self, cost: JobCost, provers: &[NodeIndex], layout: Vec<Leaf>) {
        self.has_remote_votes =
            layout.iter().any(|leaf| leaf.segments.iter().any(|(host, _)| *host != leaf.node));
        let mut lane_ends = LaneEnds::new();
        self.positions =
            layout.into_iter().map(|leaf| self.place_leaf(cost, leaf, &mut lane_ends)).collect();
        self.search_levels(cost, provers, 0, &lane_ends);
    }

    pub fn into_best_plan(self) -> Option<Plan> {
        let (_, mut plan) = self.best?;
        let links: Vec<(usize, Route)> = plan
            .iter_sources()
            .filter_map(|(route, source)| match source {
                Source::Child(child_index) => Some((*child_index, route)),
                Source::Votes { .. } => None,
            })
            .collect();
        for (child_index, route) in links {
            plan.positions[child_index].parent = Some(route);
        }
        Some(plan)
    }

    /// Evaluates the tree whose top level starts at `first_top_index`, and all trees above it.
    fn search_levels(
        &mut self,
        cost: JobCost,
        provers: &[NodeIndex],
        first_top_index: usize,
        lane_ends: &LaneEnds,
    ) {
        let position_count = self.positions.len();
        let mut tops: Vec<usize> = (first_top_index..position_count).collect();
        tops.sort_by_key(|index| {
            let top = &self.positions[*index];
            (top.end_ms as u64, Reverse(top.stake))
        });
        let earliest_end_ms = self.positions[tops[0]].end_ms;
        let bound = Score {
            is_late: earliest_end_ms > self.goal.deadline_ms,
            is_too_shallow: false,
            is_over_limit: earliest_end_ms > self.goal.budget_ms,
            cost_ms: earliest_end_ms,
        };
        if !self.is_improvement(bound) {
            return;
        }
        self.evaluate_tree(provers, &tops);
        let merge_counts: BTreeSet<usize> = (2..=MAX_CHILDREN)
            .flat_map(|fan_in| [tops.len() / fan_in, tops.len().div_ceil(fan_in)])
            .collect();
        for &merge_count in merge_counts.range(1..tops.len()).rev() {
            if let Some(lane_ends) = self.push_level(cost, &tops, merge_count, lane_ends) {
                self.search_levels(cost, provers, position_count, &lane_ends);
            }
            self.positions.truncate(position_count);
        }
    }

    fn is_improvement(&self, score: Score) -> bool {
        self.best.as_ref().is_none_or(|(best_score, _)| score < *best_score)
    }

    fn evaluate_tree(&mut self, provers: &[NodeIndex], tops: &[usize]) {
        let top_positions = tops.iter().map(|index| &self.positions[*index]);
        let (partial_count, certificate_ms) =
            self.latency.predict_certificate(top_positions, self.votes);
        let score = Score {
            is_late: certificate_ms > self.goal.deadline_ms,
            is_too_shallow: self.positions[tops[0]].shape.depth < self.goal.min_depth,
            is_over_limit: partial_count > self.goal.partial_limit
                || certificate_ms > self.goal.budget_ms,
            cost_ms: certificate_ms
                + PARTIAL_COST_MS * partial_count as f64
                + REMOTE_VOTES_COST_MS * f64::from(self.has_remote_votes),
        };
        if self.is_improvement(score) {
            let plan = Plan {
                hop_ms: self.latency.hop_ms as u64,
                positions: self.positions.clone(),
                provers: provers.to_vec(),
                certificate_positions: tops[..partial_count].to_vec(),
                certificate_ms,
                ..Plan::default()
            };
            self.best = Some((score, plan));
        }
    }

    /// Appends `merge_count` merges over `tops`; the earliest tops form the larger groups. `None`
    /// if a job exceeds the limit.
    fn push_level(
        &mut self,
        cost: JobCost,
        mut tops: &[usize],
        merge_count: usize,
        lane_ends: &LaneEnds,
    ) -> Option<LaneEnds> {
        // Only the provers of this level are candidates for the next one.
        let mut level_ends = LaneEnds::new();
        for remaining_count in (1..=merge_count).rev() {
            let children = tops.split_off(..tops.len().div_ceil(remaining_count))?;
            let get_lane_end = |node| *level_ends.get(&node).unwrap_or(&lane_ends[&node]);
            let merge = self.place_merge(cost, children, get_lane_end)?;
            level_ends.insert(merge.node, merge.end_ms);
            self.positions.push(merge);
        }
        Some(level_ends)
    }

    fn place_leaf(&self, cost: JobCost, leaf: Leaf, lane_ends: &mut LaneEnds) -> Position {
        let Leaf { node, segments, vote_count } = leaf;
        let remote_segments = segments.iter().filter(|(host, _)| *host != node);
        let remote_count = remote_segments.map(|(_, ranks)| ranks.len()).sum();
        let delivery_ms = self.latency.predict_vote_delivery_ms(remote_count);
        let (stakes, inputs): (Vec<_>, Vec<_>) = segments
            .into_iter()
            .map(|(host, ranks)| {
                let stake = self.votes.sum_stake(host, ranks.clone());
                let arrival_ms = if host == node { 0.0 } else { delivery_ms };
                (stake, PlannedInput { source: Source::Votes { host, ranks, stake }, arrival_ms })
            })
            .unzip();
        let shape = make_leaf_shape(vote_count);
        let lane_end_ms = lane_ends.entry(node).or_default();
        let start_ms = inputs.iter().map(|input| input.arrival_ms).fold(*lane_end_ms, f64::max);
        let end_ms = start_ms + cost.estimate_ms(shape);
        *lane_end_ms = end_ms;
        let stake = stakes.into_iter().sum();
        Position { node, backup: None, parent: None, inputs, shape, stake, start_ms, end_ms }
    }

    /// Places a merge on the prover of its last child, whose proof then needs no hop and no
    /// verification. The prover of another child, which has no further job, is the backup.
    fn place_merge(
        &self,
        cost: JobCost,
        child_indexes: &[usize],
        get_lane_end: impl Fn(NodeIndex) -> f64,
    ) -> Option<Position> {
        let children = child_indexes.iter().map(|index| &self.positions[*index]);
        let shape = children
            .clone()
            .map(|child| make_parent_shape(child.shape))
            .reduce(combine_shapes)
            .filter(|shape| shape.children > 1 && cost.is_within_limit(*shape))?;
        let last_end_ms = children.clone().map(|child| child.end_ms).fold(0.0, f64::max);
        let mut nodes = children.clone().rev().map(|child| child.node);
        let node = nodes.clone().min_by_key(|node| get_lane_end(*node).max(last_end_ms) as u64)?;
        let remote_count = nodes.clone().filter(|other| *other != node).count();
        let delivery_ms = self.latency.predict_proof_delivery_ms(remote_count, shape.depth - 1);
        let inputs: Vec<_> = std::iter::zip(child_indexes, children.clone())
            .map(|(index, child)| PlannedInput {
                source: Source::Child(*index),
                arrival_ms: child.end_ms + if child.node == node { 0.0 } else { delivery_ms },
            })
            .collect();
        let start_ms =
            inputs.iter().map(|input| input.arrival_ms).fold(get_lane_end(node), f64::max);
        Some(Position {
            node,
            backup: nodes.find(|other| *other != node),
            parent: None,
            inputs,
            shape,
            stake: children.map(|child| child.stake).sum(),
            start_ms,
            end_ms: start_ms + cost.estimate_ms(shape),
        })
    }
}
