//! Writes the log to standard error on a thread of its own, so that a full pipe or a stopped
//! terminal costs log lines and never stalls the thread that logs.

use std::{
    io::{self, Write},
    sync::{
        LazyLock, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use crossbeam_channel::{Sender, bounded};

use crate::spawn_core_thread;

/// Further lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 8_192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

enum Entry {
    Line(Vec<u8>),
    /// Answered once all earlier lines are written.
    Flush(Sender<()>),
}

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);
/// Once it is set, the lines of all other threads are discarded.
static LAST_WRITER: OnceLock<ThreadId> = OnceLock::new();
static QUEUE: LazyLock<Sender<Entry>> = LazyLock::new(|| {
    let (sender, entries) = bounded(MAX_QUEUED_LINES);
    spawn_core_thread("log", move || {
        loop {
            match entries.recv()? {
                Entry::Line(line) => _ = io::stderr().write_all(&line),
                Entry::Flush(reply) => _ = reply.send(()),
            }
            if entries.is_empty()
                && let line_count @ 1.. = DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed)
            {
                tracing::warn!(line_count, "dropped log lines while standard error was blocked");
            }
        }
    });
    sender
});

/// A writer to standard error that never blocks. Each write is queued or dropped whole.
#[derive(Clone, Copy)]
pub struct LogQueue(&'static Sender<Entry>);

impl LogQueue {
    /// The queue of the process. The first call starts its thread.
    pub fn get_global() -> Self {
        Self(&QUEUE)
    }

    /// Discards the later lines of all other threads. Returns false if another thread did so first.
    pub(crate) fn reserve_for_current_thread() -> bool {
        *LAST_WRITER.get_or_init(|| thread::current().id()) == thread::current().id()
    }

    /// Waits for a bounded time until the queued lines are written, and returns whether they are.
    pub fn wait_until_written(self) -> bool {
        let (reply, replies) = bounded(1);
        self.0.send_timeout(Entry::Flush(reply), FLUSH_TIMEOUT).is_ok()
            && replies.recv_timeout(FLUSH_TIMEOUT).is_ok()
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let is_allowed = LAST_WRITER.get().is_none_or(|id| *id == thread::current().id());
        if is_allowed && self.0.try_send(Entry::Line(line.to_vec())).is_err() {
            DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
