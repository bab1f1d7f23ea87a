//! Encrypts and paces the datagrams of one connection, and applies the injected faults to them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quinn_udp::Transmit;
use tokio::time::{Instant, sleep_until};

use super::{
    block::{BlockShape, PACKET_HEADER_BYTES},
    channel::Channel,
    datagram::{Message, Shard},
};
use crate::state::{NetworkState, Peer};

/// The datagrams that leave at once.
const MAX_BURST_COUNT: usize = 16;
/// A burst may leave this early, because a timer would delay it by more.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// Consecutive shards of one chunk.
struct Burst {
    send_time: Instant,
    /// When the chunk leaves the queue of the injected upload cap.
    departure_time: Option<Instant>,
    offset: u64,
    shape: BlockShape,
    shards: Vec<(usize, Vec<u8>)>,
}

pub(super) struct DatagramSender<'a> {
    state: &'a Arc<NetworkState>,
    peer: &'a Peer,
    channel: &'a Channel,
    bursts: VecDeque<Burst>,
    /// When all bursts so far have had their time at the path's rate.
    idle_time: Instant,
    last_sequence: u64,
}

impl<'a> DatagramSender<'a> {
    pub fn new(state: &'a Arc<NetworkState>, peer: &'a Peer, channel: &'a Channel) -> Self {
        let (bursts, idle_time) = (VecDeque::new(), Instant::now());
        Self { state, peer, channel, bursts, idle_time, last_sequence: 0 }
    }

    pub fn get_next_send_time(&self) -> Option<Instant> {
        self.bursts.front().map(|burst| burst.send_time)
    }

    /// Queues the shards of `chunk`, and returns when the last will have left. The injected upload cap
    /// has counted `charged_bytes` of them already.
    pub fn push_chunk(&mut self, offset: u64, chunk: &[u8], charged_bytes: usize) -> Instant {
        let shape = BlockShape::new(chunk.len());
        let (wire_bytes, bytes_per_ms) =
            (shape.count_wire_bytes(), self.peer.path.lock().get_bytes_per_ms());
        let departure_time = self.state.upload_cap.charge_bytes(wire_bytes - charged_bytes);
        let shard_time = Duration::from_millis(1) * (wire_bytes / shape.count_shards()) as u32
            / bytes_per_ms as u32;
        let mut shards = shape.encode_chunk(chunk).into_iter().enumerate().peekable();
        self.idle_time = self.idle_time.max(Instant::now());
        while shards.peek().is_some() {
            let shards = Vec::from_iter(shards.by_ref().take(MAX_BURST_COUNT));
            let send_time = self.idle_time;
            self.idle_time += shard_time * shards.len() as u32;
            self.bursts.push_back(Burst { send_time, departure_time, offset, shape, shards });
        }
        self.send_due_bursts();
        self.idle_time
    }

    pub fn send_due_bursts(&mut self) {
        let due_time = Instant::now() + TIMER_RESOLUTION;
        while let Some(burst) = self.bursts.pop_front_if(|burst| burst.send_time <= due_time) {
            let Burst { offset, shape, departure_time, .. } = burst;
            let messages = (burst.shards.iter()).map(|(index, bytes)| {
                Message::Shard(Shard { offset, shape, index: *index, bytes })
            });
            self.send_messages(messages, departure_time);
        }
    }

    pub fn send_report(&mut self, copy_count: usize) {
        let report = self.channel.create_report();
        let wire_bytes = copy_count * (report.count_datagram_bytes() + PACKET_HEADER_BYTES);
        let departure_time = self.state.upload_cap.charge_bytes(wire_bytes);
        self.send_messages(
            std::iter::repeat_n(Message::Report(report), copy_count),
            departure_time,
        );
    }

    /// Sends `messages`, which have equal sizes.
    fn send_messages<'b>(
        &mut self,
        messages: impl Iterator<Item = Message<'b>>,
        departure_time: Option<Instant>,
    ) {
        let Some(destination) = self.channel.get_remote_address() else { return };
        let (mut contents, mut datagram_bytes) = (Vec::new(), 1);
        for message in messages {
            let start = contents.len();
            self.last_sequence += 1;
            self.channel.send_key.seal_message(self.last_sequence, &message, &mut contents);
            datagram_bytes = contents.len() - start;
            self.state.counters.sent_bytes.add_count(datagram_bytes);
            if self.peer.link.sample_datagram_loss() {
                contents.truncate(start);
            }
        }
        let (state, src_ip) = (self.state.clone(), Some(self.channel.local_ip));
        let send_datagrams = move || {
            let segment_size = Some(datagram_bytes);
            for contents in contents.chunks(datagram_bytes * state.endpoint.get_max_batch_count()) {
                let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
                state.endpoint.send_datagrams(&transmit);
            }
        };
        match (departure_time, self.peer.link.sample_datagram_delay()) {
            (None, None) => send_datagrams(),
            (departure_time, delay) => drop(tokio::spawn(async move {
                sleep_until(
                    departure_time.unwrap_or_else(Instant::now) + delay.unwrap_or_default(),
                )
                .await;
                send_datagrams();
            })),
        }
    }
}
