//! Syncs the state to a finalized block that the node does not hold: by its headers and bodies, or,
//! from a snapshot interval behind, by a snapshot first.
//!
//! A sync keeps its target while it makes progress. The headers and bodies of a later target are
//! downloaded behind it, so the next sync starts without a round trip.

use slotfin_ledger::{FinalizedState, Seed, StateRootCheck};
use slotfin_types::{Hash, Height, NodeIndex, Topic};

use crate::{
    ChainError, ChainProgress, ChainView, SyncStage,
    block_tree::BlockTree,
    context::Context,
    download::{BodyDownloads, BodyPurpose, BodyStatus, BodyWindow, HeaderChain, SnapshotDownload},
    fetch::{Linkage, WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT, link_chain},
    finality::Finality,
    job::FetchedBlock,
    message::{HeaderRun, MAX_HEADER_COUNT, Request, SnapshotChunk},
    snapshot_schedule::SnapshotSchedule,
};

/// What a step of the sync achieved.
pub(crate) enum SyncStep {
    /// Only the sync's own state or the targets changed.
    Advanced,
    /// A finalized block whose parent the tree holds.
    Block(FetchedBlock, StateRootCheck),
    /// A finalized state above the base of the tree.
    State(Box<FinalizedState>),
}

struct ActiveSync {
    /// A finalized block.
    root: Hash,
    chain: HeaderChain,
    /// A later target, and its headers down to `root`.
    successor: Option<(Hash, HeaderChain)>,
    snapshot: Option<SnapshotDownload>,
    holders: Vec<NodeIndex>,
    start_height: Height,
    /// Whether peers were asked for a snapshot since the last new headers.
    has_tried_snapshot: bool,
}

pub(crate) struct StateSync {
    active: Option<ActiveSync>,
    seed: Seed,
}

impl StateSync {
    pub fn new(seed: Seed) -> Self {
        Self { active: None, seed }
    }

    pub fn get_target_root(&self) -> Option<Hash> {
        self.active.as_ref().map(|sync| sync.root)
    }

    pub fn iter_pinned_roots(&self) -> impl Iterator<Item = Hash> {
        self.active.iter().flat_map(|sync| sync.chain.iter_lowest_roots())
    }

    /// Does one step of the sync, or starts one. Returns `None` if nothing changed.
    pub fn run_step(
        &mut self,
        tree: &BlockTree,
        finality: &mut Finality,
        bodies: &BodyDownloads,
        view: &ChainView,
    ) -> Result<Option<SyncStep>, ChainError> {
        let Some(sync) = &mut self.active else { return Ok(self.start_sync(tree, finality)) };
        let is_snapshot_complete =
            sync.snapshot.as_ref().is_some_and(SnapshotDownload::is_complete);
        // The store queue must catch up before more blocks are held in memory.
        let is_tree_full =
            finality.is_writing() && tree.get_payment_count() >= WINDOW_PAYMENT_COUNT as usize;
        match link_chain(&mut sync.chain, tree) {
            Linkage::Complete => match sync.successor.take() {
                Some((root, chain)) => (sync.root, sync.chain) = (root, chain),
                None => self.active = None,
            },
            // The target is an ancestor of the finalized state, which is harmless, or in conflict.
            Linkage::BelowBase => {
                let ActiveSync { root, ref chain, .. } = *sync;
                // The one disk read of the core. It needs a finality proof for a block below the tip.
                let stored = chain.next_height.and_then(|height| view.read_header(height).ok());
                if !chain.headers.is_empty()
                    || stored.is_some_and(|header| header.compute_root() != root)
                {
                    return Err(finality.describe_conflict(root));
                }
                finality.remove_targets(root);
                self.active = None;
            }
            _ if is_snapshot_complete && !finality.is_writing() => {
                if let Some(state) = sync.snapshot.take().and_then(SnapshotDownload::into_state)
                    && state.get_header().height > tree.get_base_header().height
                {
                    sync.start_height = state.get_header().height;
                    return Ok(Some(SyncStep::State(Box::new(state))));
                }
            }
            Linkage::Linked(root, header) if sync.snapshot.is_none() && !is_tree_full => {
                return match bodies.get_status(&root, &header, BodyPurpose::Sync) {
                    BodyStatus::Pending => Ok(None),
                    BodyStatus::Valid(fetched) => {
                        let root_check = if root == sync.root {
                            StateRootCheck::Immediate
                        } else {
                            StateRootCheck::Deferred
                        };
                        Ok(Some(SyncStep::Block(fetched, root_check)))
                    }
                    BodyStatus::InvalidSignature => {
                        let reason = "a payment signature is invalid".into();
                        Err(ChainError::InvalidFinalizedBlock { root, reason })
                    }
                };
            }
            _ => return Ok(None),
        }
        Ok(Some(SyncStep::Advanced))
    }

    fn start_sync(&mut self, tree: &BlockTree, finality: &mut Finality) -> Option<SyncStep> {
        let (tip_root, tip_height) = (finality.get_checkpoint().root, finality.get_tip_height());
        let start_height = tree.get_base_header().height;
        let tip = (start_height < tip_height).then_some((tip_root, [].as_slice()));
        let (root, holders) =
            finality.get_highest_target().or(tip).filter(|(root, _)| !tree.contains(root))?;
        if tree.find_header(&root).is_some() {
            // The block is an ancestor of the finalized state.
            finality.remove_targets(root);
            return Some(SyncStep::Advanced);
        }
        self.active = Some(ActiveSync {
            root,
            chain: HeaderChain::new(
                root,
                (root == tip_root).then_some(tip_height),
                holders.to_vec(),
            ),
            successor: None,
            snapshot: None,
            holders: holders.to_vec(),
            start_height,
            has_tried_snapshot: false,
        });
        Some(SyncStep::Advanced)
    }

    /// Continues from the headers that a fetch of the target has downloaded.
    pub fn adopt_headers(
        &mut self,
        chain: HeaderChain,
        tree: &BlockTree,
        schedule: &SnapshotSchedule,
    ) {
        if let Some(sync) = self.active.as_mut().filter(|sync| sync.chain.next_root == sync.root)
            && !chain.headers.is_empty()
        {
            sync.chain = chain;
            sync.start_snapshot_if_far(tree, schedule, self.seed);
        }
    }

    pub fn cancel_sync(&mut self) {
        self.active = None;
    }

    /// Peers find a recent root, and have snapshots below it, where an old one may fail. So a sync
    /// that no peer serves is replaced by one to the newest target.
    pub fn abandon_if_stalled(&mut self, bodies: &BodyDownloads) {
        self.active.take_if(|sync| sync.snapshot.is_none() && sync.is_stalled(bodies));
    }

    pub fn handle_headers(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        schedule: &SnapshotSchedule,
        sender: NodeIndex,
        run: &HeaderRun,
    ) -> Result<(), ChainError> {
        let Some(sync) = &mut self.active else { return Ok(()) };
        let to_error =
            |reason| ChainError::InvalidFinalizedBlock { root: run.request.root, reason };
        if let Some((_, chain)) = &mut sync.successor {
            chain.handle_run(context, sender, run, |root| *root == sync.root).map_err(to_error)?;
        }
        if sync
            .chain
            .handle_run(context, sender, run, |root| tree.contains(root))
            .map_err(to_error)?
        {
            sync.has_tried_snapshot = false;
            sync.start_snapshot_if_far(tree, schedule, self.seed);
        }
        Ok(())
    }

    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        sender: NodeIndex,
        chunk: &SnapshotChunk,
    ) {
        if let Some(ActiveSync { chain, snapshot: Some(snapshot), .. }) = &mut self.active {
            snapshot.handle_chunk(context, sender, chunk, chain);
        }
    }

    pub fn handle_unavailable(&mut self, sender: NodeIndex, request: &Request) {
        let Some(ActiveSync { chain, successor, snapshot, .. }) = &mut self.active else { return };
        chain.handle_unavailable(sender, request);
        if let Some((_, chain)) = successor {
            chain.handle_unavailable(sender, request);
        }
        if let (Some(snapshot), Request::Snapshot(request)) = (snapshot, request) {
            snapshot.handle_unavailable(sender, request);
        }
    }

    pub fn send_requests(
        &mut self,
        context: &mut Context,
        tree: &BlockTree,
        finality: &Finality,
        bodies: &mut BodyDownloads,
    ) -> BodyWindow {
        let mut window = BodyWindow::new(WINDOW_BLOCK_COUNT, WINDOW_PAYMENT_COUNT);
        let Some(sync) = &mut self.active else { return window };
        link_chain(&mut sync.chain, tree);
        // Falls back from a snapshot that no peer serves to blocks, and the reverse.
        sync.snapshot.take_if(|snapshot| snapshot.has_failed());
        if sync.snapshot.is_none() && !sync.has_tried_snapshot && sync.is_stalled(bodies) {
            sync.start_snapshot(self.seed);
        }
        if let Some(snapshot) = &mut sync.snapshot {
            snapshot.send_requests(context);
        } else if tree.contains(&sync.chain.next_root) {
            sync.request_successor_headers(context, finality);
            let successor = sync.successor.iter().filter(|(_, chain)| chain.next_root == sync.root);
            let headers =
                sync.chain.headers.iter().chain(successor.flat_map(|(_, chain)| &chain.headers));
            bodies.start_downloads(&mut window, headers, &sync.holders, BodyPurpose::Sync);
        } else {
            let min_height = tree.get_base_header().height + 1;
            sync.chain.send_request(context, Topic::Sync, min_height, MAX_HEADER_COUNT);
        }
        window
    }

    pub fn compute_progress(&self, tree: &BlockTree) -> ChainProgress {
        let unfinalized_block_count = tree.get_block_count() as u64;
        let idle = ChainProgress { unfinalized_block_count, ..ChainProgress::default() };
        let Some(ActiveSync { chain, snapshot, start_height, .. }) = &self.active else {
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
            None if tree.contains(&chain.next_root) => {
                (SyncStage::Blocks, block_count.saturating_sub(header_count), block_count)
            }
            None => (SyncStage::Headers, header_count, block_count),
        };
        ChainProgress { sync, target_height, completed_count, total_count, ..idle }
    }
}

impl ActiveSync {
    /// Whether no peer serves the next headers or the next body.
    fn is_stalled(&self, bodies: &BodyDownloads) -> bool {
        let next_block = self.chain.headers.front();
        self.chain.is_stalled() || next_block.is_some_and(|(root, _)| bodies.is_stalled(root))
    }

    fn request_successor_headers(&mut self, context: &mut Context, finality: &Finality) {
        if self.successor.is_none()
            && let Some((root, holders)) = finality.get_highest_target()
            && root != self.root
        {
            self.successor = Some((root, HeaderChain::new(root, None, holders.to_vec())));
        }
        if let Some((_, chain)) =
            self.successor.as_mut().filter(|(_, chain)| chain.headers.is_empty())
            && let Some((_, target)) = self.chain.headers.back()
        {
            chain.send_request(context, Topic::Sync, target.height + 1, MAX_HEADER_COUNT);
        }
    }

    fn start_snapshot_if_far(&mut self, tree: &BlockTree, schedule: &SnapshotSchedule, seed: Seed) {
        let Some((_, last)) = self.chain.headers.back().filter(|_| self.snapshot.is_none()) else {
            return;
        };
        let headers = self.chain.headers.iter().map(|(_, header)| u64::from(header.payment_count));
        let payment_count = headers.clone().sum();
        // Empty blocks whose headers are here cost almost nothing.
        let block_count = match tree.contains(&self.chain.next_root) {
            true => headers.filter(|payment_count| *payment_count > 0).count() as u64,
            false => (last.height - tree.get_base_header().height.0).0,
        };
        if schedule.prefers_state_download(block_count, payment_count) {
            self.start_snapshot(seed);
        }
    }

    /// A snapshot can be verified if the header of its block's child is known.
    fn start_snapshot(&mut self, seed: Seed) {
        self.has_tried_snapshot = true;
        let bounds = self.chain.headers.front().zip(self.chain.headers.back());
        self.snapshot = bounds.and_then(|((_, first), (_, last))| {
            (first.height < last.height)
                .then(|| SnapshotDownload::new(first.height, last.height - 1, seed))
        });
    }
}
