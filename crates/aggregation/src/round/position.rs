//! The receiver's side of the tree (R11). A node that receives an input takes the position: it
//! collects the live inputs, proves once, and forwards whatever it could not merge.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use slotfin_types::{
    Bitfield, Interval, JobShape, Pacing, PartialCertificate, Round, Stake, UnixMs, ValidatorIndex,
    Verified, Vote,
};

use super::{RoundState, UnroutedInput, submission::Destination};
use crate::{
    JobClass, Plan, Planner, TaskResult,
    context::Context,
    job::{JobCost, combine_shapes},
    lane::{Admission, Lane},
    plan::{PlannedInput, Route},
};

/// The most jobs of one round for positions in which the plan gives this node no part. This
/// bounds the proving work that peers can cause.
const MAX_BACKUP_JOBS: usize = 2;

enum Phase {
    Collecting,
    /// `inputs` are the job's inputs, until they are forwarded because it overran.
    Proving {
        task_id: u64,
        inputs: Vec<Verified<PartialCertificate>>,
    },
    /// The position has sent its output, and passes on late inputs.
    Forwarding,
}

/// A position that this node took.
pub(super) struct HeldPosition {
    plan: Arc<Plan>,
    index: usize,
    phase: Phase,
    /// Partials that are neither in the job nor forwarded.
    pieces: Vec<Verified<PartialCertificate>>,
    /// The indexes of the planned inputs that have arrived.
    complete_inputs: Bitfield,
    /// The time at which the position stops waiting for inputs.
    latest_start: UnixMs,
}

impl HeldPosition {
    pub fn is_collecting(&self) -> bool {
        matches!(self.phase, Phase::Collecting)
    }

    pub fn is_proving(&self) -> bool {
        matches!(self.phase, Phase::Proving { .. })
    }

    pub fn has_job_input(&self, partial: &Verified<PartialCertificate>) -> bool {
        matches!(&self.phase, Phase::Proving { inputs, .. } if inputs.contains(partial))
    }

    /// Whether to stop collecting, given that the job must start by `latest_start`.
    fn poll_ready(&self, context: &mut Context, round: Round, latest_start: UnixMs) -> bool {
        let position = &self.plan.positions[self.index];
        if context.config.pacing == Pacing::Interval {
            let interval = match position.shape.depth {
                _ if round.is_confirm() => Interval::Confirm,
                0 => Interval::Aggregate,
                _ => Interval::Merge,
            };
            let start_time = context.spec.clock.get_interval_start(round.to_slot(), interval);
            if !context.poll_deadline(start_time) {
                return false;
            }
        }
        let has_all_live_inputs = position.inputs.iter().enumerate().all(|(index, input)| {
            self.complete_inputs.contains(index)
                || !self.plan.has_host(&input.source, &|host| context.is_live(host))
        });
        has_all_live_inputs || context.poll_deadline(self.latest_start.min(latest_start))
    }

    /// The indexes and the shape of the job's inputs: as many partials of the message with the most
    /// stake as fit into one job.
    fn select_inputs(&self, context: &Context) -> (Bitfield, JobShape) {
        let cost = JobCost::from_profile(context.spec.genesis.prover_profile);
        let mut message_stakes = BTreeMap::<Vote, Stake>::new();
        let mut ranked = Vec::new();
        for (index, partial) in self.pieces.iter().enumerate() {
            let stake = context.spec.membership.sum_validator_stake(&partial.signers);
            let total = message_stakes.entry(partial.vote).or_default();
            *total = *total + stake.0;
            ranked.push((Reverse((partial.get_depth().is_some(), stake)), index));
        }
        ranked.sort();
        let best_vote = message_stakes.iter().max_by_key(|(_, stake)| **stake).map(|best| *best.0);
        let (mut indexes, mut signers) = (Bitfield::default(), Bitfield::default());
        let mut shape = JobShape::default();
        for (_, index) in ranked {
            let partial = &*self.pieces[index];
            let larger_shape = combine_shapes(shape, JobShape::from_inputs([partial]));
            if Some(partial.vote) == best_vote
                && cost.is_within_limit(larger_shape)
                && !partial.signers.is_subset(&signers)
            {
                shape = larger_shape;
                signers.insert_all(&partial.signers);
                indexes.insert(index);
            }
        }
        (indexes, shape)
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        round: Round,
        indexes: &Bitfield,
    ) {
        let mut inputs = Vec::new();
        for (index, partial) in std::mem::take(&mut self.pieces).into_iter().enumerate() {
            if indexes.contains(index) { &mut inputs } else { &mut self.pieces }.push(partial);
        }
        let class = if round.is_confirm() { JobClass::ConfirmRound } else { JobClass::VoteRound };
        let task_id = lane.start_job(context, round, class, inputs.clone());
        self.phase = Phase::Proving { task_id, inputs };
    }
}

impl UnroutedInput {
    /// The addressed input of `plan`, if the partial's signers can belong to it.
    fn find_destination(&self, context: &Context, plan: &Arc<Plan>) -> Option<Destination> {
        let route = Route {
            position_index: self.address.position_index as usize,
            input_index: self.address.input_index as usize,
        };
        let signer = ValidatorIndex(self.partial.signers.iter().next()? as u32);
        let signer_host = context.spec.membership.get_host(signer)?;
        plan.has_host(&plan.get_input(route)?.source, &|host| host == signer_host)
            .then(|| Destination { plan: plan.clone(), route, is_last: self.address.is_last })
    }
}

impl RoundState {
    /// Moves verified inputs to their positions. An input whose plan stays unknown is broadcast.
    pub(super) fn route_inputs(&mut self, context: &mut Context, planner: &Planner) {
        for input in std::mem::take(&mut self.unrouted_inputs) {
            if let Some(plans) = planner.find_cached_plans(input.address.plan_id) {
                match input.find_destination(context, plans.get_plan(self.round)) {
                    Some(destination) => self.add_input(context, &destination, input.partial),
                    None => context.counters.refused_packet_count += 1,
                }
            } else if context.poll_deadline(input.arrival_time + self.plan.get_input_timeout_ms()) {
                if self.admit_forwarding(context, &input.partial) {
                    self.broadcast_unless_covered(context, input.partial);
                }
            } else {
                self.unrouted_inputs.push(input);
            }
        }
    }

    fn broadcast_unless_covered(
        &mut self,
        context: &mut Context,
        partial: Verified<PartialCertificate>,
    ) {
        if !self.tally.find_uncovered_signers(&partial).is_empty() {
            self.broadcast_partial(context, partial);
        }
    }

    pub(super) fn add_input(
        &mut self,
        context: &Context,
        destination: &Destination,
        partial: Verified<PartialCertificate>,
    ) {
        let Destination { plan, route, is_last } = destination;
        let held = self.positions.entry((route.position_index, plan.id)).or_insert_with(|| {
            // The first input dates the round, so that no clock needs to agree with another.
            let position = &plan.positions[route.position_index];
            let lead_ms = position.start_ms - position.inputs[route.input_index].arrival_ms;
            HeldPosition {
                plan: plan.clone(),
                index: route.position_index,
                phase: Phase::Collecting,
                pieces: Vec::new(),
                complete_inputs: Bitfield::default(),
                latest_start: context.now + lead_ms as u64 + plan.get_input_timeout_ms(),
            }
        });
        held.pieces.push(partial);
        if *is_last {
            held.complete_inputs.insert(route.input_index);
        }
    }

    /// Advances the positions from the leaves up, including those that their children open.
    pub(super) fn advance_positions(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        deadline: UnixMs,
    ) {
        let mut lower_bound = Unbounded;
        while let Some((&key, _)) = self.positions.range((lower_bound, Unbounded)).next()
            && let Some(mut held) = self.positions.remove(&key)
        {
            lower_bound = Excluded(key);
            if matches!(held.phase, Phase::Collecting) {
                self.try_start_job(context, lane, &mut held, deadline);
            }
            match &mut held.phase {
                Phase::Collecting => {}
                Phase::Proving { inputs, .. } => {
                    if lane.is_overrun() || context.poll_deadline(deadline) {
                        held.pieces.append(inputs);
                        self.forward_partials(context, &mut held, None);
                    }
                }
                Phase::Forwarding => self.forward_partials(context, &mut held, None),
            }
            self.positions.insert(key, held);
        }
    }

    fn try_start_job(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        held: &mut HeldPosition,
        deadline: UnixMs,
    ) {
        let position = &held.plan.positions[held.index];
        let is_own_input =
            |input: &PlannedInput| held.plan.get_sender(&input.source) == context.node;
        let is_backup = position.node != context.node && !position.inputs.iter().any(is_own_input);
        let latest_start = deadline.saturating_sub(lane.predict_ms(position.shape) * 11 / 10);
        if !lane.is_overrun() && !held.poll_ready(context, self.round, latest_start) {
            return;
        }
        let (indexes, shape) = held.select_inputs(context);
        let is_useful = shape.raw_votes > 0 || shape.children > 1;
        if !is_useful || is_backup && self.backup_job_count == MAX_BACKUP_JOBS {
            held.phase = Phase::Forwarding;
            return;
        }
        match lane.admit_job(context, shape, deadline) {
            Admission::Wait => {}
            Admission::Shed => {
                context.counters.shed_job_count += 1;
                held.phase = Phase::Forwarding;
            }
            Admission::Start => {
                self.backup_job_count += usize::from(is_backup);
                held.start_job(context, lane, self.round, &indexes);
            }
        }
    }

    pub(super) fn handle_position_proof(&mut self, context: &mut Context, result: TaskResult) {
        let is_finished = |_: &(usize, u64), held: &mut HeldPosition| matches!(held.phase, Phase::Proving { task_id, .. } if task_id == result.task_id);
        let Some((key, mut held)) = self.positions.extract_if(.., is_finished).next() else {
            return;
        };
        // The prover can fail, or omit an input.
        if let Phase::Proving { inputs, .. } = std::mem::replace(&mut held.phase, Phase::Forwarding)
        {
            held.pieces.extend(inputs);
        }
        self.forward_partials(context, &mut held, result.partial);
        self.positions.insert(key, held);
    }

    /// Passes on the position's `proof`, and beside it the partials that it does not cover.
    fn forward_partials(
        &mut self,
        context: &mut Context,
        held: &mut HeldPosition,
        proof: Option<Verified<PartialCertificate>>,
    ) {
        let is_certified = self.certified_time.is_some();
        let mut pieces = std::mem::take(&mut held.pieces);
        pieces.retain(|partial| {
            let is_covering = |proof: &Verified<PartialCertificate>| {
                proof.vote == partial.vote && partial.signers.is_subset(&proof.signers)
            };
            !is_certified
                && !proof.as_ref().is_some_and(is_covering)
                && self.admit_forwarding(context, partial)
        });
        let Some(route) = held.plan.positions[held.index].parent else {
            // Other nodes may still lack a quorum, so a finished top proof is always sent.
            if let Some(proof) = proof {
                self.broadcast_partial(context, proof);
            }
            for partial in pieces {
                self.broadcast_unless_covered(context, partial);
            }
            return;
        };
        let mut pieces = pieces.into_iter().chain(proof.filter(|_| !is_certified)).peekable();
        while let Some(partial) = pieces.next() {
            let is_last = pieces.peek().is_none();
            let destination = Destination { plan: held.plan.clone(), route, is_last };
            self.submit_output(context, partial, destination);
        }
    }
}
