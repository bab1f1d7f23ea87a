//! Fetches the finalized blocks that storage lacks, after state sync or corruption. It works
//! from the newest down: those decide payment statuses, and each block names its parent's root.
//! Blocks that no peer serves are skipped by their headers, and tried again in the next pass.
//! Only the first pass crosses them without pauses, so a permanent gap causes few requests.

pub(crate) mod archive;

use std::collections::BTreeMap;

use slotfin_storage::MissingRange;
use slotfin_types::{BlockHeader, Hash, Height, NodeIndex, Topic, UnixMs};

use self::archive::ArchivedBlocks;
use crate::{
    ChainError, ChainView,
    context::Context,
    download::{BodyDownloads, BodyPurpose, BodyStatus, BodyWindow, HeaderChain},
    job::{FetchedBlock, Task},
    message::{HeaderRun, Request},
};

const HEADER_RUN_LENGTH: u32 = 256;
/// The bodies that are downloaded at once (20 MB).
const WINDOW_BLOCK_COUNT: usize = 16;
const WINDOW_PAYMENT_COUNT: u32 = 1 << 17;
/// Bound one write, which shares the disk with locks and finalizations.
const MAX_JOB_BLOCK_COUNT: usize = 4;
const MAX_JOB_PAYMENT_COUNT: u32 = 8_192;
/// Each range adds 48 bytes to the commit record, so none is split beyond this number.
const MAX_SPLIT_RANGE_COUNT: usize = 256;
/// The same for an empty block, which is always available and must not use up that limit.
const MAX_EMPTY_SPLIT_RANGE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Backfill {
    /// The top of the current missing range.
    chain: Option<HeaderChain>,
    /// The lowest height of that range.
    first_height: Height,
    is_writing: bool,
    /// Since when no peer has served the top of that range.
    stall_start_time: Option<UnixMs>,
    pub last_stall_time: Option<UnixMs>,
    /// The ranges from this height on have stalled, and wait until each lower one has had its turn.
    skipped_height: Option<Height>,
    /// By the first height of a range: its part below the blocks that this pass has skipped.
    remainders: BTreeMap<Height, MissingRange>,
    /// By the first height of a range: the lowest height that any pass has skipped.
    lowest_skipped_heights: BTreeMap<Height, Height>,
    /// The blocks from an archive, until all of them are written.
    archived_blocks: Option<ArchivedBlocks>,
    /// When an archive last supplied blocks, and the highest of them.
    last_archive_delivery: Option<(UnixMs, Height)>,
}

/// The blocks of one write.
fn collect_job_blocks(mut take_block: impl FnMut() -> Option<FetchedBlock>) -> Vec<FetchedBlock> {
    let (mut blocks, mut payment_count) = (Vec::new(), 0);
    while blocks.len() < MAX_JOB_BLOCK_COUNT
        && payment_count < MAX_JOB_PAYMENT_COUNT
        && let Some(fetched) = take_block()
    {
        payment_count += fetched.block.header.payment_count;
        blocks.push(fetched);
    }
    blocks
}

impl Backfill {
    pub fn is_idle(&self) -> bool {
        self.chain.is_none()
    }

    pub fn complete_write(&mut self) {
        self.is_writing = false;
    }

    /// The sender passes the next blocks only once these are written.
    pub fn add_archived_blocks(&mut self, now: UnixMs, archived: ArchivedBlocks) {
        let height = archived.blocks.front().map(|fetched| fetched.block.header.height);
        self.last_archive_delivery = height.map(|height| (now, height));
        self.archived_blocks = Some(archived);
    }

    fn start_write(&mut self, context: &mut Context, blocks: Vec<FetchedBlock>) -> bool {
        self.is_writing = !blocks.is_empty();
        if self.is_writing {
            context.start_task(Task::StageBackfill(blocks));
        }
        self.is_writing
    }

    /// Whether an archive is filling `range`, so that peers would only repeat its blocks.
    fn is_filled_by_archive(&self, context: &Context, range: &MissingRange) -> bool {
        self.last_archive_delivery.is_some_and(|(time, height)| {
            range.last <= height && !context.has_elapsed(time, context.get_timing().slot_ms())
        })
    }

    /// Returns true once in each `sync_retry_ms` in which no peer serves the next header or body.
    fn poll_stall_timeout(&mut self, context: &Context, bodies: &BodyDownloads) -> bool {
        let is_stalled = self.chain.as_ref().is_some_and(|chain| match chain.headers.back() {
            Some((root, _)) => bodies.is_stalled(root),
            None => chain.is_stalled(),
        });
        self.last_stall_time = is_stalled.then_some(context.now).or(self.last_stall_time);
        self.stall_start_time = is_stalled.then(|| self.stall_start_time.unwrap_or(context.now));
        let timeout_ms = context.get_timing().sync_retry_ms();
        self.stall_start_time.take_if(|time| context.has_elapsed(*time, timeout_ms)).is_some()
    }

    /// Whether the next block is unavailable too, and directly below all that any pass has skipped.
    fn is_gap_continued(&self, bodies: &BodyDownloads) -> bool {
        let next_header = self.chain.as_ref().and_then(|chain| chain.headers.back());
        next_header.is_some_and(|(root, header)| {
            self.lowest_skipped_heights.get(&self.first_height) == Some(&(header.height + 1))
                && bodies.is_stalled(root)
        })
    }

    /// Skips the next blocks while `is_skipped` holds. If there is none, the pass starts over.
    fn skip_blocks(
        &mut self,
        context: &mut Context,
        is_skipped: impl Fn(&Hash, &BlockHeader) -> bool,
    ) {
        let first = self.first_height;
        self.remainders.remove(&first);
        let Some(chain) = &mut self.chain else { return };
        let pop_header = || chain.headers.pop_back_if(|(root, header)| is_skipped(root, header));
        let headers = Vec::from_iter(std::iter::from_fn(pop_header).map(|(_, header)| header));
        if let Some(lowest) = headers.last() {
            self.remainders.insert(
                first,
                MissingRange { first, last: lowest.height - 1, last_root: lowest.parent_root },
            );
            let skipped_height = self.lowest_skipped_heights.entry(first).or_insert(lowest.height);
            *skipped_height = lowest.height.min(*skipped_height);
            self.is_writing = true;
            context.start_task(Task::SkipBackfill(headers));
        }
    }

    /// The highest of `ranges`, unless it has stalled and a lower one has not.
    fn select_range(&mut self, ranges: &[MissingRange]) -> Option<MissingRange> {
        self.remainders.retain(|first, remainder| {
            (ranges.binary_search_by_key(first, |range| range.first))
                .is_ok_and(|index| (*first..ranges[index].last).contains(&remainder.last))
        });
        self.lowest_skipped_heights
            .retain(|first, _| ranges.binary_search_by_key(first, |range| range.first).is_ok());
        self.skipped_height.take_if(|height| ranges.iter().all(|range| range.last >= *height));
        let range = ranges
            .iter()
            .rfind(|range| self.skipped_height.is_none_or(|height| range.last < height))?;
        Some(*self.remainders.get(&range.first).unwrap_or(range))
    }

    /// Follows a missing range, and writes its next blocks. Returns whether it did.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        view: &ChainView,
        bodies: &BodyDownloads,
    ) -> bool {
        if self.is_writing {
            return false;
        }
        let blocks = collect_job_blocks(|| self.archived_blocks.as_mut()?.blocks.pop_front());
        if self.start_write(context, blocks) {
            return true;
        }
        self.archived_blocks = None;
        let ranges = view.get_reader().get_missing_ranges();
        // A remainder from before a sync without headers names blocks that the store refuses.
        self.remainders
            .retain(|_, remainder| !view.get_reader().is_below_unlinked_gap(remainder.last));
        let may_split = |header: &BlockHeader| {
            ranges.len()
                < if header.payment_count == 0 {
                    MAX_EMPTY_SPLIT_RANGE_COUNT
                } else {
                    MAX_SPLIT_RANGE_COUNT
                }
        };
        let has_timed_out = self.poll_stall_timeout(context, bodies);
        if has_timed_out || self.is_gap_continued(bodies) {
            self.skipped_height =
                has_timed_out.then_some(self.first_height).or(self.skipped_height);
            self.stall_start_time = None;
            self.skip_blocks(context, |root, header| bodies.is_stalled(root) || !may_split(header));
            if self.is_writing {
                return true;
            }
        }
        let Some(range) = self.select_range(&ranges) else {
            if self.chain.take().is_some() {
                tracing::info!("backfill is complete");
            }
            return false;
        };
        if self.is_filled_by_archive(context, &range) {
            self.chain = None;
            return false;
        }
        self.first_height = range.first;
        self.chain.take_if(|chain| {
            chain.headers.back().map_or(chain.next_root, |(root, _)| *root) != range.last_root
        });
        let create_chain = || HeaderChain::new(range.last_root, Some(range.last), Vec::new());
        let chain = self.chain.get_or_insert_with(create_chain);
        chain.trim_headers(|_, header| header.height < range.first);
        if self.remainders.contains_key(&range.first)
            && chain.headers.back().is_some_and(|(_, header)| !may_split(header))
        {
            self.skip_blocks(context, |_, header| !may_split(header));
            return true;
        }
        let blocks = collect_job_blocks(|| {
            let (root, header) = chain.headers.back()?;
            match bodies.get_status(root, header, BodyPurpose::Backfill) {
                BodyStatus::Valid(fetched) => chain.headers.pop_back().map(|_| fetched),
                _ => None,
            }
        });
        self.start_write(context, blocks)
    }

    pub fn handle_headers(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        run: &HeaderRun,
    ) -> Result<(), ChainError> {
        if let Some(chain) = &mut self.chain
            && chain.headers.len() < HEADER_RUN_LENGTH as usize
            && let Err(reason) = chain.handle_run(context, sender, run, |_| false)
        {
            return Err(ChainError::InvalidFinalizedBlock { root: run.request.root, reason });
        }
        Ok(())
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request) {
        self.chain.iter_mut().for_each(|chain| chain.handle_unavailable(sender, request));
    }

    /// The root of the next header, while that is requested.
    pub fn get_requested_root(&self) -> Option<Hash> {
        let chain = self.chain.as_ref()?;
        (chain.headers.len() < HEADER_RUN_LENGTH as usize
            && chain.next_height >= Some(self.first_height))
        .then_some(chain.next_root)
    }

    pub fn send_requests(
        &mut self,
        context: &mut Context,
        bodies: &mut BodyDownloads,
    ) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        let (first_height, needs_headers) =
            (self.first_height, self.get_requested_root().is_some());
        if let Some(chain) = &mut self.chain {
            bodies.start_downloads(
                &mut window,
                chain.headers.iter().rev(),
                &[],
                BodyPurpose::Backfill,
            );
            if needs_headers {
                chain.send_request(context, Topic::Sync, first_height, HEADER_RUN_LENGTH);
            }
        }
        window
    }
}
