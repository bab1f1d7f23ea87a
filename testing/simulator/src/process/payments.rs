//! The payment path of a process. Verifying a payment takes no time; a write to the intake log
//! takes one fsync.

use slotfin_chain::ChainInput;
use slotfin_core::{BatchLog, Effect};
use slotfin_mempool::{Answer, ClientId, Intake, LogWrite, PaymentPool, ReceptionQueue};
use slotfin_storage::DataDirectory;
use slotfin_types::{NodeIndex, Outgoing, Packet, Payment, Topic, UnixMs};

use super::{Effects, Process, ProcessTime};

/// Identifies a client's request.
pub(crate) type RequestId = u64;

pub(super) struct PaymentPath {
    intake: Intake<RequestId>,
    reception: ReceptionQueue<(NodeIndex, Packet)>,
    log: BatchLog,
    new_requests: Vec<(RequestId, Payment)>,
    /// The running write, after the uptime at which it ends.
    running_write: Option<(u64, LogWrite)>,
}

impl PaymentPath {
    /// Replays the intake log into `pool`.
    pub fn open(
        now: UnixMs,
        directory: &DataDirectory,
        pool: &PaymentPool,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            intake: Intake::new(pool.clone()),
            reception: ReceptionQueue::new(pool.get_spec().clock),
            log: BatchLog::open(now, directory, pool.clone())?,
            new_requests: Vec::new(),
            running_write: None,
        })
    }
}

impl Process {
    /// Receives `POST /v1/payments`. A later step puts the answer in [`Effects::answers`].
    pub fn submit_payment(&mut self, request: RequestId, payment: Payment) {
        self.payments.new_requests.push((request, payment));
        self.has_payment_input = true;
    }

    pub(super) fn handle_pool_packet(&mut self, peer: NodeIndex, packet: &Packet) {
        let now = self.time.clock_ms;
        self.has_payment_input = true;
        if packet.topic == Topic::Payments {
            let (source, item) = (packet.get_origin(peer), (peer, packet.clone()));
            self.payments.reception.push_item(now, source, packet.body.len(), item);
        } else {
            self.send_pool_packets(self.pool.handle_control_packet(now, peer, packet));
        }
    }

    fn send_pool_packets(&mut self, packets: Vec<Outgoing>) {
        packets.into_iter().for_each(|outgoing| self.execute_effect(Effect::Send(outgoing)));
    }

    /// Runs every stage that is due. Returns the uptime at which one is next due.
    pub(super) fn run_payment_path(&mut self, effects: &mut Effects) -> anyhow::Result<u64> {
        let ProcessTime { clock_ms: now, uptime_ms } = self.time;
        while let Some(group) = self.payments.reception.poll_group(now) {
            group.iter().for_each(|(_, packet)| self.charge_payment_checks(packet));
            let packets = group.iter().map(|(peer, packet)| (*peer, packet));
            self.pool.handle_batch_packets(now, packets);
            self.pass_chain_input(ChainInput::BatchesArrived);
        }
        self.run_intake(&mut effects.answers);
        self.send_pool_packets(self.pool.handle_tick(now));
        self.run_writes()?;

        let PaymentPath { intake, reception, running_write, .. } = &mut self.payments;
        effects.answers.extend(intake.poll_answers(uptime_ms));
        let wakeups = [
            intake.get_micro_batch_wakeup(),
            self.pool.get_write_timeout_ms(now).map(|timeout_ms| uptime_ms + timeout_ms),
            intake.get_answer_wakeup(),
            running_write.as_ref().map(|(end_ms, _)| *end_ms),
            reception.get_timeout_ms(now).map(|timeout_ms| uptime_ms + timeout_ms),
        ];
        Ok(wakeups
            .into_iter()
            .flatten()
            .fold(uptime_ms + self.pool.get_next_wakeup(now) - now, u64::min))
    }

    fn run_intake(&mut self, answers: &mut Vec<(RequestId, Answer)>) {
        let ProcessTime { clock_ms: now, uptime_ms } = self.time;
        let PaymentPath { intake, new_requests, .. } = &mut self.payments;
        for (request, payment) in new_requests.drain(..) {
            if let Err(payments) =
                intake.push_request(uptime_ms, ClientId::default(), vec![payment], request)
            {
                answers.push((request, self.pool.answer_without_queue(&payments)));
            }
        }
        while let Some(micro_batch) = intake.poll_micro_batch(uptime_ms, now) {
            intake.push_decided(uptime_ms, micro_batch.decide_requests(now));
        }
    }

    fn run_writes(&mut self) -> anyhow::Result<()> {
        let ProcessTime { clock_ms: now, uptime_ms } = self.time;
        let PaymentPath { log, running_write, .. } = &mut self.payments;
        if let Some((_, write)) = running_write.take_if(|(end_ms, _)| *end_ms <= uptime_ms) {
            log.append_write(&write)?;
            let receipts = log.finish_write(now);
            log.prune_segments()?;
            self.send_pool_packets(receipts);
        }
        if let Some(write) = self.pool.poll_write(now) {
            let end_ms = uptime_ms + self.sample_fsync_ms().ceil() as u64;
            self.payments.running_write = Some((end_ms, write));
        }
        Ok(())
    }
}
