//! Joins the payments of many requests into one write to the intake log.

use std::collections::HashMap;

use slotfin_types::{Payment, PaymentId, Slot};

/// Limits the log to 500 fsyncs a second, which leaves the disk to watermarks and blocks.
const MIN_COMMIT_PERIOD_MS: u64 = 2;
/// A group that is below both `MIN_GROUP_PAYMENTS` and `MIN_GROUP_REQUESTS` waits until this long
/// after the previous one. Its receipts take about as long.
const MAX_COMMIT_PERIOD_MS: u64 = 15;
const MIN_GROUP_PAYMENTS: usize = 64;
const MIN_GROUP_REQUESTS: usize = 16;

/// Writes are numbered from 1.
#[derive(Default)]
pub(super) struct GroupCommit {
    payments: Vec<Payment>,
    request_count: usize,
    started_count: u64,
    finished_count: u64,
    start_ms: u64,
    /// The write of each recent payment. Admission control does not limit resubmissions, so they
    /// must not grow the log. Each finalized block clears the map, so the pool's limits bound it.
    write_numbers: HashMap<PaymentId, u64>,
    finalized_slot: Slot,
}

impl GroupCommit {
    /// Adds the payments of one request. Returns the write that makes all of them durable.
    pub fn push_payments<'a>(
        &mut self,
        entries: impl Iterator<Item = (PaymentId, &'a Payment)>,
    ) -> u64 {
        let write_numbers = entries.map(|(id, payment)| {
            *self.write_numbers.entry(id).or_insert_with(|| {
                self.payments.push(*payment);
                self.started_count + 1
            })
        });
        let write_number = write_numbers.max().unwrap_or(0);
        self.request_count += usize::from(write_number > self.started_count);
        write_number
    }

    pub fn get_next_wakeup(&self) -> Option<u64> {
        let is_small =
            self.payments.len() < MIN_GROUP_PAYMENTS && self.request_count < MIN_GROUP_REQUESTS;
        let period_ms = if is_small { MAX_COMMIT_PERIOD_MS } else { MIN_COMMIT_PERIOD_MS };
        (!self.payments.is_empty() && self.started_count == self.finished_count)
            .then_some(self.start_ms + period_ms)
    }

    pub fn poll_write(&mut self, uptime_ms: u64) -> Option<Vec<Payment>> {
        self.get_next_wakeup().filter(|wakeup_ms| *wakeup_ms <= uptime_ms)?;
        (self.started_count, self.request_count, self.start_ms) =
            (self.started_count + 1, 0, uptime_ms);
        Some(std::mem::take(&mut self.payments))
    }

    pub fn finish_write(&mut self, finalized_slot: Slot) {
        self.finished_count = self.started_count;
        if std::mem::replace(&mut self.finalized_slot, finalized_slot) != finalized_slot {
            self.write_numbers.clear();
        }
    }

    pub fn is_durable(&self, write_number: u64) -> bool {
        write_number <= self.finished_count
    }
}
