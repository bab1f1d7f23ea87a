//! A client's socket, which records when the server waits for the client and bounds the read buffer.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, AsyncWrite, Interest, ReadBuf},
    net::{TcpStream, tcp::OwnedReadHalf},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{sleep, sleep_until},
};

/// The largest request head of HTTP/1.1.
pub(crate) const MAX_HEAD_BYTES: usize = 64 << 10;
/// `hyper` doubles its read buffer of 8 KiB, permanently, whenever one read fills it.
const MAX_READ_BYTES: usize = (8 << 10) - 1;
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// A connection that has waited less than this for its client is not evicted.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
/// Applies only while a socket has unread input.
const DISCONNECT_POLL_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Progress {
    /// Since when the server has waited for a complete request.
    read_stall_start: Option<Instant>,
    /// Since when the socket has accepted no byte.
    write_stall_start: Option<Instant>,
    /// Whether the latest request has no response yet.
    is_in_handler: bool,
    /// Whether the first byte of the next write has already been sent.
    is_first_byte_sent: bool,
    /// The requests between their head and the end of their response.
    open_request_count: usize,
    /// Those of them whose body has arrived.
    complete_request_count: usize,
    /// The bytes read since the last open request ended.
    head_bytes: usize,
    is_http2: bool,
}

/// What a connection shares with its requests and with the table of connections.
#[derive(Default)]
pub(crate) struct Activity {
    progress: Mutex<Progress>,
    /// Resets the connection.
    pub(crate) eviction_signal: Arc<Notify>,
    /// Closes the connection after its open requests.
    pub(crate) close_signal: Notify,
}

impl Activity {
    /// From when a new connection may replace this one, unless it makes progress.
    pub(crate) fn get_eviction_time(&self) -> Option<Instant> {
        let progress = self.progress.lock();
        let read_stall_start =
            progress.read_stall_start.filter(|_| progress.complete_request_count == 0);
        let stall_start = progress.write_stall_start.or(read_stall_start);
        stall_start.map(|start| start + MIN_STALL_DURATION)
    }

    /// Returns once the connection has had no request and nothing to write for `timeout`.
    pub(crate) async fn wait_until_idle(&self, timeout: Duration) {
        let get_deadline = || {
            let progress = self.progress.lock();
            let is_idle = progress.open_request_count == 0 && progress.write_stall_start.is_none();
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
    /// socket replies with a reset.
    pub(crate) async fn wait_for_disconnect(&self, socket: &TcpStream) {
        while socket.ready(Interest::READABLE).await.is_ok_and(|ready| !ready.is_read_closed()) {
            sleep(DISCONNECT_POLL_PERIOD).await;
        }
        {
            let mut progress = self.progress.lock();
            if progress.is_in_handler && !progress.is_http2 && progress.write_stall_start.is_none()
            {
                progress.is_first_byte_sent = socket.try_write(b"H").is_ok();
            }
        }
        let _ = socket.ready(Interest::ERROR).await;
    }
}

/// Counts as a request of its connection until it is dropped.
pub(crate) struct OpenRequest {
    activity: Arc<Activity>,
    is_complete: bool,
}

impl OpenRequest {
    pub(crate) fn new(activity: Arc<Activity>, is_http2: bool) -> Self {
        let mut progress = activity.progress.lock();
        progress.open_request_count += 1;
        (progress.is_in_handler, progress.is_http2, progress.head_bytes) = (true, is_http2, 0);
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

pub(crate) struct MonitoredSocket {
    /// It also gives access to the socket for writes.
    reader: OwnedReadHalf,
    activity: Arc<Activity>,
    buffer_quota: Arc<Semaphore>,
    /// For a read buffer that a large request head has grown.
    buffer_permit: Option<OwnedSemaphorePermit>,
    is_first_read: bool,
}

impl MonitoredSocket {
    pub(crate) fn new(
        reader: OwnedReadHalf,
        activity: Arc<Activity>,
        buffer_quota: Arc<Semaphore>,
    ) -> Self {
        Self { reader, activity, buffer_quota, buffer_permit: None, is_first_read: true }
    }

    fn poll_socket_write(
        &self,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if std::mem::take(&mut self.activity.progress.lock().is_first_byte_sent) {
            return Poll::Ready(Ok(1));
        }
        let socket = self.reader.as_ref();
        loop {
            ready!(socket.poll_write_ready(context))?;
            match socket.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for MonitoredSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { reader, activity, buffer_quota, buffer_permit, is_first_read } = self.get_mut();
        let mut progress = activity.progress.lock();
        if progress.is_http2 {
            return Pin::new(reader).poll_read(context, buffer);
        } else if buffer_permit.is_none() && progress.head_bytes >= MAX_READ_BYTES {
            let permit = buffer_quota.clone().try_acquire_many_owned(2 * MAX_HEAD_BYTES as u32);
            *buffer_permit = Some(permit.map_err(|_| io::ErrorKind::OutOfMemory)?);
        }
        let previous_bytes = buffer.filled().len();
        let poll = Pin::new(&mut reader.take(MAX_READ_BYTES as u64)).poll_read(context, buffer);
        if poll.is_pending() {
            progress.read_stall_start.get_or_insert_with(Instant::now);
        } else if std::mem::take(is_first_read) && buffer.filled().starts_with(HTTP2_PREFACE) {
            // Many frames can arrive before the first request is passed on.
            progress.is_http2 = true;
        } else if progress.open_request_count == 0 {
            progress.head_bytes += buffer.filled().len() - previous_bytes;
        }
        poll
    }
}

impl AsyncWrite for MonitoredSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = self.poll_socket_write(context, slices);
        let start = &mut self.activity.progress.lock().write_stall_start;
        *start = poll.is_pending().then(|| start.unwrap_or_else(Instant::now));
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The owner of the write half shuts it down.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
