//! Merges a vote round's certificate into one root proof, off the critical path.
//!
//! One node runs all of these jobs in turn, over whichever partials it counted. So the root needs no
//! coordination, and does not depend on which top positions were the first to finish.

use std::{cmp::Reverse, collections::BinaryHeap};

use slotfin_types::{JobShape, Membership, PartialCertificate, Stake, Verified};

use super::{
    Schedule,
    tally::{SignerSet, Tally},
};
use crate::{
    JobClass, Plan,
    context::Context,
    duties::DutyRecord,
    job::{JobCost, RootJob},
    prover_scheduler::ProverScheduler,
};

/// As many of `partials` as a quorum needs: proofs before raw votes, and each time the one that adds
/// the most stake. Proofs that are deeper than planned come last, because a depth is only a claim.
fn select_quorum(
    membership: &Membership,
    plan: &Plan,
    partials: &[Verified<PartialCertificate>],
) -> Vec<Verified<PartialCertificate>> {
    let max_depth = plan.get_max_top_depth();
    let (mut selected, mut signers) = (Vec::new(), SignerSet::default());
    // A rank only falls, so it is updated when its partial is first.
    let max_rank = (true, true, Stake(u64::MAX));
    let mut ranking: BinaryHeap<_> =
        (0..partials.len()).map(|index| (max_rank, Reverse(index))).collect();
    while !signers.is_quorum(membership)
        && let Some((previous_rank, Reverse(index))) = ranking.pop()
    {
        let (partial, depth) = (&partials[index], partials[index].get_depth());
        let added_stake = signers.sum_added_stake(membership, &partial.signers);
        let rank = (depth <= max_depth, depth.is_some(), added_stake);
        if rank != previous_rank {
            ranking.push((rank, Reverse(index)));
        } else if signers.insert_all(membership, &partial.signers) {
            selected.push(partial.clone());
        }
    }
    selected
}

/// The jobs that merge `partials` into one proof; `None` if that needs a job beyond the limit.
fn schedule_jobs(
    context: &Context,
    partials: &[Verified<PartialCertificate>],
) -> Option<Vec<RootJob>> {
    JobCost::from_spec(&context.spec)
        .schedule_root(partials.iter().map(|partial| JobShape::from_inputs([&**partial])))
}

/// For a round that has ended: records whether its root arrived, if the root prover had the
/// partials and the time.
pub(super) fn record_root_duty(
    context: &mut Context,
    schedule: &Schedule,
    tally: &Tally,
    record: &mut DutyRecord,
) {
    let plan = schedule.plan();
    if let (Some(root), Some(certified_time)) = (&plan.root, schedule.certified_time())
        && let Some(partials) = tally.find_quorum_partials(&context.spec.membership)
        && let Some(&node) = plan.provers.first()
    {
        let due_time = certified_time + (root.verified_ms - plan.certificate_ms) as u64;
        let partials = select_quorum(&context.spec.membership, plan, partials);
        let planned_depths = plan.get_certificate_depth()..=plan.get_max_top_depth();
        let was_feasible = due_time <= schedule.get_end_time(context)
            && partials.len() <= plan.iter_tops().count()
            && partials.iter().all(|partial| planned_depths.contains(&partial.get_depth()));
        if was_feasible || tally.has_root() {
            record.record_duty(context, schedule.round().to_slot(), node, tally.has_root());
        }
    }
}

#[derive(Default)]
pub(super) struct RootMerge {
    /// The partials that remain to be merged, without the inputs of the running job.
    partials: Vec<Verified<PartialCertificate>>,
    task_id: Option<u64>,
    /// The root cannot be built in this slot, so the certificate's partials stand in for it.
    is_shed: bool,
    /// The number of counted partials, if the planned jobs would end in time but theirs would not.
    blocked_partial_count: Option<usize>,
}

impl RootMerge {
    /// Whether the merge waits for other partials than the counted ones.
    pub fn is_blocked(&self) -> bool {
        self.blocked_partial_count.is_some()
    }

    pub fn is_proving(&self, task_id: u64) -> bool {
        self.task_id == Some(task_id)
    }

    /// Whether this node is the first live candidate for a root proof that is still missing.
    pub fn is_assigned(&self, context: &Context, schedule: &Schedule, tally: &Tally) -> bool {
        let plan = schedule.plan();
        plan.root.is_some()
            && !tally.has_root()
            && !self.is_shed
            && plan.provers.iter().find(|node| context.is_live(**node)) == Some(&context.node)
    }

    /// Starts the next root job if the prover is idle and all remaining jobs end within the slot.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        tally: &Tally,
        prover: &mut ProverScheduler,
    ) {
        if prover.get_idle_ms().is_none() {
            return;
        }
        let ends_in_slot = |jobs: &Vec<RootJob>| {
            let total_ms: u64 = jobs.iter().map(|job| prover.predict_ms(job.shape)).sum();
            context.now + total_ms <= schedule.get_slot_end(context)
        };
        let (membership, plan) = (&context.spec.membership, schedule.plan());
        if self.partials.is_empty() {
            let Some(partials) = tally.find_quorum_partials(membership) else { return };
            let can_wait = plan.root.as_ref().is_some_and(|root| ends_in_slot(&root.jobs));
            if can_wait && self.blocked_partial_count == Some(partials.len()) {
                return;
            }
            let selected = select_quorum(membership, plan, partials);
            let is_blocked =
                can_wait && !schedule_jobs(context, &selected).as_ref().is_some_and(ends_in_slot);
            self.blocked_partial_count = is_blocked.then_some(partials.len());
            if is_blocked {
                return;
            }
            self.partials = selected;
        }
        let first_job = schedule_jobs(context, &self.partials)
            .filter(ends_in_slot)
            .and_then(|jobs| jobs.into_iter().next());
        let Some(mut job) = first_job else {
            context.counters.shed_job_count += 1;
            self.is_shed = true;
            return;
        };
        job.input_indexes.sort_by_key(|index| Reverse(*index));
        let inputs = job.input_indexes.iter().map(|index| self.partials.remove(*index)).collect();
        self.task_id =
            Some(prover.start_job(context, schedule.round(), JobClass::RootMerge, inputs));
    }

    /// Takes the result of the running job, and returns it if it is the root.
    pub fn finish_job(
        &mut self,
        proof: Option<Verified<PartialCertificate>>,
    ) -> Option<Verified<PartialCertificate>> {
        self.is_shed |= proof.is_none();
        if self.partials.is_empty() {
            return proof;
        }
        self.partials.extend(proof);
        None
    }
}
