//! Proves the leaves of this node's own votes before the signer releases them (R5). The proofs stay
//! sealed until the released votes arrive, and are discarded if those are for another message.

use std::collections::VecDeque;

use slotfin_types::{
    Bitfield, JobShape, PartialCertificate, PreparedPartial, UnixMs, Verified, Vote,
};

use super::Schedule;
use crate::{
    context::Context,
    job::make_leaf_shape,
    plan::Source,
    prover_scheduler::{Admission, ProverScheduler},
};

struct EarlyJob {
    task_id: u64,
    vote: Vote,
    signers: Bitfield,
    /// `None` while the job runs.
    proof: Option<PreparedPartial>,
}

/// An early job for the released votes. Its position takes it over.
pub(super) struct ReleasedJob {
    pub task_id: u64,
    pub signers: Bitfield,
    /// `None` while the job runs.
    pub proof: Option<Verified<PartialCertificate>>,
}

#[derive(Default)]
pub(super) struct EarlyLeaves {
    prepared_votes: Option<PreparedPartial>,
    released_votes: Option<Verified<PartialCertificate>>,
    /// The signers of the planned leaves for which `prepared_votes` has no job yet.
    pending: VecDeque<Bitfield>,
    jobs: Vec<EarlyJob>,
}

impl EarlyLeaves {
    /// Replaces the votes to prove, unless this node's votes are released.
    pub fn set_votes(&mut self, context: &Context, schedule: &Schedule, votes: PreparedPartial) {
        if self.released_votes.is_none() {
            self.prepared_votes = Some(votes);
            self.apply_plan(context, schedule);
        }
    }

    /// Lists the leaves to prove under the round's current plan.
    pub fn apply_plan(&mut self, context: &Context, schedule: &Schedule) {
        self.pending.clear();
        let plan = schedule.plan();
        let Some(votes) = self.prepared_votes.as_ref().filter(|_| !plan.is_shed) else { return };
        let ranked = context.spec.membership.rank_validators(context.node);
        let leaves =
            plan.positions.iter().filter(|leaf| leaf.is_early && leaf.node == context.node);
        for input in leaves.flat_map(|leaf| &leaf.inputs) {
            let Source::Votes { ranks, .. } = &input.source else { continue };
            let signers = ranked[ranks.clone()].iter().map(|index| index.to_usize()).collect();
            if !self.jobs.iter().any(|job| job.vote == votes.get_vote() && job.signers == signers) {
                self.pending.push_back(signers);
            }
        }
    }

    pub fn get_pending_leaf(&self) -> Option<JobShape> {
        self.pending.front().map(|signers| make_leaf_shape(signers.len()))
    }

    /// Starts the next leaf if the prover is idle and the job ends by `deadline`.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        prover: &mut ProverScheduler,
        deadline: UnixMs,
    ) {
        let can_start = |signers: &mut Bitfield| {
            prover.admit_job(context, make_leaf_shape(signers.len()), deadline) == Admission::Start
        };
        if self.pending.front_mut().is_some_and(can_start)
            && let Some(signers) = self.pending.pop_front()
            && let Some(votes) =
                self.prepared_votes.as_ref().and_then(|all| all.select_signers(&signers))
        {
            let vote = votes.get_vote();
            let task_id = prover.start_early_job(context, votes);
            self.jobs.push(EarlyJob { task_id, vote, signers, proof: None });
        }
    }

    /// Takes the result of the job with `task_id`. Returns the proof if its votes are released.
    pub fn finish_job(
        &mut self,
        task_id: u64,
        proof: Option<PreparedPartial>,
    ) -> Option<Verified<PartialCertificate>> {
        if let Some(votes) = &self.released_votes {
            return proof?.release(votes);
        }
        let index = self.jobs.iter().position(|job| job.task_id == task_id)?;
        if proof.is_some() {
            self.jobs[index].proof = proof;
        } else {
            self.jobs.remove(index);
        }
        None
    }

    /// Ends early proving. Returns the jobs for the message of `votes`, and discards the others.
    pub fn release_jobs(
        &mut self,
        context: &mut Context,
        votes: &Verified<PartialCertificate>,
    ) -> Vec<ReleasedJob> {
        let released = Self { released_votes: Some(votes.clone()), ..Self::default() };
        let (jobs, discarded): (Vec<_>, Vec<_>) = std::mem::replace(self, released)
            .jobs
            .into_iter()
            .partition(|job| job.vote == votes.vote);
        context.counters.discarded_job_count += discarded.len() as u64;
        let release_job = |EarlyJob { task_id, signers, proof, .. }| ReleasedJob {
            task_id,
            signers,
            proof: proof.and_then(|proof| proof.release(votes)),
        };
        jobs.into_iter().map(release_job).collect()
    }
}
