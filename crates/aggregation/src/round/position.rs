//! The receiver's side of the tree (R11). A node that receives an input takes the position: it
//! collects the live inputs, proves once, and forwards whatever it could not merge.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use slotfin_types::{
    Bitfield, Interval, JobShape, Pacing, PartialCertificate, Round, Stake, UnixMs, Verified, Vote,
};

use super::{shedding::has_late_fallback, submission::Destination, tally::is_near_duplicate};
use crate::{
    JobClass, Plan,
    context::Context,
    job::{JobCost, combine_shapes, make_leaf_shape},
    plan::{PlannedInput, Source},
    prover_scheduler::{Admission, ProverScheduler},
};

/// The most jobs of one round for positions in which the plan gives this node no part, and which
/// have a live candidate before it. This bounds the proving work that peers can cause.
const MAX_BACKUP_JOBS: usize = 2;
/// The shortest wait of a leaf for its last votes.
const MIN_STRAGGLER_TIMEOUT_MS: u64 = 25;
/// The time of a job, as a percentage of the modelled time, after which it is late.
const LATE_JOB_PERCENT: f64 = 140.0;

enum Phase {
    Collecting,
    /// `inputs` are the job's inputs, until they are forwarded because it overran.
    Proving {
        task_id: u64,
        inputs: Vec<Verified<PartialCertificate>>,
        /// When the job counts as overrun at the latest.
        overrun_time: UnixMs,
    },
    /// The position has sent its output, and passes on late inputs.
    Forwarding,
}

/// What a position passes on.
pub(super) struct PositionOutput {
    pub plan: Arc<Plan>,
    pub position_index: usize,
    pub proof: Option<Verified<PartialCertificate>>,
    /// The inputs that `proof` does not cover.
    pub unmerged: Vec<Verified<PartialCertificate>>,
}

/// A position that this node took.
struct HeldPosition {
    plan: Arc<Plan>,
    index: usize,
    phase: Phase,
    /// Partials that are neither in the job nor forwarded.
    partials: Vec<Verified<PartialCertificate>>,
    /// The indexes of the planned inputs that have arrived.
    complete_inputs: Bitfield,
    /// The signers of all inputs so far.
    signers: Bitfield,
    /// The start that the plan predicts from the arrival of the first input.
    planned_start: UnixMs,
    /// The time at which the position stops waiting for inputs.
    latest_start: UnixMs,
}

/// How much longer a leaf of a large network waits for `missing_count` of its `live_count` votes. It
/// has dozens of hosts, of which some are nearly always late. Late votes follow its proof, so it waits
/// only for the time that they add to the merge of two such leaves.
fn find_straggler_timeout_ms(
    context: &Context,
    missing_count: usize,
    live_count: usize,
) -> Option<u64> {
    let max_count = live_count / if has_late_fallback(context) { 2 } else { 16 };
    (context.is_network_large() && (1..=max_count).contains(&missing_count)).then(|| {
        let cost = JobCost::from_spec(&context.spec);
        let [base_ms, job_ms] =
            [0, 2 * missing_count].map(|count| cost.estimate_ms(make_leaf_shape(count)));
        MIN_STRAGGLER_TIMEOUT_MS.max((job_ms - base_ms) as u64)
    })
}

/// When a job of `shape` that starts now forwards its inputs, although its prover has not overrun. A
/// bare quorum needs every confirm leaf, and the raw votes of one cost a node about as much as its proof.
fn find_overrun_time(context: &Context, round: Round, shape: JobShape) -> UnixMs {
    let membership = &context.spec.membership;
    let live_stake = membership.sum_node_stake(&context.list_available_nodes());
    let is_needed = !membership.is_quorum(live_stake - live_stake.0 / 8);
    if is_needed && round.is_confirm() && context.is_network_large() && has_late_fallback(context) {
        let job_ms = JobCost::from_spec(&context.spec).estimate_ms(shape);
        context.now + (job_ms * LATE_JOB_PERCENT / 100.0) as u64
    } else {
        UnixMs::MAX
    }
}

impl HeldPosition {
    /// Whether to stop collecting, given that the job must start by `latest_start`.
    fn poll_ready(&mut self, context: &mut Context, round: Round, latest_start: UnixMs) -> bool {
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
        let (mut live_count, mut missing_count, mut is_complete) = (0, 0, true);
        for (index, PlannedInput { source, .. }) in position.inputs.iter().enumerate() {
            if self.plan.has_host(source, &|host| context.is_available(host)) {
                let vote_count = match source {
                    Source::Votes { ranks, .. } => ranks.len(),
                    Source::Child(_) => 0,
                };
                live_count += vote_count;
                if !self.complete_inputs.contains(index) {
                    (missing_count, is_complete) = (missing_count + vote_count, false);
                }
            }
        }
        if let Some(timeout_ms) = find_straggler_timeout_ms(context, missing_count, live_count) {
            let deadline =
                (context.now + timeout_ms).max(self.planned_start + MIN_STRAGGLER_TIMEOUT_MS);
            self.latest_start = self.latest_start.min(deadline);
        }
        is_complete || context.poll_deadline(self.latest_start.min(latest_start))
    }

    /// Keeps what `partial` adds to the earlier inputs. A redundant plan delivers each input twice.
    fn add_partial(&mut self, partial: Verified<PartialCertificate>) {
        let added_signers = partial.signers.difference(&self.signers);
        let partial = match partial.get_depth() {
            _ if !self.plan.is_redundant => Some(partial),
            None => partial.select_signers(&added_signers),
            Some(_) => (!is_near_duplicate(&partial, &added_signers)).then_some(partial),
        };
        if let Some(partial) = partial {
            self.signers.insert_all(&partial.signers);
            self.partials.push(partial);
        }
    }

    /// The indexes and the shape of the job's inputs: as many partials of the message with the most
    /// stake as fit into one job.
    fn select_inputs(&self, context: &Context) -> (Bitfield, JobShape) {
        let cost = JobCost::from_spec(&context.spec);
        let mut message_stakes = BTreeMap::<Vote, Stake>::new();
        let mut ranked = Vec::new();
        for (index, partial) in self.partials.iter().enumerate() {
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
            let partial = &*self.partials[index];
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

    /// Ends the collection once it is due: starts the job, or forwards the inputs if the job is
    /// useless, over the limit on `backup_job_count`, or too late for `deadline`.
    fn try_start_job(
        &mut self,
        context: &mut Context,
        prover: &mut ProverScheduler,
        round: Round,
        deadline: UnixMs,
        backup_job_count: &mut usize,
    ) {
        let predicted_ms = prover.predict_ms(self.plan.positions[self.index].shape);
        let latest_start = deadline.saturating_sub(predicted_ms * 11 / 10);
        if !prover.is_overrun() && !self.poll_ready(context, round, latest_start) {
            return;
        }
        let position = &self.plan.positions[self.index];
        let is_own_input =
            |input: &PlannedInput| self.plan.get_sender(&input.source) == context.node;
        let mut candidates = self.plan.iter_candidates(self.index);
        let first_candidate =
            candidates.find(|node| *node == context.node || context.is_available(*node));
        let is_backup =
            first_candidate != Some(context.node) && !position.inputs.iter().any(is_own_input);
        let (indexes, shape) = self.select_inputs(context);
        let is_useful = shape.raw_votes > 0 || shape.children > 1;
        if !is_useful || is_backup && *backup_job_count == MAX_BACKUP_JOBS {
            self.phase = Phase::Forwarding;
            return;
        }
        match prover.admit_job(context, shape, deadline) {
            Admission::Wait => {}
            Admission::Shed => {
                context.counters.shed_job_count += 1;
                self.phase = Phase::Forwarding;
            }
            Admission::Start => {
                *backup_job_count += usize::from(is_backup);
                let mut inputs = Vec::new();
                for (index, partial) in std::mem::take(&mut self.partials).into_iter().enumerate() {
                    if indexes.contains(index) { &mut inputs } else { &mut self.partials }
                        .push(partial);
                }
                let class = JobClass::from_round(round);
                let task_id = prover.start_job(context, round, class, inputs.clone());
                let overrun_time = find_overrun_time(context, round, shape);
                self.phase = Phase::Proving { task_id, inputs, overrun_time };
            }
        }
    }

    /// Removes the partials of the position, and returns those that `proof` does not cover.
    fn take_output(&mut self, proof: Option<Verified<PartialCertificate>>) -> PositionOutput {
        let mut unmerged = std::mem::take(&mut self.partials);
        if let Some(proof) = &proof {
            unmerged.retain(|input| {
                input.vote != proof.vote || !input.signers.is_subset(&proof.signers)
            });
        }
        PositionOutput { plan: self.plan.clone(), position_index: self.index, proof, unmerged }
    }
}

/// The positions that this node took in one round.
#[derive(Default)]
pub(super) struct Positions {
    /// By position index and plan id, so that children precede their parents.
    held: BTreeMap<(usize, u64), HeldPosition>,
    /// The number of jobs that this node started for positions in which it has no planned part.
    backup_job_count: usize,
}

impl Positions {
    /// Drops the positions that run no job.
    pub fn retain_running_jobs(&mut self) {
        self.held.retain(|_, held| matches!(held.phase, Phase::Proving { .. }));
    }

    /// Whether the job of the position with `index` in `plan` was started or given up.
    pub fn has_left_collection(&self, plan: &Plan, index: usize) -> bool {
        self.held
            .get(&(index, plan.id))
            .is_some_and(|held| !matches!(held.phase, Phase::Collecting))
    }

    pub fn is_job_input(&self, partial: &Verified<PartialCertificate>) -> bool {
        self.held.values().any(
            |held| matches!(&held.phase, Phase::Proving { inputs, .. } if inputs.contains(partial)),
        )
    }

    pub fn add_input(
        &mut self,
        now: UnixMs,
        Destination { plan, route, is_last }: Destination,
        partial: Verified<PartialCertificate>,
    ) {
        let held = self.held.entry((route.position_index, plan.id)).or_insert_with(|| {
            // The timeout counts from the first input's arrival, so it needs no common clock.
            let position = &plan.positions[route.position_index];
            let lead_ms = position.start_ms - position.inputs[route.input_index].arrival_ms;
            let planned_start = now + lead_ms as u64;
            HeldPosition {
                signers: Bitfield::default(),
                planned_start,
                latest_start: planned_start + plan.get_input_timeout_ms(),
                plan,
                index: route.position_index,
                phase: Phase::Collecting,
                partials: Vec::new(),
                complete_inputs: Bitfield::default(),
            }
        });
        held.add_partial(partial);
        if is_last {
            held.complete_inputs.insert(route.input_index);
        }
    }

    /// Makes the early job with `task_id` the job of the leaf that holds the votes of `signers`.
    pub fn adopt_job(&mut self, task_id: u64, signers: &Bitfield) {
        let is_match = |held: &&mut HeldPosition| {
            matches!(held.phase, Phase::Collecting)
                && matches!(&held.partials[..], [votes] if votes.signers == *signers)
        };
        if let Some(held) = self.held.values_mut().find(is_match) {
            let inputs = std::mem::take(&mut held.partials);
            held.phase = Phase::Proving { task_id, inputs, overrun_time: UnixMs::MAX };
        }
    }

    /// Advances the positions from the leaves up, until one has partials to forward. The caller
    /// routes those, which can open the parent position, and calls again.
    pub fn poll_output(
        &mut self,
        context: &mut Context,
        prover: &mut ProverScheduler,
        round: Round,
        deadline: UnixMs,
    ) -> Option<PositionOutput> {
        self.held.values_mut().find_map(|held| {
            if matches!(held.phase, Phase::Collecting) {
                held.try_start_job(context, prover, round, deadline, &mut self.backup_job_count);
            }
            match &mut held.phase {
                Phase::Collecting => return None,
                Phase::Proving { inputs, overrun_time, .. } => {
                    if !prover.is_overrun() && !context.poll_deadline(deadline.min(*overrun_time)) {
                        return None;
                    }
                    held.partials.append(inputs);
                }
                Phase::Forwarding => {}
            }
            (!held.partials.is_empty()).then(|| held.take_output(None))
        })
    }

    /// Ends the job with `task_id`, and returns the output of its position.
    pub fn finish_job(
        &mut self,
        task_id: u64,
        proof: Option<Verified<PartialCertificate>>,
    ) -> Option<PositionOutput> {
        let held = self.held.values_mut().find(
            |held| matches!(held.phase, Phase::Proving { task_id: id, .. } if id == task_id),
        )?;
        // The prover can fail, or omit an input.
        if let Phase::Proving { inputs, .. } = std::mem::replace(&mut held.phase, Phase::Forwarding)
        {
            held.partials.extend(inputs);
        }
        Some(held.take_output(proof))
    }
}
