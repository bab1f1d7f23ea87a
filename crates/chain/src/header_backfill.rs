//! Fetches the headers below the retained blocks that this node never stored. A returning peer needs
//! them to link the chain to its tip, so they must survive the replacement of every disk in turn.

use std::collections::VecDeque;

use slotfin_storage::MissingRange;
use slotfin_types::{Bitfield, Height, NodeIndex, Topic, UnixMs};

use crate::{
    ChainError,
    context::Context,
    download::HeaderChain,
    job::Task,
    message::{HeaderRun, MAX_HEADER_COUNT, Request},
};

/// The pause after a range that no peer serves, such as one that an earlier release pruned.
const RETRY_DELAY_SLOTS: u64 = 8;
/// Pruning saves the header of each stored block, so its small steps are scanned together.
const MIN_SCANNED_COUNT: u64 = 8;

#[derive(Default)]
pub(crate) struct HeaderBackfill {
    /// Every lower height has a saved header, or is in `ranges`.
    scan_height: Height,
    /// The first retained height at the last scan.
    scan_limit: Height,
    /// The first is being downloaded. Each has the peers that have answered that they lack its last header.
    ranges: VecDeque<(MissingRange, Bitfield)>,
    chain: Option<HeaderChain>,
    /// When a download last started, advanced or was suspended.
    progress_time: UnixMs,
    is_job_running: bool,
}

/// A peer that is merely slow may hold the only copy, so a timeout is no refusal.
fn is_unavailable(context: &Context, refusals: &Bitfield) -> bool {
    context.peers.iter_reachable().all(|peer| refusals.contains(peer.to_usize()))
}

impl HeaderBackfill {
    pub fn is_idle(&self) -> bool {
        self.chain.is_none()
    }

    /// The headers that a reachable peer may still serve.
    pub fn count_missing_headers(&self, context: &Context) -> u64 {
        let ranges = self.ranges.iter().filter(|(_, refusals)| !is_unavailable(context, refusals));
        ranges.map(|(range, _)| (range.last + 1 - range.first.0).0.max(1)).sum()
    }

    pub fn complete_scan(&mut self, range: Option<MissingRange>, next_height: Height) {
        (self.scan_height, self.is_job_running) = (next_height, false);
        if let Some(range) = range {
            self.ranges.push_back((range, Bitfield::default()));
            self.scan_limit = Height(0);
        }
    }

    pub fn complete_write(&mut self) {
        self.is_job_running = false;
        if self.ranges.pop_front_if(|(range, _)| range.last < range.first).is_some() {
            self.chain = None;
        }
    }

    pub fn send_requests(&mut self, context: &mut Context, first_retained_height: Height) {
        let delay_ms = RETRY_DELAY_SLOTS * context.get_timing().slot_ms();
        if self.is_job_running {
            return;
        }
        if first_retained_height >= self.scan_limit + MIN_SCANNED_COUNT {
            (self.scan_limit, self.is_job_running) = (first_retained_height, true);
            return context.start_task(Task::ScanHeaders(self.scan_height));
        }
        let is_retry_due = context.has_elapsed(self.progress_time, delay_ms);
        if (self.is_idle() && !is_retry_due && self.count_missing_headers(context) == 0)
            || context.peers.iter_reachable().next().is_none()
        {
            return;
        }
        let Some((range, refusals)) = self.ranges.front_mut() else { return };
        let create_chain = || {
            self.progress_time = context.now;
            HeaderChain::new(range.last_root, Some(range.last), Vec::new())
        };
        let chain = self.chain.get_or_insert_with(create_chain);
        chain.send_request(context, Topic::Sync, range.first, MAX_HEADER_COUNT);
        if chain.is_stalled()
            && (context.has_elapsed(self.progress_time, delay_ms)
                || is_unavailable(context, refusals))
        {
            (self.chain, self.progress_time) = (None, context.now);
            self.ranges.rotate_left(1);
        }
    }

    pub fn handle_headers(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        run: &HeaderRun,
    ) -> Result<(), ChainError> {
        let (Some(chain), Some((range, refusals))) = (&mut self.chain, self.ranges.front_mut())
        else {
            return Ok(());
        };
        if chain.headers.len() < MAX_HEADER_COUNT as usize {
            (chain.handle_run(context, sender, run, |_| false)).map_err(|reason| {
                ChainError::InvalidFinalizedBlock { root: run.request.root, reason }
            })?;
        }
        chain.trim_headers(|_, header| header.height < range.first);
        if !chain.headers.is_empty() {
            (*refusals, self.progress_time) = (Bitfield::default(), context.now);
        }
        Ok(())
    }

    /// Starts to write the downloaded headers.
    pub fn save_headers(&mut self, context: &mut Context) {
        if !self.is_job_running
            && let (Some(chain), Some((range, _))) = (&mut self.chain, self.ranges.front_mut())
            && let Some(&(_, lowest)) = chain.headers.front()
        {
            (range.last, range.last_root) = (lowest.height - 1, lowest.parent_root);
            self.is_job_running = true;
            let headers = chain.headers.drain(..).map(|(_, header)| header);
            context.start_task(Task::SaveHeaders(headers.collect()));
        }
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request) {
        for (range, refusals) in &mut self.ranges {
            if matches!(request, Request::Headers(request) if request.root == range.last_root) {
                refusals.insert(sender.to_usize());
            }
        }
        self.chain.iter_mut().for_each(|chain| chain.handle_unavailable(sender, request));
    }
}
