//! Detects from the results alone that a node does not vote although L4 and R9 allow it.
//!
//! The verdict is only reported. It blocks no request, so the first result ends it.

use slotfin_types::{Timing, UnixMs};

/// The time for which the signer may return nothing while a vote or an open slot is requested.
const SIGNER_TIMEOUT_SLOTS: u64 = 2;
/// A node that neither votes nor saves a lock for this many slots takes no part in the rounds.
const MAX_IDLE_SLOTS: u64 = 3;

pub(crate) struct StallDetector {
    /// The time of the first such request since the signer's last result.
    request_time: Option<UnixMs>,
    progress_time: UnixMs,
}

impl StallDetector {
    pub fn new(now: UnixMs) -> Self {
        Self { request_time: None, progress_time: now }
    }

    pub fn record_request(&mut self, now: UnixMs) {
        self.request_time.get_or_insert(now);
    }

    /// Records a result of the signer, which handles its requests in order.
    pub fn record_result(&mut self) {
        self.request_time = None;
    }

    /// Records that no vote is due: the node has voted or saved a lock, L4 or R9 blocks it, or no
    /// quorum is live.
    pub fn record_progress(&mut self, now: UnixMs) {
        self.progress_time = now;
    }

    pub fn is_signer_stalled(&self, now: UnixMs, timing: Timing) -> bool {
        self.request_time.is_some_and(|time| now > time + SIGNER_TIMEOUT_SLOTS * timing.slot_ms())
    }

    pub fn is_stalled(&self, now: UnixMs, timing: Timing) -> bool {
        self.is_signer_stalled(now, timing)
            || now > self.progress_time + MAX_IDLE_SLOTS * timing.slot_ms()
    }
}
