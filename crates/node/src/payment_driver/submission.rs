//! Shares the [`Intake`] between the HTTP tasks and the driver's threads.

use std::sync::{Arc, mpsc::SyncSender};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use slotfin_mempool::{Answer, ClientId, Intake, PaymentPool, Undecided};
use slotfin_types::Payment;
use tokio::sync::oneshot;

use crate::Clock;

type NodeIntake = Intake<oneshot::Sender<Answer>>;

struct SharedIntake {
    pool: PaymentPool,
    clock: Clock,
    start_time: Instant,
    intake: Mutex<NodeIntake>,
    micro_batch_signal: Condvar,
    log_notifier: SyncSender<()>,
    timer_notifier: SyncSender<()>,
}

/// Submits payments to a running node.
#[derive(Clone)]
pub struct PaymentHandle(Arc<SharedIntake>);

impl PaymentHandle {
    /// `timer_notifier` is signalled when the pool's or the answers' next wakeup may be earlier.
    pub(super) fn new(
        pool: PaymentPool,
        clock: Clock,
        timer_notifier: SyncSender<()>,
        log_notifier: SyncSender<()>,
    ) -> Self {
        Self(Arc::new(SharedIntake {
            intake: Mutex::new(Intake::new(pool.clone())),
            pool,
            clock,
            start_time: Instant::now(),
            micro_batch_signal: Condvar::new(),
            log_notifier,
            timer_notifier,
        }))
    }

    /// The node's pool.
    pub fn get_pool(&self) -> &PaymentPool {
        &self.0.pool
    }

    /// The number of payments whose requests timed out without enough receipts.
    pub fn get_undecided_count(&self) -> u64 {
        self.0.intake.lock().undecided_count()
    }

    /// Returns once the admitted payments are durable and replicated, or have timed out.
    pub async fn submit_payments(&self, client: ClientId, payments: Vec<Payment>) -> Answer {
        match self.push_request(client, payments) {
            Ok(answer) => answer.await.unwrap_or(Err(Undecided)),
            Err(payments) => self.0.pool.answer_without_queue(&payments),
        }
    }

    fn push_request(
        &self,
        client: ClientId,
        payments: Vec<Payment>,
    ) -> Result<oneshot::Receiver<Answer>, Vec<Payment>> {
        let ((reply, answer), mut intake) = (oneshot::channel(), self.0.intake.lock());
        let previous_wakeup = intake.get_micro_batch_wakeup();
        intake.push_request(self.read_uptime_ms(), client, payments, reply)?;
        if intake.get_micro_batch_wakeup() != previous_wakeup {
            self.0.micro_batch_signal.notify_one();
        }
        Ok(answer)
    }

    fn read_uptime_ms(&self) -> u64 {
        self.0.start_time.elapsed().as_millis() as u64
    }

    /// Waits for a micro-batch, and verifies and admits its payments.
    pub(super) fn run_next_micro_batch(&self) {
        let SharedIntake { clock, micro_batch_signal, .. } = &*self.0;
        let mut intake = self.0.intake.lock();
        let micro_batch = loop {
            if let Some(micro_batch) =
                intake.poll_micro_batch(self.read_uptime_ms(), clock.read_ms())
            {
                break micro_batch;
            }
            match intake.get_micro_batch_wakeup().map(Duration::from_millis) {
                Some(wakeup) => {
                    micro_batch_signal.wait_until(&mut intake, self.0.start_time + wakeup);
                }
                None => micro_batch_signal.wait(&mut intake),
            }
        };
        if intake.get_micro_batch_wakeup().is_some() {
            micro_batch_signal.notify_one();
        }
        let decided =
            MutexGuard::unlocked(&mut intake, || micro_batch.decide_requests(clock.read_ms()));
        intake.push_decided(self.read_uptime_ms(), decided);
        drop(intake);
        // A full channel already holds a signal.
        let _ = self.0.timer_notifier.try_send(());
    }

    /// Wakes the thread of the intake log, after the pool may have stored batches.
    pub(super) fn notify_log(&self) {
        let _ = self.0.log_notifier.try_send(());
    }

    /// Answers the requests that are complete or have timed out. Returns the time until the next
    /// timeout.
    pub(super) fn send_answers(&self) -> Option<Duration> {
        let (mut intake, uptime_ms) = (self.0.intake.lock(), self.read_uptime_ms());
        let (answers, wakeup_ms) = (intake.poll_answers(uptime_ms), intake.get_answer_wakeup());
        drop(intake);
        for (reply, answer) in answers {
            // The client may have disconnected.
            let _ = reply.send(answer);
        }
        wakeup_ms.map(|wakeup_ms| Duration::from_millis(wakeup_ms.saturating_sub(uptime_ms)))
    }

    pub(super) fn record_reception(&self, wait_time: Duration, is_congested: bool) {
        let wait_ms = wait_time.as_secs_f64() * 1e3;
        self.0.intake.lock().record_reception(self.read_uptime_ms(), wait_ms, is_congested);
    }
}
