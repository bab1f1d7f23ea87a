//! Fetches the headers that this node never stored: those below its retained blocks, and those of a
//! gap ahead of its bodies. A returning peer or a follower needs them to link the chain to its tip, so
//! they must survive the replacement of every disk in turn.

use std::collections::VecDeque;

use slotfin_storage::{ChainReader, MissingRange};
use slotfin_types::{Bitfield, Hash, Height, NodeIndex, Topic, UnixMs};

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
    /// Every missing block up to this height has a saved header, or is in `ranges`.
    gap_height: Height,
    /// The first is being downloaded. Each has the peers that have answered that they lack its last header.
    ranges: VecDeque<(MissingRange, Bitfield)>,
    chain: Option<HeaderChain>,
    /// When a download last started, advanced or was suspended.
    progress_time: UnixMs,
    pub last_stall_time: Option<UnixMs>,
    is_job_running: bool,
}

impl HeaderBackfill {
    pub fn is_idle(&self) -> bool {
        self.chain.is_none()
    }

    /// The ranges that a reachable peer may still serve.
    fn iter_available_ranges(&self, context: &Context) -> impl Iterator<Item = &MissingRange> {
        let ranges =
            self.ranges.iter().filter(|(_, refusals)| !context.peers.have_all_refused(refusals));
        ranges.map(|(range, _)| range)
    }

    /// Their headers below `first_retained_height`. The others count as missing blocks.
    pub fn count_missing_headers(&self, context: &Context, first_retained_height: Height) -> u64 {
        let ranges =
            self.iter_available_ranges(context).filter(|range| range.first < first_retained_height);
        ranges.map(|range| (range.last + 1 - range.first.0).0.max(1)).sum()
    }

    /// Adds the gaps that have arisen, and removes those whose blocks have arrived.
    fn update_gaps(&mut self, reader: &ChainReader) {
        let (gaps, first_height) =
            (reader.get_missing_ranges(), reader.get_first_retained_height());
        let is_filled = |(range, _): &mut (MissingRange, Bitfield)| {
            range.first >= first_height
                && gaps.iter().all(|gap| gap.last < range.first || gap.first > range.last)
        };
        if self.ranges.pop_front_if(is_filled).is_some() {
            self.chain = None;
        }
        for gap in gaps {
            if gap.last > self.gap_height {
                let first = gap.first.max(self.gap_height + 1);
                self.ranges.push_back((MissingRange { first, ..gap }, Bitfield::default()));
                self.gap_height = gap.last;
            }
        }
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

    /// The backfill of blocks requests the headers from `backfill_root` down, and the answer serves both.
    /// A peer would refuse the second of two such requests.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        reader: &ChainReader,
        backfill_root: Option<Hash>,
    ) {
        let delay_ms = RETRY_DELAY_SLOTS * context.get_timing().slot_ms();
        if self.is_job_running {
            return;
        }
        self.update_gaps(reader);
        let first_retained_height = reader.get_first_retained_height();
        if first_retained_height >= self.scan_limit + MIN_SCANNED_COUNT {
            (self.scan_limit, self.is_job_running) = (first_retained_height, true);
            return context.start_task(Task::ScanHeaders(self.scan_height));
        }
        let is_retry_due = context.has_elapsed(self.progress_time, delay_ms);
        if (self.is_idle() && !is_retry_due && self.iter_available_ranges(context).next().is_none())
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
        let is_shared = backfill_root == Some(chain.next_root);
        if !is_shared {
            chain.send_request(context, Topic::Sync, range.first, MAX_HEADER_COUNT);
        }
        self.last_stall_time = chain.is_stalled().then_some(context.now).or(self.last_stall_time);
        if (is_shared || chain.is_stalled())
            && (context.has_elapsed(self.progress_time, delay_ms)
                || context.peers.have_all_refused(refusals))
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

    /// `is_refusal` is false if the exchange failed.
    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request, is_refusal: bool) {
        for (range, refusals) in &mut self.ranges {
            if is_refusal
                && matches!(request, Request::Headers(request) if request.root == range.last_root)
            {
                refusals.insert(sender.to_usize());
            }
        }
        self.chain.iter_mut().for_each(|chain| chain.handle_unavailable(sender, request));
    }
}
