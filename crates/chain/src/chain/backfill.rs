//! Fetches the finalized blocks that storage lacks, after snapshot sync or corruption. It works
//! from the newest down: those decide payment statuses, and each block names its parent's root.

use slotfin_types::{Height, NodeIndex, Topic};

use super::Chain;
use crate::{
    download::{BodyStatus, BodyWindow, HeaderChain},
    job::Task,
    message::HeaderRun,
};

const HEADER_RUN_LENGTH: u32 = 256;
/// The bodies that are downloaded at once (20 MB).
const WINDOW_BLOCK_COUNT: usize = 16;
const WINDOW_PAYMENT_COUNT: u32 = 1 << 17;
/// Bound one store job, for which a lock or a finalization may have to wait.
const MAX_JOB_BLOCK_COUNT: usize = 4;
const MAX_JOB_PAYMENT_COUNT: u32 = 8_192;

#[derive(Default)]
pub(super) struct Backfill {
    /// The top of the highest missing range.
    pub chain: Option<HeaderChain>,
    /// The lowest height of that range.
    first_height: Height,
    pub is_writing: bool,
}

impl Backfill {
    pub fn is_idle(&self) -> bool {
        self.chain.is_none()
    }
}

impl Chain {
    /// Follows the highest missing range, and writes its next blocks. Returns whether it did.
    pub(super) fn advance_backfill(&mut self) -> bool {
        if self.backfill.is_writing {
            return false;
        }
        let Some(range) = self.view.get_reader().get_missing_ranges().pop() else {
            if self.backfill.chain.take().is_some() {
                tracing::info!("backfill is complete");
            }
            return false;
        };
        self.backfill.first_height = range.first;
        self.backfill.chain.take_if(|chain| {
            chain.headers.back().map_or(chain.next_root, |(root, _)| *root) != range.last_root
        });
        let create_chain = || HeaderChain::new(range.last_root, Some(range.last), Vec::new());
        let chain = self.backfill.chain.get_or_insert_with(create_chain);
        chain.trim_headers(|_, header| header.height < range.first);
        let (mut blocks, mut payment_count) = (Vec::new(), 0);
        while blocks.len() < MAX_JOB_BLOCK_COUNT
            && payment_count < MAX_JOB_PAYMENT_COUNT
            && let Some((root, header)) = chain.headers.back()
            && let BodyStatus::Valid(fetched) = self.bodies.get_status(root, header, true)
        {
            payment_count += header.payment_count;
            blocks.push(fetched);
            chain.headers.pop_back();
        }
        self.backfill.is_writing = !blocks.is_empty();
        if self.backfill.is_writing {
            self.context.start_task(Task::Backfill(blocks));
        }
        self.backfill.is_writing
    }

    pub(super) fn extend_backfill(&mut self, sender: NodeIndex, run: &HeaderRun) {
        if let Some(chain) = &mut self.backfill.chain
            && chain.headers.len() < HEADER_RUN_LENGTH as usize
            && let Err(reason) = chain.handle_run(&mut self.context, sender, run, |_| false)
        {
            self.report_invalid_finalized_block(run.request.root, reason);
        }
    }

    /// Backfill leaves the bandwidth to a sync that must first restore the state.
    pub(super) fn request_backfill_data(&mut self) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        let first_height = self.backfill.first_height;
        if self.is_state_at_tip()
            && let Some(chain) = &mut self.backfill.chain
        {
            self.bodies.start_downloads(&mut window, chain.headers.iter().rev(), &[], true);
            if chain.headers.len() < HEADER_RUN_LENGTH as usize
                && chain.next_height >= Some(first_height)
            {
                chain.send_request(&mut self.context, Topic::Sync, first_height, HEADER_RUN_LENGTH);
            }
        }
        window
    }
}
