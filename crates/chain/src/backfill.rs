//! Fetches the finalized blocks that storage lacks, after state sync or corruption. It works
//! from the newest down: those decide payment statuses, and each block names its parent's root.

use slotfin_types::{Height, NodeIndex, Topic};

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
    /// The top of the highest missing range.
    chain: Option<HeaderChain>,
    /// The lowest height of that range.
    first_height: Height,
    is_writing: bool,
}

impl Backfill {
    pub fn is_idle(&self) -> bool {
        self.chain.is_none()
    }

    pub fn complete_write(&mut self) {
        self.is_writing = false;
    }

    /// Follows the highest missing range, and writes its next blocks. Returns whether it did.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        view: &ChainView,
        bodies: &BodyDownloads,
    ) -> bool {
        if self.is_writing {
            return false;
        }
        let Some(range) = view.get_reader().get_missing_ranges().pop() else {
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
