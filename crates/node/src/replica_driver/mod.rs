//! Runs the replica on a thread that does no heavy work: signing, verification, proving and all
//! disk access happen on other threads, whose results come back as inputs.

mod audit_log;
mod evidence;
mod publisher;
mod sender;
mod signer;
mod workers;

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender, select_biased, unbounded};
use slotfin_crypto::ValidatorKeys;
use slotfin_network::{ControlEvent, Delivery};
use slotfin_replica::{Replica, ReplicaInput, ReplicaOutput, ReplicaSetup, SignRequest};
use slotfin_types::{ChainCommand, ChainEvent, Misbehavior, RestoredChain, UnixMs, Watermarks};

pub use self::publisher::{ReplicaHandle, ReplicaReports};
pub(crate) use self::{publisher::Publisher, signer::Signer};
use self::{sender::PacedSender, workers::Workers};
use crate::{DriverContext, clock::MAX_SLEEP_MS, spawn_core_thread, threads::ThreadCounts};

/// The most inputs between two checks of the timers.
const MAX_BATCH_INPUTS: usize = 64;
/// Keeps a wakeup that is already due from turning the loop into a busy wait.
const MIN_SLEEP: Duration = Duration::from_millis(1);

/// The replica's queues from the transport, and to and from the chain.
pub(crate) struct ReplicaQueues {
    pub control: Receiver<ControlEvent>,
    pub consensus: Receiver<Delivery>,
    pub chain_commands: Sender<ChainCommand>,
    pub chain_events: Receiver<ChainEvent>,
}

/// Starts the replica with its signer, verifiers and prover lane.
pub(crate) fn start_replica(
    context: &DriverContext,
    signer: Signer,
    publisher: Publisher,
    keys: Arc<ValidatorKeys>,
    restored: RestoredChain,
    queues: ReplicaQueues,
) {
    let setup = ReplicaSetup {
        spec: context.spec.clone(),
        config: context.config.protocol.clone(),
        node: context.node,
        boot_id: context.boot_id,
        watermarks: signer.get_watermarks(),
        restored,
    };
    let replica = Replica::new(setup, context.clock.read_ms());
    // Each result answers one request, and the request queues are bounded.
    let (result_sender, results) = unbounded();
    let verifier_count = ThreadCounts::from_available_cores()
        .count_verifiers(context.config.protocol.aggregation.verifier_core_count.get());
    let driver = ReplicaDriver {
        context: context.clone(),
        replica,
        queues,
        results,
        sender: PacedSender::start_thread(context),
        sign_requests: signer.start_thread(result_sender.clone()),
        workers: Workers::start_threads(context, keys, verifier_count, &result_sender),
        publisher,
        misbehavior: None,
        last_tick: 0,
    };
    spawn_core_thread("replica", move || driver.run_loop());
}

struct ReplicaDriver {
    context: DriverContext,
    replica: Replica,
    queues: ReplicaQueues,
    results: Receiver<ReplicaInput>,
    sender: PacedSender,
    sign_requests: Sender<(Watermarks, SignRequest)>,
    workers: Workers,
    publisher: Publisher,
    misbehavior: Option<Misbehavior>,
    last_tick: UnixMs,
}

impl ReplicaDriver {
    fn run_loop(mut self) -> anyhow::Result<()> {
        loop {
            let now = self.context.clock.read_ms();
            self.publisher.publish_state(&self.replica, now);
            let wakeup = self.replica.get_next_wakeup(now);
            self.process_batch(self.context.clock.compute_timeout(wakeup).max(MIN_SLEEP))?;

            let now = self.context.clock.read_ms();
            if now >= wakeup || now.abs_diff(self.last_tick) >= MAX_SLEEP_MS {
                self.last_tick = now;
                self.update_misbehavior()?;
                self.apply_input(ReplicaInput::Tick)?;
            }
        }
    }

    /// Waits up to `timeout` for an input, then processes those that are ready.
    fn process_batch(&mut self, mut timeout: Duration) -> anyhow::Result<()> {
        for _ in 0..MAX_BATCH_INPUTS {
            if !self.process_input(std::mem::take(&mut timeout))? {
                return Ok(());
            }
        }
        // A flood of control packets must not starve partials.
        self.queues.consensus.try_recv().map_or(Ok(()), |delivery| self.apply_packet(delivery))
    }

    /// Processes the input of the highest priority. Returns whether one arrived within `timeout`.
    fn process_input(&mut self, timeout: Duration) -> anyhow::Result<bool> {
        select_biased! {
            recv(self.results) -> input => self.apply_input(input?)?,
            recv(self.queues.chain_events) -> event => self.apply_input(ReplicaInput::Chain(event?))?,
            recv(self.queues.control) -> event => match event? {
                ControlEvent::Connected(peer) => self.apply_input(ReplicaInput::PeerConnected(peer))?,
                ControlEvent::Disconnected(peer) => self.apply_input(ReplicaInput::PeerDisconnected(peer))?,
                ControlEvent::Packet(delivery) => self.apply_packet(delivery)?,
            },
            recv(self.queues.consensus) -> delivery => self.apply_packet(delivery?)?,
            default(timeout) => return Ok(false),
        }
        Ok(true)
    }

    fn update_misbehavior(&mut self) -> anyhow::Result<()> {
        let misbehavior = self.context.faults.borrow().misbehavior;
        if std::mem::replace(&mut self.misbehavior, misbehavior) != misbehavior {
            self.apply_input(ReplicaInput::SetMisbehavior(misbehavior))?;
        }
        Ok(())
    }

    fn apply_packet(&mut self, delivery: Delivery) -> anyhow::Result<()> {
        self.apply_input(ReplicaInput::Packet(delivery.sender, delivery.packet))
    }

    fn apply_input(&mut self, input: ReplicaInput) -> anyhow::Result<()> {
        self.replica.handle_input(self.context.clock.read_ms(), input);
        while let Some(output) = self.replica.poll_output() {
            match output {
                ReplicaOutput::Send(outgoing) => self.sender.send_packet(outgoing),
                ReplicaOutput::Chain(command) => self
                    .queues
                    .chain_commands
                    .try_send(command)
                    .context("cannot queue a chain command")?,
                ReplicaOutput::Sign(watermarks, request) => self
                    .sign_requests
                    .try_send((watermarks, request))
                    .context("cannot queue a signing request")?,
                ReplicaOutput::VerifyProposal(proposal) => self.workers.submit_proposal(*proposal),
                ReplicaOutput::Run(task) => self.workers.submit_task(task)?,
            }
        }
        Ok(())
    }
}
