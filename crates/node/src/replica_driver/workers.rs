//! The threads that do the replica's CPU work. Proposals have a thread of their own, so that a
//! proposal never waits behind the verification of proofs.

use std::sync::Arc;

use anyhow::Context as _;
use crossbeam_channel::{Sender, bounded, unbounded};
use slotfin_aggregation::{Task, TaskResult};
use slotfin_crypto::{Prover, StandInProver, ValidatorKeys};
use slotfin_replica::ReplicaInput;
use slotfin_types::SignedProposal;

use crate::{DriverContext, spawn_core_thread};

/// Further proposals are dropped, like lost packets.
const MAX_QUEUED_PROPOSALS: usize = 512;

/// The task queues need no limit of their own: the replica limits its outstanding tasks.
pub(super) struct Workers {
    proposals: Sender<SignedProposal>,
    verifier_tasks: Sender<Task>,
    lane_tasks: Sender<Task>,
}

impl Workers {
    pub fn start_threads(
        context: &DriverContext,
        keys: Arc<ValidatorKeys>,
        verifier_count: usize,
        results: &Sender<ReplicaInput>,
    ) -> Self {
        let prover = StandInProver::new(keys.clone(), context.spec.genesis.prover_profile);
        let start_pool = |name, thread_count| {
            let (sender, tasks) = unbounded();
            for _ in 0..thread_count {
                let (tasks, results) = (tasks.clone(), results.clone());
                let (prover, faults) = (prover.clone(), context.faults.clone());
                spawn_core_thread(name, move || {
                    loop {
                        let task = tasks.recv()?;
                        let slowdown = faults.borrow().prover_slowdown;
                        results.send(ReplicaInput::TaskDone(run_task(&prover, task, slowdown)))?;
                    }
                });
            }
            sender
        };
        Self {
            proposals: start_proposal_verifier(keys, results.clone()),
            verifier_tasks: start_pool("verifier", verifier_count),
            lane_tasks: start_pool("prover", 1),
        }
    }

    pub fn submit_proposal(&self, proposal: SignedProposal) {
        self.proposals.try_send(proposal).ok();
    }

    pub fn submit_task(&self, task: Task) -> anyhow::Result<()> {
        let queue = match task {
            Task::Verify { .. } => &self.verifier_tasks,
            Task::Prove { .. } | Task::ProveProposal { .. } => &self.lane_tasks,
        };
        queue.send(task).context("cannot queue a task")
    }
}

fn start_proposal_verifier(
    keys: Arc<ValidatorKeys>,
    results: Sender<ReplicaInput>,
) -> Sender<SignedProposal> {
    let (sender, proposals) = bounded(MAX_QUEUED_PROPOSALS);
    spawn_core_thread("proposals", move || {
        loop {
            if let Some(verified) = keys.verify_proposal(proposals.recv()?) {
                results.send(ReplicaInput::ProposalVerified(Box::new(verified)))?;
            }
        }
    });
    sender
}

fn run_task(prover: &impl Prover, task: Task, slowdown: f64) -> TaskResult {
    match task {
        Task::Verify { task_id, partial } => {
            TaskResult { task_id, partial: prover.verify_partial(partial) }
        }
        Task::Prove { task_id, inputs } => {
            TaskResult { task_id, partial: prover.prove_votes(&inputs, slowdown) }
        }
        Task::ProveProposal { task_id } => {
            prover.prove_proposal(slowdown);
            TaskResult { task_id, partial: None }
        }
    }
}
