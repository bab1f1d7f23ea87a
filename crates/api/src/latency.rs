//! Measures finality latency: from the arrival of a payment at this node until this node has
//! finalized it. It follows a sample of the payments, so that its cost is independent of the load.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::Histogram;
use slotfin_types::{PaymentId, api::PaymentStatus};

use crate::Backend;

const MIN_SAMPLE_SPACING: Duration = Duration::from_millis(4);
/// New samples are skipped while this many are not terminal.
const MAX_OPEN_SAMPLES: usize = 4_096;

#[derive(Default)]
pub(crate) struct LatencySampler {
    /// Ids with their arrival times, oldest first.
    open_samples: Mutex<Vec<(PaymentId, Instant)>>,
}

impl LatencySampler {
    /// Offers an admitted payment as a sample.
    pub(crate) fn offer_sample(&self, id: PaymentId, arrival_time: Instant) {
        let mut samples = self.open_samples.lock();
        let is_due =
            samples.last().is_none_or(|(_, time)| arrival_time >= *time + MIN_SAMPLE_SPACING);
        if is_due && samples.len() < MAX_OPEN_SAMPLES {
            samples.push((id, arrival_time));
        }
    }

    /// Ends the samples that are terminal, and records in `latencies` those that a block includes.
    pub(crate) fn close_samples(
        &self,
        backend: &dyn Backend,
        latencies: &Histogram,
        finality_time: Instant,
    ) {
        let mut samples = std::mem::take(&mut *self.open_samples.lock());
        samples.retain(|(id, arrival_time)| {
            let Ok(payment) = backend.read_payment(id) else { return false };
            if matches!(payment.status, PaymentStatus::Finalized | PaymentStatus::Declined) {
                latencies.observe((finality_time - *arrival_time).as_secs_f64());
            }
            !payment.status.is_terminal()
        });
        self.open_samples.lock().splice(..0, samples);
    }
}
