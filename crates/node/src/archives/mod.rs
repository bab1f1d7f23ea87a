//! Watches the archives of `chain.archive_urls`. One thread reads their indexes and decides what the node
//! may prune, and another backfills from them. A failure of an archive delays nothing but pruning.

mod source;

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slotfin_api::Sample;
use slotfin_chain::{ChainConfig, ChainInput, ChainView};
use slotfin_storage::{Archive, ArchiveCoverage, ChainReader, DataDirectory};
use slotfin_types::{Epoch, Hash, Height};
pub use source::open_archive;
pub(crate) use source::{check_locations, resolve_locations};

use crate::{threads::LowPriority, volumes::list_volumes};

/// The index of an archive is read again after this many slots, or the fewer ones after a failure.
const REFRESH_INTERVAL_SLOTS: u32 = 15;
const RETRY_INTERVAL_SLOTS: u32 = 4;
/// A check of the archives starts no further file after this time, and the next one continues it.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(30);

/// A thread's use of an archive, which fails or succeeds apart from the other's.
#[derive(Clone, Copy)]
enum Activity {
    Coverage,
    Backfill,
}

/// The last observation of one archive.
#[derive(Clone, Default)]
struct ArchiveStatus {
    /// `None` if its index is unreadable.
    archive: Option<Arc<Archive>>,
    /// By [`Activity`].
    errors: [Option<String>; 2],
}

#[derive(Default)]
struct Observations {
    statuses: Vec<ArchiveStatus>,
    /// It outlasts an outage, in which the archived blocks still exist.
    archived_height: Height,
    delayed_block_count: u64,
}

/// The state and the metrics of the archives.
pub(crate) struct ArchiveMonitor {
    config: ChainConfig,
    view: ChainView,
    slot_duration: Duration,
    observations: Mutex<Observations>,
}

fn get_pruning_height(config: &ChainConfig, reader: &ChainReader) -> Height {
    config.get_first_retained_height(reader.get_tip().height).unwrap_or_default()
}

/// Makes a node with archives prune nothing until they have served it. It precedes the opening of the
/// chain. On a full disk it reads the archives at once, because that node can start only by pruning.
pub(crate) fn limit_pruning(
    config: &ChainConfig,
    directory: &DataDirectory,
    data_path: &Path,
    chain_id: Hash,
) {
    if config.archive_urls.is_empty() {
        return;
    }
    directory.set_pruning_limit(Height(0));
    if config.retained_blocks.is_none()
        || !list_volumes(data_path, None).iter().any(|volume| volume.is_full())
    {
        return;
    }
    // Opening the chain reports that failure, or recovers from it.
    let Ok(reader) = ChainReader::open_read_only(directory) else { return };
    tracing::info!("data_dir is full; reading chain.archive_urls to find the blocks to prune");
    let log_failure = |index: usize, error: anyhow::Error| {
        tracing::warn!("chain.archive_urls[{index}] has failed: {error:#}");
    };
    let archives =
        Vec::from_iter(config.archive_urls.iter().enumerate().map(|(index, location)| {
            open_archive(location, Some(chain_id)).map_err(|error| log_failure(index, error)).ok()
        }));
    let (archives, start) = (Vec::from_iter(archives.iter().map(Option::as_ref)), Instant::now());
    let report = ArchiveCoverage::default().check_archives(
        &reader,
        &archives,
        get_pruning_height(config, &reader),
        &|| start.elapsed() < MAX_CHECK_DURATION,
    );
    for (index, error) in report.errors.into_iter().enumerate() {
        error.into_iter().for_each(|error| log_failure(index, error.into()));
    }
    if report.delayed_block_count > 0 {
        log_delay(report.archived_height);
    }
}

fn log_delay(archived_height: Height) {
    tracing::warn!(%archived_height, "pruning waits for blocks that no entry of chain.archive_urls has served");
}

impl ArchiveMonitor {
    /// Starts the threads, unless `archive_urls` is empty. `send_input` must not block.
    pub fn start(
        config: &ChainConfig,
        view: ChainView,
        send_input: impl Fn(ChainInput) + Send + 'static,
    ) -> Arc<Self> {
        let slot_ms = view.get_epochs().get_sets().get_latest().clock.timing.slot_ms();
        let statuses = vec![ArchiveStatus::default(); config.archive_urls.len()];
        let monitor = Arc::new(Self {
            config: config.clone(),
            view,
            slot_duration: Duration::from_millis(slot_ms),
            observations: Mutex::new(Observations { statuses, ..Observations::default() }),
        });
        if !config.archive_urls.is_empty() {
            let (watcher, backfiller) = (monitor.clone(), monitor.clone());
            LowPriority::Background.spawn_thread("archives", move || watcher.run_coverage());
            LowPriority::Background
                .spawn_thread("archive-backfill", move || backfiller.run_backfill(&send_input));
        }
        monitor
    }

    fn get_archive(&self, index: usize) -> Option<Arc<Archive>> {
        self.observations.lock().statuses[index].archive.clone()
    }

    fn compute_deadline(&self, slot_count: u32) -> Instant {
        Instant::now() + self.slot_duration * slot_count
    }

    fn run_coverage(&self) -> ! {
        let (reader, archive_count) = (self.view.get_reader(), self.config.archive_urls.len());
        let mut coverage = ArchiveCoverage::default();
        let mut refresh_times = vec![Instant::now(); archive_count];
        // An archive that has failed is `None` until its next refresh.
        let mut archives = vec![None; archive_count];
        loop {
            let mut results = Vec::from_iter((0..archive_count).map(|index| {
                if Instant::now() < refresh_times[index] {
                    return archives[index].is_some().then_some(Ok(()));
                }
                refresh_times[index] = self.compute_deadline(REFRESH_INTERVAL_SLOTS);
                let result = self.refresh_archive(index);
                // An archive of a reversed chain still has the blocks below the fork.
                archives[index] = self.get_archive(index);
                Some(result)
            }));
            let start = Instant::now();
            let report = coverage.check_archives(
                reader,
                &Vec::from_iter(archives.iter().map(Option::as_deref)),
                get_pruning_height(&self.config, reader),
                &|| start.elapsed() < MAX_CHECK_DURATION,
            );
            for (index, error) in report.errors.into_iter().enumerate() {
                let Some(result) = results[index].take() else { continue };
                let error = result.err().or(error.map(Into::into));
                if error.is_some() {
                    archives[index] = None;
                    refresh_times[index] = self.compute_deadline(RETRY_INTERVAL_SLOTS);
                }
                self.record_result(index, Activity::Coverage, error);
            }
            let mut observations = self.observations.lock();
            if observations.delayed_block_count == 0 && report.delayed_block_count > 0 {
                log_delay(report.archived_height);
            }
            observations.archived_height = report.archived_height;
            observations.delayed_block_count = report.delayed_block_count;
            drop(observations);
            std::thread::sleep(self.slot_duration);
        }
    }

    /// Reads the index of the archive at `index` again, and checks its newest files.
    fn refresh_archive(&self, index: usize) -> anyhow::Result<()> {
        let chain_id = self.view.get_epochs().get_sets().get_latest().chain_id;
        let result = open_archive(&self.config.archive_urls[index], Some(chain_id)).map(Arc::new);
        self.observations.lock().statuses[index].archive = result.as_ref().ok().cloned();
        Ok(check_newest_files(self.view.get_reader(), &*result?)?)
    }

    fn run_backfill(&self, send_input: &dyn Fn(ChainInput)) -> ! {
        let mut retry_times = vec![Instant::now(); self.config.archive_urls.len()];
        loop {
            for (index, retry_time) in retry_times.iter_mut().enumerate() {
                let archive = self.get_archive(index).filter(|_| Instant::now() >= *retry_time);
                let Some(archive) = archive else { continue };
                let (block_count, error) = self.view.read_missing_blocks(&archive, send_input);
                if block_count > 0 {
                    tracing::info!(block_count, "fetched blocks from an archive");
                }
                if error.is_some() {
                    *retry_time = self.compute_deadline(RETRY_INTERVAL_SLOTS);
                }
                self.record_result(index, Activity::Backfill, error.map(Into::into));
            }
            std::thread::sleep(self.slot_duration);
        }
    }

    /// Logs only a change.
    fn record_result(&self, index: usize, activity: Activity, error: Option<anyhow::Error>) {
        let error = error.map(|error| format!("{error:#}"));
        let errors = &mut self.observations.lock().statuses[index].errors;
        if std::mem::replace(&mut errors[activity as usize], error.clone()) == error {
            return;
        }
        if let Some(error) = error {
            tracing::warn!("chain.archive_urls[{index}] has failed: {error}");
        } else if errors.iter().all(Option::is_none) {
            tracing::info!("chain.archive_urls[{index}] no longer fails");
        }
    }

    pub fn collect_samples(&self) -> Vec<Sample> {
        let Observations { statuses, archived_height, delayed_block_count } =
            &*self.observations.lock();
        let failed_count =
            statuses.iter().filter(|status| status.errors.iter().any(Option::is_some)).count();
        vec![
            Sample::new("slotfin_archives", "Entries of chain.archive_urls", statuses.len() as u64),
            Sample::new(
                "slotfin_archives_failing",
                "Archives whose last read failed",
                failed_count as u64,
            ),
            Sample::new(
                "slotfin_archive_height",
                "The height up to which the archives have every block that the node holds",
                archived_height.0,
            ),
            Sample::new(
                "slotfin_archive_delayed_blocks",
                "Blocks whose pruning waits for an archive",
                *delayed_block_count,
            ),
            Sample::new(
                "slotfin_retained_blocks",
                "Blocks that pruning keeps below the tip; 0 without pruning",
                self.config.get_retained_count().unwrap_or(0),
            ),
        ]
    }
}

/// Fails if `archive` lacks the newest files that its index lists, or the node has another last block.
fn check_newest_files(reader: &ChainReader, archive: &Archive) -> slotfin_storage::Result<()> {
    let Some(height) = archive.list_last_heights().next() else { return Ok(()) };
    let index = archive.get_index();
    if reader.read_retained_header(height).is_some_and(|header| header.compute_root() != index.root)
    {
        let root = index.root;
        return Err(archive.create_error(format!(
            "its last block {root} at height {height} is not in this node's chain"
        )));
    }
    if let Some(epoch) = index.handover_count.checked_sub(1) {
        archive.read_handover(Epoch(epoch))?;
    }
    archive.open_file(height).map(drop)
}
