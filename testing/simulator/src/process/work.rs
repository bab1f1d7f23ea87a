//! The core's worker queues in virtual time. Each item occupies a modelled thread for its cost,
//! and runs when that time ends.

use rand::Rng as _;
use slotfin_aggregation::Task;
use slotfin_core::{Work, WorkerQueue};
use slotfin_replica::SignRequest;
use slotfin_storage::MemoryDisk;
use slotfin_types::JobShape;

use super::{
    Process,
    cpu::{PAIRING_CHECK_MS, SIGNATURE_MS, estimate_verification_ms},
};

const FSYNC_MS: std::ops::Range<f64> = 1.0..5.0;
const SLOW_FSYNC_MS: std::ops::Range<f64> = 5.0..50.0;
const SLOW_FSYNC_PROBABILITY: f64 = 0.01;
/// A crash interrupts the queued disk work after at most this many operations.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 12;

impl Process {
    pub(super) fn sample_fsync_ms(&mut self) -> f64 {
        let is_slow = self.rng.random_bool(SLOW_FSYNC_PROBABILITY);
        self.rng.random_range(if is_slow { SLOW_FSYNC_MS } else { FSYNC_MS })
    }

    fn sample_duration_ms(&mut self, work: &Work) -> f64 {
        let profile = self.context.spec.genesis.prover_profile;
        let estimate_job_ms =
            |shape| profile.estimate_job_ms(shape) * self.conditions.prover_slowdown;
        let validator_count = self
            .view
            .get_epochs()
            .get_sets()
            .get_latest()
            .membership
            .get_validators(self.node)
            .len();
        let signing_ms = SIGNATURE_MS
            * validator_count.div_ceil(self.context.options.verifier_cores.get()) as f64;
        match work {
            Work::PrepareVotes(vote) => {
                self.prepared_vote = Some(*vote);
                signing_ms
            }
            Work::Sign(watermarks, SignRequest::Vote(vote)) => {
                let has_prepared = self.prepared_vote == Some(*vote);
                let has_saved = self.workers.signer.lock().has_saved(*watermarks);
                let fsync_ms = if has_saved { 0.0 } else { self.sample_fsync_ms() };
                if has_prepared { fsync_ms } else { fsync_ms.max(signing_ms) }
            }
            Work::SaveWatermarks(_) | Work::Sign(_, SignRequest::Proposal(_)) => {
                self.sample_fsync_ms()
            }
            Work::VerifyProposal(_) => PAIRING_CHECK_MS,
            Work::Task(Task::Verify { partial, .. }) => estimate_verification_ms(partial, profile),
            Work::Task(Task::Prove { task_id, inputs }) => {
                let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
                tracing::debug!(task_id, ?shape, "job started");
                estimate_job_ms(shape)
            }
            Work::Task(Task::ProvePrepared { task_id, votes }) => {
                tracing::debug!(task_id, ?votes, "job started");
                estimate_job_ms(JobShape {
                    raw_votes: votes.get_signer_count(),
                    ..JobShape::default()
                })
            }
            Work::Task(Task::ProveProposal { .. }) => {
                estimate_job_ms(JobShape { raw_votes: 1, ..JobShape::default() })
            }
            Work::SaveEvidence(_)
            | Work::SaveReputation(_)
            | Work::ClearDataLoss
            | Work::SaveConflict { .. } => self.sample_fsync_ms(),
            Work::Job(job) if work.get_queue() == WorkerQueue::Store => {
                self.sample_fsync_ms().max(job.estimate_duration_ms())
            }
            Work::Job(job) => job.estimate_duration_ms(),
        }
    }

    pub(super) fn start_work(&mut self, work: Work) -> anyhow::Result<()> {
        let (queue, duration_ms) = (work.get_queue(), self.sample_duration_ms(&work));
        let pool = &mut self.worker_pools[queue as usize];
        let start_ms = self.time.clock_ms + pool.get_wait_ms(self.time.uptime_ms);
        let is_stale = work.is_stale(self.context.spec.clock.get_slot(start_ms));
        if !is_stale && queue.admit_item(pool.item_count)? {
            pool.item_count += 1;
            self.running_work
                .push_event(pool.schedule_work(self.time.uptime_ms, duration_ms), work);
        }
        Ok(())
    }

    pub(super) fn finish_work(&mut self, work: Work) -> anyhow::Result<()> {
        self.worker_pools[work.get_queue() as usize].item_count -= 1;
        if let Some(effect) = self.workers.run_work(work, self.conditions.prover_slowdown)? {
            self.execute_effect(effect);
        }
        Ok(())
    }

    /// The proving and verification time that was scheduled since the last call.
    pub(super) fn take_busy_ms(&mut self) -> f64 {
        let queues = [WorkerQueue::Prover, WorkerQueue::Verifier, WorkerQueue::Proposals];
        queues.into_iter().map(|queue| self.worker_pools[queue as usize].take_busy_ms()).sum()
    }

    /// Ends the process by a power loss in the middle of its queued disk work.
    pub fn lose_power(mut self, disk: &MemoryDisk) {
        disk.fail_after(self.rng.random_range(0..=MAX_OPERATIONS_BEFORE_CRASH));
        let batches = std::iter::from_fn(|| self.running_work.pop_due_events(u64::MAX));
        for work in batches.flat_map(|(_, batch)| batch) {
            drop(self.workers.run_work(work, self.conditions.prover_slowdown));
        }
        let seed = self.rng.random();
        drop(self);
        disk.lose_power(seed);
    }
}
