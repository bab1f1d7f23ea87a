//! Detects a sync or backfill that no peer serves. Such a sync keeps restarting with a newer target,
//! so its stage and counts change without progress: only a new minimum of remaining work counts.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slotfin_types::{Height, Timing, api::SyncProgress};

const MAX_SLOTS_WITHOUT_PROGRESS: u32 = 4;

struct Download {
    /// The finalized height that a sync extends; `None` for a backfill.
    base_height: Option<Height>,
    min_remaining_by_stage: HashMap<String, u64>,
    last_progress: Instant,
    last_seen: Instant,
}

pub(crate) struct SyncStallMonitor {
    slot_duration: Duration,
    download: Mutex<Option<Download>>,
}

impl SyncStallMonitor {
    pub(crate) fn new(timing: Timing) -> Self {
        Self { slot_duration: Duration::from_millis(timing.slot_ms()), download: Mutex::default() }
    }

    /// Records `progress`, so it must be called several times in each slot.
    pub(crate) fn detect_stall(
        &self,
        progress: Option<&SyncProgress>,
        finalized_height: Height,
        now: Instant,
    ) -> bool {
        let mut download = self.download.lock();
        download.take_if(|download| now - download.last_seen > self.slot_duration);
        if let Some(progress) = progress {
            let base_height = (!progress.is_backfill()).then_some(finalized_height);
            download.take_if(|download| download.base_height != base_height);
            let download = download.get_or_insert_with(|| Download {
                base_height,
                min_remaining_by_stage: HashMap::new(),
                last_progress: now,
                last_seen: now,
            });
            download.last_seen = now;
            let remaining = progress.total_count.saturating_sub(progress.completed_count);
            let minimum =
                download.min_remaining_by_stage.entry(progress.stage.clone()).or_insert(u64::MAX);
            if progress.completed_count > 0 && remaining < *minimum {
                (*minimum, download.last_progress) = (remaining, now);
            }
        }
        let timeout = MAX_SLOTS_WITHOUT_PROGRESS * self.slot_duration;
        download.as_ref().is_some_and(|download| now - download.last_progress >= timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_sample` maps a second to the stage, its two counts and the finalized height.
    fn find_stall_second(get_sample: fn(u64) -> (&'static str, u64, u64, u64)) -> Option<u64> {
        let (monitor, start) = (SyncStallMonitor::new(Timing::new(4_000).unwrap()), Instant::now());
        (0..100).find(|&second| {
            let (stage, completed_count, total_count, height) = get_sample(second);
            let progress = SyncProgress {
                stage: stage.into(),
                completed_count,
                total_count,
                missing_heights: Vec::new(),
            };
            let now = start + Duration::from_secs(second);
            monitor.detect_stall(Some(&progress), Height(height), now)
        })
    }

    #[test]
    fn restarts_and_a_growing_chain_are_not_progress() {
        let restart_sync = |second| match second % 3 {
            0 => ("headers", 10 + second, 50 + second, 7),
            1 => ("snapshot", 0, 0, 7),
            _ => ("blocks", 0, 50 + second, 7),
        };
        assert_eq!(find_stall_second(restart_sync), Some(16));
        assert_eq!(find_stall_second(|tip| ("backfill", tip + 1, tip + 9, tip + 9)), Some(16));
    }

    #[test]
    fn a_slow_download_is_not_stalled() {
        assert_eq!(find_stall_second(|second| ("snapshot", second / 10, 50, 7)), None);
        assert_eq!(find_stall_second(|second| ("blocks", 0, 50, second / 10)), None);
    }
}
