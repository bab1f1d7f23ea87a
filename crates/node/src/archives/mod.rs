//! Watches the archives of `chain.archive_urls` on one thread, and backfills from them. No failure of
//! an archive stops or delays anything else.

mod source;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slotfin_api::Sample;
use slotfin_chain::{ChainConfig, ChainInput, ChainView};
use slotfin_storage::Archive;
use slotfin_types::Height;
pub use source::open_archive;
pub(crate) use source::{check_locations, resolve_locations};

use crate::threads::LowPriority;

/// The index of an archive is read again after this many slots, or the fewer ones after a failure.
const REFRESH_INTERVAL_SLOTS: u32 = 15;
const RETRY_INTERVAL_SLOTS: u32 = 4;

/// The last observation of one archive.
#[derive(Clone, Default)]
struct ArchiveStatus {
    /// It outlasts an outage, in which the archived blocks still exist.
    height: Height,
    error: Option<String>,
}

/// The metrics of the archives.
pub(crate) struct ArchiveMonitor(Mutex<Vec<ArchiveStatus>>);

struct WatchedArchive {
    location: String,
    /// `None` after a failure.
    archive: Option<Archive>,
    refresh_time: Instant,
}

impl ArchiveMonitor {
    /// Starts the thread, unless `archive_urls` is empty. `send_input` must not block.
    pub fn start(
        config: &ChainConfig,
        view: ChainView,
        send_input: impl Fn(ChainInput) + Send + 'static,
    ) -> Arc<Self> {
        let locations = &config.archive_urls;
        let monitor = Arc::new(Self(Mutex::new(vec![ArchiveStatus::default(); locations.len()])));
        let mut archives = Vec::from_iter(locations.iter().cloned().map(|location| {
            WatchedArchive { location, archive: None, refresh_time: Instant::now() }
        }));
        if archives.is_empty() {
            return monitor;
        }
        let slot_ms = view.get_epochs().get_sets().get_latest().clock.timing.slot_ms();
        let (slot_duration, shared_monitor) = (Duration::from_millis(slot_ms), monitor.clone());
        LowPriority::Background.spawn_thread("archives", move || {
            loop {
                for (index, watched) in archives.iter_mut().enumerate() {
                    let record_height = |height| shared_monitor.0.lock()[index].height = height;
                    let result = watched.run_pass(&view, slot_duration, record_height, &send_input);
                    result
                        .into_iter()
                        .for_each(|result| shared_monitor.record_result(index, result));
                }
                std::thread::sleep(slot_duration);
            }
        });
        monitor
    }

    /// Logs only a change.
    fn record_result(&self, index: usize, result: anyhow::Result<()>) {
        let error = result.err().map(|error| format!("{error:#}"));
        if std::mem::replace(&mut self.0.lock()[index].error, error.clone()) != error {
            match error {
                Some(error) => tracing::warn!("chain.archive_urls[{index}] has failed: {error}"),
                None => tracing::info!("chain.archive_urls[{index}] no longer fails"),
            }
        }
    }

    pub fn collect_samples(&self) -> Vec<Sample> {
        let statuses = self.0.lock();
        let height = statuses.iter().map(|status| status.height).max().unwrap_or_default();
        let failed_count = statuses.iter().filter(|status| status.error.is_some()).count();
        vec![
            Sample::new("slotfin_archives", "Entries of chain.archive_urls", statuses.len() as u64),
            Sample::new(
                "slotfin_archives_failing",
                "Archives whose last read failed",
                failed_count as u64,
            ),
            Sample::new("slotfin_archive_height", "The highest block of any archive", height.0),
        ]
    }
}

impl WatchedArchive {
    /// Reads the index if that is due, and then the missing blocks. `None` while it waits for a retry.
    fn run_pass(
        &mut self,
        view: &ChainView,
        slot_duration: Duration,
        record_height: impl Fn(Height),
        send_input: &dyn Fn(ChainInput),
    ) -> Option<anyhow::Result<()>> {
        if Instant::now() >= self.refresh_time {
            self.refresh_time = Instant::now() + slot_duration * REFRESH_INTERVAL_SLOTS;
            let chain_id = view.get_epochs().get_sets().get_latest().chain_id;
            match open_archive(&self.location, Some(chain_id)) {
                Ok(archive) => self.archive = Some(archive),
                Err(error) => return Some(self.schedule_retry(slot_duration, error)),
            }
        }
        let archive = self.archive.as_ref()?;
        let head_result = check_last_block(view, archive);
        record_height(head_result.as_ref().map_or(Height(0), |height| *height));
        // An archive of a reversed chain still has the blocks below the fork.
        let (block_count, error) = view.read_missing_blocks(archive, send_input);
        if block_count > 0 {
            tracing::info!(block_count, "fetched blocks from an archive");
        }
        Some(match head_result.err().or(error) {
            Some(error) => self.schedule_retry(slot_duration, error.into()),
            None => Ok(()),
        })
    }

    fn schedule_retry(
        &mut self,
        slot_duration: Duration,
        error: anyhow::Error,
    ) -> anyhow::Result<()> {
        self.archive = None;
        self.refresh_time = Instant::now() + slot_duration * RETRY_INTERVAL_SLOTS;
        Err(error)
    }
}

/// The height of `archive`, unless the node has another block there.
fn check_last_block(view: &ChainView, archive: &Archive) -> slotfin_storage::Result<Height> {
    let Some(height) = archive.list_last_heights().next() else { return Ok(Height(0)) };
    let root = archive.get_index().root;
    match view.get_reader().read_retained_header(height) {
        Some(header) if header.compute_root() != root => Err(archive.create_error(format!(
            "its last block {root} at height {height} is not in this node's chain"
        ))),
        _ => Ok(height),
    }
}
