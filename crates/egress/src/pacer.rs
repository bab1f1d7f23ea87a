//! Releases bytes at the estimated rate, and now and then a burst that tests for a higher one.

use crate::class::Priority;

/// The largest [`crate::WritePermit`].
pub const MAX_PERMIT_BYTES: u64 = 64 << 10;
const MIN_PERMIT_BYTES: u64 = 8 << 10;
/// Between those sizes, a permit occupies the link for this fraction of a millisecond.
const PERMITS_PER_MS: u64 = 4;
/// The link's queue is kept this long, which covers a timer that fires late.
const TARGET_BACKLOG_MS: u64 = 3;
/// Frames that have waited this long without a break start a probe.
const MIN_PROBED_WAIT_MS: u64 = 30;
/// A probe has the bytes of this time and one round trip.
const PROBE_MS: u64 = 40;
/// Lets a probe of a very slow estimate hold several markers.
const MIN_PROBE_BYTES: u64 = 32 << 10;
/// Probes that find nothing occupy the link's queue for this fraction of the time.
const PROBE_INTERVAL_FACTOR: u64 = 16;
/// The same for probes of an idle link, which consist of padding.
const IDLE_PROBE_INTERVAL_FACTOR: u64 = 48;
/// Bounds the life of an estimate that is too low.
const MAX_PROBE_INTERVAL_MS: u64 = 3_000;

/// The bytes in the link's queue.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub total_bytes: u64,
    /// As if the link carried only control and votes, which wait for nothing else.
    pub vote_bytes: u64,
}

impl Backlog {
    pub fn map_bytes(self, convert_bytes: impl Fn(u64) -> u64) -> Self {
        Self {
            total_bytes: convert_bytes(self.total_bytes),
            vote_bytes: convert_bytes(self.vote_bytes),
        }
    }

    pub fn add_bytes(&mut self, priority: Priority, byte_count: u64) {
        self.total_bytes += byte_count;
        self.vote_bytes += if priority <= Priority::Votes { byte_count } else { 0 };
    }
}

/// A model of the link's queue.
pub(crate) struct Pacer {
    bytes_per_ms: u64,
    time_ms: u64,
    /// The released bytes that a link of the estimated rate has not sent by `time_ms`.
    backlog: Backlog,
    /// What the current probe may still release.
    probe_bytes: u64,
    /// When the last probe started or the link was found full; `None` after a probe with a gain.
    last_probe_ms: Option<u64>,
    /// The same without the probes that ran out of frames. Those cannot show a gain behind a
    /// retransmission, so they must not postpone a probe with padding.
    last_whole_probe_ms: Option<u64>,
    /// The rate at `last_probe_ms`.
    probed_bytes_per_ms: u64,
    wait_start_ms: Option<u64>,
    /// When `backlog` was last empty.
    idle_time_ms: u64,
}

impl Pacer {
    pub fn new(bytes_per_ms: u64) -> Self {
        Self {
            bytes_per_ms,
            time_ms: 0,
            backlog: Backlog::default(),
            probe_bytes: 0,
            last_probe_ms: None,
            last_whole_probe_ms: None,
            probed_bytes_per_ms: bytes_per_ms,
            wait_start_ms: None,
            idle_time_ms: 0,
        }
    }

    pub fn bytes_per_ms(&self) -> u64 {
        self.bytes_per_ms
    }

    pub fn get_permit_bytes(&self) -> u64 {
        (self.bytes_per_ms / PERMITS_PER_MS).clamp(MIN_PERMIT_BYTES, MAX_PERMIT_BYTES)
    }

    pub fn is_probing(&self) -> bool {
        self.probe_bytes > 0
    }

    pub fn get_busy_ms(&self) -> u64 {
        self.time_ms - self.idle_time_ms
    }

    pub fn get_backlog_ms(&self) -> u64 {
        self.backlog.total_bytes / self.bytes_per_ms
    }

    pub fn advance_time(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.time_ms, now_ms);
        let sent_bytes = elapsed_ms.saturating_mul(self.bytes_per_ms);
        self.backlog = self.backlog.map_bytes(|count| count.saturating_sub(sent_bytes));
        if self.backlog.total_bytes == 0 && self.wait_start_ms.is_none() {
            self.idle_time_ms = now_ms;
        }
    }

    /// A clear gain lets the next probe start at once.
    pub fn raise_rate(&mut self, bytes_per_ms: u64) {
        self.bytes_per_ms = bytes_per_ms;
        if bytes_per_ms > self.probed_bytes_per_ms + self.probed_bytes_per_ms / 8 {
            (self.last_probe_ms, self.last_whole_probe_ms) = (None, None);
        }
    }

    /// Corrects a rate that is slightly too high, and keeps the backlog and the schedule of probes.
    pub fn trim_rate(&mut self, bytes_per_ms: u64) {
        self.bytes_per_ms = bytes_per_ms;
    }

    /// Sets the rate of a full link, which must first send `backlog`.
    pub fn reset_rate(&mut self, bytes_per_ms: u64, backlog: Backlog) {
        (self.bytes_per_ms, self.backlog, self.probe_bytes) = (bytes_per_ms, backlog, 0);
        (self.last_probe_ms, self.probed_bytes_per_ms) = (Some(self.time_ms), bytes_per_ms);
        self.last_whole_probe_ms = self.last_probe_ms;
    }

    /// The time until a frame of `priority` may be released.
    pub fn get_delay_ms(&self, priority: Priority) -> u64 {
        let backlog_bytes = match priority {
            _ if self.is_probing() => 0,
            Priority::Control => 0,
            Priority::Votes => self.backlog.vote_bytes,
            Priority::Answers | Priority::Batches => self.backlog.total_bytes,
        };
        (backlog_bytes / self.bytes_per_ms + 1).saturating_sub(TARGET_BACKLOG_MS)
    }

    pub fn record_permit(&mut self, priority: Priority, byte_count: u64) {
        self.backlog.add_bytes(priority, byte_count);
        if (1..=byte_count).contains(&self.probe_bytes) {
            self.last_whole_probe_ms = self.last_probe_ms;
        }
        self.probe_bytes = self.probe_bytes.saturating_sub(byte_count);
    }

    /// Records that no frame waits for the link.
    pub fn record_idle(&mut self) {
        (self.wait_start_ms, self.probe_bytes) = (None, 0);
    }

    /// Records that a frame waits for the link. Returns whether that starts a probe.
    pub fn record_wait(&mut self, round_trip_ms: u64) -> bool {
        let wait_start_ms = *self.wait_start_ms.get_or_insert(self.time_ms);
        self.time_ms >= wait_start_ms + MIN_PROBED_WAIT_MS
            && self.start_probe(round_trip_ms, self.last_probe_ms, PROBE_INTERVAL_FACTOR).is_some()
    }

    /// Returns the bytes of padding to send, if a probe of the idle link is due.
    pub fn start_idle_probe(&mut self, round_trip_ms: u64) -> Option<u64> {
        self.start_probe(round_trip_ms, self.last_whole_probe_ms, IDLE_PROBE_INTERVAL_FACTOR)
            .inspect(|_| self.last_whole_probe_ms = self.last_probe_ms)
    }

    fn start_probe(
        &mut self,
        round_trip_ms: u64,
        previous_ms: Option<u64>,
        interval_factor: u64,
    ) -> Option<u64> {
        let probe_ms = PROBE_MS + round_trip_ms;
        let is_due = previous_ms.is_none_or(|time_ms| {
            time_ms + (interval_factor * probe_ms).min(MAX_PROBE_INTERVAL_MS) <= self.time_ms
        });
        // Behind a queue, a probe would show nothing.
        let max_backlog_bytes = TARGET_BACKLOG_MS * self.bytes_per_ms + 2 * self.get_permit_bytes();
        (is_due && self.backlog.total_bytes <= max_backlog_bytes).then(|| {
            (self.last_probe_ms, self.probed_bytes_per_ms) =
                (Some(self.time_ms), self.bytes_per_ms);
            self.probe_bytes = (probe_ms * self.bytes_per_ms).max(MIN_PROBE_BYTES);
            self.probe_bytes
        })
    }
}
