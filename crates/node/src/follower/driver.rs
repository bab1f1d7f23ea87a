//! Runs a follower's chain, and executes its effects with HTTP in place of the transport.

use std::{sync::Arc, time::Instant};

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender, unbounded};
use slotfin_chain::{Chain, ChainExecutor, ChainInput, ChainView, Job, SyncRequest};
use slotfin_core::{Effect, FinalityConflict, Work, WorkerQueue};
use slotfin_replica::ReplicaInput;
use slotfin_storage::DataDirectory;
use slotfin_types::{ChainEvent, ChainSpec, Outgoing, Prover};
use tokio::runtime::Handle;

use super::{
    status::{FollowerStatus, to_node_index},
    upstream::Upstream,
};
use crate::{
    Clock,
    replica_driver::log_finality,
    spawn_core_thread,
    threads::{ThreadCounts, raise_thread_niceness},
};

/// What the threads and tasks of a follower share.
pub(super) struct Follower {
    pub spec: Arc<ChainSpec>,
    pub clock: Clock,
    /// Monotonic, so that a correction of `clock` also corrects the slot of the start.
    pub start_time: Instant,
    pub directory: DataDirectory,
    pub view: ChainView,
    pub executor: ChainExecutor,
    pub prover: Arc<dyn Prover>,
    pub status: Arc<FollowerStatus>,
    pub upstreams: Vec<Upstream>,
    /// Verifies the pieces of a proof.
    pub verifiers: rayon::ThreadPool,
    pub verification_turn: tokio::sync::Mutex<()>,
    pub runtime: Handle,
    /// The chain limits its open requests and jobs, and the polls have a least interval.
    pub inputs: (Sender<ChainInput>, Receiver<ChainInput>),
}

/// By the discriminant of [`WorkerQueue`]. A queue gets its threads with its first job.
type JobQueues = [Option<Sender<Job>>; WorkerQueue::ALL.len()];

impl Follower {
    /// Starts the chain's thread and the polls.
    pub fn start(self, chain: Chain) {
        let follower = Arc::new(self);
        for index in 0..follower.upstreams.len() {
            follower.runtime.spawn(follower.clone().poll_upstream(index));
        }
        spawn_core_thread("chain", move || follower.run_chain(chain));
    }

    pub fn pass_input(&self, input: ChainInput) {
        self.inputs.0.send(input).expect("the follower holds the receiver");
    }

    fn run_chain(self: Arc<Self>, mut chain: Chain) -> anyhow::Result<()> {
        let (clock, inputs, mut queues) = (&self.clock, &self.inputs.1, JobQueues::default());
        loop {
            let timeout = clock.compute_timeout(chain.get_next_wakeup(clock.read_ms()));
            let input = inputs.recv_timeout(timeout).unwrap_or(ChainInput::Tick);
            chain.handle_input(clock.read_ms(), input);
            while let Some(output) = chain.poll_output() {
                self.execute_effect(output.into(), &mut queues)?;
                // A finished fsync does not wait for a whole run of imports.
                if !inputs.is_empty() {
                    break;
                }
            }
        }
    }

    fn execute_effect(
        self: &Arc<Self>,
        effect: Effect,
        queues: &mut JobQueues,
    ) -> anyhow::Result<()> {
        match effect {
            Effect::Send(outgoing) => self.send_request(outgoing),
            Effect::Replica(ReplicaInput::Chain(ChainEvent::Finalized {
                checkpoint,
                header,
                ..
            })) => {
                let (uptime_ms, now) =
                    (self.start_time.elapsed().as_millis() as u64, self.clock.read_ms());
                let [start_slot, slot] =
                    [now.saturating_sub(uptime_ms), now].map(|time| self.spec.clock.get_slot(time));
                let epoch = self.view.get_epochs().get_sets().get_latest().epoch;
                if self.status.record_finalization(start_slot..=slot, epoch, checkpoint, header) {
                    self.directory.set_data_loss(None)?;
                }
                log_finality(&self.status.subscribe_status().borrow());
            }
            Effect::Run(Work::SaveConflict { description, proofs }) => {
                return Err(
                    FinalityConflict::save_proofs(&self.directory, &description, &proofs).into()
                );
            }
            Effect::Run(work) => {
                let queue = work.get_queue();
                let Work::Job(job) = work else {
                    anyhow::bail!("a follower has no {queue:?} queue")
                };
                let sender =
                    queues[queue as usize].get_or_insert_with(|| self.start_workers(queue));
                sender.send(job).ok().context("cannot queue a job")?;
            }
            Effect::Stop(error) => return Err(error),
            // A follower has no replica, no pool and no transport.
            Effect::Replica(_) | Effect::Pool(_) | Effect::SetPeers(_) => {}
            Effect::Chain(input) => self.pass_input(input),
        }
        Ok(())
    }

    fn send_request(self: &Arc<Self>, Outgoing { recipients, packet }: Outgoing) {
        let Some(request) = SyncRequest::from_packet(&packet) else { return };
        let indexes = 0..self.upstreams.len();
        for index in indexes.filter(|index| recipients.contains(&to_node_index(*index))) {
            let (follower, packet) = (self.clone(), packet.clone());
            self.runtime.spawn(async move {
                let answer = follower.upstreams[index].fetch_answer(request, packet).await;
                follower.pass_input(match answer {
                    Some(answer) => ChainInput::Packet(to_node_index(index), answer),
                    None => ChainInput::ExchangeFailed(to_node_index(index), request),
                });
            });
        }
    }

    fn start_workers(self: &Arc<Self>, queue: WorkerQueue) -> Sender<Job> {
        let (sender, jobs) = unbounded();
        for _ in 0..queue.get_thread_count(ThreadCounts::from_available_cores().count_verifiers(0))
        {
            let (follower, jobs) = (self.clone(), jobs.clone());
            spawn_core_thread(&format!("{queue:?}").to_lowercase(), move || {
                raise_thread_niceness(queue.get_niceness())?;
                loop {
                    follower
                        .pass_input(ChainInput::JobDone(follower.executor.run_job(jobs.recv()?)));
                }
            });
        }
        sender
    }
}
