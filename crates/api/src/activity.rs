//! The progress of a connection and of its requests, from which its timeouts and its eviction follow.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::Interest,
    net::TcpStream,
    sync::Notify,
    time::{sleep, sleep_until},
};

/// The input that `h2` decodes before the streams' tasks run, and before its output is written.
pub(crate) const MAX_READ_CREDIT_BYTES: usize = 4 << 10;
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// A connection that has waited less than this for its client is not evicted.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
/// Applies only while a socket has unread input.
const DISCONNECT_POLL_PERIOD: Duration = Duration::from_millis(250);
/// The time in which a stream that was reset releases its chunks.
const STREAM_RESET_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Progress {
    /// Since when the server has waited for a complete request.
    pub(crate) read_stall_start: Option<Instant>,
    /// Since when the socket has accepted no byte.
    pub(crate) write_stall_start: Option<Instant>,
    /// Whether the latest request has no response yet.
    is_in_handler: bool,
    /// Whether the first byte of the next write has already been sent.
    pub(crate) is_first_byte_sent: bool,
    /// The requests between their head and the end of their response.
    pub(crate) open_request_count: usize,
    /// Those of them whose body has arrived.
    complete_request_count: usize,
    /// The bytes read since the last open request ended.
    pub(crate) head_bytes: usize,
    /// The bytes at the start of the input that equal `HTTP2_PREFACE`.
    preface_bytes: usize,
    pub(crate) is_http1: bool,
    /// What an HTTP/2 connection may still read. While writes stall, only written bytes add to it,
    /// so a client that reads nothing cannot make `h2` queue ever more frames.
    pub(crate) read_credit_bytes: usize,
    /// The HTTP/2 input since the last full credit, and since the start of the last request.
    pub(crate) unprocessed_bytes: usize,
    pub(crate) bytes_since_request: usize,
    /// The unwritten chunks of HTTP/2 responses, oldest first, with their streams' reset signals.
    pub(crate) unsent_chunks: BTreeMap<u64, (Instant, Arc<Notify>)>,
    /// An upper bound on the input that TLS holds, and the part of it from the latest read.
    undecrypted_bytes: usize,
    last_read_bytes: usize,
}

impl Progress {
    /// Returns an upper bound on the input that TLS then holds.
    pub(crate) fn add_encrypted_input(&mut self, byte_count: usize) -> usize {
        self.last_read_bytes = byte_count;
        self.undecrypted_bytes += byte_count;
        self.undecrypted_bytes
    }

    /// TLS has completed a record, and reads only while it has no complete one.
    pub(crate) fn record_decryption(&mut self) {
        self.undecrypted_bytes = self.last_read_bytes;
    }

    pub(crate) fn is_http2(&self) -> bool {
        self.preface_bytes == HTTP2_PREFACE.len()
    }

    pub(crate) fn detect_protocol(&mut self, input: &[u8]) {
        let expected = &HTTP2_PREFACE[self.preface_bytes..];
        let byte_count = input.len().min(expected.len());
        self.is_http1 |= input[..byte_count] != expected[..byte_count];
        if !self.is_http1 {
            self.preface_bytes += byte_count;
        }
    }

    fn get_oldest_chunk_time(&self) -> Option<Instant> {
        self.unsent_chunks.values().next().map(|(time, _)| *time)
    }
}

/// What a connection shares with its requests and with the table of connections.
#[derive(Default)]
pub(crate) struct Activity {
    pub(crate) progress: Mutex<Progress>,
    /// One stalled stream must not end a proxy's connection, which its users share.
    pub(crate) is_proxy: bool,
    /// Resets the connection.
    pub(crate) eviction_signal: Arc<Notify>,
    /// Closes the connection after its open requests.
    pub(crate) close_signal: Notify,
}

impl Activity {
    pub(crate) fn new(is_proxy: bool) -> Self {
        Self { is_proxy, ..Self::default() }
    }

    /// Polls the connection's `protocol` with a new read credit, unless its writes stall.
    pub(crate) fn poll_protocol<F: Future>(
        &self,
        protocol: Pin<&mut F>,
        context: &mut Context,
    ) -> Poll<F::Output> {
        let mut progress = self.progress.lock();
        if progress.write_stall_start.is_none() {
            (progress.read_credit_bytes, progress.unprocessed_bytes) = (MAX_READ_CREDIT_BYTES, 0);
        }
        drop(progress);
        protocol.poll(context)
    }

    /// Resets each HTTP/2 stream that leaves a chunk unread for `timeout`. Returns if the connection
    /// must be closed instead: `hyper` cannot reset a stream after its last chunk.
    pub(crate) async fn reset_stalled_streams(&self, timeout: Duration) {
        let get_oldest_time = || self.progress.lock().get_oldest_chunk_time();
        loop {
            sleep_until((get_oldest_time().unwrap_or_else(Instant::now) + timeout).into()).await;
            let now = Instant::now();
            let is_overdue = |time| time + timeout <= now;
            if !get_oldest_time().is_some_and(is_overdue) {
                continue;
            }
            (self.progress.lock().unsent_chunks.values())
                .take_while(|(time, _)| is_overdue(*time))
                .for_each(|(_, reset_signal)| reset_signal.notify_one());
            sleep(STREAM_RESET_TIMEOUT).await;
            if !self.is_proxy && get_oldest_time().is_some_and(is_overdue) {
                return;
            }
        }
    }

    /// From when a new connection may replace this one, unless it makes progress.
    pub(crate) fn get_eviction_time(&self) -> Option<Instant> {
        let progress = self.progress.lock();
        let read_stall_start =
            progress.read_stall_start.filter(|_| progress.complete_request_count == 0);
        let stream_stall_start = progress.get_oldest_chunk_time().filter(|_| !self.is_proxy);
        let stall_start = progress.write_stall_start.or(stream_stall_start).or(read_stall_start);
        stall_start.map(|start| start + MIN_STALL_DURATION)
    }

    /// Returns once the connection has had no request and nothing to write for `timeout`.
    pub(crate) async fn wait_until_idle(&self, timeout: Duration) {
        let get_deadline = || {
            let progress = self.progress.lock();
            let is_idle = progress.open_request_count == 0
                && progress.write_stall_start.is_none()
                && progress.unsent_chunks.is_empty();
            progress.read_stall_start.filter(|_| is_idle).unwrap_or_else(Instant::now) + timeout
        };
        while let Some(deadline) = Some(get_deadline()).filter(|time| *time > Instant::now()) {
            sleep_until(deadline.into()).await;
        }
    }

    /// Returns once the client has closed `socket`, which `hyper` does not read during a request.
    ///
    /// A client that closes only its sending side still expects its answer, and looks the same until
    /// it is sent data. So it gets the first byte of the next response early, to which a closed
    /// socket replies with a reset. That byte would corrupt TLS, where any close is a disconnect.
    pub(crate) async fn wait_for_disconnect(&self, socket: &TcpStream, has_tls: bool) {
        while socket.ready(Interest::READABLE).await.is_ok_and(|ready| !ready.is_read_closed()) {
            sleep(DISCONNECT_POLL_PERIOD).await;
        }
        if has_tls {
            return;
        }
        {
            let mut progress = self.progress.lock();
            if progress.is_in_handler
                && !progress.is_http2()
                && progress.write_stall_start.is_none()
            {
                progress.is_first_byte_sent = socket.try_write(b"H").is_ok();
            }
        }
        let _ = socket.ready(Interest::ERROR).await;
    }
}

/// Counts as an unwritten chunk of an HTTP/2 response until it is dropped.
pub(crate) struct UnsentChunk {
    activity: Arc<Activity>,
    key: u64,
}

impl UnsentChunk {
    pub(crate) fn new(request: &OpenRequest, reset_signal: Arc<Notify>) -> Self {
        let chunks = &mut request.activity.progress.lock().unsent_chunks;
        let key = chunks.last_key_value().map_or(0, |(key, _)| key + 1);
        chunks.insert(key, (Instant::now(), reset_signal));
        Self { activity: request.activity.clone(), key }
    }
}

impl Drop for UnsentChunk {
    fn drop(&mut self) {
        self.activity.progress.lock().unsent_chunks.remove(&self.key);
    }
}

/// Counts as a request of its connection until it is dropped.
pub(crate) struct OpenRequest {
    activity: Arc<Activity>,
    is_complete: bool,
}

impl OpenRequest {
    pub(crate) fn new(activity: Arc<Activity>) -> Self {
        let mut progress = activity.progress.lock();
        progress.open_request_count += 1;
        progress.bytes_since_request = 0;
        (progress.is_in_handler, progress.head_bytes) = (true, 0);
        drop(progress);
        Self { activity, is_complete: false }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub(crate) fn record_response(&self) {
        self.activity.progress.lock().is_in_handler = false;
    }

    pub(crate) fn record_body(&mut self) {
        self.is_complete = true;
        self.activity.progress.lock().complete_request_count += 1;
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut progress = self.activity.progress.lock();
        progress.open_request_count -= 1;
        progress.complete_request_count -= usize::from(self.is_complete);
        progress.read_stall_start = Some(Instant::now());
    }
}
