//! Syncs the state to a finalized block that the node does not hold: by its headers and bodies, or,
//! from a snapshot interval behind, by a snapshot first.
//!
//! A sync keeps its target while it makes progress. Later finality proofs wait for the next sync.

use slotfin_types::{BlockHeader, Hash, Height, NodeIndex, Topic};

use super::{
    Chain,
    fetch::{Linkage, WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT, link_chain},
};
use crate::{
    ChainOutput, ChainProgress, Job, JobLane, SyncStage,
    block_tree::BlockTree,
    download::{BodyDownloads, BodyStatus, BodyWindow, HeaderChain, SnapshotDownload},
    job::Task,
    message::{HeaderRun, MAX_HEADER_COUNT},
};

pub(super) struct ActiveSync {
    /// A finalized block.
    pub root: Hash,
    pub chain: HeaderChain,
    pub snapshot: Option<SnapshotDownload>,
    holders: Vec<NodeIndex>,
    start_height: Height,
    /// Whether peers were asked for a snapshot since the last new headers.
    has_tried_snapshot: bool,
}

impl ActiveSync {
    /// Whether no peer serves the next headers or the next body.
    fn is_stalled(&self, bodies: &BodyDownloads) -> bool {
        let next_block = self.chain.headers.front();
        self.chain.is_stalled() || next_block.is_some_and(|(root, _)| bodies.is_stalled(root))
    }
}

impl Chain {
    /// Does one step of the sync, or starts one. Returns whether anything changed.
    pub(super) fn advance_sync(&mut self) -> bool {
        let Some(sync) = &mut self.sync else { return self.start_sync() };
        let is_snapshot_complete =
            sync.snapshot.as_ref().is_some_and(SnapshotDownload::is_complete);
        match link_chain(&mut sync.chain, &self.tree) {
            Linkage::Complete => self.sync = None,
            Linkage::BelowBase => self.end_sync_below_base(),
            _ if is_snapshot_complete && self.finality.in_flight.is_none() => {
                self.install_snapshot()
            }
            Linkage::Linked(root, header) if sync.snapshot.is_none() => {
                return self.import_finalized_block(root, &header);
            }
            _ => return false,
        }
        true
    }

    fn start_sync(&mut self) -> bool {
        let (root, holders) = match self.finality.targets.last_key_value() {
            Some((_, target)) => (target.finality.checkpoint.root, target.holders.as_slice()),
            None if self.tree.base_header.height < self.finality.tip_height => {
                (self.finality.checkpoint.root, [].as_slice())
            }
            None => return false,
        };
        if self.tree.contains(&root) {
            return false;
        }
        if self.tree.find_header(&root).is_some() {
            // The block is an ancestor of the finalized state.
            return self.finality.targets.pop_last().is_some();
        }
        let height = (root == self.finality.checkpoint.root).then_some(self.finality.tip_height);
        let chain = match self.fetches.remove(&root) {
            Some(fetch) if !fetch.chain.headers.is_empty() => fetch.chain,
            _ => HeaderChain::new(root, height, holders.to_vec()),
        };
        self.sync = Some(ActiveSync {
            root,
            chain,
            snapshot: None,
            holders: holders.to_vec(),
            start_height: self.tree.base_header.height,
            has_tried_snapshot: false,
        });
        self.start_snapshot_if_far();
        true
    }

    /// Peers find a recent root, and have snapshots below it, where an old one may fail. So a sync
    /// that no peer serves gives way to the newest target.
    pub(super) fn abandon_stalled_sync(&mut self) {
        self.sync.take_if(|sync| sync.snapshot.is_none() && sync.is_stalled(&self.bodies));
    }

    /// The target is either an ancestor of the finalized state, which is harmless, or in conflict.
    fn end_sync_below_base(&mut self) {
        let Some(ActiveSync { root, chain, .. }) = self.sync.take() else { return };
        // The one disk read of the core. It needs a finality proof for a block below the tip.
        let stored = chain.next_height.and_then(|height| self.view.read_header(height).ok());
        if !chain.headers.is_empty() || stored.is_some_and(|header| header.compute_root() != root) {
            return self.report_conflict(root);
        }
        self.finality.targets.retain(|_, target| target.finality.checkpoint.root != root);
    }

    pub(super) fn extend_sync(&mut self, sender: NodeIndex, run: &HeaderRun) {
        let Some(sync) = &mut self.sync else { return };
        let root = sync.root;
        match sync.chain.handle_run(&mut self.context, sender, run, |root| self.tree.contains(root))
        {
            Ok(true) => {
                sync.has_tried_snapshot = false;
                self.start_snapshot_if_far();
            }
            Ok(false) => {}
            Err(reason) => self.report_invalid_finalized_block(root, reason),
        }
    }

    /// Returns false if the body is pending, or the store lane must catch up first.
    fn import_finalized_block(&mut self, root: Hash, header: &BlockHeader) -> bool {
        if self.finality.in_flight.is_some()
            && self.tree.get_payment_count() >= WINDOW_PAYMENT_COUNT as usize
        {
            return false;
        }
        let fetched = match self.bodies.get_status(&root, header, true) {
            BodyStatus::Pending => return false,
            BodyStatus::Valid(fetched) => fetched,
            BodyStatus::InvalidSignature => {
                self.report_invalid_finalized_block(root, "a payment signature is invalid".into());
                return true;
            }
        };
        match self.ledger.import_block(fetched.block) {
            Ok(executed) if header.height <= self.finality.tip_height => {
                self.finalize_state(&[executed]);
                self.compare_state_with_tip();
            }
            Ok(executed) => {
                self.insert_block(executed);
                fetched.proof.into_iter().for_each(|proof| self.add_target(proof, Vec::new()));
            }
            Err(error) => self.report_invalid_finalized_block(root, error.to_string()),
        }
        true
    }

    /// Ends the rebuilding of a lost state once it has the height of the durable tip.
    fn compare_state_with_tip(&mut self) {
        if self.is_state_at_tip() {
            tracing::info!(height = %self.finality.tip_height, "rebuilt the state of the finalized tip");
            self.resume_at_tip();
        } else if self.tree.base_header.height == self.finality.tip_height {
            self.report_conflict(self.tree.base_root);
        }
    }

    fn start_snapshot_if_far(&mut self) {
        let Some(ActiveSync { chain, snapshot: None, .. }) = &self.sync else { return };
        let Some((_, last)) = chain.headers.back() else { return };
        let headers = chain.headers.iter().map(|(_, header)| u64::from(header.payment_count));
        let payment_count = headers.clone().sum();
        // Empty blocks whose headers are here cost almost nothing.
        let block_count = match self.tree.contains(&chain.next_root) {
            true => headers.filter(|payment_count| *payment_count > 0).count() as u64,
            false => (last.height - self.tree.base_header.height.0).0,
        };
        if self.snapshot_schedule.spans_interval(block_count, payment_count) {
            self.start_snapshot();
        }
    }

    /// A snapshot can be verified if the header of its block's child is known.
    fn start_snapshot(&mut self) {
        let Some(sync) = &mut self.sync else { return };
        sync.has_tried_snapshot = true;
        let bounds = sync.chain.headers.front().zip(sync.chain.headers.back());
        sync.snapshot = bounds.and_then(|((_, first), (_, last))| {
            (first.height < last.height)
                .then(|| SnapshotDownload::new(first.height, last.height - 1, self.seed))
        });
    }

    fn install_snapshot(&mut self) {
        let Some(sync) = &mut self.sync else { return };
        let Some(state) = sync.snapshot.take().and_then(SnapshotDownload::into_state) else {
            return;
        };
        let header = state.get_header();
        if header.height <= self.tree.base_header.height {
            return;
        }
        tracing::info!(height = %header.height, "installed a snapshot");
        sync.start_height = header.height;
        self.view.set_state_at_tip(false);
        self.ledger.install_state(state);
        self.pool.rescan_state();
        self.tree = BlockTree::new(header);
        self.snapshot_schedule.record_start();
        self.snapshot_schedule.stagger_interval(self.node);
        // On the store lane, the snapshot is durable before the tip that can only be replayed from it.
        let task = Task::WriteSnapshot(self.ledger.take_snapshot());
        self.context.outputs.push_back(ChainOutput::Run(Job { lane: JobLane::Store, task }));
        self.compare_state_with_tip();
    }

    pub(super) fn request_sync_data(&mut self) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        self.switch_stalled_method();
        let Some(ActiveSync { chain, snapshot, holders, .. }) = &mut self.sync else {
            return window;
        };
        if let Some(snapshot) = snapshot {
            snapshot.send_requests(&mut self.context);
        } else if self.tree.contains(&chain.next_root) {
            self.bodies.start_downloads(&mut window, chain.headers.iter(), holders, true);
        } else {
            let min_height = self.tree.base_header.height + 1;
            chain.send_request(&mut self.context, Topic::Sync, min_height, MAX_HEADER_COUNT);
        }
        window
    }

    /// Falls back from a snapshot that no peer serves to blocks, and the reverse.
    fn switch_stalled_method(&mut self) {
        let Some(sync) = &mut self.sync else { return };
        sync.snapshot.take_if(|snapshot| snapshot.has_failed());
        if sync.snapshot.is_none() && !sync.has_tried_snapshot && sync.is_stalled(&self.bodies) {
            self.start_snapshot();
        }
    }

    pub(super) fn compute_progress(&self) -> ChainProgress {
        let unfinalized_block_count = self.tree.get_block_count() as u64;
        let idle = ChainProgress { unfinalized_block_count, ..ChainProgress::default() };
        let Some(ActiveSync { chain, snapshot, start_height, .. }) = &self.sync else {
            return idle;
        };
        let target_height = chain.headers.back().map(|(_, header)| header.height);
        let block_count = target_height.map_or(0, |height| (height - start_height.0).0);
        let header_count = chain.headers.len() as u64;
        let (sync, completed_count, total_count) = match snapshot {
            Some(snapshot) => {
                let (received_count, chunk_count) = snapshot.count_chunks();
                (SyncStage::Snapshot, received_count.into(), chunk_count.into())
            }
            None if self.tree.contains(&chain.next_root) => {
                (SyncStage::Blocks, block_count.saturating_sub(header_count), block_count)
            }
            None => (SyncStage::Headers, header_count, block_count),
        };
        ChainProgress { sync, target_height, completed_count, total_count, ..idle }
    }
}
