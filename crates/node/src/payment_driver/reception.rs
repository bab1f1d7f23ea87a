//! The threads that verify peers' batches.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use slotfin_crypto::get_thread_cpu_time;
use slotfin_mempool::ReceptionQueue;
use slotfin_network::Delivery;

use super::PaymentHandle;
use crate::{DriverContext, cpu_budget::run_with_cpu_budget, threads::LowPriority};

#[derive(Clone)]
pub(super) struct ReceptionWorker {
    pub context: DriverContext,
    pub handle: PaymentHandle,
    pub deliveries: Receiver<Delivery>,
    /// The worker that holds the lock waits for the next group.
    pub queue: Arc<Mutex<ReceptionQueue<Delivery>>>,
    pub batch_notifier: Sender<()>,
}

impl ReceptionWorker {
    /// Peers' acknowledgements wait for this work, so its priority is low only while it is heavy.
    pub fn run_groups(&self) -> anyhow::Result<()> {
        run_with_cpu_budget(LowPriority::Reception, || match self.run_next_group() {
            Ok(()) => ControlFlow::Continue(()),
            failure => ControlFlow::Break(failure),
        })?
    }

    fn run_next_group(&self) -> anyhow::Result<()> {
        let DriverContext { clock, executor, .. } = &self.context;
        let (group, is_congested) = self.wait_for_group()?;
        let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
        let admitted = group.iter().filter(|delivery| executor.admit_delivery(delivery));
        let packets = admitted.map(|delivery| (delivery.sender, &delivery.packet));
        self.handle.get_pool().handle_batch_packets(clock.read_ms(), packets);
        let wait_time = start.elapsed().saturating_sub(get_thread_cpu_time() - start_cpu_time);
        self.handle.notify_log();
        // A full channel already holds a signal.
        let _ = self.batch_notifier.try_send(());
        self.handle.record_reception(wait_time, is_congested);
        Ok(())
    }

    /// Returns the next group, and whether the rest of the queue is congested.
    fn wait_for_group(&self) -> anyhow::Result<(Vec<Delivery>, bool)> {
        let spec = self.handle.get_pool().get_spec();
        let (mut queue, mut received) = (self.queue.lock(), None);
        loop {
            let now = self.context.clock.read_ms();
            for delivery in received.take().into_iter().chain(self.deliveries.try_iter()) {
                let Delivery { sender, packet, arrival_time, .. } = &delivery;
                let arrival_ms = now.saturating_sub(arrival_time.elapsed().as_millis() as u64);
                queue.push_item(
                    arrival_ms,
                    packet.get_origin(*sender),
                    packet.body.len(),
                    delivery,
                );
            }
            if let Some(group) = queue.poll_group(now) {
                return Ok((group, queue.is_congested(now, &spec.membership)));
            }
            match queue.get_timeout_ms(now) {
                // Waiting on the channel would cost a wakeup for each packet.
                Some(timeout_ms) => std::thread::sleep(Duration::from_millis(timeout_ms)),
                None => received = Some(self.deliveries.recv()?),
            }
        }
    }
}
