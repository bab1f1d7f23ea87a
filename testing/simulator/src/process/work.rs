//! The work that a node runs outside its cores: signing, verifying, proving and disk jobs. Each
//! item occupies a modelled thread for its cost, and takes effect when it ends.

use rand::Rng as _;
use slotfin_aggregation::{Task, TaskResult};
use slotfin_chain::{ChainInput, Job, JobLane};
use slotfin_replica::{ReplicaInput, SignRequest};
use slotfin_storage::MemoryDisk;
use slotfin_testkit::history::AuditEntry;
use slotfin_types::{JobShape, ValidatorIndex, Watermarks};

use super::{
    Effects, Process,
    cpu::{PAIRING_CHECK_MS, SIGNATURE_MS, WorkerPool, estimate_verification_ms},
};
use crate::signatures;

const FSYNC_MS: std::ops::Range<f64> = 1.0..5.0;
const SLOW_FSYNC_MS: std::ops::Range<f64> = 5.0..50.0;
const SLOW_FSYNC_PROBABILITY: f64 = 0.01;
/// A crash interrupts the queued disk work after at most this many operations.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 12;

pub(super) enum Work {
    Sign(Watermarks, SignRequest),
    VerifyProposal(Box<slotfin_types::SignedProposal>),
    Task(Task),
    Job(Job),
}

pub(super) struct Workers {
    signer: WorkerPool,
    prover: WorkerPool,
    verifiers: WorkerPool,
    store: WorkerPool,
    background: WorkerPool,
}

impl Workers {
    pub fn new(verifier_count: usize) -> Self {
        let [signer, prover, verifiers, store, background] =
            [1, 1, verifier_count, 1, 2].map(WorkerPool::new);
        Self { signer, prover, verifiers, store, background }
    }

    /// The proving and verification time that was scheduled since the last call.
    pub fn take_busy_ms(&mut self) -> f64 {
        self.prover.take_busy_ms() + self.verifiers.take_busy_ms()
    }
}

fn create_audit_entry(validators: &[ValidatorIndex], request: &SignRequest) -> AuditEntry {
    // All validators of a node sign the same votes, so the first stands for them.
    let validators = validators.iter().copied().take(1).collect();
    match request {
        SignRequest::Vote(vote) => AuditEntry::Vote {
            validators,
            slot: vote.get_slot(),
            head: vote.target.root,
            source_round: vote.source.round,
            source_root: vote.source.root,
            target_round: vote.target.round,
            target_root: vote.target.root,
        },
        SignRequest::Proposal(proposal) => {
            let header = &proposal.header;
            AuditEntry::Proposal { validators, slot: header.slot, root: header.compute_root() }
        }
    }
}

impl Process {
    fn sample_fsync_ms(&mut self) -> f64 {
        let is_slow = self.rng.random_bool(SLOW_FSYNC_PROBABILITY);
        self.rng.random_range(if is_slow { SLOW_FSYNC_MS } else { FSYNC_MS })
    }

    fn sample_duration_ms(&mut self, work: &Work) -> f64 {
        let profile = self.context.spec.genesis.prover_profile;
        let estimate_job_ms =
            |shape| profile.estimate_job_ms(shape) * self.conditions.prover_slowdown;
        match work {
            Work::Sign(_, SignRequest::Vote(_)) => {
                let validator_count = self.context.spec.membership.get_validators(self.node).len();
                let count_per_core =
                    validator_count.div_ceil(self.context.options.verifier_cores.get());
                self.sample_fsync_ms().max(SIGNATURE_MS * count_per_core as f64)
            }
            Work::Sign(_, SignRequest::Proposal(_)) => self.sample_fsync_ms(),
            Work::VerifyProposal(_) => PAIRING_CHECK_MS,
            Work::Task(Task::Verify { partial, .. }) => estimate_verification_ms(partial, profile),
            Work::Task(Task::Prove { task_id, inputs }) => {
                let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
                tracing::debug!(task_id, ?shape, "job started");
                estimate_job_ms(shape)
            }
            Work::Task(Task::ProveProposal { .. }) => {
                estimate_job_ms(JobShape { raw_votes: 1, ..JobShape::default() })
            }
            Work::Job(job) if job.get_lane() == JobLane::Store => {
                self.sample_fsync_ms().max(job.estimate_duration_ms())
            }
            Work::Job(job) => job.estimate_duration_ms(),
        }
    }

    pub(super) fn start_work(&mut self, work: Work) {
        let duration_ms = self.sample_duration_ms(&work);
        let pool = match &work {
            Work::Sign(..) => &mut self.workers.signer,
            Work::VerifyProposal(_) | Work::Task(Task::Verify { .. }) => {
                &mut self.workers.verifiers
            }
            Work::Task(Task::Prove { .. } | Task::ProveProposal { .. }) => &mut self.workers.prover,
            Work::Job(job) if job.get_lane() == JobLane::Store => &mut self.workers.store,
            Work::Job(_) => &mut self.workers.background,
        };
        self.running_work.push_event(pool.schedule_work(self.time.uptime_ms, duration_ms), work);
    }

    pub(super) fn finish_work(&mut self, work: Work, effects: &mut Effects) -> anyhow::Result<()> {
        let (spec, now) = (&self.context.spec, self.time.clock_ms);
        match work {
            Work::Sign(watermarks, request) => {
                self.watermark_file.save(watermarks)?;
                let entry = create_audit_entry(spec.membership.get_validators(self.node), &request);
                tracing::debug!("signed {entry:?}");
                effects.audit_entries.push(entry);
                self.replica.handle_input(now, self.sign_request(request));
            }
            Work::VerifyProposal(signed) => {
                if let Some(valid) = signatures::verify_proposal(&spec.chain_id, *signed) {
                    self.replica.handle_input(now, ReplicaInput::ProposalVerified(Box::new(valid)));
                }
            }
            Work::Task(task) => {
                self.replica.handle_input(now, ReplicaInput::TaskDone(self.run_task(task)));
            }
            Work::Job(job) => {
                self.pass_chain_input(ChainInput::JobDone(self.executor.run_job(job)));
            }
        }
        Ok(())
    }

    fn sign_request(&self, request: SignRequest) -> ReplicaInput {
        let spec = &self.context.spec;
        match request {
            SignRequest::Vote(vote) => {
                ReplicaInput::VotesSigned(signatures::sign_votes(spec, self.node, vote))
            }
            SignRequest::Proposal(proposal) => ReplicaInput::ProposalSigned(Box::new(
                signatures::sign_proposal(&spec.chain_id, self.node, *proposal),
            )),
        }
    }

    fn run_task(&self, task: Task) -> TaskResult {
        let chain_id = &self.context.spec.chain_id;
        let (kind, task_id, partial) = match task {
            Task::Verify { task_id, partial } => {
                ("verification", task_id, signatures::verify_partial(chain_id, partial))
            }
            Task::Prove { task_id, inputs } => {
                ("job", task_id, signatures::prove_votes(chain_id, &inputs))
            }
            Task::ProveProposal { task_id } => ("proposal job", task_id, None),
        };
        tracing::debug!(
            task_id,
            partial = ?partial.as_ref().map(|partial| (partial.vote.target, partial.get_depth(), &partial.signers)),
            "{kind} ended"
        );
        TaskResult { task_id, partial }
    }

    /// Ends the process by a power loss in the middle of its queued disk work.
    pub fn lose_power(mut self, disk: &MemoryDisk) {
        disk.fail_after(self.rng.random_range(0..=MAX_OPERATIONS_BEFORE_CRASH));
        let batches = std::iter::from_fn(|| self.running_work.pop_due_events(u64::MAX));
        for work in batches.flat_map(|(_, batch)| batch) {
            match work {
                Work::Sign(watermarks, _) => drop(self.watermark_file.save(watermarks)),
                Work::Job(job) => drop(self.executor.run_job(job)),
                Work::VerifyProposal(_) | Work::Task(_) => {}
            }
        }
        let seed = self.rng.random();
        drop(self);
        disk.lose_power(seed);
    }
}
