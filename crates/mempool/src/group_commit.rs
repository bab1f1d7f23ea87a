//! Joins the batches that arrive during one write to the intake log into the next.

use crate::store::BatchHandle;

/// Limits the log to 500 fsyncs a second, which leaves the disk to watermarks and blocks.
const MIN_COMMIT_PERIOD_MS: u64 = 2;

#[derive(Default)]
pub(crate) struct GroupCommit {
    queued: Vec<BatchHandle>,
    /// The batches of the running write.
    writing: Option<Vec<BatchHandle>>,
    start_time: u64,
}

impl GroupCommit {
    pub fn push_batch(&mut self, handle: BatchHandle) {
        self.queued.push(handle);
    }

    /// Forgets the queued batches that were decided meanwhile, so a stalled disk causes no growth.
    pub fn retain_batches(&mut self, is_pending: impl Fn(&BatchHandle) -> bool) {
        self.queued.retain(is_pending);
    }

    /// The time until the next write is due. `None` while one is running, or nothing is queued.
    pub fn get_timeout_ms(&self, now: u64) -> Option<u64> {
        (!self.queued.is_empty() && self.writing.is_none())
            .then(|| MIN_COMMIT_PERIOD_MS.saturating_sub(now.abs_diff(self.start_time)))
    }

    /// Starts a write if one is due, and returns its batches.
    pub fn start_write(&mut self, now: u64) -> Option<&[BatchHandle]> {
        self.get_timeout_ms(now).filter(|timeout_ms| *timeout_ms == 0)?;
        self.start_time = now;
        Some(self.writing.insert(std::mem::take(&mut self.queued)))
    }

    /// Ends the running write, and returns its batches.
    pub fn finish_write(&mut self) -> Vec<BatchHandle> {
        self.writing.take().unwrap_or_default()
    }
}
