//! The markers from one peer, until its control connection acknowledges them.

use std::time::Duration;

use parking_lot::Mutex;
use slotfin_egress::{MARKER_ACKNOWLEDGEMENT_DELAY_MS, MarkerAcknowledgement};
use tokio::sync::Notify;

use crate::segment::MAX_ACKNOWLEDGEMENTS;

#[derive(Default)]
pub(crate) struct ReceivedMarkers {
    markers: Mutex<Vec<MarkerAcknowledgement>>,
    marker_added: Notify,
}

impl ReceivedMarkers {
    /// Beyond [`MAX_ACKNOWLEDGEMENTS`], `marker` stays unacknowledged.
    pub fn push_marker(&self, marker: MarkerAcknowledgement) {
        let mut markers = self.markers.lock();
        if markers.len() < MAX_ACKNOWLEDGEMENTS {
            markers.push(marker);
        }
        if markers.len() == 1 {
            self.marker_added.notify_one();
        }
    }

    pub fn take_markers(&self) -> Vec<MarkerAcknowledgement> {
        std::mem::take(&mut self.markers.lock())
    }

    /// Waits until a marker has had no frame to travel with for the acknowledgement delay.
    pub async fn wait_until_due(&self) {
        while self.markers.lock().is_empty() {
            self.marker_added.notified().await;
        }
        tokio::time::sleep(Duration::from_millis(MARKER_ACKNOWLEDGEMENT_DELAY_MS)).await;
    }
}
