//! The model of a path with loss. The node's own [`PathState`] selects each route, from feedback that
//! takes a round trip. A chunk that meets a full uplink loses its datagrams. UDP is never filtered.

use rand::Rng;
use slotfin_egress::{TrafficClass, WritePermit};
use slotfin_network::{
    BlockShape, LinkFault, MAX_MARKER_PACING_MS, PathState, REPORT_DELAY_MS, Route, sample_delay_ms,
};
use slotfin_types::UnixMs;

use crate::event_queue::EventQueue;

const SEGMENT_BYTES: usize = 1_448;
/// A report with its headers. The sender is charged for it, as if its peer sent alike.
const REPORT_BYTES: usize = 93;

/// What the sender learns about one chunk.
enum Feedback {
    Segments { sent_count: u64, has_loss: bool },
    Datagrams { sent_count: u64, lost_count: u64 },
    Delivery { chunk_bytes: usize },
    Timeout,
}

/// The fate of one permit.
#[derive(Debug)]
pub(super) struct Transit {
    pub delay_ms: u64,
    /// Repair shards, headers, reports and a copy over TCP.
    pub extra_bytes: u64,
    /// Whether the sender ignores the acknowledgement of its marker.
    pub is_marker_discarded: bool,
}

/// The path from one node to one peer.
#[derive(Default)]
pub(super) struct LossyPath {
    state: PathState,
    feedback: EventQueue<Feedback>,
    /// When each connection's datagrams will have left at the path's rate, in microseconds.
    idle_times_us: [u64; TrafficClass::ALL.len()],
    /// When each connection's last failed chunk times out.
    timeouts_ms: [UnixMs; TrafficClass::ALL.len()],
}

impl LossyPath {
    fn apply_feedback(&mut self, now: UnixMs) {
        while let Some((time_ms, events)) = self.feedback.pop_due_events(now) {
            for event in events {
                match event {
                    Feedback::Segments { sent_count, has_loss } => {
                        self.state.record_packets(time_ms, sent_count, has_loss.into());
                    }
                    Feedback::Datagrams { sent_count, lost_count } => {
                        self.state.record_packets(time_ms, sent_count, lost_count);
                        if lost_count < sent_count {
                            self.state.record_arrival(time_ms);
                        }
                    }
                    Feedback::Delivery { chunk_bytes } => {
                        self.state.record_delivery(time_ms, chunk_bytes)
                    }
                    Feedback::Timeout => drop(self.state.record_timeout(time_ms)),
                }
            }
        }
    }

    /// Sends `permit` over a link with `fault`, from an uplink that is estimated at `uplink_mbit_s`.
    pub fn transmit_permit(
        &mut self,
        now: UnixMs,
        permit: &WritePermit,
        (fault, uplink_mbit_s, is_uplink_full): (&LinkFault, u32, bool),
        random: &mut impl Rng,
    ) -> Transit {
        self.apply_feedback(now);
        let (class, byte_count) = (permit.connection.class, permit.get_byte_count() as usize);
        let round_trip_ms = 2 * fault.get_max_delay_ms();
        self.state.set_round_trip(round_trip_ms);
        let route = self.state.select_route(now, class, uplink_mbit_s);
        let stream_ms = sample_delay_ms(fault, byte_count, permit.is_last(), random);
        if route != Route::Datagrams {
            let sent_count = byte_count.div_ceil(SEGMENT_BYTES) as u64;
            let has_loss = stream_ms > fault.get_max_delay_ms();
            self.feedback.push_event(now + stream_ms, Feedback::Segments { sent_count, has_loss });
        }
        if route == Route::Stream {
            return Transit { delay_ms: stream_ms, extra_bytes: 0, is_marker_discarded: false };
        }

        let shape = BlockShape::new(byte_count);
        let idle_time_us = &mut self.idle_times_us[class as usize];
        *idle_time_us = (*idle_time_us).max(1_000 * now)
            + 1_000 * shape.count_wire_bytes() as u64 / self.state.get_bytes_per_ms();
        let pacing_ms = *idle_time_us / 1_000 - now;
        let mut sample_block = || {
            let sample_loss =
                |_: &usize| is_uplink_full || 100.0 * random.random::<f64>() < fault.loss_percent;
            let lost_count = (0..shape.count_shards()).filter(sample_loss).count();
            let delay_ms = sample_delay_ms(fault, 0, false, random);
            (lost_count as u64, (lost_count <= shape.repair_count).then_some(delay_ms))
        };
        let (lost_count, block_ms) = sample_block();
        let (sent_count, timeout_ms) = (shape.count_shards() as u64, self.state.get_timeout_ms());
        let report_time = now + pacing_ms + round_trip_ms + REPORT_DELAY_MS;
        self.feedback.push_event(report_time, Feedback::Datagrams { sent_count, lost_count });
        let coded_bytes = shape.count_wire_bytes() + REPORT_BYTES;
        let (delay_ms, wire_bytes) = match block_ms {
            Some(block_ms) => {
                self.feedback
                    .push_event(report_time, Feedback::Delivery { chunk_bytes: byte_count });
                (block_ms, coded_bytes + if route == Route::Both { byte_count } else { 0 })
            }
            // As after an isolated failure, the chunk is both coded again and passed to TCP.
            None => {
                self.timeouts_ms[class as usize] = now + pacing_ms + timeout_ms;
                self.feedback.push_event(now + pacing_ms + timeout_ms, Feedback::Timeout);
                let repeat_ms = sample_block().1.unwrap_or(stream_ms).min(stream_ms);
                // What a full uplink drops takes none of its time.
                (
                    timeout_ms + repeat_ms,
                    byte_count + if is_uplink_full { 0 } else { 2 * coded_bytes },
                )
            }
        };
        let max_delay_ms = if route == Route::Both { stream_ms } else { u64::MAX };
        let extra_bytes = (wire_bytes - byte_count) as u64;
        let is_marker_discarded =
            pacing_ms > MAX_MARKER_PACING_MS || now < self.timeouts_ms[class as usize];
        Transit {
            delay_ms: (pacing_ms + delay_ms).min(max_delay_ms),
            extra_bytes,
            is_marker_discarded,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng as _;
    use slotfin_egress::{ConnectionId, Frame};
    use slotfin_types::{NodeIndex, Packet, Slot, Topic};

    use super::*;

    /// The transits of the batches of 3,000 bytes that follow the first 5 s.
    fn transmit_batches(uplink_mbit_s: u32) -> Vec<Transit> {
        let permit = WritePermit {
            connection: ConnectionId { peer: NodeIndex(1), class: TrafficClass::Payments },
            frame: Frame::new(Packet::new(Topic::Payments, Slot(0), &0u8), 3_000).into(),
            range: 0..3_000,
            marker_id: None,
        };
        let fault = LinkFault { delay_ms: 200, loss_percent: 5.0, ..LinkFault::default() };
        let (mut path, mut random) =
            (LossyPath::default(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let transits = (0..30_000).step_by(25).map(|now| {
            path.transmit_permit(now, &permit, (&fault, uplink_mbit_s, false), &mut random)
        });
        Vec::from_iter(transits).split_off(200)
    }

    #[test]
    fn a_coded_path_trades_retransmissions_for_repair_bytes() {
        let coded = transmit_batches(1_000);
        assert!(coded.iter().all(|it| it.delay_ms < 210 && it.extra_bytes > 4_000), "{coded:?}");
        let streamed = transmit_batches(10);
        assert!(streamed.iter().all(|transit| transit.extra_bytes == 0));
        assert!(streamed.iter().filter(|transit| transit.delay_ms >= 600).count() > 100);
    }
}
