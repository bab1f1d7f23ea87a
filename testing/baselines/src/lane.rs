//! A first-come prover lane: no priorities, no deadlines and no reservations.

use std::collections::VecDeque;

use slotfin_aggregation::Task;
use slotfin_types::{PartialCertificate, Slot, UnixMs, Verified};

/// The id of every lane task. It is above the tree's task ids and below those of pulls.
pub(crate) const LANE_TASK_ID: u64 = 1 << 48;

pub(crate) enum Job {
    Proposal(Slot),
    Aggregate(Vec<Verified<PartialCertificate>>),
}

#[derive(Default)]
pub(crate) struct FifoLane {
    /// Jobs with the times of their arrival. The first stays here while it runs.
    queue: VecDeque<(UnixMs, Job)>,
    running_since: Option<UnixMs>,
}

pub(crate) struct FinishedJob {
    pub wait_ms: u64,
    pub job_ms: u64,
}

impl FifoLane {
    pub fn push_job(&mut self, now: UnixMs, job: Job) {
        self.queue.push_back((now, job));
    }

    /// The task of the oldest job, if the lane is idle.
    pub fn start_job(&mut self, now: UnixMs) -> Option<Task> {
        let (_, job) = self.queue.front().filter(|_| self.running_since.is_none())?;
        self.running_since = Some(now);
        Some(match job {
            Job::Proposal(_) => Task::ProveProposal { task_id: LANE_TASK_ID },
            Job::Aggregate(votes) => Task::Prove { task_id: LANE_TASK_ID, inputs: votes.clone() },
        })
    }

    /// The job whose task is outstanding.
    pub fn get_running_job(&self) -> Option<&Job> {
        self.running_since.and(self.queue.front()).map(|(_, job)| job)
    }

    pub fn finish_job(&mut self, now: UnixMs) -> Option<FinishedJob> {
        let start_time = self.running_since.take()?;
        let (arrival_time, _) = self.queue.pop_front()?;
        Some(FinishedJob {
            wait_ms: start_time.abs_diff(arrival_time),
            job_ms: now.abs_diff(start_time),
        })
    }
}
