//! Passes packets to the transport at the times that the core's `BroadcastPacer` selects.

use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, unbounded};
use parking_lot::Mutex;
use slotfin_core::BroadcastPacer;
use slotfin_network::Network;
use slotfin_types::Outgoing;

use crate::spawn_core_thread;

pub(crate) struct PacedSender {
    network: Network,
    /// Time 0 of `pacer`.
    start: Instant,
    pacer: Mutex<BroadcastPacer>,
    /// Needs no capacity, because schedules do not overlap.
    schedules: Sender<Vec<(Duration, Outgoing)>>,
}

impl PacedSender {
    pub fn start_thread(network: Network, link_mbit_s: u32) -> Self {
        let pacer = Mutex::new(BroadcastPacer::new(network.get_node_index(), link_mbit_s));
        let (start, (schedules, receiver)) = (Instant::now(), unbounded());
        let sender = Self { network: network.clone(), start, pacer, schedules: schedules.clone() };
        spawn_core_thread("pacer", move || {
            // A failed start drops `sender`. This thread must not end first and hide that failure.
            let _open_channel = schedules;
            for (send_time, copy) in receiver.into_iter().flatten() {
                std::thread::sleep(send_time.saturating_sub(start.elapsed()));
                network.send(copy);
            }
            Ok(())
        });
        sender
    }

    /// Never blocks.
    pub fn send_packet(&self, outgoing: Outgoing) -> anyhow::Result<()> {
        let schedule = self.pacer.lock().pace_packet(self.start.elapsed(), &outgoing);
        match schedule {
            Some(copies) => self.schedules.send(copies)?,
            None => self.network.send(outgoing),
        }
        Ok(())
    }
}
