//! A client's socket, which records when the server waits for the client and bounds the read buffer.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Instant,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::{Notify, Semaphore, SemaphorePermit},
};

/// The largest request head.
pub(crate) const MAX_HEAD_BYTES: usize = 64 << 10;
/// `hyper` doubles its read buffer of 8 KiB, permanently, whenever one read fills it.
const MAX_READ_BYTES: usize = (8 << 10) - 1;

#[derive(Default)]
struct Progress {
    /// Since when the server has waited for a complete request.
    read_stall_start: Option<Instant>,
    /// Since when the socket has accepted no byte.
    write_stall_start: Option<Instant>,
    is_in_handler: bool,
    /// The bytes read since the last handler returned.
    head_bytes: usize,
}

/// What a connection shares with the table of connections.
#[derive(Default)]
pub(crate) struct Activity {
    progress: Mutex<Progress>,
    pub(crate) evicted: Notify,
}

impl Activity {
    /// Since when the server has waited for the client, if it does.
    pub(crate) fn get_stall_start(&self) -> Option<Instant> {
        let progress = self.progress.lock();
        progress.write_stall_start.or(progress.read_stall_start)
    }

    fn is_reading_large_head(&self) -> bool {
        let progress = self.progress.lock();
        !progress.is_in_handler && progress.head_bytes >= MAX_READ_BYTES
    }

    pub(crate) fn record_head(&self) {
        self.progress.lock().is_in_handler = true;
    }

    pub(crate) fn record_body(&self) {
        self.progress.lock().read_stall_start = None;
    }

    pub(crate) fn record_response(&self) {
        let mut progress = self.progress.lock();
        (progress.is_in_handler, progress.head_bytes) = (false, 0);
    }
}

pub(crate) struct MonitoredSocket<'a> {
    socket: &'a mut TcpStream,
    activity: Arc<Activity>,
    buffer_quota: &'a Semaphore,
    /// For a read buffer that a large request head has grown.
    buffer_permit: Option<SemaphorePermit<'a>>,
}

impl<'a> MonitoredSocket<'a> {
    pub(crate) fn new(
        socket: &'a mut TcpStream,
        activity: Arc<Activity>,
        buffer_quota: &'a Semaphore,
    ) -> Self {
        Self { socket, activity, buffer_quota, buffer_permit: None }
    }
}

impl AsyncRead for MonitoredSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.buffer_permit.is_none() && self.activity.is_reading_large_head() {
            let permit = self.buffer_quota.try_acquire_many(2 * MAX_HEAD_BYTES as u32);
            self.buffer_permit = Some(permit.map_err(|_| io::ErrorKind::OutOfMemory)?);
        }
        let previous_bytes = buffer.filled().len();
        let mut input = (&mut *self.socket).take(MAX_READ_BYTES as u64);
        let poll = Pin::new(&mut input).poll_read(context, buffer);
        let mut progress = self.activity.progress.lock();
        if poll.is_pending() {
            progress.read_stall_start.get_or_insert_with(Instant::now);
        } else if !progress.is_in_handler {
            progress.head_bytes += buffer.filled().len() - previous_bytes;
        }
        poll
    }
}

impl AsyncWrite for MonitoredSocket<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut *self.socket).poll_write_vectored(context, slices);
        let start = &mut self.activity.progress.lock().write_stall_start;
        *start = poll.is_pending().then(|| start.unwrap_or_else(Instant::now));
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket).poll_shutdown(context)
    }
}
