//! Merges a vote round's certificate into one root proof, off the critical path.
//!
//! One node runs all of these jobs in turn, over whichever partials it counted. So the root needs no
//! coordination, and does not depend on which top positions were the first to finish.

use std::cmp::Reverse;

use slotfin_types::{JobShape, Membership, PartialCertificate, Verified};

use super::{
    Schedule,
    tally::{SignerSet, Tally},
};
use crate::{
    JobClass, context::Context, duties::DutyRecord, job::JobCost, prover_scheduler::ProverScheduler,
};

/// The largest of `partials`, as many as a quorum needs.
fn select_quorum(
    membership: &Membership,
    partials: &[Verified<PartialCertificate>],
) -> Vec<Verified<PartialCertificate>> {
    let mut partials = partials.to_vec();
    partials.sort_by_cached_key(|partial| {
        Reverse((partial.get_depth().is_some(), membership.sum_validator_stake(&partial.signers)))
    });
    let mut selected = SignerSet::default();
    partials.retain(|partial| {
        !selected.is_quorum(membership) && selected.insert_all(membership, &partial.signers)
    });
    partials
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
        let was_feasible = due_time <= schedule.get_end_time(context)
            && partials.iter().all(|partial| partial.get_depth() >= plan.get_certificate_depth());
        if was_feasible || tally.has_root() {
            record.record_duty(context, node, tally.has_root());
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
}

impl RootMerge {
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
        let spec = &context.spec;
        if self.partials.is_empty() {
            let Some(partials) = tally.find_quorum_partials(&spec.membership) else { return };
            self.partials = select_quorum(&spec.membership, partials);
        }
        let first_job = JobCost::from_spec(spec)
            .schedule_root(self.partials.iter().map(|partial| JobShape::from_inputs([&**partial])))
            .filter(|jobs| {
                let total_ms: u64 = jobs.iter().map(|job| prover.predict_ms(job.shape)).sum();
                context.now + total_ms <= schedule.get_slot_end(context)
            })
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
