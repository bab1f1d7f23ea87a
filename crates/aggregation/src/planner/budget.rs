//! Fits a slot's plans onto the uplinks: it keeps slow nodes off the path to a quorum, and takes
//! the first step of [`Shedding`] that leaves most of the typical link to payments and catch-up.

use std::sync::Arc;

use slotfin_types::{
    ChainSpec, NodeIndex, PROOF_BYTES, Pacing, RAW_VOTE_BYTES, Roster, Shedding, Stake, Timing,
    Uplinks,
};

use super::{
    slot::SlotPlanner,
    votes::{LiveVotes, RankedVotes},
};
use crate::{
    AggregationConfig, Plan, Plans,
    job::{JobCost, make_leaf_shape},
    plan::{Output, PlannedInput, Position, Source},
};

/// The share of the typical link that votes and proofs may take.
const UPLOAD_BUDGET_PERCENT: usize = 30;
/// The limits on a certificate's proofs that are tried in turn, down to a root proof.
const PIECE_LIMITS: [usize; 6] = [16, 8, 6, 4, 3, 1];

/// The plans of a vote round and of its confirm round.
type Rounds = (Plan, Plan);

pub(super) struct BudgetPlanner<'a> {
    spec: &'a ChainSpec,
    config: &'a AggregationConfig,
    votes: &'a RankedVotes,
    roster: &'a Roster,
    uplinks: Uplinks,
    /// The slow nodes without which the live nodes are a quorum. Their votes are the reserve, so no
    /// claim of theirs delays the others.
    reserve_hosts: Vec<NodeIndex>,
    /// `roster` without `reserve_hosts`.
    tree_roster: Roster,
}

impl<'a> BudgetPlanner<'a> {
    pub fn new(
        spec: &'a ChainSpec,
        config: &'a AggregationConfig,
        votes: &'a RankedVotes,
        roster: &'a Roster,
    ) -> Self {
        let membership = &spec.membership;
        let uplinks = Uplinks::new(membership, &roster.upload_mbit_s);
        let mut reserve_hosts = Vec::from_iter(
            membership.iter_nodes().filter(|node| roster.job_time_percents[node.to_usize()] > 0),
        );
        let mut stake: Stake =
            reserve_hosts.iter().map(|node| membership.get_node_stake(*node)).sum();
        reserve_hosts.retain(|node| uplinks.is_slow(*node));
        reserve_hosts.sort_by_key(|node| uplinks.get_mbit_s(*node));
        let mut tree_roster = roster.clone();
        reserve_hosts.retain(|node| {
            let remaining_stake = stake - membership.get_node_stake(*node).0;
            let is_dispensable = membership.is_quorum(remaining_stake);
            if is_dispensable {
                (stake, tree_roster.job_time_percents[node.to_usize()]) = (remaining_stake, 0);
            }
            is_dispensable
        });
        Self { spec, config, votes, roster, uplinks, reserve_hosts, tree_roster }
    }

    pub fn plan_slot(&self, id: u64) -> Plans {
        let (shedding, rounds) = self.choose_rounds();
        let upload_bytes = self.predict_upload_bytes(&rounds);
        let proof_transfer_ms = u64::from(self.uplinks.are_limited())
            * self.uplinks.predict_transfer_ms(PROOF_BYTES) as u64;
        let [vote, confirm] = [rounds.0, rounds.1].map(|mut plan| {
            self.add_reserve_leaves(&mut plan);
            let max_delegated_votes = self.count_max_delegated_votes(&plan);
            let percents = self.roster.job_time_percents.iter().enumerate();
            let omitted_nodes =
                percents.filter(|(_, percent)| **percent == 0).map(|(index, _)| index).collect();
            Arc::new(Plan { id, proof_transfer_ms, max_delegated_votes, omitted_nodes, ..plan })
        });
        Plans { vote, confirm, shedding, upload_bytes }
    }

    fn choose_rounds(&self) -> (Shedding, Rounds) {
        let planner = SlotPlanner::new(self.spec, self.config, self.votes, &self.tree_roster);
        let fastest = planner.plan_slot();
        if !self.uplinks.are_limited() {
            return (Shedding::None, fastest);
        }
        let budget_bytes = usize::from(self.uplinks.typical_mbit_s())
            * 125
            * self.spec.clock.timing.slot_ms() as usize
            * UPLOAD_BUDGET_PERCENT
            / 100;
        let is_affordable = |rounds: &Rounds| {
            self.is_confirm_timely(rounds) && self.predict_upload_bytes(rounds) <= budget_bytes
        };
        if is_affordable(&fastest) {
            return (Shedding::None, fastest);
        }
        let raw_rounds = (planner.raw_plan().clone(), planner.raw_plan().clone());
        let mut candidates = vec![fastest];
        for limit in PIECE_LIMITS {
            let (vote, confirm) = &candidates[candidates.len() - 1];
            if limit >= vote.get_partial_count().max(confirm.get_partial_count())
                && !vote.positions.is_empty()
            {
                continue;
            }
            let rounds = self.plan_with_limit(limit);
            if is_affordable(&rounds) {
                return (Shedding::FewerProofs, rounds);
            }
            candidates.push(rounds);
        }
        if is_affordable(&raw_rounds) {
            return (Shedding::FewerProofs, raw_rounds);
        }

        // A vote round must end in time, then fit the budget, then leave an interval of slack, and
        // last fit its half of the budget. Finality comes first, and payments get what remains.
        let no_round = Plan { is_shed: true, ..raw_rounds.1.clone() };
        let timing = self.spec.clock.timing;
        let rounds = (candidates.into_iter().chain([raw_rounds]))
            .map(|(vote, _)| (Plan { root: None, ..vote }, no_round.clone()))
            .min_by_key(|rounds| {
                let justified_ms = rounds.0.get_signing_delay_ms() + rounds.0.certificate_ms as u64;
                let upload_bytes = self.predict_upload_bytes(rounds);
                (
                    justified_ms.max(timing.max_justification_offset_ms()),
                    upload_bytes.max(budget_bytes),
                    justified_ms.max(timing.merge_deadline_ms()),
                    upload_bytes.max(budget_bytes / 2),
                )
            })
            .unwrap_or_default();
        let is_root_only = rounds.0.iter_tops().count() == 1;
        (if is_root_only { Shedding::RootOnly } else { Shedding::NoConfirmRound }, rounds)
    }

    fn plan_with_limit(&self, piece_limit: usize) -> Rounds {
        let confirm_piece_limit = piece_limit.min(self.config.confirm_piece_limit);
        let config = AggregationConfig { confirm_piece_limit, ..self.config.clone() };
        SlotPlanner::new(self.spec, &config, self.votes, &self.tree_roster)
            .plan_rounds(piece_limit.min(config.vote_piece_limit))
    }

    /// Whether the confirm round leaves the links before the next slot's leaves need them.
    fn is_confirm_timely(&self, (vote, confirm): &Rounds) -> bool {
        let finalized_ms =
            2 * vote.get_signing_delay_ms() + (vote.certificate_ms + confirm.certificate_ms) as u64;
        !confirm.is_shed
            && finalized_ms <= self.spec.clock.timing.slot_ms() + Timing::MAX_CONFIRM_OVERRUN_MS
    }

    /// What the mean node that is not slow uploads in a slot. Relay trees spread it evenly.
    fn predict_upload_bytes(&self, (vote, confirm): &Rounds) -> usize {
        let membership = &self.spec.membership;
        let is_live = |node: &NodeIndex| self.roster.job_time_percents[node.to_usize()] > 0;
        let live_nodes = Vec::from_iter(membership.iter_nodes().filter(is_live));
        let (mut submitted_bytes, mut broadcast_bytes) = (0, 0);
        for plan in [vote, confirm].into_iter().filter(|plan| !plan.is_shed) {
            for (route, source) in plan.iter_sources() {
                submitted_bytes += match source {
                    _ if plan.get_sender(source) == plan.positions[route.position_index].node => 0,
                    Source::Votes { ranks, .. } => ranks.len() * RAW_VOTE_BYTES,
                    Source::Child(_) => PROOF_BYTES,
                };
            }
            let has_root_job = plan.root.as_ref().is_some_and(|root| !root.jobs.is_empty());
            broadcast_bytes += (plan.iter_tops().count() + usize::from(has_root_job)) * PROOF_BYTES;
            if plan.positions.is_empty() {
                let counts = live_nodes.iter().map(|node| membership.get_validators(*node).len());
                broadcast_bytes += counts.sum::<usize>() * RAW_VOTE_BYTES;
            }
        }
        let sender_count = live_nodes.iter().filter(|node| !self.uplinks.is_slow(**node)).count();
        (submitted_bytes + broadcast_bytes * live_nodes.len().saturating_sub(1))
            / sender_count.max(1)
    }

    fn count_max_delegated_votes(&self, plan: &Plan) -> usize {
        let mut vote_counts = vec![0; self.spec.membership.node_count()];
        for (route, source) in plan.iter_sources() {
            if let Source::Votes { host, ranks, .. } = source
                && *host != plan.positions[route.position_index].node
            {
                vote_counts[host.to_usize()] += ranks.len();
            }
        }
        vote_counts.into_iter().max().unwrap_or(0)
    }

    /// Has each reserve host prove its own votes where that shrinks them, so that they cross its
    /// link in time if the quorum needs them.
    fn add_reserve_leaves(&self, plan: &mut Plan) {
        if plan.positions.is_empty() || self.reserve_hosts.is_empty() {
            return;
        }
        let membership = &self.spec.membership;
        let votes = LiveVotes::new(membership, self.votes, self.roster);
        // The other half of the slot is for the other round.
        let max_end_ms = self.spec.clock.timing.slot_ms() as f64 / 2.0;
        for &host in &self.reserve_hosts {
            let job_time_percent = self.roster.job_time_percents[host.to_usize()];
            let cost = JobCost { job_time_percent, ..JobCost::from_spec(self.spec) };
            let (vote_count, leaf_size) =
                (membership.get_validators(host).len(), cost.find_max_leaf_size());
            let (mut ranks, mut start_ms) = (0..0, 0.0);
            loop {
                ranks = ranks.end..vote_count.min(ranks.end + leaf_size);
                let shape = make_leaf_shape(ranks.len());
                let end_ms = start_ms + cost.estimate_ms(shape);
                if ranks.len() * RAW_VOTE_BYTES <= PROOF_BYTES || end_ms > max_end_ms {
                    break;
                }
                let stake = votes.sum_stake(host, ranks.clone());
                let source = Source::Votes { host, ranks: ranks.clone(), stake };
                plan.positions.push(Position {
                    node: host,
                    backup: None,
                    output: Output::Reserve,
                    inputs: vec![PlannedInput { source, arrival_ms: 0.0 }],
                    shape,
                    stake,
                    is_early: self.config.pacing == Pacing::Eager,
                    start_ms,
                    end_ms,
                });
                start_ms = end_ms;
            }
        }
    }
}
