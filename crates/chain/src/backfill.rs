//! Fetches the finalized blocks that storage lacks, after state sync or corruption. It works
//! from the newest down: those decide payment statuses, and each block names its parent's root.

use slotfin_storage::MissingRange;
use slotfin_types::{Height, NodeIndex, Topic, UnixMs};

use crate::{
    ChainError, ChainView,
    context::Context,
    download::{BodyDownloads, BodyPurpose, BodyStatus, BodyWindow, HeaderChain},
    job::Task,
    message::{HeaderRun, Request},
};

const HEADER_RUN_LENGTH: u32 = 256;
/// The bodies that are downloaded at once (20 MB).
const WINDOW_BLOCK_COUNT: usize = 16;
const WINDOW_PAYMENT_COUNT: u32 = 1 << 17;
/// Bound one write, which shares the disk with locks and finalizations.
const MAX_JOB_BLOCK_COUNT: usize = 4;
const MAX_JOB_PAYMENT_COUNT: u32 = 8_192;

#[derive(Default)]
pub(crate) struct Backfill {
    /// The top of the current missing range.
    chain: Option<HeaderChain>,
    /// The lowest height of that range.
    first_height: Height,
    is_writing: bool,
    /// Since when no peer has served the top of that range.
    stall_start_time: Option<UnixMs>,
    /// The ranges from this height on have stalled, and wait until each lower one has had its turn.
    skipped_height: Option<Height>,
}

impl Backfill {
    pub fn is_idle(&self) -> bool {
        self.chain.is_none()
    }

    pub fn complete_write(&mut self) {
        self.is_writing = false;
    }

    /// The highest missing range, unless it has stalled and a lower one has not.
    fn select_range(
        &mut self,
        context: &Context,
        view: &ChainView,
        bodies: &BodyDownloads,
    ) -> Option<MissingRange> {
        let is_stalled = self.chain.as_ref().is_some_and(|chain| match chain.headers.back() {
            Some((root, _)) => bodies.is_stalled(root),
            None => chain.is_stalled(),
        });
        self.stall_start_time = is_stalled.then(|| self.stall_start_time.unwrap_or(context.now));
        let timeout_ms = context.get_timing().sync_retry_ms();
        if self.stall_start_time.take_if(|time| context.has_elapsed(*time, timeout_ms)).is_some() {
            self.skipped_height = Some(self.first_height);
        }
        let ranges = view.get_reader().get_missing_ranges();
        self.skipped_height.take_if(|height| ranges.iter().all(|range| range.last >= *height));
        ranges
            .into_iter()
            .rfind(|range| self.skipped_height.is_none_or(|height| range.last < height))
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
        let Some(range) = self.select_range(context, view, bodies) else {
            if self.chain.take().is_some() {
                tracing::info!("backfill is complete");
            }
            return false;
        };
        self.first_height = range.first;
        self.chain.take_if(|chain| {
            chain.headers.back().map_or(chain.next_root, |(root, _)| *root) != range.last_root
        });
        let create_chain = || HeaderChain::new(range.last_root, Some(range.last), Vec::new());
        let chain = self.chain.get_or_insert_with(create_chain);
        chain.trim_headers(|_, header| header.height < range.first);
        let (mut blocks, mut payment_count) = (Vec::new(), 0);
        while blocks.len() < MAX_JOB_BLOCK_COUNT
            && payment_count < MAX_JOB_PAYMENT_COUNT
            && let Some((root, header)) = chain.headers.back()
            && let BodyStatus::Valid(fetched) =
                bodies.get_status(root, header, BodyPurpose::Backfill)
        {
            payment_count += header.payment_count;
            blocks.push(fetched);
            chain.headers.pop_back();
        }
        self.is_writing = !blocks.is_empty();
        if self.is_writing {
            context.start_task(Task::StageBackfill(blocks));
        }
        self.is_writing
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

    pub fn send_requests(
        &mut self,
        context: &mut Context,
        bodies: &mut BodyDownloads,
    ) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        let first_height = self.first_height;
        if let Some(chain) = &mut self.chain {
            bodies.start_downloads(
                &mut window,
                chain.headers.iter().rev(),
                &[],
                BodyPurpose::Backfill,
            );
            if chain.headers.len() < HEADER_RUN_LENGTH as usize
                && chain.next_height >= Some(first_height)
            {
                chain.send_request(context, Topic::Sync, first_height, HEADER_RUN_LENGTH);
            }
        }
        window
    }
}
