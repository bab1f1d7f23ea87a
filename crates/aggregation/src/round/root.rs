//! Merges a vote round's certificate into one root proof, off the critical path.
//!
//! One node runs all of these jobs in turn, over whichever partials it counted. So the root needs no
//! coordination, and does not depend on which top positions were the first to finish.

use std::cmp::Reverse;

use slotfin_types::{JobShape, Membership, PartialCertificate, UnixMs, Verified};

use super::{RoundState, tally::SignerSet};
use crate::{JobClass, context::Context, duties::DutyRecord, job::JobCost, lane::Lane};

#[derive(Default)]
pub(super) struct RootMerge {
    /// The partials that remain to be merged, without the inputs of the running job.
    pieces: Vec<Verified<PartialCertificate>>,
    task_id: Option<u64>,
    /// The root cannot be built in this slot, so the certificate's partials stand in for it.
    is_shed: bool,
}

impl RootMerge {
    pub fn is_proving(&self, task_id: u64) -> bool {
        self.task_id == Some(task_id)
    }
}

/// The largest of `pieces`, as many as a quorum needs.
fn select_quorum(
    membership: &Membership,
    pieces: &[Verified<PartialCertificate>],
) -> Vec<Verified<PartialCertificate>> {
    let mut pieces = pieces.to_vec();
    pieces.sort_by_cached_key(|partial| {
        Reverse((partial.get_depth().is_some(), membership.sum_validator_stake(&partial.signers)))
    });
    let mut selected = SignerSet::default();
    pieces.retain(|partial| {
        !selected.is_quorum(membership) && selected.insert_all(membership, &partial.signers)
    });
    pieces
}

impl RoundState {
    /// Whether this node is the first live candidate for a root proof that is still missing.
    pub fn is_building_root(&self, context: &Context) -> bool {
        self.plan.root.is_some()
            && !self.tally.has_root
            && !self.root_merge.is_shed
            && self.plan.provers.iter().find(|node| context.is_live(**node)) == Some(&context.node)
    }

    /// For a round that has ended: records whether its root arrived, if the root prover had the
    /// partials and the time.
    pub fn record_root_duty(&self, context: &mut Context, record: &mut DutyRecord) {
        if let (Some(root), Some(certified_time)) = (&self.plan.root, self.certified_time)
            && let Some(pieces) = self.tally.find_quorum_partials(&context.spec.membership)
            && let Some(&node) = self.plan.provers.first()
        {
            let due_time = certified_time + (root.verified_ms - self.plan.certificate_ms) as u64;
            let was_feasible = due_time <= self.get_end_time(context)
                && pieces
                    .iter()
                    .all(|partial| partial.get_depth() >= self.plan.get_certificate_depth());
            if was_feasible || self.tally.has_root {
                record.record_duty(context, node, self.tally.has_root);
            }
        }
    }

    /// For a confirm round whose vote round was certified at `certified_time`: the time until which
    /// the lane is reserved for this node's planned jobs. `None` if none is left (R12).
    pub fn find_reservation_end(
        &self,
        context: &Context,
        certified_time: UnixMs,
    ) -> Option<UnixMs> {
        let plan = &self.plan;
        let index = plan.positions.iter().rposition(|position| position.node == context.node)?;
        let vote_time = self.vote_time.unwrap_or(certified_time + plan.get_signing_delay_ms());
        let is_pending = self.certified_time.is_none()
            && self.positions.get(&(index, plan.id)).is_none_or(|held| held.is_collecting());
        is_pending.then(|| {
            vote_time + plan.positions[index].start_ms as u64 + 2 * plan.get_input_timeout_ms()
        })
    }

    /// Starts the next root job if the lane is idle and all remaining jobs end within the slot.
    pub fn start_root_job(&mut self, context: &mut Context, lane: &mut Lane) {
        if lane.get_idle_ms().is_none() {
            return;
        }
        let (merge, spec) = (&mut self.root_merge, &context.spec);
        if merge.pieces.is_empty() {
            let Some(pieces) = self.tally.find_quorum_partials(&spec.membership) else { return };
            merge.pieces = select_quorum(&spec.membership, pieces);
        }
        let slot_end = spec.clock.get_slot_start(self.round.to_slot() + 1);
        let first_job = JobCost::from_profile(spec.genesis.prover_profile)
            .schedule_root(merge.pieces.iter().map(|partial| JobShape::from_inputs([&**partial])))
            .filter(|jobs| {
                let total_ms: u64 = jobs.iter().map(|job| lane.predict_ms(job.shape)).sum();
                context.now + total_ms <= slot_end
            })
            .and_then(|jobs| jobs.into_iter().next());
        let Some(mut job) = first_job else {
            context.counters.shed_job_count += 1;
            merge.is_shed = true;
            return;
        };
        job.input_indexes.sort_by_key(|index| Reverse(*index));
        let inputs = job.input_indexes.iter().map(|index| merge.pieces.remove(*index)).collect();
        merge.task_id = Some(lane.start_job(context, self.round, JobClass::RootMerge, inputs));
    }

    pub(super) fn handle_root_proof(
        &mut self,
        context: &mut Context,
        proof: Option<Verified<PartialCertificate>>,
    ) {
        match proof {
            Some(root) if self.root_merge.pieces.is_empty() => {
                self.broadcast_partial(context, root)
            }
            Some(proof) => self.root_merge.pieces.push(proof),
            None => self.root_merge.is_shed = true,
        }
    }
}
