//! One node's upload cap. Control packets leave first, then consensus packets. Batches and blocks
//! share the rest in proportion to their connections, as TCP flows do.

use std::collections::VecDeque;

use slotfin_network::TrafficClass;
use slotfin_types::{Outgoing, Topic, UnixMs};

use crate::report::TrafficCounters;

/// Stands for the bound on send queues: a packet that would wait longer is dropped.
const MAX_QUEUE_DELAY_MS: u64 = 10_000;
const QUEUE_COUNT: usize = 5;
const CONTROL: usize = 0;
const CONSENSUS: usize = 1;
const PAYMENTS: usize = 2;
const BLOCKS: usize = 3;
const SYNC: usize = 4;

fn get_queue_index(topic: Topic) -> usize {
    match TrafficClass::from_topic(topic) {
        TrafficClass::Control => CONTROL,
        TrafficClass::Consensus => CONSENSUS,
        TrafficClass::Payments => PAYMENTS,
        TrafficClass::Chain if topic == Topic::Blocks => BLOCKS,
        TrafficClass::Chain => SYNC,
    }
}

struct Upload {
    outgoing: Outgoing,
    remaining_bytes: u64,
}

#[derive(Default)]
struct Queue {
    uploads: VecDeque<Upload>,
    byte_count: u64,
}

pub(super) struct Uplink {
    bytes_per_ms: u64,
    queues: [Queue; QUEUE_COUNT],
    /// The capacity that is left in the millisecond `budget_time`.
    budget_bytes: u64,
    budget_time: UnixMs,
}

impl Uplink {
    pub fn new(mbit_s: u64) -> Self {
        Self {
            bytes_per_ms: mbit_s * 125,
            queues: Default::default(),
            budget_bytes: 0,
            budget_time: 0,
        }
    }

    pub fn set_rate(&mut self, mbit_s: u64) {
        self.bytes_per_ms = mbit_s * 125;
    }

    pub fn is_idle(&self) -> bool {
        self.queues.iter().all(|queue| queue.uploads.is_empty())
    }

    /// Spends `byte_count` of the capacity of the millisecond `now`, if it fits and nothing is queued.
    pub fn try_spend_bytes(&mut self, now: UnixMs, byte_count: u64) -> bool {
        self.renew_budget(now);
        let is_available = byte_count <= self.budget_bytes && self.is_idle();
        if is_available {
            self.budget_bytes -= byte_count;
        }
        is_available
    }

    fn renew_budget(&mut self, now: UnixMs) {
        if std::mem::replace(&mut self.budget_time, now) != now {
            self.budget_bytes = self.bytes_per_ms;
        }
    }

    /// Queues `outgoing`, whose copies have `byte_count` bytes together.
    pub fn push_packet(&mut self, outgoing: Outgoing, byte_count: u64) {
        let queue = &mut self.queues[get_queue_index(outgoing.packet.topic)];
        if queue.byte_count <= MAX_QUEUE_DELAY_MS * self.bytes_per_ms {
            queue.byte_count += byte_count;
            queue.uploads.push_back(Upload { outgoing, remaining_bytes: byte_count });
        }
    }

    /// Spends the capacity of the millisecond `now`, and returns the next packet whose last copy
    /// has left. Packets for which `is_dropped` holds are discarded unsent.
    pub fn poll_departure(
        &mut self,
        now: UnixMs,
        traffic: &mut TrafficCounters,
        is_dropped: impl Fn(&Outgoing) -> bool,
    ) -> Option<Outgoing> {
        self.renew_budget(now);
        loop {
            let active_indexes = self.list_active_queues();
            let mut total_weight = 0;
            for index in active_indexes.into_iter().flatten() {
                let queue = &mut self.queues[index];
                if let Some(upload) =
                    queue.uploads.pop_front_if(|upload| upload.remaining_bytes == 0)
                {
                    let Outgoing { recipients, packet } = &upload.outgoing;
                    traffic.record_packets(now, packet.topic, recipients.len() as u64, 0);
                    return Some(upload.outgoing);
                }
                total_weight += queue.uploads[0].outgoing.recipients.len() as u64;
            }
            if total_weight == 0 || self.budget_bytes == 0 {
                return None;
            }
            let bytes_per_weight = self.budget_bytes.div_ceil(total_weight);
            for index in active_indexes.into_iter().flatten() {
                let queue = &mut self.queues[index];
                if let Some(upload) =
                    queue.uploads.pop_front_if(|upload| is_dropped(&upload.outgoing))
                {
                    queue.byte_count -= upload.remaining_bytes;
                    continue;
                }
                let Upload { outgoing, remaining_bytes } = &mut queue.uploads[0];
                let share_bytes = bytes_per_weight * outgoing.recipients.len() as u64;
                let byte_count = share_bytes.min(*remaining_bytes).min(self.budget_bytes);
                *remaining_bytes -= byte_count;
                queue.byte_count -= byte_count;
                self.budget_bytes -= byte_count;
                traffic.record_packets(now, outgoing.packet.topic, 0, byte_count);
            }
        }
    }

    fn list_active_queues(&self) -> [Option<usize>; 2] {
        let find_busy = |indexes: &[usize]| {
            indexes.iter().copied().find(|index| !self.queues[*index].uploads.is_empty())
        };
        match find_busy(&[CONTROL, CONSENSUS]) {
            Some(index) => [Some(index), None],
            None => [find_busy(&[BLOCKS, SYNC]), find_busy(&[PAYMENTS])],
        }
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::{NodeIndex, Packet, Slot};

    use super::*;

    #[test]
    fn consensus_goes_first_and_sync_shares_the_cap_with_batches() {
        let (mut uplink, mut traffic) = (Uplink::new(8), TrafficCounters::default());
        for (topic, byte_count) in
            [(Topic::Payments, 2_000_000), (Topic::Sync, 100_000), (Topic::Partials, 50_000)]
        {
            let packet = Packet::new(topic, Slot(0), &0u8);
            uplink.push_packet(Outgoing::to_node(NodeIndex(1), packet), byte_count);
        }
        let mut departures = Vec::new();
        for now in 1..=3_000 {
            while let Some(outgoing) = uplink.poll_departure(now, &mut traffic, |_| false) {
                departures.push((outgoing.packet.topic, now));
            }
        }
        assert_eq!(
            departures,
            [(Topic::Partials, 50), (Topic::Sync, 250), (Topic::Payments, 2_150)]
        );
        assert_eq!(traffic.get_peak_mbit_s(), 8.0);
    }
}
