//! Limits the rate at which a node opens sessions. At a start or a heal of a large network, thousands
//! of handshakes at once would delay the established sessions until those time out too.

use std::time::Duration;

use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

const DIAL_INTERVAL: Duration = Duration::from_millis(25);
/// The dials that start at once after an idle period.
const BURST_COUNT: u32 = 64;

/// The time at which all `BURST_COUNT` dials are available again.
#[derive(Default)]
pub(crate) struct DialPacer(Mutex<Option<Instant>>);

impl DialPacer {
    /// Callers proceed in their order of arrival. A cancelled call delays no other.
    pub async fn admit_dial(&self) {
        let (mut refill_time, now) = (self.0.lock().await, Instant::now());
        let end_time = refill_time.map_or(now, |time| time.max(now)) + DIAL_INTERVAL;
        let delay = (end_time - now).saturating_sub(BURST_COUNT * DIAL_INTERVAL);
        if !delay.is_zero() {
            sleep_until(now + delay).await;
        }
        *refill_time = Some(end_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn dials_beyond_the_burst_are_paced_and_cancelled_ones_cost_nothing() {
        let (pacer, start) = (DialPacer::default(), Instant::now());
        for dial_count in 1..=BURST_COUNT + 40 {
            pacer.admit_dial().await;
            assert_eq!(start.elapsed(), dial_count.saturating_sub(BURST_COUNT) * DIAL_INTERVAL);
            if dial_count >= BURST_COUNT {
                tokio::time::timeout(DIAL_INTERVAL / 5, pacer.admit_dial()).await.unwrap_err();
            }
        }
    }
}
