//! Passes peers' packets to the pool in groups, which share one signature check, and measures how
//! long they waited.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use slotfin_crypto::get_thread_cpu_time;
use slotfin_mempool::PaymentPool;
use slotfin_network::Delivery;
use slotfin_types::{Payment, SLOT_MS};

use super::admission_pacer::AdmissionPacer;
use crate::DriverContext;

/// A group takes no further packet once it has this size.
const MAX_GROUP_BYTES: usize = 512 * Payment::ENCODED_BYTES;
/// A packet waits this long for others, if the slot is within `GROUPING_OFFSETS_MS`.
const GROUPING_DELAY: Duration = Duration::from_millis(30);
/// The part of a slot in which no block is built or validated, so nothing waits for a batch.
const GROUPING_OFFSETS_MS: std::ops::Range<u64> = 400..SLOT_MS - 100;
/// A longer wait means that the network admits payments faster than this node verifies them.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// Tells the submission workers when to yield to payments that peers have already acknowledged.
#[derive(Clone)]
pub(super) struct ReceptionBacklog {
    deliveries: Receiver<Delivery>,
    was_last_group_late: Arc<AtomicBool>,
    pub pacer: Arc<Mutex<AdmissionPacer>>,
}

impl ReceptionBacklog {
    pub fn new(deliveries: Receiver<Delivery>) -> Self {
        let pacer = Arc::new(Mutex::new(AdmissionPacer::new(Instant::now())));
        Self { deliveries, was_last_group_late: Arc::default(), pacer }
    }

    pub fn is_congested(&self) -> bool {
        self.was_last_group_late.load(Ordering::Relaxed) && !self.deliveries.is_empty()
    }
}

#[derive(Clone)]
pub(super) struct ReceptionWorker {
    pub context: DriverContext,
    pub pool: PaymentPool,
    pub backlog: ReceptionBacklog,
    /// One worker at a time collects, so that idle workers do not split a group.
    pub collection_lock: Arc<Mutex<()>>,
    pub batch_notifier: Sender<()>,
}

impl ReceptionWorker {
    pub fn run_groups(&self) -> anyhow::Result<()> {
        loop {
            let group = self.collect_group()?;
            let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
            let admitted =
                group.iter().filter(|delivery| self.context.executor.admit_delivery(delivery));
            let packets = admitted.map(|delivery| (delivery.sender, &delivery.packet));
            let answers = self.pool.handle_packets(self.context.clock.read_ms(), packets);
            let wait_time = start.elapsed().saturating_sub(get_thread_cpu_time() - start_cpu_time);
            self.backlog.pacer.lock().record_wait(Instant::now(), wait_time);
            answers.into_iter().for_each(|answer| self.context.executor.send_packet(answer));
            // A full channel already holds a signal.
            let _ = self.batch_notifier.try_send(());
        }
    }

    fn collect_group(&self) -> anyhow::Result<Vec<Delivery>> {
        let (_guard, deliveries) = (self.collection_lock.lock(), &self.backlog.deliveries);
        let first = deliveries.recv()?;
        let queue_delay = first.arrival_time.elapsed();
        self.backlog.was_last_group_late.store(queue_delay > MAX_QUEUE_DELAY, Ordering::Relaxed);
        if GROUPING_OFFSETS_MS.contains(&self.read_slot_offset_ms()) {
            std::thread::sleep(GROUPING_DELAY.saturating_sub(queue_delay));
        }
        let (mut byte_count, mut group) = (first.packet.body.len(), vec![first]);
        while byte_count < MAX_GROUP_BYTES
            && let Ok(delivery) = deliveries.try_recv()
        {
            byte_count += delivery.packet.body.len();
            group.push(delivery);
        }
        Ok(group)
    }

    fn read_slot_offset_ms(&self) -> u64 {
        let (now, slots) = (self.context.clock.read_ms(), &self.context.spec.clock);
        now.saturating_sub(slots.get_slot_start(slots.get_slot(now)))
    }
}
