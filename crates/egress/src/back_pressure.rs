//! The evidence that lowers the estimate first: the sockets to many peers refuse writes.
//!
//! A socket accepts little more than TCP has sent. While the sockets with data are blocked, the bytes
//! that they accept thus bound the link's rate from above, if the link is what holds them back. Slow
//! start, loss and slow receivers block sockets too. Only a full link also delays small packets on
//! idle connections, which the *queue probes* of a sample test.

use std::collections::BTreeSet;

use slotfin_types::NodeIndex;

use crate::{Sessions, connection::Connection, stakes::Stakes};

/// The value of `TCP_NOTSENT_LOWAT` on a peer's socket.
pub const MAX_UNSENT_BYTES: u64 = 16 << 10;
/// The period of the scan, which is linear in the number of peers.
const SCAN_PERIOD_MS: u64 = 10;
/// After a later scan, the writers may have lacked CPU time, and not space in their sockets.
const MAX_SCAN_DELAY_MS: u64 = 20;
/// A sample lasts this time plus two round trips, because TCP spreads a burst over one.
const MIN_SAMPLE_MS: u64 = 60;
/// A sample restarts after this time, so that it does not average over a fall of the rate.
const MAX_SAMPLE_MS: u64 = 2_000;
/// A queue probe that is delayed by this time has met a queue.
const MIN_QUEUE_DELAY_MS: u64 = 25;
/// A retransmission delays a single probe.
const MIN_QUEUED_PROBE_COUNT: u32 = 3;
/// This many probes in a row without a queue end a sample.
const MAX_PROMPT_PROBE_COUNT: u32 = 2;
/// A marker that is released within this time of bulk data may wait behind that data.
const BULK_QUEUE_MS: u64 = 1_000;
/// Sockets that are blocked for this time without a bound suggest that the probes miss a queue.
const MIN_UNEXPLAINED_BLOCKING_MS: u64 = 750;

#[derive(Default)]
struct Sample {
    start_ms: u64,
    written_bytes: u64,
    /// What the sockets held at `start_ms`, and may send without accepting more.
    buffered_bytes: u64,
    /// The peers that were blocked at `start_ms`, or have been released bulk data since.
    recipients: BTreeSet<NodeIndex>,
    /// The time of each scan, and `written_bytes` then.
    scans: Vec<(u64, u64)>,
    /// The queue probes that have met a queue, and the latest of their release times.
    queued_count: u32,
    queue_end_ms: u64,
    /// The probes in a row that have met none.
    prompt_count: u32,
}

/// The link has carried at most `bytes_per_ms` since `start_ms`, although it had more to send.
pub(crate) struct UpperBound {
    pub bytes_per_ms: u64,
    pub start_ms: u64,
}

pub(crate) struct BackPressure {
    /// The most bytes that a connection sends between two reports of its driver.
    pub write_step_bytes: u64,
    sample: Option<Sample>,
    next_scan_ms: Option<u64>,
    /// The release time of the last queue probe that refuted a sample.
    no_queue_time_ms: Option<u64>,
    last_bulk_ms: Option<u64>,
    /// The peers whose first marker was released during the current run of bulk data. Their smallest
    /// delay may include the link's queue, so that their probes show none.
    biased_peers: BTreeSet<NodeIndex>,
    /// Since when every scan has found blocked sockets.
    blocking_start_ms: Option<u64>,
}

impl Default for BackPressure {
    fn default() -> Self {
        Self {
            write_step_bytes: MAX_UNSENT_BYTES / 2,
            sample: None,
            next_scan_ms: None,
            no_queue_time_ms: None,
            last_bulk_ms: None,
            biased_peers: BTreeSet::new(),
            blocking_start_ms: None,
        }
    }
}

impl BackPressure {
    pub fn next_scan_ms(&self) -> Option<u64> {
        self.next_scan_ms
    }

    pub fn record_write(&mut self, byte_count: u64) {
        if let Some(sample) = &mut self.sample {
            sample.written_bytes += byte_count;
        }
    }

    /// Records that `peer` was released enough bytes to load the link.
    pub fn record_bulk_permit(&mut self, now_ms: u64, peer: NodeIndex) {
        self.next_scan_ms.get_or_insert(now_ms + SCAN_PERIOD_MS);
        if !self.may_queue(now_ms) {
            self.biased_peers.clear();
        }
        self.last_bulk_ms = Some(now_ms);
        if let Some(sample) = &mut self.sample {
            sample.recipients.insert(peer);
        }
    }

    fn may_queue(&self, time_ms: u64) -> bool {
        self.last_bulk_ms.is_some_and(|bulk_ms| time_ms < bulk_ms + BULK_QUEUE_MS)
    }

    /// Records that the first acknowledged marker of a session with `peer` was released at `time_ms`.
    pub fn record_first_marker(&mut self, peer: NodeIndex, time_ms: u64) {
        if self.may_queue(time_ms) {
            self.biased_peers.insert(peer);
        }
    }

    /// Returns true once if the link must drain, so that the delays to over a third of `sessions` are
    /// measured without a queue. Otherwise a link that is full from their start is never detected.
    pub fn poll_drain(&mut self, now_ms: u64, sessions: &Sessions) -> bool {
        let is_due = 3 * self.biased_peers.len() > sessions.len()
            && (self.blocking_start_ms)
                .is_some_and(|start_ms| start_ms + MIN_UNEXPLAINED_BLOCKING_MS <= now_ms);
        if is_due {
            self.biased_peers.clear();
        }
        is_due
    }

    /// Records that a queue probe, which was released at `time_ms`, was delayed by `delay_ms`.
    pub fn record_queue_probe(&mut self, time_ms: u64, delay_ms: u64) {
        if let Some(sample) = self.sample.as_mut().filter(|sample| sample.start_ms <= time_ms) {
            if delay_ms < MIN_QUEUE_DELAY_MS {
                sample.prompt_count += 1;
                if sample.prompt_count >= MAX_PROMPT_PROBE_COUNT {
                    self.no_queue_time_ms = Some(time_ms);
                }
            } else if sample.prompt_count < MAX_PROMPT_PROBE_COUNT {
                (sample.queued_count, sample.prompt_count) = (sample.queued_count + 1, 0);
                sample.queue_end_ms = sample.queue_end_ms.max(time_ms);
            }
        }
    }

    /// Whether queue probes that were released since `time_ms` have found the link without a queue.
    pub fn is_queue_refuted_since(&self, time_ms: u64) -> bool {
        self.no_queue_time_ms >= Some(time_ms)
    }

    /// Whether the last scan has continued a sample, which then needs a queue probe.
    pub fn needs_queue_probe(&self) -> bool {
        self.sample.as_ref().is_some_and(|sample| !sample.scans.is_empty())
    }

    /// A blocked socket is refilled in steps. Any other may drain, and holds at most what is in flight.
    fn estimate_buffered_bytes(&self, now_ms: u64, connection: &Connection) -> u64 {
        if connection.unwritten_bytes > 0 {
            return self.write_step_bytes;
        }
        let markers = connection.markers.iter_pending_since(now_ms.saturating_sub(MAX_SAMPLE_MS));
        markers.map(|marker| marker.byte_count).sum::<u64>().min(MAX_UNSENT_BYTES)
    }

    /// Returns a bound if two thirds of the recipients of bulk data have been
    /// blocked for long enough behind a queue.
    pub fn scan_sockets(
        &mut self,
        now_ms: u64,
        sessions: &Sessions,
        stakes: &Stakes,
    ) -> Option<UpperBound> {
        let due_ms = self.next_scan_ms.take()?;
        let previous = self.sample.take().filter(|_| now_ms <= due_ms + MAX_SCAN_DELAY_MS);
        let blocked_peers: BTreeSet<NodeIndex> = (sessions.iter())
            .filter(|(_, session)| session.connections.iter().any(|it| it.unwritten_bytes > 0))
            .map(|(peer, _)| *peer)
            .collect();
        if blocked_peers.len() < sessions.len().clamp(1, 2) {
            self.blocking_start_ms = None;
            return None;
        }
        self.blocking_start_ms.get_or_insert(now_ms);
        self.next_scan_ms = Some(now_ms + SCAN_PERIOD_MS);
        let Some(sample) = previous.filter(|sample| {
            3 * blocked_peers.len() >= 2 * sample.recipients.len()
                && now_ms <= sample.start_ms + MAX_SAMPLE_MS
                && sample.prompt_count < MAX_PROMPT_PROBE_COUNT
        }) else {
            let connections = sessions.values().flat_map(|session| &session.connections);
            let buffered_bytes =
                connections.map(|it| self.estimate_buffered_bytes(now_ms, it)).sum();
            let (start_ms, recipients) = (now_ms, blocked_peers);
            self.sample =
                Some(Sample { start_ms, buffered_bytes, recipients, ..Sample::default() });
            return None;
        };
        let sample = self.sample.insert(sample);
        sample.scans.push((now_ms, sample.written_bytes));
        let mut round_trips_ms = Vec::from_iter(
            blocked_peers.iter().filter_map(|peer| sessions.get(peer)?.round_trip_ms),
        );
        round_trips_ms.sort_unstable();
        let round_trip_ms = *round_trips_ms.get(round_trips_ms.len() / 2)?;
        // The link may have been idle since the last probe that met a queue.
        let (end_ms, written_bytes) =
            *sample.scans.iter().rfind(|it| it.0 <= sample.queue_end_ms)?;
        let duration_ms = end_ms - sample.start_ms;
        let byte_count = written_bytes + sample.buffered_bytes;
        (duration_ms >= MIN_SAMPLE_MS + 2 * round_trip_ms
            && sample.queued_count >= MIN_QUEUED_PROBE_COUNT
            && stakes.is_representative(&blocked_peers, sample.recipients.iter(), sessions))
        .then_some(UpperBound { bytes_per_ms: byte_count / duration_ms, start_ms: sample.start_ms })
    }
}
