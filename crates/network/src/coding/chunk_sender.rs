//! Gives each chunk of a connection its route, and keeps a coded chunk until it is acknowledged or passed
//! to TCP. It also sends the reports on the peer's datagrams.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use slotfin_egress::{ConnectionId, TrafficClass};
use tokio::{
    io::AsyncWrite,
    time::{Instant, sleep_until},
};

use super::{
    channel::Channel,
    datagram::Report,
    datagram_sender::DatagramSender,
    path_state::{MAX_MARKER_PACING_MS, REPORT_DELAY_MS, Route},
    stream_writer::{CHUNK_HEADER_BYTES, ChunkHeader, StreamWriter},
};
use crate::{
    error::ConnectionError,
    fault::Chunk,
    socket::TcpMonitor,
    state::{NetworkState, Peer},
};

/// A connection codes no further chunk while it holds this many bytes.
const MAX_HELD_BYTES: usize = 2 << 20;
const REPORT_DELAY: Duration = Duration::from_millis(REPORT_DELAY_MS);
/// No later report makes up for the last one before a pause, so it is repeated this many times.
const REPORT_REPEAT_COUNT: usize = 2;

/// A chunk that was sent as datagrams.
struct CodedChunk {
    offsets: Range<u64>,
    /// With the [`ChunkHeader`].
    bytes: Bytes,
    deadline: Instant,
}

pub(crate) struct ChunkSender<'a, W> {
    state: &'a NetworkState,
    peer: &'a Peer,
    class: TrafficClass,
    channel: &'a Channel,
    /// This side's UDP port, or 0.
    port: u16,
    stream: StreamWriter<'a, W>,
    datagrams: DatagramSender<'a>,
    next_offset: u64,
    /// The chunks before this offset are acknowledged, or have been passed to `stream`.
    stream_offset: u64,
    unacknowledged: VecDeque<CodedChunk>,
    unacknowledged_bytes: usize,
    /// The highest counters in the peer's reports.
    reported_sequence: u64,
    reported_count: u64,
    reported_loss_count: u64,
    report_time: Option<Instant>,
}

impl<'a, W: AsyncWrite + Unpin> ChunkSender<'a, W> {
    pub fn new(
        (output, monitor): (W, TcpMonitor),
        channel: &'a Channel,
        state: &'a Arc<NetworkState>,
        peer: &'a Peer,
        class: TrafficClass,
    ) -> Self {
        Self {
            state,
            peer,
            class,
            channel,
            port: state.endpoint.get_port(channel),
            stream: StreamWriter::new(output, monitor, state, peer),
            datagrams: DatagramSender::new(state, peer, channel),
            next_offset: 0,
            stream_offset: 0,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            reported_sequence: 0,
            reported_count: 0,
            reported_loss_count: 0,
            report_time: None,
        }
    }

    fn select_route(&self) -> Route {
        let (now_ms, uplink_mbit_s) = (self.state.read_uptime_ms(), self.state.uplink.get_mbit_s());
        match self.peer.path.lock().select_route(now_ms, self.class, uplink_mbit_s) {
            _ if self.port == 0 => Route::Stream,
            Route::Datagrams if self.channel.get_remote_address().is_none() => Route::Both,
            route => route,
        }
    }

    /// Whether the next chunk would leave at once. Until then, bytes wait in the upload scheduler.
    pub fn has_capacity(&self) -> bool {
        self.datagrams.get_next_send_time().is_none()
            && self.unacknowledged_bytes + self.stream.queued_bytes() < MAX_HELD_BYTES
            && (self.stream.is_idle() || self.select_route() != Route::Stream)
    }

    /// Sends `chunk`, whose first [`CHUNK_HEADER_BYTES`] are reserved.
    pub fn push_chunk(&mut self, mut chunk: Chunk<Vec<u8>>) {
        let (route, byte_count) = (self.select_route(), chunk.bytes.len() - CHUNK_HEADER_BYTES);
        let offsets = self.next_offset..self.next_offset + byte_count as u64;
        self.next_offset = offsets.end;
        let (is_coded, port) = (route != Route::Stream, self.port);
        ChunkHeader { offset: offsets.start, byte_count, is_coded, port }.encode(&mut chunk.bytes);
        let Chunk { bytes, departure_time, is_tail } = chunk;
        let bytes = Bytes::from(bytes);
        if is_coded {
            let contents = &bytes[CHUNK_HEADER_BYTES..];
            let end_time = self.datagrams.push_chunk(offsets.start, contents, bytes.len());
            let deadline = end_time + Duration::from_millis(self.peer.path.lock().get_timeout_ms());
            if end_time > Instant::now() + Duration::from_millis(MAX_MARKER_PACING_MS) {
                self.discard_markers();
            }
            self.unacknowledged_bytes += bytes.len();
            self.unacknowledged.push_back(CodedChunk { offsets, bytes, deadline });
            if route == Route::Both {
                self.copy_to_stream(self.next_offset);
            }
        } else {
            self.copy_to_stream(self.next_offset);
            self.stream.push_chunk(offsets, Chunk { bytes, departure_time, is_tail });
        }
    }

    /// Passes the unacknowledged chunks before `end_offset` to TCP. So the peer has every chunk that TCP
    /// omits, and its reader never has to buffer the stream.
    fn copy_to_stream(&mut self, end_offset: u64) {
        let start = self.unacknowledged.partition_point(|it| it.offsets.start < self.stream_offset);
        for coded in
            self.unacknowledged.range(start..).take_while(|it| it.offsets.end <= end_offset)
        {
            let departure_time = self.state.upload_cap.charge_bytes(coded.bytes.len());
            let chunk = Chunk { bytes: coded.bytes.clone(), departure_time, is_tail: true };
            self.stream.push_chunk(coded.offsets.clone(), chunk);
        }
        self.stream_offset = self.stream_offset.max(end_offset);
    }

    /// Waits for the socket, a report or a timer, and handles it. Safe to cancel.
    pub async fn handle_next_event(&mut self) -> Result<(), ConnectionError> {
        let deadline = self.unacknowledged.front().map(|coded| coded.deadline);
        let times = [deadline, self.report_time, self.datagrams.get_next_send_time()];
        let timer = async {
            match times.into_iter().flatten().min() {
                Some(time) => sleep_until(time).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            result = self.stream.advance_stream() => return result,
            () = self.channel.writer_wakeup.notified() => {}
            () = timer => {}
        }
        let now = Instant::now();
        self.datagrams.send_due_bursts();
        if self.report_time.take_if(|time| *time <= now).is_some() {
            let is_new = self.channel.is_report_requested();
            self.datagrams.send_report(if is_new { 1 } else { REPORT_REPEAT_COUNT });
            self.report_time = is_new.then_some(now + REPORT_DELAY);
        }
        if self.channel.is_report_requested() {
            self.report_time.get_or_insert(now + REPORT_DELAY);
        }
        if let Some(report) = self.channel.take_peer_report() {
            self.apply_report(&report);
        }
        while self.unacknowledged.front().is_some_and(|coded| coded.deadline <= now) {
            self.handle_timeout();
        }
        Ok(())
    }

    /// A false report affects only what its own author receives.
    fn apply_report(&mut self, report: &Report) {
        let (now_ms, mut path) = (self.state.read_uptime_ms(), self.peer.path.lock());
        let raise_counter = |counter: &mut u64, value: u64| {
            value.saturating_sub(std::mem::replace(counter, value.max(*counter)))
        };
        let loss_count = report.max_sequence.saturating_sub(report.datagram_count);
        path.record_packets(
            now_ms,
            raise_counter(&mut self.reported_sequence, report.max_sequence),
            raise_counter(&mut self.reported_loss_count, loss_count),
        );
        if raise_counter(&mut self.reported_count, report.datagram_count) > 0 {
            path.record_arrival(now_ms);
        }
        let is_received = |offsets: &Range<u64>| {
            (report.ranges.iter()).any(|it| it.start <= offsets.start && offsets.end <= it.end)
        };
        self.stream.discard_chunks(is_received);
        self.unacknowledged.retain(|coded| {
            let is_delivered = is_received(&coded.offsets);
            if is_delivered {
                path.record_delivery(now_ms, coded.bytes.len());
                self.unacknowledged_bytes -= coded.bytes.len();
                self.state.counters.coded_chunks.add_count(1);
            }
            !is_delivered
        });
    }

    /// The upload scheduler would take a delay of this layer for the queue of a slow uplink.
    fn discard_markers(&self) {
        let id = ConnectionId { peer: self.peer.node, class: self.class };
        self.state.update_egress(|egress, _| egress.discard_markers(id));
    }

    /// Passes the oldest unacknowledged chunk to TCP.
    fn handle_timeout(&mut self) {
        self.copy_to_stream(self.unacknowledged.front().map_or(0, |coded| coded.offsets.end));
        let Some(CodedChunk { offsets, bytes, .. }) = self.unacknowledged.pop_front() else {
            return;
        };
        self.unacknowledged_bytes -= bytes.len();
        self.discard_markers();
        self.state.counters.timed_out_chunks.add_count(1);
        let is_isolated = self.peer.path.lock().record_timeout(self.state.read_uptime_ms());
        if is_isolated {
            // The idle TCP connection has a small congestion window, and loses segments too.
            self.datagrams.push_chunk(offsets.start, &bytes[CHUNK_HEADER_BYTES..], 0);
        }
    }
}
