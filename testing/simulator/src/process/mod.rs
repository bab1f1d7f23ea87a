//! One run of a node's process: the real replica, chain, pool and storage code under a driver
//! that models threads. Dropping it is a crash.

mod cpu;
mod work;

use std::sync::Arc;

use anyhow::Context as _;
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_chain::{
    Chain, ChainExecutor, ChainInput, ChainOutput, ChainSetup, ChainView, OpenedChain, open_chain,
};
use slotfin_ledger::FinalizedState;
use slotfin_mempool::{Admission, ClientId, PaymentPool, Refusal};
use slotfin_replica::{Replica, ReplicaInput, ReplicaOutput, ReplicaSetup};
use slotfin_storage::{DataDirectory, IntakeLog, MemoryDisk, WatermarkFile};
use slotfin_testkit::{conditions::NodeConditions, history::AuditEntry};
use slotfin_types::{ChainEvent, Misbehavior, NodeIndex, Outgoing, Packet, Payment, Topic, UnixMs};

use crate::{context::Context, event_queue::EventQueue, network::TransportEvent, signatures};
use work::{Work, Workers};

/// The two clocks of a process.
#[derive(Clone, Copy)]
pub(crate) struct ProcessTime {
    /// The node's clock, which faults can offset.
    pub clock_ms: UnixMs,
    /// A monotonic clock that stands still during a pause.
    pub uptime_ms: u64,
}

/// What processes did to the outside.
#[derive(Default)]
pub(crate) struct Effects {
    pub packets: Vec<Outgoing>,
    pub audit_entries: Vec<AuditEntry>,
    pub busy_ms: f64,
}

pub(crate) struct Process {
    context: Arc<Context>,
    node: NodeIndex,
    rng: ChaCha8Rng,
    time: ProcessTime,
    conditions: NodeConditions,
    pub replica: Replica,
    chain: Chain,
    /// Whether the chain had an input since its outputs were drained. Polling it is not free.
    has_chain_input: bool,
    executor: ChainExecutor,
    pub view: ChainView,
    pub pool: PaymentPool,
    watermark_file: WatermarkFile,
    intake_log: IntakeLog,
    workers: Workers,
    running_work: EventQueue<Work>,
    /// The uptime at which the replica, the chain and the pool need their next tick.
    tick_times_ms: [u64; 3],
}

impl Process {
    /// Opens `disk` as a node does at start-up.
    pub fn start(
        context: Arc<Context>,
        node: NodeIndex,
        disk: &MemoryDisk,
        seed: u64,
        time: ProcessTime,
        conditions: NodeConditions,
    ) -> anyhow::Result<Self> {
        let (spec, mut rng) = (&context.spec, ChaCha8Rng::seed_from_u64(seed));
        let directory = DataDirectory::open(Arc::new(disk.clone()), spec)?;
        let watermark_file = WatermarkFile::open(&directory)?;
        let (chain_id, chain_seed) = (spec.chain_id, rng.random());
        let chain_setup = ChainSetup {
            spec: spec.clone(),
            config: context.chain_config.clone(),
            node,
            directory: directory.clone(),
            seed: chain_seed,
            verify_payments: Arc::new(signatures::verify_payments),
            verify_certificate: Arc::new(move |proof| {
                signatures::verify_certificate(&chain_id, proof)
            }),
        };
        let OpenedChain { chain, executor, view, pool, restored } =
            open_chain(chain_setup, || {
                FinalizedState::from_genesis(spec, &context.accounts[..], chain_seed)
                    .map_err(|error| error.to_string())
            })?;
        let intake_log = IntakeLog::open(&directory, restored.finalized_header.slot, |payments| {
            pool.restore_payments(&payments);
        })?;
        let replica_setup = ReplicaSetup {
            spec: spec.clone(),
            config: context.options.protocol.clone(),
            node,
            boot_id: rng.random(),
            watermarks: watermark_file.get_watermarks(),
            restored,
        };
        let mut replica = Replica::new(replica_setup, time.clock_ms);
        replica.handle_input(time.clock_ms, ReplicaInput::SetMisbehavior(conditions.misbehavior));
        Ok(Self {
            workers: Workers::new(context.options.verifier_cores.get()),
            context,
            node,
            rng,
            time,
            conditions,
            replica,
            chain,
            has_chain_input: true,
            executor,
            view,
            pool,
            watermark_file,
            intake_log,
            running_work: EventQueue::default(),
            tick_times_ms: [0; 3],
        })
    }

    /// The uptime at which [`Process::run_step`] is due if no event arrives.
    pub fn get_next_wakeup(&self) -> u64 {
        let work_end_ms = self.running_work.get_next_time().unwrap_or(u64::MAX);
        self.tick_times_ms.into_iter().fold(work_end_ms, u64::min)
    }

    /// Handles `events`, and the work and the ticks that are due at `time`.
    pub fn run_step(
        &mut self,
        time: ProcessTime,
        conditions: NodeConditions,
        events: impl Iterator<Item = TransportEvent>,
        effects: &mut Effects,
    ) -> anyhow::Result<()> {
        let ProcessTime { clock_ms: now, uptime_ms } = time;
        self.time = time;
        if std::mem::replace(&mut self.conditions, conditions) != conditions {
            self.replica.handle_input(now, ReplicaInput::SetMisbehavior(conditions.misbehavior));
        }
        for event in events {
            self.handle_transport_event(event, effects);
            self.drain_outputs(effects)?;
        }
        while let Some((_, finished)) = self.running_work.pop_due_events(uptime_ms) {
            for work in finished {
                self.finish_work(work, effects)?;
                self.drain_outputs(effects)?;
            }
        }
        let [is_replica_due, is_chain_due, is_pool_due] =
            self.tick_times_ms.map(|tick_ms| tick_ms <= uptime_ms);
        if is_replica_due {
            self.replica.handle_input(now, ReplicaInput::Tick);
        }
        if is_chain_due {
            self.pass_chain_input(ChainInput::Tick);
        }
        if is_pool_due {
            effects.packets.extend(self.pool.handle_tick(now));
        }
        self.drain_outputs(effects)?;
        effects.busy_ms += self.workers.take_busy_ms();
        self.tick_times_ms = [
            self.replica.get_next_wakeup(now),
            self.chain.get_next_wakeup(now),
            self.pool.get_next_wakeup(now),
        ]
        .map(|wakeup| uptime_ms.saturating_add(wakeup.saturating_sub(now).max(1)));
        Ok(())
    }

    /// Admits `payment` and saves it in the intake log, as `POST /v1/payments` does.
    pub fn submit_payment(
        &mut self,
        now: UnixMs,
        payment: Payment,
    ) -> anyhow::Result<Result<Admission, Refusal>> {
        let mut results = self.pool.submit_payments(now, &[(ClientId::default(), payment)]);
        let result = results.pop().context("the pool returned no result for a submission")?;
        if result.is_ok_and(|admission| !admission.is_included) {
            self.pool.request_seal();
            self.intake_log.append(&[payment])?;
        }
        Ok(result)
    }

    fn is_withholding(&self) -> bool {
        self.conditions.misbehavior == Some(Misbehavior::Withhold)
    }

    fn handle_transport_event(&mut self, event: TransportEvent, effects: &mut Effects) {
        let input = match event {
            TransportEvent::Packet(peer, packet) => {
                return self.handle_packet(peer, &packet, effects);
            }
            TransportEvent::Connected(peer) => ReplicaInput::PeerConnected(peer),
            TransportEvent::Disconnected(peer) => ReplicaInput::PeerDisconnected(peer),
        };
        tracing::trace!(?input);
        self.replica.handle_input(self.time.clock_ms, input);
    }

    fn handle_packet(&mut self, peer: NodeIndex, packet: &Packet, effects: &mut Effects) {
        let now = self.time.clock_ms;
        if packet.is_stale(self.context.spec.clock.get_slot(now)) {
            return;
        }
        if let Some(tree) = &packet.relay {
            assert_eq!(tree.get_parent(self.node), Some(peer), "a packet left its relay tree");
            let recipients = tree.get_children(self.node);
            if !recipients.is_empty() && !self.is_withholding() {
                effects.packets.push(Outgoing { recipients, packet: packet.clone() });
            }
        }
        match packet.topic {
            Topic::Control | Topic::PartialControl | Topic::Partials | Topic::Certificates => {
                self.replica.handle_input(now, ReplicaInput::Packet(peer, packet.clone()));
            }
            Topic::Blocks | Topic::Sync => {
                self.pass_chain_input(ChainInput::Packet(peer, packet.clone()));
            }
            Topic::Payments | Topic::PaymentControl => {
                effects.packets.extend(self.pool.handle_packet(now, peer, packet));
                self.pass_chain_input(ChainInput::BatchesArrived);
            }
        }
    }

    fn send_packet(&self, outgoing: Outgoing, effects: &mut Effects) {
        let Outgoing { recipients, packet } = &outgoing;
        tracing::trace!(topic = ?packet.topic, bytes = packet.get_wire_bytes(), ?recipients, "send");
        if !(self.is_withholding() && matches!(packet.topic, Topic::Blocks | Topic::Sync)) {
            effects.packets.push(outgoing);
        }
    }

    fn pass_chain_input(&mut self, input: ChainInput) {
        self.has_chain_input = true;
        self.chain.handle_input(self.time.clock_ms, input);
    }

    fn drain_outputs(&mut self, effects: &mut Effects) -> anyhow::Result<()> {
        loop {
            if let Some(output) = self.replica.poll_output() {
                self.apply_replica_output(output, effects);
            } else if self.has_chain_input
                && let Some(output) = self.chain.poll_output()
            {
                self.apply_chain_output(output, effects)?;
            } else {
                self.has_chain_input = false;
                return Ok(());
            }
        }
    }

    fn apply_replica_output(&mut self, output: ReplicaOutput, effects: &mut Effects) {
        match output {
            ReplicaOutput::Send(outgoing) => self.send_packet(outgoing, effects),
            ReplicaOutput::Chain(command) => {
                tracing::debug!("command {:.150}", format!("{command:?}"));
                self.pass_chain_input(ChainInput::Command(command));
            }
            ReplicaOutput::Sign(watermarks, request) => {
                self.start_work(Work::Sign(watermarks, request))
            }
            ReplicaOutput::VerifyProposal(signed) => self.start_work(Work::VerifyProposal(signed)),
            ReplicaOutput::Run(task) => self.start_work(Work::Task(task)),
        }
    }

    fn apply_chain_output(
        &mut self,
        output: ChainOutput,
        effects: &mut Effects,
    ) -> anyhow::Result<()> {
        match output {
            ChainOutput::Event(event) => {
                tracing::debug!("event {:.150}", format!("{event:?}"));
                if let ChainEvent::Finalized { header, .. } = &event {
                    self.intake_log.drop_expired(header.slot)?;
                }
                self.replica.handle_input(self.time.clock_ms, ReplicaInput::Chain(event));
            }
            ChainOutput::Send(outgoing) => self.send_packet(outgoing, effects),
            ChainOutput::Run(job) => self.start_work(Work::Job(job)),
            ChainOutput::Fatal(error) => return Err(error.into()),
        }
        Ok(())
    }
}
