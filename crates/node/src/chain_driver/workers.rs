//! The threads that run the chain's jobs. The queues need no capacity of their own: the core
//! limits the jobs that it has in flight.

use std::collections::BTreeMap;

use crossbeam_channel::{Receiver, Sender};
use slotfin_chain::{ChainExecutor, Job, JobLane, JobResult};

use crate::{spawn_core_thread, threads::LowPriority};

pub(super) struct Workers {
    queues: BTreeMap<JobLane, Sender<Job>>,
}

impl Workers {
    /// Starts the threads of all lanes. Their results arrive on the returned channel.
    pub fn start(executor: &ChainExecutor) -> (Self, Receiver<JobResult>) {
        let (result_sender, results) = crossbeam_channel::unbounded();
        let start_lane = |lane: JobLane| {
            let (queue, jobs) = crossbeam_channel::unbounded();
            for index in 0..lane.get_concurrency() {
                let (executor, jobs, results) =
                    (executor.clone(), jobs.clone(), result_sender.clone());
                spawn_core_thread(&format!("chain-{lane:?}-{index}").to_lowercase(), move || {
                    if lane == JobLane::Background {
                        LowPriority::Background.apply_to_thread()?;
                    }
                    jobs.iter().try_for_each(|job| Ok(results.send(executor.run_job(job))?))
                });
            }
            (lane, queue)
        };
        (Self { queues: JobLane::ALL.map(start_lane).into() }, results)
    }

    pub fn submit_job(&self, job: Job) -> anyhow::Result<()> {
        Ok(self.queues[&job.get_lane()].send(job)?)
    }
}
