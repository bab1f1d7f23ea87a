//! Schedules the prover: the one running job, the measured speed, and the admission rule of R12.

use std::collections::VecDeque;

use slotfin_types::{JobShape, PartialCertificate, PreparedPartial, Round, UnixMs, Verified};

use crate::{
    JobClass, JobReport, Task,
    context::Context,
    job::{JobCost, make_leaf_shape},
};

/// The job times that a node reports. Steps this wide keep plans stable under CPU contention.
const PERCENT_STEPS: [u16; 9] = [100, 150, 200, 275, 400, 800, 1_600, 3_200, 6_400];
/// A single job at least this slow changes the estimate; a smaller slowdown needs two in a row.
const CONCLUSIVE_PERCENT: u16 = 250;
/// A job that is predicted to take more than this many times the longest job is not started.
const MAX_SLOWDOWN: u64 = 2;
/// The period of wakeups while a job runs.
const HEARTBEAT_MS: u64 = 250;
/// A longer gap between inputs means a pause or a clock step, which spoils the job's measurement.
const MAX_INPUT_GAP_MS: u64 = 3 * HEARTBEAT_MS;
const RECENT_JOB_COUNT: usize = 64;

/// Rounds `percent` down to a reported step.
pub(crate) fn quantize_percent(percent: u16) -> u16 {
    PERCENT_STEPS.into_iter().rfind(|step| *step <= percent).unwrap_or(100)
}

/// The scheduler's answer to a job that is ready.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Start,
    /// The job can still meet its deadline after the running one.
    Wait,
    Shed,
}

struct RunningJob {
    task_id: u64,
    round: Round,
    class: JobClass,
    shape: JobShape,
    start_time: UnixMs,
    /// Excludes pauses and clock steps.
    elapsed_ms: u64,
    /// The value of `elapsed_ms` at which the job counts as overrun.
    timeout_ms: u64,
}

pub(crate) struct ProverScheduler {
    /// At the modelled speed.
    cost: JobCost,
    running: Option<RunningJob>,
    /// The times of the last two jobs as percentages of their modelled times, oldest first.
    samples: [u16; 2],
    idle_ms: u64,
    recent_jobs: VecDeque<JobReport>,
}

impl ProverScheduler {
    pub fn new(cost: JobCost) -> Self {
        Self { cost, running: None, samples: [100; 2], idle_ms: 0, recent_jobs: VecDeque::new() }
    }

    pub fn list_recent_jobs(&self) -> Vec<JobReport> {
        self.recent_jobs.iter().cloned().collect()
    }

    /// Accounts for the time from `previous_time` to the current input.
    pub fn advance_time(&mut self, context: &mut Context, previous_time: UnixMs) {
        let gap_ms = context.now.saturating_sub(previous_time);
        let was_overrun = self.is_overrun();
        match &mut self.running {
            Some(job) if gap_ms <= MAX_INPUT_GAP_MS => job.elapsed_ms += gap_ms,
            Some(_) => {}
            None => self.idle_ms = self.idle_ms.saturating_add(gap_ms),
        }
        context.counters.overrun_job_count += u64::from(self.is_overrun() && !was_overrun);
    }

    /// Requests the wakeups that measure the running job and detect its overrun.
    pub fn schedule_wakeup(&self, context: &mut Context) {
        if let Some(job) = &self.running {
            context.poll_deadline(context.now + HEARTBEAT_MS);
            context.poll_deadline(context.now + job.timeout_ms.saturating_sub(job.elapsed_ms));
        }
    }

    /// The time since the last job ended; `None` while a job runs.
    pub fn get_idle_ms(&self) -> Option<u64> {
        self.running.is_none().then_some(self.idle_ms)
    }

    /// Whether the running job has taken so long that its end is unpredictable.
    pub fn is_overrun(&self) -> bool {
        self.running.as_ref().is_some_and(|job| job.elapsed_ms >= job.timeout_ms)
    }

    fn measure_percent(&self, job: &RunningJob) -> u16 {
        let modelled_ms = self.cost.estimate_ms(job.shape);
        if modelled_ms > 0.0 { (100.0 * job.elapsed_ms as f64 / modelled_ms) as u16 } else { 100 }
    }

    /// The cost of jobs at the measured speed. The running job counts once it is conclusive.
    pub fn get_measured_cost(&self) -> JobCost {
        let [older, newer] = self.samples;
        let latest = newer.max(self.running.as_ref().map_or(0, |job| self.measure_percent(job)));
        let percent = if latest >= CONCLUSIVE_PERCENT { latest } else { older.min(newer) };
        JobCost { job_time_percent: percent.max(100), ..self.cost }
    }

    pub fn predict_ms(&self, shape: JobShape) -> u64 {
        self.get_measured_cost().estimate_ms(shape) as u64
    }

    /// Decides on a job of `shape` that must end by `deadline`.
    pub fn admit_job(&self, context: &mut Context, shape: JobShape, deadline: UnixMs) -> Admission {
        let predicted_ms = self.predict_ms(shape);
        let wait_ms = self
            .running
            .as_ref()
            .map(|job| self.predict_ms(job.shape).saturating_sub(job.elapsed_ms));
        let latest_start = deadline.saturating_sub(predicted_ms);
        if self.is_overrun()
            || predicted_ms > MAX_SLOWDOWN * self.cost.max_job_ms
            || context.now + wait_ms.unwrap_or(0) >= latest_start
        {
            Admission::Shed
        } else if wait_ms.is_some() {
            context.poll_deadline(latest_start);
            Admission::Wait
        } else {
            Admission::Start
        }
    }

    /// Starts a job over `inputs` on the idle prover. Without inputs it proves one signature.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        round: Round,
        class: JobClass,
        inputs: Vec<Verified<PartialCertificate>>,
    ) -> u64 {
        let (shape, task_id) = if inputs.is_empty() {
            (make_leaf_shape(1), context.start_task(|task_id| Task::ProveProposal { task_id }))
        } else {
            let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
            (shape, context.start_task(|task_id| Task::Prove { task_id, inputs }))
        };
        self.record_start(context, task_id, round, class, shape)
    }

    /// Starts a leaf over `votes` on the idle prover.
    pub fn start_early_job(&mut self, context: &mut Context, votes: PreparedPartial) -> u64 {
        let (round, shape) =
            (votes.get_vote().target.round, make_leaf_shape(votes.get_signer_count()));
        let task_id = context.start_task(|task_id| Task::ProvePrepared { task_id, votes });
        self.record_start(context, task_id, round, JobClass::from_round(round), shape)
    }

    fn record_start(
        &mut self,
        context: &Context,
        task_id: u64,
        round: Round,
        class: JobClass,
        shape: JobShape,
    ) -> u64 {
        self.running = Some(RunningJob {
            task_id,
            round,
            class,
            shape,
            start_time: context.now,
            elapsed_ms: 0,
            timeout_ms: 2 * self.predict_ms(shape) + HEARTBEAT_MS,
        });
        task_id
    }

    /// Ends the running job and returns its round, if it has `task_id`.
    pub fn finish_job(&mut self, context: &mut Context, task_id: u64) -> Option<Round> {
        let job = self.running.take_if(|job| job.task_id == task_id)?;
        self.samples = [self.samples[1], self.measure_percent(&job)];
        self.idle_ms = 0;
        let modelled_ms = self.cost.estimate_ms(job.shape) as u64;
        let counters = &mut context.counters;
        counters.job_count += 1;
        counters.job_time_ms += job.elapsed_ms;
        counters.longest_job_ms = counters.longest_job_ms.max(job.elapsed_ms);
        counters.longest_modelled_job_ms = counters.longest_modelled_job_ms.max(modelled_ms);

        let slot = job.round.to_slot();
        let start_ms = job.start_time.saturating_sub(context.spec.clock.get_slot_start(slot));
        if self.recent_jobs.len() == RECENT_JOB_COUNT {
            self.recent_jobs.pop_front();
        }
        self.recent_jobs.push_back(JobReport {
            slot,
            class: job.class,
            shape: job.shape,
            modelled_ms,
            start_ms,
            end_ms: start_ms + job.elapsed_ms,
        });
        Some(job.round)
    }
}
